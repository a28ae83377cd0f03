//! Short examples of one shard's rules. The simulator tests long histories.

#[path = "shard/bounds.rs"]
mod bounds;
#[path = "shard/cold.rs"]
mod cold;
#[path = "shard/contest.rs"]
mod contest;
#[path = "shard/copies.rs"]
mod copies;
#[path = "shard/damage.rs"]
mod damage;
#[path = "shard/freezes.rs"]
mod freezes;
#[path = "shard/full.rs"]
mod full;
#[path = "shard/quiet.rs"]
mod quiet;
#[path = "shard/quota.rs"]
mod quota;
#[path = "shard/revoked.rs"]
mod revoked;
#[path = "shard/spool.rs"]
mod spool;
mod support;
#[path = "shard/terms.rs"]
mod terms;
#[path = "shard/time.rs"]
mod time;
#[path = "shard/work.rs"]
mod work;

use std::time::Duration;

use support::{TAG_KEY, TestLeader, abort, claim, commit, is_claimed, mint, pay, release, ticket};
use tollgate_ledger::{LedgerTuning, Obstacle, Op, Read, Shard, ShardReply, StaleTicket, Write};
use tollgate_multiraft::StateMachine;
use tollgate_payment::{Amount, Input, Payment, PublicKey, RejectReason, RetryReason};
use tollgate_topology::{ClientId, IdRange};

fn refused(obstacle: Obstacle) -> Option<ShardReply> {
    Some(ShardReply::Refused { input: 0, obstacle })
}

#[test]
fn a_replayed_parent_does_not_revive_its_spent_output() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    assert_eq!(leader.call(commit(&pay(coin, 0), 2)), Some(ShardReply::Accepted));

    assert_eq!(leader.call(commit(&mint(1), 3)), Some(ShardReply::Accepted));
    assert_eq!(leader.call(Op::Read(Read::Coin(coin))), Some(ShardReply::Spent));
}

#[test]
fn a_false_statement_about_a_coin_is_refused_for_good() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    for (input, obstacle) in [
        (Input { owner: PublicKey([9; 32]), ..coin }, Obstacle::Spent { spender: None }),
        (coin.of("EUR".parse().unwrap()), Obstacle::Spent { spender: None }),
        (Input { amount: Amount::new(11).unwrap(), ..coin }, Obstacle::Invalid(RejectReason::WrongAmount)),
        (Input { coin: coin.coin.payment.coin(1), ..coin }, Obstacle::Invalid(RejectReason::NoSuchOutput)),
    ] {
        assert_eq!(leader.call(commit(&pay(input, 0), 2)), refused(obstacle));
        assert_eq!(leader.call(Op::Read(Read::Coin(input))), Some(ShardReply::Spent));
    }
    assert_eq!(leader.log.len(), 1, "none of them reached the log");
}

/// The leader applies the ID that it was sent, and followers the one that they derive, so the replicas would differ.
#[test]
fn a_payment_that_was_damaged_in_its_validator_stays_out_of_the_log() {
    let mut leader = TestLeader::new();
    let payment = pay(leader.mint(1), 0);
    let whole = borsh::to_vec(&payment).unwrap();
    for bit in 0..8 * whole.len() {
        let mut bytes = whole.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(damaged) = borsh::from_slice::<Payment>(&bytes) {
            assert_ne!(leader.call(commit(&damaged, 2)), Some(ShardReply::Accepted), "bit {bit}");
        }
    }
    assert_eq!(leader.log.len(), 1);
    assert_eq!(leader.call(commit(&payment, 2)), Some(ShardReply::Accepted));
}

#[test]
fn a_coin_is_held_until_its_last_ticket_is_released() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    assert!(is_claimed(leader.call(claim(&pay(coin, 0), 2))));
    assert!(is_claimed(leader.call(claim(&pay(coin, 0), 3))));
    let rival = leader.send(commit(&pay(coin, 1), 4), true);

    leader.call(release(coin, 2));
    leader.round();
    assert_eq!(leader.reply(rival), None);

    leader.call(release(coin, 3));
    leader.round();
    assert_eq!(leader.reply(rival), Some(ShardReply::Accepted));
}

