//! Nodes that die, and nodes that only seem to.

use tollgate_directory::{Alarm, AlarmKind, DirectoryCommand, NodeLifecycle, NodeState, RosterReport};
use tollgate_topology::NodeId;

use crate::{
    growing::assert_even_and_still,
    model::{SimulatedCluster, SimulatedShard, WorkDone, profile},
};

fn alarms(model: &mut SimulatedCluster) -> Vec<AlarmKind> {
    let mut kinds: Vec<AlarmKind> = model.status().alarms.iter().map(|alarm| alarm.kind).collect();
    kinds.dedup();
    kinds
}

/// Runs for a while, during which no replica may be dropped or copied and no shard split.
fn assert_patient(model: &mut SimulatedCluster, seconds: u64) {
    let work = model.run(seconds);
    assert_eq!((work.drops, work.copies, work.splits), (0, 0, 0));
}

#[test]
fn a_dead_node_is_rebuilt_elsewhere_and_used_again_if_it_returns() {
    let mut model = SimulatedCluster::new(12);
    model.stop(5);
    assert_patient(&mut model, 55);
    assert_eq!(alarms(&mut model), [AlarmKind::NodeDown, AlarmKind::UnderReplicated]);

    let work = model.run(40);
    assert_eq!((work.drops, work.copies), (0, 6));
    assert_eq!(alarms(&mut model), [AlarmKind::NodeDown]);
    assert_even_and_still(&mut model);

    model.start(5);
    model.run(60);
    let node = &model.status().nodes[4];
    assert_eq!((node.state, node.partners), (NodeState::Active, 2));
    assert_even_and_still(&mut model);
}

#[test]
fn a_repair_gives_no_replica_to_a_node_whose_disk_is_nearly_full() {
    let mut model = SimulatedCluster::new(12);
    let full = NodeId(8);
    let held = |model: &SimulatedCluster| model.shards().filter(|it| it.voters().contains(&full)).count();
    let before = held(&model);
    model.full_disks.insert(full);
    model.stop(5);
    assert!(model.run(120).copies >= 6);
    assert!(held(&model) <= before, "it has gone from {before} replicas to {}", held(&model));
}

#[test]
fn a_short_absence_moves_only_leaders() {
    let mut model = SimulatedCluster::new(12);
    model.stop(5);
    assert_patient(&mut model, 45);
    model.start(5);
    assert_patient(&mut model, 120);
    assert_even_and_still(&mut model);
}

#[test]
fn a_lost_zone_is_waited_for_even_as_it_comes_back_one_by_one() {
    let mut model = SimulatedCluster::new(12);
    let zone = [1, 4, 7, 10];
    zone.into_iter().for_each(|node| model.stop(node));
    assert_patient(&mut model, 600);
    for node in zone {
        model.start(node);
        assert_patient(&mut model, 15);
    }
    assert_even_and_still(&mut model);
}

#[test]
fn a_shard_that_grows_hot_while_a_zone_is_lost_is_split_only_afterwards() {
    let mut model = SimulatedCluster::new(12);
    let zone = [1, 4, 7, 10];
    zone.into_iter().for_each(|node| model.stop(node));
    model.hot_slots.extend((0..8).map(|it| (300 * it, 2_000.0)));
    assert_patient(&mut model, 120);
    zone.into_iter().for_each(|node| model.start(node));
    assert!(model.run(30).splits > 0);
}

#[test]
fn while_a_node_is_lost_only_a_shard_that_is_far_too_large_is_split_and_none_while_a_zone_is() {
    assert_splits_without(SimulatedCluster::new(3), &[2], 1);
    assert_splits_without(SimulatedCluster::new(12), &[2, 5, 8, 11], 0);
}

fn assert_splits_without(mut model: SimulatedCluster, lost: &[u32], splits: u32) {
    lost.iter().for_each(|&node| model.stop(node));
    assert_patient(&mut model, 10);
    let mut groups = model.groups.values_mut();
    for coins in [4_100_000, 5_000_000] {
        groups.next().unwrap().coins = coins;
    }
    assert_eq!(model.run(10).splits, splits);
    lost.iter().for_each(|&node| model.start(node));
    model.run(30);
    assert!(model.shards().all(|shard| shard.coins <= 4_000_000));
}

#[test]
fn a_new_leader_gives_every_node_its_whole_grace_period() {
    let mut model = SimulatedCluster::new(12);
    model.stop(5);
    assert_patient(&mut model, 50);
    model.stop(1);
    assert_patient(&mut model, 2);
    model.start(1);
    assert_patient(&mut model, 50);
    let work = model.run(30);
    assert_eq!((work.drops, work.copies), (0, 6));
}

