//! Replaying the archive into a shard that has forgotten payments.

use std::time::Duration;

use tollgate_archive_rules::{Accepted, Record, Segment, Split, StreamCursor};
use tollgate_known_bug::known_bug;
use tollgate_ledger::{
    FenceToken, LedgerTuning, Obstacle, Op, Read, ReplayOutcome, ReplayRead, ReplayTask, Shard, ShardReply,
    SpoolStart, StreamRead, UploadOutcome, Write,
};
use tollgate_multiraft::StateMachine;
use tollgate_multiraft::disk::Author;
use tollgate_payment::{Draft, Input, LedgerId, Output, Payment, Placement, RetryReason};
use tollgate_topology::{IdRange, Timestamp};

use crate::support::*;

const NOW: Duration = Duration::ZERO;
const CLOCK_S: u64 = 100;
const HALF: u32 = 1 << 31;

pub fn records(leader: &TestLeader) -> Vec<Record> {
    let from = SpoolStart::Position(leader.shard.state().spool().front().place().position);
    leader.shard.state().read_spool(from, u64::MAX).unwrap().records().unwrap()
}

pub fn first_segment(records: &[Record]) -> Segment {
    Segment::cut(StreamCursor::origin(LedgerId([1; 16]), 0, IdRange::ALL, 0), records, 0).unwrap()
}

pub fn later(payment: &Payment, serial: u64) -> Record {
    let signed = payment.submission().clone();
    Record::Payment(Accepted { id: payment.id(), serial, timestamp: 1_000 + serial, signed })
}

/// Does what the lane and the node would, for one turn. Other shards' payments have spent the coins `spent`.
pub fn step(leader: &mut TestLeader, segment: Option<&Segment>, spent: &[Input]) {
    leader.read_clocks(CLOCK_S);
    match leader.shard.poll_replay(NOW) {
        Some(ReplayTask::Split(at)) => _ = leader.shard.split(at),
        Some(ReplayTask::Read(asked, read)) => {
            let outcome = match (read, segment) {
                (ReplayRead::Own(spool), Some(segment)) if spool.from.place().position == 0 => {
                    ReplayOutcome::of_segment(segment, &spool.slice.records().unwrap())
                }
                (ReplayRead::Own(_), _) => ReplayOutcome::StreamEnded(Timestamp::ZERO),
                (ReplayRead::SpoolEnd(slice, keep), _) => {
                    ReplayOutcome::of_spool_end(slice.records().unwrap(), slice.end.position, keep)
                        .unwrap_or(ReplayOutcome::Failed)
                }
                (ReplayRead::Spends { .. }, _) => {
                    ReplayOutcome::Spends { spent: spent.to_vec(), unread: Vec::new() }
                }
            };
            leader.shard.finish_replay_read(NOW, asked, outcome);
        }
        Some(ReplayTask::Fence(..)) => unreachable!("no other stream is named"),
        None => {}
    }
    leader.round();
}

pub fn replay(leader: &mut TestLeader, segment: Option<&Segment>, spent: &[Input]) {
    (0..20).for_each(|_| step(leader, segment, spent));
    assert!(!leader.shard.has_diverged(), "the replay has not ended");
}

/// A restart from a checkpoint, after which the replica leads again.
pub fn restart(leader: &mut TestLeader) {
    let range = leader.shard.state().range();
    let mut shard = Shard::new(range, TAG_KEY, leader.history.clone(), LedgerTuning::default());
    shard.open_history(leader.shard.authors(), Author(leader.log.len() as u64));
    leader.shard.begin_capture();
    while let Some(piece) = leader.shard.capture_piece(1 << 20) {
        shard.restore_piece(&piece);
    }
    shard.lead(NOW, true);
    leader.shard = shard;
    leader.announce();
}

