//! A new leader may inherit the right to the shortcut, as in `multiraft`'s `replica/inherit.rs`. It needs an entry of the term
//! just before its own to be released. And every other voter must testify that it has voted for nobody else in the new term,
//! and came into it with a log that the leader's contains. A deposed leader leaves out what it had not committed.
//!
//! As in the code, a testimony outlives the start that gave it. The model is more generous in one way: a leader knows of a
//! release as soon as any process does, since an announcement may come late.

use crate::case::{Fault::*, Rejoin::*, *};
use crate::log::Log;
use crate::model::{ONE_SPENDER, State, Step, Step::*, TWIN};
use crate::process::Process;
use crate::reviewed::{OLD_MARKS, TWIN_AND_DISK, answers, round, with_delays};
use crate::*;

impl Case {
    pub fn heir(&self) -> Option<Heir> {
        if let Shortcut::AfterRoundOr(heir) = self.rules.shortcut { Some(heir) } else { None }
    }

    /// Raft lets a voter vote in its present term if it has not, and again for the same node, which may be a twin.
    pub fn first_term_to_vote(&self, voter: &Process, candidate: usize) -> u8 {
        let is_free = self.heir().is_some() && voter.vote.is_none_or(|it| it == candidate as u8);
        voter.term + u8::from(!is_free)
    }

    pub fn vote(&self, voter: &mut Process, candidate: usize, start: u8) {
        if self.heir().is_some() && voter.vote.is_none() {
            (voter.vote, voter.backed) = (Some(candidate as u8), Some(start));
        }
    }

    /// A candidate's or a leader's message arrives.
    pub fn hear_of_term(&self, voter: &mut Process, term: u8) {
        let may_testify = self.heir().is_some() && term > voter.term && voter.is_settled();
        let committed = voter.applied().or(voter.resigned_at.map(|len| voter.log.prefix(len)));
        voter.enter_term(term);
        if may_testify {
            voter.testimony = Some(committed.unwrap_or(voter.log));
        }
    }

    pub fn testify(&self, state: &mut State, leader: usize, follower: usize) {
        let (witness, node, own) = (*state.at(follower), self.node(leader), state.at(leader));
        let (Some(heir), Some(log)) = (self.heir(), witness.testimony) else { return };
        let is_its_start = witness.backed == Some(witness.starts[node]);
        let is_loyal = witness.vote.is_none_or(|it| it == node as u8 && is_its_start);
        let is_contained = !heir.contains_logs || own.log.contains(log, true);
        if let Some(leader) = own.leader().filter(|it| !it.is_term_checked) {
            leader.witnesses[self.node(follower)] |=
                is_loyal && is_contained && witness.log.last().0 == witness.term;
        }
    }

    pub fn inherit(&self, state: &mut State, process: usize) {
        let (Some(heir), own) = (self.heir(), *state.at(process)) else { return };
        let is_just_before = |log: Log| log.last().0 + 1 == own.term && own.log.contains(log, true);
        let follows_release =
            !heir.follows_release || state.running().any(|it| is_just_before(it.log.prefix(it.released)));
        let are_starts_marked = !heir.needs_marked_starts || own.marked == Some(own.starts);
        let Some(leader) = state.at(process).leader() else { return };
        let has_witnesses = leader.witnesses.iter().filter(|&&it| it).count() == 2;
        leader.is_term_checked |=
            follows_release && has_witnesses && are_starts_marked && leader.must_cover == 0;
        if leader.is_term_checked {
            leader.witnesses = [false; 3];
            state.at(process).marked = heir.needs_marked_starts.then_some(own.starts);
        }
    }
}

const HEIR: Heir =
    Heir { follows_release: true, contains_logs: true, waits_for_sync: true, needs_marked_starts: false };
const INHERITED: Rules = with(HEIR);
/// The rules of the code. A voter's new start takes the shortcut away, and a witness need not wait for its sync.
const AS_BUILT: Rules = Rules {
    new_start: NewStart::NeedsRoundOverNewEntry,
    ..with(Heir { needs_marked_starts: true, waits_for_sync: false, ..HEIR })
};

const fn with(heir: Heir) -> Rules {
    Rules { shortcut: Shortcut::AfterRoundOr(heir), ..OLD_MARKS }
}