#[test]
fn an_abort_kills_the_ticket_and_not_the_payment_even_once_it_is_pruned() {
    let mut leader = TestLeader::new();
    let payment = pay(leader.mint(1), 0);
    assert!(matches!(leader.call(abort(&payment, 5)), Some(ShardReply::Dead { .. })));
    assert!(matches!(leader.call(commit(&payment, 5)), Some(ShardReply::Dead { .. })));

    for _ in 0..2 {
        leader.wait(10_000);
        leader.round();
    }
    assert_eq!(leader.call(commit(&payment, 5)), Some(ShardReply::Dead { floor: ticket(5) }));
    assert_eq!(leader.call(commit(&payment, 6)), Some(ShardReply::Accepted));
    assert_eq!(leader.call(abort(&payment, 5)), Some(ShardReply::Accepted));
}

#[test]
fn of_a_thousand_rivals_one_enters_the_log() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let calls: Vec<usize> =
        (0..1000).map(|nonce| leader.send(commit(&pay(coin, nonce), 2 + nonce), true)).collect();
    leader.round();

    assert_eq!(leader.reply(calls[0]), Some(ShardReply::Accepted));
    for &loser in &calls[1..] {
        assert_eq!(leader.reply(loser), refused(Obstacle::Spent { spender: Some(pay(coin, 0).id()) }));
    }
    assert_eq!(leader.shard.stats().writes, 2);
}

#[test]
fn a_chain_that_arrives_backwards_is_accepted_in_one_entry() {
    let mut leader = TestLeader::new();
    let chain: Vec<_> =
        std::iter::successors(Some(mint(1)), |it| Some(pay(it.spend(0), 0))).take(500).collect();
    let calls: Vec<usize> = chain.iter().rev().map(|link| leader.send(commit(link, 1), true)).collect();
    leader.round();

    assert!(calls.into_iter().all(|call| leader.reply(call) == Some(ShardReply::Accepted)));
    assert_eq!(leader.log.len(), 1);
}

#[test]
fn a_parent_is_called_unseen_only_after_a_quorum_has_confirmed_the_leader() {
    let mut leader = TestLeader::new();
    let orphan = leader.send(commit(&pay(mint(1).spend(0), 0), 1), true);
    leader.wait(2000);
    assert_eq!(leader.reply(orphan), None);

    leader.round();
    assert_eq!(leader.reply(orphan), refused(Obstacle::ParentUnseen));
}

#[test]
fn a_flood_of_orphans_pushes_out_only_its_own() {
    let mut leader = TestLeader::with(LedgerTuning { max_parked_bytes: 10_000, ..LedgerTuning::default() });
    let honest = leader.send(commit(&pay(mint(0).spend(0), 0), 1), true);
    leader.client = ClientId(2);
    let flood: Vec<usize> =
        (1..500).map(|n| leader.send(commit(&pay(mint(n).spend(0), 0), 1), true)).collect();
    assert!(leader.shard.stats().parked_bytes <= 10_000);
    assert_eq!(leader.reply(flood[0]), Some(ShardReply::Busy(RetryReason::Overloaded)));

    leader.mint(0);
    assert_eq!(leader.reply(honest), Some(ShardReply::Accepted));
}

#[test]
fn an_old_claim_is_reported_and_stays_until_its_home_has_answered() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let payment = pay(coin, 0);
    leader.call(claim(&payment, 2));
    assert_eq!(leader.wait(1), []);
    assert_eq!(
        leader.wait(3000),
        [StaleTicket { coin: coin.coin, payment: payment.id(), ticket: ticket(2) }]
    );
    leader.round();
    assert_eq!(leader.shard.state().holder(&coin), Some(payment.id()));

    leader.call(Op::Write(Write::Settle { coin: coin.coin }));
    assert_eq!(leader.call(Op::Read(Read::Coin(coin))), Some(ShardReply::Spent));
}

