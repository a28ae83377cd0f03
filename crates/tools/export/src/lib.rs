//! The ledger's unspent coins, computed from the archive alone. The archive's `FORMAT.md` gives the files.
//!
//! Each payment becomes a row for every coin that it makes or spends. Rows are sorted by coin into *runs*. Merging
//! all runs brings each spend next to its coin, and what is left over is an *export*.
//!
//! A restore or an audit needs no export. Its [`Crew`] sorts only the latest spends, into an [`Outline`]. Whoever then wants a
//! [`Slice`] of the coins reads only that slice's own streams.
//!
//! Invariants:
//! 1. A manifest's runs hold exactly the ledger at its time, which no stream's watermark is below.
//! 2. A file of coins has a name of its own, and is written before any manifest that names it. So whoever writes a
//!    manifest writes a true one, however many workers race or are killed.
//! 3. Everything can be made again from the streams. A lost file costs time, and never changes a result.

mod audit;
mod changes;
mod chore;
mod copies;
mod crew;
mod digest;
mod ends;
mod error;
mod exporter;
mod freezes;
mod issuers;
mod job;
mod known_ids;
mod manifest;
mod merge;
mod outline;
mod payments;
mod run;
mod scrubber;
mod seals;
mod serials;
mod source;
mod stores;
mod tasks;
mod tidy;
mod unspent;
mod walk;

pub use audit::{AuditRecord, audit_books, audit_history, audit_since};
pub use chore::Count;
pub use copies::audit_stores;
pub use crew::Crew;
pub use ends::{Gap, Traces};
pub use error::{Error, Result, Violation, show_time};
pub use exporter::{Exporter, Worker};
pub use freezes::Orders;
pub use issuers::LastIssuer;
pub use manifest::{Books, Highest, Tally, Totals};
pub use outline::Outline;
pub use payments::StreamEnd;
pub use scrubber::keep_scrubbing;
pub use source::Source;
pub use tasks::Limits;
pub use unspent::{Coins, IdWindow, Slice, Unspent};
