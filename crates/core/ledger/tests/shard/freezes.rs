//! A payment's home refuses what an order forbids from when it has begun the order, and takes what it allows once it has finished.

use std::time::Duration;

use tollgate_ledger::{FreezeProgress, FreezeStep, Op, Read, ShardReply, Tenure, Write};
use tollgate_multiraft::StateMachine;
use tollgate_payment::FreezeAction::{self, Freeze, Thaw};
use tollgate_payment::{Asset, Draft, FreezeOrder, Input, Payment, PaymentKind, PublicKey, RetryReason};
use tollgate_topology::Timestamp;

use crate::support::*;

const ACCEPTED: Option<ShardReply> = Some(ShardReply::Accepted);
const FROZEN: Option<ShardReply> = Some(ShardReply::Busy(RetryReason::Frozen));
const NOT_FROZEN: Option<ShardReply> = Some(ShardReply::Busy(RetryReason::NotFrozen));

fn owner() -> PublicKey {
    mint(0).output(0).owner
}

fn step(step: FreezeStep) -> Op {
    Op::Write(Write::Freeze { at: 0, step: Box::new(step) })
}

fn begin_for(number: u32, action: FreezeAction, asset: Asset, owners: Vec<PublicKey>) -> Op {
    let owners = owners.try_into().unwrap();
    step(FreezeStep::Begin(
        number,
        FreezeOrder { asset, serial: number, action, reference: String::new(), owners },
    ))
}

fn begin(number: u32, action: FreezeAction) -> Op {
    begin_for(number, action, Asset::FOUNDING, vec![owner()])
}

fn finish(number: u32) -> Op {
    step(FreezeStep::Finish(number))
}

fn seize(coin: Input) -> Payment {
    Draft { kind: PaymentKind::Seize, ..Draft::repeatable_transfer(vec![coin], vec![coin.output()]) }
        .seal()
        .unwrap()
}

/// The founding issuer may seize.
fn leader_with_a_seizer() -> TestLeader {
    let mut leader = TestLeader::new();
    let tenure = Tenure { number: 1, seizer: Some(None), since: Some(Timestamp::ZERO), ..Tenure::default() };
    leader.call(Op::Write(Write::SetTenure { at: 0, tenure: Box::new(tenure) }));
    leader
}

#[test]
fn a_payment_under_way_is_stopped_in_the_log_and_the_same_bytes_pass_after_a_thaw() {
    let mut leader = TestLeader::new();
    let [earlier, payment] = [1, 2].map(|nonce| pay(leader.mint(nonce), nonce));
    assert_eq!(leader.call(commit(&earlier, 2)), ACCEPTED);
    assert!(is_claimed(leader.call(claim(&payment, 3))));

    // The payment passes the leader's screening, and is behind the order in the log.
    let calls = [begin(1, Freeze), commit(&payment, 3)].map(|op| leader.send(op, true));
    leader.round();
    assert_eq!([leader.reply(calls[1]), leader.call(commit(&earlier, 4))], [FROZEN, ACCEPTED]);
    let Op::Write(write) = commit(&payment, 3) else { unreachable!() };
    assert_eq!(leader.call(Op::DryRun(write)), FROZEN);
    // A frozen owner is still paid.
    leader.mint(3);

    for op in [finish(1), begin(2, Thaw), begin(1, Thaw), finish(3)] {
        leader.call(op);
        assert_eq!(leader.call(commit(&payment, 3)), FROZEN);
    }
    [finish(2), begin(1, Freeze), finish(1), begin(4, Freeze)].into_iter().for_each(|op| _ = leader.call(op));
    assert_eq!(leader.call(commit(&payment, 3)), ACCEPTED);
}

#[test]
fn a_freeze_is_for_one_asset() {
    let mut leader = TestLeader::new();
    [begin_for(1, Freeze, "EUR".parse().unwrap(), vec![owner()]), finish(1)]
        .into_iter()
        .for_each(|op| _ = leader.call(op));
    let payment = pay(leader.mint(1), 1);
    assert_eq!(leader.call(commit(&payment, 2)), ACCEPTED);
}

