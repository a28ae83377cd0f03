//! How long payments with rivals and copies take in a cluster that is as slow as a large one under load.

use std::{iter::repeat_with, time::Duration};

use tollgate_payment::{ClientRequest, Draft, Input};
use tollgate_topology::timeouts::CLAIM_LIMIT;
use tollgate_topology::{ChangeKind, GroupId};

use super::resolver::{merge, mint, output, unseen_beside};
use super::script::{AttackScript, MOMENT};
use crate::network::NetworkConditions;

const CONTESTS: usize = 200;
const CONTEST_GAP: Duration = Duration::from_millis(20);

/// Each contest is between two payments with the same inputs in opposite orders, so that each claims the coin that the
/// other has at home. Some have copies, and some have a copy and no rival.
pub fn race(script: &mut AttackScript, is_restless: bool) {
    script.world.clients.paused = true;
    script.silence_directory();
    let shards = four_shards(script);
    let mut coins = coins(script);
    script.world.mix.conditions = NetworkConditions::loaded();
    (script.world.mix.log_delay, script.world.mix.poll_lag) =
        (Duration::from_millis(5), Duration::from_millis(1));

    let (mut open, mut times) = (Vec::<(u64, _, Duration)>::new(), Vec::new());
    for turn in 0.. {
        let world = &mut *script.world;
        let now = world.event_queue.now();
        let ended = open.extract_if(.., |(call, ..)| !world.clients.calls.contains_key(call));
        times.extend(ended.map(|(_, id, sent)| (now - sent, id)));
        if turn < CONTESTS {
            let inputs = coins.split_off(coins.len() - world.rng.pick(&[2, 2, 2, 3, 4]));
            let (own, rival) = (merge(inputs.clone()), merge(inputs.into_iter().rev().collect()));
            let senders = world.rng.pick(&[(1, 1), (1, 1), (1, 1), (2, 1), (2, 0)]);
            for payment in [vec![own; senders.0], vec![rival; senders.1]].concat() {
                let (id, server) = (payment.id(), world.any_running().expect("no node is down"));
                open.push((world.call(server, ClientRequest::Submit(payment)), id, now));
            }
        } else if open.is_empty() {
            break;
        }
        if is_restless {
            disturb(script, &shards);
        }
        script.wait(CONTEST_GAP);
    }
    times.sort_unstable();
    let [median, p90, p99, (longest, id)] = [50, 90, 99, 100].map(|it| times[(times.len() - 1) * it / 100]);
    let summary = format!("median {:?}, p90 {:?}, p99 {:?}, longest {longest:?}", median.0, p90.0, p99.0);
    tracing::info!("{summary}");
    let limit = Duration::from_millis(if is_restless { 1500 } else { 800 });
    assert!(longest <= limit, "payment {id} took longer than {limit:?}: {summary}");
    assert_eq!(script.world.clients.told_to_retry, 0, "answers that were not final");
    script.world.mix.conditions = NetworkConditions::steady();
}

/// A validator loses power just after its payment has claimed a coin. Another node then gets a rival, or the same
/// payment again. The holder is a first attempt, or has passed a dry run, which may have met a slow log.
pub fn dead_validator(script: &mut AttackScript) {
    const LIMIT: Duration = Duration::from_millis(1500);
    let (near, far) = (mint(script, true), mint(script, false));
    let (members, outsiders) = (script.members::<3>(), script.outsiders::<3>());
    let (coin, rng) = (near.spend(0), &mut script.world.rng);
    let (kind, is_copy) = (rng.pick(&["first attempt", "dry run", "slow log"]), rng.chance(0.5));
    // One of these leads the holder's home.
    let (validator, survivor) = (rng.pick(&outsiders), rng.pick(&members));
    let holder = merge(vec![far.spend(0), coin]);
    let waiter = if is_copy { holder.clone() } else { merge(vec![near.spend(1), coin]) };
    script.world.clients.paused = true;
    script.silence_directory();

    if kind != "first attempt" {
        // Two payments that can never succeed make the coin contested.
        for index in [1, 2] {
            script.ask(survivor, ClientRequest::Submit(merge(vec![unseen_beside(far.spend(index)), coin])));
        }
        script.wait_for("their end", |script| script.world.no_claims().is_ok());
    }
    if kind == "slow log" {
        let until = script.world.event_queue.now() + 2 * MOMENT;
        members.into_iter().for_each(|node| script.stall_log(node, until));
        script.pay(survivor);
    }
    script.world.mix.conditions = NetworkConditions::loaded();
    script.ask(validator, ClientRequest::Submit(holder));
    script.wait_for("the claim", |script| script.world.replicas().any(|(_, it)| it.claims > 0));
    script.world.crash(script.server(validator));

    let cut = script.world.event_queue.now();
    script.ask(survivor, ClientRequest::Submit(waiter));
    let retries = script.world.clients.told_to_retry;
    script.wait_for("the answer", |script| script.world.clients.calls.is_empty());
    let (took, case) = (script.world.event_queue.now() - cut, if is_copy { "copy" } else { "rival" });
    tracing::info!(kind, case, ?took, "the waiter is answered");
    assert!(took <= LIMIT, "after a {kind}, a {case} waited for {took:?}");
    assert_eq!(script.world.clients.told_to_retry, retries, "the answer was not final");
    script.world.mix.conditions = NetworkConditions::steady();
    script.world.start(script.server(validator));
}

