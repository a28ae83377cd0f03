//! How lanes come to know the cluster.

use tollgate_directory::{DirectoryCommand, DirectoryMessage, View};
use tollgate_topology::NodeId;

use crate::model::{SimulatedCluster, genesis};

fn assert_knows_the_truth(model: &SimulatedCluster, view: &View) {
    assert_eq!(view.nodes, model.view().nodes);
    assert!(view.routes().eq(model.groups.values().map(|shard| &shard.route)));
}

#[test]
fn every_lane_learns_every_split_and_move_over_a_bad_network() {
    let mut model = SimulatedCluster::new(3);
    model.unreliability = 0.2;
    model.grow_to(12, 3);
    model.run(120);
    model.unreliability = 0.0;
    model.run(10);
    model.settle();
    model.agents.values().flatten().for_each(|agent| assert_knows_the_truth(&model, agent.view()));
}

#[test]
fn a_new_leader_of_one_shard_costs_each_lane_one_route() {
    let mut model = SimulatedCluster::new(300);
    model.recording = Some(Vec::new());
    model.groups.values_mut().next().unwrap().route.term += 1;
    model.run(3);
    let facts = |(_, (_, _, message))| {
        if let DirectoryMessage::Update(update) = message { update.facts.len() } else { 0 }
    };
    assert_eq!(model.recording.take().unwrap().into_iter().map(facts).sum::<usize>(), 300 * 2);
}

#[test]
fn a_lane_far_behind_catches_up_page_by_page() {
    let mut model = SimulatedCluster::found(genesis(6, 3, 3).unwrap(), 0);
    model.stop(6);
    model.groups.values_mut().take(12).for_each(|shard| shard.coins = 300_000_000);
    model.run(400);
    assert!(model.shards().count() > 1024);
    model.start(6);
    model.run(3);
    assert_eq!(model.agents[&NodeId(6)][0].view().shards.routes().len(), model.shards().count());
}

#[test]
fn a_node_finds_a_directory_that_moved_while_it_was_away() {
    let mut model = SimulatedCluster::new(9);
    model.command(DirectoryCommand::Drain(NodeId(9))).unwrap();
    model.settle();
    model.stop(9);
    for node in [1, 2] {
        model.command(DirectoryCommand::Drain(NodeId(node))).unwrap();
    }
    model.command(DirectoryCommand::Drain(NodeId(3))).unwrap();
    model.settle();
    [1, 2, 3].into_iter().for_each(|node| model.stop(node));

    let founding = model.genesis.directory.membership.members[0].id;
    model.start(9);
    model.run(5);
    let view = model.agents[&NodeId(9)][0].view();
    assert_knows_the_truth(&model, view);
    assert!(view.directory.membership.has_removed(founding));
}

#[test]
fn a_view_survives_being_saved() {
    let view = SimulatedCluster::new(4).view().clone();
    assert_eq!(serde_json::from_str::<View>(&serde_json::to_string(&view).unwrap()).unwrap(), view);
    assert_eq!(borsh::from_slice::<View>(&borsh::to_vec(&view).unwrap()).unwrap(), view);
}

#[test]
fn the_later_fields_of_format_27_keep_their_bytes_and_leave_those_of_format_26_alone() {
    use tollgate_directory::{DiskUsage, LaneReport, Settings};
    fn check<T: borsh::BorshSerialize + borsh::BorshDeserialize + PartialEq + std::fmt::Debug>(
        [old, new]: [T; 2],
        flag_at: usize,
        tail: &[u8],
    ) {
        let mut bytes = borsh::to_vec(&old).unwrap();
        assert_eq!(borsh::from_slice::<T>(&bytes).unwrap(), old);
        bytes[flag_at] += 2;
        bytes.extend(tail);
        assert_eq!(borsh::to_vec(&new).unwrap(), bytes);
        assert_eq!(borsh::from_slice::<T>(&bytes).unwrap(), new);
        bytes[flag_at] += 2;
        assert!(borsh::from_slice::<T>(&bytes).is_err());
    }
    let preferring = Settings { leader_zone: Some("a".into()), ..Settings::default() };
    check([Settings::default(), preferring], 0, b"\x01\0\0\0a");
    let disk = DiskUsage {
        free_bytes: 1,
        reserve_bytes: 2,
        bytes_per_checkpoint_byte: 3,
        other_bytes_per_replica: 4,
    };
    let tail = [&1u64.to_le_bytes()[..], &2u64.to_le_bytes(), &[3], &4u64.to_le_bytes()].concat();
    check([LaneReport::default(), LaneReport { disk: Some(disk), ..LaneReport::default() }], 212, &tail);
}
