//! A client that resends each payment on a timer until it is accepted, in a model of one node and one stream.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tollgate_flow::{Intake, RefusalPace, StreamQueue};
use tollgate_known_bug::known_bug;
use tollgate_payment::{ClientRequest, ClientResponse, Retry, RetryReason, Verdict};

/// The node's work in each millisecond is enough for one payment. A copy of an accepted one costs as much.
const PAYMENT_WORK: i64 = 100;
const REFUSAL_WORK: i64 = 1;
const RESEND_AFTER_MS: u64 = 3000;
const SURGE_MS: u64 = 16_000;

/// Returns the longest that a request lay unread, and when all were decided and read, in milliseconds.
fn surge(per_ms: u64) -> (u64, u64) {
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
        if timers.is_empty() && socket.is_empty() {
            return (longest_unread_ms, ms);
        }

        let mut read = Vec::new();
        while let Some((sent, payment)) = socket.pop_front_if(|_| intake.may_read(now)) {
            intake.note_read(1);
            longest_unread_ms = longest_unread_ms.max(ms - sent);
            read.push((payment, request.clone()));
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

/// A node that wasted nothing, not even on refusals, would need a millisecond for each payment.
#[test]
fn copies_do_not_pile_up_unread_after_a_surge_of_five_times_the_capacity() {
    let (longest_unread_ms, ended_ms) = surge(5);
    println!("unread for up to {longest_unread_ms} ms, and all done after {ended_ms} ms");
    assert!(longest_unread_ms < RESEND_AFTER_MS, "a request lay unread for {longest_unread_ms} ms");
    assert!(ended_ms < 5 * SURGE_MS * 3 / 2, "the surge took {ended_ms} ms");
}

#[test]
fn copies_do_not_pile_up_unread_after_a_surge_of_twenty_times_the_capacity() {
    let (longest_unread_ms, _) = surge(20);
    known_bug("stale-copies-pile-up", "lay unread", || {
        assert!(longest_unread_ms < RESEND_AFTER_MS, "a request lay unread for {longest_unread_ms} ms")
    });
}
