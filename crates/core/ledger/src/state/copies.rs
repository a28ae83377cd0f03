//! Copies of the payments that have spent coins outside their homes, and are not yet known to be archived.
//!
//! Settling deletes a coin. If the home then lost the payment, that money would be gone. So a shard deletes a coin for an
//! unarchived payment only together with taking a copy, which a home that replays collects and accepts again. The home
//! keeps a copy too, since a resolver has only the payment's ID, and the spool may be on disk.
//!
//! Invariants:
//! 1. A copy goes only once its payment is archived or given up.
//! 2. After a home has collected in an era, no coin is deleted on the word of that home from an earlier era.

use std::collections::BTreeMap;
use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_multiraft::disk::History;
use tollgate_payment::{CoinId, Payment, PaymentId};
use tollgate_topology::{IdRange, Timestamp};

use super::ShardState;
use crate::{ShardReply, Write};

/// A page of copies ends once it has this much.
const PAGE_BYTES: usize = 1 << 20;

#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PaymentCopy {
    pub payment: Payment,
    pub timestamp: Timestamp,
    /// The era in which its home said that it was accepted.
    pub era: u64,
}

impl PaymentCopy {
    pub fn size_bytes(&self) -> usize {
        128 + self.payment.submission().len()
    }
}

/// Some of the copies that one shard has of a home's payments, in the order of their IDs.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CopyPage {
    pub copies: Vec<PaymentCopy>,
    /// The last prefix of that shard's range, unless it has more copies.
    pub done_through: Option<u32>,
}

#[derive(Clone, Default)]
pub(super) struct Copies {
    by_id: BTreeMap<PaymentId, PaymentCopy>,
    size_bytes: usize,
    /// The last era in which each home has collected. Only an accepted loss adds one.
    pub collected: BTreeMap<IdRange, u64>,
}

impl Copies {
    pub fn insert(&mut self, copy: PaymentCopy) {
        self.remove(&copy.payment.id());
        self.size_bytes += copy.size_bytes();
        self.by_id.insert(copy.payment.id(), copy);
    }

    pub fn remove(&mut self, payment: &PaymentId) {
        self.size_bytes -= self.by_id.remove(payment).map_or(0, |it| it.size_bytes());
    }

    pub fn remove_if(&mut self, home: IdRange, is_done: impl Fn(&PaymentCopy) -> bool) {
        let removed = self.by_id.extract_if(ids(home, None), |_, copy| is_done(copy));
        self.size_bytes -= removed.map(|(_, copy)| copy.size_bytes()).sum::<usize>();
    }

    pub fn of(&self, home: IdRange, after: Option<PaymentId>) -> impl Iterator<Item = &PaymentCopy> {
        self.by_id.range(ids(home, after)).map(|(_, copy)| copy)
    }
}

fn ids(range: IdRange, after: Option<PaymentId>) -> (Bound<PaymentId>, Bound<PaymentId>) {
    let [mut first, mut last] = [0, u8::MAX].map(|byte| PaymentId([byte; 32]));
    first.0[..4].copy_from_slice(&range.first.to_be_bytes());
    last.0[..4].copy_from_slice(&range.last.to_be_bytes());
    (after.map_or(Bound::Included(first), Bound::Excluded), Bound::Included(last))
}

impl<H> ShardState<H> {
    pub fn copy_bytes(&self) -> usize {
        self.copies.size_bytes
    }

    pub(crate) fn note_era(&mut self, era: u64) {
        self.totals.era = era;
    }

    pub(crate) fn era(&self) -> u64 {
        self.totals.era
    }

    /// Every payment of the range up to this timestamp is archived.
    pub(crate) fn archived_until(&self) -> Timestamp {
        self.totals.archived_until
    }
}

impl<H: History> ShardState<H> {
    pub(super) fn keep_own_copy(&mut self, payment: &Payment, timestamp: Timestamp) {
        if payment.inputs().any(|input| !self.range.contains(&input.coin.payment)) {
            self.copies.insert(PaymentCopy { payment: payment.clone(), timestamp, era: self.totals.era });
        }
    }

    /// Adds the copy to a reply on which claims will be settled.
    pub(crate) fn with_copy(&self, write: &Write, reply: ShardReply) -> ShardReply {
        let payment = match (write, &reply) {
            (Write::Claim { payment, .. } | Write::Abort { payment, .. }, ShardReply::Accepted) => *payment,
            (Write::Commit { payment, .. }, ShardReply::Accepted) => payment.id(),
            _ => return reply,
        };
        let with_era = |copy: &PaymentCopy| PaymentCopy { era: self.totals.era, ..copy.clone() };
        self.copies.by_id.get(&payment).map_or(reply, |it| ShardReply::Unarchived(Box::new(with_era(it))))
    }

    /// The coins that the copy would settle here. A home that has collected since may have given the payment up.
    pub(crate) fn coins_settled_by(&self, copy: &PaymentCopy) -> Vec<CoinId> {
        let id = copy.payment.id();
        if self.copies.collected.iter().any(|(home, &era)| home.contains(&id) && era > copy.era) {
            return Vec::new();
        }
        let coins = self.inputs_here(&copy.payment).map(|(_, input)| input.coin);
        coins.filter(|coin| self.holder(coin) == Some(id)).collect()
    }

    pub(super) fn settle_with_copy(&mut self, copy: &PaymentCopy) {
        let coins = self.coins_settled_by(copy);
        if !coins.is_empty() {
            self.copies.insert(copy.clone());
        }
        coins.iter().for_each(|coin| self.settle(coin));
    }

    pub(super) fn collect(&mut self, home: IdRange, era: u64, after: Option<PaymentId>) -> ShardReply {
        let last = self.copies.collected.entry(home).or_default();
        *last = era.max(*last);
        let (mut rest, mut copies, mut bytes) = (self.copies.of(home, after).peekable(), Vec::new(), 0);
        while let Some(copy) = rest.next_if(|_| bytes < PAGE_BYTES) {
            bytes += copy.size_bytes();
            copies.push(copy.clone());
        }
        let done_through = rest.peek().is_none().then_some(self.range.last);
        ShardReply::Copies(Box::new(CopyPage { copies, done_through }))
    }

    pub(crate) fn has_copies_until(&self, home: IdRange, until: Timestamp) -> bool {
        self.copies.of(home, None).any(|it| it.timestamp <= until)
    }

    /// Accepts a lost payment again, with its old timestamp. Its coins on other shards are settled, claimed or yet to be
    /// replayed, unless this shard has resumed without it before. The era and the watermark each rule that out.
    pub(super) fn restore(&mut self, PaymentCopy { payment, timestamp, era }: &PaymentCopy) {
        let Some(progress) = self.totals.replay.filter(|it| !it.has_resumed) else { return };
        let id = payment.id();
        let is_lost = self.range.contains(&id) && !self.is_too_old(&id) && self.record(&id).is_none();
        let is_given_up = *era < progress.lost_era || *timestamp <= self.watermark();
        // If an input's parent is lost, that parent's own inputs are free again, and this payment would create money.
        let inputs = Vec::from_iter(self.inputs_here(payment).map(|(_, input)| input));
        if is_lost && !is_given_up && inputs.iter().all(|input| self.has(input)) {
            inputs.iter().for_each(|input| self.spend(input));
            self.create_outputs(payment, &self.output_tags(payment));
            self.totals.time.raise_watermark(*timestamp);
            self.record_accepted(payment, *timestamp);
            self.keep_own_copy(payment, *timestamp);
        }
    }
}
