//! The clock from which tickets are drawn.

use tollgate_ledger::Ticket;
use tollgate_topology::{Now, Timestamp};

/// How far past a shard's floor the clock jumps, so that its tickets do not fall under the next floor at once.
const MARGIN_US: u64 = 1_000_000;

/// Starts at the wall clock, runs with the monotonic one, and only ever jumps forward.
pub(crate) struct TicketClock {
    validator: u64,
    offset_us: u64,
    last_us: u64,
}

impl TicketClock {
    pub fn new(now: Now, wall_clock: Timestamp, validator: u64) -> Self {
        let offset_us = wall_clock.0.saturating_sub(now.as_micros() as u64);
        Self { validator, offset_us, last_us: 0 }
    }

    pub fn draw(&mut self, now: Now) -> Ticket {
        self.last_us = (self.offset_us + now.as_micros() as u64).max(self.last_us + 1);
        Ticket { time_us: self.last_us, validator: self.validator }
    }

    pub fn pass(&mut self, now: Now, floor: Ticket) {
        let now_us = now.as_micros() as u64;
        if self.offset_us + now_us <= floor.time_us {
            tollgate_probe::reached("validator: clock moved past a floor");
            self.offset_us = floor.time_us + MARGIN_US * if tollgate_ledger::knob!("MARGIN") { 10 } else { 1 } - now_us;
        }
    }
}
