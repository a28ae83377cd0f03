//! Rings of rivals on slow disks, whose clients resend twice a second to any node, amid other payments.

use std::collections::VecDeque;
use std::time::Duration;

use rayon::prelude::*;
use tollgate_known_bug::known_bug;
use tollgate_payment::{ClientRequest, Payment};
use tollgate_topology::timeouts::CLAIM_LIMIT;

use super::slow_machines::eight_shards;
use super::{BusyDisks, TURN, coins, each_seed, leader, now, run, run_each, slow_down_witnesses};
use crate::attacks::resolver::merge;
use crate::attacks::script::{AttackScript, SHARD};

const LOAD_FOR: Duration = Duration::from_secs(15);
const RESEND_AFTER: Duration = Duration::from_millis(500);

/// Returns how long each lone payment took, and how long each ring had a payment that had neither won nor lost. A death restarts those times.
fn play(script: &mut AttackScript, sync_ms: u64, mut death: Option<Duration>) -> [Vec<Duration>; 2] {
    eight_shards(script);
    let mut coins = coins(script, 4000);
    slow_down_witnesses(script, 2 * sync_ms);
    let (began, mut disks) = (now(script), BusyDisks::new(script, Duration::from_millis(sync_ms)));
    let (mut open, mut due) = (Vec::<(Duration, Vec<Payment>)>::new(), VecDeque::new());
    let mut times = [Vec::new(), Vec::new()];
    while now(script) < began + LOAD_FOR || (!open.is_empty() && now(script) < began + 4 * LOAD_FOR) {
        let time = now(script);
        disks.turn(script);
        if death.take_if(|after| began + *after <= time).is_some() {
            script.crash(leader(script, SHARD).expect("nothing has failed yet"));
            open.iter_mut().for_each(|(since, _)| *since = time);
        }
        if time < began + LOAD_FOR && script.world.rng.chance(0.6) {
            let ring = coins.split_off(coins.len() - script.world.rng.pick(&[2, 3, 5]));
            let pair = |at: usize| merge(vec![ring[at], ring[(at + 1) % ring.len()]]);
            let group = match script.world.rng.chance(0.06) {
                true => (0..ring.len()).map(pair).collect(),
                false => vec![merge(ring)],
            };
            due.push_front((time, group.clone()));
            open.push((time, group));
        }
        let is_decided = |script: &AttackScript, group: &[Payment]| {
            let has_won = |at: usize| script.is_accepted(group[at % group.len()].id());
            (0..group.len()).all(|at| (at..at + 3).any(has_won))
        };
        while let Some((_, group)) = due.pop_front_if(|(at, _)| *at <= time) {
            if !is_decided(script, &group) {
                for payment in &group {
                    let server = script.world.any_running().expect("most nodes run");
                    script.world.call(server, ClientRequest::Submit(payment.clone()));
                }
                due.push_back((time + RESEND_AFTER, group));
            }
        }
        for (since, group) in open.extract_if(.., |(_, group)| is_decided(script, group)) {
            times[usize::from(group.len() > 1)].push(time - since);
        }
        script.wait(TURN);
    }
    open.iter().for_each(|(since, group)| times[usize::from(group.len() > 1)].push(now(script) - *since));
    times
}

#[test]
fn slow_witnesses_are_not_taken_for_a_queue() {
    each_seed(8, |seed| {
        let [lone, _] = run(seed, |script| play(script, 400, None));
        let longest = lone.into_iter().max();
        assert!(longest <= Some(CLAIM_LIMIT), "a payment without a rival took {longest:?}");
    });
}

/// A write takes about a second. Rivals that collide in the logs need five.
#[test]
fn most_rings_on_slow_disks_need_only_two_writes() {
    each_seed(8, |seed| {
        let [_, mut rings] = run(seed, |script| play(script, 250, None));
        rings.sort_unstable();
        assert!(rings[rings.len() * 2 / 3] < Duration::from_secs(3), "{rings:?}");
    });
}

