//! The way back from a disaster: a new cluster, in a new epoch of the archive. `docs/upgrade-and-restore.md` is its manual.
//!
//! 1. [`Succession`] rules out a rival, and retires the old cluster's witnesses. Their [`Testimony`] says how far each shard had got.
//! 2. [`OldEpoch::salvage`] stores the payments that a surviving disk has, and the archive may lack. A [`Follower`] has
//!    been doing the same from the feed.
//! 3. [`Plan::make`] chooses the payments that are kept, and lists what is lost. It writes nothing.
//! 4. [`Founding`] begins the epoch that an approved plan describes.
//! 5. Each new node [loads](load()) its shards from that epoch.
//! 6. [`Plan::owed`] lists what the owners have lost by the dropped payments.
//!
//! Invariants:
//! 1. Every coin of the new epoch follows from the kept payments, and each of their inputs has its coin.
//! 2. Every payment that the old cluster accepted is kept, or lies in a hole.
//! 3. A kept ID is in a sealed file of an earlier epoch, or in its new shard's history.
//! 4. Every file of the new epoch follows from the plan and the new shards' ranges, so step 4 can be repeated.

mod announcing;
mod ballot;
mod closure;
mod complete;
mod counting;
mod ends;
mod follower;
mod founding;
mod lags;
mod load;
mod old_epoch;
mod owed;
mod plan;
mod powers;
mod progress;
mod ranges;
mod readings;
mod report;
mod retirement;
mod salvage;
mod succession;
mod survivors;

pub use announcing::OldWitnesses;
pub use complete::Contents;
pub use counting::Counted;
pub use follower::Follower;
pub use founding::Founding;
pub use load::load;
pub use old_epoch::OldEpoch;
pub use owed::Owed;
pub use plan::{Choice, OldCluster, Plan};
pub use retirement::Testimony;
pub use salvage::{Salvaged, SalvagedDisk};
pub use succession::{OldAdmin, Statements, Succession};
