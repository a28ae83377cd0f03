//! The index's tables, in SQLite or PostgreSQL. `docs/balances.md` describes the whole.
//!
//! Payments come in no order, and some come twice. So a reader only [appends](Database::append) their [`Posting`]s to an
//! inbox. Once every reader has passed a time, the inbox is [settled](Database::settle) up to that time: sorted, rid of
//! duplicates, and turned into entries with running totals, and into coins.
//!
//! Invariants:
//! 1. Every posting that a reader's stored cursor has passed is in the inbox or is settled.
//! 2. A partition's entries, coins and paid keys are exactly the ledger at its settled time. One transaction moves them all, and it
//!    takes only postings later than that time, so none counts twice. Only the keys from before an export [come later](Lack).
//! 3. Only a [rewind](Database::rewind) moves that time back, and it takes every cursor along.
//!
//! Each database keeps these by itself. No transaction spans two.

mod account;
mod bodies;
mod coins;
mod database;
mod earlier;
mod hook_log;
mod hooks;
mod inbox;
mod keys;
mod posting;
mod queues;
mod records;
mod refill;
mod rewind;
mod rounds;
mod settle;
mod snapshot;
mod sql;
mod upgrade;

pub use account::Account;
pub use bodies::{Moves, Place};
pub use database::{Creation, Database, Layout, Misfit, State};
pub use earlier::Lack;
pub use hook_log::{LogCursor, LogPage, Reach};
pub use hooks::{Hook, HookId, Overtaken, WasRemoved};
pub use inbox::{Appended, complete_time, reader_range};
pub use keys::{NONCE_OF_THE_REST, Paid, Terms};
pub use posting::{Entry, Position, Posting, Totals};
pub use queues::Event;
pub use records::{Record, Start};
pub use rewind::Rewind;
pub use rounds::{Delivery, Health, Outcome, Retry, Round};
pub use snapshot::{Listed, Page, Snapshot, Standing};

/// Among how many SQLite files a folder divides the owners, since each has only one writer. Stored folders depend on it.
pub const FILES_IN_FOLDER: u32 = 4;