#[test]
fn with_nowhere_to_rebuild_nothing_is_dropped_until_a_node_joins() {
    let mut model = SimulatedCluster::new(3);
    model.stop(2);
    assert_patient(&mut model, 300);
    model.join(profile(4, 1)).unwrap();
    model.settle();
    assert_eq!((model.work.drops, model.work.copies), (0, 13));
    assert_even_and_still(&mut model);
}

#[test]
fn a_shard_that_is_short_of_a_voter_gets_one_during_an_outage() {
    let mut model = SimulatedCluster::new(15);
    for node in [1, 4, 7, 10] {
        model.stop(node);
    }
    assert_patient(&mut model, 120);
    model.remove(1).unwrap();
    model.run(120);
    assert!(model.shards().all(|it| it.voters().len() == 3 && !it.voters().contains(&NodeId(1))));
}

#[test]
fn a_node_that_returns_empty_replaces_itself_at_once() {
    let mut model = SimulatedCluster::new(6);
    model.stop(1);
    assert_eq!(model.join(profile(1, 0)), Ok(NodeId(7)));
    assert!(model.settle() < 45);
    assert_eq!(model.view().node(NodeId(1)).unwrap().lifecycle, NodeLifecycle::Replaced);
    assert_eq!((model.work.drops, model.work.copies), (0, 13));
    assert_eq!(alarms(&mut model), []);
    assert_even_and_still(&mut model);
}

#[test]
fn a_zone_whose_nodes_are_all_removed_is_rebuilt_in_the_others() {
    let mut model = SimulatedCluster::new(6);
    [3, 6].into_iter().for_each(|node| model.stop(node));
    model.run(5);
    for node in [3, 6] {
        model.remove(node).unwrap();
    }
    model.settle();
    assert_eq!(alarms(&mut model), []);
    assert_even_and_still(&mut model);
}

#[test]
fn a_node_that_dies_while_it_receives_is_planned_around() {
    let mut model = SimulatedCluster::new(3);
    model.grow_to(9, 3);
    model.run(8);
    model.stop(5);
    model.run(70);
    model.settle();
    assert_eq!(alarms(&mut model), [AlarmKind::NodeDown]);
    assert_even_and_still(&mut model);
}

#[test]
fn a_spare_node_replaces_a_dead_one() {
    let mut model = SimulatedCluster::new(16);
    assert_eq!(model.status().nodes[15].replicas, 0);
    model.stop(4);
    let work = model.run(100);
    assert_eq!((work.copies, model.status().nodes[15].replicas), (6, 6));
    assert_even_and_still(&mut model);
}

#[test]
fn a_move_that_waits_for_a_dead_voter_replaces_that_one_instead() {
    let mut model = SimulatedCluster::new(6);
    model.grow_to(12, 3);
    while !model.shards().any(|shard| shard.route.membership.leaving.is_some()) {
        model.run(1);
    }
    let membership =
        &model.shards().find(|shard| shard.route.membership.is_moving()).unwrap().route.membership;
    let staying = membership.voters().find(|&voter| Some(voter) != membership.leaving).unwrap();
    model.stop(staying.node.0);
    model.run(70);
    model.settle();
    assert_eq!(model.work.drops, 0);
    assert_even_and_still(&mut model);
}

#[test]
fn what_a_slow_node_has_handed_over_is_left_alone_until_it_has_recovered() {
    let (mut model, slow) = (SimulatedCluster::new(48), NodeId(5));
    let led =
        |model: &SimulatedCluster| model.shards().filter(|shard| shard.route.leader == Some(slow)).count();
    let usual = led(&model);
    model.slow.insert(slow);
    for shard in model.groups.values_mut().filter(|shard| shard.route.leader == Some(slow)) {
        shard.elect(shard.voters().into_iter().find(|&node| node != slow));
    }
    assert_eq!(model.run(120), WorkDone::default());
    assert_eq!(led(&model), 0);

    model.slow.clear();
    assert_patient(&mut model, 20);
    assert_eq!(led(&model), usual);
    assert_even_and_still(&mut model);
}

