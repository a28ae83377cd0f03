//! Tests of the payment crate, through its public interface.

mod addresses;
mod assets;
mod decoding;
mod freezes;
mod policies;
mod requests;
mod rules;
mod signatures;
mod vectors;

use tollgate_payment::{
    Amount, Asset, Backend, Draft, Expiry, Input, Ledger, LedgerId, Output, PaymentId, Rejection, SecretKey,
    SignedPayment, TransferKey, Verifier,
};

const ISSUER: u8 = 0;
const ALICE: u8 = 1;
const BOB: u8 = 2;
/// 2030-01-01 00:00:00 UTC.
const EXPIRY: Expiry = Expiry(1_893_456_000);

fn key(who: u8) -> SecretKey {
    SecretKey::from_seed(&[who; 32])
}

fn ledger() -> Ledger {
    Ledger { id: LedgerId(*b"tollgate-example"), issuer: key(ISSUER).public() }
}

fn output(who: u8, amount: u64) -> Output {
    Output::new(key(who).public(), Amount::new(amount).unwrap())
}

/// Output `index` of one made-up parent.
fn input(index: u16, who: u8, amount: u64) -> Input {
    let Output { owner, amount, .. } = output(who, amount);
    Input::new(PaymentId([0xab; 32]).coin(index), owner, amount)
}

/// Alice pays Bob 70 of her 100.
fn transfer() -> Draft {
    Draft::repeatable_transfer(vec![input(0, ALICE, 100)], vec![output(BOB, 70), output(ALICE, 30)])
        .expiring(EXPIRY)
}

fn asset(code: &str) -> Asset {
    code.parse().unwrap()
}

/// Alice gives Bob 70 of her 100 euros, for 80 of the founding asset.
fn exchange() -> Draft {
    let inputs = vec![input(0, ALICE, 100).of(asset("EUR")), input(1, BOB, 80)];
    let outputs =
        vec![output(BOB, 70).of(asset("EUR")), output(ALICE, 30).of(asset("EUR")), output(ALICE, 80)];
    Draft::repeatable_transfer(inputs, outputs).expiring(EXPIRY)
}

/// Alice loses 70 of her 100 to Bob, and Bob's own coin goes back to him.
fn seizure() -> Draft {
    let (inputs, outputs) =
        (vec![input(0, ALICE, 100), input(1, BOB, 5)], vec![output(BOB, 75), output(ALICE, 30)]);
    Draft { nonce: 0, ..Draft::seize(inputs, outputs) }.expiring(EXPIRY)
}

fn keyed_transfer() -> Draft {
    Draft { key: TransferKey::new(*b"a key of 16 byte"), reference: b"order-42".into(), ..transfer() }
}

fn sign(draft: &Draft) -> SignedPayment {
    draft.seal().unwrap().sign(&ledger(), &[&key(ISSUER), &key(ALICE), &key(BOB)]).unwrap()
}

/// What both backends say, having checked that they agree.
fn verify(payments: &[SignedPayment]) -> Vec<Result<(), Rejection>> {
    let [ifma, fallback] = [Backend::Ifma, Backend::Fallback]
        .map(|backend| Verifier::new(ledger(), backend, [7; 32]).verify(payments));
    assert_eq!(ifma, fallback);
    ifma
}
