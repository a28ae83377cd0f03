//! Groups that go on from a survivor, because an operator has declared its partners lost.

use tollgate_multiraft::{ReplicaTuning, WitnessWait};
use tollgate_topology::{ChangeKind, GroupId};

use crate::cluster::{Cluster, Name, node};
use crate::process::SHARD;
use crate::staging::UPPER;

fn has_voters(cluster: &Cluster, name: Name, group: GroupId, voters: &str) -> bool {
    cluster.processes[&name].host.membership(group).voters().map(|it| it.node).eq(voters.chars().map(node))
}

#[test]
fn a_complete_survivor_takes_new_members_and_is_stalled_until_it_has_one() {
    let mut cluster = Cluster::form_with(3, ReplicaTuning { is_replicated: true, ..Default::default() });
    cluster.store("x", ['a', 'c'], "123");
    let old = ['a', 'b'].map(|name| (name, cluster.image(name)));
    cluster.kill("ab");
    cluster.heal();
    assert!(!cluster.commits_within(3.0, SHARD, "y"));
    cluster.rebuild("ab");
    cluster.until(|cluster| has_voters(cluster, 'c', SHARD, "c"));
    assert!(cluster.holds('c', SHARD, "x") && cluster.at('c').host.machine(SHARD).unwrap().is_stalled);

    cluster.run(0.1);
    cluster.restart('c');
    cluster.change(SHARD, ChangeKind::Move { from: None, to: node('d') });
    assert!(
        has_voters(&cluster, 'c', SHARD, "cd") && !cluster.at('c').host.machine(SHARD).unwrap().is_stalled
    );
    old.into_iter().for_each(|(name, image)| cluster.start(name, image));
    cluster.only("ab123", "123");
    assert!(!cluster.commits_within(5.0, SHARD, "z"), "the old majority went on");
    cluster.heal();
    cluster.commit("y");
}

#[test]
fn a_survivor_that_lags_says_so_and_changes_nothing() {
    let mut cluster = Cluster::form();
    cluster.store("x", ['a', 'b'], "12");
    cluster.only("c123", "123");
    cluster.rebuild("ab");
    assert!(!cluster.commits_within(5.0, SHARD, "y"));
    let wait = cluster.status('c', SHARD).unwrap().witnessing.unwrap().wait;
    assert!(matches!(wait, Some(WitnessWait::Lacks(_))), "{wait:?}");
    cluster.heal();
    cluster.commit("y");
    assert!(has_voters(&cluster, 'a', SHARD, "abc"));
}

/// The survivor has won and sealed, but the others seal again and acknowledge before its first entry is marked.
#[test]
fn a_survivor_that_loses_the_race_removes_nobody() {
    let mut cluster = Cluster::form();
    cluster.only("c123", "");
    cluster.rebuild("ab");
    cluster.until(|cluster| cluster.has_won('c'));
    cluster.only("c123", "123");
    cluster.until(|cluster| cluster.mark('1', SHARD).unwrap().rank == cluster.term('c'));
    cluster.in_flight.clear();
    cluster.only("ab123 c", "123");
    cluster.commit("x");
    cluster.link("ab123 c123");
    cluster.run(3.0);
    cluster.heal();
    cluster.commit("y");
    cluster.until(|cluster| cluster.holds('c', SHARD, "x"));
    assert!("abc".chars().all(|name| has_voters(&cluster, name, SHARD, "abc")));
}

#[test]
fn a_split_that_only_the_survivor_has_is_rebuilt_with_its_new_shard() {
    let mut cluster = Cluster::form();
    cluster.only("ac123", "");
    cluster.order('a', SHARD, ChangeKind::Split(UPPER.first()));
    cluster.run(0.1);
    cluster.kill("ab");
    cluster.heal();
    cluster.rebuild("ab");
    cluster.until(|cluster| [SHARD, UPPER].iter().all(|&it| has_voters(cluster, 'c', it, "c")));
    assert!(cluster.commits_within(3.0, UPPER, "x"));
}

/// `c` is being moved to `d`, and has stored the promotion, which is not marked.
fn amid_a_move_off_c() -> Cluster {
    let mut cluster = Cluster::form_among(5);
    cluster.commit("x");
    cluster.order('a', SHARD, ChangeKind::Move { from: Some(node('c')), to: node('d') });
    cluster.until(|cluster| cluster.at('c').host.membership(SHARD).learner().is_some());
    cluster.unmarkable = "123".into();
    cluster.run(0.8);
    cluster
}

