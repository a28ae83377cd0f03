//! Replaying the archive into a shard that has forgotten payments.

use std::time::Duration;

use tollgate_archive_rules::{Accepted, Record, Segment, Split, StreamCursor};
use tollgate_ledger::{
    LedgerTuning, Obstacle, Op, Read, ReplayOutcome, ReplayRead, ReplayTask, Shard, ShardReply, SpoolStart,
    Write,
};
use tollgate_multiraft::StateMachine;
use tollgate_multiraft::disk::Author;
use tollgate_payment::{Input, LedgerId, Payment, RetryReason};
use tollgate_topology::{IdRange, Timestamp};

use crate::support::*;

const NOW: Duration = Duration::ZERO;
const CLOCK_S: u64 = 100;

fn records(leader: &TestLeader) -> Vec<Record> {
    let from = SpoolStart::Position(leader.shard.state().spool().front().place().position);
    leader.shard.state().read_spool(from, u64::MAX).unwrap().records().unwrap()
}

fn first_segment(records: &[Record]) -> Segment {
    Segment::cut(StreamCursor::origin(LedgerId([1; 16]), 0, IdRange::ALL, 0), records, 0).unwrap()
}

fn later(payment: &Payment, serial: u64) -> Record {
    let signed = payment.submission().clone();
    Record::Payment(Accepted { id: payment.id(), serial, timestamp: 1_000 + serial, signed })
}

/// Does what the lane and the node would, for one turn. Other shards' payments have spent the coins `spent`.
fn step(leader: &mut TestLeader, segment: Option<&Segment>, spent: &[Input]) {
    leader.read_clocks(CLOCK_S);
    match leader.shard.poll_replay(NOW) {
        Some(ReplayTask::Split(at)) => _ = leader.shard.split(at),
        Some(ReplayTask::Read(asked, read)) => {
            let outcome = match (read, segment) {
                (ReplayRead::Own(spool), Some(segment)) if spool.from.place().position == 0 => {
                    ReplayOutcome::of_segment(segment, &spool.slice.records().unwrap()).unwrap()
                }
                (ReplayRead::Own(_), _) => ReplayOutcome::StreamEnded(Timestamp::ZERO),
                (ReplayRead::Spends { .. }, _) => {
                    ReplayOutcome::Spends { spent: spent.to_vec(), unread: Vec::new() }
                }
            };
            leader.shard.finish_replay_read(NOW, asked, outcome);
        }
        None => {}
    }
    leader.round();
}

fn replay(leader: &mut TestLeader, segment: Option<&Segment>, spent: &[Input]) {
    (0..20).for_each(|_| step(leader, segment, spent));
    assert!(!leader.shard.has_diverged(), "the replay has not ended");
}

/// A restart from a checkpoint, after which the replica leads again.
fn restart(leader: &mut TestLeader) {
    let range = leader.shard.state().range();
    let mut shard = Shard::new(range, TAG_KEY, leader.history.clone(), LedgerTuning::default());
    shard.open_history(leader.shard.authors(), Author(leader.log.len() as u64));
    leader.shard.begin_capture();
    while let Some(piece) = leader.shard.capture_piece(1 << 20) {
        shard.restore_piece(&piece);
    }
    shard.lead(NOW, true);
    release_all(&mut shard, leader.log.len() as u64);
    leader.shard = shard;
}

fn coin(leader: &mut TestLeader, input: Input) -> ShardReply {
    leader.call(Op::Read(Read::Coin(input))).unwrap()
}

#[test]
fn a_shard_answers_uploads_and_seals_nothing_until_it_has_replayed() {
    let mut leader = TestLeader::new();
    let input = leader.mint(1);
    leader.shard.begin_era();
    for op in [Op::Read(Read::Coin(input)), commit(&pay(input, 0), 2), abort(&pay(input, 0), 2)] {
        assert_eq!(leader.call(op), Some(ShardReply::Busy(RetryReason::ArchiveUnavailable)));
    }
    leader.read_clocks(CLOCK_S);
    assert!(leader.shard.tick_spool(NOW, false).is_none() && !leader.shard.has_proposal());

    replay(&mut leader, None, &[]);
    assert_eq!(leader.shard.state().ledger_time().seconds(), CLOCK_S);
    assert!(matches!(coin(&mut leader, input), ShardReply::Present { .. }));
}

