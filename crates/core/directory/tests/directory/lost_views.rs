//! The directory goes back by a move or by many leaders, and one node alone keeps a view of what it has lost.

use tollgate_directory::{Agent, Credential, DirectoryCommand, ViewLabel};
use tollgate_known_bug::known_bug;
use tollgate_topology::{GroupId, NodeId, Position, Route, Scope, last_term_of_era};

use crate::model::SimulatedCluster;

fn issue(model: &mut SimulatedCluster, name: &str) {
    model.command(DirectoryCommand::Issue(Credential::new(name, [Scope::Admin], name))).unwrap();
}

fn make_a_move(model: &mut SimulatedCluster) {
    model.command(DirectoryCommand::Drain(model.view().directory.leader.unwrap())).unwrap();
    model.settle();
}

fn see_64_leaders(model: &mut SimulatedCluster) {
    for number in 0..64 {
        let next = model.copy_directory();
        model.restore_directory(next);
        issue(model, &format!("shop-{number}"));
    }
}

fn begin_an_era(route: &mut Route) {
    route.term = last_term_of_era(0) + 1;
    assert!(route.membership.follow_era(0, Position { term: route.term, index: 1 }));
}

/// Returns once the restored directory has issued a token. The node with the lost view is still down.
fn lose(changes: fn(&mut SimulatedCluster), is_accepted: bool) -> (SimulatedCluster, NodeId) {
    let mut model = SimulatedCluster::new(9);
    let (backup, mut route) = (model.copy_directory(), model.groups[&GroupId::DIRECTORY].route.clone());
    let holder = *model.agents.keys().rfind(|&&node| route.membership.on(node).is_none()).unwrap();
    let others = Vec::from_iter((1..=9).filter(|&node| node != holder.0));
    let older_views = Vec::from_iter(others.iter().map(|&it| (NodeId(it), model.view().clone())));
    // More than the restored directory will have made.
    (0..200).for_each(|number| issue(&mut model, &format!("early-{number}")));
    changes(&mut model);
    issue(&mut model, "lost");
    model.run(2);

    (1..=9).for_each(|node| model.stop(node));
    model.saved_views.extend(older_views);
    model.restore_directory(backup);
    if is_accepted {
        begin_an_era(&mut route);
    }
    model.groups.get_mut(&GroupId::DIRECTORY).unwrap().route = route;
    others.into_iter().for_each(|node| model.start(node));
    issue(&mut model, "heir");
    (model, holder)
}

/// The label of the lost view, and that of the directory's.
fn labels(changes: fn(&mut SimulatedCluster), is_accepted: bool) -> (ViewLabel, ViewLabel) {
    let (model, holder) = lose(changes, is_accepted);
    let (lost, restored) = (model.saved_views[&holder].label(), model.view().label());
    assert!(lost.version > restored.version, "the script needs the lost view to be ahead");
    (lost, restored)
}

#[test]
fn a_view_with_a_lost_move_is_replaced_once_the_loss_is_accepted() {
    let (mut model, holder) = lose(make_a_move, true);
    model.start(holder.0);
    model.run(20);
    assert!(model.view().credential("lost").is_none());
    assert!(model.agents.values().flatten().all(|it| it.view().credentials == model.view().credentials));
}

#[test]
fn a_lost_view_counts_as_current_only_once_it_has_the_routes_of_the_restored_directory() {
    let (mut model, holder) = lose(|_| (), true);
    let shard = model.view().shards.routes()[0].group;
    begin_an_era(&mut model.groups.get_mut(&shard).unwrap().route);
    model.run(2);
    let recorded = model.view().route(shard).unwrap().membership.version;
    model.start(holder.0);
    for _ in 0..200 {
        for agent in model.agents[&holder].iter().filter(|it| it.is_view_current()) {
            assert!(agent.view().route(shard).unwrap().membership.version >= recorded);
        }
        model.step();
    }
    assert!(model.agents[&holder].iter().all(Agent::is_view_current));
}

#[test]
fn a_view_that_was_given_up_neither_spreads_nor_casts_doubt_whatever_its_moves_and_leaders() {
    for changes in [make_a_move, see_64_leaders] {
        let (lost, restored) = labels(changes, true);
        assert!(!lost.supersedes(&restored) && !lost.disputes(&restored));
        assert!(restored.disputes(&lost), "its node would go on taking the lost token");
    }
}

#[test]
fn a_view_with_a_move_that_was_lost_unnoticed_does_not_spread() {
    let (lost, restored) = labels(make_a_move, false);
    assert!(!lost.supersedes(&restored));
    assert!(restored.disputes(&lost), "its node would go on taking the lost token");
}

#[test]
fn a_view_with_64_leaders_that_were_lost_unnoticed_does_not_spread() {
    let (lost, restored) = labels(see_64_leaders, false);
    assert!(!lost.supersedes(&restored), "peers take the lost view");
}

