//! Two processes that run as one node.

use std::time::Duration;

use tollgate_topology::ChangeKind;

use super::{Lure, withstands};
use crate::cluster::{Cluster, Name, node, short_logs};
use crate::process::{Input, Packet, SHARD};
use crate::staging::UPPER;

impl Cluster {
    /// The first process hangs.
    fn start_twin(&mut self, name: Name, with_memory: bool) {
        let twin = name.to_ascii_uppercase();
        if with_memory {
            self.revert(twin, self.memory(name))
        } else {
            self.start(twin, self.image(name))
        }
        self.at(name).is_paused = true;
    }
}

/// A twin of the leader commits x with `b`. The first process then wakes beside `c`, which may have heard of the twin.
#[test]
fn a_leader_that_wakes_beside_a_laggard_commits_nothing_and_does_not_stop_its_twin() {
    for (with_memory, first_sides) in [(false, "Ab123"), (false, "Ab123 Ac"), (true, "Ab123")] {
        for (lure, splits) in [(Lure::Write, false), (Lure::Read, false), (Lure::Write, true)] {
            let mut cluster = Cluster::form_with(3, short_logs());
            cluster.start_twin('a', with_memory);
            cluster.only(first_sides, "123");
            cluster.run(0.5);
            cluster.only("Ab123", "123");
            cluster.commit("x");
            cluster.tempt("ac123", lure, 5);
            cluster.tempt("Ab123 ac123", lure, 1);
            cluster.only("Ab123", "123");
            cluster.commit("y");
            if splits {
                cluster.split();
            }
            cluster.kill("a");
            cluster.restart('c');
            cluster.recover();
        }
    }
}

/// The side that has lost restarts, or its follower's replica is dropped for damage.
#[test]
fn the_first_disk_of_a_leader_may_come_back_in_place_of_its_twin() {
    for is_damaged in [false, true] {
        withstands("ac123", || {
            let mut cluster = Cluster::form();
            cluster.start_twin('a', false);
            cluster.only("Ab123", "123");
            cluster.commit("x");
            cluster.kill("A");
            cluster.store("y", ['a', 'c'], "");
            cluster.restart('a');
            if is_damaged {
                cluster.at('c').disk.drive.borrow_mut().drop_replica(SHARD, false);
                cluster.restart('c');
            }
            cluster
        });
    }
}

/// Each side leaves a mark on one witness. The first `a` may have reached 2 as well, and acked its word.
#[test]
fn the_third_witness_decides_between_twins_that_each_reached_one() {
    for marked in ["1", "12"] {
        let mut cluster = Cluster::form();
        cluster.start_twin('a', true);
        cluster.store("x", ['a', 'c'], marked);
        cluster.kill("a");
        cluster.store("y", ['A', 'b'], "3");
        cluster.recover();
    }
}

/// The twin of `b` helps to store x. Then it is gone, `a` forgets, `c` falls silent, and the first `b` wakes.
#[test]
fn a_twin_beside_a_forgetful_leader_loses_no_ack() {
    for (twin_has_memory, twin_restarts) in [(false, false), (true, false), (true, true)] {
        for (leader_has_memory, is_replaced) in [(false, false), (false, true), (true, false)] {
            for first_restarts in [false, true] {
                withstands("ab123", || {
                    let mut cluster = Cluster::form();
                    let (image, memory) = (cluster.image('a'), cluster.memory('a'));
                    cluster.start_twin('b', twin_has_memory);
                    if twin_restarts {
                        cluster.restart('B');
                    }
                    cluster.run(0.3);
                    if is_replaced {
                        cluster.only("Bc123", "123");
                        cluster.leader(SHARD);
                        cluster.only("aBc123", "123");
                    }
                    cluster.commit("x");
                    cluster.run(0.1);
                    cluster.kill("B");
                    cluster.in_flight.clear();
                    if leader_has_memory {
                        cluster.revert('a', memory)
                    } else {
                        cluster.start('a', image)
                    }
                    if first_restarts {
                        cluster.restart('b');
                    }
                    cluster
                });
            }
        }
    }
}

/// The first `b` and the reverted `a` have both lost x, so only the twin's disk can end the wait.
#[test]
fn a_twin_that_is_the_last_holder_is_waited_for() {
    let mut cluster = Cluster::form();
    let memory = cluster.memory('a');
    cluster.start_twin('b', false);
    cluster.only("aB123", "123");
    cluster.commit("x");
    let holder = cluster.image('B');
    cluster.kill("B");
    cluster.revert('a', memory);
    cluster.tempt("abc123", Lure::Write, 10);
    cluster.start('b', holder);
    cluster.recover();
}

