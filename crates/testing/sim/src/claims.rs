//! Checks the promise that claims end within 10 s once the faults are over.
//!
//! Resolving a claim needs two shards: the one that holds its coin, and its payment's home. Its 10 s start again
//! whenever either has no majority. An outage of any other shard, or of the directory, does not extend them.

use std::time::Duration;

use tollgate_lane::{Phase, ReplicaStats};
use tollgate_multiraft::ReplicaStatus;
use tollgate_topology::{GroupId, IdRange};

use crate::event_queue::Time;
use crate::raft_checker::GroupRecord;
use crate::script::{CHECK_INTERVAL, Condition};
use crate::server::Server;
use crate::world::World;

const CLAIMS_END_WITHIN: Duration = Duration::from_secs(10);
/// No promise sets this limit. It only distinguishes a slow run from a stuck one.
const MAJORITIES_RETURN_WITHIN: Duration = Duration::from_secs(30);

impl World {
    /// Waits for all claims to end. Also, within 10 s of the last majority's return, every shard must have a leader and
    /// every call a response. Returns `None` if a group has lost its majority for good.
    pub fn wait_for_claims_to_end(&mut self) -> Option<()> {
        let calm = self.event_queue.now();
        // Each time that a range was seen without a majority, in order. The storm counts as one.
        let mut outages = vec![(IdRange::ALL, calm)];
        while let Err(unmet) = self.no_claims() {
            let now = self.event_queue.now();
            let stalled = self.shards().filter(|&(id, group)| !self.has_a_majority(id, group));
            outages.extend(stalled.map(|(_, group)| (group.range, now)));
            self.judge_claims(&outages);

            let (range, since) = outages[outages.len() - 1];
            if since >= calm + MAJORITIES_RETURN_WITHIN {
                return self.give_up(&format!("{range:?} never got its majority back"));
            } else if now >= since + CLAIMS_END_WITHIN {
                return self.give_up(&format!("after {CLAIMS_END_WITHIN:?} with every majority, {unmet}"));
            }
            self.run_until(now + CHECK_INTERVAL);
        }
        if outages.iter().any(|&(_, seen)| seen > calm) {
            self.note("script: a shard had no majority after the storm");
        }
        Some(())
    }

    fn judge_claims(&self, outages: &[(IdRange, Time)]) {
        for (id, group) in self.shards() {
            let is_current = |status: ReplicaStatus| status.group == id && status.applied == group.applied;
            let mut lanes = self.servers.iter().flat_map(Server::lanes);
            let shard_state =
                lanes.find(|lane| lane.statuses().any(is_current)).and_then(|lane| lane.state(id));
            let overdue =
                shard_state.iter().flat_map(|shard_state| shard_state.claims()).filter(|(coin, holder)| {
                    let is_needed = |range: &IdRange| range.contains(&coin.payment) || range.contains(holder);
                    let (_, since) = outages
                        .iter()
                        .rfind(|(range, _)| is_needed(range))
                        .expect("the storm counts as an outage of every range");
                    self.event_queue.now() >= *since + CLAIMS_END_WITHIN
                        && !self.shards().any(|(id, it)| is_needed(&it.range) && self.may_wait_for_good(id))
                });
            if let Some((coin, holder)) = overdue.min() {
                self.fail(&format!(
                    "after {CLAIMS_END_WITHIN:?} with both majorities, {holder} holds {coin}"
                ));
            }
        }
    }

    /// A new shard that no replica has may also wait with its source, which has lost the split.
    fn may_wait_for_good(&self, id: GroupId) -> bool {
        let routes = || self.replicas().filter_map(|(_, it)| it.status.route);
        let mut sources =
            routes().filter(|it| it.group != GroupId::DIRECTORY && it.range.contains_prefix(id.first()));
        self.has_lost_its_majority(id)
            || self.excuse_of(id).is_some()
            || (routes().all(|it| it.group != id) && sources.any(|it| self.excuse_of(it.group).is_some()))
    }

    pub fn shards(&self) -> impl Iterator<Item = (GroupId, &GroupRecord)> {
        self.raft_checker
            .groups
            .iter()
            .map(|(id, group)| (*id, group))
            .filter(|(id, _)| *id != GroupId::DIRECTORY)
    }

    /// A voter counts as away only if its node is gone. Any wait of the others counts towards the 10 s.
    fn has_a_majority(&self, id: GroupId, group: &GroupRecord) -> bool {
        group.membership.has_quorum(|node| self.server_of(node).is_some())
            || self.replicas().any(|(_, it)| it.status.group == id && it.status.phase == Phase::Leading)
    }

    pub fn no_claims(&self) -> Condition {
        let leaders: Vec<_> = self.replicas().filter(|(_, it)| it.status.phase == Phase::Leading).collect();
        for (id, group) in self.shards() {
            let is_current = |it: &&ReplicaStats| it.status.group == id && it.status.applied == group.applied;
            match leaders.iter().map(|(_, it)| it).find(is_current) {
                None => return Err(format!("{id} has no leader")),
                Some(leader) if leader.claims > 0 => {
                    return Err(format!("{id} has {} claims", leader.claims));
                }
                Some(_) => {}
            }
        }
        self.clients.calls.values().next().map_or(Ok(()), |call| Err(format!("{call:?} has no answer")))
    }
}
