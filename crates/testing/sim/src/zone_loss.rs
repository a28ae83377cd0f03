//! The loss of a whole zone, timed to strike in the middle of a move.

use tollgate_probe::reached;
use tollgate_topology::{ChangeKind, GroupId, NodeId};

use crate::world::World;

impl World {
    /// Orders a move inside one zone, as a drain would. The loss waits for this move or any other.
    pub fn prepare_zone_loss(&mut self) -> Option<()> {
        self.is_zone_loss_due = self.mix.zones > 1;
        let group = self.any_group()?;
        let members = self.raft_checker.groups[&group].membership.clone();
        let from = self.rng.pick(&members.members).id.node;
        let neighbours = self.servers_in_zone_of(from).into_iter().filter_map(|it| self.servers[it].node);
        let outsiders: Vec<NodeId> = neighbours.filter(|&node| members.on(node).is_none()).collect();
        let to = self.rng.try_pick(&outsiders)?;
        self.order(group, ChangeKind::Move { from: Some(from), to });
        Some(())
    }

    /// Called when a replica has taken a step of a move. If a zone loss is due, it may hit the zone of any member of a
    /// moving group.
    pub fn consider_zone_loss(&mut self) -> Option<()> {
        if !self.is_zone_loss_due || !self.is_in_storm || !self.rng.chance(0.2) {
            return None;
        }
        let moving = self.raft_checker.groups.iter().filter(|(_, group)| group.membership.is_moving());
        let moving: Vec<GroupId> = moving.map(|(&id, _)| id).collect();
        let members = &self.raft_checker.groups[&self.rng.try_pick(&moving)?].membership;
        let (node, has_promoted) = (self.rng.pick(&members.members).id.node, members.learner().is_none());
        self.server_of(node)?;
        self.is_zone_loss_due = false;
        reached(if has_promoted {
            "fault: a zone lost after a promotion"
        } else {
            "fault: a zone lost during a copy"
        });
        self.lose_zone(node);
        Some(())
    }

    /// Crashes every machine in the member's zone. Half the time the disks are lost too, as far as the groups can
    /// tolerate that.
    fn lose_zone(&mut self, member: NodeId) {
        let (loses_disks, for_good) = (self.rng.chance(0.5), self.rng.chance(0.5));
        tracing::info!(%member, loses_disks, for_good, "losing a zone");
        let outage = self.outage();
        for server in self.servers_in_zone_of(member) {
            let node = self.servers[server].node.expect("it has joined");
            self.crash_for(server, outage);
            if loses_disks && self.raft_checker.try_to_lose_data(node) {
                self.lose_disk(server, for_good);
            }
        }
    }

    /// Returns the servers in the node's zone that have joined the cluster.
    pub fn servers_in_zone_of(&self, node: NodeId) -> Vec<usize> {
        let zone = self.server_of(node).map(|server| &self.servers[server].profile.zone);
        let is_there = |&server: &usize| {
            self.servers[server].node.is_some() && Some(&self.servers[server].profile.zone) == zone
        };
        (0..self.servers.len()).filter(is_there).collect()
    }
}
