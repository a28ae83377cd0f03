use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tollgate_ledger::Write;
use tollgate_payment::{Amount, Draft, MAX_OUTPUTS, Output, PublicKey};
use tollgate_topology::Membership;

use super::*;

impl ShardClient<()> {
    fn admit(&mut self, prefixes: impl Iterator<Item = u32> + Clone) -> Result<(), RetryReason> {
        self.take_room(prefixes, 0).map_err(|(_, reason)| reason)
    }
}

fn to_one_shard() -> (ShardClient<()>, GroupId) {
    let (group, leader) = (GroupId::shard(0, 0), NodeId(1));
    let membership = Membership::founding([leader]);
    let route = Route { group, range: IdRange::ALL, membership, term: 1, leader: Some(leader) };
    (ShardClient::new(RangeMap::new([route])), group)
}

/// Whether a shard is given new work after its writes have each taken half a second.
fn admits_after_slow_writes(were_parked: bool, periods: u32) -> bool {
    let (mut shard_client, group) = to_one_shard();
    let write = Write::Abort { payment: PaymentId([0; 32]), ticket: Ticket::default() };
    (0..100).for_each(|_| _ = shard_client.ask(Now::ZERO, &call(Op::Write(write.clone()))));
    let calls = calls_sent(&mut shard_client);
    for &call in calls.iter().filter(|_| were_parked) {
        assert_eq!(shard_client.take_reply(Now::ZERO, call, &ShardReply::Parked { for_parent: true }), None);
    }

    for (period, some) in (0..periods).zip(calls.chunks(10)) {
        let later = Duration::from_millis(500) + period * Duration::from_millis(200);
        some.iter()
            .for_each(|&call| assert!(shard_client.take_reply(later, call, &ShardReply::Accepted).is_some()));
        shard_client.heard(later, group);
        shard_client.review(later, true, |()| true);
    }
    shard_client.admit([0].into_iter()).is_ok()
}

fn dispatch(shard_client: &mut ShardClient<()>) -> Vec<(NodeId, Dispatch)> {
    let mut sent = Vec::new();
    shard_client.dispatch(None, |to, dispatch| sent.push((to, dispatch)));
    sent
}

fn call(op: Op) -> Call<()> {
    Call { purpose: (), client: ClientId(1), waiting: Waiting::default(), op }
}

#[test]
fn a_shard_that_is_down_comes_back_by_the_second_detour() {
    let (group, nodes) = (GroupId::shard(0, 0), [1, 2, 3].map(NodeId));
    let membership = Membership::founding(nodes);
    let route = Route { group, range: IdRange::ALL, membership, term: 1, leader: Some(nodes[0]) };
    let mut shard_client = ShardClient::new(RangeMap::new([route.clone()]));
    shard_client.ask(Now::ZERO, &call(Op::Read(Read::Status(PaymentId([0; 32])))));
    shard_client.review(Now::ZERO, true, |()| true);
    shard_client.review(Duration::from_secs(5), true, |()| false);
    assert_eq!(shard_client.admit([0].into_iter()), Err(RetryReason::NoMajority));
    dispatch(&mut shard_client);

    for (seconds, expected) in [(6, nodes[1]), (7, nodes[2])] {
        for follower in [nodes[1], nodes[2]] {
            shard_client.take_probe_answer(Duration::from_secs(seconds), follower, &route, false);
        }
        let sent = dispatch(&mut shard_client);
        assert!(matches!(sent[..], [(to, Dispatch::Requests { detour: true, .. })] if to == expected));
    }
    shard_client.heard(Duration::from_secs(7), group);
    assert_eq!(shard_client.admit([0].into_iter()), Ok(()));
}

