//! What one payment means to one account, and the account's totals after it.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_feed::Accepted;
use tollgate_payment::{
    Amount, Asset, CoinId, Input, Payment, PaymentId, PaymentKind, PublicKey, REFUND_PREFIX,
};

use crate::{Account, NONCE_OF_THE_REST, Terms};

/// A payout to thousands would otherwise be stored thousands of times.
const MAX_COUNTERPARTIES: usize = 4;
const HAS_MORE: u8 = 0x80;
const IS_PART: u8 = 0x40;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Posting {
    pub owner: PublicKey,
    pub id: PaymentId,
    pub timestamp_us: u64,
    class: Class,
    pub reference: Vec<u8>,
    inputs: Vec<(CoinId, Amount)>,
    outputs: Vec<(u16, Amount)>,
    /// The first few payers if the owner gained, and otherwise the first few payees.
    pub counterparties: Vec<PublicKey>,
}

/// It is one byte for a payment of version 1, as in the tables' earlier formats.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Class {
    kind: u8,
    /// The payment has a key, and the nonce of a payout of several parts.
    is_part: bool,
    more: More,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct More {
    asset: Asset,
    is_exchange: bool,
    key: Option<([u8; 16], Terms)>,
}

/// A payment's place in time. A shard never gives a timestamp twice, so the ID's prefix tells the rest apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub timestamp_us: u64,
    pub prefix: u32,
}

