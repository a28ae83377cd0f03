//! A shard's majority includes a follower that is too far behind for the log.

use std::time::Duration;

use tollgate_known_bug::known_bug;
use tollgate_topology::NodeId;

use super::{TURN, abandon_a_claim, expect_claims_to_end, run_with};
use crate::attacks::resolver::mint_coins;
use crate::attacks::script::{AttackScript, SHARD};
use crate::mix::Mix;
use crate::network::NarrowLinks;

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
        script.pay(leader);
        assert!(script.has_reached("snapshot: replaced a state"), "the follower must have needed a snapshot");
        assert!(!script.has_reached("snapshot: abandoned"), "the snapshot had to begin again");
    };
    (0..8).for_each(|seed| run_with(seed, tune, play));
}

/// A scale model of a large shard: its coins take longer than the limit to cross a link.
#[test]
fn a_claim_ends_while_its_majority_waits_for_a_large_snapshot() {
    let play = |script: &mut AttackScript| {
        let ([_, up_to_date, _], [validator, ..]) = (script.members(), script.outsiders::<3>());
        leave_a_follower_behind(script, 1000);
        abandon_a_claim(script, validator);
        script.world.crash(script.server(up_to_date));
        script.world.cuts.retain(|cut| cut.only.is_some());
        script.world.narrow_links = Some(NarrowLinks::new(40_000));
        expect_claims_to_end(script, |_| {});
    };
    known_bug("claims-wait-for-a-snapshot", "a claim outlasted its limit", || {
        run_with(0, |mix| checkpoint_often(mix, 2_000), play)
    });
}
