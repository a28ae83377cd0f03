//! Attacks on the handover from a slow leader to a quicker follower: what it costs, and how often it happens.

use std::time::Duration;

use tollgate_lane::LaneTuning;
use tollgate_payment::ClientRequest;
use tollgate_topology::NodeId;

use super::script::AttackScript;
use crate::mix::Mix;

const PAYMENT_GAP: Duration = Duration::from_millis(4);

/// With a tiny queue the payments would be refused, and the test would time their retries.
pub fn use_shipped_limits(mix: &mut Mix) {
    mix.tuning = LaneTuning::default();
    mix.settings.split_coins = u64::MAX;
}

/// No payment may wait for a timer, wherever the handover catches it. The first leader is just slow enough to hand
/// over, so the time is that of the handover itself.
pub fn slow_leader(script: &mut AttackScript) {
    const DELAY: Duration = Duration::from_millis(2);
    let leader = leader(script);
    script.world.delay_syncs(script.server(leader), DELAY);
    let longest = longest_payment(script, Duration::from_secs(1));
    assert!(!script.leads(leader), "the slow node still leads");

    // A payment that arrives just as the leader stops proposing goes through these steps in turn:
    // - its own hop there, the successor's last append, and the message that tells the successor to campaign;
    // - the election, and the first append, from which the old leader learns the result;
    // - the news to the validator, the second copy, its commit and the reply.
    let (hops, syncs) = (4 + 3 + 5, 1 + 2 + 2);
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
    longest_payment(script, Duration::from_secs(1));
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

fn leader(script: &AttackScript) -> NodeId {
    script.members::<3>().into_iter().find(|&node| script.leads(node)).expect("the shard has a leader")
}

/// Submits mints at all nodes in turn for `time`. Returns the longest that one waited for its answer, rounded down to
/// the gap between them.
fn longest_payment(script: &mut AttackScript, time: Duration) -> Duration {
    let (end, mut open, mut longest) = (script.world.event_queue.now() + time, Vec::new(), Duration::ZERO);
    for server in (0..script.world.servers.len()).cycle() {
        let now = script.world.event_queue.now();
        open.retain(|(call, _)| script.world.clients.calls.contains_key(call));
        longest = longest.max(open.first().map_or(Duration::ZERO, |&(_, sent)| now - sent));
        if now < end {
            let mint = script.new_mint();
            open.push((script.world.call(server, ClientRequest::Submit(mint)), now));
        } else if open.is_empty() {
            break;
        }
        script.wait(PAYMENT_GAP);
    }
    longest
}
