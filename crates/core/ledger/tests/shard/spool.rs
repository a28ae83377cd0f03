//! What a shard keeps for the archive.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tollgate_archive_rules::{Record, Segment};
use tollgate_ledger::{
    LedgerTuning, Shard, ShardReply, SpoolLimits, SpoolSlice, SpoolStart, Upload, UploadOutcome, UploadTuning,
};
use tollgate_multiraft::StateMachine;
use tollgate_payment::{LedgerId, Payment, RetryReason};
use tollgate_topology::IdRange;

use crate::support::*;

fn small_spool() -> LedgerTuning {
    LedgerTuning { spool: SpoolLimits { page_bytes: 500, memory_bytes: 1500 }, ..LedgerTuning::default() }
}

fn signed(payment: &Payment, fill: u8) -> Payment {
    payment.with_signatures(&[[fill; 64]]).unwrap().into_payment()
}

fn records(mut slice: SpoolSlice, disk: &BTreeMap<u64, Bytes>) -> Vec<Record> {
    slice.pages_on_disk().for_each(|(number, page)| *page = disk.get(&number).cloned());
    slice.records().unwrap()
}

fn cut_and_upload(leader: &mut TestLeader, now: Duration) -> Upload {
    assert!(leader.shard.tick_spool(now, false).is_none(), "nothing is uploaded before the cut is applied");
    leader.round();
    leader.shard.tick_spool(now, false).unwrap()
}

#[test]
fn of_two_copies_with_different_signatures_every_replica_keeps_the_first() {
    let mut leader = TestLeader::new();
    let owner = tollgate_payment::SecretKey::from_seed(&[1; 32]).public();
    let output = tollgate_payment::Output { owner, ..mint(0).output(0) };
    let payment = tollgate_payment::Draft::mint(0, vec![output]).seal().unwrap();
    let copies = [signed(&payment, 1), signed(&payment, 2)];
    let calls = copies.each_ref().map(|copy| leader.send(commit(copy, 1), true));
    leader.round();
    assert_eq!(calls.map(|call| leader.reply(call)), [Some(ShardReply::Accepted); 2]);

    let mut follower = Shard::new(IdRange::ALL, TAG_KEY, MemoryHistory::default(), LedgerTuning::default());
    leader.log.iter().for_each(|entry| follower.apply(Duration::ZERO, entry, false));
    for shard in [&leader.shard, &follower] {
        let spooled = shard.state().read_spool(SpoolStart::Position(0), u64::MAX).unwrap().records().unwrap();
        assert!(matches!(&spooled[..], [Record::Payment(only)] if only.signed == copies[0].submission()));
    }
}

#[test]
fn shards_that_begin_together_upload_at_different_times_and_equally_often() {
    let upload_times = |first| {
        let range = IdRange { first, last: u32::MAX };
        let mut shard = Shard::new(range, TAG_KEY, MemoryHistory::default(), LedgerTuning::default());
        shard.lead(Duration::ZERO, true);
        let uploads_at = |&second: &u64| {
            let now = Duration::from_secs(second);
            shard.tick_spool(now, false).inspect(|_| shard.finish_upload(now, UploadOutcome::Idle)).is_some()
        };
        Vec::from_iter((0..23).filter(uploads_at))
    };
    assert_eq!(
        [0, 1 << 30, 2 << 30, 3 << 30].map(upload_times),
        [[0, 10, 20], [0, 8, 18], [0, 5, 15], [0, 3, 13]]
    );
}

#[test]
fn a_long_outage_takes_bounded_memory_and_writes_each_page_once() {
    let (mut leader, mut disk) = (TestLeader::with(small_spool()), BTreeMap::new());
    for nonce in 0..200 {
        leader.mint(nonce);
        if nonce % 50 == 0 {
            leader.shard.begin_capture();
            leader.shard.abandon_capture();
        }
        while let Some((number, page)) = leader.shard.take_page() {
            assert_eq!(disk.insert(number, page), None);
        }
        assert!(leader.shard.stats().spool.memory_bytes <= 2000);
    }
    for serial in 1..=200 {
        let mut slice = leader.shard.state().read_spool(SpoolStart::Serial(serial), 0).unwrap();
        slice.pages_on_disk().for_each(|(number, page)| *page = disk.get(&number).cloned());
        assert_eq!(slice.first_record().as_ref(), slice.records().unwrap().first());
        assert!(matches!(&records(slice, &disk)[0], Record::Payment(it) if it.id == mint(serial - 1).id()));
    }

    let upload = cut_and_upload(&mut leader, Duration::ZERO);
    let (from, offered) = (upload.from.cursor(LedgerId([0; 16]), 0), records(upload.slice, &disk));
    let end = Segment::cut(from, &offered[..120], 0).unwrap().header.end;
    leader.shard.finish_upload(Duration::ZERO, UploadOutcome::Stored { start: from, end });
    leader.round();
    assert!(leader.shard.state().read_spool(SpoolStart::Serial(120), 0).is_none());
    assert_eq!(records(leader.shard.tick_spool(Duration::ZERO, false).unwrap().slice, &disk), offered[120..]);
}

