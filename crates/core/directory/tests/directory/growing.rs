//! Growing, shrinking and splitting.

use std::collections::BTreeSet;

use tollgate_directory::{DirectoryCommand, NodeState, Settings};
use tollgate_topology::{GroupId, NodeId};

use crate::model::{SimulatedCluster, WorkDone, genesis};

/// Checks that the cluster is balanced and fully replicated, and that noisy load then moves nothing for five minutes.
pub fn assert_even_and_still(model: &mut SimulatedCluster) {
    let (status, (busiest, _)) = (model.status(), model.balance());
    assert!(busiest <= 1.2, "the busiest node has {busiest} times the mean load");
    let zone = |node: &NodeId| &model.view().node(*node).unwrap().profile.zone;
    let zones: BTreeSet<&String> = status.zones.iter().map(|zone| &zone.name).collect();
    for voters in model.groups.values().map(|shard| shard.voters()) {
        assert_eq!(voters.len(), usize::from(status.replication));
        assert_eq!(voters.iter().map(zone).collect::<BTreeSet<_>>().len(), voters.len().min(zones.len()));
    }
    assert!(model.most_receiving <= 2);
    assert_eq!(model.run(300), WorkDone::default());
}

fn most_partners(model: &mut SimulatedCluster) -> u32 {
    model.status().nodes.iter().map(|node| node.partners).max().unwrap()
}

#[test]
fn three_nodes_grow_to_twelve() {
    let mut model = SimulatedCluster::new(3);
    model.grow_to(12, 3);
    assert!(model.settle() < 60);
    // The twelve shards were halved. Eighteen halves went to the three new teams, and no copy was wasted.
    assert_eq!((model.work.splits, model.work.copies), (12, 18 * 3));
    assert_eq!(most_partners(&mut model), 2);
    assert!(model.balance().1 <= 1.2, "lanes are even too");
    assert_even_and_still(&mut model);
}

#[test]
fn growing_raises_no_alarm() {
    let mut model = SimulatedCluster::new(3);
    model.grow_to(6, 3);
    while !model.status().settled {
        assert_eq!(model.status().alarms, []);
    }
}

#[test]
fn six_nodes_grow_to_twenty_four_over_a_bad_network() {
    let mut model = SimulatedCluster::new(6);
    model.unreliability = 0.05;
    model.grow_to(24, 3);
    assert!(model.settle() < 120);
    model.unreliability = 0.0;
    model.run(10);
    assert_eq!(most_partners(&mut model), 2);
    assert_even_and_still(&mut model);
}

#[test]
fn a_cluster_is_even_at_every_size_on_its_way_up() {
    for (zones, replication, start) in [(3, 3, 3), (1, 3, 3), (4, 3, 4), (3, 5, 6), (1, 1, 1)] {
        let mut model = SimulatedCluster::found(genesis(start, zones, replication).unwrap(), 2_000_000);
        for nodes in start + 1..=16 {
            model.grow_to(nodes, zones);
            model.settle();
            let (busiest, _) = model.balance();
            // Each zone holds a whole copy, so the only node in its zone can be no idler than this.
            let floor =
                if (zones, replication) == (3, 3) { nodes as f64 / (4 * (nodes / 3)) as f64 } else { 0.0 };
            assert!(
                busiest <= floor.max(1.2) + 1e-3,
                "{nodes} nodes in {zones} zones, {replication} replicas: {busiest}"
            );
        }
        assert_even_and_still(&mut model);
    }
}

#[test]
fn a_new_directory_leader_finishes_the_growth() {
    let mut model = SimulatedCluster::new(3);
    model.grow_to(12, 3);
    model.run(12);
    assert!(!model.status().moves.is_empty());
    let leader = model.groups[&GroupId::DIRECTORY].route.leader.unwrap();
    model.stop(leader.0);
    model.run(5);
    model.start(leader.0);
    model.settle();
    assert_eq!(most_partners(&mut model), 2);
    assert_even_and_still(&mut model);
}

#[test]
fn twelve_nodes_shrink_to_six_and_the_directory_moves_too() {
    let mut model = SimulatedCluster::new(12);
    let leavers = [1, 2, 3, 4, 8, 12];
    for node in leavers {
        model.command(DirectoryCommand::Drain(NodeId(node))).unwrap();
    }
    assert!(model.settle() < 60);
    for node in model.status().nodes {
        assert_eq!(node.state == NodeState::Drained, leavers.contains(&node.id.0));
    }
    leavers.into_iter().for_each(|node| model.stop(node));
    assert_eq!(most_partners(&mut model), 2);
    assert_even_and_still(&mut model);
    assert_eq!(model.status().alarms, []);
}

#[test]
fn a_paused_balancer_still_drains() {
    let mut model = SimulatedCluster::new(3);
    model
        .command(DirectoryCommand::Configure(Settings {
            balancing: false,
            split_coins: 4_000_000,
            ..Settings::default()
        }))
        .unwrap();
    model.grow_to(6, 3);
    assert_eq!(model.run(60), WorkDone::default());
    model.command(DirectoryCommand::Drain(NodeId(2))).unwrap();
    model.settle();
    assert_eq!(model.status().nodes[1].state, NodeState::Drained);
    assert_eq!(model.work.copies, 12 + 1);
}

