//! Orders to freeze and thaw, and who signs a seizure.

use serde_json::{Value, json};
use tollgate_payment::{
    ArchivedCounts, FreezeAction, FreezeOrder, InvalidOrder, Issuer, MAX_ORDER_OWNERS, MAX_ORDERS, Owners,
    PublicKey, SignedOrder,
};

use super::*;

const AUTHORITY: u8 = 4;

fn order() -> FreezeOrder {
    let owners = vec![key(ALICE).public(), key(BOB).public()].try_into().unwrap();
    FreezeOrder {
        asset: asset("EUR"),
        serial: 7,
        action: FreezeAction::Freeze,
        reference: "case 42".into(),
        owners,
    }
}

pub fn order_vectors() -> Vec<Value> {
    let thaw = FreezeOrder {
        asset: Asset::FOUNDING,
        action: FreezeAction::Thaw,
        reference: String::new(),
        ..order()
    };
    let vector = |order: FreezeOrder| json!({ "digest": hex::encode(order.digest()), "signed": Issuer::from(&key(ISSUER)).give(&ledger().id, order) });
    [order(), thaw].map(vector).into()
}

#[test]
fn every_byte_of_an_order_is_signed_and_for_one_ledger() {
    let signed = Issuer::from(&key(AUTHORITY)).give(&ledger().id, order());
    assert_eq!(signed.signer(&ledger().id), Ok(key(AUTHORITY).public()));
    assert_eq!(signed.signer(&LedgerId([9; 16])), Err(InvalidOrder::Signature));
    let bytes = borsh::to_vec(&signed).unwrap();
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(
            borsh::from_slice::<SignedOrder>(&changed).ok().is_none_or(|it| it.signer(&ledger().id).is_err()),
            "{at}"
        );
    }
    let unsigned = Issuer { keys: Vec::new(), ..Issuer::from(&key(AUTHORITY)) }.give(&ledger().id, order());
    assert_eq!(unsigned.signer(&ledger().id), Err(InvalidOrder::Signature));
}

#[test]
fn an_order_names_each_owner_once_within_its_limits() {
    let [alice, bob] = [ALICE, BOB].map(|who| key(who).public());
    for listed in [[alice, bob, alice], [bob, bob, alice]] {
        assert_eq!(serde_json::from_value::<Owners>(json!(listed)).unwrap(), order().owners);
    }
    let many = |count: usize| {
        Vec::from_iter((0..count).map(|n| PublicKey(std::array::from_fn(|at| n.to_le_bytes()[at % 8]))))
    };
    let fits = |count| Owners::try_from(many(count)).is_ok();
    assert_eq!([0, 1, MAX_ORDER_OWNERS, MAX_ORDER_OWNERS + 1].map(fits), [false, true, true, false]);
    assert_eq!(FreezeOrder { reference: "x".repeat(65), ..order() }.check(), Err(InvalidOrder::Reference));
}

#[test]
fn a_seizure_has_one_signer_whom_its_terms_name_and_no_payer() {
    let signed = Issuer::from(&key(AUTHORITY)).propose(ledger(), seizure().seal().unwrap()).finish().unwrap();
    assert_eq!((signed.proofs().len(), signed.payment().terms().issuer), (1, Some(key(AUTHORITY).public())));
    assert_eq!(verify(std::slice::from_ref(&signed)), [Ok(())]);
    assert_eq!((signed.payment().version(), signed.payment().issued()), (2, None));
    let of_one = Draft::seize(vec![input(0, ALICE, 1)], vec![output(BOB, 1)]);
    assert_eq!(sign(&of_one).sole_payer(), None);
}

#[test]
fn a_witnesss_number_is_that_of_the_rotation_until_there_is_an_order() {
    assert_eq!(u32::from(ArchivedCounts { rotations: 1000, orders: 0 }), 1000);
    let most = ArchivedCounts { rotations: 1000, orders: MAX_ORDERS };
    assert_eq!(ArchivedCounts::from(u32::from(most)), most);
}
