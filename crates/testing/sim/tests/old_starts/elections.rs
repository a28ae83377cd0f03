//! Elections among voters with equal logs, where links work one way or machines are slow.

use std::{collections::BTreeSet, mem, time::Duration};

use tollgate_known_bug::known_bug;
use tollgate_multiraft::ReplicaMessage;
use tollgate_topology::NodeId;

use crate::cluster::*;

const NAMES: [Name; 3] = ["a", "b", "c"];
const STEP_MS: u64 = 5;
/// In seconds, with a margin for rounding.
const ONE_STEP: f32 = 0.006;
const LINKS: [(Name, Name); 6] = [("a", "b"), ("b", "a"), ("a", "c"), ("c", "a"), ("b", "c"), ("c", "b")];

/// Three pre-candidates that cannot reach each other.
fn leaderless() -> Cluster {
    let mut cluster = Cluster::form(&NAMES);
    cluster.link_only(&[]);
    cluster.run(4.0);
    assert_eq!(cluster.leader(SHARD), None, "the script needs the leader to step down");
    cluster
}

/// How often each process takes a turn, and how often its log is synced. Zero stands for every step.
#[derive(Debug, Clone, Copy)]
struct Pace {
    turn_ms: [u64; 3],
    sync_ms: [u64; 3],
}

/// Returns the milliseconds until `is_done`, or `None` after a minute. Messages wait for a process that stands still.
fn run_at(
    cluster: &mut Cluster,
    pace: Pace,
    mut is_done: impl FnMut(&mut Cluster, u64) -> bool,
) -> Option<u64> {
    let mut waiting = Vec::new();
    (0..60_000).step_by(STEP_MS as usize).find(|&now| {
        waiting.append(&mut cluster.in_flight);
        for (at, name) in NAMES.into_iter().enumerate() {
            let (turn_ms, sync_ms) = (pace.turn_ms[at].max(STEP_MS), pace.sync_ms[at]);
            let process = cluster.at(name);
            if sync_ms > 0 && now % sync_ms == 0 {
                process.take(Input::HangDisk);
                process.take(Input::SyncLog);
            }
            process.is_paused = now % turn_ms != 0;
            if !process.is_paused {
                process.take(Input::Wake(Duration::from_millis(turn_ms - STEP_MS)));
                cluster.in_flight.extend(waiting.extract_if(.., |(_, to, _)| *to == node(name)));
            }
        }
        cluster.run(ONE_STEP);
        is_done(cluster, now)
    })
}

fn has_leader(cluster: &mut Cluster, _: u64) -> bool {
    cluster.processes.values().any(|it| it.host.leads(SHARD))
}

/// Every choice of one-way links in which two voters can reach each other.
fn links_with_a_majority() -> impl Iterator<Item = BTreeSet<(Name, Name)>> {
    let choose = |bits: u32| (0..6).filter(|at| bits >> at & 1 == 1).map(|at| LINKS[at]).collect();
    (0..64).map(choose).filter(|it: &BTreeSet<_>| it.iter().any(|&(from, to)| it.contains(&(to, from))))
}

fn term(cluster: &Cluster, name: Name) -> u64 {
    cluster.processes[name].host.route(SHARD).unwrap().term
}

/// Runs with no links until the pre-candidate asks again. Returns its requests, and leaves nothing in flight.
fn next_requests(cluster: &mut Cluster, name: Name) -> Vec<(Name, NodeId, ReplicaMessage)> {
    cluster.link_only(&[]);
    cluster.in_flight.clear();
    let is_request = |(from, _, message): &(Name, NodeId, ReplicaMessage)| {
        *from == name && format!("{message:?}").contains("MsgRequestPreVote")
    };
    cluster.run_until("a pre-vote", |cluster| cluster.in_flight.iter().any(is_request));
    cluster.in_flight.drain(..).filter(is_request).collect()
}

/// The others withdraw for `c`, and become followers with no leader. Their grants are then in flight.
fn withdraw_for_c(cluster: &mut Cluster) {
    cluster.in_flight = next_requests(cluster, "c");
    cluster.links = None;
    cluster.run(ONE_STEP);
}

/// The grant of `b` is so late that its own request overtakes it. What `c` sends in return is reordered too.
#[test]
fn the_winner_of_a_tie_does_not_help_its_rival_to_split_the_vote() {
    let mut cluster = leaderless();
    let before = term(&cluster, "c");
    withdraw_for_c(&mut cluster);
    let late_grants = mem::take(&mut cluster.in_flight);
    cluster.in_flight = next_requests(&mut cluster, "b");
    cluster.link_only(&[("b", "c")]);
    cluster.run(ONE_STEP);
    cluster.in_flight.reverse();
    cluster.in_flight.extend(late_grants);
    cluster.run(0.3);
    assert_eq!((cluster.leader(SHARD), term(&cluster, "c")), (Some("c"), before + 1), "the vote was split");
}

/// Counted in turns, the shortest timeout would be 14 of them.
#[test]
fn starved_followers_without_a_leader_make_up_their_ticks() {
    let mut cluster = leaderless();
    let before = term(&cluster, "b");
    withdraw_for_c(&mut cluster);
    cluster.link_only(&[("a", "b")]);
    let pace = Pace { turn_ms: [300; 3], sync_ms: [0; 3] };
    let took = run_at(&mut cluster, pace, |cluster, _| term(cluster, "b") > before).unwrap();
    assert!(took <= 12 * 300, "the next election began after {took} ms");
}

/// If `a` made up its ticks as a candidate, it would always give up before the vote of `b` arrived.
#[test]
fn a_starved_candidate_waits_for_a_voter_that_is_slower_still() {
    let mut cluster = leaderless();
    withdraw_for_c(&mut cluster);
    cluster.link_only(&[("a", "b")]);
    let pace = Pace { turn_ms: [200, 2500, 0], sync_ms: [0; 3] };
    assert!(run_at(&mut cluster, pace, has_leader).is_some(), "no leader after a minute");
}

#[test]
fn two_voters_that_hear_each_other_elect_a_leader_whatever_the_third_hears() {
    let slow_disks = [700, 710, 690];
    let starved = [800, 770, 830];
    for (turn_ms, sync_ms) in
        [([0; 3], [0; 3]), (starved, [0; 3]), ([0; 3], slow_disks), (starved, [2000, 2100, 1900])]
    {
        for links in links_with_a_majority() {
            let (mut cluster, pace) = (leaderless(), Pace { turn_ms, sync_ms });
            cluster.links = Some(links);
            let took = run_at(&mut cluster, pace, has_leader);
            assert!(took.is_some_and(|it| it < 10_000), "{took:?} ms at {pace:?} with {:?}", cluster.links);
        }
    }
}

/// A vote takes `b` two turns, one to cast it and one to send it. By then `c` has given up, however often it has doubled its timeout.
#[test]
fn a_leader_is_elected_with_a_voter_that_takes_one_turn_in_2500_ms() {
    known_bug("claims-on-slow-machines", "no leader after a minute", || {
        let mut cluster = leaderless();
        cluster.link_only(&[("b", "c")]);
        let pace = Pace { turn_ms: [0, 2500, 0], sync_ms: [0; 3] };
        assert!(run_at(&mut cluster, pace, has_leader).is_some(), "no leader after a minute");
    });
}
