//! A leader uses its right to the shortcut only while the archive is down, as in `multiraft`'s `archive_outage.rs`.
//!
//! That only takes steps away, so whatever the other searches find safe stays so. Here leaders know at once when an outage
//! ends. In the code they find out by their next exchange.

use crate::case::{Fault::*, Rejoin::*, *};
use crate::inherit::AS_BUILT;
use crate::model::{ONE_SPENDER, Step::*};
use crate::reviewed::{answers, round};
use crate::*;

pub const MARKS_FIRST: Rules = Rules { is_marks_first: true, ..AS_BUILT };

/// Images may be taken in the outage or after it, and only the answers that rounds release must last.
fn after_an_outage(case: Case) -> Case {
    Case { has_outage: true, excuses_shortcut: true, ..case }
}

#[test]
fn every_voter_is_enough_only_in_an_outage() {
    let everywhere = [Propose(A), Append(A, B), Append(A, C)];
    assert!(answers(outage(MARKS_FIRST), &[&everywhere]));
    assert!(!answers(last_second(MARKS_FIRST), &[&everywhere]));
    assert!(answers(last_second(MARKS_FIRST), &[&everywhere, &round(A, 0)]));
}

#[test]
fn two_voters_that_forget_contradict_no_answer_that_was_given_beside_a_working_archive() {
    let case = |rules| Case::new(rules, MEMORY_AND_DISK, EveryVoter);
    assert_broken(ONE_SPENDER, [case(AS_BUILT)]);
    assert_safe([case(MARKS_FIRST), Case::new(MARKS_FIRST, TWO_DISKS, Vouched)]);
}

#[test]
fn they_can_still_contradict_an_answer_of_an_outage() {
    assert_broken(ONE_SPENDER, [Case { rejoin: Vouched, ..outage(MARKS_FIRST) }]);
}

#[test]
#[ignore = "takes minutes"]
fn marks_first_holds_in_wider_searches() {
    let memories = Case::new(MARKS_FIRST, &[(A, OldMemory), (B, OldMemory), (C, OldMemory)], Vouched);
    let [disks, memory_and_disk, twin_and_disk, three_disks] = remainder(MARKS_FIRST);
    assert_safe([disks, memory_and_disk, twin_and_disk].map(after_an_outage));
    assert_safe([three_disks, memories]);
}