/// `c` alone sees a twin of `b`. The first `b` restarts unheard until it outranks the twin, which later wakes beside an old `c`.
#[test]
fn a_twin_between_two_starts_loses_no_ack() {
    let mut cluster = Cluster::form();
    cluster.start_twin('b', false);
    cluster.only("Bc", "");
    cluster.run(0.1);
    let old = cluster.image('c');
    for sides in ["b", "b", "bc"] {
        cluster.restart('b');
        cluster.only(sides, "");
        cluster.run(0.1);
    }
    cluster.only("abc123", "123");
    cluster.commit("x");
    cluster.start('c', old);
    cluster.tempt("Bc123", Lure::Write, 8);
    cluster.kill("B");
    cluster.recover();
}

/// `b` hangs, its stand-in takes over, and the shard splits. The source shard then leaves `c` for `d`.
fn hang_across_a_split() -> Cluster {
    let mut cluster = Cluster::form();
    cluster.start_twin('b', false);
    cluster.run(3.0);
    cluster.split();
    cluster.move_replicas(SHARD, "cd");
    cluster
}

#[test]
fn a_hung_process_does_not_stand_in_for_its_twin_in_a_new_shard() {
    for lure in [Lure::Write, Lure::Read] {
        let mut cluster = hang_across_a_split();
        cluster.only("aBd123", "123");
        assert!(cluster.commits_within(5.0, UPPER, "x"));
        cluster.tempt("bc123", lure, 10);
        cluster.kill("b");
        cluster.recover();
    }
}

/// It hears only of the new shard for some time, before it hears that it is superseded in the source.
#[test]
fn a_hung_process_does_not_take_its_stand_in_with_it() {
    for seconds in [0.0, 0.5, 8.0] {
        let mut cluster = hang_across_a_split();
        cluster.change(UPPER, ChangeKind::Lead(node('c')));
        cluster.heal();
        cluster.link("ac123 ad123 bc123");
        cluster.run(seconds);
        cluster.link("ac123 abd123");
        cluster.run(2.0);
        cluster.heal();
        cluster.run(10.0);
        assert_eq!(String::from_iter(cluster.exited.iter().map(|it| it.0)), "b");
        cluster.recover();
    }
}

/// The first process wakes to find only new replicas, in a group that it has held or in one that it never has.
#[test]
fn a_process_that_has_hung_while_its_replicas_were_rebuilt_does_not_oust_its_stand_in() {
    for group in [SHARD, UPPER] {
        let mut cluster = Cluster::form();
        cluster.at('b').is_paused = true;
        cluster.run(2.0);
        cluster.move_replicas(SHARD, "bd");
        cluster.split();
        cluster.start_twin('b', false);
        cluster.run(3.0);
        cluster.move_replicas(group, "db");
        cluster.heal();
        // Peers write only to the newest link.
        cluster.link("abcd123");
        cluster.run(5.0);
        cluster.heal();
        cluster.run(10.0);
        assert_eq!(String::from_iter(cluster.exited.iter().map(|it| it.0)), "b");
        assert!(cluster.commits_within(3.0, group, "x"));
    }
}

/// It meets a start that its disk has forgotten only after it was cut off for long.
#[test]
fn a_start_on_an_old_disk_does_not_take_its_predecessor_for_a_stand_in() {
    let mut cluster = Cluster::form();
    let old = cluster.image('b');
    cluster.restart('b');
    cluster.run(3.0);
    cluster.split();
    cluster.move_replicas(UPPER, "bd db");
    cluster.start('b', old);
    let hide_upper = |cluster: &mut Cluster| {
        cluster.in_flight.retain(|it| !matches!(it, (_, 'b', Packet::Replica(_, it)) if it.group() == UPPER));
        false
    };
    cluster.reaches(3.0, hide_upper);
    cluster.link("acd123");
    cluster.run(2.0);
    cluster.move_replicas(SHARD, "bd");
    cluster.heal();
    cluster.run(10.0);
    assert!(cluster.exited.is_empty());
}

/// A start of `b` is paused with its partners' answers still on their way, while a later one stores x and ends.
#[test]
fn late_answers_to_a_paused_start_lose_no_ack() {
    for (pause_ms, restarts) in [(0, false), (0, true), (6_500, false)] {
        withstands("bc123", || {
            let mut cluster = Cluster::form();
            let image = cluster.image('b');
            cluster.restart('b');
            cluster.until(|cluster| {
                cluster.carries("RecoveryRe") && cluster.in_flight.iter().any(|it| it.1 == 'b')
            });
            cluster.at('b').is_paused = true;
            cluster.run(0.05);
            let late = std::mem::take(&mut cluster.stopped);
            cluster.start('B', image);
            cluster.run(3.0);
            cluster.store("x", ['a', 'B'], "123");
            cluster.kill("B");

            cluster.at('b').take(Input::Wake(Duration::from_millis(pause_ms)));
            cluster.in_flight = late;
            cluster.only("ab bc", "");
            cluster.at('a').is_paused = true;
            cluster.run(0.1);
            if restarts {
                cluster.restart('b');
            }
            cluster
        });
    }
}
