//! What a shard keeps back until its entries are released.

use std::time::Duration;

use tollgate_ledger::{Op, Read, ShardReply};
use tollgate_multiraft::{Release, StateMachine};
use tollgate_payment::{Expiry, RetryReason};

use crate::support::*;

/// A leader whose first mint is released, and which releases nothing more.
fn holding() -> TestLeader {
    let mut leader = TestLeader::new();
    leader.mint(1);
    leader.holds = true;
    leader
}

fn release_everything(leader: &mut TestLeader) {
    release_all(&mut leader.shard, leader.log.len() as u64);
}

#[test]
fn replies_and_grants_wait_for_the_release_even_if_they_need_no_entry() {
    let mut leader = holding();
    let Op::Write(claim) = claim(&pay(mint(1).spend(0), 0), 2) else { unreachable!() };
    let writes = [Op::Offer(claim), commit(&mint(2), 3)].map(|op| leader.send(op, true));
    leader.round();
    let status = leader.send(Op::Read(Read::Status(mint(2).id())), true);
    assert_eq!([writes[0], writes[1], status].map(|call| leader.reply(call)), [None; 3]);
    assert_eq!(leader.shard.take_grants().count(), 0);

    release_everything(&mut leader);
    assert!(is_claimed(leader.reply(writes[0])));
    assert_eq!([writes[1], status].map(|call| leader.reply(call)), [Some(ShardReply::Accepted); 2]);
    assert_eq!(leader.shard.take_grants().count(), 1);
}

#[test]
fn a_deposed_leader_sends_those_who_wait_to_the_next() {
    let mut leader = holding();
    let held = leader.send(commit(&mint(2), 2), true);
    leader.round();
    assert_eq!(leader.reply(held), None);
    let untaken = leader.send(commit(&mint(2), 3), true);
    leader.shard.lead(Duration::ZERO, false);
    assert_eq!([held, untaken].map(|call| leader.reply(call)), [Some(ShardReply::Elsewhere); 2]);
}

#[test]
fn a_stalled_leader_refuses_all_but_the_statuses_of_released_payments() {
    let mut leader = holding();
    assert_eq!(leader.call(commit(&mint(2), 2)), None);
    leader.shard.release(
        Duration::ZERO,
        Release { applied: 2, released: 1, is_stalled: true, is_old_tail_contested: false },
    );
    let refused = Some(ShardReply::Busy(RetryReason::ArchiveUnavailable));
    assert_eq!(leader.call(commit(&mint(3), 3)), refused);
    assert_eq!(leader.call(Op::Read(Read::Status(mint(2).id()))), refused);
    assert_eq!(leader.call(Op::Read(Read::Status(mint(1).id()))), Some(ShardReply::Accepted));
}

#[test]
fn the_feed_and_look_ups_stop_at_the_release() {
    let mut leader = holding();
    let watermark = leader.shard.state().watermark().0;
    leader.call(commit(&mint(2), 2));
    let fed = |leader: &TestLeader, position| {
        let slice = leader.shard.read_released_spool(position, u64::MAX).0.unwrap();
        (slice.records().unwrap().len(), slice.watermark)
    };
    assert_eq!([0, 1, 2].map(|position| fed(&leader, position)), [1, 0, 0].map(|count| (count, watermark)));
    assert_eq!(leader.shard.released_status(mint(2).id()), None);

    release_everything(&mut leader);
    assert_eq!(fed(&leader, 0), (2, watermark + 1));
    assert_eq!(leader.shard.released_status(mint(2).id()), Some(ShardReply::Accepted));
}

#[test]
fn uploads_seals_and_the_horizon_wait_for_the_release() {
    let mut leader = holding();
    assert!(leader.shard.tick_spool(Duration::ZERO, false).is_none());
    leader.read_clocks(100);
    leader.round();
    assert!(leader.shard.tick_spool(Duration::ZERO, false).is_none());
    assert_eq!(leader.shard.poll_seal(Duration::ZERO, Expiry(50)), None);
    assert_eq!(leader.shard.finished_below(), Expiry::ZERO);

    release_everything(&mut leader);
    assert!(leader.shard.tick_spool(Duration::ZERO, false).is_some());
    assert!(leader.shard.poll_seal(Duration::ZERO, Expiry(50)).is_some());
    assert_eq!(leader.shard.finished_below(), Expiry(100));
}
