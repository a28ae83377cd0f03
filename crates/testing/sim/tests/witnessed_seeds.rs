//! Runs clusters with witnesses on some seeds, and every attack on a few. The `tollgate-sim` command runs more.

use tollgate_known_bug::known_bug;
use tollgate_sim::{Attack, Scenario, run_all};

/// Passing says nothing about a fault that never struck, or a branch that never ran.
const MUST_BE_REACHED: &[&str] = &[
    "excused: no voter has a marked entry",
    "fault: a disk rolled back",
    "fault: a machine cloned with its memory",
    "fault: a machine reverted with its memory",
    "proposer: a claim was queued behind a release",
    "twin: woken",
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
];

#[test]
fn the_promises_hold_and_the_rare_branches_are_reached() {
    let report = run_all(0..150, 1, |seed| Scenario::Storm.run(seed));
    assert_eq!(report.failures, []);
    let missed: Vec<_> = MUST_BE_REACHED.iter().filter(|it| !report.reached.contains_key(*it)).collect();
    assert!(missed.is_empty(), "never reached: {missed:?}");
    // Two runs in seven let every replica forget, and fewer than half of those lose an entry.
    let excused = report.lost_majorities as u64;
    assert!(6 * excused <= report.seeds, "{excused} runs were excused from making progress");
}

#[test]
fn twins_and_hostile_clients_get_right_answers() {
    for scenario in [Scenario::Twins, Scenario::Hostile] {
        assert_eq!(run_all(0..15, 1, |seed| scenario.run(seed)).failures, [], "{scenario:?}");
    }
}

#[test]
fn every_attack_is_withstood_with_no_vouch() {
    let has_own_test = |it| matches!(it, Scenario::Attack(Attack::RivalsAmidHandovers));
    for (name, attack) in Scenario::attacks().filter(|it| !has_own_test(it.1)) {
        assert_eq!(run_all(0..4, 1, |seed| attack.run(seed)).failures, [], "{}", name.get_name());
    }
}

#[test]
fn rivals_are_decided_quickly_amid_handovers() {
    let failures =
        run_all(0..200, 1, |seed| Scenario::Attack(Attack::RivalsAmidHandovers).run(seed)).failures;
    assert!(failures.iter().all(|it| it.what.contains("took longer than")), "{failures:?}");
    known_bug("rivals-amid-handovers", "took longer than", || assert_eq!(failures, []));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..6 {
        let elsewhere = std::thread::spawn(move || Scenario::Storm.run(seed));
        assert_eq!(Scenario::Storm.run(seed), elsewhere.join().unwrap());
    }
}