#[test]
fn a_request_that_is_lost_after_a_slow_write_is_sent_again_though_nothing_else_is_answered() {
    let ((mut shard_client, group), at) = (to_one_shard(), Duration::from_millis);
    let write = ask_to_abort(&mut shard_client, 0);
    shard_client.ask(at(400), &call(Op::Read(Read::Status(PaymentId([0; 32])))));
    dispatch(&mut shard_client);
    shard_client.take_reply(at(500), write, &ShardReply::Accepted);
    let is_resent = (10..100).any(|tick| {
        // The leader answers probes.
        shard_client.heard(at(50 * tick), group);
        shard_client.review(at(50 * tick), true, |()| true);
        dispatch(&mut shard_client).iter().any(|(_, it)| matches!(it, Dispatch::Requests { .. }))
    });
    assert!(is_resent);
}

#[test]
fn parked_writes_do_not_make_a_shard_look_congested() {
    assert!(!admits_after_slow_writes(false, 3));
    assert!(admits_after_slow_writes(true, 3));
}

/// A shard that takes 2,000 writes a second, and a validator that is offered five times as many for ten seconds.
#[test]
fn a_limit_that_has_emptied_the_queue_stays_while_the_demand_does() {
    const TICK: Duration = Duration::from_millis(50);
    let ((mut shard_client, group), mut queue) = (to_one_shard(), std::collections::VecDeque::new());
    for tick in 0..300 {
        let (now, offered) = (tick * TICK, if tick < 200 { 500 } else { 50 });
        shard_client.review(now, true, |()| true);
        for _ in 0..offered {
            if shard_client.admit([0].into_iter()).is_ok() {
                queue.push_back(ask_to_abort(&mut shard_client, now.as_millis() as u64));
            }
        }
        // Now and then the shard is quick for a moment, as a machine is whose host leaves it alone.
        let answered = if tick % 40 == 39 { queue.len() } else { queue.len().min(100) };
        for call in queue.drain(..answered) {
            shard_client.take_reply(now, call, &ShardReply::Accepted);
        }
        shard_client.heard(now, group);
        if (60..200).contains(&tick) && tick % 40 > 12 {
            assert!(queue.len() < 2000, "{} writes are queued at tick {tick}", queue.len());
        }
    }
    assert!((0..10_000).all(|_| shard_client.admit([0].into_iter()).is_ok()), "the limit was never lifted");
}

/// A shard has been down, and now answers everything within a tick. At each tick `offered` gives the number of requests
/// that come, and how many of the first of them never reach the shard. Returns how many are refused in the last 5 s of 10.
fn refusals_long_after_an_outage(offered: impl Fn(u32) -> (usize, usize)) -> usize {
    const TICK: Duration = Duration::from_millis(50);
    let ((mut shard_client, group), mut refused) = (to_one_shard(), 0);
    let mut calls = vec![ask_to_abort(&mut shard_client, 0)];
    for tick in 0..260 {
        let now = tick * TICK;
        shard_client.review(now, true, |()| true);
        calls_sent(&mut shard_client);
        let Some((requests, in_vain)) = tick.checked_sub(60).map(&offered) else { continue };
        calls.drain(..).for_each(|call| _ = shard_client.take_reply(now, call, &ShardReply::Accepted));
        shard_client.heard(now, group);
        for request in 0..requests {
            match shard_client.admit([0].into_iter()) {
                Ok(()) if request < in_vain => {}
                Ok(()) => calls.push(ask_to_abort(&mut shard_client, now.as_millis() as u64)),
                Err(_) => refused += usize::from(tick >= 160),
            }
        }
    }
    refused
}

#[test]
fn bursts_do_not_keep_a_quick_shard_limited() {
    assert_eq!(refusals_long_after_an_outage(|tick| (if tick % 10 == 0 { 200 } else { 0 }, 0)), 0);
}

/// Such as payments that fail on another shard first. Their sender would otherwise shut everybody else out.
#[test]
fn requests_that_never_reach_a_quick_shard_do_not_keep_it_limited() {
    assert_eq!(refusals_long_after_an_outage(|_| (110, 100)), 0);
}

#[test]
fn one_stall_does_not_make_a_shard_look_congested() {
    assert!(admits_after_slow_writes(false, 2));
}

