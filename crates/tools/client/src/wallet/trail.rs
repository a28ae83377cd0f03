//! What the feed has shown of one key. It does no I/O.
//!
//! The feed gives each shard's payments at that shard's own pace. A payment counts here only once every shard has been read
//! up to its timestamp. So the trail is always the key's state at one moment, and all copies of a wallet agree on its order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tollgate_payment::{CoinId, Input, InvalidPayment, Output, Payment, PaymentId, PublicKey, SignedPayment};

use super::keys::OwnKeys;
use crate::feed::{Accepted, FeedCursor};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Trail {
    #[serde(with = "hex")]
    cursor: Vec<u8>,
    /// The payments that the cursor has passed, and that do not count yet, by their timestamps.
    waiting: BTreeMap<u64, Vec<Encoded>>,
    /// Each with its parent's timestamp.
    unspent: BTreeMap<CoinId, (u64, Output)>,
    /// The ranks of those that are heirs.
    #[serde(default)]
    inherited: BTreeMap<CoinId, Rank>,
    /// For those that only receipts have made, the coin with which they began.
    #[serde(default)]
    origins: BTreeMap<CoinId, CoinId>,
    /// The epoch of the last complete search.
    pub complete_in: Option<u32>,
    /// This folder's accepted payments since then, oldest first. The feed may have shown some of them too.
    #[serde(default)]
    steps: Vec<Step>,
    /// The first prefix of each shard whose epoch has ended, until it is known that none of its lost payments can return.
    pub ended_shards: BTreeSet<u32>,
    /// The outputs of the wallet's own payments by their references, whichever copy made them. A restore may have lost some.
    sent: BTreeMap<String, BTreeMap<PaymentId, Vec<Output>>>,
}

/// A coin's parent's timestamp and its ID. But a payment's first output to the key, its *heir*, takes the lowest rank among
/// the key's inputs, if there are any.
type Rank = (u64, CoinId);

/// What a payment does to the ranks.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Step {
    spent: Vec<CoinId>,
    heir: Option<Input>,
}

