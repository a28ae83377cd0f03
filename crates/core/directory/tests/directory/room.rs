//! Nodes that are short of memory or disk, and moves that get nowhere.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tollgate_directory::{AlarmKind, CommandError, DirectoryCommand, Genesis, RosterReport};
use tollgate_topology::NodeId;

use crate::model::{BYTES_PER_COIN, SimulatedCluster, WorkDone, genesis, profile};

const MB: u64 = 1_000_000;

fn held(model: &SimulatedCluster, node: u32) -> usize {
    model.shards().filter(|it| it.route.membership.on(NodeId(node)).is_some()).count()
}

fn alarm(model: &mut SimulatedCluster) -> Option<String> {
    model.status().alarms.into_iter().find(|it| it.kind == AlarmKind::NoRoomForRepair).map(|it| it.message)
}

/// Six nodes, and a seventh to which replicas are being copied.
fn copying_to_a_new_node(genesis: Genesis, prepare: impl FnOnce(&mut SimulatedCluster)) -> SimulatedCluster {
    let mut model = SimulatedCluster::found(genesis, 80_000_000);
    prepare(&mut model);
    model.join(profile(7, 0)).unwrap();
    while held(&model, 7) < 2 {
        model.step();
    }
    model
}

#[test]
fn a_move_to_a_disk_that_fills_is_undone_and_holds_up_no_repair() {
    let mut model = copying_to_a_new_node(genesis(6, 3, 3).unwrap(), |_| {});
    model.full_disks.insert(NodeId(7));
    model.stalling.insert(NodeId(7));
    model.run(8);
    assert_eq!(held(&model, 7), 0);
    model.stop(2);
    model.run(70);
    model.settle();
    assert_eq!((held(&model, 2), held(&model, 7)), (0, 0));
}

/// Node 2 is dead, and its first replica is being copied to the node that is returned.
fn repairing(nodes: usize) -> (SimulatedCluster, NodeId) {
    let mut model = SimulatedCluster::found(genesis(nodes, 3, 3).unwrap(), 80_000_000);
    model.stop(2);
    loop {
        model.step();
        let learner = model.shards().find_map(|it| Some(it.route.membership.learner()?.id.node));
        if let Some(node) = learner {
            return (model, node);
        }
    }
}

/// Leaves the node too little memory to be given a repair, though its guard is still far off.
fn crowd_memory(model: &mut SimulatedCluster, node: NodeId) {
    model.other_memory.insert(node, 810_000 * MB);
    model.memory_limits.insert(node, 1_000_000 * MB);
}

/// Leaves the node the disk for a shard's snapshot, and not for its next checkpoint.
fn crowd_disk(model: &mut SimulatedCluster, node: NodeId) {
    model.disk_sizes.insert(node, 1_000_000 * MB);
    let (disk, shard_bytes) = (model.usage(node).1, model.shards().next().unwrap().coins * BYTES_PER_COIN);
    model
        .disk_sizes
        .insert(node, 1_000_000 * MB - disk.free_bytes + disk.reserve_bytes + shard_bytes * 3 / 2);
}

#[test]
fn a_repair_that_just_fits_is_not_undone_by_the_reserve_that_its_own_snapshot_adds() {
    let mut genesis = genesis(6, 3, 3).unwrap();
    genesis.settings.split_coins = 40_000_000;
    // The shards hold 40 GB, and a copy takes half a minute.
    let mut model = SimulatedCluster::found(genesis, 400_000_000);
    model.do_reserves_grow = true;
    model.disk_sizes.insert(NodeId(5), (4 * 40_000 + 300) * MB);
    model.stop(2);
    assert_eq!((model.run(600).drops, held(&model, 2)), (0, 0));
}

#[test]
fn a_repair_outlasts_passing_peaks_of_memory_or_disk() {
    for crowd in [crowd_memory, crowd_disk] {
        let (mut model, node) = repairing(6);
        let mut undone = 0;
        for _ in 0..60 {
            undone += model.run(3).drops;
            crowd(&mut model, node);
            undone += model.run(1).drops;
            model.memory_limits.clear();
            model.disk_sizes.clear();
        }
        assert_eq!((undone, held(&model, 2)), (0, 0));
    }
}

#[test]
fn a_repair_whose_node_stays_short_of_room_is_undone_once_and_goes_to_another() {
    for crowd in [crowd_memory, crowd_disk] {
        let (mut model, node) = repairing(9);
        let learners = |model: &SimulatedCluster| {
            model
                .shards()
                .filter(|it| it.route.membership.learner().is_some_and(|it| it.id.node == node))
                .count()
        };
        model.stalling.insert(node);
        model.run(2);
        let begun = learners(&model);
        crowd(&mut model, node);
        assert_eq!((model.run(15).drops as usize, learners(&model)), (begun, 0));
        assert_eq!((model.run(200).drops, held(&model, 2)), (0, 0));
    }
}

#[test]
fn a_repair_is_undone_at_once_if_it_would_make_its_node_refuse_payments() {
    for is_memory in [true, false] {
        let (mut model, node) = repairing(6);
        let before = model.shards().filter(|it| it.voters().contains(&node)).count();
        let (memory, disk) = model.usage(node);
        if is_memory {
            model.memory_limits.insert(node, memory.used_bytes / 86 * 100);
        } else {
            model.disk_sizes.insert(node, 2 * memory.used_bytes + disk.reserve_bytes + 200 * MB);
        }
        model.run(3);
        assert_eq!(held(&model, node.0), before);
    }
}

