//! Operators' commands, and the cases in which the directory refuses them.

use tollgate_directory::{
    CommandError, CommandReply, Credential, DirectoryCommand, NodeLifecycle, NodeProfile, Settings,
};
use tollgate_topology::NodeId;

use crate::model::{SimulatedCluster, genesis, profile};

fn drain(model: &mut SimulatedCluster, node: u32) -> Result<CommandReply, CommandError> {
    model.command(DirectoryCommand::Drain(NodeId(node)))
}

#[test]
fn a_join_gets_one_id_however_often_it_is_sent() {
    let mut model = SimulatedCluster::new(3);
    model.unreliability = 0.2;
    for _ in 0..5 {
        let outcome =
            model.command(DirectoryCommand::Join { profile: profile(4, 0), token: 7, discards: None });
        let Ok(CommandReply::Joined(join_info)) = outcome else { panic!("{outcome:?}") };
        assert_eq!((join_info.node, join_info.view.nodes.len()), (NodeId(4), 4));
    }
}

#[test]
fn a_node_may_not_give_up_data_that_a_group_needs_for_its_majority() {
    let mut model = SimulatedCluster::new(6);
    let rejoin = |model: &mut SimulatedCluster, node: u32| {
        let profile = model.view().node(NodeId(node)).unwrap().profile.clone();
        model.command(DirectoryCommand::Join { profile, token: node.into(), discards: Some(NodeId(node)) })
    };
    model.stop(4);
    assert!(rejoin(&mut model, 4).is_ok());
    model.stop(5);
    assert!(matches!(rejoin(&mut model, 5), Err(CommandError::DataNeeded(_))));

    let mut unreplicated = SimulatedCluster::found(genesis(2, 1, 1).unwrap(), 1_000);
    unreplicated.stop(2);
    assert!(matches!(rejoin(&mut unreplicated, 2), Err(CommandError::DataNeeded(_))));
}

#[test]
fn a_node_name_is_unique_and_is_not_reused_after_removal() {
    let mut model = SimulatedCluster::new(6);
    let impostor = NodeProfile { name: "node-6".into(), ..profile(7, 2) };
    assert_eq!(model.join(impostor.clone()), Err(CommandError::NameTaken("node-6".into())));
    assert_eq!(model.remove(6), Err(CommandError::NotDrained(12)));

    drain(&mut model, 6).unwrap();
    model.settle();
    model.remove(6).unwrap();
    assert!(model.view().revoked_names().eq(["node-6"]));
    assert_eq!(model.join(impostor), Err(CommandError::NameRevoked("node-6".into())));
}

#[test]
fn an_unsafe_drain_is_refused_with_the_reason() {
    assert_eq!(drain(&mut SimulatedCluster::new(3), 2), Err(CommandError::TooFewNodes(3)));

    let mut model = SimulatedCluster::new(6);
    assert_eq!(drain(&mut model, 9), Err(CommandError::UnknownNode(NodeId(9))));
    drain(&mut model, 3).unwrap();
    assert_eq!(drain(&mut model, 6), Err(CommandError::TooFewZones("zone-2".into())));

    model.memory_limits.insert(NodeId(2), 2_000_000_000);
    model.settle();
    assert!(matches!(drain(&mut model, 5), Err(CommandError::TooLittleMemory { .. })));

    model.stop(5);
    model.run(5);
    assert!(matches!(drain(&mut model, 4), Err(CommandError::PartnerDown { node: NodeId(5), .. })));
}

#[test]
fn a_late_copy_of_a_command_changes_nothing() {
    let mut model = SimulatedCluster::new(6);
    model.recording = Some(Vec::new());
    drain(&mut model, 6).unwrap();
    let copies = model.recording.take().unwrap();
    model.command(DirectoryCommand::Undrain(NodeId(6))).unwrap();
    for seconds in [1, 60, 1] {
        model.in_flight.extend(copies.clone());
        model.run(seconds);
        assert_eq!(model.view().node(NodeId(6)).unwrap().lifecycle, NodeLifecycle::Active);
    }
}

#[test]
fn credentials_are_issued_and_revoked_everywhere() {
    let mut model = SimulatedCluster::new(6);
    let shop = Credential::new("shop", [tollgate_topology::Scope::Pay], "token");
    let known_to = |model: &SimulatedCluster| {
        model.agents.values().filter(|lanes| lanes[0].view().credential("shop").is_some()).count()
    };

    model.command(DirectoryCommand::Issue(shop.clone())).unwrap();
    assert_eq!(model.command(DirectoryCommand::Issue(shop)), Err(CommandError::NameTaken("shop".into())));
    model.run(2);
    assert_eq!(known_to(&model), 6);

    model.command(DirectoryCommand::Revoke("shop".into())).unwrap();
    model.run(2);
    assert_eq!(known_to(&model), 0);
    assert_eq!(model.command(DirectoryCommand::Revoke("admin".into())), Err(CommandError::LastAdmin));
}

#[test]
fn a_setting_that_would_stop_all_moves_is_refused() {
    let settings = Settings { moves_per_node: 0, ..Settings::default() };
    assert_eq!(
        SimulatedCluster::new(3).command(DirectoryCommand::Configure(settings)),
        Err(CommandError::Zero("moves_per_node".into()))
    );
}

#[test]
fn without_a_majority_a_command_ends_unavailable() {
    let mut model = SimulatedCluster::new(3);
    [1, 2].into_iter().for_each(|node| model.stop(node));
    assert_eq!(model.command(DirectoryCommand::Status), Err(CommandError::Unavailable));
}

#[test]
fn this_build_stays_out_of_a_cluster_that_is_held_in_format_26() {
    let mut model = SimulatedCluster::found(
        tollgate_directory::Genesis { format: 26, ..genesis(3, 3, 3).unwrap() },
        1_000,
    );
    let build = tollgate_topology::Formats::OF_THIS_BUILD;
    assert_eq!(model.view().check_format(build), Ok(()));
    model.run(5);
    model.command(DirectoryCommand::Issue(Credential::new(Credential::FORMAT_HOLD, [], "one"))).unwrap();
    assert!(model.view().check_format(build).unwrap_err().contains("still in format 26"));
}

#[test]
fn a_hold_lets_no_raise_begin_and_one_that_has_begun_finish() {
    let mut model = SimulatedCluster::new(3);
    let hold = |token| DirectoryCommand::Issue(Credential::new(Credential::FORMAT_HOLD, [], token));
    let take_step = |model: &mut SimulatedCluster| {
        model.command(DirectoryCommand::RaiseFormat(model.view().format.next())).unwrap();
        model.view().format
    };
    let first = model.view().format;
    model.command(hold("one")).unwrap();
    assert_eq!(take_step(&mut model), first);
    model.command(DirectoryCommand::Revoke(Credential::FORMAT_HOLD.into())).unwrap();
    assert_eq!(take_step(&mut model), first.next());
    model.command(hold("two")).unwrap();
    assert_eq!(take_step(&mut model), first.next().next());
}
