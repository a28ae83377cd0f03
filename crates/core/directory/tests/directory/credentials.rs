//! Who may give commands, and credentials that are too large for one message.

use std::time::Duration;

use tollgate_directory::{
    Agent, AgentEvent, CommandError, CommandReply, Credential, Directory, DirectoryCommand, LaneReport,
};
use tollgate_multiraft::StateMachine;
use tollgate_payment::PublicKey;
use tollgate_topology::{NodeId, Now, Scope};

use crate::model::{SimulatedCluster, profile};

/// What a link between nodes carries at most. It drops a longer message.
const MAX_MESSAGE_BYTES: usize = 8 << 20;

fn issue(model: &mut SimulatedCluster, credential: Credential) -> Result<CommandReply, CommandError> {
    model.command(DirectoryCommand::Issue(credential))
}

/// About 32 KiB.
fn tenant(number: usize) -> Credential {
    let owner = |index: u16| PublicKey(std::array::from_fn(|at| index.to_le_bytes()[at % 2]));
    let name = format!("tenant-{number}");
    Credential { owners: (0..1024).map(owner).collect(), ..Credential::new(&name, [Scope::Feed], &name) }
}

fn assert_all_messages_fit(model: &mut SimulatedCluster) {
    for (_, (_, _, message)) in model.recording.take().unwrap() {
        let bytes = borsh::object_length(&message).unwrap();
        assert!(bytes <= MAX_MESSAGE_BYTES, "a message has {bytes} bytes");
    }
}

#[test]
fn the_directory_itself_refuses_the_commands_of_a_revoked_admin() {
    let mut model = SimulatedCluster::new(3);
    issue(&mut model, Credential::new("leaked", [Scope::Admin], "leaked")).unwrap();
    issue(&mut model, Credential::new("shop", [Scope::Pay], "shop")).unwrap();
    assert!(model.command(DirectoryCommand::Status.by_admin("leaked")).is_ok());
    model.command(DirectoryCommand::Revoke("leaked".into()).by_admin("secret")).unwrap();

    let backdoor = DirectoryCommand::Issue(Credential::new("backdoor", [Scope::Admin], "backdoor"));
    for command in [backdoor, DirectoryCommand::Revoke("shop".into()), DirectoryCommand::Status] {
        for token in ["leaked", "shop"] {
            assert_eq!(model.command(command.clone().by_admin(token)), Err(CommandError::Revoked));
        }
    }
    assert!(model.view().credentials.iter().map(|it| &it.name).eq(["admin", "shop"]));
}

#[test]
fn an_admin_that_expires_does_not_make_up_for_the_last_lasting_one() {
    let mut model = SimulatedCluster::new(3);
    let revoke = |name: &str| DirectoryCommand::Revoke(name.into());
    for (name, expiry) in [("expired", 1), ("contractor", u64::MAX)] {
        let admin =
            Credential { expires_unix_s: Some(expiry), ..Credential::new(name, [Scope::Admin], name) };
        issue(&mut model, admin).unwrap();
        assert_eq!(model.command(revoke("admin")), Err(CommandError::LastAdmin));
    }
    model.command(revoke("contractor")).unwrap();
    issue(&mut model, Credential::new("heir", [Scope::Admin], "heir")).unwrap();
    model.command(revoke("admin")).unwrap();
}

#[test]
fn a_node_that_missed_megabytes_of_credentials_gets_them_in_messages_that_fit() {
    let mut model = SimulatedCluster::new(6);
    model.stop(6);
    (0..270).for_each(|number| _ = issue(&mut model, tenant(number)).unwrap());
    model.recording = Some(Vec::new());
    model.start(6);
    model.run(5);
    assert_all_messages_fit(&mut model);
    assert_eq!(model.agents[&NodeId(6)][0].view().credentials, model.view().credentials);
}

#[test]
fn a_node_joins_a_cluster_with_megabytes_of_credentials_in_messages_that_fit() {
    let mut model = SimulatedCluster::new(3);
    (0..270).for_each(|number| _ = issue(&mut model, tenant(number)).unwrap());
    issue(&mut model, Credential::new("heir", [Scope::Admin], "heir")).unwrap();
    model.command(DirectoryCommand::Revoke("admin".into())).unwrap();
    model.recording = Some(Vec::new());
    let node = model.join(profile(4, 0)).unwrap();
    model.run(5);
    assert_all_messages_fit(&mut model);
    let view = model.agents[&node][0].view();
    assert_eq!((&view.credentials, &view.nodes), (&model.view().credentials, &model.view().nodes));
}

#[test]
fn all_credentials_together_have_a_bound() {
    let mut model = SimulatedCluster::new(3);
    let mut large = |number| {
        let owner = |index: u32| PublicKey(std::array::from_fn(|at| index.to_le_bytes()[at % 4]));
        issue(&mut model, Credential { owners: (0..1 << 15).map(owner).collect(), ..tenant(number) })
    };
    let refusal = (0..40).find_map(|number| large(number).err());
    assert_eq!(refusal, Some(CommandError::TooManyCredentials));
    // An admin's token must always be replaceable.
    issue(&mut model, Credential::new("heir", [Scope::Admin], "heir")).unwrap();
}

