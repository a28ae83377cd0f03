//! Nodes under load have slow disks, too little processor time, slow witnesses or a slow archive. In most cases one of them dies too.

use std::collections::{BTreeMap, BTreeSet};
use std::{iter::repeat_with, time::Duration};

use rayon::prelude::*;
use tollgate_known_bug::known_bug;
use tollgate_payment::{ClientRequest, Draft};
use tollgate_topology::timeouts::CLAIM_LIMIT;
use tollgate_topology::{GroupId, NodeId};

use super::{BusyDisks, ClaimAges, TURN, coins, leader, now, run, run_each, slow_down_witnesses};
use crate::attacks::resolver::{merge, output};
use crate::attacks::script::{AttackScript, MOMENT, SHARD};

/// Processes that are starved of processor time: each runs for one turn, and then stands still for up to `stall`.
struct Starvation {
    stall: Duration,
    wakes: BTreeMap<NodeId, Duration>,
}

impl Starvation {
    fn turn(&mut self, script: &mut AttackScript) {
        let now = now(script);
        for (&node, wake) in &mut self.wakes {
            let server = script.server(node);
            if *wake <= now {
                script.world.resume(server);
                *wake = now + TURN + script.world.rng.up_to(self.stall);
            } else if let Some(process) = &mut script.world.servers[server].process {
                process.backlog.get_or_insert_default();
            }
        }
    }
}

/// Each has a time in milliseconds.
#[derive(Debug, Clone, Copy)]
enum Case {
    /// Every disk takes this long to sync.
    SlowDisks(u64),
    /// Every node stands still for up to this long between turns.
    Starved(u64),
    /// Only one follower does, and the node that dies is its leader.
    SlowSurvivor(u64),
    /// An upload takes up to this long.
    SlowArchive(u64),
    /// No node dies. A node's sync takes the first time, and an upload up to the second.
    SlowArchiveAlone(u64, u64),
    /// Every mark takes this long.
    SlowWitnesses(u64),
    /// The same, and no node dies.
    SlowWitnessesAlone(u64),
    /// No node dies. A node's sync takes the first time, and a mark the second.
    SharedDisk(u64, u64),
}

pub(super) fn eight_shards(script: &mut AttackScript) -> Vec<GroupId> {
    let mut shards = Vec::from_iter(script.world.shards().map(|(id, _)| id));
    for _ in 0..2 {
        for shard in shards.clone() {
            shards.push(script.split_shard(shard));
        }
    }
    shards
}

/// Both are counted from the death at the earliest.
#[derive(Debug, Default, Clone, Copy)]
struct Outcome {
    /// The longest that one payment held one coin.
    longest_claim: Duration,
    /// The longest that a group of valid rivals had no winner.
    longest_contest: Duration,
}

