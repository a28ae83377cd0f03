//! The encoding of writes as a log entry. Every byte goes to three disks and over two links, so it is compact.

use tollgate_archive_rules::StreamCursor;
use tollgate_payment::{Expiry, Packer, PaymentId, Unpacker};
use tollgate_topology::Timestamp;
use tollgate_topology::{ClientId, IdRange};

use crate::{SpoolCut, SpoolPlace, Ticket, Write};

const CLAIM: u64 = 0;
const COMMIT: u64 = 1;
const ABORT: u64 = 2;
const SETTLE: u64 = 3;
const RELEASE: u64 = 4;
const RAISE_FLOOR: u64 = 5;
const ADVANCE_TIME: u64 = 6;
const RAISE_HORIZON: u64 = 11;
const TRIM_SPOOL: u64 = 10;
const CUT_SPOOL: u64 = 12;
const REVOKE: u64 = 15;
const RESERVE: u64 = 16;
const SET_TENURE: u64 = 23;

/// Encodes the writes as one log entry. `bytes` is an estimate of its size.
pub fn encode<'a>(writes: impl IntoIterator<Item = &'a Write>, bytes: usize) -> Vec<u8> {
    let (mut to, mut last) = (Packer::with_capacity(bytes), Ticket::default());
    for write in writes {
        match write {
            Write::Claim { payment, ticket, input } => {
                to.number(CLAIM);
                to.id(payment);
                ticket.pack(&mut to, &mut last);
                to.input(input);
            }
            Write::Commit { payment, ticket, claimed, after } => {
                to.number(COMMIT);
                to.payment(payment);
                ticket.pack(&mut to, &mut last);
                to.number(claimed.len() as u64);
                claimed.iter().for_each(|&position| to.number(position.into()));
                to.number(shorten(after.0, *ticket));
            }
            Write::Abort { payment, ticket } => {
                to.number(ABORT);
                to.id(payment);
                ticket.pack(&mut to, &mut last);
            }
            Write::Settle { coin } => {
                to.number(SETTLE);
                to.coin(coin);
            }
            Write::Release { coin, ticket } => {
                to.number(RELEASE);
                to.coin(coin);
                ticket.pack(&mut to, &mut last);
            }
            Write::TrimSpool(cursor) => {
                to.number(TRIM_SPOOL);
                pack_cursor(&mut to, cursor);
            }
            Write::CutSpool(SpoolCut { end, watermark }) => {
                [CUT_SPOOL, end.position, end.serial, *watermark].into_iter().for_each(|it| to.number(it));
            }
            Write::Revoke { at, client } => {
                [REVOKE, (*at).into(), client.0.into()].into_iter().for_each(|it| to.number(it));
            }
            Write::Reserve { key, value, client } => {
                to.number(RESERVE);
                to.id(key);
                to.id(&PaymentId(*value));
                to.number(client.0.into());
            }
            Write::SetTenure { at, tenure } => {
                let since = tenure.since.map_or(0, |since| since.0 + 1);
                [SET_TENURE, (*at).into(), tenure.number.into(), since]
                    .into_iter()
                    .for_each(|it| to.number(it));
                // No issuer is all zeros, which is a weak key.
                to.id(&PaymentId(tenure.issuer.map_or([0; 32], |issuer| issuer.0)));
            }
            Write::RaiseFloor(floor) => {
                to.number(RAISE_FLOOR);
                floor.pack(&mut to, &mut last);
            }
            Write::RaiseHorizon(horizon) => {
                to.number(RAISE_HORIZON);
                to.number(horizon.0.into());
            }
            Write::AdvanceTime(time) => {
                to.number(ADVANCE_TIME);
                to.number(time.0);
            }
        }
    }
    // The log's cache counts an entry by its length. Repeated owners and parents pack to a twentieth of the estimate.
    let mut entry = to.finish();
    entry.shrink_to_fit();
    entry
}

/// The entry must have passed its checksum.
pub fn decode(entry: &[u8]) -> impl Iterator<Item = Write> {
    let (mut from, mut last) = (Unpacker::new(entry), Ticket::default());
    std::iter::from_fn(move || (!from.is_finished()).then(|| decode_one(from.number(), &mut from, &mut last)))
}

/// A leader applies its own entries from memory. One that could not be decoded would be committed, and would then stop
/// every replica at every start. This stops only the leader, before the entry is in any log.
pub fn assert_decodable(entry: &[u8], writes: usize) {
    let (mut from, mut last, mut count) = (Unpacker::new(entry), Ticket::default(), 0);
    while !from.is_finished() {
        count += 1;
        match from.number() {
            COMMIT => {
                from.skip_payment();
                decode_attempt(&mut from, &mut last);
            }
            kind => drop(decode_one(kind, &mut from, &mut last)),
        }
    }
    assert_eq!(count, writes, "an entry decodes to the writes that it was made of");
}

/// What follows a Commit's payment: its ticket, its claimed inputs and its `after`.
fn decode_attempt(from: &mut Unpacker, last: &mut Ticket) -> (Ticket, Vec<u16>, Timestamp) {
    let ticket = Ticket::unpack(from, last);
    let claimed = (0..from.number()).map(|_| from.number() as u16).collect();
    (ticket, claimed, Timestamp(shorten(from.number(), ticket)))
}

