//! Every member of the directory goes back in time, and one other node keeps a view of what they have lost.

use std::time::Duration;

use tollgate_directory::DirectoryCommand;
use tollgate_topology::{ChangeKind, GroupId, NodeId};

use crate::attacks::script::AttackScript;

fn takes(script: &AttackScript, node: NodeId, token: &str) -> bool {
    script.world.servers[script.server(node)].lanes().any(|lane| lane.view().credential(token).is_some())
}

/// The lost entries revoke one token and issue another. They may also hold a move, or many changes of leader.
pub fn forgotten(script: &mut AttackScript) {
    let (members, [newcomer, other, keeper]) = (script.members::<3>(), script.outsiders());
    let forgetful = [&members[..], &[newcomer, other]].concat();
    assert!(script.issue(keeper, "leaked"));
    let backups = Vec::from_iter(forgetful.iter().map(|&node| script.back_up(node)));
    match script.world.rng.number(0..=2) {
        0 => script.order(
            GroupId::DIRECTORY,
            ChangeKind::Move { from: Some(members[0]), to: newcomer },
            |it| it.on(members[0]).is_none(),
        ),
        1 => members.into_iter().cycle().take(70).for_each(|successor| {
            script.world.order(GroupId::DIRECTORY, ChangeKind::Lead(successor));
            script.wait(Duration::from_millis(500));
        }),
        _ => {}
    }
    assert!(script.issue(keeper, "kept"));
    script.repeat(
        "the revocation",
        |script| script.world.command(0, DirectoryCommand::Revoke("leaked".into())),
        |script| script.world.nodes().into_iter().all(|node| !takes(script, node, "leaked")),
    );
    script.wait(Duration::from_secs(6));

    script.world.save_view(script.server(keeper));
    forgetful.iter().for_each(|&node| script.crash(node));
    let newest = Vec::from_iter(forgetful.iter().map(|&node| script.back_up(node)));
    let returns_late = script.world.rng.chance(0.5);
    for loss in ["first", "second"] {
        if returns_late && loss == "first" {
            script.crash(keeper)
        } else {
            script.restart(keeper)
        }
        forgetful.iter().zip(&backups).for_each(|(&node, &backup)| script.roll_back(node, backup));
        script.wait(Duration::from_secs(5));
        assert!(!script.issue(members[1], loss), "a directory that has gone back has confirmed a command");
    }
    assert!(takes(script, keeper, "kept") && !takes(script, keeper, "leaked"), "a newer view was replaced");

    forgetful.iter().zip(newest).for_each(|(&node, backup)| script.roll_back(node, backup));
    script.wait(Duration::from_secs(5));
    assert!(script.issue(keeper, "last"), "the directory takes no command");
    ["kept", "last"].into_iter().for_each(|token| script.wait_for_credential(token));
    assert!(script.world.nodes().into_iter().all(|node| !takes(script, node, "leaked")), "the token is back");
}
