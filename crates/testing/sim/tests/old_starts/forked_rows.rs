//! A node has one history of payments for all its shards, and the rows that a losing fork has put there must never count.
//!
//! The [payments](crate::paying) of `peach` are lost in each script.

use tollgate_ledger::{Read, ShardReply};
use tollgate_multiraft::{Phase, disk::Disk};
use tollgate_sim::{DiskImage, SimRng};
use tollgate_topology::ChangeKind;

use crate::cluster::*;
use crate::paying::{PAYING_WORDS, payments_of};
use crate::releasing::release_beside_a_clone;
use crate::words::prefix;

/// The process that `c` follows commits `peach` with it, and is then gone.
fn commit_peach(cluster: &mut Cluster, loser: Name) {
    cluster.at(loser).take(Input::Write(SHARD, "peach".into()));
    cluster.run_until("a second history", |it| it.holds("c", SHARD, "peach"));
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
    commit_peach(&mut cluster, "a2");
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

#[test]
fn a_node_that_has_applied_a_losing_history_serves_no_shard_that_the_winner_split_off() {
    let mut cluster = release_beside_a_clone();
    commit_peach(&mut cluster, "a");
    assert_c_stays_out_of_a_new_shard(cluster);
}

#[test]
fn a_node_that_has_applied_a_fork_within_a_term_serves_no_new_shard_even_after_a_restart() {
    let mut cluster = assert_c_stays_out_of_a_new_shard(fork_within_a_term());
    cluster.restart("c");
    cluster.commit(UPPER, "quince");
    assert!(!cluster.holds("c", UPPER, "quince"), "a restart has let c serve the new shard");
}

fn rows_of_peach(cluster: &Cluster, name: Name) -> usize {
    let drive = cluster.processes[name].disk.drive.borrow();
    payments_of("peach").iter().filter(|payment| drive.recorded().any(|id| *id == payment.id())).count()
}

/// The payments of the word that the process says are accepted, by their numbers.
fn accepted(cluster: &Cluster, name: Name, word: &str) -> Vec<usize> {
    let ledger = &cluster.processes[name].host.machine(SHARD).unwrap().ledger;
    let statuses = payments_of(word).into_iter().map(|it| ledger.read(&Read::Status(it.id())));
    statuses.enumerate().filter(|(_, status)| *status == ShardReply::Accepted).map(|it| it.0).collect()
}

/// The true history spends the coin for `melon`, and passes the serials of `peach`. Then clients send `peach` again.
fn assert_peach_is_lost_to(mut cluster: Cluster, name: Name) {
    cluster.links = None;
    ["melon", "olive"].into_iter().for_each(|word| cluster.commit(SHARD, word));
    cluster.run_until("the true history to arrive", |it| it.holds(name, SHARD, "olive"));
    let assert_statuses = |cluster: &Cluster| {
        assert_eq!(accepted(cluster, name, "melon").len(), payments_of("melon").len());
        let lost = accepted(cluster, name, "peach");
        assert!(!lost.contains(&0), "{name} says that two payments have spent one coin");
        assert!(lost.is_empty(), "{name} says `accepted` of payments that its history lacks");
    };
    assert_statuses(&cluster);
    cluster.run(3.0);
    cluster.restart(name);
    // Some scripts have lost `a` for good.
    cluster.at(name).take(Input::Vouch);
    cluster.run_until("the restart to end", |it| it.holds(name, SHARD, "olive"));
    assert_statuses(&cluster);

    cluster.commit(SHARD, "peach");
    cluster.run_until("peach to arrive", |it| it.holds(name, SHARD, "peach"));
    let audit = |name| cluster.processes[name].host.machine(SHARD).unwrap().ledger.audit();
    assert_eq!(audit(name), audit("b"), "{name} has taken new payments for repeated ones");
    assert_eq!(accepted(&cluster, name, "peach"), Vec::from_iter(1..payments_of("peach").len()));
}

/// Takes the leader to a checkpoint, after which a replica that is cut off needs a snapshot.
pub fn truncate_the_log(cluster: &mut Cluster) {
    cluster.run(61.0);
    (0..24).for_each(|_| cluster.commit(SHARD, &"b".repeat(4 << 20)));
    cluster.run(5.0);
}

/// `a` is gone, and `b` goes back to its backup.
fn accept_the_loss(cluster: &mut Cluster, backup_of_b: DiskImage) {
    cluster.processes.remove("a");
    cluster.in_flight.clear();
    cluster.link_only(&[("b", "c")]);
    cluster.start("b", backup_of_b);
    cluster.run(1.0);
    cluster.at("b").take(Input::AcceptLoss);
    cluster.run(15.0);
}

/// The disk does not know that `peach` was committed, so the true leader replaces it like any other tail.
#[test]
fn a_row_of_a_losing_history_does_not_count_after_a_crash() {
    let crashed = (0..100).map(|seed| {
        let mut cluster = release_beside_a_clone();
        commit_peach(&mut cluster, "a");
        cluster.run(0.1);
        cluster.at("c").disk.drive.borrow_mut().crash(&mut SimRng::new(seed));
        cluster
    });
    let mut keeping_rows = crashed.filter(|it| rows_of_peach(it, "c") == payments_of("peach").len());
    let mut cluster = keeping_rows.next().expect("the script needs a crash that keeps the rows");
    cluster.restart("c");
    assert_peach_is_lost_to(cluster, "c");
}

/// The true leader has truncated the entries by whose hashes `c` would have noticed the fork.
#[test]
fn a_row_of_a_fork_within_a_term_does_not_count_after_a_snapshot() {
    let mut cluster = fork_within_a_term();
    truncate_the_log(&mut cluster);
    assert_peach_is_lost_to(cluster, "c");
}

#[test]
fn a_row_of_an_abandoned_snapshot_does_not_count_after_an_accepted_loss() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let backup = cluster.image("b");
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "peach");
    truncate_the_log(&mut cluster);
    cluster.links = None;
    cluster.run_until("rows to arrive", |it| rows_of_peach(it, "c") > 0);
    accept_the_loss(&mut cluster, backup);
    assert_peach_is_lost_to(cluster, "c");
}