#[test]
fn a_node_with_64_lost_leaders_doubts_its_tokens_though_its_peers_are_unconfirmed() {
    let (lost, restored) = labels(see_64_leaders, false);
    assert!(restored.disputes(&lost), "its node goes on taking the lost token");
    assert!(restored.disputes(&lost.in_brief()) && !lost.has_had(restored.revision()));
}

#[test]
fn a_view_that_has_missed_64_leaders_is_replaced_by_a_peers_and_casts_no_doubt() {
    let mut model = SimulatedCluster::new(9);
    issue(&mut model, "early");
    let old = model.view().label();
    see_64_leaders(&mut model);
    model.run(2);
    for new in model.agents.values().flatten().map(|it| it.view().label()) {
        assert_eq!(new, model.view().label());
        assert!(new.supersedes(&old.in_brief()) && new.has_had(old.revision()));
    }
}

fn accept_a_loss(model: &mut SimulatedCluster) {
    begin_an_era(&mut model.groups.get_mut(&GroupId::DIRECTORY).unwrap().route);
    model.run(20);
}

#[test]
fn a_view_with_an_era_that_was_lost_unnoticed_does_not_spread() {
    let (lost, restored) = labels(accept_a_loss, false);
    assert!(!lost.supersedes(&restored), "peers take the lost view");
}

#[test]
fn a_node_with_a_lost_era_doubts_its_tokens_though_its_peers_are_unconfirmed() {
    let (lost, restored) = labels(accept_a_loss, false);
    known_bug("view-with-a-lost-era", "goes on taking the lost token", || {
        assert!(restored.disputes(&lost), "its node goes on taking the lost token");
    });
}

/// That node has been down since before the backup, and starts while the directory is silent.
#[test]
fn a_view_with_a_lost_era_does_not_spread_to_a_node_whose_view_is_from_before_the_backup() {
    let mut model = SimulatedCluster::new(9);
    let (backup, old) = (model.copy_directory(), model.view().label());
    let route = model.groups[&GroupId::DIRECTORY].route.clone();
    accept_a_loss(&mut model);
    issue(&mut model, "lost");
    let lost = model.view().label();
    model.restore_directory(backup);
    model.groups.get_mut(&GroupId::DIRECTORY).unwrap().route = route;
    let restored = model.view().label();
    assert!(restored.contains(&old) && !restored.provenance.may_replace(&lost.provenance));
    known_bug("view-with-a-lost-era", "takes the lost view", || {
        assert!(!lost.supersedes(&old), "the node takes the lost view, and the directory then ignores it");
    });
}

#[test]
fn the_alarm_for_a_node_with_a_lost_era_says_that_its_reports_are_ignored() {
    let (mut model, holder) = lose(accept_a_loss, false);
    let is_called_ignored = |model: &mut SimulatedCluster| {
        model.run(10);
        let alarm = model.status().alarms.into_iter().find(|it| it.node == Some(holder)).unwrap();
        alarm.message.contains("ignored")
    };
    model.start(holder.0);
    assert!(is_called_ignored(&mut model));
    model.stop(holder.0);
    assert!(!is_called_ignored(&mut model));
}

/// It takes none before that, since it cannot tell whether its own history has been given up, or the peer's era was lost.
#[test]
fn a_node_whose_view_was_given_up_takes_a_peers_once_the_directory_has_passed_it() {
    let (mut model, holder) = lose(make_a_move, true);
    let given_up = model.saved_views[&holder].label();
    model.start(holder.0);
    model.run(20);
    assert!(model.view().label().supersedes(&given_up));
}

/// The loss is accepted at former members by mistake, and their directory makes a move. The operator then chooses the true
/// members, which begin an era of the same number.
#[test]
fn nodes_return_to_the_true_directory_after_a_loss_was_accepted_at_former_members() {
    let mut model = SimulatedCluster::new(9);
    let copy = |model: &mut SimulatedCluster| {
        let mut route = model.groups[&GroupId::DIRECTORY].route.clone();
        begin_an_era(&mut route);
        (model.copy_directory(), route)
    };
    let former = copy(&mut model);
    (0..2).for_each(|_| make_a_move(&mut model));
    let chosen = copy(&mut model);
    for (name, (directory, route)) in [("mistaken", former), ("chosen", chosen)] {
        assert!(route.membership.version > model.view().directory.membership.version);
        // A directory always hears its own node. In this model, that takes a view of its own history.
        let leader = route.leader.unwrap();
        model.stop(leader.0);
        model.saved_views.insert(leader, directory.view().clone());
        model.start(leader.0);
        model.restore_directory(directory);
        model.groups.get_mut(&GroupId::DIRECTORY).unwrap().route = route;
        model.run(20);
        if name == "mistaken" {
            issue(&mut model, name);
            make_a_move(&mut model);
        }
        let has_followed = |it: &Agent| it.view().credentials == model.view().credentials;
        assert!(
            model.agents.values().flatten().all(has_followed),
            "nodes do not follow the {name} directory"
        );
    }
}
