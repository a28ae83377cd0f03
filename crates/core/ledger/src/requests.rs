//! A batch of requests to one shard, as the bytes that travel.
//!
//! A validator encodes each request once. Those bytes are its own record for sending it again, and are copied into the message. The
//! requests of an ordinary payment have fixed layouts, and are read in place. All others are in borsh.

mod ordinary;

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Bytes, BytesMut};
use tollgate_coins::prefetch_at;
use tollgate_payment::{Checksum, CoinId, Payment, PaymentId};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{ClientId, Timestamp};

pub(crate) use self::ordinary::{CommitView, Ordinary};
use crate::{Grant, Op, Read, ShardRequest, Ticket, Waiting, Write};

/// A request begins with its length (4 bytes), call (8), client (4), limit on waiting (2), flags and kind.
const HEADER_BYTES: usize = 20;
const EMPTY_HANDED: u8 = 1;
const IS_SLOWED: u8 = 2;
const IS_OFFERED: u8 = 4;
/// Since format 27. The request is a Commit, and ends with its payment's checksum (4 bytes).
const HAS_CHECKSUM: u8 = 8;
/// Since format 27.
const IS_QUIET: u8 = 16;

/// A writer's memory has left the cache since its last use, so it is fetched this far ahead of the end.
const WRITE_AHEAD_BYTES: usize = 512;
/// A copier takes memory in blocks of at least this size.
const BLOCK_BYTES: usize = 64 << 10;

// The kinds up to `COMMIT_OFFER` go on with a payment's ID and a ticket.
const CLAIM: u8 = 0;
const COMMIT: u8 = 1;
const GRANT: u8 = 2;
const COMMIT_OFFER: u8 = 3;
const SETTLE: u8 = 4;
const STATUS: u8 = 5;
const OTHER: u8 = 6;

/// Cloning it is cheap. A malformed request ends the batch, as if the rest had been lost.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Requests(Bytes);

#[derive(Default)]
pub struct RequestWriter(Vec<u8>);

/// Makes batches of requests that were written elsewhere. They share a block of memory, which is reused once all have been dropped.
#[derive(Default)]
pub struct RequestCopier {
    block: BytesMut,
    block_bytes: usize,
}

/// One request, not yet decoded.
#[derive(Clone, Copy)]
pub struct RequestView<'a>(&'a [u8]);

/// The requests of a batch.
#[derive(Clone)]
pub struct RequestViews<'a>(&'a [u8]);

impl Requests {
    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn views(&self) -> RequestViews<'_> {
        RequestViews(&self.0)
    }

    /// Their payments share the batch's memory, so one that is kept for long must be [detached](Write::detached).
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = ShardRequest> {
        let mut views = self.views();
        std::iter::from_fn(
            #[inline(always)]
            move || self.decode(views.next()?),
        )
    }

    /// A batch of this one request, which shares the memory of the whole.
    #[inline]
    pub(crate) fn only(&self, view: RequestView) -> Self {
        Self(self.0.slice_ref(view.0))
    }

    /// The same batch, in memory of its own.
    pub(crate) fn detached(&self) -> Self {
        Self(Bytes::copy_from_slice(&self.0))
    }

    /// Whether both are the same piece of memory.
    #[inline]
    pub(crate) fn is(&self, other: &Self) -> bool {
        std::ptr::eq(&self.0[..], &other.0[..])
    }

    #[inline]
    pub(crate) fn prefetch(&self) {
        crate::prefetch(&self.0[..]);
    }

    /// The view must be of this batch.
    #[inline]
    pub(crate) fn offset_of(&self, view: RequestView) -> usize {
        view.0.as_ptr().addr() - self.0.as_ptr().addr()
    }

    /// `offset` must be where a request begins.
    #[inline]
    pub(crate) fn view_at(&self, offset: usize) -> RequestView<'_> {
        RequestViews(&self.0[offset..]).next().expect("a request was read there")
    }

    /// The view must be of this batch, whose memory a payment will share.
    #[inline(always)]
    pub fn decode(&self, view: RequestView) -> Option<ShardRequest> {
        view.decode_with(|payment| self.0.slice_ref(payment))
    }
}

impl From<Bytes> for Requests {
    #[inline]
    fn from(bytes: Bytes) -> Self {
        Self(bytes)
    }
}

impl FromIterator<ShardRequest> for Requests {
    fn from_iter<T: IntoIterator<Item = ShardRequest>>(requests: T) -> Self {
        let mut writer = RequestWriter::default();
        requests.into_iter().for_each(|it| writer.push(it.call, it.client, &it.waiting, &it.op));
        writer.finish()
    }
}