#[test]
fn a_revocation_can_be_repeated_and_every_lane_keeps_it() {
    let (mut model, revoke) = (SimulatedCluster::new(6), DirectoryCommand::Revoke("shop".into()));
    assert_eq!(model.command(revoke.clone()), Err(CommandError::UnknownCredential("shop".into())));
    for token in ["first", "second"] {
        issue(&mut model, Credential::new("shop", [Scope::Pay], token)).unwrap();
        for _ in 0..2 {
            let reply = model.command(revoke.clone());
            let is_right = |hash| hash == Credential::hash(token);
            assert!(
                matches!(reply, Ok(CommandReply::Revoked { token_sha256, .. }) if is_right(token_sha256))
            );
        }
    }
    model.run(2);
    let revoked = ["first", "second"].map(Credential::hash).into();
    assert!(model.agents.values().flatten().all(|it| it.view().revoked == revoked));
}

#[test]
fn a_former_member_that_leads_on_an_old_disk_cannot_bring_a_revoked_token_back() {
    let mut model = SimulatedCluster::new(6);
    issue(&mut model, Credential::new("leaked", [Scope::Admin], "leaked")).unwrap();
    let (mut fork, former) = (model.copy_directory(), model.view().directory.leader.unwrap());
    model.command(DirectoryCommand::Drain(former)).unwrap();
    model.settle();
    model.command(DirectoryCommand::Revoke("leaked".into())).unwrap();
    model.run(2);

    let (&node, lanes) = model.agents.iter_mut().find(|(node, _)| **node != former).unwrap();
    let (agent, mut now) = (&mut lanes[0], model.now);
    assert!(agent.view().directory.membership.on(former).is_none());
    fork.lead(now, true);
    for _ in 0..10 {
        exchange(&mut now, (node, agent), (former, &mut fork));
        assert!(agent.view().credential("leaked").is_none(), "the token is back");
    }
}

/// A second passes, and the agent reports and gets its answer.
fn exchange(
    now: &mut Now,
    (node, agent): (NodeId, &mut Agent),
    (leader, directory): (NodeId, &mut Directory),
) {
    *now += Duration::from_secs(1);
    agent.tick(*now, LaneReport::default);
    for event in agent.take_events() {
        if let AgentEvent::Send((_, _, message)) = event {
            directory.receive(*now, node, message);
        }
    }
    while directory.has_proposal() {
        let entry = directory.take_proposal().data;
        directory.apply(*now, &entry, true);
    }
    directory.take_messages().into_iter().for_each(|(_, _, message)| agent.receive(*now, leader, message));
}

#[test]
fn a_view_that_has_passed_a_revocation_lacks_the_token_even_if_its_name_is_issued_again() {
    let (mut model, node) = (SimulatedCluster::new(6), NodeId(6));
    let leaked = Credential::new("shop", [Scope::Admin], "leaked");
    issue(&mut model, leaked.clone()).unwrap();
    model.run(2);
    model.stop(node.0);
    let Ok(CommandReply::Revoked { version, .. }) = model.command(DirectoryCommand::Revoke("shop".into()))
    else {
        panic!("it is not revoked")
    };
    (0..40).for_each(|number| _ = issue(&mut model, tenant(number)).unwrap());
    issue(&mut model, Credential::new("shop", [Scope::Admin], "fresh")).unwrap();

    model.start(node.0);
    let (mut directory, mut now) = (model.copy_directory(), model.now);
    let (leader, agent) =
        (directory.view().directory.leader.unwrap(), &mut model.agents.get_mut(&node).unwrap()[0]);
    directory.lead(now, true);
    for _ in 0..10 {
        exchange(&mut now, (node, agent), (leader, &mut directory));
        assert!(
            agent.view().version < version || !agent.view().credentials.contains(&leaked),
            "it has the token"
        );
    }
    assert_eq!(agent.view().version, directory.view().version);
}

#[test]
fn a_key_is_registered_only_once_whichever_nodes_ask() {
    let mut model = SimulatedCluster::new(3);
    let signer = |name, scope| Credential::new(name, [scope, Scope::Sign], "one key");
    issue(&mut model, signer("first", Scope::Pay)).unwrap();
    let second = signer("second", Scope::Feed);
    let taken = Err(CommandError::NameTaken(PublicKey(second.token_sha256).to_string()));
    assert_eq!(issue(&mut model, second.clone()), taken);
    // The node that asks may have slept through the key's whole life.
    model.command(DirectoryCommand::Revoke("first".into())).unwrap();
    assert_eq!(issue(&mut model, second), taken);
}

#[test]
fn scopes_keep_their_bytes() {
    let scopes = [Scope::Admin, Scope::Pay, Scope::Metrics, Scope::Feed, Scope::View, Scope::Sign];
    assert_eq!(borsh::to_vec(&scopes).unwrap(), [0, 1, 2, 3, 4, 5]);
}
