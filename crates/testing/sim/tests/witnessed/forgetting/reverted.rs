//! Machines that go back with their memory, and so neither ask their partners nor read the witnesses.

use std::time::Duration;

use tollgate_topology::ChangeKind;

use super::{Lure, withstands};
use crate::cluster::{Cluster, node, short_logs};
use crate::process::{Input, Packet, SHARD};

fn write_unmarked(cluster: &mut Cluster, sides: &str, words: &[&str]) {
    cluster.only(sides, "");
    for word in words {
        cluster.write('a', SHARD, word);
        cluster.run(0.05);
    }
}

/// The rival's log grows past the lost mark before any witness hears of it.
#[test]
fn a_reverted_leader_does_not_erase_its_lost_mark() {
    for rivals in [&["y"][..], &["y", "z"]] {
        withstands("ac123", || {
            let mut cluster = Cluster::form();
            let old = cluster.memory('a');
            cluster.store("x", ['a', 'b'], "123");
            cluster.revert('a', old);
            write_unmarked(&mut cluster, "ac123", rivals);
            cluster
        });
    }
}

#[test]
fn a_reverted_leader_counts_no_reply_to_its_lost_entry() {
    withstands("a123", || {
        let mut cluster = Cluster::form();
        let (old, mut replies) = (cluster.memory('a'), Vec::new());
        cluster.write('a', SHARD, "x");
        cluster.until(|cluster| {
            replies.extend(cluster.in_flight.iter().filter(|it| it.1 == 'a').cloned());
            cluster.is_committed("x")
        });
        cluster.revert('a', old);
        cluster.link("");
        cluster.write('a', SHARD, "y");
        cluster.run(0.03);
        for (from, _, reply) in replies {
            cluster.at('a').take(match reply {
                Packet::Replica(_, message) => Input::Message(node(from), message),
                Packet::Reply(reply) => Input::Reply(reply),
                Packet::Request(..) => unreachable!(),
            });
            cluster.step();
        }
        assert_eq!(
            cluster.status('a', SHARD).unwrap().applied,
            cluster.mark('1', SHARD).unwrap().position.index - 1
        );
        cluster
    });
}

#[test]
fn a_reverted_leader_confirms_no_read_by_the_replies_to_one_that_it_has_forgotten() {
    let mut cluster = Cluster::form();
    let (old, mut replies) = (cluster.memory('a'), Vec::new());
    cluster.read('a', SHARD);
    cluster.until(|cluster| {
        replies.extend(cluster.in_flight.iter().filter(|it| it.1 == 'a').cloned());
        cluster.at('a').host.machine(SHARD).unwrap().answered_reads == 1
    });
    cluster.only("bc123", "123");
    cluster.commit("x");

    cluster.revert('a', old);
    cluster.at('a').take(Input::Stir(1 << 40));
    cluster.links = Some("bc123".chars().map(|from| (from, 'a')).collect());
    cluster.in_flight.clear();
    cluster.read('a', SHARD);
    cluster.step();
    cluster.in_flight = replies;
    cluster.run(0.05);
    assert_eq!(cluster.at('a').host.machine(SHARD).unwrap().answered_reads, 0);
}

#[test]
fn a_follower_does_not_build_on_an_entry_that_its_leader_has_forgotten() {
    withstands("abc123", || {
        let mut cluster = Cluster::form();
        let old = cluster.memory('a');
        cluster.links = Some([('a', 'b')].into());
        cluster.write('a', SHARD, "x");
        cluster.run(0.04);
        cluster.revert('a', old);
        cluster
    });
}

/// `a` goes back to each moment between its proposal and its commit. `b` may have an old disk, which confirms reads and syncs nothing.
#[test]
fn a_reverted_leader_answers_no_read_without_a_commit_that_it_has_forgotten() {
    for steps in 0..7 {
        for (pause_ms, has_old_disk) in [(0, true), (900, false), (60_000, false)] {
            withstands(if has_old_disk { "ab123" } else { "abc123" }, || {
                let mut cluster = Cluster::form();
                let image = cluster.image('b');
                cluster.write('a', SHARD, "x");
                (0..steps).for_each(|_| cluster.step());
                let mut old = cluster.memory('a');
                cluster.run(0.5);
                cluster.in_flight.clear();
                old.inputs.push(Input::Wake(Duration::from_millis(pause_ms)));
                cluster.revert('a', old);
                if has_old_disk {
                    cluster.start('b', image);
                    cluster.only("ab bc", "");
                    cluster.run(0.1);
                    cluster.at('b').take(Input::Hang([true; 2]));
                }
                cluster
            });
        }
    }
}

