//! Runs the simulator on a few hundred seeds, and every attack on a few. The `tollgate-sim` command runs more.

use clap::ValueEnum;
use tollgate_sim::{Attack, run, run_all, run_attack, run_hostile};

/// Rare branches that the seeds must reach, since passing says nothing about a branch that never ran.
const MUST_BE_REACHED: &[&str] = &[
    "archive: a cut held payments",
    "archive: a store lost files",
    "archive: a write into a gap was refused",
    "archive: machines had copies of their own",
    "archive: machines shared a copy of one store",
    "archive: machines shared old copies of both stores",
    "archive: a write found no witnesses",
    "archive: an upload went to a copy",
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
    "proposer: a released coin went to the senior payment",
    "proposer: a write waited for the next turn",
    "proposer: parked requests evicted",
    "proposer: parked requests sent on to the next leader",
    "proposer: the log overruled the screening",
    "directory: node back after being given up",
    "directory: node replaced by a join",
    "directory: replacing a silent replica",
    "fault: a disk lost",
    "fault: a disk rolled back",
    "fault: a replica dropped for damage",
    "fault: a synced write taken for torn",
    "rejoin: a doubt cleared",
    "fault: a zone lost after a promotion",
    "fault: a zone lost during a copy",
    "fault: a wall clock jumped",
    "fault: off for a week",
    "fault: rolled back to before a move",
    "fault: rolled back to before a split",
    "held: a leader inherited the shortcut",
    "held: a leader met a mark that it lacks",
    "held: a request refused",
    "held: a round failed",
    "held: an entry took the shortcut",
    "held: every voter made up for a store",
    "history: a look-up found only rows of other states",
    "horizon: accepted IDs sealed",
    "horizon: an old input was spent or missing",
    "horizon: an old payment sent again",
    "horizon: an old status asked",
    "horizon: history forgotten",
    "horizon: sealed in parts",
    "incarnations: an envelope of another start dropped",
    "ledger: floor raised",
    "marks: a disk that proved current did without them",
    "marks: a rejoin waited for the archive",
    "move: a replica destroyed",
    "move: history forgotten",
    "move: leadership handed over",
    "move: undone",
    "network: lost with its relay",
    "offers: an Offer was missing",
    "offers: evicted",
    "rejoin: an uninitialized replica",
    "rejoin: a removed replica answered",
    "rejoin: a fenced replica asked again",
    "rejoin: learned of a commit without a leader",
    "rejoin: the fence refused a vote",
    "rejoin: vouched for",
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
    "split: the new shard must rejoin",
    "spool: a page checkpointed",
    "spool: a page spilled",
    "spool: a payment refused for lack of disk",
    "starts: a generation raised",
    "starts: an envelope of a lower start refused",
    "time: an expiry was too far ahead",
    "time: logged early for a status query",
    "twin: superseded",
    "validator: a late grant resolved",
    "validator: an attempt went on after its deadline",
    "validator: clock moved past a floor",
    "validator: read a claimed coin",
    "write a snapshot's page",
];

#[test]
fn the_promises_hold_and_the_rare_branches_are_reached() {
    let report = run_all(0..300, 1, run);
    assert_eq!(report.failures, []);
    let missed: Vec<_> = MUST_BE_REACHED.iter().filter(|it| !report.reached.contains_key(*it)).collect();
    assert!(missed.is_empty(), "never reached: {missed:?}");
    let excused = report.lost_majorities as u64;
    assert!(100 * excused <= report.seeds, "{excused} runs were excused from making progress");
    // About one storm in seven leaves a group waiting. Far more would mean that doubts are not being cleared.
    assert!((1..=report.seeds / 4).contains(&(report.waits as u64)), "{} runs waited", report.waits);
}

#[test]
fn hostile_clients_get_right_answers() {
    assert_eq!(run_all(0..60, 1, run_hostile).failures, []);
}

#[test]
fn every_attack_is_withstood() {
    for &attack in Attack::value_variants() {
        assert_eq!(run_all(0..8, 1, |seed| run_attack(attack, seed)).failures, [], "{attack:?}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..12 {
        let elsewhere = std::thread::spawn(move || run(seed));
        assert_eq!(run(seed), elsewhere.join().unwrap());
    }
    assert_ne!(run(0).fingerprint, run(1).fingerprint);
}

/// A seed takes another course when the code changes, so this shows the bug only near the commit that fixed it.
#[test]
fn history_that_an_abandoned_snapshot_held_back_is_freed() {
    assert_eq!(run_all(6_153_829..6_153_830, 1, run).failures, []);
}

/// Like the test above, this holds only near the commit that fixed it.
#[test]
fn a_transfer_of_leadership_may_overtake_the_commit_of_a_removal() {
    assert_eq!(run_all(24_071_770..24_071_771, 1, run).failures, []);
}

/// So does this.
#[test]
fn no_status_is_wrong_in_a_run_with_an_accepted_loss() {
    assert_eq!(run_all(9_205_612..9_205_613, 1, run).failures, []);
}
