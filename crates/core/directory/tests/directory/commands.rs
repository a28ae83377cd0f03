//! What operators ask, and what they are refused.

use tollgate_directory::{Command, Credential, Profile, Refusal, Reply, Settings, Standing};
use tollgate_topology::NodeId;

use crate::model::{Model, profile};

fn drain(model: &mut Model, node: u32) -> Result<Reply, Refusal> {
    model.command(Command::Drain(NodeId(node)))
}

#[test]
fn a_join_gets_one_id_however_often_it_is_sent() {
    let mut model = Model::new(3);
    model.unreliability = 0.2;
    for _ in 0..5 {
        let outcome = model.command(Command::Join { profile: profile(4, 0), token: 7 });
        let Ok(Reply::Joined(welcome)) = outcome else { panic!("{outcome:?}") };
        assert_eq!((welcome.node, welcome.view.nodes.len()), (NodeId(4), 4));
    }
}

#[test]
fn a_name_serves_one_node_and_none_once_that_is_removed() {
    let mut model = Model::new(6);
    let impostor = Profile { name: "node-6".into(), ..profile(7, 2) };
    assert_eq!(model.join(impostor.clone()), Err(Refusal::NameTaken("node-6".into())));
    assert_eq!(model.command(Command::Remove(NodeId(6))), Err(Refusal::NotDrained(12)));

    drain(&mut model, 6).unwrap();
    model.settle();
    model.command(Command::Remove(NodeId(6))).unwrap();
    assert!(model.view().revoked_names().eq(["node-6"]));
    assert_eq!(model.join(impostor), Err(Refusal::NameRevoked("node-6".into())));
}

#[test]
fn an_unsafe_drain_is_refused_with_the_reason() {
    assert_eq!(drain(&mut Model::new(3), 2), Err(Refusal::TooFewNodes(3)));

    let mut model = Model::new(6);
    assert_eq!(drain(&mut model, 9), Err(Refusal::UnknownNode(NodeId(9))));
    drain(&mut model, 3).unwrap();
    assert_eq!(drain(&mut model, 6), Err(Refusal::TooFewZones("zone-2".into())));

    model.memory_limits.insert(NodeId(2), 2_000_000_000);
    model.settle();
    assert!(matches!(drain(&mut model, 5), Err(Refusal::TooLittleMemory { .. })));

    model.stop(5);
    model.run(5);
    assert!(matches!(drain(&mut model, 4), Err(Refusal::PartnerDown { node: NodeId(5), .. })));
}

#[test]
fn a_late_copy_of_a_command_changes_nothing() {
    let mut model = Model::new(6);
    model.recording = Some(Vec::new());
    drain(&mut model, 6).unwrap();
    let copies = model.recording.take().unwrap();
    model.command(Command::Undrain(NodeId(6))).unwrap();
    for seconds in [1, 60, 1] {
        model.in_flight.extend(copies.clone());
        model.run(seconds);
        assert_eq!(model.view().node(NodeId(6)).unwrap().standing, Standing::Active);
    }
}

#[test]
fn a_vouch_reaches_no_start_after_its_end() {
    let mut model = Model::new(6);
    model.recording = Some(Vec::new());
    model.command(Command::Vouch { node: Some(NodeId(5)), seconds: 3 }).unwrap();
    model.run(4);
    assert_eq!(model.vouched, [NodeId(5)].into());

    model.vouched.clear();
    model.stop(5);
    model.start(5);
    model.in_flight = model.recording.take().unwrap();
    model.run(5);
    assert_eq!(model.vouched, [].into());

    model.command(Command::Vouch { node: None, seconds: 60 }).unwrap();
    model.run(2);
    assert_eq!(model.vouched.len(), 6);
}

#[test]
fn a_vouch_covers_only_the_start_that_is_running() {
    let mut model = Model::new(6);
    model.recording = Some(Vec::new());
    let vouch = Command::Vouch { node: Some(NodeId(5)), seconds: 300 };
    assert_eq!(model.command(vouch.clone()), Ok(Reply::Vouched(vec![NodeId(5)])));

    model.vouched.clear();
    model.stop(5);
    assert_eq!(model.command(vouch), Err(Refusal::NotRunning));
    model.start(5);
    model.in_flight = model.recording.take().unwrap();
    model.run(5);
    assert_eq!(model.vouched, [].into());
}

#[test]
fn credentials_are_issued_and_revoked_everywhere() {
    let mut model = Model::new(6);
    let shop = Credential::new("shop", [tollgate_topology::Scope::Pay], "token");
    let known_to = |model: &Model| {
        model.agents.values().filter(|lanes| lanes[0].view().credential("shop").is_some()).count()
    };

    model.command(Command::Issue(shop.clone())).unwrap();
    assert_eq!(model.command(Command::Issue(shop)), Err(Refusal::NameTaken("shop".into())));
    model.run(2);
    assert_eq!(known_to(&model), 6);

    model.command(Command::Revoke("shop".into())).unwrap();
    model.run(2);
    assert_eq!(known_to(&model), 0);
    assert_eq!(model.command(Command::Revoke("admin".into())), Err(Refusal::LastAdmin));
}

#[test]
fn a_setting_that_would_stop_all_moves_is_refused() {
    let settings = Settings { moves_per_node: 0, ..Settings::default() };
    assert_eq!(
        Model::new(3).command(Command::Configure(settings)),
        Err(Refusal::Zero("moves_per_node".into()))
    );
}

#[test]
fn without_a_majority_a_command_ends_unavailable() {
    let mut model = Model::new(3);
    [1, 2].into_iter().for_each(|node| model.stop(node));
    assert_eq!(model.command(Command::Status), Err(Refusal::Unavailable));
}
