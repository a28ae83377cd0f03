//! A bit flips in a payment after its signatures were checked.

use tollgate_ledger::{Op, Requests, ShardReply, ShardRequest, Waiting, Write};
use tollgate_payment::{Payment, RetryReason};
use tollgate_topology::ClientId;

use crate::support::{TestLeader, commit, pay, ticket};

const REFUSED: Option<ShardReply> = Some(ShardReply::Busy(RetryReason::Overloaded));

fn signed_payment(leader: &mut TestLeader) -> Payment {
    pay(leader.mint(1), 0).with_signatures(&[[7; 64]]).unwrap().into_payment()
}

/// Each layout in which a Commit travels.
fn requests_for(payment: &Payment) -> [Requests; 3] {
    let Op::Write(write @ Write::Commit { .. }) = commit(payment, 2) else { unreachable!() };
    let senior = Waiting { seniority: Some(ticket(1)), ..Waiting::default() };
    let kinds = [
        (Op::DryRun(write.clone()), senior),
        (Op::Write(write.clone()), senior),
        (Op::Write(write), Waiting::default()),
    ];
    kinds.map(|(op, waiting)| {
        Requests::from_iter([ShardRequest { call: 0, client: ClientId(1), waiting, op }])
    })
}

/// The value with each of these bits of its encoding flipped, where that can still be decoded.
fn flips<T: borsh::BorshSerialize + borsh::BorshDeserialize>(value: &T, last_bytes: usize) -> Vec<T> {
    let whole = borsh::to_vec(value).unwrap();
    let flip = |bit: usize| {
        let mut bytes = whole.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        borsh::from_slice(&bytes).ok()
    };
    (8 * whole.len().saturating_sub(last_bytes)..8 * whole.len()).filter_map(flip).collect()
}

/// Only a later copy that is whole may be accepted. A damaged one may not be rejected either, since the client's is sound.
fn expect_refusals(mut leader: TestLeader, payment: &Payment, damaged: impl Iterator<Item = Requests>) {
    let mut count = 0;
    for request in damaged.flat_map(|requests| Vec::from_iter(requests.iter())) {
        assert_eq!(leader.call(request.op), REFUSED);
        count += 1;
    }
    // A flip in the 20 bytes of the header may leave nothing that can be decoded.
    assert!(count >= 8 * (payment.submission().len() - 20) && leader.log.len() == 1);
    let [.., whole] = requests_for(payment);
    assert_eq!(leader.call(whole.iter().next().unwrap().op), Some(ShardReply::Accepted));
}

#[test]
fn a_bit_that_flips_in_a_validator_stays_out_of_the_log() {
    let mut leader = TestLeader::new();
    let payment = signed_payment(&mut leader);
    let damaged = flips(&payment, usize::MAX).into_iter().map(|it| it.with_checksum(payment.checksum()));
    expect_refusals(leader, &payment, damaged.flat_map(|it| requests_for(&it)));
}

#[test]
fn a_bit_that_flips_in_a_request_stays_out_of_the_log() {
    let mut leader = TestLeader::new();
    let payment = signed_payment(&mut leader);
    let [.., request] = requests_for(&payment);
    let damaged = flips(&request, payment.submission().len() + 4 + 2);
    expect_refusals(leader, &payment, damaged.into_iter());
}

#[test]
fn a_payment_keeps_its_checksum_while_it_waits_at_its_home() {
    let payment = signed_payment(&mut TestLeader::new());
    let Op::Write(write) = commit(&payment, 2) else { unreachable!() };
    let Write::Commit { payment: kept, .. } = write.detached() else { unreachable!() };
    assert!(kept.checksum().is_some() && kept.checksum() == payment.checksum());
}
