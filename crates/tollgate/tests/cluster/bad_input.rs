//! Whatever is wrong with a payment, it gets a specific answer, changes nothing and crashes nothing.

use std::time::Duration;

use futures::future::join_all;
use tollgate_client::Error;
use tollgate_payment::{
    Amount, Draft, Input, Issuer, Ledger, LedgerId, MAX_INPUTS, MAX_OUTPUTS, MAX_SIGNED_BYTES, Output,
    PaymentKind, Placement, PublicKey, RejectReason, SecretKey,
};

use crate::support::{EXPIRY, TestCluster, new_key, rejection, to, with_home};

/// The draft's bytes, whether or not it obeys the rules, and a signature of zeros.
fn raw(draft: Draft) -> Vec<u8> {
    [draft.encode().unwrap(), vec![0; 64]].concat()
}

fn with_byte(mut bytes: Vec<u8>, at: usize, byte: u8) -> Vec<u8> {
    bytes[at] = byte;
    bytes
}

fn signed_by(draft: Draft, ledger: &Ledger, keys: &[&SecretKey]) -> Vec<u8> {
    let payment = draft.expiring(*EXPIRY).seal().unwrap();
    let signatures: Vec<_> = keys.iter().map(|key| key.sign(&ledger.id, &payment.digest())).collect();
    [payment.body(), signatures.as_flattened()].concat()
}

#[tokio::test]
async fn bytes_that_break_a_rule_are_rejected_for_that_rule() {
    use RejectReason::*;
    let cluster = TestCluster::start().await;
    let (alice, ledger, mallory) = (&cluster.alice, &cluster.ledger, &new_key());
    let coins = cluster.coins(2).await;
    let good = || cluster.draft(&coins);
    let bytes = || cluster.sign(&good()).bytes().to_vec();
    let padded_to = |length| bytes().into_iter().chain(std::iter::repeat(0)).take(length).collect();
    let mint = || Draft::mint(0, vec![to(mallory, 1000)]);
    let elsewhere = Ledger { id: LedgerId([9; 16]), ..*ledger };
    let anybody = Output { owner: PublicKey([0; 32]), ..to(alice, 20) };
    let last_byte_of_amount = good().encode().unwrap().len() - 1;

    let cases = [
        (Vec::new(), Malformed, None),
        (bytes()[..50].to_vec(), Malformed, None),
        (with_byte(bytes(), 0, 3), UnsupportedVersion, None),
        (with_byte(bytes(), 1, 7), Malformed, None),
        (with_byte(bytes(), 2, 7), Malformed, None),
        (raw(Draft { reference: vec![0; 65], ..good() }), ReferenceTooLong, None),
        (raw(Draft { inputs: vec![coins[0]; MAX_INPUTS + 1], ..good() }), TooManyInputs, None),
        (raw(Draft { outputs: vec![to(alice, 1); MAX_OUTPUTS + 1], ..good() }), TooManyOutputs, None),
        (raw(Draft { inputs: Vec::new(), ..good() }), NoInputs, None),
        (raw(Draft { outputs: Vec::new(), ..good() }), NoOutputs, None),
        (raw(Draft { kind: PaymentKind::Mint, ..good() }), BadMint, None),
        (with_byte(bytes(), last_byte_of_amount, 0), ZeroAmount, None),
        (raw(Draft { inputs: vec![coins[0], coins[0]], ..good() }), RepeatedInput, Some(1)),
        (raw(Draft { outputs: vec![to(alice, u64::MAX), to(alice, 21)], ..good() }), Overflow, None),
        (raw(Draft { outputs: vec![to(alice, 21)], ..good() }), Unbalanced, None),
        (raw(Draft { outputs: vec![to(alice, 19)], ..good() }), Unbalanced, None),
        (raw(Draft { outputs: vec![anybody], ..good() }), WeakOwner, None),
        (signed_by(good(), ledger, &[]), SignatureCount, None),
        (
            signed_by(Draft::repeatable_redeem(coins.clone(), Vec::new()), ledger, &[alice]),
            SignatureCount,
            None,
        ),
        (padded_to(MAX_SIGNED_BYTES), SignatureCount, None),
        (padded_to(MAX_SIGNED_BYTES + 1), Malformed, None),
        (raw(good()), BadSignature, Some(0)),
        (signed_by(good(), ledger, &[mallory]), BadSignature, Some(0)),
        (signed_by(good(), &elsewhere, &[alice]), BadSignature, Some(0)),
        (signed_by(mint(), ledger, &[mallory]), BadSignature, None),
        (
            signed_by(Draft::repeatable_redeem(coins.clone(), Vec::new()), ledger, &[alice, alice]),
            BadSignature,
            None,
        ),
    ];
    for (case, (bytes, reason, input)) in cases.into_iter().enumerate() {
        assert_eq!(
            rejection(cluster.via(case).submit_bytes(bytes.into()).await),
            (reason, input),
            "case {case}"
        );
    }

    assert_eq!(cluster.audit().await.minted, 20);
    cluster.assert_spendable(&coins).await;
}

