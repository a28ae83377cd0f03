//! The four requests of an ordinary payment, read where they lie in their message.

use tollgate_coins::{CoinTag, Tagger};
use tollgate_payment::{Amount, Asset, CoinId, Input, Payment, PaymentId, PublicKey};
use tollgate_topology::Timestamp;

use super::{CLAIM, COMMIT, Fields, GRANT, HAS_CHECKSUM, RequestView, SETTLE};
use crate::step::ClaimStep;
use crate::{Grant, Ticket};

/// A payment's ID (32 bytes), a ticket (16), a coin (34) and its owner (32).
const CLAIM_NAMES_BYTES: usize = 114;

pub(crate) enum Ordinary<'a> {
    Claim(ClaimView<'a>),
    Commit(CommitView<'a>),
    Grant(Grant),
    Settle(CoinId),
}

#[derive(Clone, Copy)]
pub(crate) struct ClaimView<'a> {
    names: &'a [u8; CLAIM_NAMES_BYTES],
    amount: Amount,
    asset: Asset,
}

#[derive(Clone, Copy)]
pub(crate) struct CommitView<'a> {
    pub payment: Payment<&'a [u8]>,
    pub ticket: Ticket,
    pub after: Timestamp,
    claimed: &'a [[u8; 2]],
}

impl<'a> RequestView<'a> {
    /// `None` for any other request, and for one that is malformed.
    #[inline(always)]
    pub(crate) fn ordinary(&self) -> Option<Ordinary<'a>> {
        let mut body = self.body();
        Some(match self.header()[19] {
            CLAIM => {
                let names = body.0.split_off(..CLAIM_NAMES_BYTES)?.first_chunk()?;
                let amount = Amount::new(body.number()?)?;
                let asset =
                    if body.0.is_empty() { Asset::FOUNDING } else { Asset::from_bytes(body.take()?)? };
                Ordinary::Claim(ClaimView { names, amount, asset })
            }
            COMMIT => Ordinary::Commit(self.commit()?),
            GRANT => {
                let (payment, ticket) = body.attempt()?;
                Ordinary::Grant(Grant {
                    payment,
                    ticket,
                    coin: body.coin()?,
                    watermark: Timestamp(body.number()?),
                })
            }
            SETTLE => Ordinary::Settle(body.coin()?),
            _ => return None,
        })
    }

    /// `None` unless it is an ordinary Commit.
    #[inline(always)]
    pub(crate) fn commit(&self) -> Option<CommitView<'a>> {
        let mut body = (self.header()[19] == COMMIT).then(|| self.body())?;
        let checksum = if self.has(HAS_CHECKSUM) { Some(body.last_checksum()?) } else { None };
        let ((id, ticket), after) = (body.attempt()?, Timestamp(body.number()?));
        let claims = usize::from(u16::from_le_bytes(body.take()?));
        let (positions, submission) = body.0.split_at_checked(2 * claims)?;
        let payment = Payment::from_peer(id, submission)?.with_checksum(checksum);
        Some(CommitView { payment, ticket, after, claimed: positions.as_chunks().0 })
    }
}

impl Ordinary<'_> {
    /// The prefix of the ID whose shard it is for.
    #[inline(always)]
    pub fn prefix(&self) -> u32 {
        match self {
            Self::Claim(claim) => claim.coin().payment.prefix(),
            Self::Commit(commit) => commit.payment.id_in_place().prefix(),
            Self::Grant(Grant { payment, .. }) | Self::Settle(CoinId { payment, .. }) => payment.prefix(),
        }
    }
}

impl<'a> ClaimView<'a> {
    #[inline(always)]
    fn field<const N: usize>(self, offset: usize) -> &'a [u8; N] {
        self.names[offset..].first_chunk().expect("it is among the names")
    }

    #[inline(always)]
    pub fn payment(self) -> PaymentId {
        PaymentId(*self.field(0))
    }

    #[inline(always)]
    pub fn ticket(self) -> Ticket {
        Fields(self.names).attempt().expect("it is among the names").1
    }

    #[inline(always)]
    pub fn coin(self) -> CoinId {
        CoinId { payment: PaymentId(*self.field(48)), index: u16::from_le_bytes(*self.field(80)) }
    }

    #[inline(always)]
    pub fn owner(self) -> (PublicKey, Asset) {
        (PublicKey(*self.field(82)), self.asset)
    }

    pub fn input(self) -> Input {
        Input { coin: self.coin(), owner: self.owner().0, amount: self.amount, asset: self.asset }
    }

    #[inline(always)]
    pub fn push_input(self, to: &mut Tagger) {
        to.push(self.field(48), u16::from_le_bytes(*self.field(80)), self.field(82), self.asset);
    }

    #[inline(always)]
    pub fn step(self, tag: CoinTag) -> ClaimStep {
        ClaimStep {
            payment: self.payment(),
            ticket: self.ticket(),
            coin: self.coin(),
            tag,
            amount: self.amount,
        }
    }
}

impl CommitView<'_> {
    /// The positions of the claimed inputs.
    #[inline(always)]
    pub fn claimed(&self) -> impl ExactSizeIterator<Item = u16> {
        self.claimed.iter().copied().map(u16::from_le_bytes)
    }
}