/// Asserts that the steps spend the coin twice under the `weaker` rules, and not under those of the case.
fn assert_needed(case: Case, weaker: Rules, steps: &[&[Step]]) {
    assert!(replay(Case { rules: weaker, ..case }, &steps.concat()).is_spent_twice);
    assert!(!replay(case, &steps.concat()).is_spent_twice);
}

#[test]
fn an_heir_answers_in_an_outage() {
    let steps: &[&[Step]] = &[&[Elect(B, C, None), Propose(B), Append(B, A), Append(B, C)]];
    assert!(answers(outage(AS_BUILT), steps) && !answers(outage(OLD_MARKS), steps));
}

#[test]
fn an_heir_need_not_have_what_its_predecessor_never_committed() {
    let steps: &[&[Step]] = &[&[Propose(A), Elect(B, C, None), Propose(B), Append(B, A), Append(B, C)]];
    assert!(answers(outage(AS_BUILT), steps));
}

#[test]
fn an_inherited_shortcut_reopens_no_bug() {
    assert_safe([INHERITED, AS_BUILT].into_iter().flat_map(|rules| OPEN_BUGS.map(|bug| bug(rules))));
}

#[test]
fn an_heir_must_contain_the_log_of_each_witness() {
    assert_broken(ONE_SPENDER, [vouched_twin(with(Heir { contains_logs: false, ..HEIR }))]);
}

/// A search found these steps, and those of the next two tests. A term in between overwrites the payment on A.
#[test]
fn an_heir_must_follow_a_term_that_has_released_an_entry() {
    let steps: &[&[Step]] = &[
        &[Propose(A), Append(A, B), UseImage(B), Rejoin(B, A, None)],
        &round(A, 0),
        &[Elect(B, C, None), Append(B, A), Elect(B, C, None), Propose(B), Append(B, A), Append(B, C)],
    ];
    let weaker = with(Heir { follows_release: false, ..HEIR });
    assert_needed(Case { last_term: 3, ..false_vouch(INHERITED) }, weaker, steps);
}

/// C testifies to the twin of A, crashes, and is back in the first term, where it helps A to release a payment.
#[test]
fn a_witness_must_have_synced_unless_its_restart_ends_the_shortcut() {
    let steps: &[&[Step]] = &[
        &[Propose(A), UseImage(A), Rejoin(TWIN, B, None), Elect(TWIN, B, None), TestifyAndCrash(TWIN, C)],
        &[Rejoin(C, A, None), Append(A, C)],
        &round(A, 0),
        &[Propose(TWIN), Append(TWIN, C), Append(TWIN, B)],
    ];
    let weaker = with(Heir { waits_for_sync: false, ..HEIR });
    for rules in [INHERITED, AS_BUILT] {
        assert_needed(Case { restarts: 1, ..vouched_twin(rules) }, weaker, steps);
    }
}

/// The first B commits a payment with C. Its twin and an old disk of C go on with A, and never read the archive.
#[test]
fn an_heir_needs_a_round_after_a_new_start_too() {
    let steps: &[&[Step]] = &[
        &[Propose(A), Elect(B, C, None), Propose(B), Append(B, C), UseImage(B), UseImage(C)],
        &[Rejoin(C, A, Some(TWIN)), Append(A, C), Rejoin(TWIN, A, Some(C)), Append(A, TWIN)],
        &[Elect(TWIN, C, None), Append(TWIN, A), Append(TWIN, C)],
        &round(B, 0),
    ];
    let weaker = Rules { shortcut: INHERITED.shortcut, ..AS_BUILT };
    assert_needed(Case::new(AS_BUILT, TWIN_AND_DISK, EveryVoter), weaker, steps);
}

#[test]
#[ignore = "takes many minutes"]
fn an_inherited_shortcut_holds_in_wider_searches() {
    let in_two_stores = Rules { stores: Stores::BothOrEveryVoter, ..INHERITED };
    let mut cases = Vec::from([INHERITED, AS_BUILT].map(|rules| Case { restarts: 1, ..vouched_twin(rules) }));
    for bug in [last_second, vouched_twin, false_vouch, reverted_leader, reverted_follower] {
        cases.extend([
            Case { last_term: 3, ..bug(INHERITED) },
            with_delays(bug(INHERITED)),
            bug(in_two_stores),
        ]);
    }
    for faults in [TWIN_AND_DISK, &[(A, Twin), (B, OldDisk)], &[(A, OldDisk), (B, Twin)]] {
        cases.push(Case::new(AS_BUILT, faults, EveryVoter));
    }
    assert_safe(cases);
}
