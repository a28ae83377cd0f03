//! The cases in which first attempts offer their Commits, and the shortcuts that they must catch.

use stateright::{Checker, HasDiscoveries, Model};
use tollgate_payment::Payment;

use crate::{A, B, ELSEWHERE, SOON, case, explore, model::ModelCase, pay, pay_by, search};

#[test]
fn two_claims_race_a_rival() {
    explore(vec![(pay(&[A, B], ELSEWHERE), false), (pay(&[B], A), false)], 0, true);
}

#[test]
fn two_validators_race_a_rival() {
    let payment = pay(&[A], ELSEWHERE);
    explore(vec![(payment.clone(), false), (payment, false), (pay(&[A], A), false)], 0, true);
}

#[test]
fn crossed_inputs() {
    explore(vec![(pay(&[A, B], A), false), (pay(&[A, B], B), false)], 0, true);
}

#[test]
fn a_split_under_an_offer() {
    explore(vec![(pay(&[A, B], B), true), (pay(&[A], ELSEWHERE), false)], 0, true);
}

#[test]
fn a_second_ticket_follows_an_offer() {
    explore(vec![(pay(&[A], ELSEWHERE), false), (pay(&[A], A), false)], 1, true);
}

#[test]
fn an_offer_races_the_expiry() {
    explore(vec![(pay_by(SOON, &[A], ELSEWHERE), false), (pay(&[A], A), false)], 0, true);
}

#[test]
fn a_validator_goes_back_with_its_memory() {
    for offers in [false, true] {
        let submissions = vec![(pay(&[A, B], ELSEWHERE), false), (pay(&[B], B), false)];
        search(ModelCase { reverts: true, ..case(submissions, 0, offers) });
    }
}

#[test]
fn a_validator_that_hears_no_grant_still_ends_its_claims() {
    let submissions = vec![(pay(&[A, B], B), false), (pay(&[B], A), false)];
    search(ModelCase { is_quiet: true, ..case(submissions, 0, true) });
}

/// Otherwise every replica would pay somebody else.
#[test]
fn a_leader_tests_a_payment_whose_bit_may_have_flipped() {
    let with = |test: fn(&Payment) -> bool| {
        let submissions = vec![(pay(&[A], ELSEWHERE), false), (pay(&[A], A), false)];
        ModelCase { flips: Some(test), ..case(submissions, 0, true) }
    };
    let trusting = with(|_| true).checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    trusting.assert_any_discovery("outputs are as they were signed");
    search(with(|payment| payment.is_intact()));
}

/// Runs a case in a new process with each bug planted, and expects it to fail. Run this through `plant-bugs.sh`.
#[cfg(feature = "planted")]
#[test]
fn every_shortcut_is_caught() {
    let shortcuts = [
        ("trust-refusal", "two_claims_race_a_rival"),
        ("trust-spent", "two_claims_race_a_rival"),
        ("late-grant", "a_second_ticket_follows_an_offer"),
        ("early-answer", "a_second_ticket_follows_an_offer"),
        ("trust-drop", "a_second_ticket_follows_an_offer"),
        ("any-ticket", "two_validators_race_a_rival"),
        ("any-coin", "two_claims_race_a_rival"),
        ("early-grant", "a_second_ticket_follows_an_offer"),
        ("own-range", "a_split_under_an_offer"),
        ("timer", "a_second_ticket_follows_an_offer"),
        ("no-tickets", "two_validators_race_a_rival"),
        ("trust-busy", "a_second_ticket_follows_an_offer"),
        ("no-floor", "a_second_ticket_follows_an_offer"),
        ("recreate", "a_second_ticket_follows_an_offer"),
        ("ignore-grants", "a_second_ticket_follows_an_offer"),
    ];
    for (bug, case) in shortcuts {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        let output =
            command.args(["--exact", &format!("offers::{case}")]).env("TOLLGATE_PLANT", bug).output();
        let output = String::from_utf8(output.unwrap().stdout).unwrap();
        let violation = output.lines().find(|line| line.starts_with("Unexpected"));
        println!("{bug:<15} {}", violation.unwrap_or_else(|| panic!("{bug} was not caught: {output}")));
    }
}