#[test]
fn a_row_that_is_newer_than_its_snapshot_does_not_count_after_an_accepted_loss() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    cluster.link_only(&[("a", "b")]);
    truncate_the_log(&mut cluster);
    let backup = cluster.image("b");
    cluster.commit(SHARD, "peach");
    cluster.links = None;
    cluster.run_until("a snapshot", |it| it.processes["c"].host.machine(SHARD).unwrap().was_loaded);
    accept_the_loss(&mut cluster, backup);
    assert_peach_is_lost_to(cluster, "c");
}

/// Its rows are sound, and its checkpoint is not.
#[test]
fn a_row_of_a_dropped_replica_does_not_count_for_its_next_state() {
    let mut cluster = release_beside_a_clone();
    commit_peach(&mut cluster, "a");
    cluster.at("c").disk.drive.borrow_mut().sync_history();
    cluster.at("c").disk.drive.borrow_mut().drop_replica(SHARD, false);
    cluster.restart("c");
    assert!(rows_of_peach(&cluster, "c") > 0, "the script needs the rows to stay");
    assert_peach_is_lost_to(cluster, "c");
}

/// The outage keeps `d` from being promoted. After the loss the move is undone, and `d` hears of that only as it is added again.
#[test]
fn a_row_of_a_deleted_learner_does_not_count_for_its_successor() {
    let members = |it: &Cluster| it.status("b").route.unwrap().membership;
    let move_to_d = ChangeKind::Move { from: Some(node("a")), to: node("d") };
    let mut cluster = Cluster::form(&["a", "b", "c", "d"]);
    cluster.send_order(SHARD, move_to_d);
    cluster.run_until("a learner", |it| members(it).learner().is_some());
    cluster.is_archive_down = true;
    cluster.run(3.0);
    let backup = cluster.image("b");
    cluster.link_only(&[("a", "b"), ("a", "d")]);
    cluster.commit(SHARD, "peach");
    assert!(cluster.holds("d", SHARD, "peach"), "the script needs the learner to apply peach");

    cluster.is_archive_down = false;
    accept_the_loss(&mut cluster, backup);
    cluster.run(60.0);
    assert!(members(&cluster).learner().is_none(), "the script needs the move to be undone");
    cluster.links = None;
    cluster.order(SHARD, move_to_d);
    assert!(rows_of_peach(&cluster, "d") > 0, "the script needs the rows to stay");
    assert_peach_is_lost_to(cluster, "d");
}

/// When the fetch began, `c` had nothing that the snapshot lacks.
#[test]
fn a_snapshot_does_not_replace_entries_that_were_applied_during_its_fetch() {
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let backup = cluster.image("b");
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "peach");
    truncate_the_log(&mut cluster);
    cluster.links = None;
    cluster.run_until("rows to arrive", |it| rows_of_peach(it, "c") > 0);
    cluster.at("a").is_paused = true;
    cluster.link_only(&[("b", "c")]);
    cluster.start("b", backup);
    cluster.run(0.2);
    cluster.at("b").take(Input::AcceptLoss);
    // This ends before the fetch would time out.
    cluster.commit(SHARD, "melon");
    assert!(cluster.is_released(SHARD, "melon"), "the script needs melon to be released");

    (cluster.at("a").is_paused, cluster.links) = (false, None);
    cluster.run(10.0);
    assert!(cluster.holds("c", SHARD, "melon"), "a snapshot has replaced a released entry");
    cluster.assert_serves("olive");
}

