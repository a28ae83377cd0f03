//! Look-ups whose rows are not in memory.

use super::*;

/// Its one coin is spent, and the history is cold. Returns the calls that ask for the mint's status and for that coin.
fn leader_with_cold_reads(tuning: LedgerTuning) -> (TestLeader, [usize; 2]) {
    let mut leader = TestLeader::with(tuning);
    let coin = leader.mint(0);
    assert_eq!(leader.call(commit(&pay(coin, 0), 2)), Some(ShardReply::Accepted));
    leader.history.set_cold(true);
    leader.history.take_lookups();
    let calls = [Read::Status(coin.coin.payment), Read::Coin(coin)].map(|it| leader.send(Op::Read(it), true));
    leader.round();
    assert_eq!((calls.map(|it| leader.reply(it)), leader.history.take_lookups()), ([None; 2], 0));
    (leader, calls)
}

#[test]
fn payments_go_on_while_look_ups_wait_for_the_disk() {
    let (mut leader, calls) = leader_with_cold_reads(LedgerTuning::default());
    let coin = leader.mint(1);
    assert!(matches!(leader.call(Op::Read(Read::Coin(coin))), Some(ShardReply::Present { .. })));
    leader.history.set_cold(false);
    leader.round();
    assert_eq!(calls.map(|it| leader.reply(it)), [Some(ShardReply::Accepted), Some(ShardReply::Spent)]);
}

#[test]
fn a_row_that_never_comes_is_waited_for_in_the_end_and_only_so_many_queue_behind_it() {
    let (mut leader, calls) =
        leader_with_cold_reads(LedgerTuning { max_waiting_reads: 2, ..Default::default() });
    let refusal = leader.call(Op::Read(Read::Status(mint(0).id())));
    assert_eq!(refusal, Some(ShardReply::Busy(RetryReason::Overloaded)));
    let replies = [0, 249, 1].map(|ms| {
        leader.wait(ms);
        leader.reply(calls[0])
    });
    assert_eq!(replies, [None, None, Some(ShardReply::Accepted)]);
    assert_eq!(leader.reply(calls[1]), Some(ShardReply::Spent));
}

#[test]
fn a_deposed_leader_sends_its_waiting_look_ups_elsewhere() {
    let (mut leader, calls) = leader_with_cold_reads(LedgerTuning::default());
    leader.shard.lead(Duration::ZERO, false);
    assert_eq!(calls.map(|it| leader.reply(it)), [Some(ShardReply::Elsewhere); 2]);
}

#[test]
fn a_replica_says_accepted_by_itself_only_from_a_row_that_is_at_hand() {
    let mut leader = TestLeader::new();
    let id = leader.mint(0).coin.payment;
    assert!(leader.shard.state().shows_accepted_at_once(&id));
    assert!(!leader.shard.state().shows_accepted_at_once(&mint(1).id()));
    leader.history.set_cold(true);
    leader.history.take_lookups();
    assert!(!leader.shard.state().shows_accepted_at_once(&id));
    assert_eq!(leader.history.take_lookups(), 0);
}
