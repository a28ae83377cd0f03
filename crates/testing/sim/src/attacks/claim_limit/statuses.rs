//! What clients and operators are told while a shard has no leader that answers.

use std::time::Duration;

use tollgate_ledger::UploadOutcome;
use tollgate_payment::ClientRequest;
use tollgate_topology::timeouts::{CLAIM_LIMIT, REQUEST_DEADLINE};

use super::{BusyDisks, TURN, abandon_a_claim, each_seed, run, run_each};
use crate::attacks::script::{AttackScript, SHARD};
use crate::network::{Cut, NarrowLinks};
use crate::server::SimInput;

/// A payment is acked, and a second later its home's leader dies. Both followers live, and have applied it. Every node
/// is asked for its status every 100 ms. Returns how many answers were not `accepted`.
fn status_during_an_election(script: &mut AttackScript, sync_ms: u64) -> u64 {
    let [leader, ..] = script.members::<3>();
    let payment = script.pay(leader);
    script.wait(Duration::from_secs(1));
    let (mut disks, refused) =
        (BusyDisks::new(script, Duration::from_millis(sync_ms)), script.world.clients.told_to_retry);
    script.world.crash(script.server(leader));
    for turn in 0..1000 {
        disks.turn(script);
        for node in script.world.nodes().into_iter().filter(|&it| it != leader && turn % 10 == 0) {
            script.ask(node, ClientRequest::Status(payment));
        }
        script.wait(TURN);
    }
    script.world.clients.told_to_retry - refused
}

#[test]
fn an_acked_payment_is_reported_while_its_home_elects_a_leader() {
    let refused = Vec::from_iter((0..8).map(|seed| run(seed, |it| status_during_an_election(it, 400))));
    assert!(refused.iter().all(|&it| it == 0), "of 500 queries in each run, these were refused: {refused:?}");
}

/// A burst of queries takes longer than a request's deadline to cross the links, though the home answers all the while.
#[test]
fn an_acked_payment_is_reported_late_and_not_refused_as_overloaded() {
    run_each(64, |script| {
        let ([leader, ..], [asked, ..]) = (script.members::<3>(), script.outsiders::<3>());
        let payment = script.pay(leader);
        script.world.narrow_links = Some(NarrowLinks::new(40_000));
        let refused = script.world.clients.told_to_retry;
        for _ in 0..100 {
            (0..50).for_each(|_| script.ask(asked, ClientRequest::Status(payment)));
            script.wait(TURN);
        }
        script.wait(REQUEST_DEADLINE - TURN);
        let is_late = !script.world.clients.calls.is_empty();
        script.wait_for("the answers", |script| script.world.clients.calls.is_empty());
        assert_eq!(script.world.clients.told_to_retry - refused, 0, "queries were refused");
        assert!(is_late, "the script needs some answers to take longer than the deadline");
    });
}

/// A stream is not read while 16,384 of its look-ups are unanswered, so its payments on other shards would wait too.
#[test]
fn queries_that_a_surviving_follower_cannot_answer_do_not_pile_up() {
    run_each(64, |script| {
        let ([leader, other, _], [asked, ..]) = (script.members(), script.outsiders::<3>());
        let mut unknown = script.pay(leader);
        unknown.0[31] ^= 1;
        [leader, other].into_iter().for_each(|node| script.world.crash(script.server(node)));
        for _ in 0..700 {
            (0..60).for_each(|_| script.ask(asked, ClientRequest::Status(unknown)));
            script.wait(TURN);
        }
        let unanswered = script.world.clients.calls.len();
        assert!(unanswered < 2000, "after 7 s, {unanswered} queries are unanswered");
    });
}

/// The same when no member is left to say that it cannot tell.
#[test]
fn queries_for_a_dead_shard_do_not_pile_up() {
    run_each(64, |script| {
        let (members, [asked, ..]) = (script.members::<3>(), script.outsiders::<3>());
        let payment = script.pay(members[0]);
        members.into_iter().for_each(|node| script.world.crash(script.server(node)));
        for _ in 0..700 {
            (0..60).for_each(|_| script.ask(asked, ClientRequest::Status(payment)));
            script.wait(TURN);
        }
        let unanswered = script.world.clients.calls.len();
        assert!(unanswered < 1000, "after 7 s, {unanswered} queries are unanswered");

        members.into_iter().for_each(|node| script.world.start(script.server(node)));
        script.wait_for("a leader", |script| script.has_leader(SHARD));
        script.wait(REQUEST_DEADLINE);
        let refused = script.world.clients.told_to_retry;
        script.ask(asked, ClientRequest::Status(payment));
        script.wait_for("the answer", |script| script.world.clients.calls.is_empty());
        assert_eq!(script.world.clients.told_to_retry, refused, "the shard is back, and still refused");
    });
}

