//! What witnesses and their users agree on. Nothing here does I/O.
//!
//! An entry commits when a majority of its group's voters has synced it, and a quorum of the group's [`Roster`] has then
//! synced its [`Mark`]. A [`Witness`] keeps one mark for each group, and takes another only if its number is higher, or if it
//! [extends an open one](Overlap). Any two
//! quorums share a witness that has forgotten nothing, so a leader that lacks a committed entry cannot commit another,
//! whatever the replicas have forgotten.
//!
//! The rules for leaders and for starting replicas are in `tollgate-multiraft`.

mod abandonment;
mod gathering;
mod mark;
mod message;
mod notes;
mod quorum;
mod receipts;
mod roster;
mod witness;

pub use abandonment::{Abandonment, LastResort};
pub use gathering::Gathering;
pub use mark::{Bounds, Leader, Mark, MarkNumber};
pub use message::{Asker, MarkReply, MarkRequest, Overlap, Slot, Standing};
pub use notes::{Note, Notes, PlannedStores, StoreId, Stores};
pub use quorum::Quorum;
pub use receipts::Receipt;
pub use roster::{DiskId, FoundingRosters, Roster, Seat, StandIns, WitnessStart};
pub use tollgate_topology::{WitnessId, WitnessSet};
pub use witness::{Record, Witness};
