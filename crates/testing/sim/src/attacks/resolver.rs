//! Attacks in which the resolver overtakes a live validator, because a log is slow.

use std::{iter::repeat_with, time::Duration};

use tollgate_lane::LedgerTuning;
use tollgate_payment::{Amount, ClientRequest, Draft, Input, Output, Payment, PublicKey};
use tollgate_topology::timeouts::CLAIM_LIMIT;

use super::script::{AttackScript, MOMENT, SHARD};
use crate::mix::Mix;
use crate::network::Cut;

const RESOLVE_AFTER: Duration = Duration::from_millis(250);
pub const INPUTS: u16 = 12;

pub fn impatient() -> LedgerTuning {
    LedgerTuning { resolve_after: RESOLVE_AFTER, ..LedgerTuning::default() }
}

/// Checks that the resolver adds no needless writes to a slow log, which would then never catch up.
pub fn slow_log(script: &mut AttackScript) {
    let [leader, followers @ ..] = script.members::<3>();
    let (far, near) = (mint(script, false), mint(script, true));
    let inputs = [near.spend(0)].into_iter().chain((0..INPUTS).map(|index| far.spend(index))).collect();
    let payment = Draft::repeatable_transfer(inputs, vec![output(u64::from(INPUTS) + 1)])
        .seal()
        .expect("the sums agree");
    let before = writes(script);

    // The Commit stays in the home's log for long enough to be asked about, and too briefly for an election.
    script.world.cuts.push(Cut { from: followers.to_vec(), to: vec![leader], only: Some(SHARD) });
    script.ask(leader, ClientRequest::Submit(payment));
    script.wait(2 * RESOLVE_AFTER);
    script.world.cuts.clear();
    script.wait(6 * MOMENT);

    assert!(script.has_reached("resolver: settled"), "the resolver must have asked");
    assert_eq!(script.world.no_claims(), Ok(()), "all must be over by now");
    // A Claim and a Settle for each far input, the Commit and one Abort.
    assert_eq!(writes(script) - before, 2 * u64::from(INPUTS) + 2, "writes for one payment");
}

/// The other shard's logs hang, but its leader stays in office and passes dry runs, which need no log. The owner's
/// payment needs only the healthy shard, which is also the rival's home.
pub fn stuck_rival(script: &mut AttackScript) {
    const RESEND_EVERY: Duration = Duration::from_millis(20);
    let (far, near) = (mint(script, false), mint(script, true));
    let transfer =
        |inputs, sum| Draft::repeatable_transfer(inputs, vec![output(sum)]).seal().expect("the sums agree");
    let (rival, own) = (transfer(vec![near.spend(0), far.spend(0)], 2), transfer(vec![near.spend(0)], 1));
    let [one, other, _] = script.members();
    script.silence_directory();
    script.world.clients.paused = true;

    // By then the rival's oldest attempts are as senior as attempts can be.
    let owner_starts = script.world.event_queue.now() + Duration::from_secs(3);
    for node in script.outsiders::<3>() {
        script.stall_log(node, owner_starts + CLAIM_LIMIT);
    }
    let (server, mut call) = (script.world.server_of(other).expect("the node exists"), None);
    while !script.world.ledger_checker.was_accepted(own.id(), script.world.ledger_checker.moment()) {
        let now = script.world.event_queue.now();
        assert!(now < owner_starts + CLAIM_LIMIT, "one rival kept a coin from its owner for {CLAIM_LIMIT:?}");
        script.ask(one, ClientRequest::Submit(rival.clone()));
        if now >= owner_starts && call.is_none_or(|call| !script.world.clients.calls.contains_key(&call)) {
            call = Some(script.world.call(server, ClientRequest::Submit(own.clone())));
        }
        script.wait(RESEND_EVERY);
    }
    let until_logs_recover = (owner_starts + CLAIM_LIMIT).saturating_sub(script.world.event_queue.now());
    script.wait(until_logs_recover);
    script.world.wake_clients();
}

