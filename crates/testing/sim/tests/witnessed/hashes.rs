//! Two entries at one position.

use tollgate_multiraft::{ReplicaTuning, disk::Disk};

use crate::cluster::{Cluster, short_logs};
use crate::process::SHARD;

/// `a` elects both others in one term. The log of `c` ends in v, w and its first entry. `b` commits its own first entry, x and
/// the note that `c` is absent, so that both logs end at one position.
fn twice_written(tuning: ReplicaTuning) -> Cluster {
    let mut cluster = Cluster::form_with(3, tuning);
    let old = cluster.image('a');
    cluster.store("v", ['a', 'c'], "");
    cluster.store("w", ['a', 'c'], "");
    cluster.restart('a');
    cluster.elect('c', 'a');
    cluster.only("c123", "");
    cluster.until(|cluster| !cluster.has_won('c'));
    cluster.start('a', old);
    cluster.elect('b', 'a');
    cluster.only("ab123", "123");
    cluster.commit("x");
    cluster.run(1.0);
    assert_eq!(cluster.term('b'), cluster.term('c'));
    let committed = cluster.status('b', SHARD).unwrap().applied;
    assert_eq!(cluster.at('c').disk.stored().unwrap()[0].last_index, Some(committed));
    cluster
}

fn c_has_x(cluster: &mut Cluster) -> bool {
    cluster.at('c').host.machine(SHARD).unwrap().words == ["x"]
}

#[test]
fn neither_a_vote_nor_a_partner_commits_by_position() {
    let mut cluster = twice_written(ReplicaTuning::default());
    cluster.store("y", ['b', 'a'], "");
    cluster.only("ac c123", "");
    cluster.stops_reads = true;
    cluster.run(3.0);
    cluster.stops_reads = false;
    cluster.run(3.0);
    cluster.heal();
    cluster.commit("z");
}

#[test]
fn an_append_does_not_build_on_the_other_entry() {
    let mut cluster = twice_written(ReplicaTuning::default());
    cluster.elect('b', 'a');
    cluster.heal();
    cluster.until(c_has_x);
}

#[test]
fn neither_a_snapshot_nor_a_heartbeat_commits_by_position() {
    let mut cluster = twice_written(short_logs());
    let old = cluster.memory('c');
    cluster.heal();
    cluster.until(c_has_x);
    // With the note that `c` is back, heartbeats would commit beyond its old log, which shows without any hash.
    let lose_appends = |cluster: &mut Cluster| {
        cluster
            .in_flight
            .retain(|(_, to, packet)| *to != 'c' || !format!("{packet:?}").contains("MsgAppend"));
        false
    };
    cluster.reaches(0.5, lose_appends);
    cluster.revert('c', old);
    cluster.reaches(0.5, lose_appends);
    cluster.until(c_has_x);
}

#[test]
fn a_crash_does_not_join_a_snapshot_to_the_other_log() {
    let mut cluster = twice_written(short_logs());
    let index = cluster.status('b', SHARD).unwrap().applied;
    cluster.heal();
    cluster.until(|cluster| cluster.image('c').headers().any(|(_, header)| header.position.index == index));
    cluster.restart('c');
    cluster.run(0.5);
    assert_eq!(cluster.at('c').disk.stored().unwrap()[0].last_index, None);
    cluster.kill("a");
    cluster.commit("z");
}

#[test]
fn a_follower_keeps_an_entry_that_its_leader_has_committed_and_forgotten() {
    let mut cluster = Cluster::form();
    let old = cluster.memory('a');
    cluster.store("x", ['a', 'b'], "123");
    assert!(cluster.is_committed("x"));
    cluster.revert('a', old);
    cluster.store("y", ['a', 'b'], "");
    cluster.heal();
    cluster.commit("z");
}
