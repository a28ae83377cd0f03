//! A replay on a shard whose log from before the loss ends in entries that the lost history never had.

use std::time::Duration;

use tollgate_archive_rules::{Record, Segment, Split};
use tollgate_known_bug::known_bug;
use tollgate_ledger::{LedgerTuning, Op, Read, ReplayRead, ReplayTask, ShardReply, SpoolStart, Write};
use tollgate_multiraft::StateMachine;
use tollgate_payment::{Input, Payment};
use tollgate_topology::Timestamp;

use crate::replay::{coin, first_segment, later, records, replay, restart, step};
use crate::support::*;

/// Has the log note that all of it is released.
fn note_release(leader: &mut TestLeader) {
    for _ in 0..3 {
        leader.read_clocks(50);
        leader.round();
        leader.wait(200);
    }
    elect(leader);
}

/// A leader that has read the clocks would refuse the expiries of these payments.
fn elect(leader: &mut TestLeader) {
    [false, true].into_iter().for_each(|leads| leader.shard.lead(Duration::ZERO, leads));
}

fn accept(leader: &mut TestLeader, payment: &Payment) {
    leader.send(commit(payment, 1), true);
    leader.round();
    assert!(leader.shard.state().serial_of(&payment.id()).is_some());
}

/// The era's first entry is released, and with it all that came before.
fn begin_era(leader: &mut TestLeader, is_contested: bool) {
    leader.shard.begin_era();
    leader.log.push(Vec::new());
    elect(leader);
    (leader.holds, leader.is_old_tail_contested) = (false, is_contested);
    leader.announce();
}

fn status(leader: &mut TestLeader, payment: &Payment) -> ShardReply {
    leader.call(Op::Read(Read::Status(payment.id()))).unwrap()
}

/// Two mints are released. A payment of the first and its child are not.
fn with_tail() -> (TestLeader, [Input; 2], [Payment; 2]) {
    let mut leader = TestLeader::new();
    let coins = [1, 2].map(|nonce| leader.mint(nonce));
    note_release(&mut leader);
    leader.holds = true;
    let stale = pay(coins[0], 0);
    let tail = [stale.clone(), pay(stale.spend(0), 0)];
    tail.iter().for_each(|payment| accept(&mut leader, payment));
    (leader, coins, tail)
}

fn segment_with(leader: &TestLeader, rival: &Payment) -> Segment {
    first_segment(&[&records(leader)[..2], &[later(rival, 3)]].concat())
}

fn assert_hidden(leader: &TestLeader, tail: &[Payment]) {
    let front = leader.shard.state().spool().front().place().position;
    let fed = leader.shard.read_released_spool(front, u64::MAX).0.unwrap().records().unwrap();
    for payment in tail {
        assert_eq!(leader.shard.released_status(payment.id()), None);
        assert!(!fed.iter().any(|it| matches!(it, Record::Payment(it) if it.id == payment.id())));
    }
}

#[test]
fn the_archive_wins_over_a_tail_that_nobody_is_shown_wherever_the_replay_is_interrupted() {
    for (is_contested, restart_after) in [false, true].into_iter().flat_map(|it| (0..9).map(move |n| (it, n)))
    {
        let (mut leader, coins, tail) = with_tail();
        let rival = pay(coins[0], 1);
        let segment = segment_with(&leader, &rival);
        begin_era(&mut leader, is_contested);
        for steps in 0..20 {
            if steps == restart_after {
                restart(&mut leader);
            }
            assert_hidden(&leader, &tail);
            step(&mut leader, Some(&segment), &[]);
        }
        assert_eq!(leader.shard.stats().spool.archived, Some(segment.header.end));
        assert_eq!(status(&mut leader, &rival), ShardReply::Accepted);
        // Both serials of the tail are in use again.
        elect(&mut leader);
        leader.mint(3);
        tail.iter().for_each(|it| assert_eq!(status(&mut leader, it), ShardReply::NotFound));

        let mut faithful = TestLeader::new();
        [mint(1), mint(2), rival, mint(3)].iter().for_each(|it| accept(&mut faithful, it));
        assert_eq!(leader.shard.state().audit(), faithful.shard.state().audit());
    }
}

#[test]
fn a_contested_tail_beyond_the_archive_is_undone_and_what_was_released_before_it_stays() {
    let (mut leader, coins, tail) = with_tail();
    begin_era(&mut leader, true);
    replay(&mut leader, None, &[coins[0]]);
    tail.iter().for_each(|it| assert_eq!(status(&mut leader, it), ShardReply::NotFound));
    assert_eq!(coin(&mut leader, coins[0]), ShardReply::Spent);
    assert!(matches!(coin(&mut leader, coins[1]), ShardReply::Present { .. }));
    assert_eq!((records(&leader).len(), leader.shard.state().audit().unspent), (2, 10));
}