#[test]
fn a_small_node_takes_only_what_fits() {
    let mut model = SimulatedCluster::new(3);
    model.memory_limits.insert(NodeId(4), 500_000_000);
    model.grow_to(6, 3);
    model.settle();
    let used = |model: &mut SimulatedCluster| model.status().nodes[3].memory.used_bytes;
    assert!((1..=350_000_000).contains(&used(&mut model)));

    // The ledger grows by half, and the small node sheds what it can no longer hold.
    model.groups.values_mut().for_each(|shard| shard.coins += shard.coins / 2);
    model.run(60);
    assert!((1..=400_000_000).contains(&used(&mut model)));
    assert_eq!(model.run(300), WorkDone::default());
}

/// Each of a team's shards costs an entry in every beat.
#[test]
fn the_full_ledger_leaves_a_team_few_shards_with_the_default_settings() {
    let mut genesis = genesis(108, 3, 3).unwrap();
    genesis.settings = Settings::default();
    let model = SimulatedCluster::found(genesis, 4_000_000_000);
    assert_eq!(model.shards().count(), 36 * 6);
}

#[test]
fn large_shards_split_between_slots_and_then_inside_one() {
    let mut model = SimulatedCluster::found(genesis(3, 3, 3).unwrap(), 200_000_000);
    assert!(model.shards().all(|shard| shard.coins <= 4_000_000 && shard.route.range.first & 0xffff == 0));

    // The first slot gathers coins again and again, as if by a great many chains.
    for _ in 0..11 {
        model.groups.values_mut().next().unwrap().coins = 5_000_000;
        model.run(5);
    }
    assert!(model.shards().next().unwrap().route.range.last < 0xffff);
}

#[test]
fn a_burst_on_one_slot_moves_nothing() {
    let mut model = SimulatedCluster::new(6);
    for slot in [100, 40_000, 7] {
        model.hot_slots = [(slot, 50_000.0)].into();
        assert_eq!(model.run(30), WorkDone::default());
        model.hot_slots.clear();
        assert_eq!(model.run(60), WorkDone::default());
    }
}

#[test]
fn a_slot_that_stays_hot_is_relieved_without_endless_moves() {
    let mut model = SimulatedCluster::new(6);
    model.hot_slots.insert(100, 20_000.0);
    assert!(model.balance().0 > 1.5);
    assert!(model.run(300).splits <= 2);
    assert!(model.balance().0 < 1.25);
    assert_eq!(model.run(300), WorkDone::default());
}

#[test]
fn two_hot_slots_in_one_shard_are_split_apart() {
    let mut model = SimulatedCluster::new(6);
    model.hot_slots = [(100, 30_000.0), (2000, 30_000.0)].into();
    model.run(400);
    let holders = |slot: u32| {
        let voters =
            model.shards().find(|shard| shard.route.range.contains_prefix(slot << 16)).unwrap().voters();
        BTreeSet::from_iter(voters)
    };
    assert!(holders(100).is_disjoint(&holders(2000)));
    assert_eq!(model.run(300), WorkDone::default());
}

#[test]
fn splits_end_before_a_node_has_more_replicas_than_it_can_run() {
    let mut model = SimulatedCluster::new(3);
    let settings = tollgate_directory::Settings { split_coins: 1, ..Default::default() };
    model.command(tollgate_directory::DirectoryCommand::Configure(settings)).unwrap();
    while model.run(10).splits > 0 {
        assert!(model.groups.len() <= 2048, "each node has {} replicas", model.groups.len());
    }
    assert_eq!(model.groups.len(), 2048);
}

#[test]
fn a_slot_that_has_all_the_load_is_cut_and_shared_out() {
    for nodes in [6, 12, 54] {
        let mut model = SimulatedCluster::new(nodes);
        (model.load, model.busy_slot) = (0.0, Some((100, 100_000.0)));
        let splits = model.run(600).splits;
        assert!(model.balance().0 < 1.5, "{nodes} nodes: {:?} after {splits} splits", model.balance());
        assert!(splits <= 2 * nodes as u32, "{splits} splits");
        assert_eq!(model.run(300), WorkDone::default());
    }
}

#[test]
fn the_full_ledger_grows_by_half_and_is_drained_again_within_a_quarter_of_an_hour_each() {
    let genesis =
        tollgate_directory::Genesis { settings: Settings::default(), ..genesis(108, 3, 3).unwrap() };
    // The model's coins take 100 bytes, and real ones 32. A move waits for a checkpoint, and another before it.
    let mut model = SimulatedCluster::found_with_lanes(genesis, 4_000_000_000 / 100 * 32, 1);
    let settings =
        Settings { split_coins: Settings::default().split_coins / 100 * 32, ..Settings::default() };
    model.command(DirectoryCommand::Configure(settings)).unwrap();
    model.run(5);
    model.settle();
    model.groups.values_mut().for_each(|it| it.wait_for_checkpoint_s = 40);
    model.memory_limits = (1..=162).map(|it| (NodeId(it), 8 << 30)).collect();
    model.work = WorkDone::default();
    model.grow_to(162, 3);
    let (growth_s, grown) = (model.settle(), model.work);
    let began = model.now;
    (109..=162).for_each(|node| _ = model.command(DirectoryCommand::Drain(NodeId(node))).unwrap());
    model.settle();
    let drain_s = (model.now - began).as_secs();
    println!("grown in {growth_s} s by {grown:?}, and drained in {drain_s} s; {:?} in all", model.work);
    assert!(growth_s < 900 && drain_s < 900);
}
