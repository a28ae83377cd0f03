//! Who gets a coin that several payments want.

use std::time::Duration;

use tollgate_ledger::{LedgerTuning, Obstacle, Op, ShardReply, StaleTicket, Waiting};
use tollgate_multiraft::StateMachine;
use tollgate_payment::{Input, Payment, RetryReason};

use crate::refused;
use crate::support::{TestLeader, abort, claim, commit, is_claimed, mint, pay, release, ticket};

/// An attempt that has passed a dry run and may hold other claims.
fn after_dry_run(seniority: u64) -> Waiting {
    Waiting { empty_handed: false, seniority: Some(ticket(seniority)), ..Waiting::default() }
}

fn dry_run(payment: &Payment, time_us: u64) -> Op {
    let Op::Write(write) = claim(payment, time_us) else { unreachable!("a claim is a write") };
    Op::DryRun(write)
}

/// Waits while a validator renews the ticket every 100 ms. Returns the tickets that are stale in the end.
fn wait_and_renew(leader: &mut TestLeader, ms: u64, input: Input, time_us: u64) -> Vec<StaleTicket> {
    let mut stale = Vec::new();
    for _ in 0..ms / 100 {
        leader.send(Op::Renew { coin: input.coin, ticket: ticket(time_us) }, true);
        stale = leader.wait(100);
    }
    stale
}

#[test]
fn a_dry_run_logs_nothing_and_makes_its_coin_contested() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    assert_eq!(leader.call(dry_run(&pay(coin, 0), 2)), Some(ShardReply::Granted));
    assert_eq!(leader.call(claim(&pay(coin, 1), 3)), refused(Obstacle::Contested));
    assert_eq!(leader.log.len(), 1);

    leader.wait(10_000);
    leader.wait(10_000);
    assert!(is_claimed(leader.call(claim(&pay(coin, 1), 4))));
}

#[test]
fn resending_does_not_prolong_a_claim() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let holder = pay(coin, 0);
    assert!(is_claimed(leader.call(claim(&holder, 2))));
    let rival = leader.send_with(claim(&pay(coin, 1), 4), after_dry_run(4));
    assert!(is_claimed(leader.call(claim(&holder, 2))), "the network may copy a request");
    assert_eq!(leader.call(claim(&holder, 3)), refused(Obstacle::Contested));

    // Even after a dry run, a new ticket does not overtake a rival that waits.
    leader.send_with(claim(&holder, 5), after_dry_run(5));
    leader.round();
    assert_eq!(leader.shard.stats().writes, 3);
    leader.wait(200);
    leader.call(release(coin, 2));
    leader.round();
    assert!(is_claimed(leader.reply(rival)));
}

/// Otherwise a chain that is sent again after a failover would need a dry run for each link in turn.
#[test]
fn resending_alone_does_not_make_a_coin_contested() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let holder = pay(coin, 0);
    leader.call(claim(&holder, 2));
    leader.wait(1);
    assert!(is_claimed(leader.call(claim(&holder, 3))));

    // A claim that is being resolved must end first.
    leader.wait(3000);
    let late = leader.send(claim(&holder, 4), true);
    leader.call(release(coin, 2));
    assert_eq!(leader.reply(late), None);
    leader.call(release(coin, 3));
    leader.round();
    assert!(is_claimed(leader.reply(late)));
}

#[test]
fn resending_with_no_rival_does_not_put_off_the_resolver() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let holder = pay(coin, 0);
    let mut stale = Vec::new();
    for time in 2..=32 {
        leader.call(claim(&holder, time));
        stale = leader.wait(100);
    }
    assert_eq!(stale.len(), 31, "after 3 s every ticket of the claim is resolved, however young");
}

#[test]
fn a_holder_keeps_its_seniority_when_its_new_claim_overlaps_its_old() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let holder = pay(coin, 0);
    leader.call(claim(&holder, 2));
    leader.send(release(coin, 2), true);
    leader.send_with(claim(&holder, 3), after_dry_run(2));
    leader.round();

    let junior = leader.send_with(claim(&pay(coin, 1), 5), after_dry_run(4));
    leader.wait(300);
    assert_eq!(leader.reply(junior), refused(Obstacle::Held { holder: holder.id() }));
}

