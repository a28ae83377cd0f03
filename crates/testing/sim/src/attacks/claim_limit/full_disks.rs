//! A replica's disk is below its reserve, or its memory is full, while its shard changes leaders or splits.

use std::time::Duration;

use tollgate_directory::MemoryUsage;
use tollgate_payment::ClientRequest;
use tollgate_topology::{ChangeKind, NodeId, OwnSlowness};

use super::{TURN, each_seed, run, run_each, run_with};
use crate::attacks::script::{AttackScript, SHARD};
use crate::mix::Mix;
use crate::server::SimInput;

/// Either survivor may be elected, and payments keep coming meanwhile.
#[test]
fn a_new_leader_refuses_payments_from_the_start_if_a_followers_disk_is_full() {
    let play = |script: &mut AttackScript| {
        let [_, full, other] = script.members();
        script.world.feed_all(script.server(full), || SimInput::DiskLow(u64::MAX));
        script.wait(Duration::from_secs(1));
        script.link_only(&[(full, other)]);
        let mut sent = Vec::new();
        for node in [full, other].repeat(150) {
            let mint = script.new_mint();
            sent.push(mint.id());
            script.ask(node, ClientRequest::Submit(mint));
            script.wait(TURN);
        }
        assert!(script.leads(full) || script.leads(other));
        assert!(script.has_reached("spool: a payment refused for lack of disk"));
        assert!(!sent.into_iter().any(|mint| script.is_accepted(mint)), "a payment got onto a full disk");
    };
    (0..16).for_each(|seed| run(seed, play));
}

/// Splits the shard, and returns whether the new one accepts any of the mints that come just afterwards.
fn new_shard_accepts_a_mint(script: &mut AttackScript, leader: NodeId) -> bool {
    let new_shard = script.split();
    let mut sent = Vec::new();
    for _ in 0..300 {
        let mint = script.new_mint_on(new_shard);
        sent.push(mint.id());
        script.ask(leader, ClientRequest::Submit(mint));
        script.wait(Duration::from_millis(2));
    }
    script.wait(Duration::from_secs(2));
    sent.into_iter().any(|mint| script.is_accepted(mint))
}

#[test]
fn a_new_shard_refuses_payments_from_the_start_if_a_followers_disk_is_full() {
    let play = |script: &mut AttackScript| {
        let [leader, _, full] = script.members();
        script.world.feed_all(script.server(full), || SimInput::DiskLow(u64::MAX));
        script.wait(Duration::from_secs(1));
        assert!(!new_shard_accepts_a_mint(script, leader), "a payment got onto a full disk");
        assert!(script.has_reached("spool: a payment refused for lack of disk"));
    };
    (0..16).for_each(|seed| run(seed, play));
}

#[test]
fn a_new_shard_adds_no_coins_from_the_start_if_a_followers_memory_is_full() {
    let play = |script: &mut AttackScript| {
        let [leader, _, full] = script.members();
        let memory = MemoryUsage { used_bytes: 1 << 30, limit_bytes: 1 << 30 };
        script.world.feed_all(script.server(full), || SimInput::Memory(memory));
        script.wait(Duration::from_secs(1));
        let early = script.new_mint();
        script.ask(leader, ClientRequest::Submit(early.clone()));
        script.wait(Duration::from_secs(1));
        assert!(!script.is_accepted(early.id()), "the script needs the source to be full");
        assert!(!new_shard_accepts_a_mint(script, leader), "a coin was added to a full node");
    };
    (0..16).for_each(|seed| run(seed, play));
}

/// The follower hears nothing, so it goes on naming only the source.
#[test]
fn a_new_shard_refuses_payments_although_its_full_follower_has_not_applied_the_split() {
    run_each(64, |script| {
        let [leader, other, full] = script.members();
        script.world.feed_all(script.server(full), || SimInput::DiskLow(u64::MAX));
        [leader, other].into_iter().for_each(|node| script.cut_one_way(node, full));
        script.wait(Duration::from_secs(1));
        let new_shard = script.split();
        script.wait(Duration::from_secs(2));
        let mints = [SHARD, new_shard].map(|shard| script.new_mint_on(shard));
        mints.iter().for_each(|mint| script.ask(leader, ClientRequest::Submit(mint.clone())));
        script.wait(Duration::from_secs(2));
        assert!(!script.is_accepted(mints[0].id()), "the script needs the source to be full");
        assert!(!script.is_accepted(mints[1].id()), "the new shard has accepted a payment");
    });
}

