//! The validator's side of the claim protocol, for payments whose signatures have been checked.
//!
//! A validator logs nothing and decides nothing: the home of a payment decides, and if a validator dies, the
//! shards find its claims and have another validator finish or undo them. An [`Attempt`] is the protocol for
//! one payment. The shard client gets each request to the right leader. The [`Validator`] runs many attempts
//! and look-ups at once over one shard client.

mod archive_queries;
mod attempt;
#[cfg(test)]
mod backlog_tests;
mod caution;
mod commit_order;
#[cfg(test)]
mod damage_tests;
mod health;
mod lines;
mod shard_client;
mod task;
mod tickets;
mod validator;

pub use archive_queries::ArchiveAnswer;
pub use attempt::{Attempt, AttemptContext, CallKind, Effect};
pub use shard_client::Dispatch;
pub use validator::{Validator, ValidatorOutput, ValidatorTuning};
