//! The most dangerous disk rollback, which independent random faults seldom produce.
//!
//! Some of the victim's peers are cut off, and miss what the rest commit: payments, and perhaps a split or a move. Then
//! the victim's disk is rolled back, the lagging peers are reconnected, and the peers that hold the entries are cut
//! off. The victim and the lagging peers are now a majority, and must not act as one.

use std::time::Duration;

use tollgate_topology::{GroupId, NodeId};

use crate::faults::FaultStep;
use crate::world::World;

#[derive(Debug)]
pub struct RollbackFault {
    victim: NodeId,
    backup: usize,
    group: GroupId,
    laggards: Vec<NodeId>,
    /// The group, if the cuts are to spare all other traffic.
    only: Option<GroupId>,
}

impl World {
    pub fn plan_rollback_fault(&mut self, server: usize) -> Option<()> {
        let victim = self.servers[server].node?;
        let groups =
            self.raft_checker.groups.iter().filter(|(_, group)| group.membership.on(victim).is_some());
        let (&(mut group), known) = self.rng.try_pick(&groups.collect::<Vec<_>>())?;
        let mut partners: Vec<NodeId> = known.membership.nodes().filter(|&node| node != victim).collect();
        self.rng.shuffle(&mut partners);
        let laggards = partners.split_off(partners.len().div_ceil(2));
        let backup = self.servers[server].backups.len();
        self.back_up(server);

        let mut lead_in = Duration::ZERO;
        match self.rng.number(0..=2) {
            0 => group = self.order_split(group).unwrap_or(group),
            1 => {
                self.order_move(group, *partners.first()?);
                lead_in = self.rng.millis(10.0..=1_000.0);
            }
            _ => {}
        }
        let (only, wait) = (self.rng.chance(0.6).then_some(group), self.rng.millis(100.0..=4_000.0));
        for cut in self.around(laggards.clone(), only) {
            self.later(lead_in, FaultStep::Cut(cut, wait));
        }
        self.later(
            lead_in + wait,
            FaultStep::FinishRollback(RollbackFault { victim, backup, group, laggards, only }),
        );
        Some(())
    }

    pub fn finish_rollback_fault(
        &mut self,
        RollbackFault { victim, backup, group, laggards, only }: RollbackFault,
    ) -> Option<()> {
        let members = self.raft_checker.groups.get(&group)?.membership.nodes();
        let up_to_date = members.filter(|node| *node != victim && !laggards.contains(node)).collect();
        let (moment, outage) = (self.rng.millis(1.0..=200.0), self.rng.millis(1_000.0..=6_000.0));
        self.roll_back(self.server_of(victim)?, backup, moment);
        // Sometimes the up-to-date peers stay reachable for just long enough to answer the victim's recovery requests.
        let grace = moment + self.rng.millis(10.0..=300.0);
        let delay = self.rng.pick(&[Duration::ZERO, grace]);
        for cut in self.around(up_to_date, only) {
            self.later(delay, FaultStep::Cut(cut, outage));
        }
        Some(())
    }
}