/// It hears nothing, so it does not learn of its removal, and goes on saying that its disk is full.
#[test]
fn the_full_disk_of_a_former_member_stops_no_payments() {
    let play = |script: &mut AttackScript| {
        let ([leader, _, full], [outsider, _, _]) = (script.members(), script.outsiders());
        script.world.feed_all(script.server(full), || SimInput::DiskLow(u64::MAX));
        for node in script.world.nodes().into_iter().filter(|&node| node != full) {
            script.cut_one_way(node, full);
        }
        script.order(SHARD, ChangeKind::Move { from: Some(full), to: outsider }, |it| it.on(full).is_none());
        script.pay(leader);
    };
    (0..4).for_each(|seed| run(seed, play));
}

#[test]
fn a_learner_without_disk_or_memory_stops_no_payments() {
    let memory = MemoryUsage { used_bytes: 1 << 30, limit_bytes: 1 << 30 };
    for input in [SimInput::DiskLow(u64::MAX), SimInput::Memory(memory)] {
        run(0, |script| {
            let ([leader, _, leaving], [learner, _, _]) = (script.members(), script.outsiders());
            script.order(SHARD, ChangeKind::Move { from: Some(leaving), to: learner }, |it| it.is_moving());
            script.wait_for("the snapshot", |script| script.has_reached("snapshot: initialized a replica"));
            // It hears no more, and so is not promoted.
            script.cut_one_way(leader, learner);
            script.world.feed_all(script.server(learner), || input.clone());
            script.wait(Duration::from_secs(1));
            let mint = script.new_mint();
            script.ask(leader, ClientRequest::Submit(mint.clone()));
            script.wait(Duration::from_secs(1));
            assert!(script.membership(SHARD).learner().is_some(), "the script needs a learner");
            assert!(script.is_accepted(mint.id()), "a learner has stopped a payment");
        });
    }
}

#[test]
fn slow_disks_hold_back_payments_only_if_no_majority_is_left_and_are_not_called_full() {
    for (slow, is_accepted) in [(&[0][..], true), (&[2], true), (&[0, 1], false), (&[1, 2], false)] {
        run(0, |script| {
            let members @ [leader, ..] = script.members::<3>();
            let set_slow = |script: &mut AttackScript, is_slow| {
                for &member in slow {
                    script.world.feed_all(script.server(members[member]), || SimInput::DiskSlow(is_slow));
                }
            };
            set_slow(script, true);
            script.wait(Duration::from_secs(1));
            let mint = script.new_mint();
            script.ask(leader, ClientRequest::Submit(mint.clone()));
            script.wait(Duration::from_secs(1));
            assert_eq!(script.is_accepted(mint.id()), is_accepted, "with {slow:?} slow");
            assert!(!script.has_reached("spool: a payment refused for lack of disk"));
            set_slow(script, false);
            script.pay(leader);
        });
    }
}

#[test]
fn a_node_whose_disk_is_choked_with_pages_hands_over_and_only_falls_behind() {
    let tune = |mix: &mut Mix| mix.tuning.ledger.spool.page_bytes = 200;
    run_with(0, tune, |script| {
        let members @ [choked, other, _] = script.members();
        script.world.archive.down_until = Duration::MAX;
        for node in members {
            script.world.feed_all(script.server(node), || SimInput::Slowness(OwnSlowness::default()));
        }
        (0..5).for_each(|_| _ = script.pay(other));
        let drive = script.world.servers[script.server(choked)].drive.clone();
        drive.borrow_mut().is_choked = true;
        script.wait_for("the handover", |script| !script.leads(choked));

        script.wait(Duration::from_secs(1));
        let stored = drive.borrow().durable_index(SHARD);
        [choked, other].into_iter().for_each(|node| _ = script.pay(node));
        assert_eq!(drive.borrow().durable_index(SHARD), stored, "it has taken more entries");

        drive.borrow_mut().is_choked = false;
        let applied = script.applied(SHARD);
        script.wait_for("it to catch up", |_| drive.borrow().durable_index(SHARD) >= applied);
    });
}

