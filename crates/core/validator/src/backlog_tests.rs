//! How long payments take when a shard is slow for a while, and its clients come back after each refusal as the SDKs do.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tollgate_ledger::ShardReply;
use tollgate_payment::{Amount, ClientRequest, Draft, Expiry, Output, Payment, PublicKey};
use tollgate_topology::{ClientId, GroupId, IdRange, Membership, NodeId, Now, RangeMap, Route, Timestamp};

use crate::{Dispatch, Validator, ValidatorTuning};

/// How many writes a shard can begin in a second, and how many milliseconds one then takes.
type Speed = (u64, u64);

const HEALTHY: Speed = (2000, 40);
const UPPER_HALF: u32 = 1 << 31;
/// One payment in this many is from a second, modest client.
const MODEST_ONE_IN: u64 = 20;

/// The longest waits in milliseconds, and the work that was wasted.
#[derive(Debug, Default)]
struct Outcome {
    payment_ms: u64,
    modest_payment_ms: u64,
    payment_elsewhere_ms: u64,
    write_ms: u64,
    refused_after_checks: u64,
}

#[derive(Default)]
struct ModelShard {
    /// Each has its call, and when it was sent.
    queued: VecDeque<(u64, u64)>,
    begun: VecDeque<(u64, (u64, u64))>,
    work: u64,
}

impl ModelShard {
    /// Works for a millisecond, and returns the writes that are done.
    fn step(&mut self, ms: u64, (writes_per_s, write_ms): Speed) -> Vec<(u64, u64)> {
        self.work += writes_per_s;
        self.begun
            .extend((0..self.work / 1000).map_while(|_| Some((ms + write_ms, self.queued.pop_front()?))));
        self.work %= 1000;
        std::iter::from_fn(|| self.begun.pop_front_if(|it| it.0 <= ms)).map(|(_, write)| write).collect()
    }
}

pub(crate) fn beside_two_shards() -> Validator {
    let routes = <[IdRange; 2]>::from(IdRange::ALL.split(UPPER_HALF).unwrap()).map(|range| Route {
        group: GroupId::shard(range.first, 0),
        range,
        membership: Membership::founding([NodeId(1)]),
        term: 1,
        leader: Some(NodeId(1)),
    });
    Validator::new(Now::ZERO, Timestamp::default(), 1, RangeMap::new(routes), ValidatorTuning::default())
}

fn made_at_ms(number: u64) -> u64 {
    number / 2
}

fn payment(number: u64) -> Payment {
    let output = Output::new(PublicKey([1; 32]), Amount::new(1).unwrap());
    Draft::mint(number, vec![output]).expiring(Expiry(300 + made_at_ms(number) as u32 / 1000)).seal().unwrap()
}