#[test]
fn a_released_coin_goes_to_the_senior_and_all_others_start_again() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    leader.call(claim(&pay(coin, 0), 2));
    let on_trust = leader.send(claim(&pay(coin, 1), 3), true);
    let [junior, senior] = [9, 8].map(|n| leader.send_with(claim(&pay(coin, n), 10 + n), after_dry_run(n)));

    leader.call(release(coin, 2));
    let held = refused(Obstacle::Held { holder: pay(coin, 8).id() });
    assert_eq!([leader.reply(on_trust), leader.reply(junior)], [held, held]);
    leader.round();
    assert!(is_claimed(leader.reply(senior)));
}

/// A Claim and a Release for every copy would fill a slow log, and no copy would get all its coins in time.
#[test]
fn copies_of_a_payment_do_not_each_log_a_claim_on_a_contested_coin() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let payment = pay(coin, 0);
    leader.call(dry_run(&payment, 2));
    let copies = [5, 6, 7, 8].map(|age| leader.send_with(claim(&payment, 10 + age), after_dry_run(age)));
    (0..4).for_each(|_| leader.round());
    assert_eq!(copies.map(|copy| is_claimed(leader.reply(copy))), [true, false, false, false]);
}

#[test]
fn a_released_coin_goes_to_the_senior_copy_of_a_payment() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    leader.call(claim(&pay(coin, 0), 2));
    let copies = [7, 5, 6].map(|age| leader.send_with(claim(&pay(coin, 1), 10 + age), after_dry_run(age)));
    leader.call(release(coin, 2));
    (0..3).for_each(|_| leader.round());
    assert_eq!(copies.map(|copy| is_claimed(leader.reply(copy))), [false, true, false]);
}

#[test]
fn the_senior_is_not_evicted_for_having_waited_longest() {
    let mut leader = TestLeader::with(LedgerTuning { max_parked_bytes: 4000, ..LedgerTuning::default() });
    let coin = leader.mint(1);
    leader.call(claim(&pay(coin, 0), 2));
    let senior = leader.send_with(claim(&pay(coin, 1), 3), after_dry_run(3));
    for age in 4..40 {
        leader.wait(1);
        leader.send_with(claim(&pay(coin, age), age), after_dry_run(age));
    }
    leader.call(release(coin, 2));
    leader.round();
    assert!(is_claimed(leader.reply(senior)));
}

#[test]
fn a_first_attempt_gives_way_while_it_holds_other_coins() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let first_attempt = {
        leader.send(claim(&pay(coin, 0), 15), false);
        leader.send(claim(&pay(coin, 1), 2), false)
    };
    leader.round();
    leader.wait(500);
    assert_eq!(leader.reply(first_attempt), refused(Obstacle::Held { holder: pay(coin, 0).id() }));
}

#[test]
fn of_two_first_attempts_only_the_higher_id_gives_way_at_once() {
    for (holder, rival) in [(0, 1), (1, 0)] {
        let mut leader = TestLeader::new();
        let coin = leader.mint(1);
        let (holder, rival) = (pay(coin, holder), pay(coin, rival));
        leader.call(claim(&holder, 2));
        let call = leader.send(commit(&rival, 3), false);
        assert_eq!(leader.reply(call).is_some(), rival.id() > holder.id());
    }
}

/// Each would log an Abort, while those that wait learn for nothing that the coin is spent.
#[test]
fn a_storm_of_first_attempts_does_not_give_way_at_once() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    leader.call(claim(&pay(coin, 0), 2));
    let calls =
        Vec::from_iter((1..100).map(|nonce| leader.send(commit(&pay(coin, nonce), 2 + nonce), false)));
    assert_eq!(calls.into_iter().filter_map(|call| leader.reply(call)).count(), 1);
}

/// Otherwise both payments could wait for each other.
#[test]
fn a_waiter_gives_way_when_a_more_senior_copy_joins_the_holder() {
    let mut leader = TestLeader::with(LedgerTuning { max_entry_bytes: 128, ..LedgerTuning::default() });
    let coin = leader.mint(1);
    let holder = pay(coin, 0);
    leader.call(claim(&holder, 2));
    leader.send(release(coin, 2), true);
    leader.send_with(claim(&holder, 19), after_dry_run(9));
    leader.send_with(claim(&holder, 13), after_dry_run(3));

    // The first entry has the junior copy, and the Release erases what the queue had said of the senior one.
    leader.round();
    let waiter = leader.send_with(claim(&pay(coin, 1), 17), after_dry_run(6));
    assert_eq!(leader.reply(waiter), None);
    leader.round();
    assert_eq!(leader.reply(waiter), refused(Obstacle::Held { holder: holder.id() }));
}