#[test]
fn a_slow_input_does_not_make_the_home_look_slow() {
    let (mut shard_client, group) = to_one_shard();
    let output = Output::new(PublicKey([1; 32]), Amount::new(1).unwrap());
    let (payment, ticket, after) =
        (Draft::mint(0, vec![output]).seal().unwrap(), Ticket::default(), Timestamp::ZERO);
    let id = payment.id();
    let offer = Op::Offer(Write::Commit { payment, ticket, claimed: vec![0], after });
    (0..100).for_each(|_| _ = shard_client.ask(Now::ZERO, &call(offer.clone())));
    let calls = calls_sent(&mut shard_client);
    let granted = Duration::from_millis(900);
    [Now::ZERO, granted].into_iter().for_each(|now| shard_client.review(now, true, |()| true));
    assert_eq!(dispatch(&mut shard_client).len(), 0, "the home was probed, or sent a copy");

    calls.iter().for_each(|&call| {
        shard_client.commit_offer(granted, call, ClientId(1), Waiting::default(), (id, ticket, after))
    });
    assert!(requests_sent(&mut shard_client).iter().all(|it| matches!(it.op, Op::CommitOffer { .. })));
    let answered = granted + Duration::from_millis(10);
    calls[..10].iter().for_each(|&call| _ = shard_client.take_reply(answered, call, &ShardReply::Accepted));
    shard_client.heard(answered, group);
    shard_client.review(answered, true, |()| true);
    assert_eq!(shard_client.admit([0].into_iter()), Ok(()));
}

#[test]
fn an_abandoned_claim_is_remembered_for_as_long_as_it_may_be_granted() {
    let output = Output::new(PublicKey([1; 32]), Amount::new(1).unwrap());
    let input = Draft::mint(0, vec![output]).seal().unwrap().spend(0);
    let claim = Op::Write(Write::Claim { payment: PaymentId([0; 32]), ticket: Ticket::default(), input });
    for (now, is_remembered) in [(PARK_LIMIT, true), (2 * PARK_LIMIT, true), (3 * PARK_LIMIT, false)] {
        let (mut shard_client, _) = to_one_shard();
        shard_client.ask(Now::ZERO, &call(claim.clone()));
        let call = calls_sent(&mut shard_client)[0];
        shard_client.review(now, true, |()| false);
        let grant = ShardReply::Claimed { watermark: Timestamp::ZERO };
        assert_eq!(shard_client.take_reply(now, call, &grant).is_some(), is_remembered);
    }
}

fn ask_to_abort(shard_client: &mut ShardClient<()>, at_ms: u64) -> u64 {
    let write = Write::Abort { payment: PaymentId([0; 32]), ticket: Ticket::default() };
    shard_client.ask(Duration::from_millis(at_ms), &call(Op::Write(write)));
    calls_sent(shard_client)[0]
}

fn calls_sent(shard_client: &mut ShardClient<()>) -> Vec<u64> {
    requests_sent(shard_client).iter().map(|request| request.call).collect()
}

fn requests_sent(shard_client: &mut ShardClient<()>) -> Vec<ShardRequest> {
    let mut sent = Vec::new();
    shard_client.batches.take(None, |_, _, requests| sent.extend(requests.iter()));
    sent
}

#[test]
fn requests_wait_for_their_dispatch_and_stay_with_their_shard_when_another_splits() {
    let route = |first, last, node| Route {
        group: GroupId::shard(first, 0),
        range: IdRange { first, last },
        membership: Membership::founding([NodeId(node)]),
        term: 1,
        leader: Some(NodeId(node)),
    };
    let (lower, upper) = (route(0, 99, 1), route(100, u32::MAX, 2));
    let mut shard_client = ShardClient::<()>::new(RangeMap::new([lower.clone(), upper.clone()]));
    for byte in [0, 255] {
        shard_client.tell(ClientId(0), Op::Read(Read::Status(PaymentId([byte; 32]))));
    }
    shard_client.learn(&route(0, 49, 1));
    for (leader, expected) in [(Some(NodeId(1)), lower), (None, upper)] {
        let mut sent = Vec::new();
        shard_client.dispatch(leader, |to, dispatch| sent.push((Some(to), dispatch)));
        let [(to, Dispatch::Requests { group, requests, .. })] = &sent[..] else { panic!("{sent:?}") };
        assert_eq!((*to, *group, requests.iter().count()), (expected.leader, expected.group, 1));
    }
}