#[test]
fn a_repair_that_stalls_for_no_known_reason_goes_to_another_node() {
    let mut model = SimulatedCluster::new(9);
    model.stalling.insert(NodeId(5));
    model.stop(2);
    model.run(700);
    assert!(model.shards().all(|it| !it.voters().contains(&NodeId(2))));
    model.stalling.clear();
    model.run(1200);
    assert!(model.status().settled && held(&model, 5).abs_diff(held(&model, 8)) <= 2);
}

#[test]
fn a_move_that_begins_very_late_each_time_ends_at_last() {
    let mut model = SimulatedCluster::new(3);
    model.groups.values_mut().for_each(|it| it.wait_for_checkpoint_s = 150);
    model.join(profile(4, 0)).unwrap();
    model.stop(1);
    model.run(4000);
    assert_eq!((held(&model, 1), held(&model, 4)), (0, 12));
}

#[test]
fn a_zone_that_is_lost_ends_the_copying_that_can_wait() {
    let mut model = copying_to_a_new_node(genesis(6, 3, 3).unwrap(), |it| _ = it.stalling.insert(NodeId(7)));
    [2, 5].into_iter().for_each(|node| model.stop(node));
    model.run(15);
    assert_eq!((held(&model, 7), model.run(300)), (0, WorkDone::default()));
}

#[test]
fn a_drain_is_refused_if_the_zone_lacks_the_disk() {
    let mut model = SimulatedCluster::new(6);
    let drain = |model: &mut SimulatedCluster, disk_bytes| {
        model.disk_sizes.insert(NodeId(4), disk_bytes);
        model.run(2);
        model.command(DirectoryCommand::Drain(NodeId(1)))
    };
    assert!(matches!(drain(&mut model, 3000 * MB), Err(CommandError::TooLittleDisk { .. })));
    drain(&mut model, 4200 * MB).unwrap();
    model.settle();
    assert_eq!(held(&model, 1), 0);
}

#[test]
fn a_node_sheds_by_the_memory_that_it_uses_and_by_its_disk() {
    let mut model = SimulatedCluster::new(16);
    // Their replicas take 400 MB each.
    model.memory_limits.insert(NodeId(1), 800 * MB);
    model.other_memory.insert(NodeId(1), 320 * MB);
    model.disk_sizes.insert(NodeId(2), 850 * MB);
    model.run(60);
    assert_eq!([1, 2].map(|it| held(&model, it)), [4, 5]);
    assert!(held(&model, 16) >= 2, "the spare is used");
    assert_eq!(model.run(300), WorkDone::default());
}

#[test]
fn a_zone_that_could_not_absorb_a_death_raises_the_alarm_and_then_does_not_settle() {
    let mut model = SimulatedCluster::new(9);
    let limit = |model: &mut SimulatedCluster, bytes| {
        model.memory_limits = [2, 5, 8].map(|it| (NodeId(it), bytes)).into();
        model.run(2);
    };
    // Each has 667 MB, and would have 1,000 after a repair.
    limit(&mut model, 1300 * MB);
    assert_eq!(alarm(&mut model), None);
    limit(&mut model, 1100 * MB);
    assert!(alarm(&mut model).unwrap().ends_with("of memory; add a node to zone zone-1"));

    model.stop(2);
    model.run(120);
    assert!(alarm(&mut model).unwrap().contains("node-2 have nowhere to go") && !model.status().settled);
    limit(&mut model, 1300 * MB);
    model.settle();
    assert_eq!(held(&model, 2), 0);
}

#[test]
fn a_shard_that_waits_or_lacks_a_replica_is_not_settled() {
    let mut model = SimulatedCluster::new(6);
    for is_marked in [false, true] {
        let roster = RosterReport { number: 0, witnesses: Default::default(), is_marked };
        model.groups.values_mut().next().unwrap().roster = Some(roster);
        model.run(2);
        assert_eq!(model.status().settled, is_marked);
    }
    model.stop(5);
    model.run(20);
    assert!(!model.status().settled);
}

#[test]
fn no_move_takes_a_node_beyond_its_guards_amid_random_deaths_drains_and_joins() {
    for seed in 0..12 {
        let (mut model, mut random) = (SimulatedCluster::new(12), StdRng::seed_from_u64(seed));
        for node in (1..=16).map(NodeId) {
            // A founder has 500 MB of replicas.
            let least = if node.0 <= 12 { 750 } else { 250 };
            model.memory_limits.insert(node, random.random_range(least..1600) * MB);
            model.other_memory.insert(node, random.random_range(0..100) * MB);
            model.disk_sizes.insert(node, random.random_range(least..1600) * 2 * MB);
        }
        for turn in 0..4 {
            let node = 3 * turn + random.random_range(1..=3);
            match random.random_range(0..3) {
                0 => model.stop(node),
                1 => _ = model.command(DirectoryCommand::Drain(NodeId(node))),
                _ => model.grow_to(model.view().nodes.len() + 1, 3),
            }
            for _ in 0..random.random_range(1..90) {
                model.run(1);
                for node in (1..=16).map(NodeId) {
                    let (memory, disk) = model.usage(node);
                    assert!(
                        !memory.is_full() && disk.free_bytes >= disk.reserve_bytes,
                        "seed {seed}, {node}"
                    );
                }
            }
        }
        model.run(300);
        assert_eq!(model.run(120), WorkDone::default(), "seed {seed}");
    }
}