impl Step {
    fn of(keys: &OwnKeys, payment: &Payment) -> Self {
        let spent = payment.inputs().map(|it| it.coin).collect();
        Self { spent, heir: payment.coins().find(|it| it.owner == keys.main()) }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Encoded(#[serde(with = "hex")] Vec<u8>);

/// A payment's first coin at the main key.
#[derive(Clone, Copy)]
pub(super) struct FirstCoin {
    pub coin: Input,
    timestamp_us: u64,
}

impl FirstCoin {
    pub fn of(main: PublicKey, payment: &Payment, timestamp_us: u64) -> Option<Self> {
        payment.coins().find(|it| it.owner == main).map(|coin| Self { coin, timestamp_us })
    }
}

impl Trail {
    pub fn cursor(&self) -> FeedCursor {
        // A wallet that has never searched has no cursor.
        FeedCursor::from_bytes(&self.cursor).unwrap_or_default()
    }

    /// Goes back to the ledger's beginning. The wallet's own payments are kept, since a lost one may be sent again.
    pub fn rewind(&mut self) {
        *self = Self { sent: std::mem::take(&mut self.sent), ..Self::default() };
    }

    /// Takes the payments that have brought the feed to `cursor`. Returns the inputs of those that have begun to count.
    pub fn advance(
        &mut self,
        keys: &OwnKeys,
        payments: Vec<Accepted>,
        cursor: &FeedCursor,
    ) -> Result<Vec<Input>, InvalidPayment> {
        for payment in payments {
            self.waiting.entry(payment.timestamp).or_default().push(Encoded(payment.signed.into()));
        }
        self.cursor = cursor.to_bytes();
        self.ended_shards.extend(cursor.places().filter(|it| it.is_ended).map(|it| it.shard()));
        let (complete_until, mut spent) = (cursor.complete_until(), Vec::new());
        while let Some(first) = self.waiting.first_entry().filter(|it| *it.key() <= complete_until) {
            let (timestamp_us, payments) = first.remove_entry();
            for Encoded(signed) in payments {
                let payment = SignedPayment::decode(signed.into())?.into_payment();
                self.count(keys, timestamp_us, &payment);
                spent.extend(payment.inputs());
            }
        }
        Ok(spent)
    }

    fn count(&mut self, keys: &OwnKeys, timestamp_us: u64, payment: &Payment) {
        let Step { spent, heir } = Step::of(keys, payment);
        let lowest = spent.iter().filter_map(|it| self.rank(*it)).min();
        self.inherited.extend(heir.map(|it| it.coin).zip(lowest));
        if keys.is_receipt(payment) {
            // A receipt pays each input to the output at the same place.
            for (input, output) in payment.inputs().zip(payment.coins()) {
                let origin = *self.origins.get(&input.coin).unwrap_or(&input.coin);
                self.origins.extend((input.amount == output.amount).then_some((output.coin, origin)));
            }
        }
        for coin in &spent {
            self.unspent.remove(coin);
            self.inherited.remove(coin);
            self.origins.remove(coin);
        }
        for Input { coin, owner, amount } in payment.coins().filter(|coin| coin.owner == keys.main()) {
            self.unspent.insert(coin, (timestamp_us, Output { owner, amount }));
        }
        self.note_if_sent(keys, payment);
    }

    pub fn note_if_sent(&mut self, keys: &OwnKeys, payment: &Payment) {
        let reference = str::from_utf8(payment.reference()).ok();
        if let Some(reference) = reference.filter(|it| !it.is_empty() && keys.made(payment)) {
            self.sent.entry(reference.into()).or_default().insert(payment.id(), payment.outputs().collect());
        }
    }

    /// Whether receipts have given the coin a new ID, and nothing else has spent it.
    pub fn is_only_moved(&self, coin: CoinId) -> bool {
        self.origins.values().any(|it| *it == coin)
    }

    fn rank(&self, coin: CoinId) -> Option<Rank> {
        self.inherited.get(&coin).copied().or_else(|| Some((self.unspent.get(&coin)?.0, coin)))
    }

    /// Notes an accepted payment of this folder's, without waiting for the feed.
    pub fn note_own(&mut self, keys: &OwnKeys, payment: &Payment) {
        if self.complete_in.is_some() {
            self.steps.push(Step::of(keys, payment));
            self.note_if_sent(keys, payment);
        }
    }

    /// Notes that a search has reached the present.
    pub fn note_complete(&mut self) {
        (self.complete_in, self.steps) = (self.cursor().epoch(), Vec::new());
    }

    /// The timestamp that every shard must reach, for all that has been read to count.
    pub fn waits_for(&self) -> Option<u64> {
        self.waiting.keys().next_back().copied()
    }

    /// The unspent coins, oldest first.
    pub fn coins(&self) -> Vec<Input> {
        let mut coins = Vec::from_iter(&self.unspent);
        coins.sort_by_key(|(coin, (timestamp_us, _))| (*timestamp_us, **coin));
        coins
            .into_iter()
            .map(|(&coin, &(_, Output { owner, amount }))| Input { coin, owner, amount })
            .collect()
    }

    /// The [anchor](super::once) of requests and receipts: the coin of the lowest rank, after this folder's own payments.
    pub fn head(&self) -> Option<Input> {
        let ranked = self.coins().into_iter().filter_map(|it| Some((it.coin, (self.rank(it.coin)?, it))));
        let mut ranked = BTreeMap::from_iter(ranked);
        for Step { spent, heir } in &self.steps {
            let lowest = spent.iter().filter_map(|it| Some(ranked.remove(it)?.0)).min();
            ranked.extend(heir.zip(lowest).map(|(heir, rank)| (heir.coin, (rank, heir))));
        }
        ranked.into_values().min_by_key(|(rank, _)| *rank).map(|(_, coin)| coin)
    }

    /// The anchor of a payment's refunds: its first coin, unless that is known to be spent, and then the oldest that is not.
    pub fn refund_anchor(&self, first: Option<FirstCoin>) -> Option<Input> {
        let spent = BTreeSet::from_iter(self.steps.iter().flat_map(|it| &it.spent));
        let counts_until = self.cursor().complete_until();
        let first =
            first.filter(|it| it.timestamp_us > counts_until || self.unspent.contains_key(&it.coin.coin));
        first.map(|it| it.coin).into_iter().chain(self.coins()).find(|it| !spent.contains(&it.coin))
    }

    pub fn sent(&self, reference: &str) -> impl Iterator<Item = (&PaymentId, &Vec<Output>)> + use<'_> {
        self.sent.get(reference).into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Draft, SecretKey};

    use super::*;

    #[test]
    fn copies_agree_on_the_head_in_whichever_order_the_payments_of_one_timestamp_come() {
        let owner = SecretKey::from_seed(&[1; 32]).public();
        let sale = |nonce| Draft::mint(nonce, vec![Output { owner, amount: Amount::new(5).unwrap() }]);
        let [first, second] = [[1, 2], [2, 1]].map(|order| {
            let mut trail = Trail::default();
            for nonce in order {
                trail.count(
                    &OwnKeys::new(owner, []),
                    7,
                    &Draft { reference: "a".into(), ..sale(nonce) }.seal().unwrap(),
                );
            }
            trail.head().unwrap()
        });
        assert_eq!(first, second);
    }
}
