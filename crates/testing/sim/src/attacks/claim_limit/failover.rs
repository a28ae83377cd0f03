//! How long payments wait when a leader's machine falls silent.

use std::time::Duration;

use tollgate_payment::ClientRequest;

use super::{TURN, coins, leader, now, run};
use crate::attacks::resolver::merge;
use crate::attacks::script::{AttackScript, SHARD};

fn slowest_payment(script: &mut AttackScript) -> Duration {
    let mut coins = coins(script, 800);
    let victim = leader(script, SHARD).expect("nothing has failed yet");
    let others = Vec::from_iter(script.world.nodes().into_iter().filter(|&node| node != victim));
    // The followers forget the silences of the cluster's start.
    script.wait(Duration::from_secs(11));
    let (mut open, mut slowest) = (Vec::new(), Duration::ZERO);
    for turn in 0..700 {
        if turn == 100 {
            script.world.crash(script.server(victim));
        }
        if let Some(rest) = coins.len().checked_sub(2) {
            let (payment, node) = (merge(coins.split_off(rest)), script.world.rng.pick(&others));
            let id = payment.id();
            open.push((
                id,
                script.world.call(script.server(node), ClientRequest::Submit(payment)),
                now(script),
            ));
        }
        script.wait(TURN);
        slowest = slowest.max(open.first().map_or(Duration::ZERO, |&(.., sent)| now(script) - sent));
        open.retain(|(id, call, _)| {
            script.world.clients.calls.contains_key(call) || !script.is_accepted(*id)
        });
    }
    slowest
}

/// The lane would apply the rest of every such log by itself, on one core.
#[test]
fn a_replay_goes_on_past_the_note_of_an_absence() {
    super::run(0, |script| {
        let [leader, absent, restarted] = script.members();
        script.crash(absent);
        script.wait(Duration::from_secs(3));
        (0..5).for_each(|_| _ = script.pay(leader));
        script.crash(restarted);
        script.restart(restarted);
        script.pay(leader);
        assert!(!script.has_reached("restart: a replay left a change of the group to its lane"));
    });
}

#[test]
fn no_payment_takes_a_second_when_a_leader_falls_silent() {
    let slowest = Vec::from_iter((0..8).map(|seed| run(seed, slowest_payment)));
    assert!(slowest.iter().all(|&it| it < Duration::from_secs(1)), "payments took up to {slowest:?}");
}