#[tokio::test]
async fn a_false_statement_about_a_coin_is_rejected_wherever_the_coin_lies() {
    let cluster = TestCluster::start().await;
    let (shards, mallory) = (cluster.shards().await, new_key());
    let honest = cluster.coin_on(&shards[0], &cluster.alice).await;
    let coin = cluster.coin_on(&shards[1], &cluster.alice).await;
    let lies = [
        (Input { owner: mallory.public(), ..coin }, RejectReason::SpentOrMissing),
        (Input { amount: Amount::new(11).unwrap(), ..coin }, RejectReason::WrongAmount),
        (Input { coin: coin.coin.payment.coin(1), ..coin }, RejectReason::NoSuchOutput),
    ];
    for (lie, reason) in lies {
        // The first input is at home, and the second is claimed.
        for (inputs, at_fault) in [([lie, honest], 0), ([honest, lie], 1)] {
            let payment = Draft { placement: Placement::Follow, ..cluster.draft(&inputs) }.seal().unwrap();
            let signed = payment.sign(&cluster.ledger, &[&cluster.alice, &mallory]).unwrap();
            assert_eq!(rejection(cluster.via(0).submit(&signed).await), (reason, Some(at_fault)));
        }
    }

    // A parent that is unseen and has not expired may yet come, so that answer is not final.
    let unsent_parent = cluster.spend(&[coin]).id();
    let orphan = cluster.spend(&[honest, Input { coin: unsent_parent.coin(0), ..coin }]);
    let answer = cluster.via(1).with_deadline(Duration::from_secs(3)).submit(&orphan).await;
    assert!(matches!(answer, Err(Error::InDoubt(_))), "{answer:?}");

    cluster.assert_spendable(&[honest, coin]).await;
    assert_eq!(cluster.audit().await.unspent, 20);
}

#[tokio::test]
async fn a_forged_seizure_does_not_show_who_owns_a_coin() {
    let cluster = TestCluster::start().await;
    let (shards, mallory) = (cluster.shards().await, new_key());
    let coin = cluster.coin_on(&shards[0], &cluster.alice).await;
    for (owner, home) in [coin.owner, new_key().public()].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let guess = Input { owner, amount: Amount::new(1).unwrap(), ..coin };
        let seizure = with_home(&shards[home], Draft::seize(vec![guess], vec![to(&mallory, 1)]));
        let forged =
            Issuer::from(&mallory).propose(cluster.ledger, seizure.seal().unwrap()).finish().unwrap();
        let answer = cluster.via(0).with_deadline(Duration::from_secs(5)).submit(&forged).await;
        match answer {
            // Its home has found the signer wrong before the coin's shard has answered.
            Err(Error::InDoubt(_)) if home == 1 => {}
            answer => assert_eq!(rejection(answer), (RejectReason::SpentOrMissing, Some(0))),
        }
    }
    cluster.assert_spendable(&[coin]).await;
}

#[tokio::test]
async fn a_forgery_hurts_neither_its_batch_nor_the_payment_that_it_copies() {
    let cluster = TestCluster::start().await;
    let payments: Vec<_> = cluster.coins(200).await.iter().map(|coin| cluster.spend(&[*coin])).collect();
    let is_forged = |n: usize| n % 50 == 7;
    let submissions = payments.iter().enumerate().map(|(n, payment)| {
        let mut bytes = payment.bytes().to_vec();
        let first_byte_of_scalar = bytes.len() - 32;
        bytes[first_byte_of_scalar] ^= u8::from(is_forged(n));
        cluster.via(0).submit_bytes(bytes.into())
    });

    for (n, answer) in join_all(submissions).await.into_iter().enumerate() {
        if is_forged(n) {
            assert_eq!(rejection(answer), (RejectReason::BadSignature, Some(0)));
            assert!(!cluster.via(1).is_accepted(payments[n].id()).await.unwrap());
        } else {
            assert_eq!(answer, Ok(()));
        }
    }
    cluster.accept_all(&payments).await;
}