#[test]
fn a_replica_whose_disk_is_choked_with_pages_carries_its_shard_when_another_dies() {
    let play = |script: &mut AttackScript| {
        let [leader, choked, dead] = script.members();
        script.world.archive.down_until = Duration::MAX;
        (0..5).for_each(|_| _ = script.pay(leader));
        script.wait(Duration::from_secs(1));
        let drive = script.world.servers[script.server(choked)].drive.clone();
        drive.borrow_mut().is_choked = true;
        (0..5).for_each(|_| _ = script.pay(leader));

        script.crash(dead);
        let mint = script.new_mint();
        for _ in 0..10 {
            script.ask(leader, ClientRequest::Submit(mint.clone()));
            script.wait(Duration::from_secs(1));
        }
        assert!(script.is_accepted(mint.id()), "the shard waits for a disk's pages");
        drive.borrow_mut().is_choked = false;
    };
    run_with(0, |mix| mix.tuning.ledger.spool.page_bytes = 200, play);
}

/// A real lane that applied them would wait for its disk, and answer nothing. The leader or the other follower dies, and the
/// memory for unapplied entries either holds what the replica has missed or leaves the new ones to an annex.
#[test]
fn a_choked_replica_that_is_needed_applies_nothing_however_far_behind_it_is() {
    each_seed(8, |seed| {
        let (is_leader_lost, has_memory) = (seed % 2 == 0, seed % 4 < 2);
        let tune = |mix: &mut Mix| {
            mix.tuning.ledger.spool.page_bytes = 200;
            mix.tuning.replica.max_replay_bytes = if has_memory { 1 << 20 } else { 4 << 10 };
            // No checkpoint ends, so the replica needs no snapshot.
            mix.tuning.replica.checkpoint_bytes_per_s = 1;
        };
        run_with(seed, tune, |script| {
            let [leader, choked, other] = script.members();
            script.world.archive.down_until = Duration::MAX;
            (0..5).for_each(|_| _ = script.pay(leader));
            script.wait(Duration::from_secs(1));
            let drive = script.world.servers[script.server(choked)].drive.clone();
            drive.borrow_mut().is_choked = true;
            let applied_by_choked = |script: &AttackScript| {
                let lanes = script.world.servers[script.server(choked)].lanes();
                lanes.flat_map(|lane| lane.statuses()).find(|it| it.group == SHARD).map(|it| it.applied)
            };
            let before = applied_by_choked(script);
            (0..400).for_each(|_| _ = script.pay(leader));

            let (dead, survivor) = if is_leader_lost { (leader, other) } else { (other, leader) };
            script.crash(dead);
            let mint = script.new_mint();
            for _ in 0..5 {
                script.ask(survivor, ClientRequest::Submit(mint.clone()));
                script.wait(Duration::from_secs(1));
            }
            assert!(script.is_accepted(mint.id()), "the shard waits for a disk's pages");
            assert_eq!(applied_by_choked(script), before, "it has made more pages");
            assert!(has_memory || script.has_reached("annex: begun"), "the script needs memory to run short");

            drive.borrow_mut().is_choked = false;
            let applied = script.applied(SHARD);
            script.wait_for("it to catch up", |script| applied_by_choked(script) >= Some(applied));
        });
    });
}

/// Each seems current to the leader, so neither is told that it is needed.
#[test]
fn two_followers_that_have_dropped_entries_are_sent_them_as_soon_as_one_has_room() {
    let play = |script: &mut AttackScript| {
        let [leader, first, second] = script.members();
        script.world.archive.down_until = Duration::MAX;
        (0..5).for_each(|_| _ = script.pay(leader));
        script.wait(Duration::from_secs(1));
        let drives = [first, second].map(|it| script.world.servers[script.server(it)].drive.clone());
        drives.iter().for_each(|it| it.borrow_mut().is_choked = true);
        let mints = Vec::from_iter((0..100).map(|_| script.new_mint()));
        for mint in &mints {
            script.ask(leader, ClientRequest::Submit(mint.clone()));
            script.wait(TURN);
        }
        assert!(!script.is_accepted(mints[0].id()), "the script needs both to drop entries");
        drives[0].borrow_mut().is_choked = false;
        script.expect_within(Duration::from_millis(200), "the commit", |it| it.is_accepted(mints[0].id()));
    };
    each_seed(8, |seed| run_with(seed, |mix| mix.tuning.ledger.spool.page_bytes = 200, play));
}
