//! No disk is given up until every group that it held has a serving majority without it.

use tollgate_directory::{CommandError, CommandOutcome, CommandReply, DirectoryCommand, NodeLifecycle};
use tollgate_topology::{Incarnation, NodeId};

use crate::model::{SimulatedCluster, genesis, profile};

// Of six nodes, 1 to 3 hold the directory and half of the shards, and 4 to 6 the other half.

fn discard(model: &mut SimulatedCluster, node: u32) -> CommandOutcome {
    let profile = model.view().node(NodeId(node)).unwrap().profile.clone();
    model.command(DirectoryCommand::Join { profile, token: node.into(), discards: Some(NodeId(node)) })
}

fn lifecycle(model: &SimulatedCluster, node: u32) -> NodeLifecycle {
    model.view().node(NodeId(node)).unwrap().lifecycle
}

#[track_caller]
fn assert_needed(outcome: CommandOutcome) {
    let refusal = outcome.expect_err("the disk was given up").to_string();
    assert!(refusal.contains("no majority"), "{refusal}");
}

/// Node 4 runs for a while on an empty disk, as node 7, and then gets its own disk back.
fn after_a_start_without_the_disk() -> SimulatedCluster {
    let mut model = SimulatedCluster::new(6);
    model.stop(4);
    assert_eq!(model.join(profile(4, 0)), Ok(NodeId(7)));
    model.settle();
    model.stop(7);
    model.start(4);
    model.run(10);
    model.settle();
    model
}

#[test]
fn a_node_is_not_removed_after_its_partner_has_been() {
    // Larger shards take longer to rebuild.
    let mut model = SimulatedCluster::new(6);
    model.groups.values_mut().for_each(|shard| shard.coins *= 2);
    model.stop(4);
    model.run(5);
    model.remove(4).unwrap();
    model.run(4);
    model.stop(5);
    model.run(5);
    assert_needed(model.remove(5));
}

#[test]
fn the_only_replica_is_not_removed() {
    let mut model = SimulatedCluster::found(genesis(2, 1, 1).unwrap(), 1_000);
    model.stop(2);
    model.run(5);
    assert_needed(model.remove(2));
}

#[test]
fn a_refusal_names_every_shard_at_stake() {
    let mut model = SimulatedCluster::new(6);
    [4, 5].into_iter().for_each(|node| model.stop(node));
    model.run(5);
    let Err(CommandError::DataNeeded(at_stake)) = model.remove(4) else { panic!("it was not refused") };
    assert_eq!(at_stake.len(), 12);
    assert_eq!(model.view().revoked_names().count(), 0);
}

#[test]
fn a_command_that_waits_for_evidence_holds_up_no_other() {
    let mut model = SimulatedCluster::new(6);
    [4, 5].into_iter().for_each(|node| model.stop(node));
    model.run(5);
    let remove = DirectoryCommand::Remove(vec![NodeId(4)]);
    let began = model.now;
    model.agents.get_mut(&NodeId(2)).unwrap()[0].command(began, 0, remove);
    model.run(1);
    assert_eq!(model.command(DirectoryCommand::Undrain(NodeId(6))), Ok(CommandReply::Done));
    assert!((model.now - began).as_secs() < 2);
}

#[test]
fn a_partner_that_has_yet_to_rejoin_does_not_count() {
    let mut model = SimulatedCluster::new(6);
    model.stop(4);
    model.rejoining.insert(NodeId(5));
    model.run(6);
    assert_needed(model.remove(4));
    assert_needed(discard(&mut model, 4));

    model.rejoining.clear();
    model.catching_up.insert(NodeId(5));
    assert_needed(model.remove(4));

    model.catching_up.clear();
    model.remove(4).unwrap();
}

/// Such a follower keeps its term, and the leader may be serving with the very node that is to go.
#[test]
fn a_partner_that_does_not_hear_its_leader_does_not_count() {
    let mut model = SimulatedCluster::new(6);
    model.stop(4);
    let led_by_partners = model.groups.values_mut().filter(|shard| shard.voters().contains(&NodeId(4)));
    led_by_partners.for_each(|shard| shard.elect(Some(NodeId(6))));
    model.cut_off.insert(NodeId(5));
    model.run(5);
    assert_needed(model.remove(4));

    model.cut_off.clear();
    model.remove(4).unwrap();
}

