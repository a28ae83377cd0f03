//! The way back from a disaster: a new cluster, in a new epoch of the archive. `docs/upgrade-and-restore.md` is its manual.
//!
//! 1. [`Testimony`] retires the old cluster's witnesses, and learns from their marks how far each shard had got.
//! 2. [`Plan::make`] chooses the payments that are kept, and lists what is lost. It writes nothing.
//! 3. [`Founding`] begins the epoch that an approved plan describes.
//! 4. Each new node [`load`]s its shards from that epoch.
//!
//! Invariants:
//! 1. Every coin of the new epoch follows from the kept payments and the cover, and each of their inputs has its coin.
//! 2. Every payment that the old cluster accepted is kept, or lies in a hole.
//! 3. A kept ID is in a sealed file of an earlier epoch, or in its new shard's history.
//! 4. Every file of the new epoch follows from the plan and the new shards' ranges, so step 3 can be repeated.

mod closure;
mod complete;
mod counting;
mod founding;
mod load;
mod old_epoch;
mod plan;
mod progress;
mod ranges;
mod report;
mod retirement;

pub use complete::Contents;
pub use founding::Founding;
pub use load::load;
pub use old_epoch::OldEpoch;
pub use plan::{Choice, OldCluster, Plan};
pub use retirement::Testimony;
