//! Nobody pays a mistyped address, or a key that anybody can sign for.

use curve25519_dalek::edwards::CompressedEdwardsY;
use tollgate_payment::{Address, InvalidPayment, ParseError, PublicKey, SignError};

use super::*;
use crate::signatures::small_order_encodings;

#[test]
fn an_address_is_read_back_in_either_case() {
    let address = Address(key(ALICE).public());
    assert_eq!(address.to_string().parse(), Ok(address));
    assert_eq!(address.to_string().to_uppercase().parse(), Ok(address));
}

#[test]
fn every_typo_of_one_character_is_detected() {
    let good = Address(key(ALICE).public()).to_string();
    for at in 0..good.len() {
        let (before, after) = good.split_at(at);
        let typed =
            ('0'..='z').flat_map(|c| [format!("{before}{c}{after}"), format!("{before}{c}{}", &after[1..])]);
        let left_out = format!("{before}{}", &after[1..]);
        for slip in typed.chain([left_out]).filter(|slip| *slip != good) {
            assert_eq!(Address::parse_or_key(&slip), Err(ParseError::Address), "{slip}");
        }
    }
}

#[test]
fn a_key_of_small_order_is_paid_in_none_of_its_encodings() {
    for owner in small_order_encodings().into_iter().map(PublicKey) {
        assert_eq!(Address(owner).to_string().parse::<Address>(), Err(ParseError::WeakKey));
        assert_eq!(Address::parse_or_key(&owner.to_string()), Err(ParseError::WeakKey));

        let mut draft = transfer();
        draft.outputs[1].owner = owner;
        let signed = draft.seal().unwrap().sign(&ledger(), &[&key(ALICE)]);
        assert_eq!(signed, Err(SignError::Invalid(InvalidPayment::WeakOwner(1))));
    }
}

/// Only the numbers 0 to 18 have a second encoding, as p + y. This tries them all, and others near the weak keys.
#[test]
fn the_list_of_weak_keys_agrees_with_the_arithmetic() {
    for near in small_order_encodings() {
        for (at, byte) in [0, 15, 31].into_iter().flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut bytes = near;
            bytes[at] = byte;
            let is_small = CompressedEdwardsY(bytes).decompress().is_some_and(|point| point.is_small_order());
            assert_eq!(PublicKey(bytes).is_weak(), is_small, "{}", PublicKey(bytes));
        }
    }
}
