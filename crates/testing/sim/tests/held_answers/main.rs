//! Model-checks the rule of held answers: a leader holds each final answer until every voter has the entry, or until
//! it has written its mark to the archive and then read the others. `journal/decisions/held-answers.md` has the rule, the results,
//! and what the model leaves out. `journal/decisions/held-answers-review.md` has the additions that `reviewed.rs`, `moves.rs` and `inherit.rs` check.
//!
//! It runs none of the real code. It has three voters, one coin, two rival payments, and two or three terms.
//! `--nocapture` shows the steps to each wrong answer.

mod case;
mod inherit;
mod log;
mod marks_first;
mod model;
mod moves;
mod one_partner;
mod outputs;
mod process;
mod reported;
mod reviewed;
mod rounds;

use rayon::prelude::*;
use stateright::{Checker, HasDiscoveries, Model};

use crate::case::{Fault::*, Rejoin::*, *};
use crate::model::{FRESH_READS, ONE_SPENDER, State, Step, Step::*};

const TWO_DISKS: &[(usize, Fault)] = &[(A, OldDisk), (B, OldDisk)];
const TWO_FOLLOWERS_DISKS: &[(usize, Fault)] = &[(B, OldDisk), (C, OldDisk)];
const THREE_DISKS: &[(usize, Fault)] = &[(A, OldDisk), (B, OldDisk), (C, OldDisk)];
const MEMORY_AND_DISK: &[(usize, Fault)] = &[(A, OldMemory), (B, OldDisk)];
const NO_SHORTCUT: Rules = Rules { shortcut: Shortcut::Never, ..HELD };

fn assert_safe(cases: impl IntoIterator<Item = Case>) {
    Vec::from_iter(cases).into_par_iter().for_each(|case| {
        let checker = case.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        println!("{} states: {case:?}", checker.unique_state_count());
        checker.assert_properties();
    });
}

fn assert_broken(property: &'static str, cases: impl IntoIterator<Item = Case>) {
    Vec::from_iter(cases).into_par_iter().for_each(|case| {
        let checker = case.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        let steps = checker.discovery(property).unwrap_or_else(|| panic!("nothing is wrong with {case:?}"));
        println!("{case:?}\n    {:?}", steps.into_actions());
    });
}

/// A step that is not possible is skipped.
fn replay(case: Case, steps: &[Step]) -> State {
    steps
        .iter()
        .fold(case.init_states().remove(0), |state, &step| case.next_state(&state, step).unwrap_or(state))
}

fn in_two_terms(case: Case) -> Case {
    Case { last_term: 2, ..case }
}

fn last_second(rules: Rules) -> Case {
    Case::new(rules, TWO_DISKS, EveryVoter)
}

fn outage(rules: Rules) -> Case {
    Case { has_outage: true, ..last_second(rules) }
}

fn vouched_twin(rules: Rules) -> Case {
    in_two_terms(Case::new(rules, &[(A, Twin)], Vouched))
}

/// What an operator does who believes a false `this replica is current`.
fn false_vouch(rules: Rules) -> Case {
    in_two_terms(Case::new(rules, &[(B, OldDisk)], Vouched))
}

fn reverted_leader(rules: Rules) -> Case {
    in_two_terms(Case::new(rules, &[(A, OldMemory)], EveryVoter))
}

fn reverted_follower(rules: Rules) -> Case {
    in_two_terms(Case::new(rules, &[(B, OldMemory)], EveryVoter))
}

const OPEN_BUGS: [fn(Rules) -> Case; 6] =
    [last_second, outage, vouched_twin, false_vouch, reverted_leader, reverted_follower];

#[test]
fn each_open_bug_spends_a_coin_twice_today() {
    assert_broken(ONE_SPENDER, OPEN_BUGS.map(|bug| bug(TODAY)));
    assert_safe([A, B].map(|node| in_two_terms(Case::new(TODAY, &[(node, OldDisk)], EveryVoter))));
}

#[test]
fn the_first_draft_closes_only_the_last_second_and_the_outage() {
    assert_safe([last_second, outage].map(|bug| bug(FIRST_DRAFT)));
    let forks = [vouched_twin, false_vouch, reverted_leader, reverted_follower];
    assert_broken(ONE_SPENDER, forks.map(|bug| bug(FIRST_DRAFT)));
}

#[test]
fn the_rule_closes_every_open_bug() {
    assert_safe(OPEN_BUGS.map(|bug| bug(HELD)));
}

/// Each case differs by one part from a case that this file finds safe.
#[test]
fn every_part_of_the_rule_is_needed() {
    let unanimity = Rules { shortcut: Shortcut::AfterRoundOrUnanimity, ..HELD };
    let double_spends = [
        vouched_twin(Rules { round: Round::WriteOnly, ..HELD }),
        vouched_twin(Rules { round: Round::ReadThenWrite, ..HELD }),
        vouched_twin(Rules { shortcut: Shortcut::Always, ..HELD }),
        Case { last_term: 3, ..false_vouch(unanimity) },
        vouched_twin(Rules { files: Files::PerNode, ..HELD }),
        reverted_leader(Rules { files: Files::PerStart, ..HELD }),
        vouched_twin(Rules { hashes_marks: false, ..HELD }),
        reverted_leader(Rules { hashes_appends: false, ..HELD }),
        vouched_twin(Rules { names_leader: false, ..FIRST_STAGE }),
        vouched_twin(Rules { stores: Stores::EitherOfTwo, ..HELD }),
        outage(Rules { answers_in_outage: true, ..HELD }),
    ];
    assert_broken(ONE_SPENDER, double_spends);
    let stale_reads = [
        vouched_twin(Rules { holds_reads: false, ..HELD }),
        reverted_leader(Rules { confirms_last_entry: false, ..HELD }),
    ];
    assert_broken(FRESH_READS, stale_reads);
}

