//! Notices within a quarter of a second that this node has turned slow, where it may lead a whole team.
//!
//! The [usual measure](crate::slowness) takes a median over more than a second. This one takes the least of three short spells. So it
//! rises only while the trouble has had no break, and falls as soon as that is over.

use std::time::{Duration, Instant};

use tollgate_topology::{OwnSlowness, Slowness};

const SPELL: Duration = Duration::from_millis(70);
/// One stall makes the wake-ups of two spells late.
const SPELLS: usize = 3;

pub struct Onset {
    began: Instant,
    /// The lateness of this spell's wake-ups, and their number.
    lateness: (Duration, u32),
    recent: [Duration; SPELLS],
}

impl Onset {
    pub fn new(now: Instant) -> Self {
        Self { began: now, lateness: Default::default(), recent: Default::default() }
    }

    /// Takes the lateness of one wake-up. If that ends a spell, it adds the spell's `other_waits`, and returns true.
    pub fn wake(&mut self, now: Instant, lateness: Duration, other_waits: impl FnOnce() -> Duration) -> bool {
        self.lateness = (self.lateness.0 + lateness, self.lateness.1 + 1);
        if now < self.began + SPELL {
            return false;
        }
        let (sum, wakes) = std::mem::take(&mut self.lateness);
        self.recent.rotate_right(1);
        (self.began, self.recent[0]) = (now, sum / wakes + other_waits());
        true
    }

    /// The `usual` figures, or what the last spells show if that is clearly worse.
    pub fn raise(&self, usual: OwnSlowness) -> OwnSlowness {
        match Slowness::from(self.recent.into_iter().min().unwrap_or_default()) {
            present if present.is_clearly_above(usual.present) => {
                OwnSlowness { present, stated: usual.stated.max(present), ..usual }
            }
            _ => usual,
        }
    }
}

#[test]
fn lasting_trouble_shows_in_a_quarter_of_a_second_and_one_stall_does_not() {
    let (start, ms) = (Instant::now(), Duration::from_millis);
    // The times of the wake-ups after which the figure is raised. They are due every 10 ms.
    let raised_at = |woken_at: fn(u64) -> u64, sync_ms: u64| {
        let (mut onset, usual) = (Onset::new(start), OwnSlowness::from(ms(2)));
        let is_raised = |&due: &u64| {
            onset.wake(start + ms(woken_at(due)), ms(woken_at(due) - due), || ms(sync_ms));
            onset.raise(usual).present > usual.present
        };
        (10..1000).step_by(10).find(is_raised).map(woken_at)
    };
    assert_eq!(raised_at(|due| due, 2), None);
    assert_eq!(raised_at(|due| if (100..300).contains(&due) { 300 } else { due }, 2), None);
    assert_eq!(raised_at(|due| due, 20), Some(210));
    assert_eq!(raised_at(|due| due.next_multiple_of(40), 2), Some(240));
}
