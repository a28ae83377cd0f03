//! A log entry: the ledger time, and then a list of [steps](Step).
//!
//! Every byte goes to three disks and over two links, so an entry is packed. Its leader packs each write as it passes
//! screening, and keeps no other copy. All replicas then apply it in the same way, through a [`Batch`].

mod batch;
#[cfg(test)]
mod tests;

use borsh::BorshDeserialize;
use tollgate_coins::{CoinTag, prefetch_at};
use tollgate_payment::{Packer, PaymentId, Unpacker};
use tollgate_topology::Timestamp;

pub(crate) use self::batch::Batch;
use crate::step::{ClaimStep, Step};
use crate::{Ticket, Write};

const CLAIM: u8 = 0;
const COMMIT: u8 = 1;
const SETTLE: u8 = 2;
const RELEASE: u8 = 3;
const PLAIN: u8 = 4;
/// An entry has left the cache while it was replicated. It is fetched in pieces of this size, a piece ahead.
const FETCHED_BYTES: usize = 1024;

pub(crate) struct EntryWriter {
    to: Packer,
    last: Ticket,
}

impl EntryWriter {
    pub fn with_capacity(bytes: usize) -> Self {
        let mut to = Packer::with_capacity(bytes);
        to.verbatim(&Timestamp::ZERO.0.to_le_bytes());
        Self { to, last: Ticket::default() }
    }

    /// Starts to fetch the writer into the cache, and the room for its next bytes.
    pub fn prefetch(&self, bytes: usize) {
        prefetch_at(std::ptr::from_ref(self).addr(), size_of::<Self>());
        prefetch_at(self.to.written().as_ptr_range().end.addr(), bytes);
    }

    #[inline]
    pub fn push(&mut self, step: Step) {
        let Self { to, last } = self;
        match step {
            Step::Claim(claim) => {
                to.verbatim(&[CLAIM]);
                to.name(&claim.payment.0);
                claim.ticket.pack(to, last);
                to.name(&claim.coin.payment.0);
                to.number(claim.coin.index.into());
                to.verbatim(&claim.tag.mac());
                to.number(claim.amount.get());
            }
            Step::Commit(commit) => {
                to.verbatim(&[COMMIT]);
                commit.ticket.pack(to, last);
                to.number(shorten(commit.after.0, commit.ticket));
                to.number(commit.claimed.len() as u64);
                commit.claimed.iter().for_each(|&position| to.number(position.into()));
                to.payment(&commit.payment);
            }
            Step::Settle(tag) => {
                to.verbatim(&[SETTLE]);
                pack_tag(to, tag);
            }
            Step::Release(tag, ticket) => {
                to.verbatim(&[RELEASE]);
                pack_tag(to, tag);
                ticket.pack(to, last);
            }
            Step::Plain(write) => {
                let bytes = borsh::to_vec(write).expect("writing to memory cannot fail");
                to.verbatim(&[PLAIN]);
                to.number(bytes.len() as u64);
                to.verbatim(&bytes);
            }
        }
    }

    /// The entry advances the ledger time to `time` before its first step.
    pub fn finish(self, time: Timestamp) -> Vec<u8> {
        let mut entry = self.to.finish();
        *entry.first_chunk_mut().expect("room was left") = time.0.to_le_bytes();
        // The log's cache counts an entry by its length.
        entry.shrink_to_fit();
        entry
    }
}

pub(crate) struct EntryReader<'a> {
    /// Zero if the entry leaves the ledger time as it is.
    pub time: Timestamp,
    from: Unpacker<'a>,
    /// The address up to which the entry has been fetched.
    fetched: usize,
    last: Ticket,
}

impl<'a> EntryReader<'a> {
    /// The entry must have passed its checksum.
    #[inline]
    pub fn new(entry: &'a [u8]) -> Self {
        prefetch_at(entry.as_ptr().addr(), entry.len().min(FETCHED_BYTES));
        let (time, steps) = entry.split_first_chunk().expect("an entry begins with the time");
        Self {
            time: Timestamp(u64::from_le_bytes(*time)),
            from: Unpacker::new(steps),
            fetched: entry.as_ptr().addr() + FETCHED_BYTES,
            last: Ticket::default(),
        }
    }

    /// Replaces the batch's steps with the next ones. Returns false if there are none.
    pub fn fill(&mut self, batch: &mut Batch) -> bool {
        let Self { from, fetched, last, .. } = self;
        let has_steps = !from.rest().is_empty();
        batch.clear();
        while !from.rest().is_empty() && !batch.is_full() {
            let rest = from.rest().as_ptr_range();
            if *fetched < rest.end.addr().min(rest.start.addr() + FETCHED_BYTES) {
                *fetched = rest.start.addr().max(*fetched) + FETCHED_BYTES;
                prefetch_at(*fetched - FETCHED_BYTES, FETCHED_BYTES);
            }
            match *from.take() {
                [CLAIM] => {
                    let (payment, ticket, parent) = (from.name(), Ticket::unpack(from, last), from.name());
                    let (index, mac, amount) = (from.number() as u16, from.take(), from.amount());
                    let tag = CoinTag::of_mac(PaymentId(*parent).prefix(), *mac);
                    let (payment, coin) = (PaymentId(*payment), PaymentId(*parent).coin(index));
                    batch.push_claim(ClaimStep { payment, ticket, coin, tag, amount });
                }
                [COMMIT] => {
                    let ticket = Ticket::unpack(from, last);
                    let after = Timestamp(shorten(from.number(), ticket));
                    batch.push_commit(ticket, after, |claimed, submissions| {
                        (0..from.number()).for_each(|_| claimed.push(from.number() as u16));
                        PaymentId(*from.payment(submissions))
                    });
                }
                [SETTLE] => batch.push_settle(unpack_tag(from)),
                [RELEASE] => batch.push_release(unpack_tag(from), Ticket::unpack(from, last)),
                [PLAIN] => {
                    let bytes = from.number() as usize;
                    batch.push_plain(
                        Write::try_from_slice(from.verbatim(bytes)).expect("it was packed whole"),
                    );
                }
                [kind] => panic!("an entry holds a step of unknown kind {kind}"),
            }
        }
        has_steps
    }
}

#[inline]
fn pack_tag(to: &mut Packer, tag: CoinTag) {
    to.verbatim(&tag.prefix().to_le_bytes());
    to.verbatim(&tag.mac());
}

#[inline]
fn unpack_tag(from: &mut Unpacker) -> CoinTag {
    CoinTag::of_mac(u32::from_le_bytes(*from.take()), *from.take())
}

/// Makes a Commit's `after` small, so that it packs into few bytes. It is either zero or close to its ticket's time,
/// and XOR with that time shortens the second case. Zero and the time itself are left alone, so a second call always
/// restores the value.
#[inline]
fn shorten(after: u64, ticket: Ticket) -> u64 {
    if after == 0 || after == ticket.time_us { after } else { after ^ ticket.time_us }
}

/// A ticket is written as the bits in which it differs from the last: few, since requests come in batches.
impl Ticket {
    #[inline]
    fn pack(self, to: &mut Packer, last: &mut Self) {
        to.number(self.time_us ^ last.time_us);
        to.number(self.validator ^ last.validator);
        *last = self;
    }

    #[inline(always)]
    fn unpack(from: &mut Unpacker, last: &mut Self) -> Self {
        *last = Self { time_us: last.time_us ^ from.number(), validator: last.validator ^ from.number() };
        *last
    }
}