#[test]
fn a_survivor_that_was_being_moved_away_undoes_the_move() {
    let mut cluster = amid_a_move_off_c();
    let old = ['a', 'b', 'd'].map(|name| (name, cluster.image(name)));
    cluster.kill("abd");
    cluster.heal();
    cluster.run(0.1);
    cluster.rebuild("abd");
    cluster.until(|cluster| cluster.at('c').host.membership(SHARD).is_joint());
    cluster.until(|cluster| has_voters(cluster, 'c', SHARD, "c"));

    cluster.run(0.1);
    cluster.restart('c');
    cluster.change(SHARD, ChangeKind::Move { from: None, to: node('e') });
    old.into_iter().for_each(|(name, image)| cluster.start(name, image));
    cluster.only("abd123", "123");
    assert!(!cluster.commits_within(5.0, SHARD, "z"), "the old majority went on");
    cluster.heal();
    cluster.commit("y");
    cluster.until(|cluster| cluster.holds('e', SHARD, "x") && cluster.holds('e', SHARD, "y"));
}

#[test]
fn a_move_whose_newcomer_is_lost_removes_neither_survivor() {
    for (lost, survivors) in [("ad", "bc"), ("bd", "ac")] {
        let mut cluster = amid_a_move_off_c();
        cluster.kill(lost);
        cluster.heal();
        cluster.run(0.1);
        cluster.rebuild(lost);
        cluster.until(|cluster| cluster.at('c').host.membership(SHARD).is_joint());
        cluster.until(|cluster| survivors.chars().all(|name| has_voters(cluster, name, SHARD, "abc")));
        cluster.commit("y");
    }
}

/// `c` has also stored its removal, which is not marked.
fn at_the_end_of_a_move_off_c() -> Cluster {
    let mut cluster = amid_a_move_off_c();
    cluster.heal();
    cluster.until(|cluster| cluster.at('a').host.membership(SHARD).is_joint());
    cluster.unmarkable = "123".into();
    cluster.run(0.5);
    cluster
}

#[test]
fn a_survivor_that_has_stored_its_own_removal_is_rebuilt() {
    let mut cluster = at_the_end_of_a_move_off_c();
    cluster.kill("abd");
    cluster.in_flight.clear();
    cluster.heal();
    cluster.rebuild("abd");
    let is_rebuilt = cluster.reaches(10.0, |cluster| has_voters(cluster, 'c', SHARD, "c"));
    assert!(cluster.holds('c', SHARD, "x"));
    assert!(is_rebuilt, "it is not rebuilt");
}

#[test]
fn a_survivor_does_not_undo_a_removal_that_the_others_have_committed() {
    let mut cluster = at_the_end_of_a_move_off_c();
    cluster.only("abd123 c123", "123");
    cluster.until(|cluster| has_voters(cluster, 'a', SHARD, "abd"));
    cluster.rebuild("abd");
    assert!(!cluster.reaches(10.0, |cluster| cluster.has_won('c')));
    cluster.heal();
    cluster.commit("y");
    assert!(has_voters(&cluster, 'a', SHARD, "abd"));
}

#[test]
fn two_survivors_of_five_go_on_together() {
    let mut cluster = Cluster::form_with(5, ReplicaTuning::default());
    cluster.commit("x");
    cluster.kill("abc");
    cluster.rebuild("abc");
    cluster.until(|cluster| "de".chars().all(|name| has_voters(cluster, name, SHARD, "cde")));
    cluster.commit("y");
}

/// A node that has missed a revocation lags in just this way, and takes the command from the revoked admin.
#[test]
fn a_survivor_that_lags_does_not_disturb_partners_that_are_only_cut_off() {
    let mut cluster = Cluster::form();
    cluster.link("ab123 c123");
    cluster.commit("x");
    cluster.rebuild("ab");
    let term = cluster.term('a');
    cluster.run(30.0);
    assert_eq!(cluster.term('a'), term, "the majority has lost its leader");
    assert!(cluster.commits_within(1.0, SHARD, "y"));
}

