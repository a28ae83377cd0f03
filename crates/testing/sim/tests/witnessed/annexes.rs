//! A shard commits with a replica that waits for a snapshot, and keeps the new entries in an annex meanwhile.

use tollgate_multiraft::ReplicaTuning;
use tollgate_topology::{ChangeKind, FORMAT};

use crate::cluster::{Cluster, Name, short_logs};
use crate::process::{Input, Layout, SHARD};
use crate::staging::UPPER;

impl Cluster {
    /// The replica is left so far behind that it needs a snapshot, which never arrives while its files hang.
    pub fn leave_behind(&mut self, name: Name) {
        self.at(name).take(Input::Hang([false, true]));
        self.at(name).is_paused = true;
        for round in 0..4 {
            self.commit(&format!("without {name} {round} {}", "w".repeat(100 << (2 * round))));
            self.run(0.3);
        }
        self.at(name).is_paused = false;
    }

    fn has_annex(&self, name: Name) -> bool {
        self.processes[&name].disk.drive.borrow().groups().contains(&SHARD.annex())
    }

    pub fn unhang(&mut self) {
        self.processes.values_mut().for_each(|it| _ = it.take(Input::Hang([false; 2])));
    }

    /// Runs for a while, and loses every packet whose description has this text.
    fn run_without(&mut self, seconds: f32, text: &str) {
        self.reaches(seconds, |cluster| {
            cluster.hold_back(text);
            false
        });
    }

    /// The processes that are left go on, and come to have the same words.
    #[track_caller]
    pub fn expect_recovery(&mut self) {
        self.heal();
        self.unhang();
        self.commit("last");
        let holders = Vec::from_iter("abc".chars().filter(|it| self.processes.contains_key(it)));
        self.until(|cluster| {
            holders.iter().all(|&it| cluster.holds(it, SHARD, "last") && !cluster.has_annex(it))
        });
    }
}

fn c_behind() -> Cluster {
    let mut cluster =
        Cluster::form_as(Layout { founders: 3, nodes: 4, tuning: short_logs(), format: FORMAT }, 0);
    cluster.leave_behind('c');
    cluster
}

/// `b` is paused, and the word is committed on `a` and in the annex of `c`.
pub fn annexed(word: &str) -> Cluster {
    let mut cluster = c_behind();
    cluster.only("ac123", "123");
    assert!(cluster.commits_within(1.0, SHARD, word), "{}", cluster.describe());
    assert!(cluster.has_annex('c') && !cluster.holds('c', SHARD, word));
    cluster
}

#[test]
fn a_shard_commits_and_answers_reads_while_its_majority_waits_for_a_snapshot() {
    let mut cluster = annexed("x");
    (0..200).for_each(|word| assert!(cluster.commits_within(0.1, SHARD, &word.to_string())));
    assert!(!cluster.status('c', SHARD).unwrap().is_dependable(), "b's disk could be given up");
    cluster.read('a', SHARD);
    cluster.run(0.2);
    assert!(cluster.at('a').host.machine(SHARD).unwrap().open_read.is_none());
    cluster.kill("b");
    cluster.expect_recovery();
}

#[test]
fn a_new_leader_commits_through_an_annex_too() {
    let mut cluster = c_behind();
    cluster.kill("a");
    assert!(cluster.commits_within(2.0, SHARD, "x"), "{}", cluster.describe());
    cluster.restart('b');
    assert!(cluster.commits_within(3.0, SHARD, "y") && !cluster.holds('c', SHARD, "x"));
    cluster.expect_recovery();
}

#[test]
fn an_annex_is_lent_when_the_only_whole_log_is_lost() {
    let mut cluster = annexed("x");
    cluster.kill("a");
    cluster.restart('c');
    cluster.expect_recovery();
}

#[test]
fn a_former_leader_gives_up_its_last_entries_for_an_annex_of_a_later_term() {
    let mut cluster = c_behind();
    cluster.only("a123", "123");
    cluster.write('a', SHARD, "lost");
    cluster.run(0.1);
    cluster.only("bc123", "123");
    cluster.commit("x");
    cluster.kill("b");
    cluster.expect_recovery();
    assert!(!cluster.is_committed("lost"));
}

#[test]
fn an_annex_has_every_entry_that_is_not_committed() {
    let mut cluster = c_behind();
    cluster.only("a123", "123");
    for word in ["x", "y"] {
        cluster.write('a', SHARD, word);
        cluster.run(0.15);
    }
    cluster.only("ac123", "123");
    cluster.until(|cluster| cluster.is_committed("y"));
    cluster.kill("a");
    cluster.expect_recovery();
}

#[test]
fn a_vote_counts_the_annex_when_every_witness_is_reverted() {
    let mut cluster = c_behind();
    let witnesses = cluster.witnesses.clone();
    cluster.only("ac123", "123");
    cluster.commit("x");
    cluster.kill("a");
    cluster.witnesses = witnesses;
    cluster.heal();
    cluster.run_without(5.0, "Annex(Offer");
    assert!(!cluster.has_won('b'));
    cluster.expect_recovery();
}

