//! Properties of the encoding, and fuzzing of its decoder. `PROPTEST_CASES` makes the search longer.

use std::collections::BTreeSet;

use proptest::{collection::vec, prelude::*, sample::Index};
use tollgate_payment::{Packer, Payment, PaymentKind, Placement, PublicKey, Unpacker};

use super::*;

fn fields(payment: &Payment) -> Draft {
    Draft {
        kind: payment.kind(),
        placement: payment.placement(),
        nonce: payment.nonce(),
        expiry: payment.expiry(),
        inputs: payment.inputs().collect(),
        outputs: payment.outputs().collect(),
        reference: payment.reference().to_vec(),
        key: payment.key(),
    }
}

/// An independent statement of the rules, written as plainly as possible.
fn obeys_the_rules(draft: &Draft) -> bool {
    let sums = |asset: &Asset| {
        let inputs =
            draft.inputs.iter().filter(|it| it.asset == *asset).map(|it| u128::from(it.amount.get()));
        let outputs =
            draft.outputs.iter().filter(|it| it.asset == *asset).map(|it| u128::from(it.amount.get()));
        (inputs.sum::<u128>(), outputs.sum::<u128>())
    };
    let assets: BTreeSet<_> =
        draft.inputs.iter().map(|it| it.asset).chain(draft.outputs.iter().map(|it| it.asset)).collect();
    let sums = Vec::from_iter(assets.iter().map(sums));
    let coins: BTreeSet<_> = draft.inputs.iter().map(|input| input.coin).collect();
    let fits_its_kind = match draft.kind {
        PaymentKind::Transfer => !sums.is_empty() && sums.iter().all(|(inputs, outputs)| inputs == outputs),
        PaymentKind::Mint => matches!(sums[..], [(0, _)]) && draft.placement == Placement::Scatter,
        PaymentKind::Seize => matches!(sums[..], [(inputs, outputs)] if inputs == outputs),
        PaymentKind::Redeem => matches!(sums[..], [(inputs, outputs)] if inputs > outputs),
    };
    fits_its_kind
        && coins.len() == draft.inputs.len()
        && sums.iter().all(|&(inputs, outputs)| inputs.max(outputs) <= u64::MAX.into())
        && draft.reference.len() <= 64
}

/// Drawn from so few values that balances, repeats and overflows are all common.
fn any_draft() -> impl Strategy<Value = Draft> {
    let amount =
        prop_oneof![8 => 1..=3u64, 1 => u64::MAX - 1..=u64::MAX].prop_map(|n| Amount::new(n).unwrap());
    let code = prop::sample::select(&["", "", "", "EUR"][..]);
    let output = (0..3u8, amount, code)
        .prop_map(|(owner, amount, code)| Output::new(PublicKey([owner; 32]), amount).of(asset(code)));
    let input = (0..3u8, 0..3u16, output.clone())
        .prop_map(|(parent, index, output)| output.at(PaymentId([parent; 32]).coin(index)));
    let kind = prop::sample::select(&PaymentKind::ALL[..]);
    let placement = prop::sample::select(&[Placement::Scatter, Placement::Follow][..]);
    (kind, placement, any::<u64>(), vec(input, 0..4), vec(output, 0..4), vec(any::<u8>(), 0..70)).prop_map(
        |(kind, placement, nonce, inputs, outputs, reference)| Draft {
            kind,
            placement,
            nonce,
            expiry: Expiry((nonce >> 16) as u32),
            inputs,
            outputs,
            reference,
            key: TransferKey::new([nonce as u8 % 2; 16]),
        },
    )
}

fn samples() -> Vec<SignedPayment> {
    let two_owners = vec![input(0, ALICE, 1), input(1, BOB, 256)];
    let redemption =
        Draft { reference: b"note".into(), ..Draft::repeatable_redeem(two_owners, vec![output(BOB, 1)]) };
    [transfer(), Draft::mint(1, vec![output(ALICE, 1)]), redemption, exchange(), keyed_transfer()]
        .iter()
        .map(sign)
        .collect()
}

/// Overwrites, inserts and deletes bytes, most often in the header.
fn any_damage() -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![0..4u8, any::<u8>()];
    let edit = (
        any::<Index>(),
        any::<bool>(),
        prop_oneof![4 => Just(1), 1 => 0..80usize],
        byte,
        prop_oneof![4 => Just(1), 1 => 0..80usize],
    );
    (prop::sample::select(samples()), vec(edit, 1..4)).prop_map(|(sample, edits)| {
        let mut bytes = sample.bytes().to_vec();
        for (at, in_header, removed, byte, inserted) in edits {
            let at = at.index(if in_header { bytes.len().min(20) } else { bytes.len() } + 1);
            bytes.splice(at..bytes.len().min(at + removed), vec![byte; inserted]);
        }
        bytes
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20 * ProptestConfig::default().cases))]

    #[test]
    fn a_draft_is_sealed_exactly_if_it_obeys_the_rules(draft in any_draft()) {
        let sealed = draft.seal().map(|payment| fields(&payment));
        prop_assert_eq!(sealed.ok(), obeys_the_rules(&draft).then_some(draft));
    }

    #[test]
    fn whatever_decodes_obeys_the_rules_and_has_no_other_encoding(bytes in any_damage()) {
        if let Ok(signed) = SignedPayment::decode(bytes.clone().into()) {
            let draft = fields(signed.payment());
            prop_assert!(obeys_the_rules(&draft));
            prop_assert_eq!([&draft.encode().unwrap(), signed.signatures().as_flattened()].concat(), bytes);
        }
    }

    #[test]
    fn a_payment_is_unpacked_as_it_was_packed(signed in prop::sample::select(samples())) {
        let (mut packer, mut bytes) = (Packer::with_capacity(0), Vec::new());
        packer.payment(&signed.payment().borrowed());
        let mut unpacker = Unpacker::new(packer.written());
        unpacker.payment(&mut bytes);
        prop_assert_eq!((&bytes[..], unpacker.rest()), (&signed.bytes()[..], &[][..]));
    }

    #[test]
    fn random_bytes_are_refused(bytes in vec(any::<u8>(), 0..300)) {
        prop_assert!(SignedPayment::decode(bytes.into()).is_err());
    }
}

#[test]
fn no_payment_survives_being_cut_short() {
    for sample in samples() {
        for length in 0..sample.bytes().len() {
            assert!(SignedPayment::decode(sample.bytes().slice(..length)).is_err());
        }
    }
}

#[test]
fn no_payment_survives_a_change_to_any_byte() {
    for sample in samples() {
        let changed = (0..sample.bytes().len()).filter_map(|at| {
            let mut bytes = sample.bytes().to_vec();
            bytes[at] ^= 1 << (at % 8);
            SignedPayment::decode(bytes.into()).ok()
        });
        assert!(verify(&Vec::from_iter(changed)).iter().all(Result::is_err));
    }
}

#[test]
fn the_form_that_nodes_exchange_keeps_the_id_and_checks_the_layout() {
    let payment = transfer().seal().unwrap();
    let mut bytes = borsh::to_vec(&payment).unwrap();
    assert_eq!(borsh::from_slice::<Payment>(&bytes).unwrap(), payment);
    let input_count = bytes.len() - payment.body().len() + 5;
    bytes[input_count] += 1;
    assert!(borsh::from_slice::<Payment>(&bytes).is_err());
}