/// The leader is dead, and so are two witnesses when a follower restarts. So two of three are connected, and none leads. The
/// other follower lacks the last payment, and a node is asked for that in a burst, and then at this rate. Returns whether
/// it refuses the status of an earlier payment.
fn is_refused_among_futile_queries(script: &mut AttackScript, per_turn: usize) -> bool {
    let ([leader, other, laggard], [asked, ..]) = (script.members(), script.outsiders::<3>());
    let applied = script.pay(leader);
    script.wait(REQUEST_DEADLINE);
    script.world.cuts.push(Cut { from: vec![leader], to: vec![laggard], only: Some(SHARD) });
    let unknown = script.pay(leader);
    [leader, other].into_iter().for_each(|node| script.world.crash(script.server(node)));
    script.wait(REQUEST_DEADLINE);
    let before = script.world.clients.told_to_retry;
    (0..2000).for_each(|_| script.ask(asked, ClientRequest::Status(unknown)));
    script.wait_for("the refusals", |script| script.world.clients.calls.is_empty());
    (0..2).for_each(|witness| script.world.crash_witness(witness));
    script.world.start(script.server(other));
    for _ in 0..1200 {
        script.wait(TURN);
        (0..per_turn).for_each(|_| script.ask(asked, ClientRequest::Status(unknown)));
    }
    script.ask(asked, ClientRequest::Status(applied));
    script.wait_for("the answers", |script| script.world.clients.calls.is_empty());
    assert!(!script.has_leader(SHARD), "the script needs a shard without a leader");
    script.world.clients.told_to_retry - before != 2000 + 1200 * per_turn as u64
}

#[test]
fn a_follower_answers_again_after_a_burst_of_queries_that_it_could_not_answer() {
    each_seed(64, |seed| {
        assert!(
            !run(seed, |script| is_refused_among_futile_queries(script, 0)),
            "an acked payment was refused"
        );
    });
}

#[test]
fn a_follower_answers_among_many_queries_that_it_cannot_answer() {
    each_seed(64, |seed| {
        let is_refused = run(seed, |script| is_refused_among_futile_queries(script, 20));
        assert!(!is_refused, "an acked payment was refused");
    });
}

/// The one follower that is left has not applied the payment. The checkers would catch a `not_found`.
#[test]
fn a_follower_that_is_behind_says_nothing_of_a_payment() {
    run_each(64, |script| {
        let ([leader, other, laggard], [asked, ..]) = (script.members(), script.outsiders::<3>());
        script.world.cuts.push(Cut { from: vec![leader], to: vec![laggard], only: Some(SHARD) });
        let payment = script.pay(leader);
        [leader, other].into_iter().for_each(|node| script.world.crash(script.server(node)));
        let refused = script.world.clients.told_no_majority;
        script.ask(asked, ClientRequest::Status(payment));
        script.wait(REQUEST_DEADLINE + 10 * TURN);
        assert_eq!(script.world.clients.told_no_majority, refused + 1);
    });
}

/// The leader of such a shard refuses everything, since what it has accepted may spend coins a second time.
#[test]
fn a_follower_that_contradicts_the_archive_says_nothing_of_a_payment() {
    run_each(64, |script| {
        let ([leader, other, survivor], [asked, ..]) = (script.members(), script.outsiders::<3>());
        let payment = script.pay(leader);
        let find_the_archive_ahead = |script: &mut AttackScript| {
            let outcome = SimInput::Uploaded(SHARD, UploadOutcome::Diverged);
            script.world.feed(script.server(leader), SHARD.lane_key(), outcome)
        };
        script.wait(REQUEST_DEADLINE);
        script.repeat("the follower to be told", find_the_archive_ahead, |script| {
            let mut lanes = script.world.servers[script.server(survivor)].lanes();
            lanes.any(|lane| lane.inspection(SHARD).is_some_and(|it| !it.has_caught_up))
        });
        [leader, other].into_iter().for_each(|node| script.world.crash(script.server(node)));
        let refused = script.world.clients.told_no_majority;
        script.ask(asked, ClientRequest::Status(payment));
        script.wait(REQUEST_DEADLINE + 10 * TURN);
        assert_eq!(script.world.clients.told_no_majority, refused + 1);
    });
}

#[test]
fn a_shard_without_a_leader_reports_the_age_of_its_claims() {
    run_each(64, |script| {
        let ([leader, other, survivor], [validator, ..]) = (script.members(), script.outsiders::<3>());
        abandon_a_claim(script, validator);
        script.wait(Duration::from_millis(500));
        let age = |script: &AttackScript| {
            let replicas = script.world.replicas().filter(|(node, _)| *node == survivor);
            replicas.map(|(_, it)| it.oldest_claim).max().expect("it has a replica")
        };
        assert_eq!(age(script), Duration::ZERO, "a follower may be behind, and leaves this to its leader");
        [leader, other].into_iter().for_each(|node| script.world.crash(script.server(node)));
        script.wait(CLAIM_LIMIT);
        assert!(age(script) >= CLAIM_LIMIT, "the oldest claim is said to be {:?} old", age(script));
    });
}
