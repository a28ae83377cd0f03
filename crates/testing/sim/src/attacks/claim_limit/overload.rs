//! Three teams whose [lanes take time](crate::processor) are offered more than their leaders can do.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use tollgate_known_bug::known_bug;
use tollgate_lane::Phase;
use tollgate_payment::{ClientRequest, Draft, Input, Payment};
use tollgate_topology::ClientId;
use tollgate_topology::timeouts::CLAIM_LIMIT;

use super::super::resolver::{merge, output};
use super::super::script::AttackScript;
use super::super::team_leaders::use_teams;
use super::{ClaimAges, claims, each_seed, now, run_with};
use crate::mix::Mix;
use crate::network::NetworkConditions;

const REQUEST_TIME: Duration = Duration::from_micros(100);
/// The payments a second that the three leaders can then do, give or take a twentieth.
const CAPACITY: usize = 6_000;
const STEP: Duration = Duration::from_millis(2);
/// What a node's mailbox holds, and how long a flood's payment waits in its fair queue.
const MAILBOX: usize = 512;
const EDGE_WAIT: Duration = Duration::from_millis(50);

#[derive(Default, Debug)]
struct Second {
    accepted: usize,
    refused: usize,
    /// From admission to the answer, for the payments that were admitted in this second.
    waits_ms: Vec<u128>,
}

/// It stands in for the clients and for admission. Clients send to the followers, and never ask again.
struct Load {
    coins: Vec<Input>,
    queues: BTreeMap<usize, VecDeque<(Duration, Payment)>>,
    /// When each open call was admitted, and in which second.
    open: Vec<(u64, Duration, usize)>,
    seconds: Vec<Second>,
    claims: ClaimAges,
    made: usize,
}

impl Load {
    fn new(script: &mut AttackScript, payments: usize) -> Self {
        let mut coins = Vec::new();
        while coins.len() < 2 * payments {
            let mint =
                Draft::mint(script.world.rng.bits(), vec![output(1); 200]).seal().expect("it is valid");
            coins.extend((0..200).map(|index| mint.spend(index)));
            script.world.call(coins.len() / 200 % 9, ClientRequest::Submit(mint));
            script.wait(STEP);
        }
        script.wait_for("the mints", |script| script.world.clients.calls.is_empty());
        coins.shuffle(&mut StdRng::seed_from_u64(script.world.rng.bits()));
        script.world.servers.iter_mut().for_each(|it| it.request_time = Some(REQUEST_TIME));
        let (queues, open, seconds, claims) = Default::default();
        Self { coins, queues, open, seconds, claims, made: 0 }
    }

    /// Offers so many percent of the capacity, and returns the numbers of those seconds.
    fn offer(&mut self, script: &mut AttackScript, percent: usize, seconds: usize) -> Range<usize> {
        let (first, steps) = (self.seconds.len(), (1000 / STEP.as_millis()) as usize);
        for _ in 0..seconds {
            let acked = script.world.clients.acked.len();
            self.seconds.push(Second::default());
            let followers = servers(script, false);
            for step in 0..steps {
                let [from, to] = [step, step + 1].map(|it| it * CAPACITY * percent / 100 / steps);
                for _ in from..to {
                    let payment = merge(self.coins.split_off(self.coins.len() - 2));
                    self.made += 1;
                    let server = followers[self.made % followers.len()];
                    self.queues.entry(server).or_default().push_back((now(script), payment));
                }
                self.admit(script);
                script.wait(STEP);
                self.open.retain(|&(call, since, second)| {
                    let is_open = script.world.clients.calls.contains_key(&call);
                    self.seconds[second]
                        .waits_ms
                        .extend((!is_open).then(|| (now(script) - since).as_millis()));
                    is_open
                });
            }
            self.seconds.last_mut().expect("it was added").accepted =
                script.world.clients.acked.len() - acked;
            assert!(
                self.claims.update(script).all(|(_, since)| now(script) < since + CLAIM_LIMIT),
                "a claim outlasted its limit"
            );
        }
        for at in first..first + seconds {
            let ([p50, p99], goodput) =
                ([50, 99].map(|it| self.wait_ms(at..at + 1, it)), self.goodput(at..at + 1));
            println!(
                "second {at}: {goodput}%, {} refused, p50 {p50} ms, p99 {p99} ms",
                self.seconds[at].refused
            );
        }
        first..first + seconds
    }

