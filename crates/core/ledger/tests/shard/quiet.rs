//! Quiet writes, of which a validator normally hears only from the home.

use std::time::Duration;

use tollgate_ledger::{Grant, Op, ShardReply, Waiting, Write};
use tollgate_multiraft::StateMachine;
use tollgate_payment::{Input, Payment};
use tollgate_topology::Timestamp;

use crate::support::{TestLeader, claim, commit, is_claimed, pay, release, ticket};

const TICKET: u64 = 5;

fn offer_quietly(leader: &mut TestLeader, write: Write) -> usize {
    leader.send_with(Op::Offer(write), Waiting { is_quiet: true, ..Waiting::default() })
}

fn claim_quietly(leader: &mut TestLeader, payment: &Payment) -> usize {
    offer_quietly(
        leader,
        Write::Claim { payment: payment.id(), ticket: ticket(TICKET), input: payment.input(0) },
    )
}

/// A leader that has granted a quiet Claim to the home alone, with the coin and the Claim's call.
fn granted() -> (TestLeader, Input, usize) {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let call = claim_quietly(&mut leader, &pay(coin, 1));
    leader.round();
    leader.wait(50);
    assert_eq!((leader.shard.take_grants().count(), leader.reply(call)), (1, None));
    (leader, coin, call)
}

#[test]
fn a_claim_that_is_settled_in_time_has_no_reply() {
    let (mut leader, coin, call) = granted();
    leader.send(Op::Write(Write::Settle { coin: coin.coin }), true);
    leader.wait(1000);
    leader.round();
    assert_eq!((leader.shard.state().claim_count(), leader.reply(call)), (0, None));
}

#[test]
fn anything_else_has_the_validator_told_once() {
    type Event = fn(&mut TestLeader, Input);
    let events: [(&str, Event); 8] = [
        ("time", |leader, _| _ = leader.wait(50)),
        ("a rival's Claim", |leader, coin| _ = leader.send(claim(&pay(coin, 2), 6), true)),
        ("a rival's Commit", |leader, coin| _ = leader.send(commit(&pay(coin, 2), 6), true)),
        ("a copy", |leader, coin| _ = leader.call(claim(&pay(coin, 1), 6))),
        ("a Release", |leader, coin| _ = leader.call(release(coin, TICKET))),
        ("a lost grant", |leader, _| leader.shard.reveal_grants()),
        ("a split", |leader, _| _ = leader.shard.split(1 << 16)),
        ("a handover", |leader, _| leader.shard.lead(Duration::ZERO, false)),
    ];
    for (name, event) in events {
        let (mut leader, coin, call) = granted();
        event(&mut leader, coin);
        assert!(is_claimed(leader.reply(call)), "{name}");
        leader.wait(100);
        leader.reply(call);
    }
}

#[test]
fn a_slow_log_replies_at_once() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let call = claim_quietly(&mut leader, &pay(coin, 1));
    leader.wait(60);
    leader.round();
    assert!(is_claimed(leader.reply(call)));
}

#[test]
fn a_home_asks_for_no_copy_of_an_offer_that_it_has_taken_up() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let (payment, ticket, after) = (pay(coin, 1), ticket(TICKET), Timestamp::ZERO);
    let id = payment.id();
    let completion = Op::CommitOffer { payment: id, ticket, after };
    assert_eq!(leader.first_reply(completion.clone()), Some(ShardReply::NoOffer));

    offer_quietly(&mut leader, Write::Commit { payment, ticket, claimed: vec![0], after });
    leader.send(Op::Grant(Grant { payment: id, ticket, coin: coin.coin, watermark: after }), true);
    assert_eq!(leader.shard.stats().parked_bytes, 0);
    assert_eq!(leader.first_reply(completion.clone()), None);
    leader.round();
    assert_eq!(leader.first_reply(completion), Some(ShardReply::Accepted));
}
