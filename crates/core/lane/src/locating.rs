//! Asking a payment's home where the payment itself is kept: still in the spool, or in the archive by now.
//!
//! A replica may answer from however old a state, since every applied entry is final.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{Requester, Shard, ShardState, SpoolSlice, SpoolStart};
use tollgate_multiraft::disk::History;
use tollgate_payment::{PaymentId, PaymentRecord};
use tollgate_topology::{GroupId, NodeId};

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum RecordPlace {
    Spool(PaymentRecord),
    /// The payment is in no spool of this node, so look in the archive. It may also still be in the spool of a split's
    /// source shard, if that shard has moved away.
    Archive {
        serial: u64,
    },
    /// The replica has no record of it. If it is below the horizon, a sealed file has its serial.
    Unlisted,
}

/// Which replica of the home is asked.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum HomeReplica {
    Leader,
    /// One of the other members, counted round and round.
    Follower(usize),
    /// This node's replica of the shard. If it has none, the answer is [`RecordPlace::Unlisted`].
    Here(GroupId),
}

/// Where the answer to a [`crate::LaneMessage::Locate`] goes.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LocateCaller {
    pub(crate) asker: Requester,
    pub(crate) tag: u64,
}

impl LocateCaller {
    pub fn node(&self) -> NodeId {
        self.asker.node
    }
}

/// A part of a spool that may have a wanted payment, and is to be decoded on another thread.
#[derive(Debug)]
pub struct SpoolRead {
    pub caller: LocateCaller,
    pub group: GroupId,
    pub payment: PaymentId,
    pub serial: u64,
    pub slice: SpoolSlice,
}

/// The read that may find the payment, or else the answer. `shards` are those of the home's lane.
///
/// A payment that was accepted before a split stays in the source shard's spool. Both halves go on to give out the same
/// serials, so whoever reads the slice must compare the ID.
pub(crate) fn locate<'a, H: History + 'a>(
    home: Option<&Shard<H>>,
    shards: impl Iterator<Item = (GroupId, &'a ShardState<H>)>,
    may_read: impl Fn(GroupId) -> bool,
    payment: PaymentId,
    caller: LocateCaller,
) -> Result<SpoolRead, RecordPlace> {
    let serial = home.and_then(|home| home.state().serial_of(&payment)).ok_or(RecordPlace::Unlisted)?;
    // These are the home and its ancestors, and a later shard has a higher ID.
    let holders = shards.filter(|(_, state)| state.spool().front().may_precede(&payment, serial));
    let holder = holders.max_by_key(|&(group, _)| group).filter(|&(group, _)| may_read(group));
    let read = holder.and_then(|(group, state)| {
        Some(SpoolRead {
            caller,
            group,
            payment,
            serial,
            slice: state.read_spool(SpoolStart::Serial(serial), 1)?,
        })
    });
    read.ok_or(RecordPlace::Archive { serial })
}
