//! Logs whose end is unreadable, with the three outcomes that `tollgate-storage` has for them.

use tollgate_probe::reached;

use crate::world::World;

impl World {
    /// Makes the end of a server's log unreadable. The server must have just crashed.
    pub fn damage_log(&mut self, server: usize) {
        let (node, drive) =
            (self.servers[server].node.expect("the server has joined"), self.servers[server].drive.clone());
        let is_proved = self.rng.chance(0.2);
        if self.rng.chance(0.25) || !self.try_to_lose_data(node, is_proved) {
            reached("fault: an unsynced write torn");
            drive.borrow_mut().tear();
        } else if is_proved {
            reached("fault: a log proved damaged");
            self.lose_disk(server, false);
        } else {
            self.lose_synced_write(server);
        }
    }

    /// Loses the last synced write, in a way that the node cannot tell from a torn, unsynced write.
    pub fn lose_synced_write(&mut self, server: usize) {
        reached("fault: a synced write taken for torn");
        let drive = &mut *self.servers[server].drive.borrow_mut();
        drive.lose_last_write();
        drive.tear();
    }
}