#[test]
fn a_claim_is_reported_sooner_when_a_rival_waits_for_its_coin() {
    let mut leader = TestLeader::new();
    let (awaited, other) = (leader.mint(1), leader.mint(2));
    leader.call(claim(&pay(awaited, 0), 2));
    leader.call(claim(&pay(other, 0), 3));
    assert_eq!(leader.wait(1), []);
    leader.send(commit(&pay(awaited, 1), 4), true);
    assert_eq!(leader.wait(500), []);
    assert_eq!(
        leader.wait(200),
        [StaleTicket { coin: awaited.coin, payment: pay(awaited, 0).id(), ticket: ticket(2) }]
    );
}

#[test]
fn a_claim_is_not_reported_again_while_its_release_waits_for_the_log() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    leader.call(claim(&pay(coin, 0), 2));
    leader.wait(1);
    assert_eq!(leader.wait(3000).len(), 1);

    leader.send(release(coin, 2), true);
    assert_eq!(leader.wait(500), []);
}

#[test]
fn replay_is_not_fooled_by_history_that_outlived_a_crash() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    leader.call(commit(&pay(coin, 0), 2));
    leader.mint(2);

    let mut restarted = Shard::new(IdRange::ALL, TAG_KEY, leader.history.clone(), LedgerTuning::default());
    leader.log.iter().for_each(|entry| restarted.apply(Duration::ZERO, entry, false));
    assert_eq!(restarted.state().audit(), leader.shard.state().audit());
    assert_eq!(restarted.state().coin_count(), 2);
}

#[test]
fn claims_and_dead_tickets_go_with_their_range() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let (holder, dead) = (pay(coin, 0), pay(coin, 1));
    leader.call(claim(&holder, 2));
    leader.call(abort(&dead, 3));
    let waiting = leader.send(commit(&pay(coin, 2), 4), true);

    let child = leader.shard.split(coin.coin.payment.prefix() & 0xffff_0000);
    assert_eq!(leader.reply(waiting), Some(ShardReply::Elsewhere));

    leader.shard = child;
    leader.shard.lead(Duration::ZERO, true);
    assert_eq!(leader.shard.state().holder(&coin), Some(holder.id()));
    assert!(matches!(leader.call(commit(&dead, 3)), Some(ShardReply::Dead { .. })));
    leader.call(release(coin, 2));
    assert!(matches!(leader.call(commit(&dead, 3)), Some(ShardReply::Dead { .. })));
}

/// The log's cache counts an entry by its length, and keeps thousands of them for a follower that has stopped.
#[test]
fn an_entry_holds_no_more_memory_than_its_length() {
    let mut leader = TestLeader::new();
    let output = tollgate_payment::Output::new(PublicKey([1; 32]), Amount::new(1).unwrap());
    let mint = tollgate_payment::Draft::mint(1, vec![output; 1000]).seal().unwrap();
    assert_eq!(leader.call(commit(&mint, 1)), Some(ShardReply::Accepted));
    let entry = leader.log.last().unwrap();
    assert_eq!(entry.capacity(), entry.len());
}

#[test]
fn a_stalled_leader_refuses_all_but_the_statuses_of_applied_payments() {
    let mut leader = TestLeader::new();
    leader.mint(1);
    let waiting = leader.send(commit(&mint(2), 2), true);
    leader.shard.set_stalled(true);
    let refused = Some(ShardReply::Busy(RetryReason::NoMajority));
    let status = |nonce| Op::Read(Read::Status(mint(nonce).id()));
    let calls = [commit(&mint(3), 3), status(2), status(1)].map(|op| leader.send(op, true));
    assert_eq!(calls.map(|call| leader.reply(call)), [refused, refused, Some(ShardReply::Accepted)]);

    leader.shard.lead(Duration::ZERO, false);
    assert_eq!(leader.reply(waiting), Some(ShardReply::Elsewhere));
}
