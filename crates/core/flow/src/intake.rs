//! How fast a stream is read while it is being refused.
//!
//! A refusal is cheap, but a client that sends without end can make the node do nothing else. So refusing such a stream
//! may cost only about half as much as serving it, and the rest of its backlog waits in its own socket.
//!
//! This is a last resort, since requests grow stale there. A client that waits for its answers is slowed much earlier, by
//! [the pace of its refusals](crate::RefusalPace).

use std::time::Duration;

use tollgate_payment::ClientResponse;

use crate::refusal_pace::is_for_excess;

/// Each payment that is served lets this many requests be read. A client that resends every three seconds gets that far
/// only when its undecided payments are over three minutes of work.
const READ_PER_PAYMENT: i64 = 64;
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
                (Some(reason), _) if is_for_excess(reason) => self.limited_until = now + LIMITED_FOR,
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