/// With a dry run for each link, it would take 20 s.
#[test]
fn a_chain_beside_slow_witnesses_advances_by_many_links_in_each_write() {
    run_each(64, |script| {
        eight_shards(script);
        let (mut coins, node) = (coins(script, 40), script.world.nodes()[0]);
        slow_down_witnesses(script, 1000);
        let mut link = merge(coins.split_off(30));
        script.ask(node, ClientRequest::Submit(link.clone()));
        script.expect_within(CLAIM_LIMIT, "the first link", |it| it.is_accepted(link.id()));
        for coin in coins {
            link = merge(vec![link.spend(0), coin]);
            script.ask(node, ClientRequest::Submit(link.clone()));
        }
        script.expect_within(Duration::from_secs(3), "the last link", |it| it.is_accepted(link.id()));
    });
}

fn times_around_a_death(seed: u64) -> Vec<Duration> {
    run(seed, |script| play(script, 400, Some(LOAD_FOR / 2))).concat()
}

/// If copies collide there, one payment in twenty is late.
#[test]
fn copies_of_a_payment_do_not_collide_at_a_new_leader_on_slow_disks() {
    let times: Vec<_> = (0..16).into_par_iter().flat_map(times_around_a_death).collect();
    let late = times.iter().filter(|&&it| it > CLAIM_LIMIT).count();
    assert!(200 * late < times.len(), "{late} of {} were late", times.len());
}

#[test]
fn the_first_seeds_of_rings_are_decided_in_time_around_a_death() {
    let longest = (0..8).into_par_iter().flat_map(times_around_a_death).max();
    assert!(longest <= Some(CLAIM_LIMIT), "a valid spend was undecided for {longest:?}");
}

/// A copy takes over the claims that the death has stranded. If it waited for their Abort and Release, the slowest would take over 9 s.
#[test]
fn a_resent_payment_needs_only_the_election_and_two_writes() {
    let longest_lone = |seed| run(seed, |it| play(it, 400, Some(LOAD_FOR / 2)))[0].iter().max().copied();
    let mut longest: Vec<_> = (0..8).into_par_iter().map(longest_lone).collect();
    longest.sort_unstable();
    assert!(longest[5] < Some(Duration::from_secs(8)), "{longest:?}");
}

/// Few seeds show the bug, and it stops at the first.
#[test]
fn rings_and_resent_payments_are_decided_when_a_node_dies_among_slow_disks_and_witnesses() {
    known_bug("rivals-on-slow-disks", "a valid spend was undecided", || {
        (0..2000).into_par_iter().panic_fuse().for_each(|seed| {
            let longest = times_around_a_death(seed).into_iter().max();
            assert!(longest <= Some(CLAIM_LIMIT), "a valid spend was undecided for {longest:?}");
        })
    });
}

#[test]
#[ignore = "a measurement"]
fn margins() {
    let seeds = std::env::var("SEEDS").map_or(3, |it| it.parse().expect("SEEDS is a number"));
    for (sync_ms, death) in [250, 300, 400].into_iter().flat_map(|ms| [(ms, None), (ms, Some(LOAD_FOR / 2))])
    {
        let runs: Vec<_> =
            (0..seeds).into_par_iter().map(|seed| run(seed, |it| play(it, sync_ms, death))).collect();
        let [lone, rings] = [0, 1].map(|kind| {
            let mut times = Vec::from_iter(runs.iter().flat_map(|it| it[kind].clone()));
            times.sort_unstable();
            let late = times.iter().filter(|&&it| it > CLAIM_LIMIT).count();
            format!(
                "{:.1?}, {late} of {} late",
                [50, 90, 100].map(|it| times[(times.len() - 1) * it / 100]),
                times.len()
            )
        });
        println!("{sync_ms} ms, death {death:?}: lone {lone}; rings {rings}");
    }
}