#[test]
fn a_report_from_before_the_request_does_not_count() {
    let mut model = SimulatedCluster::new(6);
    model.stop(4);
    model.run(5);
    model.stop(5);
    assert_needed(model.remove(4));

    model.start(5);
    model.run(2);
    model.stop(5);
    assert_needed(discard(&mut model, 4));
}

/// The view of a new shard can be a guess from its source's membership, which is never corrected if the version is equal.
#[test]
fn a_shard_counts_as_serving_even_if_the_view_lacks_a_detail_of_its_membership() {
    let mut model = SimulatedCluster::new(6);
    let members = model.groups.values_mut().flat_map(|shard| &mut shard.route.membership.members);
    members.for_each(|member| member.added_during = Some(Incarnation(1)));
    model.stop(4);
    model.run(5);
    model.remove(4).unwrap();
}

#[test]
fn a_join_that_is_repeated_is_judged_again_before_it_gives_up_data() {
    let mut model = SimulatedCluster::new(6);
    model.stop(4);
    discard(&mut model, 4).unwrap();
    model.stop(5);
    assert_needed(discard(&mut model, 4));
}

#[test]
fn a_join_does_not_replace_a_node_that_is_up() {
    let mut model = SimulatedCluster::new(6);
    assert!(model.join(profile(4, 0)).is_err());
    assert_eq!((lifecycle(&model, 4), model.view().nodes.len()), (NodeLifecycle::Active, 6));
}

#[test]
fn an_empty_disk_replaces_no_node_that_a_shard_needs() {
    let mut model = SimulatedCluster::new(6);
    [4, 5].into_iter().for_each(|node| model.stop(node));
    model.join(profile(4, 0)).unwrap();
    model.run(20);
    assert_eq!(lifecycle(&model, 4), NodeLifecycle::Active);

    model.start(5);
    model.run(5);
    assert_eq!(lifecycle(&model, 4), NodeLifecycle::Replaced);
}

#[test]
fn removing_the_stand_ins_lets_the_true_disks_return() {
    let mut model = SimulatedCluster::new(6);
    [4, 5].into_iter().for_each(|node| model.stop(node));
    let stand_ins = [profile(4, 0), profile(5, 1)].map(|profile| model.join(profile).unwrap().0);
    assert_eq!(model.run(30).copies, 0, "the stand-ins were given replicas");
    stand_ins.into_iter().for_each(|node| model.stop(node));
    model.run(5);
    stand_ins.into_iter().for_each(|node| _ = model.remove(node).unwrap());
    assert_eq!(model.view().revoked_names().count(), 0);

    [4, 5].into_iter().for_each(|node| model.start(node));
    model.run(10);
    assert_eq!([4, 5].map(|node| lifecycle(&model, node)), [NodeLifecycle::Active; 2]);
}

#[test]
fn removing_an_abandoned_id_leaves_the_certificate_of_the_live_node() {
    let mut model = after_a_start_without_the_disk();
    assert_eq!(model.remove(7), Ok(CommandReply::Removed { namesakes: vec![NodeId(4)] }));
    assert_eq!(model.view().revoked_names().count(), 0);
}

#[test]
fn a_stand_in_is_retired_once_the_true_disk_is_back() {
    let mut model = after_a_start_without_the_disk();
    assert_eq!(model.view().find_nodes("node-4")[0].id, NodeId(4));
    assert_eq!(lifecycle(&model, 7), NodeLifecycle::Replaced);
    model.run(70);
    assert_eq!(model.status().alarms, []);
}

#[test]
fn no_alarm_advises_removing_a_node_that_a_shard_needs() {
    let mut model = SimulatedCluster::found(genesis(4, 1, 1).unwrap(), 1_000);
    model.stop(4);
    model.run(70);
    assert_eq!(lifecycle(&model, 4), NodeLifecycle::GivenUp);
    for alarm in model.status().alarms {
        assert!(!alarm.message.contains("node remove"), "{}", alarm.message);
    }
}