#[test]
fn a_slowed_ticket_does_not_keep_alive_one_whose_release_was_lost() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let holder = pay(coin, 0);
    leader.call(claim(&holder, 2));
    leader.wait(1);
    leader.send_with(claim(&holder, 3), Waiting { is_slowed: true, ..after_dry_run(2) });
    leader.round();
    leader.send_with(claim(&pay(coin, 1), 4), after_dry_run(1));
    assert_eq!(wait_and_renew(&mut leader, 800, coin, 3), []);
    leader.call(release(coin, 3));
    assert_eq!(leader.wait(100).len(), 1);
}

/// Every order of payment IDs is tried, and the tickets run against seniority, so that only seniority can decide.
#[test]
fn seniority_alone_decides_who_waits() {
    for [holder, senior, junior] in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut leader = TestLeader::new();
        let coin = leader.mint(1);
        let [_, senior, junior] = [(holder, 5), (senior, 4), (junior, 6)]
            .map(|(nonce, age)| leader.send_with(claim(&pay(coin, nonce), 30 - age), after_dry_run(age)));
        leader.round();
        leader.wait(500);
        assert_eq!(leader.reply(senior), None);
        assert_eq!(leader.reply(junior), refused(Obstacle::Held { holder: pay(coin, holder).id() }));
    }
}

#[test]
fn a_dry_run_waits_long_only_for_a_claim_that_is_being_resolved() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    leader.call(claim(&pay(coin, 0), 2));
    leader.wait(1);
    let passes = leader.send(dry_run(&pay(coin, 1), 3), true);
    assert_eq!(leader.reply(passes), None);
    leader.wait(200);
    assert_eq!(leader.reply(passes), Some(ShardReply::Granted));

    leader.wait(3000);
    let waits = leader.send(dry_run(&pay(coin, 1), 4), true);
    leader.wait(500);
    assert_eq!(leader.reply(waits), None);
    leader.call(release(coin, 2));
    assert_eq!(leader.reply(waits), Some(ShardReply::Granted));
}

#[test]
fn a_wait_ends_in_time_for_the_validator_to_say_why() {
    let mut leader = TestLeader::new();
    let waiting = Waiting { limit_ms: 400, ..Waiting::default() };
    let orphan = leader.send_with(commit(&pay(mint(1).spend(0), 0), 1), waiting);
    leader.wait(400);
    leader.round();
    assert_eq!(leader.reply(orphan), refused(Obstacle::ParentUnseen));
}

#[test]
fn the_age_of_a_claim_includes_those_before_it_while_anybody_waits() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    leader.send_with(claim(&pay(coin, 1), 1), after_dry_run(1));
    for holder in 1..=60 {
        leader.round();
        leader.send_with(claim(&pay(coin, holder + 1), holder + 1), after_dry_run(0));
        leader.wait(200);
        leader.call(release(coin, holder));
    }
    assert!(leader.shard.stats().oldest_claim > Duration::from_secs(10));
}

#[test]
fn only_a_holder_that_met_a_slow_log_is_given_time_to_finish() {
    for is_slowed in [false, true] {
        let mut leader = TestLeader::new();
        let coin = leader.mint(0);
        leader.send_with(claim(&pay(coin, 1), 10), Waiting { is_slowed, ..after_dry_run(10) });
        leader.round();
        leader.wait(0);
        leader.send_with(claim(&pay(coin, 2), 11), after_dry_run(5));
        assert_eq!(wait_and_renew(&mut leader, 700, coin, 10).is_empty(), is_slowed);
        assert_eq!(wait_and_renew(&mut leader, 2300, coin, 10).len(), 1);
    }
}

#[test]
fn a_holder_loses_its_time_to_finish_when_its_own_renewals_stop() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(0);
    leader.send_with(claim(&pay(coin, 1), 10), Waiting { is_slowed: true, ..after_dry_run(10) });
    leader.round();
    leader.wait(0);
    leader.send_with(claim(&pay(coin, 2), 11), after_dry_run(5));
    assert_eq!(wait_and_renew(&mut leader, 1000, coin, 10), []);
    assert_eq!(wait_and_renew(&mut leader, 500, coin, 11), []);
    assert_eq!(wait_and_renew(&mut leader, 100, coin, 11).len(), 1);
}