/// Each contest has two to four valid rivals, whose inputs overlap. Their clients send a copy about twice a second.
pub fn slow_rivals(script: &mut AttackScript) {
    const TURN: Duration = Duration::from_millis(50);
    /// With syncs of 400 ms, a write waits for half of one on average, and then for its own.
    const WRITE: Duration = Duration::from_millis(600);
    script.world.clients.paused = true;
    script.silence_directory();
    four_shards(script);
    let (mut coins, servers) = (coins(script), 0..script.world.servers.len());
    servers.clone().for_each(|server| script.world.delay_syncs(server, WRITE));
    let (rng, mut contests) = (&mut script.world.rng, Vec::new());
    for _ in 0..20 {
        let mut inputs = coins.split_off(coins.len() - rng.pick(&[4, 5, 6, 7]));
        let rivals = Vec::from_iter((0..rng.pick(&[2, 3, 4])).map(|_| {
            rng.shuffle(&mut inputs);
            merge(inputs[..rng.number(2..=inputs.len() - 1)].to_vec())
        }));
        contests.push(rivals);
    }

    let (began, nodes) = (script.world.event_queue.now(), script.world.nodes());
    for turn in 0.. {
        for rivals in &mut contests {
            let won = Vec::from_iter(
                rivals.iter().filter(|it| script.is_accepted(it.id())).flat_map(|it| it.inputs()),
            );
            rivals.retain(|it| it.inputs().all(|input| !won.contains(&input)));
        }
        contests.retain(|rivals| !rivals.is_empty());
        let waited = script.world.event_queue.now() - began;
        if contests.is_empty() {
            tracing::info!(?waited, "every contest is decided");
            break;
        }
        assert!(waited < CLAIM_LIMIT, "{} contests had no winner after {CLAIM_LIMIT:?}", contests.len());
        for payment in contests.iter().flatten() {
            if turn == 0 || script.world.rng.chance(0.1) {
                let node = script.world.rng.pick(&nodes);
                script.ask(node, ClientRequest::Submit(payment.clone()));
            }
        }
        script.wait(TURN);
    }
    servers.for_each(|server| script.world.delay_syncs(server, Duration::ZERO));
    script.world.wake_clients();
}

/// Twice a second a shard is told to change its leader. As often a disk stalls, for long enough that dry runs report it.
fn disturb(script: &mut AttackScript, shards: &[GroupId]) {
    let chance = 2.0 * CONTEST_GAP.as_secs_f64();
    let shard = script.world.rng.pick(shards);
    let members = Vec::from_iter(script.membership(shard).nodes());
    let node = script.world.rng.pick(&members);
    if script.world.rng.chance(chance) {
        script.world.order(shard, ChangeKind::Lead(node));
    }
    if script.world.rng.chance(chance) {
        let until = script.world.event_queue.now() + script.world.rng.millis(50.0..=250.0);
        script.stall_log(node, until);
    }
}

fn four_shards(script: &mut AttackScript) -> Vec<GroupId> {
    let mut shards = Vec::from_iter(script.world.shards().map(|(id, _)| id));
    for shard in shards.clone() {
        shards.push(script.split_shard(shard));
    }
    shards
}

/// Enough coins for all contests, on any shards and in any order.
fn coins(script: &mut AttackScript) -> Vec<Input> {
    const OUTPUTS: u16 = 20;
    let draft = || Draft::mint(script.world.rng.bits(), vec![output(1); OUTPUTS.into()]);
    let mints = repeat_with(draft).map(|draft| draft.seal().expect("a mint is valid"));
    let mints = Vec::from_iter(mints.take(4 * CONTESTS / usize::from(OUTPUTS)));
    let nodes = script.world.nodes();
    for (mint, &node) in mints.iter().zip(nodes.iter().cycle()) {
        script.ask(node, ClientRequest::Submit(mint.clone()));
    }
    script.wait_for("the mints", |script| script.world.clients.calls.is_empty());
    let mut coins = Vec::from_iter(mints.iter().flat_map(|mint| (0..OUTPUTS).map(|index| mint.spend(index))));
    script.world.rng.shuffle(&mut coins);
    coins
}

#[cfg(test)]
mod tests {
    use tollgate_known_bug::known_bug;

    use crate::report::{judge, run_all};
    use crate::{Attack, mix::Mix, world::World};

    #[test]
    fn rivals_are_decided_as_quickly_when_marks_take_as_long_as_appends() {
        for attack in [Attack::Rivals, Attack::RivalsAmidHandovers] {
            let world = |seed| World::new(seed, |rng| Mix { are_marks_instant: false, ..attack.mix(rng) });
            let failures = run_all(0..200, 1, |seed| judge(seed, world(seed), |it| attack.play(it))).failures;
            assert!(failures.iter().all(|it| it.what.contains("took longer than")), "{failures:?}");
            known_bug("rivals-amid-handovers", "took longer than", || assert_eq!(failures, []));
        }
    }
}
