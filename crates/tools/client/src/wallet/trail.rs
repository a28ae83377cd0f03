//! What the feed has shown of one key. It does no I/O.
//!
//! The feed gives each shard's payments at that shard's own pace. A payment counts here only once every shard has been read
//! up to its timestamp. So the trail is always the key's state at one moment, and all copies of a wallet agree on its order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tollgate_payment::{CoinId, Input, InvalidPayment, Output, Payment, PaymentId, SignedPayment};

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
    /// For each reference, the first coin that others paid with it.
    first_coins: BTreeMap<String, CoinId>,
    /// The first prefix of each shard whose epoch has ended, until it is known that none of its lost payments can return.
    pub ended_shards: BTreeSet<u32>,
    /// The outputs of the wallet's own payments by their references, whichever copy made them. A restore may have lost some.
    sent: BTreeMap<String, BTreeMap<PaymentId, Vec<Output>>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Encoded(#[serde(with = "hex")] Vec<u8>);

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
        payment.inputs().for_each(|input| _ = self.unspent.remove(&input.coin));
        let made = || payment.coins().filter(|coin| coin.owner == keys.main());
        for Input { coin, owner, amount } in made() {
            self.unspent.insert(coin, (timestamp_us, Output { owner, amount }));
        }
        let Some(reference) = str::from_utf8(payment.reference()).ok().filter(|it| !it.is_empty()) else {
            return;
        };
        // Copies may know different invoices' keys, and must agree on the first coin. So only the main key decides it.
        if let Some(first) = made().next().filter(|_| payment.paid_to(keys.main()) > 0) {
            self.first_coins.entry(reference.into()).or_insert(first.coin);
        }
        if keys.made(payment) {
            self.sent.entry(reference.into()).or_default().insert(payment.id(), payment.outputs().collect());
        }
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

    /// The [anchor](super::once): `preferred` while it is unspent, and otherwise the oldest coin.
    pub fn anchor(&self, preferred: Option<CoinId>) -> Option<Input> {
        let coins = self.coins();
        coins.iter().find(|it| Some(it.coin) == preferred).or(coins.first()).copied()
    }

    pub fn first_coin(&self, reference: &str) -> Option<CoinId> {
        self.first_coins.get(reference).copied()
    }

    pub fn sent(&self, reference: &str) -> impl Iterator<Item = (&PaymentId, &Vec<Output>)> + use<'_> {
        self.sent.get(reference).into_iter().flatten()
    }
}
