//! A fenced replica holds its leader to the entries that the voters reported, as in `multiraft`'s `replica/reported.rs`.
//!
//! The rules only take steps away, so whatever the other searches find safe stays so.

use crate::case::{Fault::*, Rejoin::*, *};
use crate::marks_first::MARKS_FIRST;
use crate::model::{FRESH_READS, ONE_SPENDER, Step::*};
use crate::reviewed::{answers, round};
use crate::*;

const REPORTED: Rules =
    Rules { relays_reported: true, keeps_reported: true, hashes_votes: true, ..MARKS_FIRST };

fn after_an_outage(rules: Rules, faults: &[(usize, Fault)]) -> Case {
    Case { has_outage: true, ..Case::new(rules, faults, EveryVoter) }
}

#[test]
fn a_reverted_leader_and_an_old_disk_contradict_no_answer_of_an_outage() {
    assert_safe([after_an_outage(REPORTED, MEMORY_AND_DISK)]);
}

#[test]
fn they_do_without_any_one_rule() {
    let case = |rules| after_an_outage(rules, MEMORY_AND_DISK);
    let double_spends =
        [MARKS_FIRST, Rules { keeps_reported: false, ..REPORTED }, Rules { hashes_votes: false, ..REPORTED }];
    assert_broken(ONE_SPENDER, double_spends.map(case));
    assert_broken(FRESH_READS, [case(Rules { relays_reported: false, ..REPORTED })]);
}

#[test]
fn a_replica_that_restarts_behind_its_leader_catches_up() {
    let restart = [Propose(A), Restart(B), Rejoin(B, A, Some(C)), Append(A, B)];
    assert!(answers(Case::new(REPORTED, &[], EveryVoter), &[&restart, &round(A, 0)]));
}

#[test]
#[ignore = "takes minutes"]
fn the_rules_hold_wherever_the_two_faults_are() {
    let elsewhere = [[(A, OldDisk), (B, OldMemory)], [(B, OldDisk), (C, OldMemory)]];
    assert_safe(elsewhere.map(|faults| after_an_outage(REPORTED, &faults)));
}
