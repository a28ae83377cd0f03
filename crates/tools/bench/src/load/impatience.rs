//! Polls and resends of payments that have no answer yet. The slower a cluster is, the more of them it gets.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tollgate_payment::PaymentId;

use crate::workload::Impatience;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Nudge {
    Poll,
    Resend,
}

#[derive(Default)]
pub(super) struct Reminders(Vec<Series>);

/// One kind of nudge. All payments have the same interval, so a queue stays in the order of its times.
struct Series {
    nudge: Nudge,
    every: Duration,
    each: u32,
    /// When a payment is next due, and how many nudges it has left. Each has one place in one of these: the first for
    /// its first nudge, which counts from its planned time, and the second for the rest.
    due: [VecDeque<(Instant, PaymentId, u32)>; 2],
}

impl Reminders {
    pub fn new(Impatience { poll_ms, resend_ms, for_ms }: Impatience) -> Self {
        let series = |(nudge, every_ms): (_, Option<u32>)| {
            let (every, each) = (Duration::from_millis(every_ms?.into()), for_ms / every_ms?);
            Some(Series { nudge, every, each, due: Default::default() })
        };
        Self([(Nudge::Poll, poll_ms), (Nudge::Resend, resend_ms)].into_iter().filter_map(series).collect())
    }

    pub fn watch(&mut self, id: PaymentId, planned: Instant) {
        for series in &mut self.0 {
            series.due[0].push_back((planned + series.every, id, series.each));
        }
    }

    /// Calls `send` for each nudge that is due. It says whether the payment still lacks an answer.
    pub fn send_due(&mut self, now: Instant, mut send: impl FnMut(Nudge, PaymentId) -> bool) {
        for Series { nudge, every, due, .. } in &mut self.0 {
            for queue in 0..due.len() {
                while let Some((_, id, left)) = due[queue].pop_front_if(|(time, ..)| *time <= now) {
                    if send(*nudge, id) && left > 1 {
                        due[1].push_back((now + *every, id, left - 1));
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nudges_grow_with_the_wait_up_to_their_end() {
        let nudges = [50, 450, 5000].map(|answered_ms| {
            let mut reminders =
                Reminders::new(Impatience { poll_ms: Some(100), resend_ms: Some(400), for_ms: 1000 });
            let (planned, mut sent) = (Instant::now(), [0, 0]);
            reminders.watch(PaymentId([1; 32]), planned);
            for ms in 0..6000 {
                reminders.send_due(planned + Duration::from_millis(ms), |nudge, _| {
                    sent[nudge as usize] += u32::from(ms < answered_ms);
                    ms < answered_ms
                });
            }
            sent
        });
        assert_eq!(nudges, [[0, 0], [4, 1], [10, 2]]);
    }
}
