//! A node has one history of payments for all its shards, and the rows that a losing fork has put there must never count.

use tollgate_known_bug::known_bug;
use tollgate_multiraft::disk::{History, HistoryRecord};
use tollgate_payment::PaymentId;
use tollgate_sim::SimRng;
use tollgate_topology::ChangeKind;

use crate::cluster::*;
use crate::releasing::release_beside_a_clone;
use crate::words::prefix;

/// Words have no rows, so the scripts write the one that a shard would write when it applied `pear`.
const PEAR: PaymentId = PaymentId([b'p'; 32]);
const ROW: HistoryRecord = HistoryRecord { serial: 1, outputs: 1 };
const ROW_COUNTS: &str = "c follows the true history with a row of the other";

/// The process that `c` follows commits `pear` with it, and is then gone.
fn commit_pear(cluster: &mut Cluster, loser: Name) {
    cluster.at(loser).take(Input::Write(SHARD, "pear".into()));
    cluster.run_until("a second history", |it| it.holds("c", SHARD, "pear"));
    cluster.processes.remove(loser);
}

/// `a` is cloned with its memory, so both histories have the same terms, and their lineages agree.
fn fork_within_a_term() -> Cluster {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let clone = Process::resume(cluster.at("a").past.clone());
    cluster.link_only(&[("a", "b"), ("a2", "c")]);
    cluster.at("c").is_paused = true;
    cluster.at("a").take(Input::Write(SHARD, "apple".into()));
    cluster.run_until("apple to be released", |it| it.is_released(SHARD, "apple"));
    cluster.at("c").is_paused = false;
    cluster.processes.insert("a2", clone);
    commit_pear(&mut cluster, "a2");
    cluster
}

fn assert_c_stays_out_of_a_new_shard(mut cluster: Cluster) -> Cluster {
    cluster.order(SHARD, ChangeKind::Split(prefix('n')));
    cluster.links = None;
    cluster.commit(UPPER, "plum");
    cluster.run(10.0);
    let upper = cluster.processes["c"].host.statuses().find(|it| it.group == UPPER);
    assert!(upper.is_some_and(|it| it.has_forked), "c serves the new shard beside another history");
    assert!(cluster.is_released(UPPER, "plum"));
    cluster
}

fn assert_the_row_does_not_count(mut cluster: Cluster) {
    cluster.links = None;
    cluster.commit(SHARD, "berry");
    cluster.run(10.0);
    let has_row = cluster.at("c").disk.get(&PEAR).is_some();
    assert!(!(has_row && cluster.holds("c", SHARD, "berry")), "{ROW_COUNTS}");
}

#[test]
fn a_node_that_has_applied_a_losing_history_serves_no_shard_that_the_winner_split_off() {
    let mut cluster = release_beside_a_clone();
    commit_pear(&mut cluster, "a");
    assert_c_stays_out_of_a_new_shard(cluster);
}

#[test]
fn a_node_that_has_applied_a_fork_within_a_term_serves_no_new_shard_even_after_a_restart() {
    let mut cluster = assert_c_stays_out_of_a_new_shard(fork_within_a_term());
    cluster.restart("c");
    cluster.commit(UPPER, "quince");
    assert!(!cluster.holds("c", UPPER, "quince"), "a restart has let c serve the new shard");
}

/// The disk does not know that `pear` was committed, so the true leader replaces it like any other tail.
#[test]
fn a_row_of_a_losing_history_does_not_outlive_its_entry_in_a_crash() {
    known_bug("rows-of-a-lost-history", ROW_COUNTS, || {
        let mut cluster = release_beside_a_clone();
        commit_pear(&mut cluster, "a");
        cluster.run(0.1);
        let disk = cluster.at("c").disk.clone();
        let keeps_the_row = |seed| {
            disk.insert(PEAR, ROW);
            disk.drive.borrow_mut().crash(&mut SimRng::new(seed));
            disk.get(&PEAR).is_some()
        };
        assert!((0..100).any(keeps_the_row), "the script needs a crash that keeps the row");
        cluster.restart("c");
        assert_the_row_does_not_count(cluster);
    });
}

/// The true leader has truncated the entries by whose hashes `c` would have noticed the fork.
#[test]
fn a_row_of_a_fork_within_a_term_does_not_outlive_a_snapshot() {
    known_bug("rows-of-a-lost-history", ROW_COUNTS, || {
        let mut cluster = fork_within_a_term();
        cluster.at("c").disk.insert(PEAR, ROW);
        cluster.run(61.0);
        (0..24).for_each(|_| cluster.commit(SHARD, &"b".repeat(4 << 20)));
        cluster.run(5.0);
        assert_the_row_does_not_count(cluster);
    });
}