/// Every disk of one shard takes half a second to sync, so its leadership has nowhere to go. For each coin there is a
/// rival, which most often can never succeed, and the owner sends a copy of its payment twice a second.
pub fn slow_contest(script: &mut AttackScript) {
    const SYNC: Duration = Duration::from_millis(500);
    const CLIENT_TURN: Duration = Duration::from_millis(10);
    // The even ones are on the slow shard.
    let mints = [mint(script, true), mint(script, false), mint(script, true), mint(script, false)];
    let mut contests = Vec::new();
    for case in 0..8 {
        let [home, place, rivals_home] = [0, 1, 2].map(|bit| usize::from(case >> bit & 1));
        let (coin, own_first) = (mints[place].spend(case), mints[2 + home].spend(case));
        let own = merge(vec![own_first, coin, mints[3 - home].spend(case)]);
        let first = mints[rivals_home].spend(8 + case % 4);
        let rival =
            merge(vec![if script.world.rng.chance(0.7) { unseen_beside(first) } else { first }, coin]);
        contests.push((rival, own, script.world.rng.number(0..=49), script.world.rng.chance(0.5)));
    }
    script.silence_directory();
    script.world.clients.paused = true;

    let (began, nodes) = (script.world.event_queue.now(), script.world.nodes());
    for turn in 0.. {
        let now = script.world.event_queue.now();
        contests.retain(|(rival, own, ..)| !script.is_accepted(own.id()) && !script.is_accepted(rival.id()));
        if contests.is_empty() {
            break;
        }
        assert!(now < began + CLAIM_LIMIT, "{} owners were kept waiting for {CLAIM_LIMIT:?}", contests.len());
        // A write waits for the sync that is under way, and then for its own.
        if turn % 50 == 0 {
            script.members::<3>().into_iter().for_each(|node| script.stall_log(node, now + 2 * SYNC));
        }
        for (rival, own, phase, is_resent) in &contests {
            if turn % 50 == *phase && (*is_resent || turn < 50) {
                let node = script.world.rng.pick(&nodes);
                script.ask(node, ClientRequest::Submit(rival.clone()));
            } else if turn > *phase && (turn - phase) % 50 == 1 {
                let node = script.world.rng.pick(&nodes);
                script.ask(node, ClientRequest::Submit(own.clone()));
            }
        }
        script.wait(CLIENT_TURN);
    }
    script.wait(2 * SYNC);
    script.world.wake_clients();
}

/// A leader then screens five inputs in a turn, and has a turn about every 8 ms.
pub fn screen_slowly(mix: &mut Mix) {
    (mix.tuning.ledger, mix.tuning.replica) = Default::default();
    (mix.tuning.ledger.max_entry_bytes, mix.tuning.ledger.max_parked_bytes) = (300, 1 << 20);
    mix.poll_lag = Duration::from_millis(8);
}

/// The leader's backlog grows longer than the resolver waits, so the holder's own writes must not queue in it.
pub fn flooded_contest(script: &mut AttackScript) {
    let (here, there) = (mint(script, true), mint(script, false));
    let mut coins = vec![here.spend(0), here.spend(1), there.spend(0)];
    let doomed = merge(vec![unseen_beside(there.spend(1)), coins[0]]);
    let mut payments = Vec::new();
    for _ in 0..coins.len() {
        payments.push(merge(coins.clone()));
        coins.rotate_left(1);
    }
    script.silence_directory();
    script.world.clients.paused = true;

    let (began, nodes) = (script.world.event_queue.now(), script.world.nodes());
    while !payments.iter().any(|it| script.is_accepted(it.id())) {
        let waited = script.world.event_queue.now() - began;
        assert!(waited < CLAIM_LIMIT, "the owner was kept waiting for {CLAIM_LIMIT:?}");
        let owners = if waited < MOMENT { &[][..] } else { &payments };
        for payment in owners.iter().chain([&doomed]) {
            let node = script.world.rng.pick(&nodes);
            script.ask(node, ClientRequest::Submit(payment.clone()));
        }
        script.wait(Duration::from_millis(4));
    }
    tracing::info!(took = ?script.world.event_queue.now() - began, "the flooded contest is decided");
    script.wait_for("the answers", |script| script.world.clients.calls.is_empty());
    script.world.wake_clients();
}

fn writes(script: &AttackScript) -> u64 {
    script.world.replicas().map(|(_, replica)| replica.shard.writes).sum()
}

pub fn mint(script: &mut AttackScript, on_the_shard: bool) -> Payment {
    mint_coins(script, on_the_shard, INPUTS)
}

pub fn mint_coins(script: &mut AttackScript, on_the_shard: bool, coins: u16) -> Payment {
    let range = script.world.raft_checker.groups[&SHARD].range;
    let draft = || Draft::mint(script.world.rng.bits(), vec![output(1); coins.into()]);
    let mut mints = repeat_with(draft).map(|draft| draft.seal().expect("a mint is valid"));
    let mint = mints.find(|it| range.contains(&it.id()) == on_the_shard).expect("the iterator is endless");
    script.ask(script.members::<3>()[0], ClientRequest::Submit(mint.clone()));
    script.wait_for("the answer", |script| script.world.clients.calls.is_empty());
    mint
}

/// A payment with one output, whose home is that of its first input.
pub fn merge(inputs: Vec<Input>) -> Payment {
    let sum = output(inputs.iter().map(|input| input.amount.get()).sum());
    Draft::repeatable_transfer(inputs, vec![sum]).seal().expect("the sums agree")
}

/// An input on the same shard as this one, whose parent nobody will ever send.
pub fn unseen_beside(mut input: Input) -> Input {
    input.coin.payment.0[8..16].fill(0);
    input
}

pub fn output(amount: u64) -> Output {
    Output::new(PublicKey([1; 32]), Amount::new(amount).expect("it is positive"))
}
