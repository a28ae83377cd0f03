//! A lane's part in replaying the archive into a shard that it leads: it hands out the reads, sends the fences, and orders the splits.

use tollgate_ledger::{ReplayRead, ReplayTask};
use tollgate_multiraft::MultiRaft;
use tollgate_multiraft::disk::{Disk, History};
use tollgate_topology::{ChangeKind, GroupChange, GroupId, Now};
use tollgate_validator::{FenceOutcome, Validator};

use crate::group::GroupMachine;

type Host<D> = MultiRaft<GroupMachine<D>, D>;

pub(crate) fn poll<D: Disk + History>(
    now: Now,
    host: &mut Host<D>,
    validator: &mut Validator,
    reads: &mut Vec<(GroupId, Now, ReplayRead)>,
) {
    for FenceOutcome { asker, asked, home, end } in validator.output.fences.drain(..) {
        if let Some(GroupMachine::Shard(shard)) = host.machine_mut(asker) {
            shard.finish_fence(now, asked, home, end);
        }
    }
    let mut splits = Vec::new();
    for (group, machine) in host.machines_mut() {
        let GroupMachine::Shard(shard) = machine else { continue };
        match shard.poll_replay(now) {
            Some(ReplayTask::Read(asked, read)) => reads.push((group, asked, read)),
            Some(ReplayTask::Split(at)) => splits.push((group, shard.state().range(), ChangeKind::Split(at))),
            Some(ReplayTask::Fence(asked, homes)) => {
                homes.into_iter().for_each(|home| validator.fence(asked, group, home))
            }
            None => {}
        }
    }
    for (group, range, step) in splits {
        host.order(now, GroupChange { group, range, version: host.membership(group).version, step });
    }
}

/// Whether the order is a split of a shard that replays. Its stream may hold only the splits that the archive has.
pub(crate) fn forbids<D: Disk + History>(host: &Host<D>, order: &GroupChange) -> bool {
    matches!(order.step, ChangeKind::Split(_))
        && matches!(host.machine(order.group), Some(GroupMachine::Shard(it)) if it.state().is_replaying())
}