#[test]
fn a_first_stage_leaves_only_reverted_memory_open() {
    assert_safe([last_second, outage, vouched_twin, false_vouch].map(|bug| bug(FIRST_STAGE)));
    assert_broken(ONE_SPENDER, [reverted_leader(FIRST_STAGE)]);
}

/// In each of these, two or three voters forget.
fn remainder(rules: Rules) -> [Case; 4] {
    [
        Case::new(rules, TWO_DISKS, Vouched),
        Case::new(rules, MEMORY_AND_DISK, EveryVoter),
        Case::new(rules, &[(B, Twin), (C, OldDisk)], EveryVoter),
        Case::new(rules, THREE_DISKS, EveryVoter),
    ]
}

#[test]
fn a_majority_that_forgets_can_still_spend_a_coin_twice_but_only_through_the_shortcut() {
    assert_broken(ONE_SPENDER, remainder(HELD));
    // The last is searched below.
    assert_safe(remainder(NO_SHORTCUT).into_iter().take(3));
}

/// The later answer takes the shortcut, and so meets no mark.
#[test]
fn a_majority_that_forgets_can_even_contradict_an_answer_that_a_mark_covers() {
    assert_broken(
        ONE_SPENDER,
        [Case { excuses_shortcut: true, ..Case::new(HELD, MEMORY_AND_DISK, EveryVoter) }],
    );
}

#[test]
fn rejoining_with_one_partner_adds_a_double_spend_if_two_disks_are_old() {
    let case = |rejoin| Case::new(HELD, TWO_FOLLOWERS_DISKS, rejoin);
    assert_safe([case(EveryVoter)]);
    assert_broken(ONE_SPENDER, [case(SettledPartner)]);

    // A search in three terms found these steps, after 15 million states.
    let steps = [
        &[Propose(A), Elect(B, C, None), Propose(B), UseImage(C), Rejoin(C, A, None), Append(A, C)][..],
        &[Append(B, C), Elect(C, B, None), Append(C, B), UseImage(B), Rejoin(B, A, None)],
        &[CallArchive(C, 0), CallArchive(C, 0), Append(A, B)],
    ];
    let is_spent_twice =
        |rejoin| replay(Case { last_term: 3, ..case(rejoin) }, &steps.concat()).is_spent_twice;
    assert!(is_spent_twice(RecordedPartner) && !is_spent_twice(EveryVoter));
}

/// A rule that never answered would pass every search for a wrong answer.
#[test]
fn a_shard_answers_with_every_voter_or_with_the_archive() {
    let answers = |case, steps: &[Step]| replay(case, steps).accepted.is_some();
    let without_c = [Propose(A), Append(A, B), CallArchive(A, 0), CallArchive(A, 0)];
    assert!(answers(last_second(HELD), &without_c));
    assert!(!answers(outage(HELD), &without_c));
    assert!(answers(outage(HELD), &[Propose(A), Append(A, B), Append(A, C)]));
    assert!(answers(outage(HELD), &[Elect(B, A, Some(C)), Propose(B), Append(B, A), Append(B, C)]));
    assert!(!answers(outage(HELD), &[Elect(B, C, None), Propose(B), Append(B, A), Append(B, C)]));

    let round = CallArchive(C, 0);
    let restart = [Restart(B), Rejoin(B, C, None), Elect(C, B, None), Propose(C), Append(C, B), round, round];
    assert!(answers(Case::new(HELD, &[], Vouched), &restart));
    assert!(!answers(Case::new(HELD, &[], EveryVoter), &restart));
}

#[test]
#[ignore = "takes minutes"]
fn the_rule_holds_through_three_terms_and_restarts() {
    let mut cases = vec![];
    for (node, fault) in [A, B].into_iter().flat_map(|it| [OldDisk, Twin, OldMemory].map(|fault| (it, fault)))
    {
        for rules in [HELD].into_iter().chain((fault != OldMemory).then_some(FIRST_STAGE)) {
            let case = Case::new(rules, &[(node, fault)], Vouched);
            cases.extend([case, Case { restarts: 1, has_outage: true, ..in_two_terms(case) }]);
        }
    }
    for faults in [TWO_DISKS, TWO_FOLLOWERS_DISKS] {
        let case = Case::new(HELD, faults, EveryVoter);
        cases.extend([Case { last_term: 3, ..case }, Case { restarts: 1, ..case }]);
        cases.push(Case { restarts: 1, ..Case::new(NO_SHORTCUT, faults, Vouched) });
    }
    cases.push(Case { excuses_shortcut: true, ..Case::new(HELD, THREE_DISKS, EveryVoter) });
    cases.extend(remainder(NO_SHORTCUT).map(|case| Case { rejoin: Vouched, ..case }));
    for faults in [&[(A, OldMemory), (B, OldMemory)], &[(A, Twin), (B, OldDisk)]] {
        cases.push(Case::new(NO_SHORTCUT, faults, Vouched));
    }
    assert_safe(cases);
}
