//! Elections among voters with equal logs, where links work one way or machines are slow. Every voter reaches the witnesses.

use std::{collections::BTreeSet, mem, time::Duration};

use tollgate_known_bug::known_bug;
use tollgate_sim::DiskQueue;

use crate::cluster::{Cluster, Name};
use crate::process::{Input, Packet, SHARD, STEP};

const STEP_MS: u64 = STEP.as_millis() as u64;
const LINKS: [(Name, Name); 6] = [('a', 'b'), ('b', 'a'), ('a', 'c'), ('c', 'a'), ('b', 'c'), ('c', 'b')];

fn link_voters(cluster: &mut Cluster, sides: &str) {
    cluster.link(&format!("a123 b123 c123 {sides}"));
}

/// Three pre-candidates that cannot reach each other.
fn leaderless() -> Cluster {
    let mut cluster = Cluster::form_among(3);
    link_voters(&mut cluster, "");
    cluster.run(4.0);
    assert_eq!(cluster.leaders(SHARD), [], "the script needs the leader to step down");
    cluster
}

/// How often each process takes a turn, and how often its log is synced. Zero stands for every step.
#[derive(Debug, Clone, Copy)]
struct Pace {
    turn_ms: [u64; 3],
    sync_ms: [u64; 3],
}

/// Returns the milliseconds until `is_done`, or `None` after a minute. Messages wait for a process that stands still.
fn run_at(cluster: &mut Cluster, pace: Pace, is_done: impl Fn(&Cluster) -> bool) -> Option<u64> {
    let mut waiting = Vec::new();
    (0..60_000).step_by(STEP_MS as usize).find(|&now| {
        waiting.append(&mut cluster.in_flight);
        for (at, name) in "abc".chars().enumerate() {
            let (turn_ms, sync_ms) = (pace.turn_ms[at].max(STEP_MS), pace.sync_ms[at]);
            let process = cluster.at(name);
            if sync_ms > 0 && now % sync_ms == 0 {
                process.take(Input::Hang([true; 2]));
                process.take(Input::Work(DiskQueue::Log));
            }
            process.is_paused = now % turn_ms != 0;
            if !process.is_paused {
                process.take(Input::Wake(Duration::from_millis(turn_ms - STEP_MS)));
            }
        }
        let is_awake = |to: &Name| cluster.processes.get(to).is_none_or(|it| !it.is_paused);
        cluster.in_flight = waiting.extract_if(.., |(_, to, _)| is_awake(to)).collect();
        cluster.step();
        is_done(cluster)
    })
}

fn has_leader(cluster: &Cluster) -> bool {
    cluster.processes.values().any(|it| it.host.leads(SHARD))
}

/// Every choice of one-way links in which two voters can reach each other.
fn links_with_a_majority() -> impl Iterator<Item = BTreeSet<(Name, Name)>> {
    let choose = |bits: u32| (0..6).filter(|at| bits >> at & 1 == 1).map(|at| LINKS[at]).collect();
    (0..64).map(choose).filter(|it: &BTreeSet<_>| it.iter().any(|&(from, to)| it.contains(&(to, from))))
}

/// Runs with no links until the pre-candidate asks again. Returns its requests, and leaves nothing in flight.
fn next_requests(cluster: &mut Cluster, name: Name) -> Vec<(Name, Name, Packet)> {
    link_voters(cluster, "");
    cluster.in_flight.clear();
    let is_request =
        |it: &(Name, Name, Packet)| it.0 == name && format!("{it:?}").contains("MsgRequestPreVote");
    cluster.until(|cluster| cluster.in_flight.iter().any(is_request));
    cluster.in_flight.drain(..).filter(is_request).collect()
}

/// The others withdraw for `c`, and become followers with no leader. Their grants are then in flight.
fn withdraw_for_c(cluster: &mut Cluster) {
    cluster.in_flight = next_requests(cluster, 'c');
    cluster.heal();
    cluster.step();
}

