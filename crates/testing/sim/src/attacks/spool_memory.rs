//! The bound on the memory of a lane's spools.

use std::time::Duration;

use tollgate_ledger::SpoolLimits;
use tollgate_topology::GroupId;

use super::Attack;
use super::script::{AttackScript, SHARD};
use crate::mix::Mix;
use crate::world::World;

const PAGE_BYTES: u64 = 200;
const LANE_BYTES: u64 = 4_000;

#[test]
fn the_spools_of_a_lane_share_its_memory() {
    let mut world = World::new(0, |rng| {
        let mut mix = Mix { zones: 3, ..Attack::SlowRivals.mix(rng) };
        mix.settings.replicas_per_node = Some(3);
        let ledger = &mut mix.tuning.ledger;
        ledger.spool = SpoolLimits { page_bytes: PAGE_BYTES, memory_bytes: LANE_BYTES };
        (ledger.upload.interval, ledger.upload.due_at_bytes) = (Duration::from_secs(1 << 20), 1 << 30);
        mix.tuning.replica.min_checkpoint_log_bytes = 1 << 30;
        mix.tuning.spools_bytes = Some(LANE_BYTES);
        mix
    });
    let mut script = AttackScript::set(&mut world);
    let node = script.world.nodes()[0];
    let groups = script.world.raft_checker.groups.iter().filter(|it| it.1.membership.on(node).is_some());
    let shards = Vec::from_iter(groups.map(|it| *it.0).filter(|&it| it != GroupId::DIRECTORY));
    for _ in 0..50 {
        shards.iter().for_each(|&shard| _ = script.pay_on(shard, node));
    }

    let expect_within_bound = |script: &AttackScript| {
        let lanes = script.world.servers[script.server(node)].process.as_ref().unwrap().threads.len() as u64;
        let spools =
            Vec::from_iter(script.world.replicas().filter(|it| it.0 == node).map(|it| it.1.shard.spool));
        assert!(
            shards.len() as u64 > lanes
                && spools.iter().map(|it| it.size_bytes).sum::<u64>() > 3 * LANE_BYTES
        );
        let in_memory: u64 = spools.iter().map(|it| it.memory_bytes).sum();
        let open_pages = shards.len() as u64 * PAGE_BYTES;
        assert!(in_memory <= lanes * LANE_BYTES + open_pages, "{in_memory} bytes are in memory");
    };
    expect_within_bound(&script);

    // A start replays the logs before its first tick.
    let server = script.server(node);
    script.world.crash(server);
    script.world.start(server);
    expect_within_bound(&script);
}

/// The pages on a node's disk, or on their way there, just after a start. All its payments are archived.
fn pages_after_a_start(spools_bytes: Option<u64>, later_entries: u64) -> usize {
    let mut world = World::new(0, |rng| {
        let mut mix = Mix { zones: 3, ..Attack::SlowRivals.mix(rng) };
        mix.tuning.ledger.spool = SpoolLimits { page_bytes: PAGE_BYTES, memory_bytes: LANE_BYTES };
        mix.tuning.ledger.upload.interval = Duration::from_millis(200);
        (mix.tuning.replica.min_checkpoint_log_bytes, mix.tuning.replica.max_horizon_lag_s) =
            (1 << 30, u32::MAX);
        mix.tuning.spools_bytes = spools_bytes;
        mix
    });
    let mut script = AttackScript::set(&mut world);
    let [node, ..] = script.members::<3>();
    for _ in 0..10 {
        script.pay_on(SHARD, node);
        script.wait(Duration::from_secs(1));
    }
    // The disk learns of a commit only with the next entry.
    let trimmed = script.applied(SHARD);
    script.wait_for("another entry", |script| script.applied(SHARD) >= trimmed + later_entries);
    let server = script.server(node);
    script.world.crash(server);
    script.world.start(server);
    let drive = script.world.servers[server].drive.borrow();
    (0..10).filter_map(|number| drive.page(SHARD, number)).count()
}

#[test]
fn a_start_writes_no_page_that_is_archived() {
    assert_eq!(pages_after_a_start(None, 0), 0);
    assert!(pages_after_a_start(Some(LANE_BYTES), 0) <= 1, "only the last page may not be known as archived");
    assert_eq!(pages_after_a_start(Some(LANE_BYTES), 1), 0);
}
