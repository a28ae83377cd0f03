//! Model-checks the claim protocol: every interleaving of the real ledger and the real validator, on small cases.
//!
//! There are three slots. Coin A lies in the first and coin B in the second.

mod batches;
mod model;
mod offers;
mod shard;

use stateright::{Checker, HasDiscoveries, Model};
use tollgate_ledger::{Ticket, Write};
use tollgate_payment::{Amount, Draft, Expiry, Input, Output, Payment, Placement, PublicKey};
use tollgate_topology::{IdRange, Timestamp};

use crate::{model::ModelCase, shard::ModelShard};

const A: u16 = 0;
const B: u16 = 1;
const ELSEWHERE: u16 = 2;
const SOON: Expiry = Expiry(100);
/// The time of the first shard when the coins are minted. The others have none, so their clocks are far behind.
const FIRST_SHARDS_TIME: Timestamp = Timestamp(1000);

fn output(amount: usize) -> Vec<Output> {
    vec![Output::new(PublicKey([0; 32]), Amount::new(amount as u64).unwrap())]
}

fn in_slot(slot: u16, draft: Draft) -> Payment {
    let seal = |nonce| Draft { nonce, placement: Placement::Scatter, ..draft.clone() }.seal().unwrap();
    (0..).map(seal).find(|payment| payment.id().slot() == slot).unwrap()
}

fn mint(slot: u16) -> Payment {
    in_slot(slot, Draft::mint(0, output(1)))
}

fn pay(coins: &[u16], home: u16) -> Payment {
    pay_by(Expiry::MAX, coins, home)
}

fn pay_by(expiry: Expiry, coins: &[u16], home: u16) -> Payment {
    let inputs: Vec<Input> = coins.iter().map(|&slot| mint(slot).spend(0)).collect();
    in_slot(home, Draft::repeatable_transfer(inputs, output(coins.len())).expiring(expiry))
}

/// Checks one case without Offers. Offers multiply its states by two to five, so it is checked with them too only if
/// `TOLLGATE_FULL_MODEL` is set. That takes over 9 GB. The smaller cases in [`offers`] always run.
fn check(submissions: Vec<(Payment, bool)>, spare_tickets: u64) {
    if std::env::var_os("TOLLGATE_FULL_MODEL").is_some() {
        explore(submissions.clone(), spare_tickets, true);
    }
    explore(submissions, spare_tickets, false);
}

fn explore(submissions: Vec<(Payment, bool)>, spare_tickets: u64, offers: bool) {
    search(case(submissions, spare_tickets, offers));
}

/// If any validator believes that the first two slots are one shard, they start as one, which may
/// split.
fn case(submissions: Vec<(Payment, bool)>, spare_tickets: u64, offers: bool) -> ModelCase {
    let joined = submissions.iter().any(|(_, joins_slots)| *joins_slots);
    let slots: &[(u32, u32)] = if joined { &[(0, 1), (2, 2)] } else { &[(0, 0), (1, 1), (2, 2)] };
    let shard = |&(first, last): &(u32, u32)| {
        ModelShard::empty(IdRange { first: first << 16, last: last << 16 | 0xffff })
    };
    let mut shards: Vec<ModelShard> = slots.iter().map(shard).collect();
    shards[0].change(|state| state.apply(&Write::AdvanceTime(FIRST_SHARDS_TIME)));
    let mut coins = Vec::new();
    for payment in [mint(A), mint(B)] {
        let ticket = Ticket { time_us: 1, validator: 0 };
        let commit = Write::Commit {
            payment: payment.clone(),
            ticket,
            claimed: Vec::new(),
            after: Default::default(),
        };
        let home = shards.iter_mut().find(|shard| shard.range.contains(&payment.id())).unwrap();
        home.change(|state| state.apply(&commit));
        coins.push((payment.spend(0), home.state().watermark()));
    }

    let has_expiry = submissions[0].0.expiry() == SOON;
    let (reverts, is_quiet, flips, batched, sent_ticket) = (false, false, None, 0, std::convert::identity);
    ModelCase {
        shards,
        coins,
        submissions,
        spare_tickets,
        has_expiry,
        offers,
        reverts,
        is_quiet,
        flips,
        batched,
        sent_ticket,
    }
}

fn search(case: ModelCase) {
    // A few large cases outlast the rest, and would leave most of a large machine idle.
    let threads = (std::thread::available_parallelism().map_or(1, usize::from) / 4).clamp(2, 8);
    let checker = case.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states, offers: {}", checker.unique_state_count(), checker.model().offers);
    checker.assert_properties();
}

#[test]
fn a_retry_races_a_rival() {
    let payment = pay(&[A], ELSEWHERE);
    check(vec![(payment.clone(), false), (payment, false), (pay(&[A], A), false)], 1);
}

#[test]
fn two_claims_race_a_rival() {
    check(vec![(pay(&[A, B], ELSEWHERE), false), (pay(&[B], A), false)], 1);
}

#[test]
fn crossed_inputs() {
    check(vec![(pay(&[A, B], A), false), (pay(&[A, B], B), false)], 1);
}

#[test]
fn a_rival_comes_and_goes() {
    check(vec![(pay(&[A, B], A), false), (pay(&[A], ELSEWHERE), false), (pay(&[B], B), false)], 0);
}

#[test]
fn a_split_between_tries() {
    let payment = pay(&[A], B);
    check(vec![(payment.clone(), true), (payment, false), (pay(&[A], A), false)], 1);
}

#[test]
fn a_retry_races_the_expiry_and_a_rival() {
    let payment = pay_by(SOON, &[A], ELSEWHERE);
    check(vec![(payment.clone(), false), (payment, false), (pay(&[A], A), false)], 0);
}

#[test]
fn two_claims_race_the_expiry_and_a_rival() {
    check(vec![(pay_by(SOON, &[A, B], ELSEWHERE), false), (pay(&[B], A), false)], 0);
}

#[test]
fn a_dry_run_races_the_expiry() {
    check(vec![(pay_by(SOON, &[A], ELSEWHERE), false), (pay(&[A], A), false)], 1);
}

#[test]
fn a_split_races_the_expiry() {
    let payment = pay_by(SOON, &[A], B);
    check(vec![(payment.clone(), true), (payment, false)], 1);
}