#[test]
fn a_rival_is_sent_again_sooner_than_an_orphan() {
    let (mut shard_client, _) = to_one_shard();
    let [rival, orphan] = [0, 0].map(|at_ms| ask_to_abort(&mut shard_client, at_ms));
    shard_client.take_reply(Now::ZERO, rival, &ShardReply::Parked { for_parent: false });
    shard_client.take_reply(Now::ZERO, orphan, &ShardReply::Parked { for_parent: true });
    shard_client.review(RESEND_AFTER, true, |()| true);
    assert_eq!(calls_sent(&mut shard_client), [rival]);
}

#[test]
fn a_call_is_sent_again_once_as_soon_as_a_much_later_one_is_answered() {
    let (mut shard_client, group) = to_one_shard();
    let lost = ask_to_abort(&mut shard_client, 0);
    for (sent_ms, expected) in [(100, vec![]), (300, vec![lost]), (600, vec![])] {
        let (call, now) = (ask_to_abort(&mut shard_client, sent_ms), Duration::from_millis(sent_ms + 20));
        shard_client.take_reply(now, call, &ShardReply::Accepted);
        shard_client.heard(now, group);
        shard_client.review(now, true, |()| true);
        assert_eq!(calls_sent(&mut shard_client), expected);
    }
}

#[test]
fn a_lost_burst_with_nothing_after_it_is_found_by_one_copy() {
    let ((mut shard_client, group), at) = (to_one_shard(), Duration::from_millis);
    let [answered, first, second, last] = [10, 20, 30, 40].map(|ms| ask_to_abort(&mut shard_client, ms));
    let mut sent_after = |ms, reply: Option<u64>| {
        reply.into_iter().for_each(|call| _ = shard_client.take_reply(at(ms), call, &ShardReply::Accepted));
        shard_client.heard(at(ms), group);
        shard_client.review(at(ms), true, |()| true);
        calls_sent(&mut shard_client)
    };
    assert!(sent_after(50, Some(answered)).is_empty() && sent_after(300, None).is_empty());
    assert_eq!(sent_after(350, None), [last]);
    assert!(sent_after(400, None).is_empty());
    assert_eq!(sent_after(450, Some(last)), [first, second]);
}

#[test]
fn a_congested_shard_is_sent_again_only_what_it_has_passed_over() {
    let (mut shard_client, group) = to_one_shard();
    let [lost, answered, _queued] = [0, 10, 20].map(|at_ms| ask_to_abort(&mut shard_client, at_ms));
    let later = Duration::from_millis(1100);
    shard_client.take_reply(later, answered, &ShardReply::Accepted);
    shard_client.heard(later, group);
    shard_client.watch_shards(later, &[Some(2)]);
    shard_client.review(later, true, |()| true);
    assert_eq!(calls_sent(&mut shard_client), [lost]);
}

#[test]
fn a_pile_of_wide_payments_goes_in_messages_that_a_link_will_carry() {
    let (mut shard_client, _) = to_one_shard();
    let output = Output::new(PublicKey([1; 32]), Amount::new(1).unwrap());
    let payment = Draft::mint(0, vec![output; MAX_OUTPUTS]).seal().unwrap();
    let bytes = payment.submission().len();
    let commit = Op::Write(Write::Commit {
        payment,
        ticket: Ticket::default(),
        claimed: Vec::new(),
        after: Default::default(),
    });
    (0..120).for_each(|_| _ = shard_client.ask(Now::ZERO, &call(commit.clone())));

    let mut calls = Vec::new();
    for (_, dispatch) in dispatch(&mut shard_client) {
        let Dispatch::Requests { requests, .. } = dispatch else { continue };
        assert!(
            requests.iter().count() * bytes < 2 << 20,
            "{} payments in one message",
            requests.iter().count()
        );
        calls.extend(requests.iter().map(|request| request.call));
    }
    assert!(calls.len() == 120 && calls.is_sorted());
}