/// The offer is delayed until `c` has stored the new era's first entry, and has yet to hear that it is committed.
#[test]
fn a_snapshot_does_not_replace_entries_that_were_stored_before_its_offer_and_applied_since() {
    let is_fetching = |it: &Cluster| matches!(it.status("c").phase, Phase::Receiving { .. });
    let mut cluster = Cluster::form(&["a", "b", "c"]);
    let backup = cluster.image("b");
    cluster.link_only(&[("a", "b")]);
    cluster.commit(SHARD, "peach");
    truncate_the_log(&mut cluster);
    cluster.links = None;
    let mut steps = (0..2_000).filter_map(|_| {
        let before = (cluster.at("c").past.clone(), cluster.in_flight.clone());
        cluster.run(0.006);
        is_fetching(&cluster).then_some(before)
    });
    let (unoffered, mut offer) = steps.next().expect("the script needs an offer");
    offer.retain(|&(from, to, _)| (from, to) == ("a", node("c")));
    cluster.processes.insert("c", Process::resume(unoffered));

    cluster.at("a").is_paused = true;
    cluster.in_flight.clear();
    cluster.link_only(&[("b", "c"), ("a", "c")]);
    cluster.start("b", backup);
    cluster.run(0.2);
    cluster.at("b").take(Input::AcceptLoss);
    let old_term = cluster.status("c").applied_term;
    let stored_terms = |it: &Cluster| it.processes["c"].disk.stored().unwrap().remove(0).terms;
    cluster.run_until("an entry of the new era", |it| stored_terms(it).iter().any(|it| it.term > old_term));
    cluster.in_flight.extend(offer);
    cluster.run_until("the new era", |it| it.status("c").applied_term > old_term);
    cluster.run(0.1);
    assert!(is_fetching(&cluster), "the script needs a fetch that no new entry has ended");

    cluster.at("a").is_paused = false;
    cluster.run(10.0);
    assert!(!cluster.holds("c", SHARD, "peach"), "a snapshot has replaced the new era");
    cluster.assert_serves("olive");
}

/// No payment spends the outputs of these, so a state has accepted one just if it has its coin.
#[test]
fn the_rows_that_count_agree_with_the_coins_whatever_follows_a_fork() {
    let payments = PAYING_WORDS.map(payments_of).concat();
    for seed in 0..200 {
        let mut rng = SimRng::new(seed);
        let (mut cluster, names) = if rng.chance(0.5) {
            let mut cluster = release_beside_a_clone();
            commit_peach(&mut cluster, "a");
            (cluster, ["a2", "b", "c"])
        } else {
            (fork_within_a_term(), ["a", "b", "c"])
        };
        let mut backups = names.map(|name| cluster.image(name));
        for _ in 0..25 {
            let (at, group) = (rng.number(0..=2), rng.pick(&[SHARD, UPPER]));
            let (name, leader) = (names[at], cluster.leader(group));
            let Some(drive) = cluster.processes.get(name).map(|it| it.disk.drive.clone()) else { continue };
            match rng.number(0..=10) {
                0 => cluster.links = None,
                1 => cluster.link_only(&[(name, names[(at + 1) % 3])]),
                2 => {
                    drive.borrow_mut().crash(&mut rng);
                    cluster.restart(name);
                }
                3 if drive.borrow().groups().contains(&group) => {
                    drive.borrow_mut().sync_history();
                    drive.borrow_mut().drop_replica(group, false);
                    cluster.restart(name);
                }
                4 => backups[at] = cluster.image(name),
                5 => cluster.start(name, backups[at].clone()),
                6 => drop(cluster.at(name).take(Input::AcceptLoss)),
                7 if leader.is_some() && group == SHARD => {
                    cluster.send_order(SHARD, ChangeKind::Split(prefix('n')))
                }
                _ => {
                    let word = rng.pick(&PAYING_WORDS).to_string();
                    leader
                        .into_iter()
                        .for_each(|it| drop(cluster.at(it).take(Input::Write(group, word.clone()))));
                }
            }
            cluster.run(rng.pick(&[0.02, 0.1, 3.0]));
            for (name, process) in &cluster.processes {
                for ledger in
                    process.host.statuses().filter_map(|it| Some(&process.host.machine(it.group)?.ledger))
                {
                    for payment in &payments {
                        let is_accepted = ledger.read(&Read::Status(payment.id())) == ShardReply::Accepted;
                        assert_eq!(is_accepted, ledger.has(&payment.spend(0)), "seed {seed}: on {name}");
                    }
                }
            }
        }
    }
}
