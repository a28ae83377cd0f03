//! Payment requests, and their part of the published vectors.

use serde_json::{Value, json};
use tollgate_payment::{Address, PaymentRequest};

use super::*;

fn request(who: u8, amount: u64, reference: &str) -> PaymentRequest {
    PaymentRequest::new(ledger().id, Address(key(who).public()), Amount::new(amount), reference).unwrap()
}

pub fn valid_vectors() -> Vec<Value> {
    let vector = |(amount, reference): (u64, &str)| {
        let request = request(BOB, amount, reference);
        assert_eq!(request.to_string().parse(), Ok(request.clone()));
        json!({
            "ledger": request.ledger(), "address": request.address(), "amount": request.amount(),
            "reference": reference, "request": request,
        })
    };
    [(70, "order-42"), (0, "tips"), (u64::MAX, "café & 1+1=2? #5 ~*/%"), (1, &"é".repeat(32))]
        .map(vector)
        .into()
}

pub fn invalid_vectors() -> Vec<Value> {
    let good = request(BOB, 70, "order-42").to_string();
    let vector = |(name, from, to): (&str, &str, &str)| {
        let text = good.replace(from, to);
        assert!(text.parse::<PaymentRequest>().is_err(), "{name}");
        json!({ "name": name, "request": text })
    };
    let cases = [
        ("another scheme", "tollgate:", "bitcoin:"),
        ("a mistyped address", "toll1p", "toll1pq"),
        ("an amount of zero", "amount=70", "amount=0"),
        ("an empty amount", "amount=70", "amount="),
        ("an amount with decimals", "amount=70", "amount=70.00"),
        ("an amount with a sign", "amount=70", "amount=%2B70"),
        ("an amount of 2^64", "amount=70", "amount=18446744073709551616"),
        ("two amounts", "amount=70", "amount=70&amount=7000"),
        ("an unknown field", "amount=70", "amuont=70"),
        ("no reference", "&reference=order-42", ""),
        ("an empty reference", "order-42", ""),
        ("a reference of 65 bytes", "order-42", &"x".repeat(65)),
        ("a reference that is not UTF-8", "order-42", "caf%E9"),
        ("no ledger", &format!("&ledger={}", ledger().id), ""),
        ("a short ledger ID", "ledger=74", "ledger="),
    ];
    cases.map(vector).into()
}

pub fn valid_vectors_v2() -> Vec<Value> {
    let vector = |(amount, code): (u64, &str)| {
        let request = request(BOB, amount, "order-42").of(asset(code));
        assert_eq!(request.to_string().parse(), Ok(request.clone()));
        json!({
            "ledger": request.ledger(), "address": request.address(), "amount": request.amount(), "asset": code,
            "reference": "order-42", "request": request,
        })
    };
    [(70, "EUR"), (0, "POINTS24")].map(vector).into()
}

pub fn invalid_vectors_v2() -> Vec<Value> {
    let good = request(BOB, 70, "order-42").of(asset("EUR")).to_string();
    let vector = |(name, to): (&str, &str)| {
        let text = good.replace("asset=EUR", &format!("asset={to}"));
        assert!(text.parse::<PaymentRequest>().is_err(), "{name}");
        json!({ "name": name, "request": text })
    };
    let cases = [
        ("an empty asset", ""),
        ("an asset in lower case", "eur"),
        ("an asset of nine characters", "POINTS024"),
        ("an asset that begins with a digit", "1EUR"),
        ("an asset that ends in a zero byte", "EUR%00"),
        ("two assets", "EUR&asset=USD"),
    ];
    cases.map(vector).into()
}

#[test]
fn a_request_is_settled_only_in_its_asset() {
    let inputs = vec![input(0, ALICE, 70).of(asset("EUR")), input(1, ALICE, 5)];
    let draft = Draft::repeatable_transfer(inputs, vec![output(BOB, 70).of(asset("EUR")), output(BOB, 5)]);
    let payment = Draft { reference: b"order-42".into(), ..draft }.seal().unwrap();
    let settles = |amount, code| request(BOB, amount, "order-42").of(asset(code)).is_settled_by(&payment);
    assert!(settles(70, "EUR") && settles(5, ""));
    assert!(!settles(71, "EUR") && !settles(6, "") && !settles(0, "USD"));
}

#[test]
fn a_request_that_is_cut_short_anywhere_is_refused() {
    let text = request(BOB, 70, "order-42").to_string();
    assert!((0..text.len()).all(|length| text[..length].parse::<PaymentRequest>().is_err()));
}

#[test]
fn a_request_is_settled_only_by_enough_of_anothers_money_under_its_reference() {
    let payment = Draft { reference: b"order-42".into(), ..transfer() }.seal().unwrap();
    let settles = |who, amount, reference| request(who, amount, reference).is_settled_by(&payment);
    assert!(settles(BOB, 70, "order-42") && settles(BOB, 69, "order-42") && settles(BOB, 0, "order-42"));
    assert!(!settles(BOB, 71, "order-42") && !settles(BOB, 70, "order-4"));
    assert!(!settles(ISSUER, 0, "order-42"), "it pays another");
    assert!(!settles(ALICE, 30, "order-42"), "that is her own change");
}
