//! A new leader may inherit the right to the shortcut, as in `multiraft`'s `replica/inherit.rs`. Every voter must have acknowledged
//! an entry of its term, and none may have had an entry overwritten above the released position, or have helped to elect
//! anybody else in the term. A deposed leader leaves out its own entries that it had not committed.
//! A restart that continues a run is no new start, as in `replica/new_starts.rs`.
//!
//! The model is more generous than the code: a leader knows of a release as soon as any process does, since an announcement may
//! come late, and a disk never counts a doubt.

use crate::case::{Fault::*, Rejoin::*, *};
use crate::log::Log;
use crate::model::{ONE_SPENDER, State, Step, Step::*, TWIN};
use crate::process::Process;
use crate::reviewed::{OLD_MARKS, TWIN_AND_DISK, answers, round, with_delays};
use crate::*;

impl Rules {
    pub fn heir(&self) -> Option<Heir> {
        if let Shortcut::AfterRoundOr(heir) = self.shortcut { Some(heir) } else { None }
    }
}

impl Case {
    pub fn heir(&self) -> Option<Heir> {
        self.rules.heir()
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

    pub fn testify(&self, state: &mut State, leader: usize, follower: usize) {
        let (witness, node) = (*state.at(follower), self.node(leader));
        let is_loyal =
            witness.backed.is_none_or(|it| witness.vote == Some(node as u8) && it == witness.starts[node]);
        if let Some(leader) =
            state.at(leader).leader().filter(|it| self.heir().is_some() && !it.is_term_checked)
        {
            leader.witnesses[self.node(follower)] |= is_loyal && witness.log.last().0 == witness.term;
        }
    }

    /// The follower has taken a leader's log, in place of `before`.
    pub fn note_append(&self, follower: &mut Process, before: Log) {
        if self.heir().is_none() || follower.log == before {
            return;
        }
        let counted = before.prefix(follower.own_beyond.take().unwrap_or(before.len()));
        if !follower.log.contains(counted, true) {
            follower.hearsay.overwritten = follower.hearsay.overwritten.max(counted.last());
        }
    }

    pub fn inherit(&self, state: &mut State, process: usize) {
        let (Some(heir), own) = (self.heir(), *state.at(process)) else { return };
        let covers = |log: Log| own.hearsay.overwritten <= log.last() && own.log.contains(log, true);
        let is_intact =
            !heir.checks_overwritten || state.running().any(|it| covers(it.log.prefix(it.released)));
        let starts = heir.needs_marked_starts.then_some((own.hearsay.runs, own.hearsay.breaks));
        let Some(leader) = state.at(process).leader() else { return };
        let has_witnesses = !heir.needs_testimony || leader.witnesses.iter().filter(|&&it| it).count() == 2;
        leader.is_term_checked |= is_intact
            && has_witnesses
            && leader.everywhere().is_some()
            && own.marked == starts
            && leader.must_cover == 0;
        if leader.is_term_checked {
            leader.witnesses = [false; 3];
            state.at(process).marked = starts;
        }
    }
}

const HEIR: Heir = Heir {
    checks_overwritten: true,
    remembers_commit: true,
    needs_testimony: true,
    needs_marked_starts: false,
    counts_breaks: false,
};
const INHERITED: Rules = with(HEIR);
const BUILT_HEIR: Heir = Heir { needs_marked_starts: true, counts_breaks: true, ..HEIR };
/// The rules of the code. A voter's new run takes the shortcut away.
pub const AS_BUILT: Rules = built_with(BUILT_HEIR);

const fn built_with(heir: Heir) -> Rules {
    Rules { new_start: NewStart::NeedsRoundOverNewEntry, ..with(heir) }
}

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
fn an_heir_must_ask_what_has_been_overwritten() {
    assert_broken(ONE_SPENDER, [vouched_twin(with(Heir { checks_overwritten: false, ..HEIR }))]);
}

#[test]
fn an_heir_answers_in_an_outage_after_two_elections_and_after_restarts_within_a_run() {
    let case = Case { last_term: 3, ..outage(AS_BUILT) };
    let pay: &[Step] = &[Propose(C), Append(C, A), Append(C, B)];
    assert!(answers(case, &[&[Propose(A), Elect(B, C, None), Append(B, C), Elect(C, A, None)], pay]));
    let crash = |restart| [Propose(A), restart, Elect(C, B, None), Rejoin(A, B, Some(C))];
    assert!(answers(case, &[&crash(RestartInRun(A)), pay]) && !answers(case, &[&crash(Restart(A)), pay]));
}

#[test]
fn a_restart_within_a_run_reopens_no_bug() {
    assert_safe([Case { restarts: 1, ..reverted_follower(AS_BUILT) }]);
}

#[test]
fn a_leader_must_not_disown_what_it_has_committed() {
    let steps: &[&[Step]] = &[
        &[Propose(A), Append(A, B)],
        &round(A, 0),
        &[UseImage(B), RestartInRun(A), Elect(B, C, None), Rejoin(A, B, Some(C))],
        &[Propose(B), Append(B, C), Append(B, A)],
    ];
    let weaker = built_with(Heir { remembers_commit: false, ..BUILT_HEIR });
    assert_needed(reverted_follower(AS_BUILT), weaker, steps);
}

/// A search found these steps. A is reverted, and wins the term of C with the vote of B, who then follows C.
#[test]
fn an_heir_needs_the_testimony_of_every_voter() {
    let steps: &[&[Step]] = &[
        &[
            Elect(C, A, None),
            Propose(C),
            Append(C, A),
            UseImage(A),
            Propose(A),
            Elect(A, B, None),
            Append(C, B),
        ],
        &[Elect(A, B, Some(C)), Append(A, C)],
        &round(A, 0),
    ];
    let weaker = built_with(Heir { needs_testimony: false, ..BUILT_HEIR });
    assert_needed(Case { last_term: 3, ..reverted_leader(AS_BUILT) }, weaker, steps);
}

/// Only C sees the twin of B, and then B's next start. C goes back to the time between, and the twin wakes.
#[test]
fn a_twin_between_two_starts_of_one_run_must_be_counted() {
    let steps: &[&[Step]] = &[
        &[UseImage(B), Rejoin(TWIN, C, None), TakeImage(C), RestartInRun(B), Rejoin(B, C, None)],
        &[Append(A, B), Propose(A), Append(A, C), Append(A, B), UseImage(C), Rejoin(C, TWIN, None)],
        &[Elect(TWIN, C, None), Propose(TWIN), Append(TWIN, C)],
        &round(TWIN, 0),
    ];
    let weaker = built_with(Heir { counts_breaks: false, ..BUILT_HEIR });
    assert_needed(Case::new(AS_BUILT, TWIN_AND_DISK, Vouched), weaker, steps);
}

/// A search found these steps, and those of the next test. A term in between overwrites the payment on A.
#[test]
fn an_heir_must_hear_of_what_a_term_in_between_has_overwritten() {
    let steps: &[&[Step]] = &[
        &[Propose(A), Append(A, B), UseImage(B), Rejoin(B, A, None)],
        &round(A, 0),
        &[Elect(B, C, None), Append(B, A), Elect(B, C, None), Propose(B), Append(B, A), Append(B, C)],
    ];
    let weaker = with(Heir { checks_overwritten: false, ..HEIR });
    assert_needed(Case { last_term: 3, ..false_vouch(INHERITED) }, weaker, steps);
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
    let mut cases = vec![Case { restarts: 1, ..vouched_twin(INHERITED) }];
    for bug in [last_second, vouched_twin, false_vouch, reverted_leader, reverted_follower] {
        cases.extend([
            Case { last_term: 3, ..bug(INHERITED) },
            with_delays(bug(INHERITED)),
            bug(in_two_stores),
            Case { last_term: 3, ..bug(AS_BUILT) },
            Case { restarts: 1, ..bug(AS_BUILT) },
        ]);
    }
    for faults in [TWIN_AND_DISK, &[(A, Twin), (B, OldDisk)], &[(A, OldDisk), (B, Twin)]] {
        cases.extend([0, 1].map(|restarts| Case { restarts, ..Case::new(AS_BUILT, faults, EveryVoter) }));
    }
    assert_safe(cases);
}