#[test]
fn two_replicas_that_lag_in_turn_keep_both_their_annexes() {
    let mut cluster = annexed("x");
    // Once nobody reads its checkpoint, `a` takes another, and `b` needs a snapshot too.
    cluster.only("a123", "123");
    cluster.run(7.0);
    cluster.at('b').take(Input::Hang([false, true]));
    cluster.only("ab123", "123");
    cluster.commit("y");
    cluster.run(1.5);
    assert!(cluster.has_annex('b'));
    cluster.only("ac123", "123");
    cluster.commits_within(3.0, SHARD, "z");
    cluster.kill("a");
    // They forget the pieces that they have fetched.
    "bc".chars().for_each(|name| cluster.restart(name));
    cluster.expect_recovery();
}

#[test]
fn a_split_does_not_commit_through_an_annex() {
    let mut cluster = c_behind();
    cluster.only("ac123", "123");
    cluster.order('a', SHARD, ChangeKind::Split(UPPER.first()));
    assert!(!cluster.reaches(3.0, |it| it.status('a', UPPER).is_some()));
    cluster.unhang();
    cluster.leader(UPPER);
}

#[test]
fn a_split_that_is_ordered_meanwhile_waits_and_stops_nothing() {
    let mut cluster = annexed("x");
    cluster.order('a', SHARD, ChangeKind::Split(UPPER.first()));
    cluster.run(0.2);
    assert!(cluster.commits_within(0.2, SHARD, "y"));
}

#[test]
fn a_new_shard_commits_nothing_until_a_majority_has_its_state() {
    let mut cluster = c_behind();
    cluster.order('a', SHARD, ChangeKind::Split(UPPER.first()));
    cluster.until(|it| it.status('a', UPPER).is_some());
    cluster.only("ac123", "123");
    assert!(!cluster.reaches(5.0, |it| !it.leaders(UPPER).is_empty()));
    cluster.unhang();
    cluster.leader(UPPER);
}

/// `a` is reverted to before it committed "x" through the annex.
fn revert_the_leader() -> Cluster {
    let mut cluster = annexed("w");
    cluster.run(0.1);
    let memory = cluster.memory('a');
    cluster.commit("x");
    cluster.in_flight.clear();
    cluster.revert('a', memory);
    cluster
}

#[test]
fn a_reverted_leader_does_not_overwrite_an_annex() {
    let mut cluster = revert_the_leader();
    cluster.write('a', SHARD, "y");
    cluster.run(1.0);
    cluster.expect_recovery();
}

#[test]
fn the_marks_show_that_an_annex_beats_what_a_reverted_leader_gave_the_third_replica() {
    let mut cluster = revert_the_leader();
    cluster.only("ab123", "");
    cluster.write('a', SHARD, "y");
    cluster.run(0.5);
    cluster.expect_recovery();
    assert!(!cluster.is_committed("y"));
}

#[test]
fn an_annex_of_an_earlier_term_replaces_nothing() {
    let mut cluster = annexed("x");
    cluster.only("ab123", "123");
    cluster.commit("y");
    // Its leader sends "lost" to the annex, and dies before it has synced that itself.
    cluster.at('a').take(Input::Hang([true, false]));
    cluster.only("ac123", "123");
    cluster.write('a', SHARD, "lost");
    cluster.run(0.8);
    cluster.elect('a', 'b');
    let stored = |cluster: &mut Cluster| cluster.at('b').disk.drive.borrow().durable_index(SHARD);
    let before = stored(&mut cluster);
    cluster.only("ab123", "123");
    cluster.until(|cluster| stored(cluster) > before);
    cluster.step();
    cluster.only("a123", "123");
    cluster.run(0.2);
    cluster.kill("a");
    cluster.heal();
    cluster.run_without(3.0, "MsgRequestPreVote");
    cluster.expect_recovery();
}

/// Each leader dies in the middle of a stream of writes, at another step in each run.
#[test]
fn two_whole_replicas_take_turns_beside_an_annex() {
    for seed in 0..60 {
        let tuning = ReplicaTuning { piece_bytes: 200, ..short_logs() };
        let mut cluster = Cluster::form_as(Layout { founders: 3, nodes: 4, tuning, format: FORMAT }, seed);
        cluster.leave_behind('c');
        let mut absent = None;
        for round in 0..4 {
            let leader = cluster.leader(SHARD);
            for step in 0..10 + (seed >> round) % 7 {
                cluster.write(leader, SHARD, &format!("{round} {step} {}", "w".repeat(50)));
                cluster.step();
            }
            let image = cluster.image(leader);
            cluster.kill(&leader.to_string());
            if let Some((name, image)) = absent.replace((leader, image)) {
                cluster.start(name, image);
            }
            let has_committed = cluster.commits_within(4.0, SHARD, &round.to_string());
            assert!(has_committed, "seed {seed}, round {round}\n{}", cluster.describe());
        }
    }
}
