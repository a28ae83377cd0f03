//! Clusters of small machines, in which one node leads all the shards of its team.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_directory::{DirectoryCommand, Settings};
use tollgate_topology::NodeId;

use crate::model::{SimulatedCluster, WorkDone, genesis};

fn small_machines(nodes: usize) -> SimulatedCluster {
    SimulatedCluster::found_with_lanes(genesis(nodes, 3, 3).unwrap(), 20_000_000, 1)
}

/// The nodes that lead shards, for each set of voters.
fn leaders(model: &SimulatedCluster) -> Vec<BTreeSet<NodeId>> {
    let mut teams: BTreeMap<BTreeSet<NodeId>, BTreeSet<NodeId>> = BTreeMap::new();
    for shard in model.shards() {
        teams.entry(shard.voters().into_iter().collect()).or_default().extend(shard.route.leader);
    }
    teams.into_values().collect()
}

/// Checks that there are so many leaders, that they are spread over the zones, and that nothing moves for five minutes.
fn assert_team_leaders(model: &mut SimulatedCluster, count: usize) {
    model.settle();
    let teams = leaders(model);
    assert!(teams.iter().all(|team| team.len() == 1), "{teams:?}");
    let leaders = BTreeSet::from_iter(teams.into_iter().flatten());
    let in_zone = |zone| {
        let is_there =
            |node: &&NodeId| model.view().node(**node).unwrap().profile.zone == format!("zone-{zone}");
        leaders.iter().filter(is_there).count()
    };
    assert_eq!((leaders.len(), (0..3).map(in_zone).max()), (count, Some(count.div_ceil(3))), "{leaders:?}");
    assert_eq!(model.run(300), WorkDone::default());
}

#[test]
fn teams_are_founded_with_their_leaders_and_count_as_balanced() {
    for nodes in [9, 12, 54] {
        let mut model = small_machines(nodes);
        assert_eq!(model.work, WorkDone::default());
        assert_team_leaders(&mut model, nodes / 3);
        assert!(model.status().balance < 1.1);
    }
}

#[test]
fn few_or_large_machines_share_the_leading() {
    let five = genesis(15, 5, 5).unwrap();
    let others = [SimulatedCluster::found_with_lanes(five, 20_000_000, 1)];
    for mut model in
        [small_machines(3), small_machines(6), SimulatedCluster::new(9)].into_iter().chain(others)
    {
        assert_eq!(model.run(60), WorkDone::default());
        assert!(leaders(&model).iter().all(|team| team.len() == usize::from(model.genesis.replication)));
    }
}

#[test]
fn a_cluster_gets_team_leaders_as_it_grows_and_loses_them_as_it_shrinks() {
    let mut model = small_machines(6);
    for nodes in [9, 10, 11, 12, 24] {
        model.grow_to(nodes, 3);
        assert_team_leaders(&mut model, nodes.div_ceil(3));
    }
    for node in 7..=24 {
        model.command(DirectoryCommand::Drain(NodeId(node))).unwrap();
    }
    model.settle();
    assert!(leaders(&model).iter().all(|team| team.len() == 3));
    assert!(model.balance().0 <= 1.2);
}

#[test]
fn a_leader_is_drained_and_another_repaired() {
    let mut model = small_machines(9);
    model.grow_to(10, 3);
    model.command(DirectoryCommand::Drain(NodeId(1))).unwrap();
    assert_team_leaders(&mut model, 3);

    model.stop(5);
    model.run(70);
    model.join(crate::model::profile(11, 1)).unwrap();
    assert_team_leaders(&mut model, 3);
    assert!(model.shards().all(|shard| !shard.voters().contains(&NodeId(5))));
}

#[test]
fn a_zone_that_returns_leads_again_unless_it_is_slow() {
    let mut model = small_machines(18);
    let zone = Vec::from_iter((1..=18).step_by(3));
    zone.iter().for_each(|&node| model.stop(node));
    model.run(20);
    model.slow = zone.iter().copied().map(NodeId).collect();
    zone.iter().for_each(|&node| model.start(node));
    model.run(60);
    assert!(leaders(&model).iter().all(|team| team.len() == 1 && team.is_disjoint(&model.slow)));
    model.slow.clear();
    model.run(5);
    assert_team_leaders(&mut model, 6);
}

