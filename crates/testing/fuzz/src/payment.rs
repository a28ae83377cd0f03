//! A submission that decodes has one encoding, survives packing, and gets the same verdict from both verifiers.

use bytes::Bytes;
use tollgate_payment::{
    Amount, Backend, Draft, Input, Ledger, LedgerId, Output, Packer, PaymentId, PaymentKind, Placement,
    SecretKey, SignedPayment, TransferKey, Unpacker, Verifier,
};

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

pub(crate) fn ledger() -> Ledger {
    Ledger { id: LedgerId([1; 16]), issuer: key(0).public() }
}

/// Valid payments of every kind. The last has enough signatures to be verified as a batch.
pub(crate) fn examples() -> Vec<SignedPayment> {
    let keys = [0, 1, 2, 3, 4].map(key);
    let amount = Amount::new(50).unwrap();
    let output = |n: u8| Output::new(key(n).public(), amount);
    let input = |n: u8| Input::new(PaymentId([n; 32]).coin(0), key(n).public(), amount);
    let sweep = Draft::repeatable_transfer([1, 2, 3, 4].map(input).into(), [1; 4].map(output).into());
    let euro = "EUR".parse().unwrap();
    let drafts = [
        Draft::mint(7, vec![output(1)]),
        Draft::repeatable_redeem(vec![input(1), input(2)], vec![output(1)]),
        Draft::repeatable_transfer(vec![input(1)], vec![output(2)]),
        Draft {
            key: TransferKey::new([9; 16]),
            ..Draft::repeatable_transfer(
                vec![input(1).of(euro), input(2)],
                vec![output(2).of(euro), output(1)],
            )
        },
        Draft { placement: Placement::Scatter, reference: b"invoice".into(), ..sweep },
    ];
    drafts.map(|draft| draft.seal().unwrap().sign(&ledger(), &keys.each_ref()).unwrap()).into()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let policy = crate::policy::example();
    let coin = Input { owner: policy.owner(), ..examples()[0].payment().spend(0) };
    let issuer = tollgate_payment::Issuer { policy, keys: vec![key(1)] };
    let with_proofs =
        issuer.propose(ledger(), Draft::repeatable_redeem(vec![coin], Vec::new()).seal().unwrap()).finish();
    examples().iter().chain([&with_proofs.unwrap()]).map(|signed| signed.bytes().to_vec()).collect()
}

pub fn check(data: &[u8]) {
    let Ok(signed) = SignedPayment::decode(Bytes::copy_from_slice(data)) else { return };
    let payment = signed.payment();
    let draft = Draft {
        kind: payment.kind(),
        placement: payment.placement(),
        nonce: payment.nonce(),
        expiry: payment.expiry(),
        inputs: payment.inputs().collect(),
        outputs: payment.outputs().collect(),
        reference: payment.reference().into(),
        key: payment.key(),
    };
    assert_eq!(draft.seal().unwrap().with_signatures(signed.signatures()).unwrap(), signed);

    for asset in draft.outputs.iter().map(|it| it.asset) {
        let taken = draft.inputs.iter().filter(|it| it.asset == asset).map(|it| u128::from(it.amount.get()));
        let given = draft.outputs.iter().filter(|it| it.asset == asset).map(|it| u128::from(it.amount.get()));
        assert!(
            draft.kind == PaymentKind::Mint || given.sum::<u128>() <= taken.sum(),
            "only a mint makes money"
        );
    }
    let coins = std::collections::HashSet::<_>::from_iter(draft.inputs.iter().map(|input| input.coin));
    assert_eq!(coins.len(), draft.inputs.len(), "a coin is spent twice");

    let mut packer = Packer::with_capacity(data.len());
    packer.payment(&payment.borrowed());
    let mut unpacked = Vec::new();
    assert_eq!(Unpacker::new(&packer.finish()).payment(&mut unpacked), &payment.id().0);
    assert_eq!(&unpacked, payment.submission());

    let verify = |backend| Verifier::new(ledger(), backend, [7; 32]).verify([&signed]);
    assert_eq!(verify(Backend::Ifma), verify(Backend::Fallback));
}
