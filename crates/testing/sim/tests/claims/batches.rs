//! The cases with [batches](crate::model::batches). Each must hold under the rules, and must spend a coin twice without the rule that
//! it is about.

use stateright::{Checker, HasDiscoveries, Model};
use tollgate_ledger::Ticket;
use tollgate_payment::Payment;

use crate::model::ModelCase;
use crate::model::batches::{BatchCase, SecondBatch};
use crate::{A, B, ELSEWHERE, case, pay};

/// Every submission begins in one of the batches.
fn batches(
    submissions: Vec<(Payment, bool)>,
    first: &[usize],
    second: Option<(SecondBatch, Vec<usize>)>,
) -> BatchCase {
    let attempts = ModelCase { batched: submissions.len(), ..case(submissions, 0, true) };
    BatchCase { attempts, first: first.into(), second, is_named_by_hash: true, hands_over_as_offered: true }
}

fn search(case: BatchCase) -> impl Checker<BatchCase> {
    let checker = case.checker().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

fn check(case: impl Fn() -> BatchCase, shortcut: impl FnOnce(&mut BatchCase)) {
    let mut unsafe_case = case();
    shortcut(&mut unsafe_case);
    let path = search(unsafe_case).assert_any_discovery("a coin is free, or marked for its one spender");
    println!("without the rule, {} steps", path.into_actions().len());
    search(case()).assert_properties();
}

fn rivals() -> Vec<(Payment, bool)> {
    vec![(pay(&[A], ELSEWHERE), false), (pay(&[A], B), false)]
}

/// Otherwise a late copy of one's Release frees the other's claim.
#[test]
fn rivals_in_one_batch_have_different_tickets() {
    check(
        || batches(rivals(), &[0, 1], None),
        |it| it.attempts.sent_ticket = |_| Ticket { time_us: 1, validator: 0 },
    );
}

/// The batch's ticket plus a place is not enough, since a reverted validator gives both to another payment.
#[test]
fn a_ticket_has_a_hash_of_its_payment() {
    check(
        || batches(rivals(), &[0], Some((SecondBatch::Reverted, vec![1]))),
        |it| it.attempts.sent_ticket = |ticket| Ticket { validator: 0, ..ticket },
    );
}

/// Otherwise it may release a claim with no Abort, and a late grant then commits the batch's Offer.
#[test]
fn an_attempt_that_takes_over_has_offered_its_commit() {
    check(
        || batches(vec![(pay(&[A, B], ELSEWHERE), false)], &[0], None),
        |it| it.hands_over_as_offered = false,
    );
}

/// Otherwise the first payment's grant commits the second, which has moved up to its place.
#[test]
fn a_batch_that_is_cut_again_has_another_name() {
    let submissions = || vec![(pay(&[A], ELSEWHERE), true), (pay(&[A], B), true)];
    check(
        || batches(submissions(), &[0, 1], Some((SecondBatch::CutAgain, vec![1]))),
        |it| it.is_named_by_hash = false,
    );
}

#[test]
fn the_batch_of_a_reverted_validator_has_another_name() {
    let submissions = || vec![(pay(&[A], ELSEWHERE), false), (pay(&[B], ELSEWHERE), false)];
    check(
        || batches(submissions(), &[0], Some((SecondBatch::Reverted, vec![1]))),
        |it| it.is_named_by_hash = false,
    );
}