impl fmt::Debug for Requests {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl RequestCopier {
    #[inline]
    pub fn push(&mut self, RequestView(bytes): RequestView) {
        if self.block.capacity() < self.block.len() + bytes.len() {
            self.block.reserve(BLOCK_BYTES.max(bytes.len()));
            self.block_bytes = self.block.capacity();
        }
        self.block.extend_from_slice(bytes);
    }

    /// Of the requests since the last [`Self::take`].
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.block.len()
    }

    #[inline]
    pub fn take(&mut self) -> Requests {
        Requests(self.block.split().freeze())
    }

    /// Lets go of a block that a burst has made larger than this. Every request must have been taken.
    pub fn shrink_to(&mut self, bytes: usize) {
        if self.block_bytes > bytes {
            *self = Self::default();
        }
    }
}

impl RequestWriter {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// It is also the offset of the next request.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    /// `offset` must be where a request begins.
    #[inline]
    pub fn view_at(&self, offset: usize) -> RequestView<'_> {
        RequestViews(&self.0[offset..]).next().expect("a request was written there")
    }

    pub fn finish(self) -> Requests {
        Requests(self.0.into())
    }

    pub fn push(&mut self, call: u64, client: ClientId, waiting: &Waiting, op: &Op) {
        let start = self.0.len();
        self.put(&[0; HEADER_BYTES]);
        let kind =
            waiting.seniority.is_none().then(|| self.put_ordinary(op)).flatten().unwrap_or_else(|| {
                (waiting.seniority, op).serialize(&mut self.0).expect("a vector takes any bytes");
                OTHER
            });
        let checksum = match op {
            Op::Write(Write::Commit { payment, .. })
            | Op::Offer(Write::Commit { payment, .. })
            | Op::DryRun(Write::Commit { payment, .. }) => payment
                .checksum()
                .map(|it| if planted(Bug::LateChecksum) { payment.compute_checksum() } else { it }),
            _ => None,
        };
        checksum.inspect(|it| self.put(&it.0.to_le_bytes()));
        let length = u32::try_from(self.0.len() - start).expect("no payment is so large");
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        let header = &mut self.0[start..][..HEADER_BYTES];
        header[..4].copy_from_slice(&length.to_le_bytes());
        header[4..12].copy_from_slice(&call.to_le_bytes());
        header[12..16].copy_from_slice(&client.0.to_le_bytes());
        header[16..18].copy_from_slice(&waiting.limit_ms.to_le_bytes());
        header[18] = flag(waiting.empty_handed, EMPTY_HANDED)
            | flag(waiting.is_slowed, IS_SLOWED)
            | flag(waiting.is_quiet, IS_QUIET)
            | flag(checksum.is_some(), HAS_CHECKSUM)
            | flag(matches!(op, Op::Offer(_)), IS_OFFERED);
        header[19] = kind;
        prefetch_at(
            self.0.as_ptr().addr() + start + WRITE_AHEAD_BYTES,
            WRITE_AHEAD_BYTES.min(length as usize),
        );
    }

    /// Returns its kind, or writes nothing if it has no layout of its own.
    #[inline(always)]
    fn put_ordinary(&mut self, op: &Op) -> Option<u8> {
        Some(match op {
            Op::Write(Write::Claim { payment, ticket, input })
            | Op::Offer(Write::Claim { payment, ticket, input }) => {
                self.put_attempt(payment, ticket);
                self.put_coin(&input.coin);
                self.put(&input.owner.0);
                self.put(&input.amount.get().to_le_bytes());
                if !input.asset.is_founding() {
                    self.put(&input.asset.to_bytes());
                }
                CLAIM
            }
            Op::Write(Write::Commit { payment, ticket, claimed, after })
            | Op::Offer(Write::Commit { payment, ticket, claimed, after }) => {
                self.put_attempt(&payment.id(), ticket);
                self.put(&after.0.to_le_bytes());
                self.put(&(claimed.len() as u16).to_le_bytes());
                claimed.iter().for_each(|position| self.put(&position.to_le_bytes()));
                self.0.extend_from_slice(payment.submission());
                COMMIT
            }
            Op::Grant(Grant { payment, ticket, coin, watermark }) => {
                self.put_attempt(payment, ticket);
                self.put_coin(coin);
                self.put(&watermark.0.to_le_bytes());
                GRANT
            }
            Op::CommitOffer { payment, ticket, after } => {
                self.put_attempt(payment, ticket);
                self.put(&after.0.to_le_bytes());
                COMMIT_OFFER
            }
            Op::Write(Write::Settle { coin }) => {
                self.put_coin(coin);
                SETTLE
            }
            Op::Read(Read::Status(payment)) => {
                self.put(&payment.0);
                STATUS
            }
            _ => return None,
        })
    }

    #[inline(always)]
    fn put_attempt(&mut self, payment: &PaymentId, ticket: &Ticket) {
        self.put(&payment.0);
        self.put(&ticket.time_us.to_le_bytes());
        self.put(&ticket.validator.to_le_bytes());
    }

    #[inline(always)]
    fn put_coin(&mut self, coin: &CoinId) {
        self.put(&coin.payment.0);
        self.put(&coin.index.to_le_bytes());
    }

    #[inline(always)]
    fn put<const N: usize>(&mut self, bytes: &[u8; N]) {
        self.0.extend_from_slice(bytes);
    }
}