/// Sends payments across shards, some with rivals that are resent. After a few seconds one node dies.
fn slow_failover(script: &mut AttackScript, case: Case) -> Outcome {
    let mut shards = eight_shards(script);
    let mut coins = coins(script, 4000);
    let (sync_ms, stall_ms, starved) = match case {
        Case::SlowDisks(sync_ms) => (sync_ms, 0, Vec::new()),
        Case::Starved(stall_ms) => (0, stall_ms, script.world.nodes()),
        Case::SlowArchive(upload_ms) => {
            script.world.mix.archive_delay = Duration::from_millis(upload_ms);
            (0, 0, Vec::new())
        }
        Case::SlowArchiveAlone(sync_ms, upload_ms) => {
            script.world.mix.archive_delay = Duration::from_millis(upload_ms);
            (sync_ms, 0, Vec::new())
        }
        Case::SlowWitnesses(witness_ms) | Case::SlowWitnessesAlone(witness_ms) => {
            slow_down_witnesses(script, witness_ms);
            (0, 0, Vec::new())
        }
        Case::SharedDisk(sync_ms, witness_ms) => {
            slow_down_witnesses(script, witness_ms);
            (sync_ms, 0, Vec::new())
        }
        Case::SlowSurvivor(stall_ms) => {
            shards = vec![SHARD];
            (0, stall_ms, vec![script.members::<3>()[2]])
        }
    };
    let mut disks = BusyDisks::new(script, Duration::from_millis(sync_ms));
    let wakes = starved.into_iter().map(|node| (node, Duration::ZERO)).collect();
    let mut starvation = Starvation { stall: Duration::from_millis(stall_ms), wakes };
    let death = now(script) + Duration::from_secs(4) + script.world.rng.up_to(Duration::from_secs(2));
    let (mut outcome, mut is_dead) = (Outcome::default(), false);
    let (mut ages, mut contests, mut caught) = (ClaimAges::default(), Vec::new(), BTreeSet::new());
    while now(script) < death + Duration::from_secs(30) {
        let time = now(script);
        disks.turn(script);
        starvation.turn(script);
        if !is_dead && time >= death {
            let shard = script.world.rng.pick(&shards);
            if let Some(node) = leader(script, shard) {
                if !matches!(
                    case,
                    Case::SlowArchiveAlone(..) | Case::SlowWitnessesAlone(_) | Case::SharedDisk(..)
                ) {
                    script.world.crash(script.server(node));
                }
                is_dead = true;
            }
        }
        let mut sent = Vec::new();
        if time < death + Duration::from_secs(5) && script.world.rng.chance(0.6) {
            let rng = &mut script.world.rng;
            if rng.chance(0.05) {
                let mut inputs = coins.split_off(coins.len() - rng.pick(&[4, 5, 6, 7]));
                let rivals = Vec::from_iter((0..rng.pick(&[2, 3, 4])).map(|_| {
                    rng.shuffle(&mut inputs);
                    merge(inputs[..rng.number(2..=inputs.len() - 1)].to_vec())
                }));
                sent.extend(rivals.clone());
                contests.push((time, rivals));
            } else {
                sent.push(merge(coins.split_off(coins.len() - rng.pick(&[2, 2, 3, 5]))));
                caught.extend((!is_dead).then_some(sent[0].id()));
            }
        }
        // Other work, so that each log has more to do than its 16 uncommitted entries, as under any real load.
        let mint = || Draft::mint(script.world.rng.bits(), vec![output(1)]).seal().expect("a mint is valid");
        sent.extend(repeat_with(mint).take(2));
        contests.retain(|(since, rivals)| {
            outcome.longest_contest = outcome.longest_contest.max(time - death.max(*since).min(time));
            !rivals.iter().any(|it| script.is_accepted(it.id()))
        });
        sent.extend(contests.iter().flat_map(|it| &it.1).filter(|_| script.world.rng.chance(0.02)).cloned());
        for payment in sent {
            let server = script.world.any_running().expect("most nodes run");
            script.world.call(server, ClientRequest::Submit(payment));
        }
        let mut is_quiet = contests.is_empty();
        for (holder, since) in ages.update(script) {
            // A payment that the death caught under way has only the limit, however late its claim was granted.
            let from = if caught.contains(&holder) { death } else { death.max(since) };
            outcome.longest_claim = outcome.longest_claim.max(time.saturating_sub(from));
            is_quiet = false;
        }
        if time > death + Duration::from_secs(12) && is_quiet {
            break;
        }
        script.wait(TURN);
    }
    outcome
}

/// A test of a known bug stops at the first seed that shows it. It may try many, since any change to the code changes what
/// a seed does.
const MANY: u64 = 200;

fn expect_within_limit(case: Case, seeds: u64, what: &str, figure: fn(Outcome) -> Duration) {
    (0..seeds).into_par_iter().panic_fuse().for_each(|seed| {
        let took = figure(run(seed, |script| slow_failover(script, case)));
        assert!(took <= CLAIM_LIMIT, "{what} outlasted its limit: {took:?}, with {case:?} and seed {seed}");
    });
}

#[test]
fn claims_end_when_a_majority_includes_one_very_slow_follower() {
    expect_within_limit(Case::SlowSurvivor(1500), 8, "a claim", |it| it.longest_claim);
}

#[test]
fn claims_end_when_a_node_dies_among_starved_ones() {
    expect_within_limit(Case::Starved(800), 24, "a claim", |it| it.longest_claim);
}

/// A follower has just stood still, so the leader is as patient as it can be. Then it loses its majority, though the
/// follower still hears it. In the second case it also hears the other follower, which asks for votes.
#[test]
fn patience_with_a_slow_follower_does_not_keep_a_deaf_leader_in_office() {
    for hears_the_other in [false, true] {
        run_each(64, |script| {
            let [leader, slow, other] = script.members();
            let server = script.server(slow);
            script.world.servers[server].process.as_mut().expect("it runs").backlog.get_or_insert_default();
            script.wait(Duration::from_millis(1500));
            script.world.resume(server);
            script.wait(MOMENT);
            script.cut_one_way(slow, leader);
            match hears_the_other {
                true => script.cut_one_way(leader, other),
                false => script.cut_one_way(other, leader),
            }
            script.expect_within(CLAIM_LIMIT * 6 / 10, "an election", |it| it.leads(slow) || it.leads(other));
        });
    }
}

#[test]
fn claims_end_when_a_node_dies_among_slow_disks() {
    expect_within_limit(Case::SlowDisks(700), MANY, "a claim", |it| it.longest_claim);
}

#[test]
fn claims_end_when_a_node_dies_among_very_starved_ones() {
    known_bug("claims-on-slow-machines", "a claim outlasted its limit", || {
        expect_within_limit(Case::Starved(1500), MANY, "a claim", |it| it.longest_claim)
    });
}