fn decode_one(kind: u64, from: &mut Unpacker, last: &mut Ticket) -> Write {
    match kind {
        CLAIM => Write::Claim { payment: from.id(), ticket: Ticket::unpack(from, last), input: from.input() },
        COMMIT => {
            let (payment, (ticket, claimed, after)) = (from.payment(), decode_attempt(from, last));
            Write::Commit { payment, ticket, claimed, after }
        }
        ABORT => Write::Abort { payment: from.id(), ticket: Ticket::unpack(from, last) },
        SETTLE => Write::Settle { coin: from.coin() },
        RELEASE => Write::Release { coin: from.coin(), ticket: Ticket::unpack(from, last) },
        REVOKE => Write::Revoke { at: from.number() as u32, client: ClientId(from.number() as u32) },
        RESERVE => {
            Write::Reserve { key: from.id(), value: from.id().0, client: ClientId(from.number() as u32) }
        }
        SET_TENURE => Write::SetTenure {
            at: from.number() as u32,
            tenure: Box::new(crate::Tenure {
                number: from.number() as u32,
                since: from.number().checked_sub(1).map(Timestamp),
                issuer: Some(tollgate_payment::PublicKey(from.id().0)).filter(|issuer| issuer.0 != [0; 32]),
            }),
        },
        RAISE_FLOOR => Write::RaiseFloor(Ticket::unpack(from, last)),
        RAISE_HORIZON => Write::RaiseHorizon(Expiry(from.number() as u32)),
        ADVANCE_TIME => Write::AdvanceTime(Timestamp(from.number())),
        CUT_SPOOL => Write::CutSpool(SpoolCut {
            end: SpoolPlace { position: from.number(), serial: from.number() },
            watermark: from.number(),
        }),
        TRIM_SPOOL => Write::TrimSpool(unpack_cursor(from)),
        kind => panic!("an entry holds a write of unknown kind {kind}"),
    }
}

fn pack_cursor(to: &mut Packer, StreamCursor { epoch, range, position, serial, hash }: &StreamCursor) {
    [*epoch, range.first, range.last].into_iter().for_each(|number| to.number(number.into()));
    [*position, *serial].into_iter().for_each(|number| to.number(number));
    to.id(&PaymentId(*hash));
}

fn unpack_cursor(from: &mut Unpacker) -> StreamCursor {
    StreamCursor {
        epoch: from.number() as u32,
        range: IdRange { first: from.number() as u32, last: from.number() as u32 },
        position: from.number(),
        serial: from.number(),
        hash: from.id().0,
    }
}

/// Makes a Commit's `after` small, so that it packs into few bytes. It is either zero or close to its ticket's time,
/// and XOR with that time shortens the second case. Zero and the time itself are left alone, so a second call always
/// restores the value.
fn shorten(after: u64, ticket: Ticket) -> u64 {
    if after == 0 || after == ticket.time_us { after } else { after ^ ticket.time_us }
}

/// A ticket is written as the bits in which it differs from the last: few, since requests come in batches.
impl Ticket {
    fn pack(self, to: &mut Packer, last: &mut Self) {
        to.number(self.time_us ^ last.time_us);
        to.number(self.validator ^ last.validator);
        *last = self;
    }

    fn unpack(from: &mut Unpacker, last: &mut Self) -> Self {
        last.time_us ^= from.number();
        last.validator ^= from.number();
        *last
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};
    use tollgate_payment::{Amount, Draft, Input, Output, Payment, PaymentId, Placement, PublicKey};

    use super::*;

    /// IDs and keys that often repeat, and often compete for one entry of the packer's cache.
    fn name() -> impl Strategy<Value = [u8; 32]> {
        prop_oneof![any::<[u8; 32]>(), (0..4u8).prop_map(|n| [n * 64; 32])]
    }

    fn input() -> impl Strategy<Value = Input> {
        (name(), any::<u16>(), name(), 1..1u64 << 61, 0..61u32).prop_map(
            |(id, index, owner, amount, shift)| Input {
                coin: PaymentId(id).coin(index),
                owner: PublicKey(owner),
                amount: Amount::new((amount >> shift).max(1)).unwrap(),
            },
        )
    }

    fn payment() -> impl Strategy<Value = Payment> {
        let parts = (vec(input(), 1..5), any::<u64>(), vec(any::<u8>(), 0..=64), 0..4, any::<u32>());
        parts.prop_filter_map("a repeated input", |(inputs, nonce, reference, kind, expiry)| {
            let outputs =
                inputs.iter().map(|&Input { owner, amount, .. }| Output { owner, amount }).collect();
            let draft = match kind {
                0 => Draft::mint(0, outputs),
                1 => Draft::redeem(inputs, Vec::new()),
                2 => Draft::transfer(inputs, outputs),
                _ => Draft { placement: Placement::Scatter, ..Draft::transfer(inputs, outputs) },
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
                8 => Write::Reserve {
                    key: payment.id(),
                    value: input.owner.0,
                    client: ClientId(time_us as u32),
                },
                _ => Write::AdvanceTime(Timestamp(time_us)),
            }
        })
    }

    #[test]
    fn an_entry_that_is_cut_short_is_stopped() {
        let entry =
            encode(&[Write::AdvanceTime(Timestamp(1 << 40)), Write::RaiseHorizon(Expiry(1 << 30))], 0);
        assert_decodable(&entry, 2);
        for length in 0..entry.len() {
            assert!(std::panic::catch_unwind(|| assert_decodable(&entry[..length], 2)).is_err());
        }
    }

    proptest! {
        #[test]
        fn writes_come_back_as_they_went_in(writes in vec(write(), 0..200)) {
            // Payments compare by their IDs alone, so this compares their bytes.
            let decoded = Vec::from_iter(decode(&encode(&writes, 0)));
            prop_assert_eq!(borsh::to_vec(&decoded).unwrap(), borsh::to_vec(&writes).unwrap());
        }
    }
}