    fn admit(&mut self, script: &mut AttackScript) {
        let (time, second) = (now(script), self.seconds.len() - 1);
        for (&server, queue) in &mut self.queues {
            while queue.pop_front_if(|(since, _)| *since + EDGE_WAIT < time).is_some() {
                self.seconds[second].refused += 1;
            }
            while let Some(process) = &script.world.servers[server].process
                && let thread = &process.threads[0]
                && thread.lane.has_credit()
                && thread.processor.waiting_client_requests() < MAILBOX
                && let Some((_, payment)) = queue.pop_front()
            {
                let client = ClientId((script.world.clients.last_tag + 1) as u32 % 3);
                let prefixes = thread.lane.view().shards.prefixes_of(&payment);
                match thread.lane.closures().refusal(client, payment.expiry(), prefixes) {
                    Some(_) => self.seconds[second].refused += 1,
                    None => self.open.push((
                        script.world.call(server, ClientRequest::Submit(payment)),
                        time,
                        second,
                    )),
                }
            }
        }
    }

    /// The payments that were accepted in these seconds, in percent of the capacity.
    fn goodput(&self, seconds: Range<usize>) -> usize {
        100 * self.seconds[seconds.clone()].iter().map(|it| it.accepted).sum::<usize>()
            / seconds.len()
            / CAPACITY
    }

    fn wait_ms(&self, seconds: Range<usize>, percentile: usize) -> u128 {
        let mut waits = Vec::from_iter(self.seconds[seconds].iter().flat_map(|it| &it.waits_ms));
        waits.sort_unstable();
        waits.get(waits.len() * percentile / 100).map_or(u128::MAX, |it| **it)
    }
}

/// The running servers that lead shards, or those that lead none.
fn servers(script: &AttackScript, leaders: bool) -> Vec<usize> {
    let is_meant = |&server: &usize| {
        script.world.servers[server]
            .lanes()
            .any(|lane| leaders == (lane.statuses().filter(|it| it.phase == Phase::Leading).count() > 1))
    };
    (0..script.world.servers.len()).filter(is_meant).collect()
}

/// A seed takes seconds, so only the first is played.
fn run(hop_ms: u64, payments: usize, play: impl Fn(&mut AttackScript, &mut Load) + Sync) {
    each_seed(1, |seed| run_with_majorities(seed, hop_ms, payments, &play));
}

/// No shard is without a majority for long, so nobody may be told that one is.
fn run_with_majorities(
    seed: u64,
    hop_ms: u64,
    payments: usize,
    play: impl FnOnce(&mut AttackScript, &mut Load),
) {
    run_seed(seed, hop_ms, payments, |script, load| {
        play(script, load);
        assert_eq!(script.world.clients.told_no_majority, 0);
    });
}

fn run_seed(seed: u64, hop_ms: u64, payments: usize, play: impl FnOnce(&mut AttackScript, &mut Load)) {
    let tune = |mix: &mut Mix| {
        use_teams(mix);
        (mix.founders, mix.replication, mix.settings.horizon_grace_s) = (9, 3, u32::MAX);
        (mix.poll_lag, mix.log_delay) = (Duration::from_millis(3), Duration::from_millis(2));
        mix.conditions = NetworkConditions::in_order(Duration::from_millis(hop_ms));
    };
    run_with(seed, tune, |script| {
        let mut load = Load::new(script, payments);
        play(script, &mut load);
    });
}

#[test]
fn credit_holds_nothing_back_near_capacity_even_where_zones_are_far_apart() {
    for (hop_ms, p99_ms) in [(1, 120), (13, 400)] {
        run(hop_ms, 4 * CAPACITY, |script, load| {
            let seconds = load.offer(script, 85, 4);
            assert!(load.wait_ms(seconds, 99) <= p99_ms && load.seconds.iter().all(|it| it.refused == 0));
        });
    }
}

#[test]
fn offered_twice_its_capacity_a_cluster_does_nine_tenths_of_it_and_is_normal_a_second_later() {
    run(1, 15 * CAPACITY, |script, load| {
        load.offer(script, 60, 1);
        let surge = load.offer(script, 200, 6);
        load.offer(script, 60, 1);
        let after = load.offer(script, 60, 1);
        assert!(load.goodput(surge.clone()) >= 90 && load.wait_ms(surge.start + 2..surge.end, 50) <= 300);
        assert!(load.wait_ms(after, 99) <= 100);
    });
}

#[test]
fn distance_is_not_taken_for_a_queue() {
    run(13, 11 * CAPACITY, |script, load| {
        load.offer(script, 200, 1);
        let seconds = load.offer(script, 200, 4);
        assert!(load.goodput(seconds) >= 85);
    });
}

#[test]
fn nor_are_disks_that_turn_slow_amid_an_overload() {
    run(1, 13 * CAPACITY, |script, load| {
        load.offer(script, 200, 2);
        (0..9).for_each(|server| script.world.delay_syncs(server, Duration::from_millis(60)));
        let seconds = load.offer(script, 200, 4);
        assert!(load.goodput(seconds) >= 85);
    });
}