/// Each of two shards gets 1,000 payments a second for 20 s. One is healthy, and `speed` describes the other at each millisecond.
fn run(speed: impl Fn(u64) -> Speed) -> Outcome {
    let (mut validator, payments) = (beside_two_shards(), Vec::from_iter((0..40_000).map(payment)));
    let mut due = BTreeSet::from_iter((0..payments.len() as u64).map(|number| (made_at_ms(number), number)));
    let (mut shards, mut outcome) = <([ModelShard; 2], Outcome)>::default();
    let mut refusals = vec![0; payments.len()];
    for ms in 0..60_000 {
        let (now, mut refused) = (Duration::from_millis(ms), Vec::new());
        if ms % 50 == 0 {
            validator.tick(now);
        }
        for (_, number) in due.extract_if(..(ms + 1, 0), |_| true) {
            let (payment, client) =
                (&payments[number as usize], ClientId((number % MODEST_ONE_IN).min(1) as u32));
            match validator.closures().refusal(client, payment.expiry(), validator.map().prefixes_of(payment))
            {
                Some(_) => refused.push(number),
                None => validator.ask(now, number, client, ClientRequest::Submit(payment.clone())),
            }
        }
        validator.dispatch(now, None, |_, dispatch| {
            if let Dispatch::Requests { group, requests, .. } = dispatch {
                shards[(group.first() / UPPER_HALF) as usize]
                    .queued
                    .extend(requests.iter().map(|it| (it.call, ms)));
            }
        });
        for (shard, (first, speed)) in shards.iter_mut().zip([(0, speed(ms)), (UPPER_HALF, HEALTHY)]) {
            for (call, sent) in shard.step(ms, speed) {
                validator.take_replies(now, GroupId::shard(first, 0), vec![(call, ShardReply::Accepted)]);
                outcome.write_ms = outcome.write_ms.max(ms - sent);
            }
        }
        for (number, response) in validator.output.responses.drain(..) {
            let longest = match payments[number as usize].id().prefix() {
                UPPER_HALF.. => &mut outcome.payment_elsewhere_ms,
                _ if number % MODEST_ONE_IN == 0 => &mut outcome.modest_payment_ms,
                _ => &mut outcome.payment_ms,
            };
            *longest = (ms - made_at_ms(number)).max(*longest);
            outcome.refused_after_checks += u64::from(response.retry().is_some());
            refused.extend(response.retry().map(|_| number));
        }
        for number in refused {
            let pause = (5 << refusals[number as usize].min(7)).clamp(200, 500);
            due.insert((ms + pause + ms / 10 * 37 % (pause / 2), number));
            refusals[number as usize] += 1;
        }
    }
    assert!(due.is_empty() && validator.tasks() == 0, "the backlog never ended");
    println!("{outcome:?}");
    assert!(outcome.payment_elsewhere_ms < 60, "the healthy shard's payments waited");
    outcome
}

/// From the first second on, the shard has this speed for so many seconds.
fn spell(seconds: u64, speed: Speed) -> Outcome {
    run(|ms| if (1..=seconds).contains(&(ms / 1000)) { speed } else { HEALTHY })
}

#[test]
fn a_shard_whose_writes_are_slow_but_do_not_queue_is_given_all_its_work() {
    assert!(spell(5, (2000, 300)).payment_ms < 700);
}

/// As when a leader falls silent, a starved follower succeeds it, and that one then hands over.
#[test]
fn two_pauses_and_a_slow_spell_leave_no_backlog() {
    let outcome = run(|ms| match ms {
        1000..1900 | 3600..4100 => (0, 0),
        1900..3600 => (1300, 250),
        4100.. => (1500, 120),
        _ => HEALTHY,
    });
    assert!(outcome.payment_ms < 2000);
}

/// A perfect queue would give 2,500 ms.
#[test]
fn a_shard_that_lacks_capacity_never_has_much_over_a_second_of_work() {
    let outcome = spell(5, (500, 40));
    assert!(outcome.write_ms < 1200 && outcome.payment_ms < 3500);
}

/// A perfect queue would give 1,500 ms.
#[test]
fn a_small_backlog_costs_its_own_length_and_no_refusal() {
    let outcome = spell(15, (900, 40));
    assert!(outcome.payment_ms < 1800 && outcome.refused_after_checks == 0);
}

/// A perfect queue would give 7,500 ms.
#[test]
fn a_long_backlog_keeps_its_order_in_the_client_and_spares_a_modest_one() {
    let outcome = spell(15, (500, 40));
    assert!(outcome.payment_ms < 9000 && outcome.modest_payment_ms < 1500);
    assert!(outcome.refused_after_checks < 10_000);
}

/// Each write waits for the sync of 400 ms that is under way, and for two more.
#[test]
fn a_shard_whose_syncs_are_slow_is_not_held_below_its_capacity() {
    let outcome = run(|ms| if (1000..16_000).contains(&ms) { (4000, 1200 - ms % 400) } else { HEALTHY });
    assert!(outcome.payment_ms < 3000 && outcome.refused_after_checks == 0);
}
