//! How fast a stream is read while it is being refused.
//!
//! A refusal is cheap, but a client that answers each with a new copy can make the node do nothing else. So such a
//! stream is read only a few times as fast as it is served, and the rest of its backlog waits in its own socket.
//!
//! Reading only as fast as it is served would cost even less. But the [queue](crate::StreamQueue) could then not tell a
//! flood from a stream that needs just its share, and would treat them alike.

use std::time::Duration;

use tollgate_payment::{ClientResponse, RetryReason};

/// Each payment that is served lets this many requests be read. Up to this ratio nothing waits in the socket, so every
/// refusal is prompt. When a node is offered three times its capacity, a flood is served about a sixth of what it sends.
const READ_PER_PAYMENT: i64 = 8;
/// A look-up is so little work that it pays for hardly any refusals.
const READ_PER_LOOK_UP: i64 = 2;
/// One more may be read at this interval, so that a stream which is served nothing can start again.
const TRICKLE_EVERY: Duration = Duration::from_millis(2);
/// Enough to go on reading a flood while a slow sync holds its answers up.
const MAX_CREDIT: i64 = 8192;
const LIMITED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Intake {
    /// A batch is read whole, so this may be negative.
    credit: i64,
    trickled_at: Duration,
    limited_until: Duration,
}

impl Intake {
    /// How soon to ask again after [`may_read`](Self::may_read) has said no, unless an answer comes first.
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

    pub fn note_read(&mut self, requests: usize) {
        self.credit -= requests as i64;
    }

    /// Whether the stream's next batch may be read now.
    pub fn may_read(&mut self, now: Duration) -> bool {
        let trickle = now.saturating_sub(self.trickled_at).div_duration_f32(TRICKLE_EVERY) as u32;
        self.trickled_at += trickle * TRICKLE_EVERY;
        self.credit = MAX_CREDIT.min(self.credit + i64::from(trickle));
        self.credit > 0 || now >= self.limited_until
    }
}