#[test]
fn rivals_find_a_winner_when_a_node_dies_among_slow_disks() {
    expect_within_limit(Case::SlowDisks(400), MANY, "a contest", |it| it.longest_contest);
}

#[test]
fn claims_end_when_a_majority_includes_a_follower_that_stands_still_for_seconds() {
    known_bug("claims-on-slow-machines", "a claim outlasted its limit", || {
        expect_within_limit(Case::SlowSurvivor(2500), MANY, "a claim", |it| it.longest_claim)
    });
}

#[test]
fn claims_end_when_a_node_dies_beside_slow_witnesses() {
    expect_within_limit(Case::SlowWitnesses(300), 4, "a claim", |it| it.longest_claim);
}

#[test]
fn claims_end_when_a_node_dies_beside_a_very_slow_archive() {
    expect_within_limit(Case::SlowArchive(2500), 4, "a claim", |it| it.longest_claim);
}

#[test]
fn claims_end_and_rivals_find_a_winner_beside_a_slow_archive_while_every_voter_is_up() {
    let slow_witnesses = [150, 400].map(Case::SlowWitnessesAlone);
    for case in
        [Case::SlowArchiveAlone(0, 2500), Case::SlowArchiveAlone(100, 450)].into_iter().chain(slow_witnesses)
    {
        expect_within_limit(case, 3, "a claim or a contest", |it| it.longest_claim.max(it.longest_contest));
    }
}

#[test]
fn claims_end_beside_slow_witnesses_while_every_voter_is_up() {
    for case in [Case::SlowWitnessesAlone(480), Case::SlowWitnessesAlone(700), Case::SharedDisk(100, 450)] {
        expect_within_limit(case, 3, "a claim", |it| it.longest_claim);
    }
}

#[test]
fn rivals_find_a_winner_beside_slow_witnesses_while_every_voter_is_up() {
    expect_within_limit(Case::SlowWitnessesAlone(480), MANY, "a contest", |it| it.longest_contest);
}

#[test]
fn rivals_find_a_winner_beside_slow_witnesses_on_a_somewhat_slow_disk() {
    expect_within_limit(Case::SharedDisk(100, 450), MANY, "a contest", |it| it.longest_contest);
}

#[test]
fn claims_end_beside_very_slow_witnesses_while_every_voter_is_up() {
    expect_within_limit(Case::SlowWitnessesAlone(2500), MANY, "a claim", |it| it.longest_claim);
}

#[test]
fn claims_end_while_every_voter_is_up_on_a_slow_disk_that_the_witnesses_share() {
    expect_within_limit(Case::SharedDisk(700, 1400), MANY, "a claim", |it| it.longest_claim);
}

#[test]
fn rivals_find_a_winner_while_every_voter_is_up_on_a_slow_disk_that_the_witnesses_share() {
    expect_within_limit(Case::SharedDisk(300, 600), MANY, "a contest", |it| it.longest_contest);
}

/// Shows the margin that the tests above have: `CASES=Starved SEEDS=200 cargo test --release -p tollgate-sim --lib margins -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement"]
fn margins() {
    use Case::*;
    let (wanted, seeds) = (std::env::var("CASES").unwrap_or_default(), std::env::var("SEEDS"));
    let seeds = 0..seeds.map_or(48, |it| it.parse().expect("SEEDS is a number"));
    let starved = [Starved(800), Starved(1500), SlowSurvivor(1500), SlowSurvivor(2500)];
    let disks =
        [SlowDisks(400), SlowDisks(700), SharedDisk(100, 450), SharedDisk(300, 600), SharedDisk(700, 1400)];
    let cases = starved.into_iter().chain(disks).chain([480, 2500].map(SlowWitnessesAlone));
    for case in cases.filter(|it| wanted.split(' ').any(|word| format!("{it:?}").contains(word))) {
        let play = |seed| (run(seed, |script| slow_failover(script, case)), seed);
        let outcomes: Vec<(Outcome, u64)> = seeds.clone().into_par_iter().map(play).collect();
        let summary = |figure: fn(&Outcome) -> Duration| {
            let mut times = Vec::from_iter(outcomes.iter().map(|(it, seed)| (figure(it), seed)));
            times.sort_unstable();
            let [(median, _), (p90, _), (most, seed)] =
                [50, 90, 100].map(|it| times[(times.len() - 1) * it / 100]);
            let late = times.iter().filter(|it| it.0 > CLAIM_LIMIT).count();
            format!("median {median:.1?}, p90 {p90:.1?}, most {most:.1?} (seed {seed}), {late} late")
        };
        println!(
            "{case:?}: claims {}; contests {}",
            summary(|it| it.longest_claim),
            summary(|it| it.longest_contest)
        );
    }
}
