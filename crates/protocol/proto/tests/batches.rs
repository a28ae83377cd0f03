//! Batches come out as they went in, and no bytes from the network can make unpacking panic.

use bytes::Bytes;
use proptest::{collection::vec, prelude::*, sample::Index, sample::select};
use prost::Message;
use tollgate_payment::*;
use tollgate_proto::{MAX_BATCH_BYTES, MAX_BATCH_REQUESTS, Tag, v1};

fn any_asset() -> impl Strategy<Value = Asset> {
    "|||[A-Z][A-Z0-9]{0,7}".prop_map(|code| code.parse().unwrap())
}

fn any_request() -> impl Strategy<Value = ClientRequest<Bytes>> {
    prop_oneof![
        vec(any::<u8>(), 0..20).prop_map(|bytes| ClientRequest::Submit(bytes.into())),
        any::<[u8; 32]>().prop_map(|id| ClientRequest::Status(PaymentId(id))),
        (any::<([u8; 32], u16, [u8; 32])>(), 1..u64::MAX, any_asset()).prop_map(
            |((id, index, owner), amount, asset)| {
                let (coin, amount) = (PaymentId(id).coin(index), Amount::new(amount).unwrap());
                ClientRequest::Coin(Input { coin, owner: PublicKey(owner), amount, asset })
            }
        ),
    ]
}

fn any_response() -> impl Strategy<Value = ClientResponse> {
    let plain = vec![
        ClientResponse::Submit(Verdict::Accepted),
        ClientResponse::Status(PaymentStatus::Accepted),
        ClientResponse::Status(PaymentStatus::NotFound),
        ClientResponse::Status(PaymentStatus::Expired),
        ClientResponse::Coin(CoinStatus::SpentOrMissing),
        ClientResponse::Coin(CoinStatus::NotFound),
        ClientResponse::Status(PaymentStatus::MaybeLost { for_good: true }),
        ClientResponse::Coin(CoinStatus::MaybeLost { for_good: false }),
    ];
    prop_oneof![
        select(plain),
        (select(RejectReason::ALL), any::<Option<u16>>()).prop_map(|(reason, input)| ClientResponse::Submit(
            Verdict::Rejected(Rejection { reason, input })
        )),
        (any_request(), select(RetryReason::ALL), any::<u32>())
            .prop_map(|(request, reason, after_ms)| request.deferred(Retry::new(reason, after_ms))),
        (any::<[u8; 32]>(), 1..u64::MAX, any_asset()).prop_map(|(owner, amount, asset)| {
            ClientResponse::Coin(CoinStatus::Unspent(Output {
                owner: PublicKey(owner),
                amount: Amount::new(amount).unwrap(),
                asset,
            }))
        }),
    ]
}

fn tagged<T: std::fmt::Debug>(each: impl Strategy<Value = T>) -> impl Strategy<Value = Vec<(Tag, T)>> {
    vec(each, 1..40).prop_map(|items| (0..).zip(items).collect())
}

fn by_tag<T>(mut items: Vec<(Tag, T)>) -> Vec<(Tag, T)> {
    items.sort_by_key(|(tag, _)| *tag);
    items
}

fn over_the_wire<M: Message + Default>(message: M, damage: &[(Index, u8)]) -> Option<M> {
    let mut bytes = message.encode_to_vec();
    damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
    M::decode(&bytes[..]).ok()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8 * ProptestConfig::default().cases))]

    #[test]
    fn requests_arrive_intact(questions in tagged(any_request())) {
        let batch = over_the_wire(v1::Questions::pack(questions.clone()).next().unwrap(), &[]).unwrap();
        prop_assert_eq!(by_tag(batch.unpack()?), questions);
    }

    #[test]
    fn responses_arrive_intact(answers in tagged(any_response())) {
        let batch = over_the_wire(v1::Answers::pack(answers.clone()), &[]).unwrap();
        prop_assert_eq!(by_tag(batch.unpack()?), answers);
    }

    #[test]
    fn damaged_batches_never_panic(
        questions in tagged(any_request()),
        answers in tagged(any_response()),
        damage in vec(any::<(Index, u8)>(), 1..4),
    ) {
        let _ = over_the_wire(v1::Questions::pack(questions).next().unwrap(), &damage).map(v1::Questions::unpack);
        let _ = over_the_wire(v1::Answers::pack(answers), &damage).map(v1::Answers::unpack);
    }
}

#[test]
fn packing_keeps_every_batch_within_the_limits() {
    let largest = ClientRequest::Submit(Bytes::from(vec![0; MAX_SIGNED_BYTES]));
    let questions =
        [vec![ClientRequest::Status(PaymentId([0; 32])); MAX_BATCH_REQUESTS + 1], vec![largest; 20]].concat();
    let questions: Vec<_> = (0..).zip(questions).collect();
    let batches = v1::Questions::pack(questions.clone())
        .inspect(|batch| assert!(batch.encoded_len() <= MAX_BATCH_BYTES));
    assert!(by_tag(batches.flat_map(|batch| batch.unpack().unwrap()).collect()) == questions);
}

#[test]
fn arrays_that_are_not_parallel_are_refused() {
    let empty = v1::Questions::default;
    let too_many = MAX_BATCH_REQUESTS + 1;
    for batch in [
        v1::Questions { submit_tags: vec![1], ..empty() },
        v1::Questions { submit_tags: vec![1, 2], payment_lengths: vec![u32::MAX, 1], ..empty() },
        v1::Questions { status_tags: vec![1], payment_ids: vec![0; 31].into(), ..empty() },
        v1::Questions { coin_tags: vec![1], coins: vec![1; 148].into(), ..empty() },
        v1::Questions { coin_tags: vec![1], coins: vec![0; 74].into(), ..empty() },
        v1::Questions { submit_tags: vec![0; too_many], payment_lengths: vec![0; too_many], ..empty() },
    ] {
        assert!(batch.unpack().is_err());
    }
}
