//! Joins [`Deputies`](crate::deputies::Deputies) to a lane's shards.

use tollgate_ledger::{Shard, Upload, UploadOutcome};
use tollgate_multiraft::disk::{Disk, History};
use tollgate_topology::{GroupId, NodeId, Now};

use super::Lane;
use crate::group::GroupMachine;
use crate::message::LaneMessage;

/// While a voter lacks this many entries, it may be down, and the other has enough to do.
const MOST_LAG: u64 = 64;

impl<D: Disk + History + 'static> Lane<D> {
    pub(super) fn begin_upload(&mut self, now: Now, group: GroupId, upload: Upload) {
        let is_large = upload.doubts.is_none() && self.shard(group).is_some_and(Shard::has_large_cut);
        let deputy = is_large.then(|| self.deputy_for(group)).flatten();
        if let Some((deputy, errand)) = self.deputies.begin(now, group, upload, deputy) {
            self.outbox.push((deputy, LaneMessage::Errand(errand)));
        }
    }

    /// A shard keeps its deputy, which then remembers where the stream's last segment is.
    fn deputy_for(&self, group: GroupId) -> Option<NodeId> {
        let view = self.agent.view();
        let may_delegate =
            view.has_team_leaders(self.replication, self.lanes.into()) && self.do_voters_keep_up(group);
        let mut shards = self.routes.iter().filter(|it| it.group != GroupId::DIRECTORY).enumerate();
        let (rank, route) = shards.find(|(_, it)| may_delegate && it.group == group)?;
        let mut voters = Vec::from_iter(route.membership.voters().map(|it| it.node));
        voters.sort_unstable();
        Some(voters[rank % voters.len()]).filter(|&it| it != self.me.node)
    }

    fn do_voters_keep_up(&self, group: GroupId) -> bool {
        self.host.statuses().any(|it| it.group == group && it.lag < MOST_LAG)
    }

    pub(super) fn tick_deputies(&mut self, now: Now) {
        let mut deputies = std::mem::take(&mut self.deputies);
        let refused = deputies.begin_errands(now, |group, leader| {
            let is_led = self.host.route(group)?.leader == Some(leader);
            self.shard_with_true_spool(group).filter(|_| is_led)?.upload_of_cut()
        });
        self.outbox
            .extend(refused.into_iter().map(|(to, errand)| (to, LaneMessage::ErrandDone(errand, None))));
        deputies.tick(now, |group| self.do_voters_keep_up(group));
        self.deputies = deputies;
        self.tell_outcomes(now);
    }

    /// Takes the outcome of an upload on this node, once it has been witnessed.
    pub(super) fn end_upload(&mut self, now: Now, group: GroupId, outcome: UploadOutcome) {
        if let Some((leader, errand)) = self.deputies.finish(now, group, outcome) {
            let stored = match outcome {
                UploadOutcome::Stored { start, end } => Some(Box::new([start, end])),
                _ => None,
            };
            self.outbox.push((leader, LaneMessage::ErrandDone(errand, stored)));
        }
        self.tell_outcomes(now);
    }

    fn tell_outcomes(&mut self, now: Now) {
        for (group, outcome) in self.deputies.outcomes.drain(..) {
            if let Some(GroupMachine::Shard(shard)) = self.host.machine_mut(group) {
                shard.finish_upload(now, outcome);
            }
        }
    }
}
