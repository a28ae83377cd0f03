//! A shard on a node that is near its memory limit stops growing, and can still be emptied.

use std::{iter::repeat_with, time::Duration};

use tollgate_ledger::{Op, ShardReply, Write};
use tollgate_multiraft::StateMachine;
use tollgate_payment::{Amount, Draft, Input, Output, Payment, PaymentId, Placement, PublicKey, RetryReason};

use crate::support::{TestLeader, commit, ticket};

pub const FULL: Option<ShardReply> = Some(ShardReply::Busy(RetryReason::LedgerFull));
pub const ACCEPTED: Option<ShardReply> = Some(ShardReply::Accepted);
/// The shard has the IDs below this prefix.
pub const END: u32 = 1 << 31;

/// `count` coins that are worth `sum` together.
fn outputs(count: usize, sum: u64) -> Vec<Output> {
    let amounts = std::iter::once(sum + 1 - count as u64).chain(std::iter::repeat_n(1, count - 1));
    amounts.map(|it| Output::new(PublicKey([1; 32]), Amount::new(it).unwrap())).collect()
}

pub struct FullShard {
    pub leader: TestLeader,
    /// Unspent coins on this shard.
    pub coins: Vec<Input>,
    nonce: u64,
}

impl FullShard {
    pub fn with_coins(thousands: usize) -> Self {
        let mut shard = Self { leader: TestLeader::new(), coins: Vec::new(), nonce: 0 };
        shard.leader.shard.split(END);
        for _ in 0..thousands {
            let mint = shard.at_home(Draft::mint(0, outputs(1000, 1000)));
            assert_eq!(shard.leader.call(commit(&mint, 1)), ACCEPTED);
            shard.coins.extend((0..1000).map(|index| mint.spend(index)));
        }
        shard.leader.is_full = true;
        shard.leader.wait(50);
        shard
    }

    fn at_home(&mut self, draft: Draft) -> Payment {
        let next = || {
            self.nonce += 1;
            Draft { nonce: self.nonce, placement: Placement::Scatter, ..draft.clone() }.seal().unwrap()
        };
        repeat_with(next).find(|payment| payment.id().prefix() < END).unwrap()
    }

    /// Turns coins of this shard, and coins that were claimed on another, into `made` coins here.
    fn pay(&mut self, here: usize, elsewhere: u16, made: usize) -> Option<ShardReply> {
        self.leader.wait(50);
        let commit = self.commit(here, elsewhere, made);
        self.leader.call(commit)
    }

    pub fn commit(&mut self, here: usize, elsewhere: u16, made: usize) -> Op {
        let mut parent = [0xff; 32];
        parent[24..].copy_from_slice(&self.nonce.to_be_bytes());
        let (owner, amount) = (PublicKey([1; 32]), Amount::new(10).unwrap());
        let foreign = (0..elsewhere).map(|index| Input::new(PaymentId(parent).coin(index), owner, amount));
        let inputs: Vec<Input> = foreign.chain(self.coins.drain(..here)).collect();
        let sum = inputs.iter().map(|input| input.amount.get()).sum();
        let payment = self.at_home(Draft::repeatable_transfer(inputs, outputs(made, sum)));
        Op::Write(Write::Commit {
            payment,
            ticket: ticket(1),
            claimed: (0..elsewhere).collect(),
            after: Default::default(),
        })
    }

    /// The replica follows for a while, and then leads with nothing left of its earlier term.
    pub fn elect_again(&mut self) {
        self.leader.shard.lead(Duration::ZERO, false);
        self.leader.wait(50);
        self.leader.shard.lead(Duration::ZERO, true);
    }

    fn coin_count(&self) -> u64 {
        self.leader.shard.state().coin_count()
    }
}

#[test]
fn it_refuses_payments_that_add_coins_and_takes_the_rest() {
    let mut shard = FullShard::with_coins(1);
    assert_eq!(shard.pay(1, 1, 3), FULL);
    assert_eq!([shard.pay(2, 0, 2), shard.pay(1, 1, 2), shard.pay(0, 100, 1)], [ACCEPTED; 3]);
}

#[test]
fn coins_cannot_be_moved_into_it_from_other_shards_without_end() {
    let mut shard = FullShard::with_coins(1);
    let replies: Vec<_> = (0..20).map(|_| shard.pay(1, 1000, 1001)).collect();
    assert!(shard.coin_count() <= 1000 + 4096, "it holds {} coins", shard.coin_count());
    assert_eq!(replies.last(), Some(&FULL));
    while shard.pay(0, 1, 1) == ACCEPTED {}

    assert_eq!(shard.pay(1, 1000, 1), ACCEPTED, "a sweep that frees as many here as it makes");
    assert_eq!(shard.pay(100, 0, 1), ACCEPTED);
    assert_eq!(shard.pay(1, 1, 2), ACCEPTED, "there is room again");

    shard.leader.is_full = false;
    assert_eq!(shard.pay(1, 1000, 2000), ACCEPTED);
}

#[test]
fn payments_that_are_still_in_the_log_count_towards_its_ceiling() {
    let mut shard = FullShard::with_coins(1);
    for _ in 0..20 {
        let commit = shard.commit(0, 1000, 1000);
        shard.leader.send(commit, false);
    }
    (0..20).for_each(|_| shard.leader.round());
    assert_eq!(shard.coin_count(), 1000 + 4000);
}

#[test]
fn what_has_been_emptied_is_not_filled_again_while_the_node_is_full() {
    let mut shard = FullShard::with_coins(10);
    (0..10).for_each(|_| assert_eq!(shard.pay(1000, 0, 1), ACCEPTED));
    (0..10).for_each(|_| _ = shard.pay(0, 1000, 1000));
    assert!(shard.coin_count() <= 10 + 4096, "it holds {} coins", shard.coin_count());
}

/// Validators resend all that is outstanding to a new leader at once, before its first tick.
#[test]
fn a_new_leader_knows_at_once_that_the_shard_is_full() {
    let mut shard = FullShard::with_coins(1);
    shard.elect_again();
    let dust = shard.commit(1, 1000, 2000);
    assert_eq!(shard.leader.call(dust), FULL);
}

#[test]
fn a_change_of_leader_does_not_raise_the_ceiling() {
    let mut shard = FullShard::with_coins(1);
    for _ in 0..20 {
        shard.elect_again();
        shard.pay(0, 1000, 1000);
    }
    assert_eq!(shard.coin_count(), 1000 + 4000);
}

#[test]
fn a_shard_that_is_split_off_a_full_one_is_full_from_the_start() {
    let mut shard = FullShard::with_coins(1);
    shard.leader.shard = shard.leader.shard.split(1);
    shard.leader.shard.lead(Duration::ZERO, true);
    let dust = shard.commit(1, 1000, 2000);
    assert_eq!(shard.leader.call(dust), FULL);
}