/// Its successor gets all that has gathered during the election. Without credit, that cluster never catches up.
#[test]
fn a_cluster_near_its_capacity_recovers_from_the_death_of_a_leader() {
    run(1, 7 * CAPACITY, |script, load| {
        load.offer(script, 90, 1);
        script.world.crash(servers(script, true)[0]);
        load.offer(script, 90, 4);
        let after = load.offer(script, 90, 2);
        assert!(load.goodput(after.clone()) >= 88 && load.wait_ms(after, 99) <= 250);
    });
}

/// The directory is silent, and the other leaders send the dead one only grants, to which no reply is owed.
#[test]
fn leaders_that_send_only_grants_find_a_dead_leaders_successor() {
    run(1, 3 * CAPACITY, |script, load| {
        load.offer(script, 40, 1);
        script.world.crash(servers(script, true)[0]);
        load.offer(script, 40, 3);
        let after = load.offer(script, 40, 1);
        assert!(load.wait_ms(after, 99) <= 60);
    });
}

/// Four payments in nine do not need that team, which is 35% of the capacity. It can do about 12% itself.
#[test]
fn a_team_at_a_quarter_of_the_speed_does_not_hold_up_the_others_payments() {
    run(1, 6 * CAPACITY, |script, load| {
        load.offer(script, 80, 1);
        let leader = servers(script, true)[0];
        script.world.servers[leader].request_time = Some(4 * REQUEST_TIME);
        load.offer(script, 80, 3);
        let seconds = load.offer(script, 80, 3);
        assert!(load.goodput(seconds.clone()) >= 45 && load.wait_ms(seconds, 50) <= 100);
    });
}

/// Such a leader is always busy, and its writes are late with no queue. It can do its share only if its turns may grow long.
#[test]
fn leaders_whose_turns_have_a_high_fixed_cost_are_given_all_their_work() {
    each_seed(1, play_costly_turns);
}

fn play_costly_turns(seed: u64) {
    for (leaders, overhead_ms) in [(1, 15), (3, 8)] {
        run_with_majorities(seed, 1, 4 * CAPACITY, |script, load| {
            load.offer(script, 60, 1);
            for server in servers(script, true).into_iter().take(leaders) {
                let process = script.world.servers[server].process.as_mut().expect("it runs");
                process.threads[0].processor.overhead = Duration::from_millis(overhead_ms);
            }
            load.offer(script, 70, 2);
            let seconds = load.offer(script, 70, 2);
            assert!(load.goodput(seconds) >= 65 && load.seconds.iter().all(|it| it.refused == 0));
        });
    }
}

/// It stops at the first seed that fails.
#[test]
fn credit_gives_leaders_with_costly_turns_their_work_on_every_seed() {
    known_bug("credit-holds-back-slow-leaders", "load.goodput(seconds) >= 65", || {
        (0..64).for_each(play_costly_turns)
    });
}

/// The checkers judge every answer, and `offer` the claims' ages. The machines are so many times slower than usual.
fn play_random_faults(seed: u64, slower: u32) {
    let scaled = |percent: usize| percent * 10 / slower as usize;
    run_seed(seed, 1, scaled(5) * CAPACITY, |script, load| {
        let slow_down = |script: &mut AttackScript, server: usize, factor: u32| {
            script.world.servers[server].request_time = Some(factor * slower * REQUEST_TIME)
        };
        (0..9).for_each(|server| slow_down(script, server, 1));
        for _ in 0..5 {
            let (server, percent) =
                (script.world.rng.number(0..=8), scaled(script.world.rng.number(10..=30)));
            match script.world.rng.number(0..=2) {
                0 => script.world.crash(server),
                1 => slow_down(script, server, 3),
                _ => script.world.delay_syncs(server, Duration::from_millis(200)),
            }
            load.offer(script, percent, 2);
            slow_down(script, server, 1);
            script.world.delay_syncs(server, Duration::ZERO);
            script.world.start(server);
            load.offer(script, percent, 1);
        }
        load.offer(script, scaled(3), 5);
        let after = load.offer(script, scaled(3), 1);
        let is_normal = load.seconds[after.start].refused == 0 && load.wait_ms(after, 99) <= 1000;
        load.offer(script, 0, 4);
        let is_clean = script.world.clients.calls.is_empty() && claims(script).is_empty();
        assert!(is_normal && is_clean, "the overload outlasted its limit");
    });
}

#[test]
fn random_crashes_and_slow_machines_amid_an_overload_leave_nothing_behind() {
    (0..3).for_each(|seed| play_random_faults(seed, 3));
}

/// About one seed in a hundred shows the bug, and any change of timing draws them anew. It stops at the first.
#[test]
fn claims_end_amid_an_overload_of_very_slow_machines() {
    known_bug("aborts-swamp-a-starved-leader", "outlasted its limit", || {
        (0..2000).into_par_iter().panic_fuse().for_each(|seed| play_random_faults(seed, 10))
    });
}
