//! What one payment means to one owner, and the owner's totals after it.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_feed::Accepted;
use tollgate_payment::{Amount, CoinId, Input, Payment, PaymentId, PaymentKind, PublicKey};

/// A payout to thousands would otherwise be stored thousands of times.
const MAX_COUNTERPARTIES: usize = 4;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Posting {
    pub owner: PublicKey,
    pub id: PaymentId,
    pub timestamp_us: u64,
    kind: u8,
    pub reference: Vec<u8>,
    inputs: Vec<(CoinId, Amount)>,
    outputs: Vec<(u16, Amount)>,
    /// The first few payers if the owner gained, and otherwise the first few payees.
    pub counterparties: Vec<PublicKey>,
}

/// A payment's place in time. A shard never gives a timestamp twice, so the ID's prefix tells the rest apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub timestamp_us: u64,
    pub prefix: u32,
}

/// An owner's sums since the index began.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    pub balance: u128,
    pub coins: u64,
    pub received: u128,
    pub sent: u128,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    pub posting: Posting,
    pub after: Totals,
}

impl Posting {
    /// One for each owner of an input or an output.
    pub fn all_of(accepted: &Accepted) -> Vec<Self> {
        let payment = Payment::of_valid_bytes(accepted.signed.clone());
        let mut owners = Vec::from_iter(payment.inputs().map(|it| it.owner));
        owners.extend(payment.outputs().map(|it| it.owner));
        let (payers, payees) = owners.split_at(payment.input_count().into());
        let (payers, payees) = (first_few(payers), first_few(payees));
        owners.sort_unstable();
        owners.dedup();
        let mut postings = Vec::from_iter(owners.iter().map(|&owner| Self {
            owner,
            id: accepted.id,
            timestamp_us: accepted.timestamp,
            kind: payment.kind() as u8,
            reference: payment.reference().into(),
            inputs: Vec::new(),
            outputs: Vec::new(),
            counterparties: Vec::new(),
        }));
        let of = |owner| owners.binary_search(&owner).expect("every owner is listed");
        payment.inputs().for_each(|it| postings[of(it.owner)].inputs.push((it.coin, it.amount)));
        payment.coins().for_each(|it| postings[of(it.owner)].outputs.push((it.coin.index, it.amount)));
        for posting in &mut postings {
            let others = if posting.received() > 0 { &payers } else { &payees };
            let others = others.iter().copied().filter(|it| *it != posting.owner);
            posting.counterparties = others.take(MAX_COUNTERPARTIES).collect();
        }
        postings
    }

    pub fn kind(&self) -> PaymentKind {
        [PaymentKind::Transfer, PaymentKind::Mint, PaymentKind::Redeem][usize::from(self.kind)]
    }

    pub fn position(&self) -> Position {
        Position { timestamp_us: self.timestamp_us, prefix: self.id.prefix() }
    }

    /// The owner's coins that the payment spent.
    pub fn spent(&self) -> impl Iterator<Item = Input> {
        self.inputs.iter().map(|&(coin, amount)| Input::new(coin, self.owner, amount))
    }

    /// The owner's coins that the payment made.
    pub fn made(&self) -> impl Iterator<Item = Input> {
        self.outputs.iter().map(|&(index, amount)| Input::new(self.id.coin(index), self.owner, amount))
    }

    /// The owner's own money that came back.
    pub fn change(&self) -> u64 {
        sum(&self.inputs).min(sum(&self.outputs))
    }

    pub fn received(&self) -> u64 {
        sum(&self.outputs) - self.change()
    }

    pub fn sent(&self) -> u64 {
        sum(&self.inputs) - self.change()
    }
}

impl Position {
    /// No payment with this timestamp is later.
    pub fn end_of(timestamp_us: u64) -> Self {
        Self { timestamp_us, prefix: u32::MAX }
    }

    /// The key of this position among those that begin with `head`.
    pub(crate) fn key(self, head: &[u8]) -> Vec<u8> {
        [head, &self.timestamp_us.to_be_bytes(), &self.prefix.to_be_bytes()].concat()
    }
}

/// What the keys of an owner's entries begin with.
pub(crate) fn entry_head(owner: &PublicKey) -> Vec<u8> {
    [&owner.0[..], &[1]].concat()
}

/// What the labels of an owner's entries with this reference begin with.
pub(crate) fn label_head(owner: &PublicKey, reference: &[u8]) -> Vec<u8> {
    [&owner.0[..], &[0, reference.len() as u8], reference].concat()
}

fn sum<T>(coins: &[(T, Amount)]) -> u64 {
    coins.iter().map(|(_, amount)| amount.get()).sum()
}

/// One more than is kept, since one of them may be the posting's own owner.
fn first_few(owners: &[PublicKey]) -> Vec<PublicKey> {
    let mut few = Vec::new();
    for owner in owners {
        if few.len() <= MAX_COUNTERPARTIES && !few.contains(owner) {
            few.push(*owner);
        }
    }
    few
}
