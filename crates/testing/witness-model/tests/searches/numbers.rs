use tollgate_witness_model::numbers::{Case, Fault::*, Rule::*};
use tollgate_witness_model::{Harm::*, assert_finds, assert_holds, assert_needed};

const ONE_ROSTER: Case = Case {
    numbers: [3, 0],
    payments: 2,
    changes: 0,
    faults: &[],
    in_turn: false,
    abandon: false,
    overlap: false,
    without: None,
};
const TWO_ROSTERS: Case = Case { numbers: [2, 1], changes: 1, ..ONE_ROSTER };
const OVERLAP: Case = Case { numbers: [2, 0], changes: 1, overlap: true, ..ONE_ROSTER };
const IN_TURN: Case = Case { faults: &[OldDisk, OldDisk], in_turn: true, payments: 1, ..TWO_ROSTERS };
const OLD_AND_EMPTY: Case = Case { faults: &[OldDisk, EmptyDisk], numbers: [2, 0], ..ONE_ROSTER };
const EMPTY_AND_ABANDON: Case = Case { faults: &[Restart, EmptyDisk], abandon: true, ..OLD_AND_EMPTY };

#[test]
fn quorums_meet_while_one_witness_forgets() {
    assert_holds(TWO_ROSTERS, &[]);
    assert_holds(Case { faults: &[Twin], ..ONE_ROSTER }, &[]);
    assert_holds(Case { faults: &[Twin], numbers: [1, 1], ..TWO_ROSTERS }, &[]);
    assert_holds(Case { faults: &[Restart, OldDisk], numbers: [2, 0], ..ONE_ROSTER }, &[]);
    assert_holds(OLD_AND_EMPTY, &[]);
    assert_holds(EMPTY_AND_ABANDON, &[]);
    assert_holds(Case { numbers: [1, 1], ..IN_TURN }, &[]);
}

#[test]
fn marks_may_overlap() {
    assert_holds(OVERLAP, &[]);
    assert_holds(Case { numbers: [1, 1], ..OVERLAP }, &[]);
}

#[test]
#[ignore = "takes minutes"]
fn marks_may_overlap_while_one_witness_forgets() {
    assert_holds(Case { faults: &[Twin], changes: 0, ..OVERLAP }, &[]);
    assert_holds(Case { faults: &[Restart, OldDisk], changes: 0, ..OVERLAP }, &[]);
}

#[test]
#[ignore = "takes minutes"]
fn quorums_meet_under_more_numbers_and_restarts() {
    assert_holds(Case { faults: &[Twin], ..TWO_ROSTERS }, &[]);
    assert_holds(Case { faults: &[Restart, Restart, Twin], ..ONE_ROSTER }, &[]);
    assert_holds(Case { faults: &[Restart, Restart], abandon: true, ..ONE_ROSTER }, &[]);
    assert_holds(Case { faults: &[Twin, EmptyDisk, EmptyDisk], ..OLD_AND_EMPTY }, &[]);
    assert_holds(Case { numbers: [1, 1], changes: 1, ..OLD_AND_EMPTY }, &[]);
    assert_holds(IN_TURN, &[]);
}

#[test]
fn a_reverted_witness_two_old_disks_or_a_false_abandon_are_too_much() {
    assert_finds(Case { faults: &[Revert], ..ONE_ROSTER }, &[], TwoHistories);
    assert_finds(Case { faults: &[OldDisk, OldDisk], ..ONE_ROSTER }, &[], TwoHistories);
    assert_finds(Case { faults: &[OldDisk], abandon: true, ..ONE_ROSTER }, &[], TwoHistories);
}

#[test]
fn each_rule_is_needed() {
    for (rule, case, harm) in [
        (Hash, TWO_ROSTERS, TwoHistories),
        (FirstMarkWins, TWO_ROSTERS, TwoHistories),
        (QuorumBeforeNextNumber, TWO_ROSTERS, TwoHistories),
        (ContainBeforeAdopting, TWO_ROSTERS, TwoHistories),
        (NamedStarts, Case { faults: &[OldDisk], ..ONE_ROSTER }, TwoHistories),
        (AllAfterRestarts, Case { faults: &[Restart, OldDisk], ..ONE_ROSTER }, TwoHistories),
        (AllOnNamedDisks, OLD_AND_EMPTY, TwoHistories),
        (TrustOnlyNamedDisks, EMPTY_AND_ABANDON, TwoHistories),
        (StartsKnownBeforeRequest, IN_TURN, TwoHistories),
        (MarkStopsAtChange, TWO_ROSTERS, TwoHistories),
        (ChangeIsChosenFirst, TWO_ROSTERS, TwoHistories),
        (ClosedBeforeNextNumber, OVERLAP, TwoHistories),
        (ExtensionHasHash, OVERLAP, TwoHistories),
        (ReadAsksAgain, TWO_ROSTERS, StaleRead),
    ] {
        assert_needed(case, Case { without: Some(rule), ..case }, &[], harm);
    }
}
