//! What a caller asks of a lane, and what the lane answers.
//!
//! A payout has a part for each 1,000 payees, with a key of its own, and is judged as a whole:
//! - Every part's nonce is a hash of the whole list, and no later part gets a body until the first is paid. A restore may
//!   lose that one and keep others, so any paid part keeps the key from another list.
//! - Parts get bodies in order, and only while the balance covers all that are unpaid.
//! - A body may still fail while a later one is accepted. Such a **gap** is filled first, and needs only its own amount.
//!
//! It is refused only when it has neither a gap nor a live body. So the payees that have their money are then the first ones.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use sha2::{Digest, Sha256};
use tollgate_index_store::{Account, Terms};
use tollgate_payment::{Amount, Output, Payment, PaymentId, PublicKey, TransferKey};

use crate::present::Moment;

pub(crate) const PART_PAYEES: usize = 1_000;
pub(crate) const MOST_PARTS: usize = 100;

/// A transfer, a refund or a payout.
pub(crate) struct Order {
    pub account: Account,
    pub key: String,
    pub nonce: u64,
    pub reference: Vec<u8>,
    /// They add up to less than 2^63, and none is the owner. An order without any only asks which payment has its key.
    pub payees: Arc<[Output]>,
    /// One for each part. The orders of one call share them, since a payout is asked about many times.
    pub terms: Arc<[OnceLock<Terms>]>,
    pub refund: Option<Refund>,
    /// It gets no new body from a database that has not reached this.
    pub needed: Moment,
    /// The ledger's time when its epoch began.
    pub opened_us: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Refund {
    pub id: PaymentId,
    /// What the sale paid the owner, less what its wallet has refunded of that, once that is counted.
    pub sale: u64,
    pub counts_wallet: bool,
    /// The payee gets all that is left, whatever its amount says.
    pub is_rest: bool,
}

#[derive(Debug, Clone)]
pub(crate) struct Verdict {
    /// In order. They may end after an unpaid one.
    pub parts: Vec<Part>,
    /// Why the first unpaid part has no body, if there is one.
    pub obstacle: Obstacle,
}

#[derive(Debug, Clone)]
pub(crate) enum Part {
    Paid(PaymentId),
    New(Payment),
    /// Its key has had this body before, and it may have been accepted.
    Repeat(Payment),
    /// Its key has neither a payment nor a live body.
    Unpaid,
}

#[derive(Debug, Clone)]
pub(crate) enum Obstacle {
    /// The coins are too many for one payment, so these must gather them first.
    Merge(Vec<Payment>),
    Wait(&'static str),
    /// It would begin a payout or be refused, by a balance that may lack earlier payments.
    NeedsPresent,
    /// The owner is an invoice's key, and the wallet with this main key may have refunded the sale without moving its coin.
    /// That key may be in another database.
    NeedsWallet(PublicKey),
    /// No part has a live body.
    Short {
        balance: u128,
    },
    KeyReused,
    /// The order has no payees.
    Unused,
    /// The owner is an invoice's key, whose wallet has moved the sale's coin and now makes its refunds. None is under way,
    /// and the key's earlier ones leave the amount.
    Moved,
    ExceedsSale {
        left: u64,
    },
}

/// The numbers of a part's payees, among so many.
pub(crate) fn payees_in(part: usize, payees: usize) -> Range<usize> {
    payees.min(part * PART_PAYEES)..payees.min((part + 1) * PART_PAYEES)
}

impl Order {
    pub(super) fn parts(&self) -> usize {
        self.payees.len().div_ceil(PART_PAYEES).max(1)
    }

    /// The key in that part's body.
    pub(super) fn key_of(&self, part: usize) -> TransferKey {
        let hash = Sha256::new_with_prefix("tollgate/transfer/v1")
            .chain_update(((part * PART_PAYEES) as u32).to_be_bytes())
            .chain_update(&self.key);
        let key = hash.finalize().first_chunk().copied();
        key.and_then(TransferKey::new).expect("nobody can find a hash of zeros")
    }

    pub(super) fn sum_of(&self, part: usize) -> u64 {
        self.payees[payees_in(part, self.payees.len())].iter().map(|it| it.amount.get()).sum()
    }

    /// A part's terms, if it comes to this amount.
    pub(super) fn terms_of(&self, part: usize, amount: u64) -> Terms {
        let terms = || Terms::new(self.nonce, &self.reference, self.payees_of(part, amount));
        if self.refund.is_some() { terms() } else { *self.terms[part].get_or_init(terms) }
    }

    /// A part's payees, if it comes to this amount.
    pub(super) fn payees_of(&self, part: usize, amount: u64) -> impl Iterator<Item = Output> {
        let rest = Amount::new(amount).filter(|_| self.refund.is_some_and(|it| it.is_rest));
        let payees = self.payees[payees_in(part, self.payees.len())].iter();
        payees.map(move |it| Output { amount: rest.unwrap_or(it.amount), ..*it })
    }
}

impl Part {
    pub fn is_unpaid(&self) -> bool {
        matches!(self, Self::Unpaid)
    }

    pub fn id(&self) -> Option<PaymentId> {
        if let Self::Paid(id) = self { Some(*id) } else { None }
    }
}

impl Verdict {
    pub(super) fn wait(why: &'static str) -> Self {
        Self { parts: vec![Part::Unpaid], obstacle: Obstacle::Wait(why) }
    }

    /// The number of the last part that is paid or has a body, if an earlier one has neither.
    pub fn end_of_gaps(&self) -> Option<usize> {
        let last = self.parts.iter().rposition(|it| !it.is_unpaid())?;
        self.parts[..last].iter().any(Part::is_unpaid).then_some(last)
    }

    pub(super) fn new_bodies(&self) -> impl Iterator<Item = &Payment> {
        let merges = if let Obstacle::Merge(merges) = &self.obstacle { &merges[..] } else { &[] };
        self.parts
            .iter()
            .filter_map(|it| if let Part::New(body) = it { Some(body) } else { None })
            .chain(merges)
    }

    /// Whether it is a refusal that is true only if the lane knows every live body.
    pub(super) fn denies_a_body(&self) -> bool {
        matches!(
            self.obstacle,
            Obstacle::Short { .. } | Obstacle::Unused | Obstacle::Moved | Obstacle::ExceedsSale { .. }
        ) && self.end_of_gaps().is_none()
    }
}
