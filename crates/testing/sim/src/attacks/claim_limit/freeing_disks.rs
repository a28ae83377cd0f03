//! A disk that is below its reserve must free what it no longer needs, though its shards refuse payments and so log next to nothing.

use std::time::Duration;

use tollgate_ledger::SpoolLimits;
use tollgate_topology::NodeId;

use super::run_with;
use crate::attacks::script::{AttackScript, SHARD};
use crate::mix::Mix;
use crate::server::SimInput;

const FREED_WITHIN: Duration = Duration::from_secs(3);

fn checkpoint_seldom(mix: &mut Mix) {
    let tuning = &mut mix.tuning.replica;
    (tuning.min_checkpoint_log_bytes, tuning.max_horizon_lag_s) = (1 << 30, u32::MAX);
    (tuning.keep_log_for, tuning.checkpoint_bytes_per_s) = (Duration::from_secs(3600), 32 << 20);
    mix.tuning.ledger.spool = SpoolLimits { page_bytes: 200, memory_bytes: 400 };
    mix.tuning.ledger.upload.interval = Duration::from_millis(500);
}

fn pages(script: &AttackScript, node: NodeId) -> usize {
    script.world.servers[script.server(node)].drive.borrow().paged().filter(|&it| it == SHARD).count()
}

fn entries(script: &AttackScript, node: NodeId) -> usize {
    script.world.servers[script.server(node)].drive.borrow().logged_entries(SHARD)
}

fn checkpoint(script: &AttackScript, node: NodeId) -> Option<u64> {
    let image = script.world.servers[script.server(node)].drive.borrow().backup();
    image.headers().find(|it| it.0 == SHARD).map(|it| it.1.position.index)
}

fn fill_disk(script: &mut AttackScript, node: NodeId) {
    script.world.feed_all(script.server(node), || SimInput::DiskLow(u64::MAX));
}

#[test]
fn the_pages_of_an_outage_are_freed_once_they_are_archived() {
    let play = |script: &mut AttackScript| {
        let members @ [leader, ..] = script.members::<3>();
        script.world.archive.down_until = Duration::MAX;
        (0..40).for_each(|_| _ = script.pay(leader));
        members.into_iter().for_each(|node| fill_disk(script, node));
        script.wait(FREED_WITHIN);
        assert!(members.iter().all(|&node| pages(script, node) > 5), "the script needs spools on disk");

        script.world.archive.down_until = Duration::ZERO;
        script.wait_for("the archive", |script| {
            script.world.replicas().all(|(_, it)| it.status.group != SHARD || it.shard.spool.records == 0)
        });
        script.expect_within(FREED_WITHIN, "freeing the pages", |script| {
            members.iter().all(|&node| pages(script, node) == 0)
        });

        script.wait(FREED_WITHIN);
        let last = checkpoint(script, leader);
        script.wait(FREED_WITHIN);
        assert_eq!(checkpoint(script, leader), last, "it goes on with checkpoints that free nothing");
    };
    (0..4).for_each(|seed| run_with(seed, checkpoint_seldom, play));
}

#[test]
fn payments_that_wait_in_memory_are_not_written_to_a_full_disk() {
    let tune = |mix: &mut Mix| {
        checkpoint_seldom(mix);
        mix.tuning.ledger.spool.memory_bytes = 1 << 30;
    };
    let play = |script: &mut AttackScript| {
        let members @ [leader, ..] = script.members::<3>();
        script.world.archive.down_until = Duration::MAX;
        // A log of this length is worth a checkpoint by itself.
        while entries(script, leader) < 2100 {
            script.pay(leader);
        }
        let first = members.map(|node| checkpoint(script, node));
        let written = members.map(|node| pages(script, node));
        members.into_iter().for_each(|node| fill_disk(script, node));
        script.wait(FREED_WITHIN);
        assert_eq!(members.map(|node| pages(script, node)), written, "it has filled its disk further");

        script.world.archive.down_until = Duration::ZERO;
        script.wait_for("the checkpoints that free the logs", |script| {
            members.iter().zip(first).all(|(&node, first)| checkpoint(script, node) != first)
        });
    };
    (0..2).for_each(|seed| run_with(seed, tune, play));
}

#[test]
fn the_log_that_was_kept_for_a_dead_member_is_freed() {
    let tune = |mix: &mut Mix| {
        checkpoint_seldom(mix);
        let tuning = &mut mix.tuning.replica;
        (tuning.min_checkpoint_log_bytes, tuning.log_to_state_ratio) = (100_000, 0.1);
    };
    let play = |script: &mut AttackScript| {
        let [leader, other, dead] = script.members();
        script.crash(dead);
        for node in [leader, other] {
            let first = checkpoint(script, node);
            while checkpoint(script, node) == first || entries(script, node) < 300 {
                script.pay(leader);
            }
        }
        let kept = [leader, other].map(|node| (node, entries(script, node)));
        kept.into_iter().for_each(|(node, _)| fill_disk(script, node));
        script.expect_within(FREED_WITHIN, "freeing the logs", |script| {
            kept.iter().all(|&(node, before)| entries(script, node) < before / 2)
        });

        for (node, _) in kept {
            script.world.feed_all(script.server(node), || SimInput::DiskFull(false));
        }
        script.restart(dead);
        script.link_only(&[(leader, dead)]);
        script.pay(leader);
    };
    (0..4).for_each(|seed| run_with(seed, tune, play));
}
