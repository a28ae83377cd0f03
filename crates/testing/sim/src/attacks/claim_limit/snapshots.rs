//! A shard's majority includes a follower that is too far behind for the log.

use std::time::Duration;

use tollgate_known_bug::known_bug;
use tollgate_topology::NodeId;
use tollgate_topology::timeouts::CLAIM_LIMIT;

use super::{TURN, abandon_a_claim, claims, each_seed, now, run_with};
use crate::attacks::resolver::mint_coins;
use crate::attacks::script::{AttackScript, SHARD};
use crate::mix::Mix;
use crate::network::NarrowLinks;
use crate::server::SimInput;

const LINK_BYTES_PER_S: u32 = 40_000;

fn checkpoint_often(mix: &mut Mix, piece_bytes: usize) {
    (mix.bulk_delay, mix.tuning.ledger.upload.interval) = (Duration::from_micros(100), 10 * TURN);
    let tuning = &mut mix.tuning.replica;
    (tuning.min_checkpoint_log_bytes, tuning.log_to_state_ratio) = (1_000, 0.0);
    tuning.piece_bytes = piece_bytes;
}

fn is_writing_checkpoint(script: &AttackScript, node: NodeId) -> bool {
    script.world.servers[script.server(node)].drive.borrow().is_writing_checkpoint(SHARD)
}

/// Cuts a follower off for forty mints of this many coins each. Returns the leader and that follower.
fn leave_a_follower_behind(script: &mut AttackScript, coins: u16) -> (NodeId, NodeId) {
    let [leader, _, laggard] = script.members();
    script.world.cuts.extend(script.world.around(vec![laggard], None));
    script.wait(Duration::from_secs(2));
    (0..40).for_each(|_| _ = mint_coins(script, true, coins));
    script.wait_for("the checkpoints", |script| !is_writing_checkpoint(script, leader));
    (leader, laggard)
}

/// The leader is in the middle of its next checkpoint when the follower begins to fetch the last one.
#[test]
fn a_checkpoint_does_not_restart_an_urgent_snapshot() {
    let tune = |mix: &mut Mix| {
        checkpoint_often(mix, 240);
        mix.tuning.replica.keep_log_for = Duration::from_secs(1);
    };
    let play = |script: &mut AttackScript| {
        let (leader, laggard) = leave_a_follower_behind(script, 50);
        script.world.mix.bulk_delay = Duration::from_millis(40);
        while !is_writing_checkpoint(script, leader) {
            mint_coins(script, true, 1);
        }
        script.link_only(&[(leader, laggard)]);
        let began = now(script);
        script.pay(leader);
        script.wait_for("the snapshot", |script| script.has_reached("snapshot: replaced a state"));
        assert!(now(script) - began <= CLAIM_LIMIT, "the snapshot took too long");
        assert!(!script.has_reached("snapshot: abandoned"), "the snapshot had to begin again");
    };
    (0..8).for_each(|seed| run_with(seed, tune, play));
}

/// A real node would write until it exits.
#[test]
fn an_urgent_snapshot_leaves_the_reserve_of_a_full_disk_alone() {
    let tune = |mix: &mut Mix| {
        checkpoint_often(mix, 240);
        mix.tuning.replica.keep_log_for = Duration::from_secs(1);
    };
    let play = |script: &mut AttackScript| {
        let (leader, laggard) = leave_a_follower_behind(script, 50);
        script.world.feed_all(script.server(laggard), || SimInput::DiskFull(true));
        script.link_only(&[(leader, laggard)]);
        script.wait(Duration::from_secs(10));
        assert!(
            !script.has_reached("snapshot: replaced a state"),
            "a snapshot was written below the reserve"
        );
    };
    each_seed(64, |seed| run_with(seed, tune, play));
}