#[test]
fn a_full_disk_refuses_new_payments_and_still_ends_claims() {
    let mut leader = TestLeader::with(small_spool());
    let coins = Vec::from_iter((0..30).map(|nonce| leader.mint(nonce)));
    let holder = pay(coins[0], 1);
    assert!(is_claimed(leader.call(claim(&holder, 5))));

    leader.shard.tick_spool(Duration::ZERO, true);
    let full = Some(ShardReply::Busy(RetryReason::LedgerFull));
    assert_eq!(leader.call(commit(&pay(coins[1], 1), 6)), full);
    assert_eq!(leader.call(claim(&pay(coins[2], 1), 7)), full);
    assert_eq!(leader.call(commit(&mint(3), 8)), Some(ShardReply::Accepted));
    assert!(matches!(leader.call(abort(&holder, 5)), Some(ShardReply::Dead { .. })));
    leader.call(release(coins[0], 5));
    assert_eq!(leader.shard.state().claim_count(), 0);
}

/// Each payment adds history, which grows without end while another shard holds the horizon back.
#[test]
fn a_full_disk_refuses_new_payments_although_the_spool_is_short() {
    let mut leader = TestLeader::with(LedgerTuning::default());
    let coin = leader.mint(0);
    leader.shard.tick_spool(Duration::ZERO, true);
    assert_eq!(leader.call(commit(&pay(coin, 1), 6)), Some(ShardReply::Busy(RetryReason::LedgerFull)));
}

#[test]
fn a_new_leader_on_a_full_disk_refuses_payments_before_its_first_tick() {
    let mut leader = TestLeader::new();
    leader.shard.lead(Duration::ZERO, false);
    leader.shard.tick_spool(Duration::ZERO, true);
    leader.shard.lead(Duration::ZERO, true);
    assert_eq!(leader.call(commit(&mint(0), 6)), Some(ShardReply::Busy(RetryReason::LedgerFull)));
}

#[test]
fn a_shard_that_is_split_from_one_on_a_full_disk_refuses_payments_before_its_first_tick() {
    let mut leader = TestLeader::new();
    leader.shard.tick_spool(Duration::ZERO, true);
    leader.shard = leader.shard.split(1 << 16);
    leader.shard.lead(Duration::ZERO, true);
    assert_eq!(leader.call(commit(&mint(0), 6)), Some(ShardReply::Busy(RetryReason::LedgerFull)));
}

#[test]
fn a_backlog_drains_without_waiting_for_the_interval() {
    let upload = UploadTuning { max_bytes: 2_000, ..UploadTuning::default() };
    let spool = SpoolLimits { page_bytes: 500, ..SpoolLimits::default() };
    let mut leader = TestLeader::with(LedgerTuning { spool, upload, ..LedgerTuning::default() });
    (0..200).for_each(|nonce| _ = leader.mint(nonce));
    while leader.shard.stats().spool.records > 0 {
        let upload = cut_and_upload(&mut leader, Duration::ZERO);
        let (start, offered) = (upload.from.cursor(LedgerId([0; 16]), 0), upload.slice.records().unwrap());
        assert!(offered.len() < 50);
        let end = Segment::cut(start, &offered, 0).unwrap().header.end;
        leader.shard.finish_upload(Duration::ZERO, UploadOutcome::Stored { start, end });
        leader.round();
    }
}

