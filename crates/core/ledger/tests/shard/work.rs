//! How much work clients can make a shard do, in all and in one turn. Work is counted wherever it can be, and not timed.

use std::{hint::black_box, time::Instant};

use tollgate_ledger::{LedgerTuning, Obstacle, Read, ShardReply};
use tollgate_payment::{Amount, Draft, Input, MAX_INPUTS, Output, Payment, PublicKey, RetryReason};
use tollgate_topology::ClientId;

use crate::support::{TestLeader, claim, commit, is_claimed, mint, pay};

/// A turn's allowance of 8,192 inputs, and the payment that uses it up, with a little to spare.
const MOST_LOOKUPS_IN_A_TURN: usize = 8192 + 2 * MAX_INPUTS;

/// Gathers the inputs into one coin.
fn gather(inputs: &[Input], nonce: u64) -> Payment {
    let amount = Amount::new(inputs.iter().map(|input| input.amount.get()).sum()).unwrap();
    let output = Output::new(PublicKey([2; 32]), amount);
    Draft { nonce, ..Draft::repeatable_transfer(inputs.to_vec(), vec![output]) }.seal().unwrap()
}

/// Payments that each make one coin, and those coins.
fn parents(count: usize) -> (Vec<Payment>, Vec<Input>) {
    (100..100 + count as u64).map(mint).map(|parent| (parent.clone(), parent.spend(0))).unzip()
}

#[test]
fn an_early_child_is_not_judged_again_for_each_of_its_parents() {
    let mut leader = TestLeader::new();
    let (parents, coins) = parents(500);
    let child = leader.send(commit(&gather(&coins, 0), 1), true);
    parents.iter().for_each(|parent| _ = leader.call(commit(parent, 1)));

    assert_eq!(leader.reply(child), Some(ShardReply::Accepted));
    let lookups = leader.history.take_lookups();
    assert!(lookups < 5 * coins.len(), "{lookups} look-ups");
}

#[test]
fn a_pile_of_wide_orphans_is_judged_over_many_turns_both_on_arrival_and_on_expiry() {
    let mut leader = TestLeader::new();
    let (_, coins) = parents(MAX_INPUTS);
    let orphans: Vec<usize> = (0..50).map(|n| leader.send(commit(&gather(&coins, n), 1), true)).collect();
    for _ in 0..2 {
        for _ in 0..orphans.len() {
            let lookups = leader.history.take_lookups();
            assert!(lookups <= MOST_LOOKUPS_IN_A_TURN, "{lookups} look-ups in one turn");
            leader.round();
        }
        leader.wait(2000);
    }
    let unseen = Some(ShardReply::Refused { input: 0, obstacle: Obstacle::ParentUnseen });
    assert!(orphans.into_iter().all(|orphan| leader.reply(orphan) == unseen));
}

#[test]
fn other_clients_do_not_wait_behind_a_pile_of_wide_payments() {
    let mut leader = TestLeader::with(LedgerTuning { max_parked_bytes: 4 << 20, ..LedgerTuning::default() });
    let (_, coins) = parents(MAX_INPUTS);
    let pile: Vec<usize> = (0..50).map(|n| leader.send(commit(&gather(&coins, n), 1), true)).collect();
    assert_eq!(leader.reply(pile[49]), Some(ShardReply::Busy(RetryReason::Overloaded)));

    leader.client = ClientId(2);
    let modest: Vec<usize> = (0..100).map(|n| leader.send(commit(&mint(n), 1), true)).collect();
    leader.round();
    assert!(modest.into_iter().all(|call| leader.reply(call) == Some(ShardReply::Accepted)));
}

#[test]
fn writes_that_wait_for_a_turn_are_sent_on_to_the_next_leader() {
    let mut leader = TestLeader::new();
    let (_, coins) = parents(MAX_INPUTS);
    let pile: Vec<usize> = (0..10).map(|n| leader.send(commit(&gather(&coins, n), 1), true)).collect();
    tollgate_multiraft::StateMachine::lead(&mut leader.shard, Default::default(), false);
    assert!(pile.into_iter().all(|call| leader.reply(call) == Some(ShardReply::Elsewhere)));
}

/// The record of a spent coin's parent is on disk, and the lane waits for each that it reads.
#[test]
fn judging_stops_at_the_first_spent_input() {
    let mut leader = TestLeader::with(LedgerTuning { remembered_spenders: 1, ..LedgerTuning::default() });
    let (parents, coins) = parents(100);
    parents.iter().for_each(|parent| _ = leader.call(commit(parent, 1)));
    assert_eq!(leader.call(commit(&gather(&coins, 0), 1)), Some(ShardReply::Accepted));
    let other = leader.mint(1);
    leader.call(commit(&pay(other, 0), 1));

    leader.history.take_lookups();
    let spent = ShardReply::Refused { input: 0, obstacle: Obstacle::Spent { spender: None } };
    assert_eq!(leader.call(commit(&gather(&coins, 1), 1)), Some(spent));
    assert_eq!(leader.call(commit(&gather(&coins, 0), 2)), Some(ShardReply::Accepted));
    assert_eq!(leader.history.take_lookups(), 4);
}

/// It takes the quickest of many reads, which a busy machine does not slow.
#[test]
fn reading_a_coin_costs_no_more_beside_many_claims() {
    let [alone, beside_claims] = [0, 20_000].map(|claims| {
        let mut leader = TestLeader::new();
        for nonce in 0..claims {
            let payment = pay(leader.mint(nonce), 0);
            assert!(is_claimed(leader.call(claim(&payment, 1))));
        }
        let read = Read::Coin(leader.mint(claims));
        let time = |_| {
            let began = Instant::now();
            black_box(leader.shard.state().read(black_box(&read)));
            began.elapsed()
        };
        (0..1000).map(time).min().unwrap()
    });
    assert!(beside_claims.as_nanos() < 20 * (alone.as_nanos() + 50), "{beside_claims:?} against {alone:?}");
}