#[test]
fn an_uncontested_tail_is_undone_from_its_first_lone_entry_and_in_that_era_only() {
    let mut leader = TestLeader::new();
    let input = leader.mint(1);
    leader.holds = true;
    let stale = pay(input, 0);
    let tail = [stale.clone(), pay(stale.spend(0), 0)];
    for payment in &tail {
        leader.shard.note_lone_entry();
        accept(&mut leader, payment);
    }
    begin_era(&mut leader, false);
    replay(&mut leader, None, &[input]);
    tail.iter().for_each(|it| assert_eq!(status(&mut leader, it), ShardReply::NotFound));
    assert_eq!(status(&mut leader, &mint(1)), ShardReply::Accepted);
    assert_eq!(coin(&mut leader, input), ShardReply::Spent);

    elect(&mut leader);
    leader.mint(2);
    begin_era(&mut leader, false);
    replay(&mut leader, None, &[]);
    assert_eq!(status(&mut leader, &mint(2)), ShardReply::Accepted);
}

#[test]
fn an_acked_payment_stays_although_the_log_ends_before_it_notes_the_release() {
    let mut leader = TestLeader::new();
    leader.mint(1);
    assert_eq!(status(&mut leader, &mint(1)), ShardReply::Accepted);
    begin_era(&mut leader, true);
    replay(&mut leader, None, &[]);
    let found = status(&mut leader, &mint(1));
    known_bug("replay-undoes-acked-payments", "an acked payment is undone", || {
        assert_eq!(found, ShardReply::Accepted, "an acked payment is undone")
    });
}

#[test]
fn an_uncontested_tail_stays_unless_a_second_era_has_hidden_the_marks_of_the_first() {
    for (eras, expected) in [(1, ShardReply::Accepted), (2, ShardReply::NotFound)] {
        let (mut leader, _, tail) = with_tail();
        (0..eras).for_each(|_| begin_era(&mut leader, false));
        replay(&mut leader, None, &[]);
        tail.iter().for_each(|it| assert_eq!(status(&mut leader, it), expected));
    }
}

#[test]
fn a_log_that_has_missed_an_era_keeps_only_what_is_archived_wherever_the_replay_is_interrupted() {
    for restart_after in 0..9 {
        let (mut leader, coins, _) = with_tail();
        let segment = first_segment(&records(&leader)[..1]);
        begin_era(&mut leader, false);
        leader.shard.note_missed_era();
        (0..restart_after).for_each(|_| step(&mut leader, Some(&segment), &[]));
        restart(&mut leader);
        replay(&mut leader, Some(&segment), &[]);
        assert!(matches!(coin(&mut leader, coins[0]), ShardReply::Present { .. }));
        assert_eq!(status(&mut leader, &mint(2)), ShardReply::NotFound);

        // The next era follows this one, and keeps what is released.
        elect(&mut leader);
        leader.mint(3);
        begin_era(&mut leader, false);
        replay(&mut leader, None, &[]);
        assert_eq!(status(&mut leader, &mint(3)), ShardReply::Accepted);
    }
}

#[test]
fn a_tail_that_has_moved_the_watermark_hides_no_spend_from_the_replay() {
    let (mut leader, ..) = with_tail();
    for second in 50..57 {
        leader.read_clocks(second);
        leader.round();
        leader.wait(1_000);
    }
    assert!(leader.shard.state().watermark().seconds() > 50);
    begin_era(&mut leader, false);
    assert!(start_of_second_pass(&mut leader, None).seconds() <= 50);
}

/// Replays the shard's own stream, and returns the time up to which the payments of other streams are passed over.
fn start_of_second_pass(leader: &mut TestLeader, segment: Option<&Segment>) -> Timestamp {
    for steps in 0.. {
        if leader.shard.state().resumption().is_some() {
            break;
        }
        assert!(steps < 20, "the first pass has not ended");
        // A leader pauses after it has ordered a split, and the time stands still here.
        if steps == 5 {
            elect(leader);
        }
        step(leader, segment, &[]);
    }
    match leader.shard.poll_replay(Duration::ZERO) {
        Some(ReplayTask::Read(_, ReplayRead::Spends { since, .. })) => since,
        _ => panic!("the shard reads no other stream"),
    }
}

/// A mint is accepted at the start of time, and the log notes a release at 50 s. An earlier restore of an older disk, under
/// clocks that were behind, has since granted claims at 1 ms. `later_record` is what that history added to the stream.
fn start_after_another_restore(has_missed_era: bool, later_record: Option<Record>) -> Timestamp {
    let mut leader = TestLeader::new();
    leader.mint(1);
    for second in 50..57 {
        leader.read_clocks(second);
        leader.send(Op::Write(Write::RaiseFloor(ticket(second))), true);
        leader.round();
        leader.wait(1_000);
    }
    let segment = first_segment(&[records(&leader), Vec::from_iter(later_record)].concat());
    begin_era(&mut leader, false);
    if has_missed_era {
        leader.shard.note_missed_era();
    }
    start_of_second_pass(&mut leader, Some(&segment))
}

#[test]
fn a_replay_passes_over_what_is_older_than_its_log_if_no_other_restore_has_come_between() {
    assert!(start_after_another_restore(false, None).seconds() >= 50);
}

