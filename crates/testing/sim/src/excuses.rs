//! The states in which a group with witnesses may wait for good. Each is judged by the disks, and not by what a replica
//! says of itself.

use tollgate_lane::WitnessWait;
use tollgate_topology::GroupId;
use tollgate_witness_rules::Mark;

use crate::world::World;

pub const LOST_ENTRY: &str = "excused: no voter has a marked entry";
pub const TIE: &str = "excused: rival marks tie, and a witness that could decide has restarted";

impl World {
    pub fn excuse_of(&self, group: GroupId) -> Option<&'static str> {
        let newest = self.witnesses.iter().filter_map(|it| it.mark(group)).max_by_key(|it| it.number());
        let Some(newest) = newest else { return self.has_lost_every_replica(group).then_some(LOST_ENTRY) };
        let roster = &newest.roster;
        let seated = roster.ids().filter_map(|id| Some(&self.witnesses[self.witness_of(id)?]));
        let held =
            seated.filter_map(|it| Some((it.running()?, it.mark(group).filter(|it| it.roster == *roster))));
        let held = Vec::from_iter(held);
        let marks = || held.iter().filter_map(|it| it.1);
        let is_quorum = |counts: &dyn Fn(&Mark) -> bool| {
            let counted = held.iter().filter(|it| it.1.is_none_or(counts));
            let starts = counted.map(|(witness, _)| (witness.identity(), witness.standing()));
            roster.is_quorum(starts.clone()) || self.last_abandonment().is_quorum(roster, starts)
        };

        // A voter could seal if a quorum's marks are in its log, or are below one that is.
        let members = self.raft_checker.groups[&group].membership.voters().map(|it| it.node);
        let could_seal = members.filter_map(|node| self.server_of(node)).any(|server| {
            let contains = |it: &Mark| self.has_marked_entry(server, group, it);
            let is_below =
                |it: &Mark| marks().any(|own| contains(own) && (own.rank > it.rank || own.count > it.count));
            marks().any(contains) && is_quorum(&|it| contains(it) || is_below(it))
        });
        let is_tied =
            marks().any(|a| marks().any(|b| a.count == b.count && a.rank == b.rank && a.hash != b.hash));
        match () {
            _ if could_seal || !is_quorum(&|_| true) => None,
            _ if is_tied && !self.copied.is_empty() => Some(TIE),
            _ if marks().any(|it| self.raft_checker.was_lost_in_turn(group, it.position)) => Some(LOST_ENTRY),
            _ => self.raft_checker.has_overstepped(group).then_some(LOST_ENTRY),
        }
    }

    /// A new shard's log begins in its source's. After the split, the two may log equal entries, so that their hashes agree.
    pub fn has_marked_entry(&self, server: usize, group: GroupId, mark: &Mark) -> bool {
        let (drive, index) = (self.servers[server].drive.borrow(), mark.position.index);
        let may_be_inherited = !self.genesis.rosters().contains_key(&group)
            && index <= self.raft_checker.groups[&group].first_applied;
        drive.holds(group, index, mark.hash)
            || (may_be_inherited && drive.holds_in_source_of(group, index, mark.hash))
    }

    /// Whether faults have struck the disks of all voters, and left no replica with any state.
    fn has_lost_every_replica(&self, group: GroupId) -> bool {
        let record = &self.raft_checker.groups[&group];
        record.membership.voters().all(|voter| record.stale.contains_key(&voter))
            && self.replicas().all(|(_, it)| it.status.group != group || it.status.route.is_none())
    }

    /// Whether some replica tells the operator that the group has lost an entry. A replica with no state has no roster
    /// to read, but if all say that they have none, the loss is as plain.
    pub fn is_loss_reported(&self, group: GroupId) -> bool {
        let statuses = || self.replicas().map(|(_, it)| it.status).filter(|it| it.group == group);
        statuses().filter_map(|it| it.witnessing?.wait).any(|it| matches!(it, WitnessWait::Lacks(_)))
            || statuses().map(|it| it.route.is_some()).max() == Some(false)
    }
}
