//! A member comes back after it has missed many entries.

use tollgate_multiraft::ReplicaTuning;

use crate::cluster::Cluster;
use crate::process::SHARD;

const WORD_BYTES: usize = 20_000;

fn write_without_c(cluster: &mut Cluster, words: usize) {
    cluster.only("ab123", "123");
    for _ in 0..words {
        cluster.write('a', SHARD, &"w".repeat(WORD_BYTES));
        cluster.step();
    }
    cluster.run(0.2);
}

fn applied(cluster: &mut Cluster) -> usize {
    cluster.at('c').host.machine(SHARD).unwrap().words.len()
}

#[test]
fn a_member_that_the_majority_needs_acknowledges_before_it_has_applied_what_it_missed() {
    let mut cluster = Cluster::form();
    write_without_c(&mut cluster, 500);
    cluster.kill("b");
    cluster.run(0.3);
    cluster.heal();
    assert!(cluster.commits_within(2.0, SHARD, "x"));
    assert!(applied(&mut cluster) < 250, "{}", applied(&mut cluster));
    assert!(cluster.reaches(2.0, |it| it.holds('c', SHARD, "x")));
}

#[test]
fn a_member_that_nobody_waits_for_applies_as_it_goes() {
    let mut cluster = Cluster::form();
    write_without_c(&mut cluster, 500);
    cluster.heal();
    cluster.until(|cluster| {
        let stored = cluster.at('c').disk.drive.borrow().durable_index(SHARD);
        assert!(stored <= cluster.status('c', SHARD).unwrap().applied + 5);
        applied(cluster) == 500
    });
}

#[test]
fn the_log_is_kept_for_an_absent_member_through_two_quick_checkpoints_but_not_three() {
    for (checkpoints, needs_snapshot) in [(2, false), (3, true)] {
        let min_checkpoint_log_bytes = 10 * WORD_BYTES as u64;
        let tuning =
            ReplicaTuning { min_checkpoint_log_bytes, log_to_state_ratio: 1e-3, ..Default::default() };
        let mut cluster = Cluster::form_with(3, ReplicaTuning { checkpoint_bytes_per_s: 1 << 40, ..tuning });
        let rounds = |cluster: &mut Cluster, count| (0..count).for_each(|_| write_without_c(cluster, 11));
        rounds(&mut cluster, 1);
        cluster.heal();
        cluster.run(1.0);
        rounds(&mut cluster, checkpoints);
        cluster.heal();
        cluster.commit("x");
        cluster.until(|it| it.holds('c', SHARD, "x"));
        assert_eq!(cluster.at('c').host.machine(SHARD).unwrap().was_loaded, needs_snapshot, "{checkpoints}");
    }
}
