//! Logs whose end is unreadable, with the three outcomes that `tollgate-storage` has for them.

use tollgate_probe::reached;

use crate::world::World;

impl World {
    /// Makes the end of a server's log unreadable. The server must have just crashed.
    pub fn damage_log(&mut self, server: usize) {
        let (node, drive) =
            (self.servers[server].node.expect("the server has joined"), self.servers[server].drive.clone());
        let was_current = self.raft_checker.is_current(node);
        if self.rng.chance(0.25) || !self.raft_checker.try_to_lose_data(node) {
            reached("fault: an unsynced write torn");
            drive.borrow_mut().set_torn_write(true);
        } else if self.rng.chance(0.2) {
            reached("fault: a log proved damaged");
            self.lose_disk(server, false);
        } else {
            self.lose_synced_write(server, was_current);
        }
    }

    /// Loses the last synced write, in a way that the node cannot tell from a torn, unsynced write.
    pub fn lose_synced_write(&mut self, server: usize, was_current: bool) {
        reached("fault: a synced write taken for torn");
        let drive = &mut *self.servers[server].drive.borrow_mut();
        drive.lose_last_write();
        drive.set_torn_write(true);
        drive.seems_current |= was_current;
    }

    /// Clears the mark of a torn write once all the server's replicas have caught up, as a real node does.
    pub fn dismiss_torn_write(&mut self, server: usize) {
        let machine = &self.servers[server];
        let is_in_doubt = machine.drive.borrow().has_torn_write();
        if is_in_doubt
            && machine.is_awake()
            && machine.drive.borrow().is_log_synced()
            && machine.lanes().flat_map(|lane| lane.statuses()).all(|status| status.has_caught_up)
        {
            reached("fault: caught up after a torn write");
            machine.drive.borrow_mut().set_torn_write(false);
        }
    }
}
