//! When a busy cluster would like its next batch.
//!
//! Its nodes start new work once in a beat, so a batch that arrives sooner only waits there, and costs a packet more.

use std::time::{Duration, Instant};

/// An answer may be late, so each moves the estimate by only this share of the difference.
const STEP: f64 = 1.0 / 16.0;
/// A node's word counts for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_millis(100);
/// A longer beat is ignored, so that no node can hold a client's requests back.
const LONGEST_BEAT: Duration = Duration::from_millis(20);

/// What a node says with its answers: send after so long, and then once in each beat.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Cue {
    pub send_in: Duration,
    pub beat: Duration,
}

#[derive(Default)]
pub(super) struct Rhythm(Option<Heard>);

struct Heard {
    at: Instant,
    send_in_s: f64,
    beat_s: f64,
}

impl Rhythm {
    pub fn hear(&mut self, at: Instant, cue: Cue) {
        if cue.beat.is_zero() || cue.beat > LONGEST_BEAT {
            return;
        }
        let (told_s, beat_s) = (cue.send_in.as_secs_f64(), cue.beat.as_secs_f64());
        let expected_s = self.wait_s(at).unwrap_or(told_s);
        let error_s = (told_s - expected_s + beat_s / 2.0).rem_euclid(beat_s) - beat_s / 2.0;
        self.0 = Some(Heard { at, send_in_s: expected_s + STEP * error_s, beat_s });
    }

    /// How long to gather after a batch, if the cluster has lately given a cue.
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        self.wait_s(now).map(Duration::from_secs_f64)
    }

    fn wait_s(&self, now: Instant) -> Option<f64> {
        let heard = self.0.as_ref().filter(|it| now < it.at + FORGOTTEN_AFTER)?;
        Some((heard.send_in_s - (now - heard.at).as_secs_f64()).rem_euclid(heard.beat_s))
    }
}
