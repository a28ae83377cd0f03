//! Tests of the limits on claims and on refusals *while* a fault lasts. A storm checks them only when every fault is over.
//!
//! These are not [`Attack`]s, since their faults are never repaired. The checkers of right answers watch them all the same.

mod copies_and_rivals;
mod failover;
mod freeing_disks;
mod full_disks;
mod hung_disks;
mod narrow_links;
mod overload;
mod rings;
mod sick_minority;
mod silent_machines;
mod slow_machines;
mod snapshots;
mod splits;
mod statuses;
mod uneven_machines;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{iter::repeat_with, time::Duration};

use rayon::prelude::*;
use tollgate_lane::Phase;
use tollgate_payment::{ClientRequest, CoinId, Draft, Input, PaymentId};
use tollgate_topology::timeouts::CLAIM_LIMIT;
use tollgate_topology::{GroupId, NodeId};

use super::Attack;
use super::resolver::{merge, mint, output, unseen_beside};
use super::script::AttackScript;
use crate::mix::Mix;
use crate::network::NetworkConditions;
use crate::server::{Server, SimInput};
use crate::world::World;

const TURN: Duration = Duration::from_millis(10);

/// Six nodes with the tuning that ships, and clients that never ask again.
fn run<T>(seed: u64, play: impl FnOnce(&mut AttackScript) -> T) -> T {
    run_with(seed, |_| {}, play)
}

/// Plays the first `seeds` seeds, or as many as the variable `SEEDS` says, and names all that fail.
fn each_seed(seeds: u64, play: impl Fn(u64) + Sync) {
    let seeds = std::env::var("SEEDS").map_or(seeds, |it| it.parse().expect("SEEDS is a number"));
    let fails = |&seed: &u64| catch_unwind(AssertUnwindSafe(|| play(seed))).is_err();
    let failed: Vec<_> = (0..seeds).into_par_iter().filter(fails).collect();
    assert!(failed.is_empty(), "of {seeds} seeds, these have failed: {failed:?}");
}

fn run_each(seeds: u64, play: impl Fn(&mut AttackScript) + Sync) {
    each_seed(seeds, |seed| run(seed, &play));
}

fn run_with<T>(seed: u64, tune: impl FnOnce(&mut Mix), play: impl FnOnce(&mut AttackScript) -> T) -> T {
    let mut world = World::new(seed, |rng| {
        let mut mix = Mix { conditions: NetworkConditions::steady(), ..Attack::SlowRivals.mix(rng) };
        tune(&mut mix);
        mix
    });
    let mut script = AttackScript::set(&mut world);
    script.world.clients.paused = true;
    script.silence_directory();
    play(&mut script)
}

fn now(script: &AttackScript) -> Duration {
    script.world.event_queue.now()
}

/// Every claim, by the replica of its shard that has applied the most.
fn claims(script: &AttackScript) -> Vec<(CoinId, PaymentId)> {
    let mut newest = BTreeMap::new();
    for lane in script.world.servers.iter().flat_map(Server::lanes) {
        for status in lane.statuses() {
            if let Some(state) = lane.state(status.group) {
                let known = newest.entry(status.group).or_insert((status.applied, state));
                if known.0 < status.applied {
                    *known = (status.applied, state);
                }
            }
        }
    }
    newest.values().flat_map(|(_, state)| state.claims()).collect()
}

/// When each claim was first seen.
#[derive(Default)]
struct ClaimAges(BTreeMap<(CoinId, PaymentId), Duration>);

impl ClaimAges {
    /// Returns the holder of each claim that is there now, and since when it has been.
    fn update(&mut self, script: &AttackScript) -> impl Iterator<Item = (PaymentId, Duration)> {
        let since = |claim| (claim, self.0.get(&claim).copied().unwrap_or(now(script)));
        self.0 = claims(script).into_iter().map(since).collect();
        self.0.iter().map(|(&(_, holder), &since)| (holder, since))
    }
}

fn leader(script: &AttackScript, shard: GroupId) -> Option<NodeId> {
    let mut replicas = script.world.replicas();
    replicas.find(|(_, it)| it.status.group == shard && it.status.phase == Phase::Leading).map(|it| it.0)
}

/// Disks as the real log's thread sees them under load: always in a sync, so a write waits for the one that is under
/// way and then for its own. Each has a phase of its own.
struct BusyDisks {
    sync: Duration,
    next: Vec<(NodeId, Duration)>,
}

impl BusyDisks {
    fn new(script: &mut AttackScript, sync: Duration) -> Self {
        Self::on(script, script.world.nodes(), sync)
    }

    fn on(script: &mut AttackScript, nodes: Vec<NodeId>, sync: Duration) -> Self {
        let (began, mut next) = (now(script), Vec::new());
        for node in nodes {
            script.world.feed_all(script.server(node), || SimInput::Slowness(sync.into()));
            next.push((node, began + script.world.rng.up_to(sync)));
        }
        Self { sync, next }
    }

    fn turn(&mut self, script: &mut AttackScript) {
        let now = now(script);
        for (node, next) in self.next.iter_mut().filter(|(_, next)| *next <= now && !self.sync.is_zero()) {
            if script.world.servers[script.server(*node)].process.is_some() {
                script.stall_log(*node, *next + 2 * self.sync);
            }
            *next += self.sync;
        }
    }
}

/// `mark_ms` is the time of two syncs, which a mark takes if it comes just as one has begun.
fn slow_down_witnesses(script: &mut AttackScript, mark_ms: u64) {
    script.world.witnesses.iter_mut().for_each(|it| it.sync_delay = Duration::from_millis(mark_ms / 2));
}

fn coins(script: &mut AttackScript, count: usize) -> Vec<Input> {
    const OUTPUTS: u16 = 40;
    let draft = || Draft::mint(script.world.rng.bits(), vec![output(1); OUTPUTS.into()]);
    let mints = repeat_with(draft).map(|draft| draft.seal().expect("a mint is valid"));
    let mints = Vec::from_iter(mints.take(count.div_ceil(OUTPUTS.into())));
    for (mint, &node) in mints.iter().zip(script.world.nodes().iter().cycle()) {
        script.ask(node, ClientRequest::Submit(mint.clone()));
    }
    script.wait_for("the mints", |script| script.world.clients.calls.is_empty());
    let mut coins = Vec::from_iter(mints.iter().flat_map(|mint| (0..OUTPUTS).map(|index| mint.spend(index))));
    script.world.rng.shuffle(&mut coins);
    coins
}

/// Leaves a claim on the first shard for a payment whose home is the other one, by restarting the payment's validator.
fn abandon_a_claim(script: &mut AttackScript, validator: NodeId) {
    let (near, far) = (mint(script, true), mint(script, false));
    // The missing parent keeps the home from accepting the payment first.
    script.ask(validator, ClientRequest::Submit(merge(vec![unseen_beside(far.spend(0)), near.spend(0)])));
    script.wait_for("the claim", |script| !claims(script).is_empty());
    script.world.crash(script.server(validator));
    script.world.start(script.server(validator));
}

/// Waits until no claim is left, and calls `meanwhile` ten times a second.
fn expect_claims_to_end(script: &mut AttackScript, mut meanwhile: impl FnMut(&mut AttackScript)) {
    let limit = now(script) + CLAIM_LIMIT;
    while !claims(script).is_empty() {
        assert!(now(script) < limit, "a claim outlasted its limit");
        meanwhile(script);
        script.wait(10 * TURN);
    }
}