pub fn coin(leader: &mut TestLeader, input: Input) -> ShardReply {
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

/// The backup has a claim that was later released. Another payment then spent the coin, and its validator was paused.
#[test]
fn a_late_settle_during_a_replay_does_not_name_the_backups_holder_as_the_spender() {
    let mut leader = TestLeader::new();
    let input = leader.mint(1);
    assert!(is_claimed(leader.call(claim(&scattered(input, 1), 2))));
    leader.shard.begin_era();
    let has_resumed = (0..20).any(|_| {
        step(&mut leader, None, &[input]);
        leader.call(Op::Read(Read::Status(input.coin.payment))) == Some(ShardReply::Accepted)
    });
    assert!(has_resumed && leader.shard.has_diverged() && leader.shard.state().holder(&input.coin).is_some());
    leader.call(Op::Write(Write::Settle { coin: input.coin }));
    replay(&mut leader, None, &[input]);

    let refusal = Some(ShardReply::Refused { input: 0, obstacle: Obstacle::Spent { spender: None } });
    assert_eq!(leader.call(claim(&scattered(input, 2), 3)), refusal, "the true spender would be rejected");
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
    assert!(matches!(
        ReplayOutcome::of_segment(&segment, &[later(&mint(2), 1)]),
        ReplayOutcome::Contradicts(0)
    ));
    let ReplayOutcome::Writes(writes) = ReplayOutcome::of_segment(&segment, &[later(&mint(1), 1)]) else {
        panic!("it agrees")
    };
    assert_eq!(writes.last(), Some(&Write::TrimSpool(segment.header.end)));
}

fn fence(time_us: u64) -> Op {
    Op::Write(Write::Fence { home: 0, ticket: ticket(time_us) })
}

/// A shard grants a claim, forgets it and replays, all while the Commit is on its way. The fence has the ticket 5.
/// Returns how many payments then spend the coin.
fn spends_after_a_late_commit(ticket_us: u64) -> usize {
    let (mut restored, mut home) = (TestLeader::new(), TestLeader::new());
    let input = restored.mint(1);
    let late =
        (0..).map(|nonce| scattered(input, nonce)).find(|it| it.id().prefix() < input.coin.payment.prefix());
    let late = late.unwrap();
    _ = home.shard.split(input.coin.payment.prefix());

    restored.shard.begin_era();
    let origin = StreamCursor::origin(LedgerId([1; 16]), 0, IdRange::ALL, 0);
    for _ in 0..20 {
        restored.read_clocks(CLOCK_S);
        match restored.shard.poll_replay(NOW) {
            Some(ReplayTask::Read(asked, read)) => {
                let outcome = match read {
                    ReplayRead::Own(_) => ReplayOutcome::StreamEnded(Timestamp::ZERO),
                    ReplayRead::SpoolEnd(..) => ReplayOutcome::Kept,
                    ReplayRead::Spends { unread, .. } => {
                        let root = unread.is_none().then(|| StreamRead::new(origin, false));
                        ReplayOutcome::Spends { spent: Vec::new(), unread: Vec::from_iter(root) }
                    }
                };
                restored.shard.finish_replay_read(NOW, asked, outcome);
            }
            Some(ReplayTask::Fence(asked, _)) => {
                let Some(ShardReply::Fenced { end }) = home.call(fence(5)) else { panic!("it is refused") };
                restored.shard.finish_fence(NOW, asked, 0, Some(end));
            }
            _ => {}
        }
        restored.round();
    }
    restart(&mut restored);
    let late = Write::Commit {
        payment: late,
        ticket: ticket(ticket_us),
        claimed: vec![0],
        after: Timestamp(1),
        token: Default::default(),
    };
    let replies = [restored.call(commit(&pay(input, 0), 9)), home.call(Op::Write(late))];
    replies.into_iter().filter(|it| *it == Some(ShardReply::Accepted)).count()
}

pub fn scattered(input: Input, nonce: u64) -> Payment {
    let output = Output { owner: input.owner, amount: input.amount };
    Draft { nonce, placement: Placement::Scatter, ..Draft::transfer(vec![input], vec![output]) }
        .seal()
        .unwrap()
}

#[test]
fn a_commit_that_rests_on_a_forgotten_claim_is_refused_after_the_replay() {
    assert_eq!(spends_after_a_late_commit(4), 1);
}

#[test]
fn a_commit_that_rests_on_a_forgotten_claim_is_refused_although_its_validators_clock_is_ahead() {
    let spends = spends_after_a_late_commit(60_000_000);
    assert!(spends == 1, "the coin was spent twice");
}

/// A Commit of a payment whose input is claimed on another shard.
fn claimed_elsewhere(nonce: u64, token: FenceToken) -> Op {
    let payment = (nonce << 16..).map(|it| scattered(foreign_coin(), it)).find(|it| it.id().prefix() < HALF);
    let (ticket, after) = (ticket(u64::MAX), Timestamp(1));
    Op::Write(Write::Commit { payment: payment.unwrap(), ticket, claimed: vec![0], after, token })
}

fn foreign_coin() -> Input {
    (0..).map(|nonce| mint(nonce).spend(0)).find(|it| it.coin.payment.prefix() >= HALF).unwrap()
}

fn token_of(home: &mut TestLeader) -> FenceToken {
    match home.call(claimed_elsewhere(0, FenceToken::default())) {
        Some(ShardReply::WrongToken(token)) => token,
        other => panic!("a Commit from before the fence got {other:?}"),
    }
}

#[test]
fn a_fence_token_outlasts_a_restart_but_neither_another_fence_nor_the_homes_own_restore() {
    let [mut home, mut backup] = [TestLeader::new(), TestLeader::new()];
    [&mut home, &mut backup].into_iter().for_each(|it| _ = it.shard.split(HALF));
    home.call(fence(5));
    let first = token_of(&mut home);
    restart(&mut home);
    assert_eq!(home.call(claimed_elsewhere(1, first)), Some(ShardReply::Accepted));

    // A copy of a fence counts as a new one. A home that goes back has applied as many fences as before once it has fenced itself.
    for (home, fence) in [(&mut home, fence(5)), (&mut backup, fence(4))] {
        home.call(fence);
        let token = token_of(home);
        assert_eq!(home.call(claimed_elsewhere(2, first)), Some(ShardReply::WrongToken(token)));
        assert_eq!(home.call(claimed_elsewhere(2, token)), Some(ShardReply::Accepted));
    }
}

#[test]
fn a_fence_is_set_only_once_the_spool_has_all_of_the_stream_and_makes_an_upload_due() {
    let mut leader = TestLeader::new();
    let segment = first_segment(&[later(&mint(1), 1)]);
    leader.shard.begin_era();
    assert_eq!(leader.call(fence(0)), Some(ShardReply::Busy(RetryReason::ArchiveUnavailable)));
    while leader.shard.state().resumption().is_none() {
        step(&mut leader, Some(&segment), &[]);
    }
    assert!(leader.shard.has_diverged());
    assert_eq!(leader.call(fence(0)), Some(ShardReply::Fenced { end: 1 }));

    replay(&mut leader, Some(&segment), &[]);
    restart(&mut leader);
    assert!(leader.shard.tick_spool(NOW, false).is_some());
    leader.shard.finish_upload(NOW, UploadOutcome::Idle);
    leader.mint(2);
    assert!(leader.shard.tick_spool(NOW, false).is_none() && !leader.shard.has_proposal());
    assert_eq!(leader.call(fence(0)), Some(ShardReply::Fenced { end: 2 }));
    leader.shard.tick_spool(NOW, false);
    leader.round();
    assert_eq!(leader.shard.tick_spool(NOW, false).map(|it| it.slice.end.position), Some(2));
}

/// Finds the shard's own stream empty, and returns the streams that it then wants to read.
fn next_read(leader: &mut TestLeader, now: Duration) -> Option<Vec<StreamRead>> {
    for _ in 0..20 {
        leader.read_clocks(CLOCK_S);
        leader.round();
        match leader.shard.poll_replay(now) {
            Some(ReplayTask::Read(_, ReplayRead::Spends { unread, .. })) => return unread,
            Some(_) => leader.shard.finish_replay_read(now, now, ReplayOutcome::StreamEnded(Timestamp::ZERO)),
            None => {}
        }
    }
    panic!("the shard reads no other stream")
}

/// A shard that has read one payment of another shard, whose fence is at position 7.
fn waiting_for_an_upload() -> (TestLeader, StreamRead) {
    let mut leader = TestLeader::new();
    leader.shard.begin_era();
    assert_eq!(next_read(&mut leader, NOW), None);
    let cursor = first_segment(&[later(&mint(1), 1)]).header.end;
    let stream = StreamRead { cursor, may_skip: false, fenced_at: Some(7) };
    leader.shard.finish_replay_read(
        NOW,
        NOW,
        ReplayOutcome::Spends { spent: Vec::new(), unread: vec![stream] },
    );
    leader.round();
    (leader, stream)
}

#[test]
fn a_new_leader_reads_on_from_where_the_last_one_stopped_unless_a_new_era_has_begun() {
    let (mut leader, stream) = waiting_for_an_upload();
    restart(&mut leader);
    assert_eq!(next_read(&mut leader, NOW), Some(vec![stream]));

    leader.shard.begin_era();
    restart(&mut leader);
    assert_eq!(next_read(&mut leader, NOW), None);
}

#[test]
fn a_replay_stops_waiting_for_records_that_the_other_shard_has_lost_in_its_turn() {
    let (mut leader, stream) = waiting_for_an_upload();
    let unread = next_read(&mut leader, NOW).unwrap();
    leader.shard.finish_replay_read(NOW, NOW, ReplayOutcome::Spends { spent: Vec::new(), unread });
    let later = Duration::from_secs(10);
    assert!(matches!(leader.shard.poll_replay(later), Some(ReplayTask::Fence(_, homes)) if homes == [0]));
    leader.shard.finish_fence(later, later, 0, Some(1));
    assert_eq!(next_read(&mut leader, later), Some(vec![StreamRead { fenced_at: Some(1), ..stream }]));
}

#[test]
fn a_shard_gives_statuses_and_ends_claims_while_it_waits_for_other_streams_but_shows_no_coin() {
    let mut leader = TestLeader::new();
    let [settled, released] = [1, 2].map(|nonce| leader.mint(nonce));
    for input in [settled, released] {
        assert!(is_claimed(leader.call(claim(&pay(input, 0), 2))));
    }
    leader.shard.begin_era();
    next_read(&mut leader, NOW);
    assert_eq!(leader.call(Op::Read(Read::Status(mint(1).id()))), Some(ShardReply::Accepted));
    assert!(matches!(leader.call(abort(&pay(released, 0), 2)), Some(ShardReply::Dead { .. })));
    leader.call(release(released, 2));
    leader.call(Op::Write(Write::Settle { coin: settled.coin }));
    assert_eq!(leader.shard.state().claim_count(), 0);
    for op in [Op::Read(Read::Coin(released)), claim(&pay(released, 1), 3), commit(&pay(released, 1), 3)] {
        assert_eq!(leader.call(op), Some(ShardReply::Busy(RetryReason::ArchiveUnavailable)));
    }

    // The spend of a coin that is settled already changes nothing, and a queued Abort does not hold the replay up.
    let unread = vec![StreamRead::new(first_segment(&[later(&mint(1), 1)]).header.end, false)];
    leader.shard.finish_replay_read(NOW, NOW, ReplayOutcome::Spends { spent: vec![settled], unread });
    leader.round();
    assert_eq!((leader.shard.state().audit().unspent, leader.shard.state().audit().unbacked), (10, 0));
    leader.send(abort(&pay(released, 2), 4), true);
    assert!(matches!(leader.shard.poll_replay(NOW), Some(ReplayTask::Fence(..))));
}

/// The shard reads one segment a second, and its backup holds the payment that is asked about.
#[test]
fn a_status_is_given_within_ten_seconds_however_long_the_replay() {
    let mut leader = TestLeader::new();
    let acked = leader.mint(1).coin.payment;
    let mut segment = first_segment(&records(&leader));
    leader.shard.begin_era();
    for second in 0..12 {
        let now = Duration::from_secs(second);
        let Some(ReplayTask::Read(asked, ReplayRead::Own(spool))) = leader.shard.poll_replay(now) else {
            panic!("the shard does not read its stream")
        };
        let outcome = ReplayOutcome::of_segment(&segment, &spool.slice.records().unwrap());
        leader.shard.finish_replay_read(now, asked, outcome);
        leader.round();
        leader.wait(1_000);
        segment = Segment::cut(segment.header.end, &[later(&mint(second + 2), second + 2)], 0).unwrap();
    }
    let status = leader.call(Op::Read(Read::Status(acked)));
    known_bug("replay-outlasts-the-limits", "is refused", || {
        assert!(status == Some(ShardReply::Accepted), "the status is refused: {status:?}")
    });
}

#[test]
fn a_replayed_split_keeps_its_archived_watermark_although_the_shards_own_is_later() {
    let mut leader = TestLeader::new();
    leader.read_clocks(CLOCK_S);
    leader.round();
    let split = Split { at: 1 << 31, watermark: 5_000 };
    leader.shard.begin_era();
    (0..2).for_each(|_| step(&mut leader, Some(&first_segment(&[Record::Split(split)])), &[]));
    assert_eq!(records(&leader), [Record::Split(split)]);
}

#[test]
fn ledger_time_resumes_at_the_archived_watermark_although_the_clocks_are_behind_it() {
    let mut leader = TestLeader::new();
    let mut segment = first_segment(&[later(&mint(1), 1)]);
    segment.header.watermark = 5 * CLOCK_S * 1_000_000;
    leader.shard.begin_era();
    replay(&mut leader, Some(&segment), &[]);
    assert_eq!(leader.shard.state().ledger_time().seconds(), 5 * CLOCK_S);
}