#[test]
fn a_short_group_is_repaired_before_it_is_handed_over() {
    // Two of the zones have one node each, so the voters there stay, and could take over at once.
    let mut model = SimulatedCluster::new(4);
    model.run(10);
    let leader = NodeId(4);
    model.command(DirectoryCommand::Drain(leader)).unwrap();
    // Its shards each lose a voter before the planner's first orders arrive, which voids those orders.
    let led = Vec::from_iter(model.groups.values_mut().filter(|it| it.route.leader == Some(leader)));
    assert!(!led.is_empty());
    for shard in led {
        let members = &mut shard.route.membership;
        members.members.retain(|it| it.id.node != NodeId(2));
        members.version += 1;
    }
    model.settle();
    assert!(model.shards().all(|it| it.voters().len() == 3 && !it.voters().contains(&leader)));
    assert_eq!(model.work.short_handovers, 0);
}

#[test]
fn a_replaced_disk_counts_as_gone_at_once() {
    let mut model = SimulatedCluster::new(6);
    model.stop(4);
    model.join(profile(4, 0)).unwrap();
    let status = model.status();
    assert!(!status.nodes[3].up);
    assert!(status.alarms.iter().any(|alarm| alarm.kind == AlarmKind::UnderReplicated));
}

#[test]
fn nobody_is_told_to_start_a_node_whose_disk_is_gone() {
    let mut model = SimulatedCluster::new(6);
    model.stop(4);
    model.rejoining.insert(NodeId(5));
    model.run(6);
    model.join(profile(4, 0)).unwrap();
    let advice = model.status().alarms.remove(0).message;
    assert!(!advice.contains("Start"), "{advice}");
}

#[test]
fn a_dead_machine_that_has_had_two_node_ids_is_no_outage() {
    let mut model = SimulatedCluster::new(6);
    let lifecycles =
        |model: &SimulatedCluster| [4, 7].map(|node| model.view().node(NodeId(node)).unwrap().lifecycle);
    model.stop(4);
    assert_eq!(model.join(profile(4, 0)), Ok(NodeId(7)));
    model.settle();
    // The machine runs on its first disk again for a moment, and then dies. A partner is restarting meanwhile, so the
    // second disk cannot be given up.
    let holds_7 = |shard: &&SimulatedShard| shard.voters().contains(&NodeId(7));
    let partner = model.shards().find(holds_7).unwrap().voters().into_iter().find(|&it| it != NodeId(7));
    model.catching_up.extend(partner);
    model.stop(7);
    model.start(4);
    model.run(10);
    assert_eq!(lifecycles(&model), [NodeLifecycle::Active; 2]);
    model.stop(4);
    model.run(5);
    model.catching_up.clear();

    model.run(65);
    assert_eq!(lifecycles(&model), [NodeLifecycle::GivenUp; 2]);
    model.settle();
    assert_eq!(alarms(&mut model), [AlarmKind::NodeDown]);
}

#[test]
fn shards_that_refuse_their_repairs_hold_up_no_other() {
    let mut model = SimulatedCluster::new(6);
    let needs_repair = |shard: &SimulatedShard| shard.voters().contains(&NodeId(5));
    model.groups.values_mut().rev().filter(|it| needs_repair(it)).skip(1).for_each(|it| it.is_stuck = true);
    model.stop(5);
    model.run(120);
    assert!(model.groups.values().all(|it| needs_repair(it) == it.is_stuck));
}

#[test]
fn witnesses_are_not_blamed_for_a_follower_that_is_cut_from_leaders_which_commit() {
    let mut model = SimulatedCluster::new(3);
    let follower = NodeId(2);
    let [first, second] = [0, 1].map(|it| model.shards().nth(it).unwrap().route.group);
    let set_marked = |model: &mut SimulatedCluster, group, is_marked| {
        let roster = RosterReport { number: 0, witnesses: Default::default(), is_marked };
        model.groups.get_mut(&group).unwrap().roster = Some(roster);
    };
    let groups = Vec::from_iter(model.groups.keys().copied());
    groups.into_iter().for_each(|group| set_marked(&mut model, group, true));
    let (kind, message) = (AlarmKind::AwaitingWitnesses, String::new());
    model.raised.push(Alarm { kind, node: Some(follower), group: Some(first), message });
    let is_raised = |model: &mut SimulatedCluster| {
        model.run(2);
        alarms(model).contains(&kind)
    };
    assert!(is_raised(&mut model), "a node that has a leader may still lack its witnesses");

    model.cut_off.insert(follower);
    assert!(!is_raised(&mut model));
    set_marked(&mut model, second, false);
    assert!(is_raised(&mut model), "the alarm names only the first group that waits");
}
