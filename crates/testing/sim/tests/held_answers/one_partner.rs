//! Why a replica that restarts waits for every voter, although marks come first. `journal/open-bugs/restart-stall.md` has the proof.
//!
//! Each rule that lets it rejoin with one partner ends that stall, and spends a coin twice where the code waits.

use crate::case::{Fault::*, Rejoin::*, *};
use crate::marks_first::MARKS_FIRST;
use crate::model::{Step, Step::*};
use crate::reviewed::{answers, round};
use crate::*;

const DISK_AND_MEMORY: &[(usize, Fault)] = &[(B, OldDisk), (C, OldMemory)];
const TWO_MEMORIES: &[(usize, Fault)] = &[(B, OldMemory), (C, OldMemory)];

/// All three store a payment, which is answered with no mark.
const PAY_IN_AN_OUTAGE: &[Step] = &[Propose(A), Append(A, B), Append(A, C), ArchiveReturns];
const REJOIN: &[Step] = &[Rejoin(B, C, None)];
/// A is silent.
const PAY_AGAIN: &[Step] = &[Elect(C, B, None), Propose(C), Append(C, B)];

fn after_an_outage(faults: &[(usize, Fault)], rejoin: case::Rejoin) -> Case {
    Case { has_outage: true, ..Case::new(MARKS_FIRST, faults, rejoin) }
}

fn is_spent_twice(faults: &[(usize, Fault)], rejoin: case::Rejoin, going_back: &[Step]) -> bool {
    let steps = [PAY_IN_AN_OUTAGE, going_back, REJOIN, PAY_AGAIN, &round(C, 0)];
    replay(after_an_outage(faults, rejoin), &steps.concat()).is_spent_twice
}

#[test]
fn one_partner_ends_the_stall() {
    let serves = |rejoin, restart| {
        answers(Case::new(MARKS_FIRST, &[], rejoin), &[&[restart], REJOIN, PAY_AGAIN, &round(C, 0)])
    };
    assert!(serves(SettledPartner, Restart(B)) && serves(RecordedPartner, Restart(B)));
    assert!(serves(PartnerInRun, RestartInRun(B)) && !serves(PartnerInRun, Restart(B)));
    assert!(!serves(EveryVoter, RestartInRun(B)));
}

#[test]
fn one_partner_adds_a_double_spend_if_it_is_reverted_beside_an_old_disk() {
    let is_wrong = |rejoin| is_spent_twice(DISK_AND_MEMORY, rejoin, &[UseImage(B), UseImage(C)]);
    assert!(is_wrong(SettledPartner) && is_wrong(RecordedPartner));
    assert!(!is_wrong(EveryVoter) && !is_wrong(PartnerInRun));
}

/// Without the restart, the same steps spend the coin twice under every rule.
#[test]
fn the_proof_of_a_run_adds_one_if_both_machines_are_reverted() {
    let is_wrong =
        |rejoin| is_spent_twice(TWO_MEMORIES, rejoin, &[UseImage(B), UseImage(C), RestartInRun(B)]);
    assert!(is_wrong(PartnerInRun) && !is_wrong(EveryVoter));
    assert!(is_spent_twice(TWO_MEMORIES, EveryVoter, &[UseImage(B), UseImage(C)]));
}

#[test]
#[ignore = "takes minutes"]
fn one_partner_is_safe_with_two_old_disks_or_with_no_outage() {
    assert_safe([TWO_DISKS, TWO_FOLLOWERS_DISKS].map(|faults| after_an_outage(faults, SettledPartner)));
    assert_safe(
        [MEMORY_AND_DISK, DISK_AND_MEMORY].map(|faults| Case::new(MARKS_FIRST, faults, SettledPartner)),
    );
}
