//! Each rule, at its boundary.

use tollgate_payment::InvalidPayment::*;
use tollgate_payment::{
    Amount, CoinId, Draft, InvalidPayment, MAX_INPUTS, MAX_OUTPUTS, MAX_REFERENCE_BYTES, MAX_SIGNED_BYTES,
    PaymentKind, Placement, PublicKey, SignError, SignedPayment,
};

use super::*;

fn fault(draft: Draft) -> Option<InvalidPayment> {
    draft.seal().err()
}

/// Coins of 1, each with an owner of its own.
fn small_inputs(count: usize) -> Vec<Input> {
    let template = input(0, ALICE, 1);
    let owner = |index: u16| PublicKey([index.to_be_bytes(); 16].as_flattened().try_into().unwrap());
    (0..count as u16)
        .map(|index| Input { coin: template.coin.payment.coin(index), owner: owner(index), ..template })
        .collect()
}

#[test]
fn a_transfer_balances_exactly() {
    let paying =
        |amount| fault(Draft::repeatable_transfer(vec![input(0, ALICE, 100)], vec![output(BOB, amount)]));
    assert_eq!(paying(100), None);
    assert_eq!(paying(99), Some(Unbalanced { asset: Asset::FOUNDING, inputs: 100, outputs: 99 }));
    assert_eq!(paying(101), Some(Unbalanced { asset: Asset::FOUNDING, inputs: 100, outputs: 101 }));
    assert_eq!(fault(Draft { inputs: vec![], ..transfer() }), Some(NoInputs));
    assert_eq!(fault(Draft { outputs: vec![], ..transfer() }), Some(NoOutputs));
}

#[test]
fn a_mint_has_outputs_but_no_inputs_and_scatters() {
    let mint = || Draft::mint(1, vec![output(ALICE, 5)]);
    assert_eq!(fault(mint()), None);
    assert_eq!(fault(Draft { inputs: vec![input(0, ALICE, 5)], ..mint() }), Some(BadMint));
    assert_eq!(fault(Draft { placement: Placement::Follow, ..mint() }), Some(BadMint));
    assert_eq!(fault(Draft { outputs: vec![], ..mint() }), Some(NoOutputs));
}

#[test]
fn a_redemption_removes_something() {
    let keeping = |change| fault(Draft::repeatable_redeem(vec![input(0, ALICE, 100)], change));
    assert_eq!(keeping(vec![]), None);
    assert_eq!(keeping(vec![output(ALICE, 99)]), None);
    assert_eq!(
        keeping(vec![output(ALICE, 100)]),
        Some(Unbalanced { asset: Asset::FOUNDING, inputs: 100, outputs: 100 })
    );
    assert_eq!(fault(Draft::repeatable_redeem(vec![], vec![])), Some(NoInputs));
}

#[test]
fn sums_that_would_balance_only_by_wrapping_are_refused() {
    let wrapping_outputs = vec![output(BOB, u64::MAX), output(BOB, 2)];
    assert_eq!(
        fault(Draft::repeatable_transfer(vec![input(0, ALICE, 1)], wrapping_outputs.clone())),
        Some(Overflow)
    );
    assert_eq!(fault(Draft::mint(0, wrapping_outputs)), Some(Overflow));
    let wrapping_inputs = vec![input(0, ALICE, u64::MAX), input(1, ALICE, 2)];
    assert_eq!(fault(Draft::repeatable_transfer(wrapping_inputs, vec![output(BOB, 1)])), Some(Overflow));
    assert_eq!(
        fault(Draft::repeatable_transfer(vec![input(0, ALICE, u64::MAX)], vec![output(BOB, u64::MAX)])),
        None
    );
}

#[test]
fn the_first_repeat_of_a_coin_is_named_whatever_is_said_of_its_owner() {
    let inputs = vec![input(5, ALICE, 1), input(3, ALICE, 1), input(5, BOB, 2), input(3, ALICE, 1)];
    assert_eq!(fault(Draft::repeatable_transfer(inputs, vec![output(BOB, 5)])), Some(RepeatedInput(2)));
}