/// An account's sums since the index began.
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
    /// One for each account that has an input or an output.
    pub fn all_of(accepted: &Accepted) -> Vec<Self> {
        let payment = Payment::of_valid_bytes(accepted.signed.clone());
        let mut accounts = Vec::from_iter(payment.inputs().chain(payment.coins()).map(|it| Account::of(&it)));
        let (payers, payees) = accounts.split_at(payment.input_count().into());
        let (keyed, payers, payees) = (payers.first().copied(), first_few(payers), first_few(payees));
        accounts.sort_unstable();
        accounts.dedup();
        let mut postings = Vec::from_iter(accounts.iter().map(|&account| {
            Self {
                owner: account.owner,
                id: accepted.id,
                timestamp_us: accepted.timestamp,
                class: Class {
                    kind: payment.kind() as u8,
                    is_part: keyed == Some(account)
                        && payment.key().is_some()
                        && payment.nonce() > NONCE_OF_THE_REST,
                    more: More {
                        asset: account.asset,
                        is_exchange: false,
                        key: payment
                            .key()
                            .filter(|_| keyed == Some(account) && payment.kind() != PaymentKind::Seize)
                            .map(|it| (it.to_bytes(), Terms::of(&payment))),
                    },
                },
                reference: payment.reference().into(),
                inputs: Vec::new(),
                outputs: Vec::new(),
                counterparties: Vec::new(),
            }
        }));
        let of = |coin: &Input| accounts.binary_search(&Account::of(coin)).expect("every account is listed");
        payment.inputs().for_each(|it| postings[of(&it)].inputs.push((it.coin, it.amount)));
        payment.coins().for_each(|it| postings[of(&it)].outputs.push((it.coin.index, it.amount)));
        for of_owner in postings.chunk_by_mut(|a, b| a.owner == b.owner) {
            let assets_paid = of_owner.iter().filter(|it| !it.inputs.is_empty()).count();
            for posting in of_owner {
                posting.class.more.is_exchange = assets_paid > usize::from(!posting.inputs.is_empty());
                let others = if posting.received() > 0 { &payers } else { &payees };
                let others = others.get(&posting.account().asset).into_iter().flatten().copied();
                posting.counterparties =
                    others.filter(|it| *it != posting.owner).take(MAX_COUNTERPARTIES).collect();
            }
        }
        postings
    }

    /// Those of them that a transfer must know of, however old they are.
    pub fn keys_and_refunds_of(accepted: &Accepted) -> Vec<Self> {
        let payment = Payment::of_valid_bytes(accepted.signed.clone());
        let reference = payment.reference();
        let may_be_a_key = reference.len() == 2 * size_of::<PublicKey>();
        if payment.key().is_none() && !reference.starts_with(REFUND_PREFIX.as_bytes()) && !may_be_a_key {
            return Vec::new();
        }
        Self::all_of(accepted).into_iter().filter(|it| it.key().is_some() || it.bears_on_refunds()).collect()
    }

    pub(crate) fn bears_on_refunds(&self) -> bool {
        (self.reference.starts_with(REFUND_PREFIX.as_bytes()) && self.sent() > 0) || self.is_move()
    }

    /// What an invoice's key sees of a [receipt](Payment::is_receipt_of): one whole coin leaves, with the key as the reference.
    pub(crate) fn is_move(&self) -> bool {
        self.inputs.len() == 1
            && self.outputs.is_empty()
            && self.reference == self.owner.to_string().as_bytes()
    }

    pub fn account(&self) -> Account {
        Account { owner: self.owner, asset: self.class.more.asset }
    }

    pub fn kind(&self) -> PaymentKind {
        PaymentKind::ALL[usize::from(self.class.kind)]
    }

    /// Whether the payment also spends coins that the owner has in another asset.
    pub fn is_exchange(&self) -> bool {
        self.class.more.is_exchange
    }

    /// A payment's key belongs to the owner of its first input, who has signed it. So a seizure's is nobody's.
    pub(crate) fn key(&self) -> Option<([u8; 16], Terms)> {
        self.class.more.key
    }

    pub(crate) fn is_part(&self) -> bool {
        self.class.is_part
    }

    pub fn position(&self) -> Position {
        Position { timestamp_us: self.timestamp_us, prefix: self.id.prefix() }
    }

    /// The owner's coins that the payment spent.
    pub fn spent(&self) -> impl Iterator<Item = Input> {
        self.inputs
            .iter()
            .map(|&(coin, amount)| Input::new(coin, self.owner, amount).of(self.class.more.asset))
    }

    /// The owner's coins that the payment made.
    pub fn made(&self) -> impl Iterator<Item = Input> {
        self.outputs.iter().map(|&(index, amount)| {
            Input::new(self.id.coin(index), self.owner, amount).of(self.class.more.asset)
        })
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

    /// No position lies between that one and this.
    pub fn previous(self) -> Self {
        match self.prefix.checked_sub(1) {
            Some(prefix) => Self { prefix, ..self },
            None => Self::end_of(self.timestamp_us.saturating_sub(1)),
        }
    }

    /// The key of this position among those that begin with `head`.
    pub(crate) fn key(self, head: &[u8]) -> Vec<u8> {
        [head, &self.timestamp_us.to_be_bytes(), &self.prefix.to_be_bytes()].concat()
    }
}

impl BorshSerialize for Class {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let byte = self.kind | if self.is_part { IS_PART } else { 0 };
        match self.more == More::default() {
            true => byte.serialize(writer),
            false => (byte | HAS_MORE, self.more).serialize(writer),
        }
    }
}

impl BorshDeserialize for Class {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let byte = u8::deserialize_reader(reader)?;
        let more = if byte & HAS_MORE == 0 { More::default() } else { More::deserialize_reader(reader)? };
        Ok(Self { kind: byte & !(HAS_MORE | IS_PART), is_part: byte & IS_PART != 0, more })
    }
}

fn sum<T>(coins: &[(T, Amount)]) -> u64 {
    coins.iter().map(|(_, amount)| amount.get()).sum()
}

/// The first owners in each asset. It has one more than is kept, since one of them may be the posting's own.
fn first_few(accounts: &[Account]) -> BTreeMap<Asset, Vec<PublicKey>> {
    let mut of_asset = BTreeMap::<_, Vec<_>>::new();
    for Account { owner, asset } in accounts {
        let few = of_asset.entry(*asset).or_default();
        if few.len() <= MAX_COUNTERPARTIES && !few.contains(owner) {
            few.push(*owner);
        }
    }
    of_asset
}