#[test]
fn a_seizure_needs_the_right_and_a_finished_freeze_and_ends_when_a_thaw_begins() {
    let mut leader = TestLeader::new();
    [begin(1, Freeze), finish(1)].into_iter().for_each(|op| _ = leader.call(op));
    let seizure = seize(leader.mint(1));
    assert_eq!(leader.call(commit(&seizure, 2)), Some(ShardReply::Busy(RetryReason::NotIssuer)));

    let mut leader = leader_with_a_seizer();
    let steps =
        [finish(0), begin(1, Freeze), finish(1), begin(2, Thaw), begin(3, Freeze), finish(2), finish(3)];
    assert_eq!(leader.mint(1), seizure.input(0));
    assert_eq!(leader.call(commit(&seizure, 2)), NOT_FROZEN);
    for (nonce, op) in (2..).zip(steps) {
        leader.call(op);
        let seizure = seize(leader.mint(nonce));
        assert_eq!(
            leader.call(commit(&seizure, 2)),
            if [4, 8].contains(&nonce) { ACCEPTED } else { NOT_FROZEN },
            "{nonce}"
        );
    }
}

#[test]
fn orders_reach_followers_checkpoints_and_new_shards() {
    let mut leader = TestLeader::new();
    let other =
        |n: u32| PublicKey(std::array::from_fn(|at| (n.wrapping_mul(0x9e37_79b9) >> (8 * (at % 4))) as u8));
    let others = |first: u32| Vec::from_iter((first..first + 15_000).map(other));
    for (number, first) in [(1, 1), (2, 20_000)] {
        leader.call(begin_for(number, Freeze, Asset::FOUNDING, others(first)));
    }
    [finish(2), begin(3, Freeze)].into_iter().for_each(|op| _ = leader.call(op));
    leader.shard.begin_capture();
    // What follows the capture's beginning is not in it.
    let log = leader.log.clone();
    leader.call(finish(3));
    let pieces = Vec::from_iter(std::iter::from_fn(|| leader.shard.capture_piece(1 << 20)));

    let check = |shard, finished, frozen| {
        let mut leader = TestLeader::new();
        leader.shard = shard;
        let range = leader.shard.state().range();
        let ShardReply::Freezes { progress, .. } = leader.shard.state().read(&Read::Freezes(range.first))
        else {
            panic!()
        };
        assert_eq!(progress, FreezeProgress { begun: 3, finished, frozen });
        for n in (0..40_000).step_by(7).filter(|&n| range.contains(&tollgate_payment::PaymentId(other(n).0)))
        {
            let is_named = (1..=15_000).contains(&n) || (20_000..35_000).contains(&n);
            assert_eq!(
                leader.shard.state().read(&Read::IsFrozen(other(n), Asset::FOUNDING)),
                ShardReply::IsFrozen(is_named)
            );
        }
        assert_eq!(
            leader.shard.state().read(&Read::IsFrozen(owner(), Asset::FOUNDING)),
            ShardReply::IsFrozen(true)
        );
        leader.shard
    };
    let load = || {
        let mut restored = TestLeader::new().shard;
        pieces.iter().for_each(|it| restored.restore_piece(it));
        restored
    };
    // The first builds the set from its pieces, since no shard holds it any more. The second takes the first's.
    let [first, second] = [load(), load()].map(|it| check(it, 2, 30_000));
    let mut follower = TestLeader::new().shard;
    follower.lead(Duration::ZERO, false);
    log.iter().for_each(|entry| follower.apply(Duration::ZERO, entry, false));
    let audit = check(follower, 2, 30_000).state().audit();
    assert_eq!([first.state().audit(), second.state().audit()], [audit.clone(), audit.clone()]);
    assert_ne!(leader.shard.state().audit(), audit);
    check(leader.shard.split(1 << 16), 3, 30_001);
}
