//! How fast a stream is read while it is being refused.
//!
//! A refusal is cheap, but a client that answers each with a new copy can make the node do nothing else. So such a
//! stream is read only a few times as fast as it is served, and the rest of its backlog waits in its own socket.
//!
//! Reading only as fast as it is served would cost even less. But the [queue](crate::StreamQueue) could then not tell a
//! flood from a stream that needs just its share, and would treat them alike.

use std::time::Duration;

use tollgate_payment::{ClientResponse, RetryReason};

/// Each payment that is served lets this many requests be read.
const READ_PER_PAYMENT: usize = 6;
/// A look-up is so little work that it pays for hardly any refusals.
const READ_PER_LOOK_UP: usize = 2;
/// One more may be read at this interval, so that a stream which is served nothing can start again.
const TRICKLE_EVERY: Duration = Duration::from_millis(2);
const MAX_CREDIT: usize = 2048;
const LIMITED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Intake {
    credit: usize,
    trickled_at: Duration,
    limited_until: Duration,
}

impl Intake {
    /// How soon to try again after [`take`](Self::take) has allowed nothing, unless an answer comes first.
    pub const RETRY_AFTER: Duration = Duration::from_millis(20);

    pub fn note_answers<'a>(&mut self, now: Duration, answers: impl IntoIterator<Item = &'a ClientResponse>) {
        if now >= self.limited_until {
            (self.credit, self.trickled_at) = (MAX_CREDIT, now);
        }
        for answer in answers {
            match (answer.retry().map(|retry| retry.reason), answer) {
                (Some(RetryReason::Overloaded | RetryReason::RateLimited), _) => {
                    self.limited_until = now + LIMITED_FOR
                }
                (_, ClientResponse::Submit(_)) => self.credit += READ_PER_PAYMENT,
                _ => self.credit += READ_PER_LOOK_UP,
            }
        }
    }

    /// How many of the `waiting` requests may go on to the node now.
    pub fn take(&mut self, now: Duration, waiting: usize) -> usize {
        if now >= self.limited_until {
            return waiting;
        }
        let trickle = now.saturating_sub(self.trickled_at).div_duration_f32(TRICKLE_EVERY) as u32;
        self.trickled_at += trickle * TRICKLE_EVERY;
        let credit = MAX_CREDIT.min(self.credit + trickle as usize);
        self.credit = credit.saturating_sub(waiting);
        credit.min(waiting)
    }
}
