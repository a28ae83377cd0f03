//! True time, the servers' wall clocks, and the faults that set them apart.

use std::time::Duration;

use tollgate_probe::reached;
use tollgate_topology::Timestamp;

use crate::faults::FaultStep;
use crate::world::World;

/// The true time at which every run begins.
pub const START: Timestamp = Timestamp(1_800_000_000_000_000);
const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);
const JUMPS_S: [i64; 6] = [2, 30, 3600, 365 * 24 * 3600, -30, -365 * 24 * 3600];

/// How wrong a server's wall clock is. Like a machine's, the error outlasts a restart.
#[derive(Debug, Clone, Copy, Default)]
pub struct ClockError {
    /// Drawn at each start, and never corrected.
    pub skew: Duration,
    pub jump_s: i64,
}

impl World {
    pub fn true_time(&self) -> Timestamp {
        START + self.time_switched_off + self.event_queue.now()
    }

    fn time_with(&self, ClockError { skew, jump_s }: ClockError) -> Timestamp {
        Timestamp((self.true_time() + skew).0.strict_add_signed(jump_s * 1_000_000))
    }

    pub fn read_witness_clock(&self, witness: usize) -> Timestamp {
        let neighbour = &self.servers[witness % self.servers.len()];
        self.time_with(self.witnesses[witness].clock_error.unwrap_or(neighbour.clock_error))
    }

    pub fn read_wall_clock(&mut self, server: usize) -> Timestamp {
        let reading = self.time_with(self.servers[server].clock_error);
        if let Some(node) = self.servers[server].node {
            self.time_checker.note_clock(self.event_queue.now(), node, reading);
        }
        reading
    }

    /// Moves the victim's clock, or those of several servers or of all, for a while.
    pub fn jump_wall_clocks(&mut self, victim: usize, outage: Duration) {
        // A shard's first time has nothing to be checked against, so it relies on a majority of the clocks.
        if !self.time_checker.is_time_set() {
            return;
        }
        reached("fault: a wall clock jumped");
        let (share, jump_s) = (self.rng.pick(&[0.0, 0.5, 1.0]), self.rng.pick(&JUMPS_S));
        for server in 0..self.servers.len() {
            if server == victim || self.rng.chance(share) {
                self.servers[server].clock_error.jump_s = jump_s;
                self.later(outage, FaultStep::CorrectClock(server));
            }
        }
    }

    /// Crashes every server. A week of true time passes before they start again.
    pub fn switch_off_for_a_week(&mut self, outage: Duration) {
        if self.time_checker.is_time_set() {
            reached("fault: off for a week");
            (0..self.servers.len()).for_each(|server| self.crash_for(server, outage));
            self.time_switched_off += WEEK;
        }
    }

    /// Tells the workload what its clients' clocks read. Payments with a short life aim at the time of some shard,
    /// so that they expire while they are under way however wrong that time is.
    pub fn set_workload_time(&mut self) {
        let ledger_times: Vec<_> = self.time_checker.ledger_times().collect();
        let aim = self.rng.try_pick(&ledger_times).filter(|_| self.is_in_storm);
        self.workload.set_time(self.true_time(), aim);
    }
}
