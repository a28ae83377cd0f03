//! The one number that covers all that nodes and witnesses send to each other, or keep on their disks.

/// Every connection and every file begins with it, and another is refused. So it also covers the messages, entries and pieces of
/// checkpoints within them. The archive and payments have versions of their own.
///
/// Once a release has this format, no type in it may change. CONTRIBUTING.md says how to begin the next.
pub const FORMAT: u16 = 25;