#[test]
fn the_planner_gathers_the_shards_of_a_large_machine_in_a_team_of_small_ones() {
    let mut model = small_machines(9);
    model.stop(2);
    model.lanes = 2;
    model.start(2);
    model.run(10);
    let on_it = model.groups.values_mut().filter(|shard| shard.voters().contains(&NodeId(2)));
    on_it.skip(1).take(5).for_each(|shard| shard.elect(Some(NodeId(2))));
    assert_eq!(model.run(10).handovers, 5);
    assert_team_leaders(&mut model, 3);
}

#[test]
fn a_node_that_is_slow_only_as_a_leader_is_tried_again_only_after_minutes() {
    let (mut model, weak, mut turns) = (small_machines(9), NodeId(1), 0);
    for _ in 0..10 {
        // It hands over, and its team remembers that for 20 s. Only its team can give its zone a leader.
        let led = model.groups.values_mut().filter(|it| it.route.leader == Some(weak) && it.share() > 0.0);
        turns += u32::from(led.map(|shard| shard.elect(Some(NodeId(2)))).count() > 0);
        model.slow = [1, 4, 7].map(NodeId).into();
        model.run(20);
        model.slow.remove(&weak);
        model.run(5);
    }
    assert_eq!(turns, 2);
}

#[test]
fn among_many_teams_one_change_of_leader_causes_no_other() {
    let mut model = small_machines(54);
    let led = model.groups.values_mut().filter(|it| it.route.leader == Some(NodeId(1)) && it.share() > 0.0);
    assert!(led.map(|shard| shard.elect(Some(NodeId(2)))).count() > 0);
    assert_eq!(model.run(60), WorkDone::default());
}

#[test]
fn the_leader_zone_leads_whenever_it_can() {
    let led_in = |model: &SimulatedCluster, zone: u32| {
        model.shards().filter(|it| it.route.leader.is_some_and(|it| (it.0 - 1) % 3 == zone)).count()
    };
    for (nodes, lanes) in [(18, 1), (6, 2)] {
        let mut genesis = genesis(nodes, 3, 3).unwrap();
        genesis.settings.leader_zone = Some("zone-1".into());
        let mut model = SimulatedCluster::found_with_lanes(genesis, 20_000_000, lanes);
        let shards = model.shards().count();
        assert_eq!((led_in(&model, 1), model.work), (shards, WorkDone::default()));

        let settings = Settings { leader_zone: Some("zone-0".into()), ..model.view().settings.clone() };
        model.command(DirectoryCommand::Configure(settings)).unwrap();
        model.run(10);
        assert_eq!((led_in(&model, 0), model.run(120)), (shards, WorkDone::default()));
        assert!(model.status().balance < 1.1);

        let zone = Vec::from_iter((1..=nodes as u32).step_by(3));
        zone.iter().for_each(|&node| model.stop(node));
        model.run(20);
        assert_eq!((led_in(&model, 1) + led_in(&model, 2), model.run(120)), (shards, WorkDone::default()));
        zone.iter().for_each(|&node| model.start(node));
        model.run(15);
        assert_eq!(led_in(&model, 0), shards);

        model.grow_to(nodes + 6, 3);
        model.settle();
        assert_eq!((led_in(&model, 0), model.run(120)), (model.shards().count(), WorkDone::default()));
    }
}

#[test]
fn no_team_is_handed_over_while_a_zone_is_lost() {
    let mut model = small_machines(54);
    (1..=54).step_by(3).for_each(|node| model.stop(node));
    for shard in model.groups.values_mut() {
        shard.elect(shard.voters().into_iter().find(|it| it.0 % 3 == 2));
    }
    assert_eq!(model.run(120), WorkDone::default());
}