impl<'a> Iterator for RequestViews<'a> {
    type Item = RequestView<'a>;

    #[inline]
    fn next(&mut self) -> Option<RequestView<'a>> {
        let length = u32::from_le_bytes(*self.0.first_chunk()?);
        self.0.split_off(..length as usize).filter(|it| it.len() >= HEADER_BYTES).map(RequestView)
    }
}

impl<'a> RequestView<'a> {
    #[inline(always)]
    fn header(&self) -> &'a [u8; HEADER_BYTES] {
        self.0.first_chunk().expect("it has a header")
    }

    #[inline(always)]
    fn body(&self) -> Fields<'a> {
        Fields(&self.0[HEADER_BYTES..])
    }

    #[inline(always)]
    fn has(&self, flag: u8) -> bool {
        self.header()[18] & flag != 0
    }

    #[inline]
    pub fn call(&self) -> u64 {
        u64::from_le_bytes(*self.header()[4..].first_chunk().expect("it is in the header"))
    }

    #[inline]
    pub(crate) fn client(&self) -> ClientId {
        ClientId(u32::from_le_bytes(*self.header()[12..].first_chunk().expect("it is in the header")))
    }

    /// It lacks the seniority, which only a request in borsh can have.
    #[inline]
    pub(crate) fn waiting(&self) -> Waiting {
        let [.., low, high, _, _] = *self.header();
        Waiting {
            empty_handed: self.has(EMPTY_HANDED),
            seniority: None,
            is_slowed: self.has(IS_SLOWED),
            limit_ms: u16::from_le_bytes([low, high]),
            is_quiet: self.has(IS_QUIET),
        }
    }

    #[inline]
    pub(crate) fn is_offered(&self) -> bool {
        self.has(IS_OFFERED)
    }

    /// The payment and the ticket, if the request is an offered Commit or may complete one.
    #[inline]
    pub fn offer(&self) -> Option<(PaymentId, Ticket)> {
        let [.., flags, kind] = *self.header();
        let is_about_offer =
            matches!((kind, flags & IS_OFFERED), (GRANT | COMMIT_OFFER, _) | (COMMIT, IS_OFFERED));
        is_about_offer.then(|| self.body().attempt()).flatten()
    }

    /// False only if it is surely no step of an attempt at a payment that passes the test.
    #[inline]
    pub fn may_attempt(&self, test: impl FnOnce(&PaymentId) -> bool) -> bool {
        match self.header() {
            [.., ..=COMMIT_OFFER] => self.body().id().is_some_and(|id| test(&id)),
            [.., kind] => *kind == OTHER,
        }
    }

    #[inline]
    pub fn is_urgent(&self) -> bool {
        match self.header() {
            [.., OTHER] => self.decode().is_some_and(|request| request.op.is_urgent()),
            [.., kind] => *kind != SETTLE,
        }
    }

    /// A payment is copied.
    pub fn decode(&self) -> Option<ShardRequest> {
        self.decode_with(Bytes::copy_from_slice)
    }

    #[inline(always)]
    fn decode_with(&self, keep: impl FnOnce(&[u8]) -> Bytes) -> Option<ShardRequest> {
        let (mut waiting, mut body) = (self.waiting(), self.body());
        let as_op = |write| if self.is_offered() { Op::Offer(write) } else { Op::Write(write) };
        let op = match self.header()[19] {
            COMMIT_OFFER => {
                let (payment, ticket) = body.attempt()?;
                Op::CommitOffer { payment, ticket, after: Timestamp(body.number()?) }
            }
            STATUS => Op::Read(Read::Status(body.id()?)),
            OTHER => {
                let checksum = if self.has(HAS_CHECKSUM) { Some(body.last_checksum()?) } else { None };
                let op;
                (waiting.seniority, op) = decode_other(body.0, checksum)?;
                op
            }
            _ => match self.ordinary()? {
                Ordinary::Claim(it) => {
                    as_op(Write::Claim { payment: it.payment(), ticket: it.ticket(), input: it.input() })
                }
                Ordinary::Commit(it @ CommitView { payment, ticket, after, .. }) => {
                    let kept = Payment::of_parts(payment.id(), keep(payment.submission()));
                    let (payment, claimed) = (kept.with_checksum(payment.checksum()), it.claimed().collect());
                    as_op(Write::Commit { payment, ticket, claimed, after })
                }
                Ordinary::Grant(grant) => Op::Grant(grant),
                Ordinary::Settle(coin) => Op::Write(Write::Settle { coin }),
            },
        };
        Some(ShardRequest { call: self.call(), client: self.client(), waiting, op })
    }
}