#[test]
fn an_urgent_snapshot_stops_where_its_room_ends_and_goes_through_once_it_fits() {
    let tune = |mix: &mut Mix| {
        checkpoint_often(mix, 240);
        mix.tuning.replica.keep_log_for = Duration::from_secs(1);
    };
    let play = |script: &mut AttackScript| {
        let (leader, laggard) = leave_a_follower_behind(script, 50);
        // Each piece fits by itself, even the first, which has some 80,000 bytes.
        script.world.feed_all(script.server(laggard), || SimInput::DiskLow(100_000));
        script.link_only(&[(leader, laggard)]);
        script.wait(Duration::from_secs(10));
        assert!(!script.has_reached("snapshot: replaced a state"), "a snapshot was written beyond its room");
        assert!(script.has_reached("snapshot: did not fit on the disk"));

        script.world.feed_all(script.server(laggard), || SimInput::DiskLow(10_000_000));
        script.wait_for("the snapshot", |script| script.has_reached("snapshot: replaced a state"));
    };
    (0..4).for_each(|seed| run_with(seed, tune, play));
}

/// A lane is given only its share of the free space, anew each second. A fast link brings more than that.
#[test]
fn an_urgent_snapshot_that_outruns_its_lanes_share_of_the_room_goes_on_with_the_next() {
    let tune = |mix: &mut Mix| {
        checkpoint_often(mix, 240);
        mix.tuning.replica.keep_log_for = Duration::from_secs(1);
    };
    let play = |script: &mut AttackScript| {
        let (leader, laggard) = leave_a_follower_behind(script, 50);
        script.link_only(&[(leader, laggard)]);
        for _second in 0..60 {
            script.world.feed_all(script.server(laggard), || SimInput::DiskLow(100_000));
            script.wait(Duration::from_secs(1));
        }
        assert!(script.has_reached("snapshot: did not fit on the disk"));
        assert!(script.has_reached("snapshot: replaced a state"), "the snapshot began again and again");
    };
    (0..4).for_each(|seed| run_with(seed, tune, play));
}

/// A scale model of a large shard: its coins take longer than the limit to cross a link. Returns how long a claim lasts
/// when the majority needs a copy of them.
fn claim_behind_a_snapshot(seed: u64, piece_bytes: usize) -> Duration {
    let play = |script: &mut AttackScript| {
        let ([_, up_to_date, _], [validator, ..]) = (script.members(), script.outsiders::<3>());
        let (leader, _) = leave_a_follower_behind(script, 1000);
        // Records that are not yet archived would make the first piece of the checkpoint far larger than the others.
        script.wait(Duration::from_secs(5));
        (0..3).for_each(|_| _ = mint_coins(script, true, 50));
        script.wait_for("the checkpoint", |script| !is_writing_checkpoint(script, leader));
        abandon_a_claim(script, validator);
        script.world.crash(script.server(up_to_date));
        script.world.cuts.retain(|cut| cut.only.is_some());
        script.world.narrow_links = Some(NarrowLinks::new(LINK_BYTES_PER_S));
        let began = now(script);
        script.expect_within(6 * CLAIM_LIMIT, "the claim's end", |script| claims(script).is_empty());
        let took = now(script) - began;
        let left = 6 * CLAIM_LIMIT - took;
        script.expect_within(left, "the copy", |script| script.has_reached("snapshot: replaced a state"));
        took
    };
    run_with(seed, |mix| checkpoint_often(mix, piece_bytes), play)
}

/// Each piece takes 750 ms, as one of the usual size does on a link of 350 kB/s.
fn expect_late_pieces_to_arrive(seed: u64) {
    claim_behind_a_snapshot(seed, LINK_BYTES_PER_S as usize * 3 / 4);
}

fn expect_the_claim_to_end_in_time(seed: u64) {
    let took = claim_behind_a_snapshot(seed, 2_000);
    assert!(took <= CLAIM_LIMIT, "a claim outlasted its limit: {took:?}")
}

#[test]
fn a_snapshot_arrives_over_a_link_on_which_each_piece_is_late() {
    each_seed(1, expect_late_pieces_to_arrive);
}

#[test]
fn a_claim_ends_while_its_majority_waits_for_a_large_snapshot() {
    each_seed(1, expect_the_claim_to_end_in_time);
}

/// Each stops at the first seed that fails.
#[test]
fn a_claim_behind_a_snapshot_ends_on_every_seed() {
    known_bug("claim-behind-a-snapshot", "the claim's end took longer than 60s", || {
        (0..400).for_each(expect_late_pieces_to_arrive)
    });
    known_bug("claim-behind-a-snapshot", " claim", || (0..200).for_each(expect_the_claim_to_end_in_time));
}
