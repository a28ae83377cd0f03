//! Old disks just after a group of five has dropped a voter. Two of the four are then enough to do without the marks.

use tollgate_topology::ChangeKind;

use crate::cluster::*;

fn link_among(cluster: &mut Cluster, names: &[Name]) {
    cluster.links =
        Some(names.iter().flat_map(|&one| names.iter().map(move |&other| (one, other))).collect());
}

/// The shard has dropped `e`, but `b`, `d` and `e` do not know that, and elect `b` as three of five. Then `b` forgets its
/// term. `a` and `c` are in every majority of four, but were not in that one.
fn forget_an_election_among_five(forgetful: &[Name]) {
    let mut cluster = Cluster::form_with(5, &["a", "b", "c", "d", "e"]);
    let backups = Vec::from_iter(forgetful.iter().map(|name| cluster.image(name)));
    cluster.link_only(&[("a", "b"), ("a", "c")]);
    cluster.run(3.0);
    cluster.send_order(SHARD, ChangeKind::Drop(node("e")));
    cluster.run_until("the drop", |it| it.status("a").route.unwrap().membership.on(node("e")).is_none());

    cluster.link_only(&[("a", "c"), ("b", "d"), ("b", "e")]);
    cluster.run_until("b to lead", |it| it.processes["b"].host.leads(SHARD));
    cluster.at("b").take(Input::Write(SHARD, "apple".into()));
    cluster.run(3.0);

    forgetful.iter().zip(backups).for_each(|(name, backup)| cluster.start(name, backup));
    link_among(&mut cluster, &[&["a", "c"], forgetful].concat());
    cluster.run(8.0);
    if cluster.leader(SHARD).is_some() {
        cluster.commit(SHARD, "berry");
    }
    cluster.links = None;
    cluster.assert_serves("cherry");
    let words = ["a", "b", "c", "d"].map(|name| &cluster.processes[name].host.machine(SHARD).unwrap().words);
    assert!(words.iter().all(|it| *it == words[0]), "the replicas have applied different words: {words:?}");
}

#[test]
fn two_of_four_do_not_cover_for_a_silent_voter() {
    forget_an_election_among_five(&["b"]);
}

#[test]
fn two_old_disks_of_four_that_forget_an_election_leave_one_history() {
    forget_an_election_among_five(&["b", "d"]);
}

/// `e` comes back in time to commit its own removal, and the word before it, with `a` and `b`. Those two then forget both.
/// `c` and `d` have only heard of the removal, so nothing but the fence at that change shows what is missing.
#[test]
fn two_old_disks_of_four_lose_nothing_that_the_dropped_voter_helped_to_commit() {
    let mut cluster = Cluster::form_with(5, &["a", "b", "c", "d", "e"]);
    let backups = ["a", "b"].map(|name| (name, cluster.image(name)));
    cluster.link_only(&[("a", "b"), ("a", "c")]);
    cluster.run(3.0);
    cluster.run_until("a reply from c", |it| it.in_flight.iter().any(|it| (it.0, it.1) == ("c", node("a"))));
    cluster.links.as_mut().unwrap().remove(&("a", "c"));
    cluster.at("a").take(Input::Write(SHARD, "apple".into()));
    cluster.send_order(SHARD, ChangeKind::Drop(node("e")));
    cluster.run(0.15);
    cluster.link_only(&[("a", "b"), ("a", "e")]);
    cluster.run_until("the drop", |it| it.status("a").route.unwrap().membership.on(node("e")).is_none());
    assert!(cluster.holds("a", SHARD, "apple"), "the script needs apple to be committed");
    cluster.run(2.0);

    let members = cluster.status("a").route.unwrap().membership;
    ["c", "d"].into_iter().for_each(|name| cluster.at(name).host.learn_membership(SHARD, &members));
    backups.into_iter().for_each(|(name, backup)| cluster.start(name, backup));
    link_among(&mut cluster, &["a", "b", "c", "d"]);
    cluster.assert_no_leader_lacks(SHARD, "apple");
}
