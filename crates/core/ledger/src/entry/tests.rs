use proptest::{collection::vec, prelude::*};
use tollgate_coins::TagKey;
use tollgate_payment::{
    Amount, Asset, Draft, Expiry, Input, Output, Payment, PaymentId, Placement, PublicKey,
};
use tollgate_topology::ClientId;

use super::*;
use crate::bounds::Rise;

/// IDs and keys that often repeat, and often compete for one entry of the packer's cache.
fn name() -> impl Strategy<Value = [u8; 32]> {
    prop_oneof![any::<[u8; 32]>(), (0..4u8).prop_map(|n| [n * 64; 32])]
}

fn input() -> impl Strategy<Value = Input> {
    (name(), any::<u16>(), name(), 1..1u64 << 61, 0..61u32).prop_map(|(id, index, owner, amount, shift)| {
        Input::new(
            PaymentId(id).coin(index),
            PublicKey(owner),
            Amount::new((amount >> shift).max(1)).unwrap(),
        )
    })
}

fn payment() -> impl Strategy<Value = Payment> {
    let parts = (vec(input(), 1..5), any::<u64>(), vec(any::<u8>(), 0..=64), 0..4, any::<u32>());
    parts.prop_filter_map("a repeated input", |(inputs, nonce, reference, kind, expiry)| {
        let outputs = inputs.iter().map(|&Input { owner, amount, .. }| Output::new(owner, amount)).collect();
        let draft = match kind {
            0 => Draft::mint(0, outputs),
            1 => Draft::repeatable_redeem(inputs, Vec::new()),
            2 => Draft::repeatable_transfer(inputs, outputs),
            _ => Draft { placement: Placement::Scatter, ..Draft::repeatable_transfer(inputs, outputs) },
        };
        Draft { nonce, reference, ..draft }.expiring(Expiry(expiry)).seal().ok()
    })
}

fn write() -> impl Strategy<Value = Write> {
    let parts = (0..10, payment(), input(), any::<(u64, u64)>(), vec(any::<u16>(), 0..3));
    parts.prop_map(|(kind, payment, input, (time_us, validator), claimed)| {
        let ticket = Ticket { time_us, validator };
        match kind {
            0 => Write::Claim { payment: payment.id(), ticket, input },
            1 => {
                let after = Timestamp([0, time_us, validator][claimed.len()]);
                Write::Commit { payment, ticket, claimed, after }
            }
            2 => Write::Abort { payment: payment.id(), ticket },
            3 => Write::Settle { coin: input.coin },
            4 => Write::Release { coin: input.coin, ticket },
            5 => Write::RaiseFloor(ticket),
            6 => Write::RaiseHorizon(payment.expiry()),
            7 => Write::Revoke { at: validator as u32, client: ClientId(time_us as u32) },
            8 => Write::Reserve { key: payment.id(), value: input.owner.0, client: ClientId(time_us as u32) },
            _ => Write::AdvanceTime(Timestamp(time_us)),
        }
    })
}

fn with_step(write: &Write, mut read: impl FnMut(Step)) {
    let tag = |coin| TagKey([7; 16]).tag(coin, &PublicKey([1; 32]), Asset::FOUNDING);
    match write {
        Write::Settle { coin } => read(Step::Settle(tag(coin))),
        Write::Release { coin, ticket } => read(Step::Release(tag(coin), *ticket)),
        Write::Claim { input, .. } => Step::with(write, &[tag(&input.coin)], read),
        _ => Step::with(write, &[], read),
    }
}

fn encode(time: Timestamp, writes: &[Write]) -> Vec<u8> {
    let mut writer = EntryWriter::with_capacity(0);
    writes.iter().for_each(|write| with_step(write, |step| writer.push(step)));
    writer.finish(time)
}

/// Payments compare by their IDs alone, so this shows their bytes.
fn describe(step: Step) -> String {
    match step {
        Step::Claim(claim) => format!("{claim:?}"),
        Step::Commit(commit) => format!("{:?} {:?}", commit.to_write(), commit.payment.submission()),
        Step::Settle(tag) => format!("Settle {tag:?}"),
        Step::Release(tag, ticket) => format!("Release {tag:?} {ticket:?}"),
        Step::Plain(write) => format!("{write:?}"),
    }
}

#[test]
fn an_entry_that_is_cut_short_is_stopped() {
    let entry =
        encode(Timestamp(1), &[Write::AdvanceTime(Timestamp(1 << 40)), Write::RaiseHorizon(Expiry(1 << 30))]);
    assert_eq!(Rise::of(&entry).steps, 2);
    for length in 0..entry.len() {
        assert_ne!(std::panic::catch_unwind(|| Rise::of(&entry[..length]).steps).ok(), Some(2));
    }
}

proptest! {
    #[test]
    fn writes_come_back_as_they_went_in(time: u64, writes in vec(write(), 0..200)) {
        let (entry, mut batch) = (encode(Timestamp(time), &writes), Batch::default());
        let (mut reader, mut written, mut read) = (EntryReader::new(&entry), Vec::new(), Vec::new());
        writes.iter().for_each(|write| with_step(write, |step| written.push(describe(step))));
        while reader.fill(&mut batch) {
            batch.for_each(|step| read.push(describe(step)));
        }
        prop_assert_eq!((reader.time.0, read), (time, written));
    }
}
