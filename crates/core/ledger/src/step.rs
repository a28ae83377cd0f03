//! A write in the form that a shard's rules read: with its coins' tags, and owning nothing.

use std::ops::Deref;

use tollgate_coins::CoinTag;
use tollgate_payment::{Amount, CoinId, Input, InputRecord, Payment, PaymentId};
use tollgate_topology::{IdRange, Timestamp};

use crate::{Ticket, Write};

/// See [`Write`] for what each one does.
#[derive(Clone, Copy)]
pub(crate) enum Step<'a> {
    Claim(&'a ClaimStep),
    Commit(&'a CommitStep<'a>),
    Settle(CoinTag),
    Release(CoinTag, Ticket),
    /// Any write that takes no coin. In a log it is never a Settle or a Release.
    Plain(&'a Write),
}

/// The tag stands in for the coin's owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ClaimStep {
    pub payment: PaymentId,
    pub ticket: Ticket,
    pub coin: CoinId,
    pub tag: CoinTag,
    pub amount: Amount,
}

#[derive(Clone, Copy)]
pub(crate) struct CommitStep<'a> {
    pub payment: Payment<&'a [u8]>,
    pub ticket: Ticket,
    pub claimed: &'a [u16],
    pub after: Timestamp,
    /// The tags of the inputs in the shard's range, in order. They hold until the range changes.
    pub inputs: &'a [CoinTag],
    /// The tags of the outputs. Judging needs none.
    pub outputs: &'a [CoinTag],
}

impl Step<'_> {
    /// Shows `read` the write as it must be judged. `tags` are those of its inputs here.
    #[inline]
    pub fn with<T>(write: &Write, tags: &[CoinTag], read: impl FnOnce(Step) -> T) -> T {
        match *write {
            Write::Claim { payment, ticket, input: Input { coin, amount, .. } } => {
                read(Step::Claim(&ClaimStep { payment, ticket, coin, tag: tags[0], amount }))
            }
            Write::Commit { ref payment, ticket, ref claimed, after } => {
                let payment = payment.borrowed();
                read(Step::Commit(&CommitStep {
                    payment,
                    ticket,
                    claimed,
                    after,
                    inputs: tags,
                    outputs: &[],
                }))
            }
            _ => read(Step::Plain(write)),
        }
    }

    /// The prefix of the ID whose shard this is for. The leader's own writes have none.
    #[inline]
    pub fn prefix(self) -> Option<u32> {
        match self {
            Self::Claim(&ClaimStep { tag, .. }) | Self::Settle(tag) | Self::Release(tag, _) => {
                Some(tag.prefix())
            }
            Self::Commit(commit) => Some(commit.payment.id_in_place().prefix()),
            Self::Plain(write) => write.address().map(|id| id.prefix()),
        }
    }
}

impl CommitStep<'_> {
    pub fn to_write(self) -> Write {
        let payment = Payment::of_parts(self.payment.id(), self.payment.submission().to_vec().into());
        let payment = payment.with_checksum(Some(self.payment.compute_checksum()));
        Write::Commit { payment, ticket: self.ticket, claimed: self.claimed.into(), after: self.after }
    }
}

/// The inputs that a Commit would take from a shard with this range.
#[inline]
pub(crate) fn inputs_in(
    payment: &Payment<impl Deref<Target = [u8]>>,
    range: IdRange,
) -> impl Iterator<Item = InputRecord<'_>> {
    payment.inputs_in_place().filter(move |input| range.contains_prefix(input.prefix()))
}
