//! Damage to a disk: a replica that storage drops, and a log whose end is unreadable.
//!
//! `tollgate-storage` can tell a torn write from a lost one. The simulated disk also leaves that in doubt, since it is the
//! quickest way to a disk that its node doubts.

use tollgate_probe::reached;
use tollgate_topology::GroupId;

use crate::world::World;

impl World {
    /// Makes the end of a server's log unreadable. The server must have just crashed.
    pub fn damage_log(&mut self, server: usize) {
        let (node, drive) =
            (self.servers[server].node.expect("the server has joined"), self.servers[server].drive.clone());
        let is_proved = self.rng.chance(0.2);
        if self.rng.chance(0.25) || !self.raft_checker.try_to_lose_data(node) {
            reached("fault: an unsynced write torn");
            drive.borrow_mut().tear();
        } else if is_proved {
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
        let drive = &mut *self.servers[server].drive.borrow_mut();
        drive.lose_last_write();
        drive.tear();
    }
}
