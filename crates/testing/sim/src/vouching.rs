//! When the simulated operator vouches, and what happens when the runbook leaves it no safe vouch.
//!
//! The operator knows only what a real one does: which disks it has restored, and what their nodes have logged since.
//! It never takes the last resort, `--accept-loss`, so a shard may wait for ever for a voter that is gone.
//!
//! Such a wait is by design, but excusing the run would leave everything after it unchecked. So after the storm a
//! *referee*, who sees the truth, counts the run as one that waited, and releases the replicas that have in fact lost
//! nothing. Every limit on time then holds as in any other run.

use std::time::Duration;

use tollgate_lane::{Phase, ReplicaStatus, Vouch};
use tollgate_topology::{GroupId, NodeId};

use crate::server::SimInput;
use crate::world::World;

const VOUCH: Vouch = Vouch { group: None, duration: Duration::from_secs(3), accepts_loss: false };
pub const WAITED_IN_DOUBT: &str = "referee: a group waited for a disk that its node doubts";
pub const WAITED_FOR_RESTORED: &str = "referee: a group waited for a disk that was restored";

impl World {
    /// Whether a rejoin on this server waits for a node that is gone. By design, only a vouch ends that wait.
    pub fn waits_for_the_dead(&self, server: usize) -> bool {
        self.statuses_on(server).any(|status| self.awaits_the_dead(&status))
    }

    /// Vouches for the whole disk if it was never restored, or else for the groups that have logged
    /// `this replica is current` since.
    pub fn vouch_by_the_runbook(&mut self, node: NodeId) {
        let Some(server) = self.server_of(node) else { return };
        let groups = match self.servers[server].drive.borrow().current_since_restore.clone() {
            None => vec![None],
            Some(groups) => groups.into_iter().map(Some).collect(),
        };
        groups.into_iter().for_each(|group| self.vouch(node, Vouch { group, ..VOUCH }));
    }

    /// Finds the groups that have no majority unless an operator takes the last resort.
    pub fn referee_waits(&mut self) {
        for (server, machine) in self.servers.iter().enumerate() {
            let has_cause = self.copied.contains(&server) || !machine.drive.borrow().doubts_a_sound_log();
            assert!(has_cause, "{:?} doubts a disk that was never torn or copied", machine.node);
        }
        if self.is_in_storm {
            return;
        }
        let in_force = |&id| self.memberships_in_force(id).map(move |members| (id, members.clone()));
        for (id, members) in Vec::from_iter(self.raft_checker.groups.keys().flat_map(in_force)) {
            let stuck =
                Vec::from_iter(members.nodes().filter_map(|node| Some((node, self.stuck_on(node, id)?))));
            let can_vote = |node| self.server_of(node).is_some() && stuck.iter().all(|(it, _)| *it != node);
            if members.has_quorum(can_vote) {
                continue;
            }
            for (node, ReplicaStatus { group, is_in_doubt, .. }) in stuck {
                self.note(if is_in_doubt { WAITED_IN_DOUBT } else { WAITED_FOR_RESTORED });
                if self.has_lost_nothing(node, group) {
                    self.vouch(node, Vouch { group: Some(group), accepts_loss: true, ..VOUCH });
                }
            }
        }
    }

    /// The node's replica of the group, if it waits for a node that is gone and no ordinary vouch would release it.
    fn stuck_on(&self, node: NodeId, id: GroupId) -> Option<ReplicaStatus> {
        let drive = self.servers[self.server_of(node)?].drive.borrow();
        let may_be_old = |group| drive.current_since_restore.as_ref().is_some_and(|it| !it.contains(&group));
        self.status_on(node, id)
            .filter(|it| self.awaits_the_dead(it) && (it.is_in_doubt || may_be_old(it.group)))
    }

    fn awaits_the_dead(&self, status: &ReplicaStatus) -> bool {
        matches!(&status.phase, Phase::Rejoining { waiting_for }
            if waiting_for.iter().any(|&node| self.server_of(node).is_none()))
    }

    pub fn statuses_on(&self, server: usize) -> impl Iterator<Item = ReplicaStatus> {
        self.servers[server].lanes().flat_map(|lane| lane.statuses())
    }

    /// The truth, which no operator has. A disk that has forgotten that its replica was removed has lost something.
    fn has_lost_nothing(&self, node: NodeId, group: GroupId) -> bool {
        let lanes = Vec::from_iter(self.server_of(node).into_iter().flat_map(|it| self.servers[it].lanes()));
        let revivable = self.raft_checker.revivable_groups_of(node, |group, replica| {
            let number = usize::from(group.lane_key()).checked_rem(lanes.len());
            number.is_some_and(|number| lanes[number].membership(group).has_removed(replica))
        });
        (self.raft_checker.is_current(node) || self.raft_checker.current_groups_of(node).contains(&group))
            && !revivable.contains(&group)
    }

    pub fn vouch(&mut self, node: NodeId, vouch: Vouch) {
        tracing::info!(%node, ?vouch, "vouching");
        let server = self.server_of(node).expect("the node exists");
        let mut groups = Vec::from_iter(self.raft_checker.groups.keys().copied());
        groups.retain(|&it| vouch.group.is_none_or(|named| named == it) && self.has_lost_nothing(node, it));
        groups
            .into_iter()
            .for_each(|it| self.raft_checker.vouched(node, it, &self.servers[server].drive.borrow()));
        match vouch.group {
            Some(group) => self.feed(server, group.lane_key(), SimInput::Vouch(vouch)),
            None => self.feed_all(server, || SimInput::Vouch(vouch)),
        }
    }
}