#[test]
fn the_largest_payment_is_allowed_and_nothing_larger() {
    let largest = Draft {
        reference: vec![b'r'; MAX_REFERENCE_BYTES],
        key: keyed_transfer().key,
        ..Draft::repeatable_transfer(small_inputs(MAX_INPUTS), vec![output(BOB, 1); MAX_OUTPUTS])
    };
    let signed = largest.seal().unwrap().with_signatures(&vec![[0; 64]; MAX_INPUTS]).unwrap();
    assert_eq!(signed.bytes().len() + 64, MAX_SIGNED_BYTES, "which has room for the issuer's too");

    assert_eq!(fault(Draft { inputs: small_inputs(MAX_INPUTS + 1), ..largest.clone() }), Some(TooManyInputs));
    for count in [MAX_OUTPUTS + 1, 1 << 16] {
        assert_eq!(
            fault(Draft { outputs: vec![output(BOB, 1); count], ..largest.clone() }),
            Some(TooManyOutputs)
        );
    }
    for length in [MAX_REFERENCE_BYTES + 1, 1 << 8] {
        assert_eq!(fault(Draft { reference: vec![0; length], ..transfer() }), Some(ReferenceTooLong));
    }
}

#[test]
fn follow_takes_the_first_inputs_slot_and_scatter_keeps_the_digest() {
    let follow = transfer().seal().unwrap();
    assert_eq!((follow.id().slot(), &follow.id().0[2..28]), (0xabab, &follow.digest()[2..28]));
    let scatter = Draft { placement: Placement::Scatter, ..transfer() }.seal().unwrap();
    assert_eq!(scatter.id().0[..28], scatter.digest()[..28]);
}

#[test]
fn an_id_ends_in_the_expiry_and_another_expiry_makes_another_payment() {
    let [first, second] = [0x0102_0304, 0x0102_0305].map(|s| transfer().expiring(Expiry(s)).seal().unwrap());
    assert_eq!((&first.id().0[28..], first.expiry()), (&[1, 2, 3, 4][..], Expiry(0x0102_0304)));
    assert_ne!(first.id().0[..28], second.id().0[..28]);
}

#[test]
fn only_wide_payouts_scatter() {
    let placement = |outputs| Draft::repeatable_transfer(vec![], vec![output(BOB, 1); outputs]).placement;
    assert_eq!((placement(8), placement(9)), (Placement::Follow, Placement::Scatter));
}

#[test]
fn each_owner_signs_once_in_order_of_appearance_and_the_issuer_last() {
    let inputs = vec![input(0, BOB, 1), input(1, ALICE, 1), input(2, BOB, 1)];
    let redemption = Draft::repeatable_redeem(inputs, vec![]).seal().unwrap();
    assert_eq!(redemption.kind(), PaymentKind::Redeem);
    assert!(redemption.signers(&ledger()).eq([BOB, ALICE, ISSUER].map(|who| key(who).public())));
    for wrong in [0, 2, 4] {
        assert_eq!(redemption.with_signatures(&vec![[0; 64]; wrong]), Err(SignatureCount { expected: 3 }));
    }
    assert_eq!(
        redemption.sign(&ledger(), &[&key(BOB), &key(ALICE)]),
        Err(SignError::MissingKey(ledger().issuer))
    );
}

#[test]
fn signatures_are_no_part_of_the_id() {
    let signed = sign(&transfer());
    let forged: SignedPayment = signed.payment().with_signatures(&[[0; 64]]).unwrap();
    assert_eq!(signed.id(), forged.id());
}

#[test]
fn text_forms_take_only_plain_digits_in_range() {
    assert_eq!("18446744073709551615".parse::<Amount>().map(Amount::get), Ok(u64::MAX));
    for bad in ["", "0", "+1", "-1", "1.0", "1e3", " 1", "18446744073709551616"] {
        assert!(bad.parse::<Amount>().is_err(), "{bad:?}");
    }
    let coin = input(65535, ALICE, 1).coin;
    assert_eq!(coin.to_string().parse(), Ok(coin));
    for bad in ["", ":", ":+1", ":65536", ":1:1", "ab:1"] {
        assert!(format!("{}{bad}", coin.payment).parse::<CoinId>().is_err(), "{bad:?}");
    }
}

#[test]
fn two_drafts_that_are_alike_are_two_payments_unless_they_are_made_repeatable() {
    let is_one = |draft: fn(Vec<Input>, Vec<Output>) -> Draft, kept| {
        let id = || draft(vec![input(0, ALICE, 5)], vec![output(BOB, kept)]).seal().unwrap().id();
        id() == id()
    };
    assert!(!is_one(Draft::transfer, 5) && !is_one(Draft::redeem, 4));
    assert!(is_one(Draft::repeatable_transfer, 5) && is_one(Draft::repeatable_redeem, 4));
}
