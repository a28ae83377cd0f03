//! Assets' codes, their sums, and the forms in which coins are stored.

use tollgate_payment::{Issued, Sums, Supply};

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