/// Only `a`, `b` and the third witness know of "x". The other two witnesses have paused, and have been abandoned.
fn commit_without_two_witnesses() -> Cluster {
    let mut cluster = Cluster::form();
    let paused = ['1', '2'].map(|name| cluster.witnesses.remove_entry(&name).unwrap());
    cluster.run(0.1);
    cluster.abandon();
    cluster.commit("w");
    cluster.order(cluster.leaders(SHARD)[0], SHARD, ChangeKind::Lead(node('a')));
    cluster.run(1.0);
    cluster.only("ab3", "3");
    cluster.commit("x");
    cluster.witnesses.extend(paused);
    cluster.in_flight.clear();
    cluster
}

#[test]
fn witnesses_that_were_abandoned_cannot_vouch_for_a_survivor() {
    for side in ["c12", "c123"] {
        let mut cluster = commit_without_two_witnesses();
        cluster.restart('c');
        cluster.only(side, "123");
        cluster.rebuild("ab");
        assert!(!cluster.commits_within(10.0, SHARD, "y"));
        cluster.heal();
        cluster.commit("y");
        assert!(has_voters(&cluster, 'a', SHARD, "abc"));
    }
}

#[test]
fn nor_can_they_once_they_have_a_later_leaders_seals() {
    let mut cluster = commit_without_two_witnesses();
    "abc".chars().for_each(|name| cluster.restart(name));
    cluster.only("ac a12", "");
    cluster.until(|cluster| cluster.has_won('a'));
    cluster.seal('a', "12");
    cluster.only("c123", "123");
    cluster.rebuild("ab");
    assert!(!cluster.commits_within(10.0, SHARD, "y"));
    cluster.heal();
    cluster.commit("y");
}

/// A win gives its log an entry of a later term, for which real voters would then elect it.
#[test]
fn a_survivor_that_only_abandoned_witnesses_vouch_for_wins_no_election() {
    let mut cluster = commit_without_two_witnesses();
    cluster.restart('c');
    cluster.only("c12", "12");
    cluster.rebuild("ab");
    assert!(!cluster.reaches(10.0, |cluster| cluster.has_won('c')));
    "abc".chars().for_each(|name| cluster.restart(name));
    cluster.only("abc12", "12");
    cluster.commit("y");
}

#[test]
fn a_complete_survivor_goes_on_beside_witnesses_that_were_abandoned() {
    let mut cluster = commit_without_two_witnesses();
    cluster.kill("ac");
    cluster.restart('b');
    cluster.heal();
    cluster.rebuild("ac");
    cluster.until(|cluster| has_voters(cluster, 'b', SHARD, "b"));
    assert!(cluster.holds('b', SHARD, "x"));
}

#[test]
fn replicas_that_another_history_has_removed_keep_their_entries() {
    let mut cluster = commit_without_two_witnesses();
    // As if every store had lost the note.
    cluster.abandonments.clear();
    cluster.unchecked = Some('c');
    cluster.restart('c');
    cluster.only("c12", "12");
    cluster.rebuild("ab");
    cluster.until(|cluster| has_voters(cluster, 'c', SHARD, "c"));
    cluster.heal();
    cluster.run(10.0);
    for name in "ab".chars() {
        let status = cluster.status(name, SHARD).expect("a copy of x is deleted");
        assert!(status.has_forked && cluster.holds(name, SHARD, "x"));
    }
}

#[test]
fn an_abandonment_that_is_long_over_bars_no_rebuild() {
    let mut cluster = commit_without_two_witnesses();
    cluster.heal();
    cluster.empty_witness('3');
    cluster.commit("y");
    cluster.run(2.0);
    cluster.kill("ab");
    cluster.rebuild("ab");
    let is_rebuilt = cluster.reaches(10.0, |cluster| has_voters(cluster, 'c', SHARD, "c"));
    tollgate_known_bug::known_bug("abandoning-needs-more-steps", "not rebuilt", || {
        assert!(is_rebuilt, "it is not rebuilt")
    });
}

#[test]
fn a_replica_that_is_lost_amid_a_split_is_replaced_in_both_shards() {
    for (lost, steps) in ['a', 'c'].into_iter().flat_map(|lost| (0..30).map(move |steps| (lost, steps))) {
        let mut cluster = Cluster::form();
        cluster.order('a', SHARD, ChangeKind::Split(UPPER.first()));
        (0..steps).for_each(|_| cluster.step());
        cluster.kill(&lost.to_string());
        cluster.run(5.0);
        for group in [SHARD, UPPER] {
            // A leader that dies at once takes the split with it.
            if (lost, group) != ('a', UPPER) || cluster.status('b', group).is_some() {
                cluster.move_replicas(group, &format!("{lost}d"));
            }
        }
    }
}
