use std::collections::HashMap;

use tollgate_payment::{Backend, CoinId, Ledger, LedgerId, Output, PublicKey, SignedPayment, Verifier};

use super::*;
use crate::{Chains, LoadPart};

const TURNS_PER_S: u64 = 1000;

/// Runs the generators of two parts against a model ledger, which checks that each input is unspent.
fn play(workload: Workload, coins: u64, turns: u64) -> Vec<SentMix> {
    watch(workload, coins, turns, |_, _| {})
}

/// Like [`play`], and shows each turn with the age of its first input, in turns.
fn watch(
    workload: Workload,
    coins: u64,
    turns: u64,
    mut see: impl FnMut(&PlannedPayment, Option<u64>),
) -> Vec<SentMix> {
    let ledger = Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) };
    let stock = Arc::new(Stock::new(ledger, &workload, coins, 7).unwrap());
    let mut unspent: HashMap<CoinId, (Output, Option<u64>)> = HashMap::new();
    let create = |unspent: &mut HashMap<_, _>, payment: &Payment, turn| {
        unspent.extend(payment.outputs().zip(0..).map(|(out, n)| (payment.id().coin(n), (out, turn))));
    };
    (0..stock.mints()).for_each(|number| create(&mut unspent, &stock.mint(number), None));
    assert_eq!(unspent.len() as u64, coins);

    let mut verifier = Verifier::new(ledger, Backend::Fallback, [0; 32]);
    let play_part = |part| {
        let owner_coins = OwnerCoins::new(&stock, part, coins);
        let mut generator =
            PaymentGenerator::new(workload.clone().into(), stock.clone(), owner_coins, TURNS_PER_S as f64, 3);
        let (mut fresh_spends, mut mix) = (0, SentMix::default());
        for now in 0..turns {
            let turn = generator.next_turn(stock.expiry(), &HashSet::new()).unwrap();
            turn.count_in(&mut mix);
            let first = turn.payment.inputs().next().unwrap().coin;
            see(&turn, unspent[&first].1.map(|born| now - born));
            let (signed, payment) =
                (SignedPayment::decode(turn.payment.submission().clone()).unwrap(), turn.payment);
            if now % 100 == 0 {
                assert_eq!(verifier.verify([&signed]), [Ok(())]);
            }
            for input in payment.inputs() {
                let (output, born) = unspent.remove(&input.coin).expect("the input is unspent");
                assert_eq!((output.owner, output.amount), (input.owner, input.amount));
                fresh_spends += u64::from(born.is_some_and(|born| now - born < TURNS_PER_S));
            }
            create(&mut unspent, &payment, Some(now));
        }
        if mix.on_hot_shard == 0 {
            assert_eq!(mix.fresh_spends + mix.chained, fresh_spends);
        }
        mix
    };
    LoadPart::WHOLE.divide(2).map(play_part).collect()
}

#[test]
fn retail_keeps_its_mix_long_after_the_starting_coins_are_gone() {
    for mix in play(Workload::retail(), 40_001, 100_000) {
        for (count, each, tolerance) in [
            (mix.inputs, 2.17, 0.03),
            (mix.outputs, 2.21, 0.03),
            (mix.signatures, 1.1, 0.005),
            (mix.fresh_spends, 0.1, 0.005),
            (mix.rivals, 0.001, 0.0004),
            (mix.forgeries, 0.001, 0.0004),
            (mix.short_of_inputs, 0.0, 0.0001),
        ] {
            assert!((count as f64 / mix.payments as f64 - each).abs() < tolerance, "{each}: {mix:?}");
        }
    }
}

#[test]
fn pairs_always_have_two_of_everything() {
    for mix in play(Workload::pairs(), 10_000, 20_000) {
        assert_eq!([mix.inputs, mix.outputs, mix.signatures], [2 * mix.payments; 3]);
    }
}

/// Figures are compared between releases, so a workload file must go on giving the same payments.
#[test]
fn a_seed_gives_the_payments_that_it_always_gave() {
    let steady = Workload::parse(include_str!("../../../../../../workloads/steady.toml")).unwrap();
    let digests = [Workload::retail(), Workload::pairs(), steady].map(|workload| {
        let ledger = Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) };
        let stock = Stock::new(ledger, &workload, 20_000, 7).unwrap().expiring(Expiry(1 << 30));
        let coins = OwnerCoins::new(&stock, LoadPart::WHOLE, 20_000);
        let mut generator = PaymentGenerator::new(workload.into(), stock.into(), coins, 1000.0, 3);
        let mut digest = Sha256::new();
        for _ in 0..30_000 {
            let turn = generator.next_turn(Expiry(1 << 30), &HashSet::new()).unwrap();
            digest.update(turn.payment.submission());
            let Company { rivals, forgeries } = *turn.company.unwrap_or_default();
            rivals.iter().chain(&forgeries).for_each(|it| digest.update(it.submission()));
        }
        u64::from_be_bytes(*digest.finalize().first_chunk().unwrap())
    });
    assert_eq!(digests, [8604699281137321564, 16970509900838621699, 8162648196944702241]);
}

