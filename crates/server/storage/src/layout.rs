//! The names in a data directory, and the version of its files.

/// The format in which these files last changed. A raise of the cluster's leaves them as they are.
pub const FORMAT_VERSION: u32 = 25;

pub const FORMAT: &str = "format";
pub const PENDING_FORMAT: &str = "format-pending";
pub const LOG: &str = "log";
pub const OUTLINES: [&str; 2] = ["outline-0", "outline-1"];
pub const CHECKPOINTS: &str = "checkpoints";
pub const CHECKPOINTED: &str = "checkpointed";
pub const SPOOL: &str = "spool";
pub const HISTORY: &str = "history";