#[test]
fn a_replay_ends_alike_wherever_it_is_interrupted_and_whatever_claims_the_backup_holds() {
    let outcome = |interrupted_after: usize| {
        let mut leader = TestLeader::new();
        let [at_home, elsewhere, still_claimed] = [1, 2, 3].map(|nonce| leader.mint(nonce));
        for input in [at_home, elsewhere, still_claimed] {
            assert!(is_claimed(leader.call(claim(&pay(input, 9), 2))));
        }
        let payment = pay(at_home, 0);
        let segment = first_segment(&[records(&leader), vec![later(&payment, 4)]].concat());
        leader.shard.begin_era();
        (0..interrupted_after).for_each(|_| step(&mut leader, Some(&segment), &[elsewhere]));
        restart(&mut leader);
        replay(&mut leader, Some(&segment), &[elsewhere]);

        assert_eq!(leader.call(Op::Read(Read::Status(payment.id()))), Some(ShardReply::Accepted));
        assert_eq!([at_home, elsewhere].map(|it| coin(&mut leader, it)), [ShardReply::Spent; 2]);
        assert_eq!(Vec::from_iter(leader.shard.state().claims().map(|it| it.0)), [still_claimed.coin]);
        assert_eq!(leader.shard.stats().spool.archived, Some(segment.header.end));
        leader.shard.state().audit()
    };
    let audit = outcome(0);
    assert_eq!((audit.minted, audit.unspent, audit.unbacked), (30, 20, 0));
    (1..6).for_each(|steps| assert_eq!(outcome(steps), audit));
}

#[test]
fn a_split_is_replayed_just_as_it_is_archived() {
    let mut leader = TestLeader::new();
    let split = Split { at: 1 << 31, watermark: 5_000 };
    let segment = first_segment(&[later(&mint(1), 1), Record::Split(split)]);
    leader.shard.begin_era();
    step(&mut leader, Some(&segment), &[]);
    restart(&mut leader);
    assert!(matches!(leader.shard.poll_replay(NOW), Some(ReplayTask::Split(at)) if at == split.at));
    let new_shard = leader.shard.split(split.at);
    assert!(new_shard.has_diverged() && new_shard.state().watermark().0 == split.watermark);
    assert_eq!(records(&leader), Vec::from_iter(segment.records()));
    restart(&mut leader);
    replay(&mut leader, Some(&segment), &[]);
    assert_eq!(leader.shard.stats().spool.archived, Some(segment.header.end));
}

#[test]
fn a_coin_that_is_spent_in_the_archive_stays_spent_when_its_lost_parent_is_sent_again() {
    let mut leader = TestLeader::new();
    let input = mint(1).spend(0);
    leader.shard.begin_era();
    replay(&mut leader, None, &[input, input]);
    restart(&mut leader);
    assert_eq!(leader.shard.state().audit().unbacked, 10);
    let refusal = Some(ShardReply::Refused { input: 0, obstacle: Obstacle::Spent { spender: None } });
    assert_eq!(leader.call(claim(&pay(input, 1), 2)), refusal);

    leader.mint(1);
    assert_eq!(leader.call(commit(&pay(input, 1), 3)), refusal);
    let audit = leader.shard.state().audit();
    assert_eq!((audit.minted, audit.unspent, audit.unbacked), (10, 0, 0));
}

#[test]
fn a_segment_that_contradicts_the_spool_is_not_replayed() {
    let segment = first_segment(&[later(&mint(1), 1)]);
    assert!(ReplayOutcome::of_segment(&segment, &[later(&mint(2), 1)]).is_none());
    let Some(ReplayOutcome::Writes(writes)) = ReplayOutcome::of_segment(&segment, &[later(&mint(1), 1)])
    else {
        panic!("it agrees")
    };
    assert_eq!(writes.last(), Some(&Write::TrimSpool(segment.header.end)));
}
