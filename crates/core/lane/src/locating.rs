//! Asking a payment's home where the payment itself is kept: still in the spool, or in the archive by now.
//!
//! Any replica may answer, from however old a state, since the answer only says where to look.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{Requester, ShardState, SpoolSlice, SpoolStart};
use tollgate_multiraft::disk::History;
use tollgate_payment::{PaymentId, PaymentRecord};
use tollgate_topology::GroupId;

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum RecordPlace {
    Spool(PaymentRecord),
    /// It is not in this spool. Just after a split it may be in the source shard's, until that is next uploaded.
    Archive {
        serial: u64,
    },
    /// The replica has no record of it. If it is below the horizon, a sealed file has its serial.
    Unlisted,
}

/// Where the answer to a [`crate::LaneMessage::Locate`] goes.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LocateCaller {
    pub(crate) asker: Requester,
    pub(crate) tag: u64,
}

/// A part of a spool that has a wanted payment, and is to be decoded on another thread.
#[derive(Debug)]
pub struct SpoolRead {
    pub caller: LocateCaller,
    pub group: GroupId,
    pub serial: u64,
    pub slice: SpoolSlice,
}

/// The read that will find the payment, or else the answer.
pub(crate) fn locate<H: History>(
    shard: Option<(GroupId, &ShardState<H>)>,
    payment: PaymentId,
    caller: LocateCaller,
) -> Result<SpoolRead, RecordPlace> {
    let (group, state) = shard.ok_or(RecordPlace::Unlisted)?;
    let serial = state.serial_of(&payment).ok_or(RecordPlace::Unlisted)?;
    let slice = state.read_spool(SpoolStart::Serial(serial), 1).ok_or(RecordPlace::Archive { serial })?;
    Ok(SpoolRead { caller, group, serial, slice })
}