#[test]
fn a_leader_that_is_reverted_to_before_a_drop_does_not_go_on_with_the_dropped_voter() {
    let stage = || {
        let mut cluster = Cluster::form();
        let old = cluster.memory('a');
        cluster.link("ab12");
        cluster.run(3.0);
        cluster.change(SHARD, ChangeKind::Drop(node('c')));
        assert!(cluster.at('a').host.membership(SHARD).on(node('c')).is_none());
        cluster.commit("x");
        cluster.revert('a', old);
        cluster
    };
    withstands("ac23", stage);
}

/// The holder may restart, or hear of the commit, before the others try to replace its entry by a snapshot.
#[test]
fn no_snapshot_replaces_the_last_copy() {
    for (is_told, restarts) in [(false, false), (false, true), (true, false)] {
        withstands("abc123", || {
            let mut cluster = Cluster::form_with(3, short_logs());
            let old = cluster.memory('a');
            cluster.store("x", ['a', 'c'], "123");
            cluster.only("ac123", "123");
            cluster.run(if is_told { 0.5 } else { 0.0 });
            cluster.in_flight.clear();
            cluster.revert('a', old);
            write_unmarked(&mut cluster, "ab123", &["y", "z"]);
            cluster.order('a', SHARD, ChangeKind::Lead(node('b')));
            cluster.run(3.0);
            if restarts {
                cluster.restart('c');
            }
            cluster
        });
    }
}

/// `a` hands over to `b`. It is then reverted, and hands the same term to `c`, which is reverted in its turn.
#[test]
fn a_term_that_is_handed_over_twice_has_one_history() {
    withstands("abc123", || {
        let mut cluster = Cluster::form();
        let [a, c] = ['a', 'c'].map(|name| cluster.memory(name));
        for successor in ['b', 'c'] {
            cluster.revert('a', a.clone());
            cluster.in_flight.clear();
            cluster.only(&format!("a{successor}123"), "");
            cluster.order('a', SHARD, ChangeKind::Lead(node(successor)));
            cluster.until(|cluster| cluster.has_won(successor));
            cluster.run(0.05);
        }
        assert_eq!(cluster.term('b'), cluster.term('c'));
        cluster.in_flight.clear();
        cluster.revert('c', c);
        cluster.restart('a');
        cluster
    });
}

/// All three have x. The reverted leader writes past it, so its log is the longest, and may stand for election again and again.
#[test]
fn a_longer_log_of_a_reverted_leader_wins_over_nobody() {
    for sides in ["ab123", "ab123 bc123", "abc123"] {
        for (has_old_disk, has_stepped_down) in [(true, false), (true, true), (false, true)] {
            withstands(sides, || {
                let mut cluster = Cluster::form();
                let (memory, image) = (cluster.memory('a'), cluster.image('b'));
                cluster.commit("x");
                write_unmarked(&mut cluster, "ac123", &["tail"]);
                cluster.in_flight.clear();
                cluster.revert('a', memory);
                write_unmarked(&mut cluster, "a", &["y", "z", "zz"]);
                cluster.run(if has_stepped_down { 3.0 } else { 0.0 });
                cluster.start('b', if has_old_disk { image } else { cluster.image('b') });
                cluster.only("ab bc", "");
                cluster.run(0.1);
                cluster
            });
        }
    }
}

#[test]
fn the_voters_that_remember_go_on_without_the_reverted_leader() {
    for has_old_disk in [false, true] {
        let mut cluster = Cluster::form();
        let (memory, image) = (cluster.memory('a'), cluster.image('b'));
        cluster.commit("x");
        cluster.revert('a', memory);
        write_unmarked(&mut cluster, "a", &["y", "z"]);
        cluster.start('b', if has_old_disk { image.clone() } else { cluster.image('b') });
        cluster.only("abc123", "");
        cluster.run(0.1);
        cluster.only("bc123", "123");
        cluster.commit("w");
        cluster.start('b', image);
        cluster.tempt("abc123", Lure::Write, 1);
        cluster.recover();
    }
}

/// `c` has missed the word and its mark, but has heard from the witness since.
#[test]
fn a_bystander_exposes_a_reverted_witness_beside_an_old_disk() {
    withstands("bc13", || {
        let mut cluster = Cluster::form();
        let (old, witness) = (cluster.images("b"), cluster.witnesses[&'1'].clone());
        cluster.store("x", ['a', 'b'], "12");
        cluster.only("c1", "");
        cluster.run(0.3);
        cluster.remind("abc", '1');
        assert_eq!(cluster.witnesses[&'1'].identity(), witness.identity(), "it has forgotten nothing yet");
        cluster.restore(old);
        cluster.witnesses.insert('1', witness);
        cluster.only("b13", "13");
        cluster.run(3.0);
        cluster.remind("bc", '1');
        cluster
    });
}
