//! Many attempts at one payment, and many resolvers of one claim.

use tollgate_ledger::{Obstacle, Op, ShardReply, Ticket, Waiting, Write};
use tollgate_multiraft::StateMachine;
use tollgate_payment::{Draft, Input, Output, Payment, Placement, RetryReason};

use crate::support::{TestLeader, abort, claim, commit, is_claimed, mint, pay, release};

#[test]
fn a_crowded_claim_takes_no_more_tickets_but_the_oldest() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let payment = pay(coin, 1);
    let calls = Vec::from_iter((100..200).map(|ticket| leader.send(claim(&payment, ticket), true)));
    leader.round();
    assert_eq!(calls.iter().filter(|&&call| is_claimed(leader.reply(call))).count(), 32);
    assert_eq!(leader.call(claim(&payment, 200)), Some(ShardReply::Busy(RetryReason::Overloaded)));
    assert!(is_claimed(leader.call(claim(&payment, 110))), "a ticket that is there may be sent again");

    // Another input's shard may have let in only this other validator's tickets.
    let oldest = Ticket { time_us: 50, validator: 2 };
    let write = Write::Claim { payment: payment.id(), ticket: oldest, input: coin };
    assert!(is_claimed(leader.call(Op::Write(write))));

    (100..102).for_each(|ticket| _ = leader.call(release(coin, ticket)));
    assert!(is_claimed(leader.call(claim(&payment, 201))), "releases make room");
}

#[test]
fn a_release_is_logged_only_if_its_ticket_is_on_the_claim_or_on_its_way() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let before = leader.shard.stats().writes;
    leader.call(release(coin, 5));
    assert_eq!(leader.shard.stats().writes, before);

    leader.send(claim(&pay(coin, 1), 6), true);
    leader.call(release(coin, 6));
    assert_eq!(leader.shard.stats().writes, before + 2);
    assert_eq!(leader.shard.state().claim_count(), 0);
}

/// The validator tells its client `input_held` only for the first of these.
#[test]
fn a_parked_write_is_told_whether_it_waits_for_a_rival_or_for_its_own_copy() {
    let mut leader = TestLeader::new();
    let coin = leader.mint(1);
    let (payment, rival) = (pay(coin, 1), pay(coin, 2));
    assert_eq!(leader.first_reply(commit(&payment, 1)), None);
    assert_eq!(leader.first_reply(commit(&rival, 2)), Some(ShardReply::Parked { for_parent: false }));
    assert_eq!(leader.first_reply(commit(&payment, 3)), Some(ShardReply::ParkedBehindCopy));
}

#[test]
fn the_pause_of_a_claim_on_a_slow_log_is_blamed_on_no_rival() {
    let mut leader = TestLeader::new();
    let (payment, unrelated) = (pay(leader.mint(1), 1), pay(leader.mint(2), 1));
    leader.send(claim(&unrelated, 2), true);
    [0, 100].into_iter().for_each(|ms| _ = leader.wait(ms));
    let waiting = Waiting { seniority: Some(Ticket::default()), is_slowed: true, ..Waiting::default() };
    let call = leader.send_with(claim(&payment, 3), waiting);
    let notices = Vec::from_iter(leader.shard.take_replies().flat_map(|(_, replies)| replies));
    assert_eq!(notices, [(call as u64, ShardReply::ParkedBehindCopy)]);
    leader.wait(100);
    leader.round();
    assert!(is_claimed(leader.reply(call)));
}

#[test]
fn copies_of_an_abort_are_logged_once_and_all_answered() {
    let mut leader = TestLeader::new();
    let payment = pay(leader.mint(1), 1);
    let before = leader.shard.stats().writes;
    let calls = [5, 5, 6, 5].map(|ticket| leader.send(abort(&payment, ticket), true));
    leader.round();
    assert!(calls.iter().all(|&call| matches!(leader.reply(call), Some(ShardReply::Dead { .. }))));
    assert_eq!(leader.shard.stats().writes, before + 2);
}

/// Returns a mint that stays with the source shard after a split in the middle, and a spend of it whose home leaves.
fn spend_across_the_middle() -> (Payment, Payment) {
    let is_low = |payment: &Payment| payment.id().prefix() < 1 << 31;
    let parent = (0..100).map(mint).find(is_low).unwrap();
    let spend = (0..100).map(|nonce| scattered(parent.spend(0), nonce)).find(|it| !is_low(it)).unwrap();
    (parent, spend)
}

/// A validator would take a refusal for the home's, reject the payment and release its claims.
#[test]
fn a_former_home_redirects_a_copy_of_an_accepted_commit_although_it_remembers_the_spend() {
    let (mut leader, (parent, spend)) = (TestLeader::new(), spend_across_the_middle());
    assert_eq!(leader.call(commit(&parent, 1)), Some(ShardReply::Accepted));
    assert_eq!(leader.call(commit(&spend, 2)), Some(ShardReply::Accepted));
    leader.shard.split(1 << 31);
    assert_eq!(leader.call(commit(&spend, 3)), Some(ShardReply::Elsewhere));
}

/// The home may have lost the payment since the Settle was sent, even if that is this shard.
#[test]
fn a_settled_claim_does_not_show_that_its_payment_is_accepted() {
    for is_home in [false, true] {
        let (mut leader, (parent, spend)) = (TestLeader::new(), spend_across_the_middle());
        if !is_home {
            leader.shard.split(1 << 31);
        }
        assert_eq!(leader.call(commit(&parent, 1)), Some(ShardReply::Accepted));
        assert!(is_claimed(leader.call(claim(&spend, 2))));
        leader.call(Op::Write(Write::Settle { coin: parent.spend(0).coin }));
        let spent = ShardReply::Refused { input: 0, obstacle: Obstacle::Spent { spender: None } };
        assert_eq!(leader.call(claim(&spend, 3)), Some(spent));
    }
}

fn scattered(input: Input, nonce: u64) -> Payment {
    let output = Output::new(input.owner, input.amount);
    Draft { nonce, placement: Placement::Scatter, ..Draft::repeatable_transfer(vec![input], vec![output]) }
        .seal()
        .unwrap()
}
