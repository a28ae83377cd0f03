//! What the review added to the rule: two stores, old marks, and a cure for the stall after one restart.

use crate::case::{Fault::*, NewStart::*, Rejoin::*, *};
use crate::model::{FRESH_READS, ONE_SPENDER, Step, Step::*};
use crate::*;

/// It has no handover.
const ONE_STORE: Rules = Rules { shortcut: Shortcut::AfterRound, keeps_present_term: true, ..HELD };
pub const OLD_MARKS: Rules = Rules { skips_old_marks: true, ..ONE_STORE };
const TWO_STORES: Rules = Rules { stores: Stores::BothOrEveryVoter, ..OLD_MARKS };
const CURE: Rules = Rules { new_start: NeedsRoundOverNewEntry, ..ONE_STORE };

pub const TWIN_AND_DISK: &[(usize, Fault)] = &[(B, Twin), (C, OldDisk)];

pub fn answers(case: Case, steps: &[&[Step]]) -> bool {
    replay(case, &steps.concat()).accepted.is_some()
}

pub fn round(leader: usize, store: usize) -> [Step; 2] {
    [CallArchive(leader, store); 2]
}

pub fn with_delays(case: Case) -> Case {
    Case { has_delays: true, ..case }
}

#[test]
fn old_marks_need_no_check() {
    assert_safe(OPEN_BUGS.map(|bug| bug(OLD_MARKS)));
}

/// A commits with B, and is slow to write its mark. B forgets, and the other two go on.
#[test]
fn the_late_mark_of_a_lost_history_stops_nobody() {
    let steps: &[&[Step]] = &[
        &[Propose(A), Append(A, B), UseImage(B), Rejoin(B, C, None), Elect(C, B, None), Append(C, B)],
        &round(C, 0),
        &round(A, 0),
        &[Propose(C), Append(C, B)],
        &round(C, 0),
    ];
    assert!(answers(false_vouch(OLD_MARKS), steps) && !answers(false_vouch(ONE_STORE), steps));
}

#[test]
fn either_store_is_enough_with_every_voter() {
    assert_safe([Case::new(TWO_STORES, &[(A, OldDisk)], Vouched)].map(in_two_terms));

    let case = Case::new(TWO_STORES, &[], EveryVoter);
    let without_a = &[Elect(B, C, None), Propose(B), Append(B, C)];
    for store in [0, 1] {
        assert!(answers(case, &[without_a, &round(B, store), &[Append(B, A)]]));
        assert!(!answers(case, &[without_a, &round(B, store)]));
    }
    assert!(answers(case, &[without_a, &round(B, 0), &round(B, 1)]));
}

/// A reverted voter wins a term for the second time, and overwrites what the first leader of that term has released.
#[test]
fn with_two_stores_a_follower_must_keep_the_entries_of_the_present_term() {
    let rules = Rules { keeps_present_term: false, ..TWO_STORES };
    assert_broken(FRESH_READS, [reverted_follower(rules)]);
}

#[test]
fn the_cure_ends_the_stall_and_is_safe_with_two_old_disks() {
    let restart = &[Restart(B), Rejoin(B, C, None), Elect(C, B, None), Propose(C), Append(C, B)];
    assert!(answers(Case::new(CURE, &[], SettledPartner), &[restart, &round(C, 0)]));
    assert_safe([TWO_DISKS, TWO_FOLLOWERS_DISKS].map(|faults| Case::new(CURE, faults, SettledPartner)));
}

#[test]
fn a_round_after_each_new_start_makes_a_twin_beside_an_old_disk_safe() {
    assert_broken(ONE_SPENDER, [Case::new(ONE_STORE, TWIN_AND_DISK, EveryVoter)]);
    assert_safe([Case::new(CURE, TWIN_AND_DISK, EveryVoter)]);
}

/// A search found these steps, in which the round of A misses an entry whose acknowledgement is on its way.
#[test]
fn that_round_must_cover_a_new_entry() {
    let late_ack: &[&[Step]] = &[
        &[Propose(A), Send(A, B), UseImage(B), Rejoin(B, C, None), Elect(B, C, None), Propose(B)],
        &[UseImage(C), Rejoin(C, A, None), CallArchive(A, 0), Append(A, C), CallArchive(A, 0), DeliverAck],
        &[Append(B, A)],
        &round(B, 0),
    ];
    let is_spent_twice = |new_start| {
        let case = Case::new(Rules { new_start, ..CURE }, TWO_FOLLOWERS_DISKS, SettledPartner);
        replay(case, &late_ack.concat()).is_spent_twice
    };
    assert!(is_spent_twice(NeedsAnyRound) && !is_spent_twice(NeedsRoundOverNewEntry));
    let no_new_entry = Rules { new_start: NeedsFullRound, ..CURE };
    assert_broken(ONE_SPENDER, [Case::new(no_new_entry, TWIN_AND_DISK, EveryVoter)]);
}

#[test]
#[ignore = "takes many minutes"]
fn the_additions_hold_in_wider_searches() {
    let mut cases = Vec::from(OPEN_BUGS.map(|bug| bug(TWO_STORES)));
    cases.extend(OPEN_BUGS.map(|bug| with_delays(bug(OLD_MARKS))));
    let in_two_stores = Rules { stores: Stores::BothOrEveryVoter, ..CURE };
    for faults in [TWO_DISKS, TWO_FOLLOWERS_DISKS] {
        let case = Case::new(CURE, faults, SettledPartner);
        cases.extend([
            with_delays(case),
            Case { last_term: 3, ..case },
            Case { rules: in_two_stores, ..case },
        ]);
    }
    cases.push(Case::new(CURE, TWIN_AND_DISK, SettledPartner));
    cases.push(Case::new(in_two_stores, TWIN_AND_DISK, EveryVoter));
    assert_safe(cases);
}