#[cold]
fn decode_other(body: &[u8], checksum: Option<Checksum>) -> Option<(Option<Ticket>, Op)> {
    let (seniority, mut op) = borsh::from_slice(body).ok()?;
    if let Op::Write(write) | Op::Offer(write) | Op::DryRun(write) = &mut op
        && let Write::Commit { payment, .. } = write
    {
        *payment = payment.clone().with_checksum(checksum);
    }
    Some((seniority, op))
}

struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    #[inline(always)]
    fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.first_chunk().copied()
    }

    #[inline(always)]
    fn last_checksum(&mut self) -> Option<Checksum> {
        let checksum;
        (self.0, checksum) = self.0.split_last_chunk()?;
        Some(Checksum(u32::from_le_bytes(*checksum)))
    }

    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        self.take().map(u64::from_le_bytes)
    }

    #[inline(always)]
    fn id(&mut self) -> Option<PaymentId> {
        self.take().map(PaymentId)
    }

    #[inline(always)]
    fn coin(&mut self) -> Option<CoinId> {
        Some(self.id()?.coin(u16::from_le_bytes(self.take()?)))
    }

    #[inline(always)]
    fn attempt(&mut self) -> Option<(PaymentId, Ticket)> {
        Some((self.id()?, Ticket { time_us: self.number()?, validator: self.number()? }))
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Draft, Output, PublicKey};

    use super::*;

    fn examples() -> Vec<ShardRequest> {
        let output = Output::new(PublicKey([1; 32]), Amount::new(300).unwrap());
        let input = Draft::mint(0, vec![output; 2]).seal().unwrap().spend(1);
        let signed = Draft::repeatable_transfer(vec![input], vec![output])
            .seal()
            .unwrap()
            .with_signatures(&[[7; 64]])
            .unwrap();
        let (payment, coin, ticket, after) =
            (signed.id(), input.coin, Ticket { time_us: 5, validator: 6 }, Timestamp(8));
        let writes = [
            Write::Claim { payment, ticket, input },
            Write::Commit { payment: signed.into_payment(), ticket, claimed: vec![0, 258], after },
            Write::Settle { coin },
            Write::Release { coin, ticket },
        ];
        let ops = writes
            .into_iter()
            .flat_map(|write| [Op::Write, Op::Offer, Op::DryRun].map(|op| op(write.clone())));
        let ops = ops.chain([
            Op::Grant(Grant { payment, ticket, coin, watermark: after }),
            Op::CommitOffer { payment, ticket, after },
            Op::Read(Read::Status(payment)),
            Op::Read(Read::Coin(input)),
        ]);
        let slowed = Waiting { empty_handed: false, is_slowed: true, limit_ms: 300, ..Waiting::default() };
        let quiet = Waiting { is_quiet: true, ..Waiting::default() };
        let waitings = [Waiting::default(), slowed, quiet, Waiting { seniority: Some(ticket), ..slowed }];
        let request = |op: &Op, waiting| ShardRequest {
            call: u64::MAX - 1,
            client: ClientId(9),
            waiting,
            op: op.clone(),
        };
        ops.flat_map(|op| waitings.map(|waiting| request(&op, waiting))).collect()
    }

    #[test]
    fn requests_come_back_as_they_went_in() {
        let requests = Requests::from_iter(examples());
        // Payments compare by their IDs alone, so this compares their bytes.
        assert_eq!(
            borsh::to_vec(&Vec::from_iter(requests.iter())).unwrap(),
            borsh::to_vec(&examples()).unwrap()
        );
        for (view, request) in requests.views().zip(examples()) {
            assert_eq!((view.call(), view.is_urgent()), (request.call, request.op.is_urgent()));
        }
    }

    #[test]
    fn a_batch_that_is_cut_short_gives_only_whole_requests() {
        let (Requests(bytes), examples) = (Requests::from_iter(examples()), examples());
        for length in 0..bytes.len() {
            let requests = Vec::from_iter(Requests(bytes.slice(..length)).iter());
            assert!(requests.len() < examples.len() && examples.starts_with(&requests));
        }
    }
}
