//! Shares a lane's memory for spools among its shards, since an outage of the archive fills them all at once.
//!
//! A shard may use what the others leave, and can always claim an equal share. Its oldest pages beyond that go to disk.

use tollgate_multiraft::MultiRaft;
use tollgate_multiraft::disk::{Disk, History};

use crate::group::GroupMachine;

/// A shard's room until the first tick, and so while it replays its log. Few lanes have more shards than this allows for.
pub(crate) fn first_share(bytes: Option<u64>) -> u64 {
    bytes.map_or(u64::MAX, |bytes| bytes / 32)
}

pub(crate) fn share_out<D: Disk + History>(bytes: u64, host: &mut MultiRaft<GroupMachine<D>, D>) {
    let (mut shards, mut used) = (Vec::new(), 0);
    for (_, machine) in host.machines_mut() {
        if let GroupMachine::Shard(shard) = machine {
            let own = shard.state().spool().stats().memory_bytes;
            used += own;
            shards.push((shard, own));
        }
    }
    let share = bytes / shards.len().max(1) as u64;
    for (shard, own) in shards {
        shard.set_spool_room(share.max(bytes.saturating_sub(used - own)));
    }
}