fn is_near(count: u64, among: u64, share: f64) -> bool {
    (count as f64 / among as f64 / share - 1.0).abs() < 0.1
}

#[test]
fn the_hot_shard_keeps_its_share_and_its_coins_soon_stop_waiting_for_their_parents() {
    let single = Workload::parse("shapes = [{ inputs = 1, outputs = 1, share = 1 }]").unwrap();
    for workload in [Workload::retail(), single] {
        let mut ages = Vec::new();
        let see = |turn: &PlannedPayment, age: Option<u64>| {
            ages.push((turn.payment.id().slot() < HOT_SLOTS).then_some(age.unwrap_or(u64::MAX)));
        };
        watch(Workload { hot_shard: 0.3, ..workload }, 10_000, 40_000, see);
        let late = Vec::from_iter(ages[2000..40_000].iter().flatten());
        assert!(is_near(ages[30_000..40_000].iter().flatten().count() as u64, 10_000, 0.3));
        assert!(late.iter().all(|age| **age >= TURNS_PER_S / 10));
    }
}

#[test]
fn the_busiest_payer_has_the_share_that_zipfs_law_gives_it() {
    let mut payments: HashMap<PublicKey, u64> = HashMap::new();
    let see = |turn: &PlannedPayment, _| {
        *payments.entry(turn.payment.inputs().next().unwrap().owner).or_default() += 1
    };
    watch(Workload { payer_zipf: 1.0, fresh_spends: 0.0, ..Workload::retail() }, 200_000, 100_000, see);
    let harmonic: f64 = (1..=10_000).map(|rank| 1.0 / f64::from(rank)).sum();
    let busiest = payments.into_values().max().unwrap();
    assert!(is_near(busiest, 200_000, 1.0 / harmonic), "{busiest}");
}

#[test]
fn a_link_spends_the_turn_before_it_and_only_a_parent_is_late() {
    let chains = Some(Chains { share: 0.5, children_first: 0.2, late_ms: 100 });
    let mut was_late = false;
    let see = |turn: &PlannedPayment, age: Option<u64>| {
        assert_eq!(turn.drawn.chained, age == Some(1));
        // The second part begins with a starting coin.
        assert!(turn.drawn.chained || !was_late || age.is_none());
        was_late = turn.drawn.late;
    };
    for mix in watch(Workload { chains, ..Workload::retail() }, 40_000, 20_000, see) {
        assert!(is_near(mix.chained, 20_000, 0.5) && is_near(mix.late_parents, 20_000, 0.1), "{mix:?}");
    }
}

#[test]
fn shapes_pair_their_inputs_and_outputs() {
    let shapes = "{ inputs = 500, outputs = 1, share = 0.8 }, { inputs = 1, outputs = 2000, share = 0.2 }";
    let mut seen = HashSet::new();
    let see =
        |turn: &PlannedPayment, _| _ = seen.insert((turn.payment.input_count(), turn.payment.output_count()));
    watch(Workload::parse(&format!("shapes = [{shapes}]")).unwrap(), 100_000, 40, see);
    assert_eq!(seen, [(500, 1), (1, 2000)].into());
}

#[test]
fn a_storm_is_of_distinct_payments_for_one_coin_of_the_hot_shard() {
    let mut storms = Workload::find("ticket-sale").unwrap().groups.remove("storm").unwrap();
    storms.extra.rivals_each = Some(99);
    let see = |turn: &PlannedPayment, _| {
        let Some(company) = &turn.company else { return };
        let all = || company.rivals.iter().chain([&turn.payment]);
        let coins: HashSet<_> = all().flat_map(Payment::inputs).map(|input| input.coin).collect();
        assert_eq!((coins.len(), all().map(Payment::id).collect::<HashSet<_>>().len()), (1, 100));
        assert!(all().all(|payment| payment.id().slot() < HOT_SLOTS));
    };
    assert_eq!(watch(storms, 1000, 20, see)[0].rivals, 19 * 99);
}

#[test]
fn a_forger_does_not_run_out_of_coins() {
    let mut workload = Workload::pairs();
    workload.extra.forgeries = 9.5;
    assert!(is_near(play(workload, 20_000, 3000)[0].forgeries, 3000, 9.5));
}
