//! Assets' codes, sums and registrations, and the forms in which coins are stored.

use tollgate_payment::{
    Appointment, Charter, InvalidRotation, Issued, Issuer, PublicKey, Rotation, Sums, Supply,
};

use super::*;

#[test]
fn a_code_has_one_spelling() {
    for code in ["", "A", "EUR", "POINTS24"] {
        assert_eq!(
            (asset(code).to_string(), Asset::from_bytes(asset(code).to_bytes())),
            (code.into(), Some(asset(code)))
        );
    }
    for code in ["eur", "1A", "POINTS024", "EUR ", " EUR", "EUR\0", "\0", "É", "A-B"] {
        assert!(code.parse::<Asset>().is_err(), "{code:?}");
    }
}

#[test]
fn a_coin_of_the_founding_asset_is_stored_as_before_there_were_assets() {
    let coin = input(3, ALICE, 100);
    assert_eq!(borsh::to_vec(&coin).unwrap(), borsh::to_vec(&(coin.coin, coin.owner, coin.amount)).unwrap());
    assert_eq!(serde_json::json!(coin).as_object().unwrap().len(), 3);
    for coin in [coin, coin.of(asset("EUR"))] {
        assert_eq!(borsh::from_slice::<Input>(&borsh::to_vec(&coin).unwrap()).unwrap(), coin);
        assert_eq!(serde_json::from_value::<Input>(serde_json::json!(coin)).unwrap(), coin);
    }
}

#[test]
fn sums_keep_assets_apart() {
    let payment = exchange().seal().unwrap();
    assert_eq!(payment.input_sums(), payment.output_sums());
    assert_eq!(payment.input_sums().to_string(), "80 and 100 EUR");
    assert_eq!(Sums::default().to_string(), "0");
}

#[test]
fn a_supply_counts_mints_and_redemptions_of_each_asset() {
    let (euro, mut supply) = (asset("EUR"), Supply::default());
    let redemption = Draft::redeem(vec![input(0, ALICE, 9).of(euro)], vec![output(ALICE, 2).of(euro)]);
    for draft in [Draft::mint(0, vec![output(BOB, 50)]), exchange(), redemption] {
        supply.note(&draft.seal().unwrap());
    }
    assert_eq!(supply.outstanding(), None, "another asset's mint makes up for nothing");
    supply.note(&Draft::mint(0, vec![output(BOB, 5).of(euro); 2]).seal().unwrap());
    assert_eq!(supply.get(euro), Issued { minted: 10, redeemed: 7 });
    assert_eq!(supply.outstanding().unwrap().to_string(), "50 and 3 EUR");
}

const COLD: u8 = 3;

/// Alice mints the asset, Bob redeems it, and `COLD` may replace them.
fn appointment(number: u32, code: &str, decimals: u8) -> Appointment {
    let charter = Some(Charter::new(asset(code), decimals, key(BOB).public()));
    Appointment { charter, ..Appointment::new(number, key(ALICE).public(), key(COLD).public()) }
}

fn signed_by(who: u8, appointment: Appointment) -> Rotation {
    Issuer::from(&key(who)).appoint(&ledger().id, appointment)
}

#[test]
fn the_present_issuer_registers_an_asset_and_then_only_its_recovery_owner_changes_it() {
    let signers = |appointment, earlier: &[Rotation]| {
        Vec::from_iter((0..6).filter(|&who| signed_by(who, appointment).check(&ledger(), earlier).is_ok()))
    };
    assert_eq!(signers(appointment(1, "EUR", 2), &[]), [ISSUER]);
    let mut earlier = vec![signed_by(ISSUER, appointment(1, "EUR", 2))];
    assert_eq!(signers(appointment(2, "EUR", 2), &earlier), [COLD]);
    let founding = Appointment::new(2, key(4).public(), key(5).public());
    assert_eq!(signers(founding, &earlier), [ISSUER]);
    earlier.push(signed_by(ISSUER, founding));
    let next = [("USD", 2), ("EUR", 2), ("", 0)]
        .map(|(code, decimals)| signers(appointment(3, code, decimals), &earlier));
    assert_eq!(next, [[4], [COLD], [5]]);
}

#[test]
fn a_charter_is_checked() {
    use InvalidRotation::{Authority, Decimals, Number, WeakKey};
    let earlier = [signed_by(ISSUER, appointment(1, "EUR", 2))];
    let fault = |appointment: Appointment| appointment.signer(&ledger(), &earlier).err();
    let with = |change: fn(&mut Charter)| {
        let mut appointment = appointment(2, "USD", 2);
        appointment.charter.iter_mut().for_each(change);
        fault(appointment)
    };
    assert_eq!(
        [1, 2, 3].map(|number| fault(appointment(number, "USD", 18))),
        [Some(Number), None, Some(Number)]
    );
    assert_eq!(
        [("EUR", 3), ("USD", 19), ("", 2)].map(|it| fault(appointment(2, it.0, it.1))),
        [Some(Decimals); 3]
    );
    assert_eq!(with(|it| it.redeemer = PublicKey([0; 32])), Some(WeakKey));
    assert_eq!(with(|it| it.authority = Some(PublicKey([0; 32]))), Some(WeakKey));
    assert_eq!(
        [with(|it| it.authority = Some(it.redeemer)), with(|it| it.may_seize = true)],
        [None, Some(Authority)]
    );
}

#[test]
fn an_asset_keeps_the_powers_that_it_began_with() {
    let all = [(None, false), (Some(4), false), (Some(5), false), (Some(4), true)];
    let with = |number, code, (authority, may_seize): (Option<u8>, bool)| {
        let mut appointment = appointment(number, code, 0);
        let charter = appointment.charter.as_mut().unwrap();
        (charter.authority, charter.may_seize) = (authority.map(|who| key(who).public()), may_seize);
        appointment
    };
    for (first, next) in all.into_iter().flat_map(|first| all.map(|next| (first, next))) {
        let is_same = (first.0.is_some(), first.1) == (next.0.is_some(), next.1);
        let fault = with(2, "EUR", next).signer(&ledger(), &[signed_by(ISSUER, with(1, "EUR", first))]).err();
        assert_eq!(fault, (!is_same).then_some(InvalidRotation::Authority));
    }
    // The founding asset began with the ledger.
    let check = |since_us| {
        Rotation { since_us, ..signed_by(ISSUER, with(1, "", all[3])) }.check(&ledger(), &[]).err()
    };
    assert_eq!(
        [Some(0), Some(1), None].map(check),
        [None, Some(InvalidRotation::Authority), Some(InvalidRotation::Authority)]
    );
}

#[test]
fn every_byte_of_a_stored_appointment_is_signed() {
    let mut whole = appointment(1, "EUR", 2);
    whole.charter.as_mut().unwrap().authority = Some(key(4).public());
    let bytes = borsh::to_vec(&whole).unwrap();
    assert_eq!(borsh::from_slice::<Appointment>(&bytes).unwrap(), whole);
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(
            borsh::from_slice::<Appointment>(&changed).ok().is_none_or(|it| it.digest() != whole.digest()),
            "{at}"
        );
    }
    let plain = Appointment { charter: None, ..whole };
    assert_eq!(borsh::to_vec(&plain).unwrap(), borsh::to_vec(&(1u32, plain.issuer, plain.recovery)).unwrap());
}
