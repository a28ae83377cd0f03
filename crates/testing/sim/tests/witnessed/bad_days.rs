//! Ordinary faults beside a witness that is down or out of reach. Nothing is forgotten, so the shard must go on.

use std::time::Duration;

use tollgate_topology::ChangeKind;

use crate::cluster::{Cluster, node, short_logs};
use crate::process::{Input, SHARD};
use crate::staging::UPPER;

/// `a` appends an entry that reaches nobody, and is replaced by an election.
fn depose_a_busy_leader(cluster: &mut Cluster) {
    cluster.link("a12 bc12");
    cluster.write('a', SHARD, "lost");
    cluster.run(3.0);
}

type Day = (&'static str, fn(&mut Cluster));

const DAYS: &[Day] = &[
    ("a dead voter", |it| it.kill("c")),
    ("a dead leader", |it| it.kill("a")),
    ("handovers and a split", |it| {
        for successor in ['b', 'c'] {
            it.change(SHARD, ChangeKind::Lead(node(successor)));
            assert_eq!(it.leaders(SHARD), [successor]);
        }
        it.split();
    }),
    ("two quick handovers", |it| {
        it.link("ab12");
        it.order('a', SHARD, ChangeKind::Lead(node('b')));
        it.until(|it| it.leaders(SHARD) == ['b']);
        it.order('b', SHARD, ChangeKind::Lead(node('a')));
        it.run(0.1);
    }),
    ("a move", |it| it.move_replicas(SHARD, "cd")),
    ("a dropped voter", |it| {
        it.kill("c");
        it.run(3.0);
        it.change(SHARD, ChangeKind::Drop(node('c')));
    }),
    ("a deposed leader", depose_a_busy_leader),
    ("two elections", |it| {
        depose_a_busy_leader(it);
        let sides = if it.leader(SHARD) == 'b' { "ac12" } else { "ab12" };
        it.link(sides);
        it.run(3.0);
    }),
    ("a leader that crashes with an entry of its own", |it| {
        it.link("a12 bc12");
        it.write('a', SHARD, "lost");
        it.run(0.05);
        it.restart('a');
        it.run(3.0);
    }),
    ("a follower's entry is overwritten", |it| {
        it.link("ac12");
        it.at('a').take(Input::Hang([true; 2]));
        it.write('a', SHARD, "lost");
        it.run(0.05);
        it.restart('a');
        it.link("ab12");
        it.commit("x");
    }),
    ("a rolling restart", |it| {
        for (number, name) in "bacb".chars().enumerate() {
            it.at(name).is_paused = true;
            it.run(3.0);
            it.restart(name);
            it.commit(&number.to_string());
        }
    }),
    ("a restart of all", |it| "abc".chars().for_each(|name| it.restart(name))),
    ("a dead leader and a restart", |it| {
        it.kill("a");
        it.restart('b');
    }),
    ("a dead leader and a restart of both others", |it| {
        it.kill("a");
        "bc".chars().for_each(|name| it.restart(name));
    }),
    ("a link to a follower that keeps breaking", |it| {
        it.write('a', SHARD, "x");
        for sides in ["ac12", "abc12"].repeat(5) {
            it.link(sides);
            it.run(0.1);
        }
        assert!(it.is_committed("x"));
    }),
];

#[test]
fn a_shard_goes_on_with_two_witnesses() {
    for (day, play) in DAYS {
        let mut cluster = Cluster::form();
        cluster.kill("3");
        cluster.commit("first");
        play(&mut cluster);
        cluster.heal();
        assert!(cluster.commits_within(3.0, SHARD, day), "it stalls after {day}\n{}", cluster.describe());
        let leader = cluster.leader(SHARD);
        cluster.read(leader, SHARD);
        cluster.until(|it| it.at(leader).host.machine(SHARD).unwrap().answered_reads > 0);
        cluster.recover();
    }
}

#[test]
fn four_of_five_go_on_after_each_has_restarted() {
    let mut cluster = Cluster::form_with(5, Default::default());
    cluster.kill("a");
    for name in ['b', 'c', 'd', 'e'] {
        cluster.restart(name);
        cluster.commit(&name.to_string());
    }
    cluster.recover();
}

/// The third voter is dead, or its disk hangs.
#[test]
fn every_leader_of_a_node_without_witnesses_gives_way_to_a_voter_that_has_them() {
    for (unfit, is_dead) in [('c', true), ('c', false), ('b', false)] {
        let mut cluster = Cluster::form();
        cluster.split();
        assert_eq!([SHARD, UPPER].map(|group| cluster.leaders(group)), [['a']; 2]);
        cluster.at(unfit).take(Input::Hang([true; 2]));
        cluster.at(unfit).is_paused = is_dead;
        cluster.link("abc bc123");
        [SHARD, UPPER].into_iter().for_each(|group| cluster.write('a', group, "x"));
        let is_done = |it: &mut Cluster| it.history.values().all(|words| words == &["x"]);
        assert!(cluster.reaches(if is_dead { 3.5 } else { 10.0 }, is_done), "{}", cluster.describe());
    }
}

/// Meanwhile the leader is given more entries than it may have uncommitted, or `c` comes to need a snapshot.
#[test]
fn a_shard_that_has_long_lacked_a_voter_and_its_witnesses_goes_on_when_those_return() {
    for tuning in [Default::default(), short_logs()] {
        let mut cluster = Cluster::form_with(3, tuning);
        cluster.link("ab123");
        cluster.commit("x");
        cluster.link("ab1");
        for number in 0..1_100 {
            cluster.write('a', SHARD, &number.to_string());
            cluster.run(0.06);
        }
        assert!(!cluster.is_committed("0"));
        cluster.link("ab12");
        assert!(cluster.reaches(0.5, |it| it.is_committed("0")));
        cluster.recover();
    }
}

#[test]
fn a_split_waits_for_its_mark_and_is_not_put_off_by_writes() {
    let mut cluster = Cluster::form();
    cluster.only("ab123", "");
    cluster.write('a', SHARD, "x");
    cluster.run(0.05);
    cluster.order('a', SHARD, ChangeKind::Split(UPPER.first()));
    cluster.run(0.3);
    assert!(cluster.status('a', UPPER).is_none());
    cluster.only("ab123", "123");
    for step in 0..20 {
        cluster.write('a', SHARD, &step.to_string());
        cluster.step();
    }
    assert!(cluster.status('a', UPPER).is_some(), "the split never comes");
    cluster.recover();
}

/// `b` forgets a split that it has stored and that was never marked, and goes on with `c`.
#[test]
fn a_split_that_was_never_marked_makes_no_shard() {
    let mut cluster = Cluster::form();
    let old = cluster.image('b');
    cluster.only("ab123", "");
    cluster.change(SHARD, ChangeKind::Split(UPPER.first()));
    cluster.in_flight.clear();
    cluster.start('b', old);
    cluster.only("bc123", "123");
    cluster.commit("x");
    cluster.recover();
    assert!(!cluster.history.contains_key(&UPPER));
}

#[test]
fn a_move_ends_among_starved_nodes() {
    let mut cluster = Cluster::form();
    cluster.order('a', SHARD, ChangeKind::Move { from: Some(node('c')), to: node('d') });
    cluster.until(|cluster| cluster.at('a').host.membership(SHARD).learner().is_some());
    for _ in 0..1_000 {
        cluster.processes.values_mut().for_each(|it| _ = it.take(Input::Wake(Duration::from_millis(130))));
        cluster.step();
    }
    assert!(cluster.at('a').host.membership(SHARD).on(node('c')).is_none(), "the move has not ended");
}

/// The candidate is told again and again that the vote of `b` will follow, and it never does.
#[test]
fn a_vote_that_is_never_synced_keeps_nobody_from_being_elected() {
    let mut cluster = Cluster::form();
    cluster.at('b').take(Input::Hang([true; 2]));
    cluster.commit("x");
    cluster.at('a').is_paused = true;
    cluster.run(10.0);
    assert_eq!(cluster.leaders(SHARD), []);
    cluster.at('a').is_paused = false;
    assert!(cluster.commits_within(3.0, SHARD, "y"));
}
