//! A client that resends each payment on a timer until it is accepted, in a model of one node and one stream.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tollgate_flow::{Intake, RefusalPace, StreamQueue};
use tollgate_payment::{ClientRequest, ClientResponse, Retry, RetryReason, Verdict};

/// The node's work in each millisecond is enough for one payment. A copy of an accepted one costs as much.
const PAYMENT_WORK: i64 = 100;
const REFUSAL_WORK: i64 = 1;
const RESEND_AFTER_MS: u64 = 3000;
const SURGE_MS: u64 = 16_000;

/// Returns the longest that a request lay unread, and when all were decided and read, in milliseconds.
fn surge(per_ms: u64, reads_all: bool, ends_after_ms: u64) -> (u64, u64) {
    let mut held_back_ms = 0;
    let payments = SURGE_MS * per_ms;
    let (mut intake, mut refusals, mut queue) =
        (Intake::default(), RefusalPace::default(), StreamQueue::default());
    let (mut timers, mut socket) = (VecDeque::new(), VecDeque::new());
    let (mut is_accepted, mut work, mut longest_unread_ms) = (vec![false; payments as usize], 0, 0);
    let request = ClientRequest::Submit(Bytes::from_static(&[0; 256]));
    for ms in 0.. {
        let now = Duration::from_millis(ms);
        (ms * per_ms..payments.min((ms + 1) * per_ms)).for_each(|it| timers.push_front((ms, it)));
        while let Some((_, payment)) = timers.pop_front_if(|(at, _)| *at <= ms) {
            if !is_accepted[payment as usize] {
                socket.push_back((ms, payment));
                timers.push_back((ms + RESEND_AFTER_MS, payment));
            }
        }
        if timers.is_empty() && socket.is_empty() || ms == 1_500_000 {
            return (longest_unread_ms, ms);
        }

        let mut read = Vec::new();
        while let Some((sent, payment)) = socket.pop_front_if(|_| reads_all || intake.may_read(now)) {
            intake.note_read(1);
            longest_unread_ms = longest_unread_ms.max(ms - sent);
            read.push((payment, request.clone()));
        }
        held_back_ms = if reads_all || intake.may_read(now) { 0 } else { held_back_ms + 1 };
        if held_back_ms >= ends_after_ms {
            (socket, intake, held_back_ms) = Default::default();
        }
        queue.push(now, read.len(), read);
        let mut answers = Vec::new();
        while let Some((_, refused)) = queue.shed(now) {
            answers.extend(
                refused.map(|(tag, it)| (tag, it.deferred(Retry::new(RetryReason::Overloaded, 100)))),
            );
        }
        work = work.min(0) + PAYMENT_WORK - REFUSAL_WORK * answers.len() as i64;
        if let Some(served) = (work > 0).then(|| queue.pop()).flatten() {
            work -= PAYMENT_WORK;
            is_accepted[served.request.0 as usize] = true;
            answers.push((served.request.0, ClientResponse::Submit(Verdict::Accepted)));
        }
        intake.note_answers(now, answers.iter().map(|(_, answer)| answer));
        refusals.pace(now, &mut answers);
    }
    unreachable!("the loop has no end")
}

#[test]
fn trials() {
    for (reads_all, ends_after_ms) in [(false, u64::MAX), (true, u64::MAX), (false, 2000)] {
        let outcomes = [10, 15, 20].map(|per_ms| surge(per_ms, reads_all, ends_after_ms));
        println!("reads all: {reads_all}, ends after {ends_after_ms} ms: {outcomes:?}");
    }
}
