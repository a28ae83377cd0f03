//! Damage to a disk: a replica that storage drops, and a log whose end is unreadable.
//!
//! `tollgate-storage` can tell a torn write from a lost one. The simulated disk also loses a synced write unnoticed.

use tollgate_probe::reached;
use tollgate_topology::GroupId;

use crate::world::World;

impl World {
    /// Makes the end of a server's log unreadable. The server must have just crashed.
    pub fn damage_log(&mut self, server: usize) {
        let node = self.servers[server].node.expect("the server has joined");
        let is_proved = self.rng.chance(0.2);
        if !self.raft_checker.try_to_lose_data(node) {
            return;
        }
        if is_proved {
            reached("fault: a log proved damaged");
            self.lose_disk(server, false);
        } else {
            self.lose_synced_write(server);
        }
    }

    /// Damages any one replica, if its group can stand that. The server must have just crashed.
    pub fn damage_replica(&mut self, server: usize) {
        let (node, groups) = (self.servers[server].node, self.servers[server].drive.borrow().groups());
        if !groups.is_empty() && node.is_some_and(|node| self.raft_checker.try_to_lose_data(node)) {
            let group = self.rng.pick(&groups);
            self.drop_replica(server, group);
        }
    }

    pub fn drop_replica(&mut self, server: usize, group: GroupId) {
        reached("fault: a replica dropped for damage");
        tracing::info!(node = ?self.servers[server].node, %group, "dropped a replica");
        let loses_history = group != GroupId::DIRECTORY && self.rng.chance(0.5);
        self.servers[server].drive.borrow_mut().drop_replica(group, loses_history);
    }

    /// Loses the last synced write, in a way that the node cannot tell from a torn, unsynced write.
    pub fn lose_synced_write(&mut self, server: usize) {
        reached("fault: a synced write taken for torn");
        self.servers[server].drive.borrow_mut().lose_last_write();
    }
}
