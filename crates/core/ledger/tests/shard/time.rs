//! Ledger time as a leader moves it, and what it does to payments that expire.

use tollgate_ledger::{Obstacle, Op, Read, ShardReply, Write};
use tollgate_payment::{Draft, Expiry, Input, Output, Payment, RetryReason};
use tollgate_topology::Timestamp;

use crate::refused;
use crate::support::{TestLeader, claim, commit, is_claimed, mint, ticket};

const START_S: u64 = 1_800_000_000;
const WEEK_S: u64 = 7 * 24 * 3600;

fn pay_by(input: Input, expiry_s: u64) -> Payment {
    let output = Output { owner: input.owner, amount: input.amount };
    Draft::transfer(vec![input], vec![output]).expiring(Expiry(expiry_s as u32)).seal().unwrap()
}

fn status(payment: &Payment) -> Op {
    Op::Read(Read::Status(payment.id()))
}

/// A leader whose ledger time is `START_S`, and two coins.
fn begin() -> (TestLeader, [Input; 2]) {
    let mut leader = TestLeader::new();
    let coins = [leader.mint(1), leader.mint(2)];
    leader.read_clocks(START_S);
    leader.round();
    (leader, coins)
}

/// Lets this many seconds pass on an idle leader, while the clocks read `clocks_s`.
fn idle(leader: &mut TestLeader, seconds: u64, clocks_s: impl Fn(u64) -> u64) {
    for tenth in 1..=10 * seconds {
        leader.wait(100);
        leader.read_clocks(clocks_s(tenth / 10));
        leader.round();
    }
}

#[test]
fn a_payment_is_accepted_in_its_last_second_and_stays_accepted() {
    let (mut leader, [early, late]) = begin();
    let (accepted, expired) = (pay_by(early, START_S), pay_by(late, START_S));
    assert_eq!(leader.call(commit(&accepted, 2)), Some(ShardReply::Accepted));
    assert_eq!(leader.call(status(&expired)), Some(ShardReply::NotFound));
    idle(&mut leader, 10, |second| START_S + second);

    for (payment, reply) in [(&accepted, ShardReply::Accepted), (&expired, ShardReply::Expired)] {
        assert_eq!(leader.call(commit(payment, 3)), Some(reply));
        assert_eq!(leader.call(status(payment)), Some(reply));
    }
    assert_eq!(leader.call(claim(&expired, 4)), refused(Obstacle::PastExpiry));
}

#[test]
fn an_idle_shard_does_not_judge_by_a_time_that_is_seconds_old() {
    for ask in [status, |payment: &Payment| commit(payment, 2)] {
        let (mut leader, [coin, _]) = begin();
        idle(&mut leader, 2, |second| START_S + second);
        assert_eq!(leader.shard.state().ledger_time().seconds(), START_S);
        assert_eq!(leader.call(ask(&pay_by(coin, START_S + 1))), Some(ShardReply::Expired));
    }
}

#[test]
fn a_child_that_expires_while_it_waits_for_its_parent_is_not_accepted() {
    let (mut leader, _) = begin();
    let outputs = mint(3).outputs().collect();
    let parent = Draft::mint(3, outputs).expiring(Expiry(START_S as u32 + 60)).seal().unwrap();
    let child = leader.send(commit(&pay_by(parent.spend(0), START_S), 2), true);
    idle(&mut leader, 1, |second| START_S + second);
    assert_eq!(leader.call(commit(&parent, 3)), Some(ShardReply::Accepted));
    assert_eq!(leader.reply(child), Some(ShardReply::Expired));
}

#[test]
fn an_idle_shard_logs_one_small_entry_every_five_seconds() {
    let (mut leader, _) = begin();
    let before = leader.log.len();
    idle(&mut leader, 104, |second| START_S + second);
    assert_eq!(leader.log.len() - before, 20);
    assert!(leader.log[before..].iter().all(|entry| entry.len() <= 10));
    assert!(leader.shard.state().watermark().seconds() >= START_S + 99);
}

#[test]
fn after_a_week_off_time_catches_up_at_ten_times_real_speed_and_refuses_nothing() {
    let (mut leader, [coin, other]) = begin();
    idle(&mut leader, 10, |second| START_S + WEEK_S + second);
    assert_eq!(leader.call(commit(&pay_by(coin, START_S + WEEK_S + 300), 2)), Some(ShardReply::Accepted));
    assert_eq!(leader.shard.state().ledger_time().seconds(), START_S + 100);

    idle(&mut leader, 10, |second| START_S + second);
    assert!(is_claimed(leader.call(claim(&pay_by(other, START_S + 100 + 3600), 3))));
    assert_eq!(
        leader.shard.state().ledger_time().seconds(),
        START_S + 100,
        "time stands while clocks are behind"
    );
}

#[test]
fn an_expiry_too_far_ahead_is_told_to_retry_until_it_is_near_enough() {
    let (mut leader, [coin, _]) = begin();
    let payment = pay_by(coin, START_S + 3601);
    for op in [claim(&payment, 2), commit(&payment, 2)] {
        assert_eq!(leader.call(op), Some(ShardReply::Busy(RetryReason::ExpiryTooFar)));
    }
    idle(&mut leader, 1, |second| START_S + second);
    assert_eq!(leader.call(commit(&payment, 2)), Some(ShardReply::Accepted));
}

#[test]
fn with_a_voter_silent_a_fast_clock_admits_one_hour_more_and_a_slow_one_refuses_nothing() {
    let (mut leader, [coin, other]) = begin();
    leader.read_two_clocks(START_S, START_S + 52 * WEEK_S);
    let too_far = Some(ShardReply::Busy(RetryReason::ExpiryTooFar));
    assert_eq!(leader.call(commit(&pay_by(coin, START_S + 7201), 2)), too_far);
    assert_eq!(leader.call(commit(&pay_by(coin, START_S + 7200), 2)), Some(ShardReply::Accepted));

    leader.read_two_clocks(START_S - WEEK_S, START_S + 3600);
    assert_eq!(leader.call(commit(&pay_by(other, START_S + 7200), 3)), Some(ShardReply::Accepted));
}

#[test]
fn a_parent_from_a_shard_that_is_ahead_moves_the_watermark_and_not_the_ledger_time() {
    let (mut leader, [coin, _]) = begin();
    let (payment, after) = (pay_by(coin, START_S), Timestamp((START_S + WEEK_S) * 1_000_000));
    let write = Write::Commit { payment, ticket: ticket(u64::MAX), claimed: Vec::new(), after };
    assert_eq!(leader.call(Op::Write(write)), Some(ShardReply::Accepted));
    assert!(leader.shard.state().watermark() > after);
    assert_eq!(leader.shard.state().ledger_time().seconds(), START_S);
}
