//! Runs the simulator on a few hundred seeds, and every attack on a few. The `tollgate-sim` command runs more.

use tollgate_known_bug::known_bug;
use tollgate_sim::{Attack, Scenario, SimReport, run_all};

/// Rare branches that the seeds must reach, since passing says nothing about a branch that never ran.
const MUST_BE_REACHED: &[&str] = &[
    "annex: begun",
    "annex: the log passed it",
    "archive: a cut held payments",
    "archive: a store lost files",
    "archive: a write found no witnesses",
    "archive: a write into a gap was refused",
    "archive: an upload went to a copy",
    "archive: machines had copies of their own",
    "archive: machines shared a copy of one store",
    "archive: machines shared old copies of both stores",
    "archive: uploads overlapped",
    "attempt: aborted",
    "attempt: an input had left home",
    "attempt: expired at an input's shard",
    "attempt: expired at home",
    "attempt: gave way to a holder",
    "attempt: passed a dry run",
    "attempt: the home answered before a grant arrived",
    "attempt: the ticket was dead",
    "checkpoint: abandoned",
    "checkpoint: finished",
    "directory: node back after being given up",
    "directory: node replaced by a join",
    "directory: replacing a silent replica",
    "excused: no voter has a marked entry",
    "fault: a disk lost",
    "fault: a disk rolled back",
    "fault: a machine cloned with its memory",
    "fault: a machine reverted with its memory",
    "fault: a replica dropped for damage",
    "fault: a synced write taken for torn",
    "fault: a wall clock jumped",
    "fault: a zone lost after a promotion",
    "fault: a zone lost during a copy",
    "fault: off for a week",
    "fault: rolled back to before a move",
    "fault: rolled back to before a split",
    "history: a look-up found only rows of other states",
    "horizon: accepted IDs sealed",
    "horizon: an old input was spent or missing",
    "horizon: an old payment sent again",
    "horizon: an old status asked",
    "horizon: history forgotten",
    "horizon: sealed in parts",
    "incarnations: an envelope of another start dropped",
    "ledger: floor raised",
    "move: a replica destroyed",
    "move: history forgotten",
    "move: leadership handed over",
    "move: undone",
    "network: lost with its relay",
    "offers: a forgotten Offer was in the log",
    "offers: a grant was told before its time",
    "offers: a grant was told in the end",
    "offers: an Offer was missing",
    "offers: evicted",
    "proposer: a claim was queued behind a release",
    "proposer: a released coin went to the senior payment",
    "proposer: a write waited for the next turn",
    "proposer: parked requests evicted",
    "proposer: parked requests sent on to the next leader",
    "proposer: the log overruled the screening",
    "resolver: released",
    "resolver: settled",
    "restart: a group initialized again",
    "restart: a replica was dropped for damage",
    "restart: a snapshot was in place, and the old log not yet cleared",
    "script: a coin was spent amid doomed rivals",
    "slowness: leadership handed over",
    "snapshot: abandoned",
    "snapshot: replaced a state",
    "snapshot: turned to another sender",
    "split: claims went with the new shard",
    "split: initialized a replica that had a leader",
    "split: parked requests followed their range",
    "spool: a page checkpointed",
    "spool: a page spilled",
    "spool: a payment refused for lack of disk",
    "time: an expiry was too far ahead",
    "time: logged early for a status query",
    "twin: superseded",
    "twin: woken",
    "validator: a late grant resolved",
    "validator: an attempt went on after its deadline",
    "validator: clock moved past a floor",
    "validator: read a claimed coin",
    "witness: a twin",
    "witness: an empty disk",
    "witness: an old disk",
    "witness: gone for good",
    "witness: removed",
    "witness: reverted with its memory",
    "witnesses: a follower had another entry at its leader's position",
    "witnesses: a leader was refused",
    "witnesses: a leader went on to the next roster",
    "witnesses: a reading confirmed a commit",
    "witnesses: a replica forced an election",
    "witnesses: a replica started without a partner",
    "witnesses: a replica voted for a log behind its own",
    "witnesses: a replica was fenced",
    "write a snapshot's page",
];

/// Runs a kind of storm that has few seeds. An excused run is not checked for progress, so few may be.
/// The bounds are the plain storm's, with room for chance in so small a sample.
#[track_caller]
fn storms(scenario: Scenario, seeds: u64) -> SimReport {
    let report = run_all(0..seeds, 1, |seed| scenario.run(seed));
    assert_eq!(report.failures, []);
    let excused = report.lost_majorities as u64;
    assert!(excused <= seeds / 6 + 4, "{excused} of {seeds} runs were excused from making progress");
    let others = excused - report.lost_by_design as u64;
    assert!(others <= seeds / 100 + 2, "{others} runs were excused though only a minority forgets");
    report
}

