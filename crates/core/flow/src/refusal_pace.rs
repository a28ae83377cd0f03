//! How fast a stream is told of its refusals.
//!
//! Some clients answer each refusal with a new copy, and could make the node do nothing but refuse. So a stream hears only
//! a few refusals for each request that is served, and the rest wait here, as a tag each.
//!
//! Leaving requests unread would slow such a client too. But others resend on a timer, whether or not they were answered.
//! Their copies would pile up in their sockets, and the node would spend minutes on copies of payments that are long decided.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_payment::{ClientResponse, Retry, RetryReason, Verdict};

/// Each payment that is served lets this many refusals go at once. When a node is offered three times its capacity, a flood
/// is served about a sixth of what it sends.
const REFUSALS_PER_PAYMENT: usize = 7;
/// A look-up is so little work that it pays for hardly any refusals.
const REFUSALS_PER_LOOK_UP: usize = 1;
/// Enough to go on refusing a flood promptly while a slow sync holds its other answers up.
const MAX_CREDIT: usize = 8192;
/// One more may go at this interval, even if nothing is served.
const TRICKLE_EVERY: Duration = Duration::from_millis(2);
/// So many go in one step at most, which keeps a batch of answers small.
const MOST_AT_ONCE: usize = 16_384;
/// No refusal waits for longer, so that it is about as prompt as any answer must be.
const LONGEST_DELAY: Duration = Duration::from_secs(3);

type Answer = (u64, ClientResponse);

pub struct RefusalPace {
    credit: usize,
    trickled_at: Duration,
    /// The oldest is first.
    delayed: VecDeque<(u64, Retry)>,
    /// When each run of those is due, and its length.
    runs: VecDeque<(Duration, usize)>,
}

impl Default for RefusalPace {
    fn default() -> Self {
        Self {
            credit: MAX_CREDIT,
            trickled_at: Duration::ZERO,
            delayed: VecDeque::new(),
            runs: VecDeque::new(),
        }
    }
}

impl RefusalPace {
    /// Takes out of `answers` the refusals that must wait, and adds those that have waited long enough.
    pub fn pace(&mut self, now: Duration, answers: &mut Vec<Answer>) {
        let before = self.delayed.len();
        answers.retain(|&(tag, ref answer)| {
            self.credit += match *answer {
                ClientResponse::Submit(Verdict::Retry(retry)) if is_for_excess(retry.reason) => {
                    self.delayed.push_back((tag, retry));
                    return false;
                }
                ClientResponse::Submit(_) => REFUSALS_PER_PAYMENT,
                _ => REFUSALS_PER_LOOK_UP,
            };
            true
        });
        let added = self.delayed.len() - before;
        self.runs.extend((added > 0).then_some((now + LONGEST_DELAY, added)));
        let trickle = now.saturating_sub(self.trickled_at).div_duration_f32(TRICKLE_EVERY) as u32;
        self.trickled_at += trickle * TRICKLE_EVERY;
        self.credit += trickle as usize;
        let due = self.runs.iter().take_while(|(due, _)| *due <= now).map(|(_, count)| count).sum();
        let count = self.credit.max(due).min(self.delayed.len()).min(MOST_AT_ONCE);
        self.credit = self.credit.saturating_sub(count).min(MAX_CREDIT);
        self.release(count, answers);
    }

    /// Makes every refusal that waits due at once.
    pub fn hurry(&mut self) {
        self.runs.iter_mut().for_each(|(due, _)| *due = Duration::ZERO);
    }

    fn release(&mut self, mut count: usize, answers: &mut Vec<Answer>) {
        let refusal = |(tag, retry)| (tag, ClientResponse::Submit(Verdict::Retry(retry)));
        answers.extend(self.delayed.drain(..count).map(refusal));
        while let Some((_, run)) = self.runs.pop_front_if(|(_, run)| *run <= count) {
            count -= run;
        }
        if let Some((_, run)) = self.runs.front_mut() {
            *run -= count;
        }
        if self.delayed.capacity() > 4 * self.delayed.len() {
            self.delayed.shrink_to(2 * self.delayed.len());
            self.runs.shrink_to(2 * self.runs.len());
        }
    }

    /// When to call [`Self::pace`] again, if no answer comes first.
    pub fn next_due(&self) -> Option<Duration> {
        self.runs.front().map(|&(due, _)| due)
    }

    pub fn delayed(&self) -> usize {
        self.delayed.len()
    }

    /// The memory of the refusals that wait.
    pub fn bytes(&self) -> usize {
        self.delayed.capacity() * size_of::<(u64, Retry)>()
            + self.runs.capacity() * size_of::<(Duration, usize)>()
    }
}

/// Whether it says that the client asks for too much.
pub(crate) fn is_for_excess(reason: RetryReason) -> bool {
    matches!(reason, RetryReason::Overloaded | RetryReason::RateLimited)
}