/// Clones of a machine have one counter, and may have one clock. Each would take the other's reply for its own.
#[test]
fn clones_number_different_requests_about_one_payment_differently() {
    let output = Output::new(PublicKey([1; 32]), Amount::new(1).unwrap());
    let parent = Draft::mint(0, vec![output; 2]).seal().unwrap();
    let claim = |rival, index| Write::Claim {
        payment: PaymentId([rival; 32]),
        ticket: Ticket::default(),
        input: parent.spend(index),
    };
    let reads = [Read::Status(parent.id()), Read::Coin(parent.spend(0)), Read::Coin(parent.spend(1))];
    let writes = [claim(1, 0), claim(1, 1), claim(2, 0)].map(Op::Write);
    let ops = reads.map(Op::Read).into_iter().chain(writes).chain([Op::DryRun(claim(1, 0))]);
    let numbers = std::collections::BTreeSet::from_iter(
        ops.map(|op| to_one_shard().0.calls.next_number(Now::ZERO, &op)),
    );
    assert_eq!(numbers.len(), 7);
}

/// Each request stands for another life of one reverted validator, so this tries two billion pairs of a request and a stale reply.
#[test]
fn no_two_lives_of_a_validator_give_their_first_calls_one_number() {
    let number = |life: u16| {
        let mut payment = PaymentId([0; 32]);
        payment.0[8..10].copy_from_slice(&life.to_le_bytes());
        to_one_shard().0.ask(Now::ZERO, &call(Op::Read(Read::Status(payment))))
    };
    assert_eq!(BTreeSet::from_iter((0..=u16::MAX).map(number)).len(), 1 << 16);
}

/// Everything that a client says and admits during a random run. If it `singles_out`, no call stays in its batch beyond its turn.
fn transcript(seed: u64, singles_out: bool) -> Vec<String> {
    let ((mut client, _), mut random) = (to_one_shard(), StdRng::seed_from_u64(seed));
    let (mut now, mut open, mut offers, mut lines) = (Now::ZERO, Vec::new(), Vec::new(), Vec::new());
    let output = Output::new(PublicKey([1; 32]), Amount::new(1).unwrap());
    let (ticket, after, waiting) =
        (Ticket::default(), Timestamp(7), Waiting { limit_ms: 9, ..Waiting::default() });
    for step in 0..300 {
        now += Duration::from_millis(random.random_range(0..10 + seed));
        let payment = Draft::mint(step, vec![output]).seal().unwrap();
        let (id, input) = (payment.id(), payment.spend(0));
        let offer = Write::Commit { payment, ticket, claimed: vec![0], after: Timestamp::ZERO };
        offers.push((client.ask(now, &call(Op::Offer(offer))), id));
        for op in [Op::Offer(Write::Claim { payment: id, ticket, input }), Op::Read(Read::Status(id))] {
            open.push((client.ask(now, &call(op)), id));
        }
        for (number, id) in offers.extract_if(.., |_| random.random_bool(0.3)) {
            client.commit_offer(now, number, ClientId(1), waiting, (id, ticket, after));
            open.push((number, id));
        }
        for &(number, id) in &open {
            let reply = match random.random_range(0..50) {
                0 => ShardReply::Parked { for_parent: random.random() },
                1 => ShardReply::NoOffer,
                2 if step % 20 == 0 => ShardReply::Elsewhere,
                3 => ShardReply::Busy(RetryReason::Overloaded),
                4..10 => ShardReply::Accepted,
                _ => continue,
            };
            client.take_reply(now, number, &reply);
            client.heard(now, client.map.route(id.prefix()).group);
        }
        if step % 100 == 99 {
            let (node, first) = (NodeId(step as u32), (step as u32 / 100) << 30);
            let (group, range) = (GroupId::shard(first, 0), IdRange { first, last: u32::MAX });
            client.learn(&Route {
                group,
                range,
                membership: Membership::founding([node]),
                term: step,
                leader: Some(node),
            });
        }
        if singles_out {
            client.calls.single_out_sent_by(Now::MAX, &client.batches);
        }
        client.review(now, step % 2 == 0, |()| true);
        open.retain(|&(number, _)| client.purpose(number).is_some());
        for (to, mut sent) in dispatch(&mut client) {
            if let Dispatch::Recall { payments, .. } = &mut sent {
                payments.sort();
            }
            lines.push(format!("{to} {sent:?}"));
        }
        lines.push(format!(
            "{:?}",
            Vec::from_iter(client.limits.iter().map(|it| it.1.map(|it| (it.calls, it.open))))
        ));
    }
    open.iter()
        .chain(&offers)
        .for_each(|&(number, _)| _ = client.take_reply(now, number, &ShardReply::Accepted));
    dispatch(&mut client);
    assert!(client.batches.is_empty() && client.calls.singles.is_empty());
    lines
}