#[test]
fn a_new_ticket_cannot_join_a_stale_claim_behind_a_queued_one() {
    let mut leader = TestLeader::new();
    let payment = pay(leader.mint(0), 1);
    assert!(is_claimed(leader.call(claim(&payment, 10))));
    leader.wait(0);
    leader.wait(2500);
    let queued = leader.send(claim(&payment, 11), true);
    leader.wait(500);
    let late = leader.send(claim(&payment, 12), true);
    leader.round();
    assert!(is_claimed(leader.reply(queued)));
    assert!(!is_claimed(leader.reply(late)));
}

#[test]
fn a_withdrawn_claim_does_not_get_the_coin() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(0);
    leader.send_with(claim(&pay(coin, 1), 10), after_dry_run(10));
    leader.round();
    let [withdrawn, other] =
        [2, 3].map(|it| leader.send_with(claim(&pay(coin, it), 10 + it), after_dry_run(it)));
    leader.send(Op::Withdraw { coin: coin.coin, ticket: ticket(12) }, true);
    leader.call(release(coin, 10));
    leader.round();
    assert!(!is_claimed(leader.reply(withdrawn)));
    assert!(is_claimed(leader.reply(other)));
}

#[test]
fn on_a_slow_log_a_dry_run_waits_for_a_queued_rival_to_finish() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(0);
    leader.send(claim(&pay(coin, 1), 10), true);
    leader.wait(0);
    leader.wait(100);
    let waits = leader.send(dry_run(&pay(coin, 2), 11), true);
    leader.round();
    leader.wait(500);
    assert_ne!(leader.reply(waits), Some(ShardReply::GrantedSlowly));
    leader.call(release(coin, 10));
    assert_eq!(leader.reply(waits), Some(ShardReply::GrantedSlowly));
}

#[test]
fn a_dry_run_reports_a_slow_log_and_fails_on_a_hung_one() {
    let mut leader = TestLeader::new();
    let (payment, other) = (pay(leader.mint(0), 1), pay(leader.mint(1), 1));
    leader.send(claim(&other, 10), true);
    let replies = [0, 100, 1400].map(|ms| {
        leader.wait(ms);
        let call = leader.send(dry_run(&payment, 11), true);
        leader.reply(call).unwrap()
    });
    assert_eq!(
        replies,
        [ShardReply::Granted, ShardReply::GrantedSlowly, ShardReply::Busy(RetryReason::Overloaded)]
    );
    leader.round();
    leader.wait(5000);
    assert_eq!(leader.call(dry_run(&payment, 12)), Some(ShardReply::Granted));
}

#[test]
fn a_ticket_that_joins_an_overdue_claim_gets_no_more_time() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(0);
    let holder = pay(coin, 1);
    let join = |leader: &mut TestLeader, time_us| {
        let call =
            leader.send_with(claim(&holder, time_us), Waiting { is_slowed: true, ..after_dry_run(10) });
        leader.round();
        assert!(is_claimed(leader.reply(call)));
        leader.wait(0);
    };
    join(&mut leader, 10);
    assert_eq!(wait_and_renew(&mut leader, 2000, coin, 10), []);
    join(&mut leader, 11);
    assert_eq!(wait_and_renew(&mut leader, 2000, coin, 11), []);
    join(&mut leader, 12);
    leader.call(release(coin, 11));
    assert_ne!(wait_and_renew(&mut leader, 200, coin, 12), []);
}

/// All that has waited for the election arrives before the leader's first tick.
#[test]
fn a_new_leader_on_a_slow_node_reports_a_slow_log_at_once() {
    let mut leader = TestLeader::new();
    let payment = pay(leader.mint(0), 1);
    leader.shard.lead(Duration::ZERO, false);
    leader.shard.set_write_time(Duration::from_secs(1));
    leader.shard.lead(Duration::ZERO, true);
    assert_eq!(leader.first_reply(dry_run(&payment, 10)), Some(ShardReply::GrantedSlowly));
}

