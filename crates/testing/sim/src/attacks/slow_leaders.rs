//! Attacks on the handover from a slow leader to a quicker follower: what it costs, and how often it happens.

use std::time::Duration;

use tollgate_lane::LaneTuning;
use tollgate_payment::{ClientRequest, Payment};
use tollgate_topology::NodeId;

use super::resolver::{merge, mint_coins};
use super::script::AttackScript;
use crate::mix::Mix;

const PAYMENT_GAP: Duration = Duration::from_millis(4);
/// They last for a second.
const PAYMENTS: u16 = 250;

/// With a tiny queue the payments would be refused, and the test would time their retries.
pub fn use_shipped_limits(mix: &mut Mix) {
    mix.tuning = LaneTuning::default();
    mix.settings.split_coins = u64::MAX;
}

/// No payment may wait for a timer, wherever the handover catches it. The first leader is just slow enough to hand
/// over, so the time is that of the handover itself.
pub fn slow_leader(script: &mut AttackScript) {
    const DELAY: Duration = Duration::from_millis(2);
    let (leader, has_claims) = (leader(script), script.world.rng.chance(0.5));
    let [first, second] = [(); 2].map(|()| match has_claims {
        true => payments(script),
        false => (0..PAYMENTS).map(|_| script.new_mint()).collect(),
    });
    script.world.delay_syncs(script.server(leader), DELAY);
    let longest = longest_payment(script, first);
    assert!(!script.leads(leader), "the slow node still leads");

    // A payment that arrives just as the leader stops proposing goes through these steps in turn:
    // - its own hop there, the successor's last append, and the message that tells the successor to campaign;
    // - the election, and the first append, from which the old leader learns the result;
    // - the news to the validator, the second copy, its commit and the reply;
    // - if that was a Claim, the hop to the home, its commit and the reply, and two hops if the Offer must be sent again.
    let (hops, syncs) = if has_claims { (4 + 3 + 5 + 6, 1 + 2 + 2 + 1) } else { (4 + 3 + 5, 1 + 2 + 2) };
    let Mix { conditions, poll_lag, log_delay, .. } = script.world.mix;
    let limit =
        hops * (conditions.longest_hop() + poll_lag) + syncs * (log_delay + DELAY + poll_lag) + PAYMENT_GAP;
    assert!(
        longest <= limit,
        "a payment took {longest:?}, though its messages and syncs need only {limit:?}"
    );

    // A disk that is far slower loses the leadership as soon.
    let leader = self::leader(script);
    script.world.delay_syncs(script.server(leader), Duration::from_millis(500));
    longest_payment(script, second);
    assert!(!script.leads(leader), "the node with the very slow disk still leads");
    (0..script.world.servers.len()).for_each(|server| script.world.delay_syncs(server, Duration::ZERO));
}

/// Leading the shard makes any node slow. Each voter gets one turn, and then only a real fault moves the shard again.
pub fn hot_shard(script: &mut AttackScript) {
    let (members, term) = (script.members::<3>(), script.term_on(leader(script)));
    for _ in 0..300 {
        for node in members {
            let delay = Duration::from_millis(if script.leads(node) { 10 } else { 1 });
            script.world.delay_syncs(script.server(node), delay);
        }
        script.wait(Duration::from_millis(250));
    }
    let last = leader(script);
    assert_eq!(script.term_on(last) - term, 2, "the number of handovers in 75 s");

    script.world.delay_syncs(script.server(last), Duration::from_millis(100));
    script.expect_within(Duration::from_secs(1), "the handover", |script| !script.leads(last));
    members.into_iter().for_each(|node| script.world.delay_syncs(script.server(node), Duration::ZERO));
}

/// Two leaders in turn have a slow disk for a moment. Both are quick again when the third gets a far slower one.
pub fn slow_in_turn(script: &mut AttackScript) {
    // The planner would move the leadership too.
    script.silence_directory();
    for delay_ms in [300, 300, 1200] {
        let slow = leader(script);
        script.world.delay_syncs(script.server(slow), Duration::from_millis(delay_ms));
        script.wait(Duration::from_secs(3));
        assert!(!script.leads(slow), "a node with syncs of {delay_ms} ms still leads after 3 s");
        script.world.delay_syncs(script.server(slow), Duration::ZERO);
        script.wait(Duration::from_secs(6));
    }
}

pub fn all_slow(script: &mut AttackScript) {
    let term = script.term_on(leader(script));
    let servers = 0..script.world.servers.len();
    servers
        .clone()
        .for_each(|server| script.world.delay_syncs(server, Duration::from_millis(21 + 2 * server as u64)));
    script.wait(Duration::from_secs(60));
    assert_eq!(script.term_on(leader(script)), term, "the leadership moved");

    // Nor is it worth an election to go from a very slow disk to one that is merely slow.
    let leading = script.server(leader(script));
    for server in servers.clone() {
        script.world.delay_syncs(server, Duration::from_millis(250));
    }
    script.wait(Duration::from_secs(1));
    script.world.delay_syncs(leading, Duration::from_millis(900));
    script.wait(Duration::from_secs(10));
    assert_eq!(script.term_on(leader(script)), term, "the leadership moved to a slow disk");
    servers.for_each(|server| script.world.delay_syncs(server, Duration::ZERO));
}

fn leader(script: &AttackScript) -> NodeId {
    script.members::<3>().into_iter().find(|&node| script.leads(node)).expect("the shard has a leader")
}

/// Payments that each have one input on the shard and one on another. The shard is the home of every second one.
pub fn payments(script: &mut AttackScript) -> Vec<Payment> {
    let mints = [true, false].map(|on_the_shard| mint_coins(script, on_the_shard, PAYMENTS));
    let payment =
        |index: u16| merge([index % 2, 1 - index % 2].map(|it| mints[usize::from(it)].spend(index)).into());
    (0..PAYMENTS).map(payment).collect()
}

/// Submits the payments at a steady rate, each at any node. Returns the longest that one waited to be accepted, rounded down
/// to the gap between them.
fn longest_payment(script: &mut AttackScript, payments: Vec<Payment>) -> Duration {
    let (mut payments, mut open, mut longest) = (payments.into_iter(), Vec::new(), Duration::ZERO);
    loop {
        let now = script.world.event_queue.now();
        open.retain(|&(id, call, _)| {
            script.world.clients.calls.contains_key(&call) || !script.is_accepted(id)
        });
        longest = longest.max(open.first().map_or(Duration::ZERO, |&(.., sent)| now - sent));
        if let Some(payment) = payments.next() {
            let server = script.world.any_running().expect("no node is down");
            open.push((payment.id(), script.world.call(server, ClientRequest::Submit(payment)), now));
        } else if open.is_empty() {
            return longest;
        }
        script.wait(PAYMENT_GAP);
    }
}