#[test]
fn a_call_fares_the_same_in_a_batch_as_singled_out() {
    for seed in (0..150).step_by(10) {
        let (batched, single) = (transcript(seed, false), transcript(seed, true));
        assert_eq!(batched.iter().zip(&single).find(|(a, b)| a != b), None, "seed {seed}");
    }
}

#[test]
fn calls_are_told_apart_though_more_are_open_than_the_counter_has_values() {
    let (mut shard_client, _) = to_one_shard();
    let status = call(Op::Read(Read::Status(PaymentId([0; 32]))));
    let numbers = Vec::from_iter((0..(1 << 20) + 100).map(|_| shard_client.ask(Now::ZERO, &status)));
    for number in numbers {
        let replies = [0, 1].map(|_| shard_client.take_reply(Now::ZERO, number, &ShardReply::NotFound));
        assert_eq!(replies, [Some(()), None]);
    }
}

/// Runs for two seconds in which homes answer for ten quiet Claims a tick, and the shard itself says nothing. Each tick's
/// first Claim is slow instead, and is answered by the shard if it `is_heard`.
fn after_quiet_claims(is_heard: bool) -> Result<(), RetryReason> {
    const TICK: Duration = Duration::from_millis(50);
    let ((mut shard_client, group), mut slow) = (to_one_shard(), std::collections::VecDeque::new());
    let output = Output::new(PublicKey([1; 32]), Amount::new(1).unwrap());
    let input = Draft::mint(0, vec![output]).seal().unwrap().spend(0);
    let op = Op::Offer(Write::Claim { payment: PaymentId([0; 32]), ticket: Ticket::default(), input });
    let claim = Call { waiting: Waiting { is_quiet: true, ..Waiting::default() }, ..call(op) };
    for now in (1..50).map(|tick| tick * TICK) {
        slow.push_back(shard_client.ask(now, &claim));
        for _ in 0..10 {
            let call = shard_client.ask(now, &claim);
            shard_client.end_quiet_claim(now, call);
            assert_eq!(shard_client.purpose(call), None);
        }
        dispatch(&mut shard_client);
        if is_heard && slow.len() > 4 {
            let grant = ShardReply::Claimed { watermark: Timestamp::ZERO };
            shard_client.take_reply(now, slow.pop_front().unwrap(), &grant);
            shard_client.heard(now, group);
        }
        shard_client.review(now, true, |()| true);
    }
    shard_client
        .limits
        .first()
        .map_or(Ok(()), |(_, limit)| Err(limit.map_or(RetryReason::NoMajority, |_| RetryReason::Overloaded)))
}

#[test]
fn a_shard_is_not_judged_by_the_few_quiet_claims_that_it_answers() {
    assert_eq!(after_quiet_claims(true), Ok(()));
}

/// Its replies may be cut off, and then a detour must be found.
#[test]
fn quiet_claims_do_not_hide_a_shards_silence() {
    assert_eq!(after_quiet_claims(false), Err(RetryReason::NoMajority));
}