#[test]
fn a_log_that_has_missed_an_era_reads_spends_that_are_earlier_than_its_watermark() {
    assert_eq!(start_after_another_restore(true, None), Timestamp::ZERO);
}

#[test]
fn a_log_whose_stream_went_on_below_its_watermark_reads_spends_that_are_earlier_than_that() {
    for record in [later(&mint(2), 2), Record::Split(Split { at: 1 << 31, watermark: 1_000 })] {
        assert_eq!(start_after_another_restore(false, Some(record)), Timestamp::ZERO);
    }
}

#[test]
fn a_released_payment_is_undone_if_the_last_segment_has_promised_a_later_watermark() {
    for (margin, is_kept) in [(0, false), (1, true)] {
        let (mut leader, coins, _) = with_tail();
        let spooled = records(&leader);
        let mut segment = first_segment(&spooled[..1]);
        segment.header.watermark = spooled[1].highest_watermark_before() + 1 - margin;
        begin_era(&mut leader, true);
        replay(&mut leader, Some(&segment), &[]);
        assert!(matches!(coin(&mut leader, coins[0]), ShardReply::Present { .. }));
        assert_eq!(status(&mut leader, &mint(2)) == ShardReply::Accepted, is_kept);
    }
}

#[test]
fn an_undone_output_that_another_shard_has_spent_does_not_come_back_with_its_payment() {
    let (mut leader, _, [stale, child]) = with_tail();
    leader.send(claim(&pay(child.spend(0), 0), 2), true);
    leader.round();
    leader.send(Op::Write(Write::Settle { coin: child.spend(0).coin }), true);
    leader.round();
    begin_era(&mut leader, true);
    replay(&mut leader, None, &[]);
    elect(&mut leader);
    [&stale, &child].into_iter().for_each(|it| accept(&mut leader, it));
    assert_eq!(coin(&mut leader, child.spend(0)), ShardReply::Spent);
    assert_eq!((leader.shard.state().audit().unspent, leader.shard.state().audit().unbacked), (10, 0));
}

#[test]
fn a_tail_is_undone_from_any_place_in_a_page_and_the_spool_goes_on_from_there() {
    for kept in 0..12 {
        let mut tuning = LedgerTuning::default();
        tuning.spool.page_bytes = 500;
        let mut leader = TestLeader::with(tuning);
        (0..kept).for_each(|nonce| _ = leader.mint(nonce));
        note_release(&mut leader);
        leader.holds = true;
        (100..1_200).for_each(|nonce| accept(&mut leader, &mint(nonce)));
        begin_era(&mut leader, true);
        replay(&mut leader, None, &[]);
        elect(&mut leader);
        (kept..20).for_each(|nonce| _ = leader.mint(nonce));

        let id = |record: &Record| if let Record::Payment(it) = record { it.id } else { panic!("a split") };
        assert!(records(&leader).iter().map(id).eq((0..20).map(|nonce| mint(nonce).id())));
        for position in 0..20 {
            let slice = leader.shard.state().read_spool(SpoolStart::Position(position), 1).unwrap();
            assert_eq!(id(&slice.records().unwrap()[0]), mint(position).id());
        }
    }
}

/// The tail ends in a split that is applied.
fn with_split() -> TestLeader {
    let mut leader = TestLeader::new();
    (1..3).for_each(|nonce| _ = leader.mint(nonce));
    note_release(&mut leader);
    _ = leader.shard.split(1 << 31);
    begin_era(&mut leader, true);
    assert!(leader.shard.doubts_split());
    leader
}

#[test]
fn a_split_is_in_doubt_until_the_archive_has_confirmed_it_or_has_ended() {
    for is_archived in [true, false] {
        let mut leader = with_split();
        let segment = is_archived.then(|| first_segment(&records(&leader)));
        replay(&mut leader, segment.as_ref(), &[]);
        assert!(!leader.shard.doubts_split());
    }
}

#[test]
fn a_replay_ends_although_the_archive_contradicts_a_split_that_was_applied() {
    let mut leader = with_split();
    let segment = segment_with(&leader, &mint(3));
    (0..20).for_each(|_| step(&mut leader, Some(&segment), &[]));
    let has_stopped = leader.shard.has_diverged();
    assert!(!has_stopped || leader.shard.doubts_split(), "the new shard would serve");
    known_bug("applied-split-stops-the-replay", "the replay has stopped", || {
        assert!(!has_stopped, "the replay has stopped")
    });
}

/// A leader proposes a split only once all before it is released, so the split stands for the note of that.
#[test]
fn a_replay_ends_although_the_log_does_not_note_the_release_of_a_payment_before_an_unarchived_split() {
    let (mut leader, ..) = with_tail();
    _ = leader.shard.split(1 << 31);
    let before = records(&leader);
    accept(&mut leader, &(3..).map(mint).find(|it| it.id().prefix() < 1 << 31).unwrap());
    begin_era(&mut leader, true);
    (0..20).for_each(|_| step(&mut leader, None, &[]));
    assert!(!leader.shard.has_diverged() && !leader.shard.doubts_split(), "the replay has stopped");
    assert_eq!(records(&leader), before, "only the payment after the split is undone");
}