/// The grant of `b` is so late that its own request overtakes it. What `c` sends in return is reordered too.
#[test]
fn the_winner_of_a_tie_does_not_help_its_rival_to_split_the_vote() {
    let mut cluster = leaderless();
    let before = cluster.term('c');
    withdraw_for_c(&mut cluster);
    let late_grants = mem::take(&mut cluster.in_flight);
    cluster.in_flight = next_requests(&mut cluster, 'b');
    link_voters(&mut cluster, "bc");
    cluster.step();
    cluster.in_flight.reverse();
    cluster.in_flight.extend(late_grants);
    cluster.run(0.3);
    assert_eq!((cluster.leaders(SHARD), cluster.term('c')), (vec!['c'], before + 1), "the vote was split");
}

/// Counted in turns, the shortest timeout would be 14 of them.
#[test]
fn starved_followers_without_a_leader_make_up_their_ticks() {
    let mut cluster = leaderless();
    let before = cluster.term('b');
    withdraw_for_c(&mut cluster);
    link_voters(&mut cluster, "ab");
    let pace = Pace { turn_ms: [300; 3], sync_ms: [0; 3] };
    let took = run_at(&mut cluster, pace, |cluster| cluster.term('b') > before).unwrap();
    assert!(took <= 12 * 300, "the next election began after {took} ms");
}

/// If `a` made up its ticks as a candidate, it would always give up before the vote of `b` arrived.
#[test]
fn a_starved_candidate_waits_for_a_voter_that_is_slower_still() {
    let mut cluster = leaderless();
    withdraw_for_c(&mut cluster);
    link_voters(&mut cluster, "ab");
    let pace = Pace { turn_ms: [200, 2500, 0], sync_ms: [0; 3] };
    assert!(run_at(&mut cluster, pace, has_leader).is_some(), "no leader after a minute");
}

const STARVED: [u64; 3] = [800, 770, 830];
const STARVED_ON_SLOW_DISKS: Pace = Pace { turn_ms: STARVED, sync_ms: [2000, 2100, 1900] };

fn expect_within_ten_seconds(pace: Pace, is_done: fn(&Cluster) -> bool) {
    for links in links_with_a_majority() {
        let mut cluster = leaderless();
        cluster.links.as_mut().unwrap().extend(&links);
        let took = run_at(&mut cluster, pace, is_done);
        assert!(took.is_some(), "no leader after a minute at {pace:?} with {links:?}");
        assert!(took < Some(10_000), "an election took {took:?} ms at {pace:?} with {links:?}");
    }
}

#[test]
fn two_voters_that_hear_each_other_elect_a_leader_whatever_the_third_hears() {
    for (turn_ms, sync_ms) in [([0; 3], [0; 3]), ([0; 3], [700, 710, 690])] {
        expect_within_ten_seconds(Pace { turn_ms, sync_ms }, has_leader);
    }
}

/// The election is won in time. But each round trip to the witnesses takes the winner another turn.
#[test]
fn so_do_starved_ones() {
    for pace in [Pace { turn_ms: STARVED, sync_ms: [0; 3] }, STARVED_ON_SLOW_DISKS] {
        expect_within_ten_seconds(pace, |cluster| "abc".chars().any(|name| cluster.has_won(name)));
        known_bug("claims-on-slow-machines", "an election took", || {
            expect_within_ten_seconds(pace, has_leader)
        });
    }
}

/// A vote takes `b` two turns, one to cast it and one to send it. `c` would give up by then, unless it were told that the vote follows.
#[test]
fn a_leader_is_elected_with_a_voter_that_takes_one_turn_in_2500_ms() {
    let mut cluster = leaderless();
    link_voters(&mut cluster, "bc");
    let pace = Pace { turn_ms: [0, 2500, 0], sync_ms: [0; 3] };
    assert!(run_at(&mut cluster, pace, has_leader).is_some(), "no leader after a minute");
}
