//! How fast a lane sends old entries to members that no commit waits for.
//!
//! At full speed, one that returns takes a third of its leader's lane and all of its own, just when its clients come back. So it
//! gets what the payments leave over, but always enough to gain on the log.

use std::time::Duration;

use tollgate_topology::Now;

/// The rate of a lane that has nothing else to do.
const IDLE_BYTES_PER_S: f64 = 96e6;
/// A byte of new entries costs a leader about as much as this many old ones.
const NEW_BYTE_COSTS: f64 = 8.0;
/// The least rate, as a multiple of the log's own.
const LEAST_GAIN: f64 = 2.5;
/// Time that was not used counts for this long. It exceeds the time between a busy lane's turns.
const MOST_CREDIT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct CatchUpPace {
    /// When the bytes so far are paid for.
    paid: Now,
}

impl CatchUpPace {
    pub fn next_read(&self) -> Now {
        self.paid
    }

    pub fn note_read(&mut self, now: Now, bytes: usize, log_bytes_per_s: f64) {
        let rate = (IDLE_BYTES_PER_S - NEW_BYTE_COSTS * log_bytes_per_s).max(LEAST_GAIN * log_bytes_per_s);
        self.paid =
            self.paid.max(now.saturating_sub(MOST_CREDIT)) + Duration::from_secs_f64(bytes as f64 / rate);
    }
}

#[test]
fn a_member_gets_what_is_left_over_and_always_gains() {
    let megabytes_in_a_second = [0.0, 5e6, 10e6, 40e6].map(|log_bytes_per_s| {
        let (mut pace, mut megabytes) = (CatchUpPace::default(), 0);
        while pace.next_read() < Now::from_millis(999) {
            pace.note_read(pace.next_read(), 1_000_000, log_bytes_per_s);
            megabytes += 1;
        }
        megabytes
    });
    assert_eq!(megabytes_in_a_second, [96, 56, 25, 100]);
}