#[test]
fn the_promises_hold_and_the_rare_branches_are_reached() {
    let report = run_all(0..300, 1, |seed| Scenario::Storm.run(seed));
    assert_eq!(report.failures, []);
    let missed: Vec<_> = MUST_BE_REACHED.iter().filter(|it| !report.reached.contains_key(*it)).collect();
    assert!(missed.is_empty(), "never reached: {missed:?}");
    // Two runs in seven let every replica forget, and fewer than half of those lose an entry.
    let excused = report.lost_majorities as u64;
    assert!(6 * excused <= report.seeds, "{excused} runs were excused from making progress");
    let others = excused - report.lost_by_design as u64;
    assert!(100 * others <= report.seeds, "{others} runs were excused though only a minority forgets");
}

#[test]
fn the_promises_hold_before_the_format_is_raised() {
    storms(Scenario::StormInFormat(tollgate_topology::FORMAT - 1), 50);
}

#[test]
fn twins_get_right_answers() {
    storms(Scenario::Twins, 15);
}

#[test]
fn the_promises_hold_with_team_leaders() {
    let report = storms(Scenario::Teams, 60);
    let branches = ["archive: a deputy made an upload", "archive: a leader took an upload back"];
    assert!(branches.into_iter().all(|it| report.reached.contains_key(it)));
    assert!(report.reached.contains_key("team: a shard followed its anchor"));
    assert!(report.reached.contains_key("lane: part of a bundle was for another lane"));
}

#[test]
fn each_asset_keeps_its_supply() {
    let report = storms(Scenario::Assets, 80);
    assert!(report.reached["assets: one was registered"] >= 80, "most runs must have several assets");
    assert!(report.reached.contains_key("assets: an unregistered one was refused"));
}

#[test]
fn no_shard_takes_what_an_order_forbids() {
    let report = storms(Scenario::Freezes, 60);
    for step in ["every shard took a step", "a payment was refused", "a seizure was accepted"] {
        assert!(report.reached.contains_key(&*format!("freezes: {step}")), "{step}");
    }
}

#[test]
fn hostile_clients_get_right_answers() {
    assert_eq!(storms(Scenario::Hostile, 60).lost_majorities, 0, "these storms lose no data");
}

#[test]
fn every_attack_is_withstood() {
    for (name, attack) in Scenario::attacks() {
        assert_eq!(run_all(0..8, 1, |seed| attack.run(seed)).failures, [], "{}", name.get_name());
    }
}

#[test]
fn rings_of_rivals_are_decided_on_many_seeds() {
    assert_eq!(run_all(0..200, 1, |seed| Scenario::Attack(Attack::Rings).run(seed)).failures, []);
}

/// The first eight seeds pass, and about one in five of the others does not.
#[test]
fn a_slow_leaders_handover_costs_only_its_messages_and_syncs() {
    let failures = run_all(0..200, 200, |seed| Scenario::Attack(Attack::SlowLeader).run(seed)).failures;
    let symptom = "though its messages and syncs need only";
    assert!(failures.iter().all(|it| it.what.contains(symptom)), "this is more than a delay: {failures:?}");
    known_bug("slow-leader-misses-its-limit", symptom, || assert_eq!(failures, []));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..12 {
        let elsewhere = std::thread::spawn(move || Scenario::Storm.run(seed));
        assert_eq!(Scenario::Storm.run(seed), elsewhere.join().unwrap());
    }
    assert_ne!(Scenario::Storm.run(0).fingerprint, Scenario::Storm.run(1).fingerprint);
}

/// Any change to the core gives a seed another course, so this and the next test try many storms with the settings of one that failed.
#[test]
fn nodes_join_a_small_cluster_with_slow_disks() {
    assert_eq!(run_all(0..400, 4, |seed| Scenario::StormLike(70042868).run(seed)).failures, []);
}

#[test]
fn clients_are_answered_though_claims_queue_for_longer_than_the_resolver_waits() {
    let mut failures = run_all(0..400, 4, |seed| Scenario::StormLike(70036199).run(seed)).failures;
    // The first forty may have no failure. The others may have only that of journal/open-bugs/doomed-rivals-amid-long-queues.md.
    let late =
        failures.extract_if(.., |it| it.seed >= 40 && it.what.starts_with("doomed rivals kept")).count();
    assert_eq!(failures, []);
    assert!(late < 4, "doomed rivals kept a coin from its owner in {late} runs");
}
