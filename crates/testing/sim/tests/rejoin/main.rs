//! Model-checks rejoining, with four nodes, one twin, one split and two moves: once a later start of a replica has
//! counted in its group, an earlier one never does, and never says that it is current.
//!
//! Unlike the model of claims, this does not run the real code, whose Raft cannot be copied or hashed. It keeps the
//! table of starts, the recovery round, and the ways in which replicas are created and removed. It leaves out terms,
//! payments and entries that are never committed. `journal/decisions/naming-starts.md` says what that could hide.

mod case;
mod model;
mod replica;
mod two_twins;

use rayon::prelude::*;
use stateright::{Checker, HasDiscoveries, Model};

use crate::case::{Change::*, InheritanceBug::*, *};
use crate::model::{RULE, Step};

fn check(orders: Vec<Vec<Change>>, fault: Fault) {
    let states = orders.into_par_iter().map(|changes| {
        let checker = Case::new(&changes, fault, Rules::Current)
            .checker()
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_dfs()
            .join();
        checker.assert_properties();
        checker.unique_state_count()
    });
    println!("{} states with {fault:?}", states.sum::<usize>());
}

/// Every pair of moves that four nodes allow, with the split before, between and after them. Unless `A` is rolled back,
/// it is like `C`, and so is the node that replaces it.
fn every_order() -> Vec<Vec<Change>> {
    let with_split = |(first, second), place| {
        let mut changes = vec![Move { from: first, to: D }, Move { from: second, to: first }];
        changes.insert(place, Split);
        changes
    };
    let moves = [(A, B), (A, C), (A, D), (B, A), (B, D)];
    moves.into_iter().flat_map(|moves| [0, 1, 2].map(|place| with_split(moves, place))).collect()
}

/// Nobody has to vouch, so this covers the twin alone too.
#[test]
fn the_rule_holds_through_a_split_and_two_moves_with_a_true_vouch() {
    check(every_order(), Fault::Vouch);
}

#[test]
fn the_rule_holds_through_a_split_with_a_partner_rolled_back() {
    check(vec![vec![Split]], Fault::Rollback);
}

#[test]
#[ignore = "takes minutes"]
fn the_rule_holds_with_a_copy_of_any_age_and_through_a_move_with_a_partner_rolled_back() {
    check(every_order(), Fault::RecentCopy);
    check([A, B, C].map(|from| vec![Split, Move { from, to: D }]).to_vec(), Fault::Rollback);
}

/// The bugs of inheritance lie millions of states deep, so their searches begin after a few harmless steps.
#[test]
fn every_bug_that_we_have_had_is_found() {
    let rejoin = |group, from| [A, C].map(|to| Step::Ask { group, from, to }).to_vec();
    let split = vec![Step::Commit { leader: A, follower: C, newcomer: A }];
    let send = |from, to| vec![Step::Send { group: NEW, from, to }];
    let rejoin_new =
        |process| [send(A, process), vec![Step::Hear { group: NEW, process }], rejoin(NEW, process)].concat();
    let both_in_source =
        [rejoin(SOURCE, B), rejoin(SOURCE, STAND_IN), rejoin(SOURCE, STAND_IN), split.clone()].concat();
    let in_source = Step::Send { group: SOURCE, from: STAND_IN, to: C };
    let both_in_new =
        [split.clone(), rejoin_new(B), rejoin_new(STAND_IN), send(STAND_IN, A), vec![in_source]].concat();
    let first_in_source = [rejoin(SOURCE, B), vec![Step::NoteUnsplit { process: B }], split.clone()].concat();
    let there_and_back = [Split, Move { from: B, to: D }, Move { from: D, to: B }];
    let inherit = |bug| Rules::Inherit(Some(bug));
    let cases = [
        Case::new(&[], Fault::None, Rules::TrustTwins),
        Case::new(&[Move { from: B, to: D }], Fault::None, Rules::ForgetHeardRemoval),
        Case::new(&[Split], Fault::None, inherit(TrustUnsplit)).after(both_in_source),
        Case::new(&[Split], Fault::Rollback, inherit(AdoptOwnGeneration)).after(both_in_new),
        Case::new(&there_and_back, Fault::None, inherit(TwinAsNewMember)).after(first_in_source),
        Case::new(&[Split], Fault::Vouch, Rules::Inherit(None)).after([split, send(A, C)].concat()),
        Case::new(&[], Fault::Vouch, Rules::VouchAlone),
        Case::new(&[], Fault::None, Rules::CurrentUnconfirmed),
    ];
    cases.into_par_iter().for_each(|case| {
        let checker = case.clone().checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let steps = checker.assert_any_discovery(RULE).into_actions();
        println!("{:?}, after {} states: {steps:?}", case.rules, checker.unique_state_count());

        // The planted bug must be to blame, so the same steps do no harm without it.
        let rules =
            if matches!(case.rules, Rules::Inherit(Some(_))) { Rules::Inherit(None) } else { Rules::Current };
        let mut fixed = case;
        fixed.rules = rules;
        let end = steps.into_iter().fold(fixed.init_states()[0], |state, step| fixed.replay(state, step));
        assert!(!end.is_broken);
    });
}