#[test]
fn on_a_slow_log_a_dry_run_waits_for_the_queued_claim_of_a_copy() {
    let mut leader = TestLeader::new();
    let payment = pay(leader.mint(0), 1);
    leader.shard.set_write_time(Duration::from_secs(1));
    leader.send(claim(&payment, 10), false);
    assert_eq!(leader.first_reply(dry_run(&payment, 11)), Some(ShardReply::ParkedBehindCopy));
}

#[test]
fn a_resent_claim_does_not_take_the_coin_again_behind_its_own_release() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(0);
    assert!(is_claimed(leader.call(claim(&pay(coin, 1), 10))));
    leader.send(release(coin, 10), true);
    leader.send(claim(&pay(coin, 1), 10), false);
    leader.round();
    leader.round();
    assert_eq!(leader.shard.state().claims().count(), 0);
}

/// A payment whose parent never comes is resent without end, and each cautious copy waits for the one before.
#[test]
fn cautious_copies_of_a_lone_payment_are_not_reported_as_a_contest() {
    let mut leader = TestLeader::new();
    let payment = pay(leader.mint(0), 1);
    leader.shard.set_write_time(Duration::from_secs(1));
    for time_us in 10..50 {
        assert!(is_claimed(leader.call(claim(&payment, time_us))));
        let cautious = Waiting { empty_handed: true, is_slowed: true, ..Waiting::default() };
        leader.send_with(dry_run(&payment, 100 + time_us), cautious);
        leader.wait(100);
        leader.call(release(payment.input(0), time_us));
    }
    assert!(leader.shard.stats().longest_claim < Duration::from_secs(1));
}

/// A slow leader whose payment's claim, under ticket 10, was abandoned 4 s ago.
fn beside_an_abandoned_claim() -> (TestLeader, Payment) {
    let mut leader = TestLeader::new();
    let payment = pay(leader.mint(0), 1);
    leader.shard.set_write_time(Duration::from_secs(1));
    assert!(is_claimed(leader.call(claim(&payment, 10))));
    leader.wait(100);
    assert_eq!(leader.wait(4000).len(), 1);
    (leader, payment)
}

fn take_over(leader: &mut TestLeader, payment: &Payment, time_us: u64) -> bool {
    let call = leader.send_with(claim(payment, time_us), Waiting { is_slowed: true, ..after_dry_run(time_us) });
    leader.wait(100);
    leader.shard.begin_turn();
    leader.round();
    is_claimed(leader.reply(call))
}

#[test]
fn on_a_slow_log_one_copy_takes_over_an_abandoned_claim_for_a_short_time() {
    let (mut leader, payment) = beside_an_abandoned_claim();
    assert_eq!(leader.first_reply(dry_run(&payment, 12)), Some(ShardReply::GrantedSlowly));
    assert!(take_over(&mut leader, &payment, 12));
    leader.call(release(payment.input(0), 10));
    assert_eq!(wait_and_renew(&mut leader, 1400, payment.input(0), 12), []);
    assert_ne!(wait_and_renew(&mut leader, 200, payment.input(0), 12), []);
    leader.wait(1000);
    assert!(!take_over(&mut leader, &payment, 11), "a series of copies could keep the coin for ever");
}

#[test]
fn a_follower_gives_a_ticket_that_has_just_joined_an_old_claim_the_same_time() {
    let (mut leader, payment) = beside_an_abandoned_claim();
    leader.wait(1000);
    assert!(take_over(&mut leader, &payment, 12));
    leader.shard.lead(Duration::ZERO, false);
    let mut stale_after = |ms| Vec::from_iter(leader.wait(ms).into_iter().map(|it| it.ticket));
    assert_eq!(stale_after(100), [ticket(10)]);
    assert_eq!(stale_after(1500), [ticket(10), ticket(12)]);
}

#[test]
fn a_dry_run_is_told_of_the_floor_that_is_about_to_be_raised() {
    let mut leader = TestLeader::new();
    let payment = pay(leader.mint(0), 1);
    leader.call(abort(&pay(payment.input(0), 2), 50));
    leader.wait(10_000);
    let replies = [49, 51].map(|time_us| {
        let Op::Write(write) = commit(&payment, time_us) else { unreachable!("a Commit is a write") };
        leader.first_reply(Op::DryRun(write))
    });
    assert_eq!(replies, [Some(ShardReply::Dead { floor: ticket(50) }), Some(ShardReply::Granted)]);
}