#[test]
fn while_payments_come_first_a_backlog_drains_little_faster_than_they_arrive() {
    let upload = UploadTuning { max_bytes: 2_000, ..UploadTuning::default() };
    let spool = SpoolLimits { page_bytes: 500, ..SpoolLimits::default() };
    let mut leader = TestLeader::with(LedgerTuning { spool, upload, ..LedgerTuning::default() });
    // Returns how many payments were uploaded.
    let drain = |leader: &mut TestLeader, now| {
        let before = leader.shard.stats().spool.records;
        for _ in 0..1000 {
            if let Some(upload) = leader.shard.tick_spool(now, false) {
                let start = upload.from.cursor(LedgerId([0; 16]), 0);
                let Ok(segment) = Segment::cut(start, &upload.slice.records().unwrap(), 0) else { break };
                leader.shard.finish_upload(now, UploadOutcome::Stored { start, end: segment.header.end });
            }
            leader.round();
        }
        before - leader.shard.stats().spool.records
    };
    (0..500).for_each(|nonce| _ = leader.mint(nonce));
    leader.shard.put_payments_first(true);
    let segment = drain(&mut leader, Duration::ZERO);
    assert!((1..50).contains(&segment), "{segment}");

    let uploaded = (500..700).map(|nonce| (leader.mint(nonce), drain(&mut leader, Duration::ZERO)).1).sum();
    assert!((200..240 + segment).contains(&uploaded), "{uploaded}");
    assert!(drain(&mut leader, 3 * upload.interval) > 0, "a shard with no payments of its own goes on too");

    leader.shard.put_payments_first(false);
    drain(&mut leader, 3 * upload.interval);
    assert_eq!(leader.shard.stats().spool.records, 0);
}

/// A store that lets two racing creates both succeed would otherwise lose the records that only one of them has.
#[test]
fn a_new_leader_uploads_the_same_records_as_the_one_before() {
    let mut leader = TestLeader::with(small_spool());
    (0..3).for_each(|nonce| _ = leader.mint(nonce));
    let first = cut_and_upload(&mut leader, Duration::ZERO).slice;
    (3..12).for_each(|nonce| _ = leader.mint(nonce));

    let mut successor = Shard::new(IdRange::ALL, TAG_KEY, MemoryHistory::default(), small_spool());
    leader.log.iter().for_each(|entry| successor.apply(Duration::ZERO, entry, false));
    successor.lead(Duration::ZERO, true);
    let second = successor.tick_spool(Duration::ZERO, false).unwrap().slice;
    assert_eq!((second.records(), second.watermark), (first.records(), first.watermark));
}

#[test]
fn a_leader_that_the_archive_is_ahead_of_answers_nothing_even_in_its_next_term() {
    let (mut leader, later) = (TestLeader::new(), Duration::from_secs(60));
    leader.shard.tick_spool(Duration::ZERO, false).unwrap();
    let coin = leader.mint(0);
    leader.shard.finish_upload(Duration::ZERO, UploadOutcome::Diverged);
    let refused = Some(ShardReply::Busy(RetryReason::ArchiveUnavailable));
    assert_eq!(leader.call(commit(&pay(coin, 1), 2)), refused);

    let mut successor = TestLeader::new();
    successor.shard.learn_divergence(leader.shard.divergence().unwrap());
    assert_eq!(successor.call(commit(&mint(1), 3)), refused);

    [false, true].into_iter().for_each(|leads| leader.shard.lead(later, leads));
    leader.shard.tick_spool(later, false);
    leader.round();
    assert_eq!(leader.call(commit(&mint(0), 3)), refused);
}

#[test]
fn a_leader_that_had_only_been_deposed_serves_again_after_finding_the_archive_ahead() {
    let (mut leader, mut successor) = (TestLeader::new(), TestLeader::new());
    leader.shard.tick_spool(Duration::ZERO, false).unwrap();
    let coin = successor.mint(0);
    cut_and_upload(&mut successor, Duration::ZERO);

    leader.shard.finish_upload(Duration::ZERO, UploadOutcome::Diverged);
    leader.shard.lead(Duration::ZERO, false);
    successor.log.iter().for_each(|entry| leader.shard.apply(Duration::ZERO, entry, false));
    leader.shard.lead(Duration::ZERO, true);
    assert_eq!(leader.call(commit(&pay(coin, 1), 2)), Some(ShardReply::Accepted));
}

#[test]
fn a_cut_from_another_history_stops_a_replica_and_not_its_node() {
    let mut leader = TestLeader::new();
    leader.mint(0);
    cut_and_upload(&mut leader, Duration::ZERO);

    let mut stranger = Shard::new(IdRange::ALL, TAG_KEY, MemoryHistory::default(), LedgerTuning::default());
    stranger.apply(Duration::ZERO, leader.log.last().unwrap(), false);
    assert!(stranger.has_forked() && !leader.shard.has_forked());
}
