//! How long the slowest payment takes when a shard is slow for a while, and its clients come back after each refusal.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tollgate_ledger::ShardReply;

use super::tests::{ask_to_abort, to_one_shard};

/// One payment comes in each millisecond, for 10 s. For each millisecond, `shard` says how many writes it can begin in a second, and
/// how long one then takes. Returns the longest wait of a payment, and of a write, in milliseconds.
fn longest_waits(shard: impl Fn(u64) -> (u64, u64)) -> (u64, u64) {
    let (mut shard_client, group) = to_one_shard();
    let mut due = BTreeSet::from_iter((0..10_000).map(|ms| (ms, ms, 0)));
    let (mut queued, mut begun, mut work, mut longest) = (VecDeque::new(), VecDeque::new(), 0, (0, 0));
    for ms in 0..30_000 {
        let (now, (writes_per_s, write_ms)) = (Duration::from_millis(ms), shard(ms));
        if ms % 50 == 0 {
            shard_client.review(now, true, |()| true);
            shard_client.dispatch(None, |_, _| {});
        }
        while due.first().is_some_and(|it| it.0 <= ms) {
            let (_, made, refusals) = due.pop_first().unwrap();
            if shard_client.admit([0].into_iter()).is_ok() {
                queued.push_back((ask_to_abort(&mut shard_client, ms), made, ms));
            } else {
                let pause = (5 << refusals.min(7)).clamp(200, 500);
                due.insert((ms + pause + ms / 10 * 37 % (pause / 2), made, refusals + 1));
            }
        }
        work += writes_per_s;
        begun.extend((0..work / 1000).map_while(|_| Some((ms + write_ms, queued.pop_front()?))));
        work %= 1000;
        while let Some((_, (call, made, sent))) = begun.pop_front_if(|it| it.0 <= ms) {
            shard_client.take_reply(now, call, &ShardReply::Accepted);
            shard_client.heard(now, group);
            longest = (longest.0.max(ms - made), longest.1.max(ms - sent));
        }
    }
    assert!(due.is_empty() && queued.is_empty() && begun.is_empty(), "the backlog never ended");
    longest
}

const HEALTHY: (u64, u64) = (2000, 40);

#[test]
fn a_shard_whose_writes_are_slow_but_do_not_queue_is_given_all_its_work() {
    let (payment_ms, _) = longest_waits(|ms| if (1000..6000).contains(&ms) { (2000, 300) } else { HEALTHY });
    assert!(payment_ms < 700, "{payment_ms} ms");
}

/// As when a leader falls silent, a starved follower succeeds it, and that one then hands over.
#[test]
fn two_pauses_and_a_slow_spell_leave_no_backlog() {
    let (payment_ms, _) = longest_waits(|ms| match ms {
        1000..1900 | 3600..4100 => (0, 0),
        1900..3600 => (1300, 250),
        4100.. => (1500, 120),
        _ => HEALTHY,
    });
    assert!(payment_ms < 2000, "{payment_ms} ms");
}

#[test]
fn a_shard_that_lacks_capacity_never_has_much_over_a_second_of_work() {
    let (_, write_ms) = longest_waits(|ms| if (1000..6000).contains(&ms) { (500, 40) } else { HEALTHY });
    assert!(write_ms < 1200, "{write_ms} ms");
}
