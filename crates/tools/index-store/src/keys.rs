//! The keys of transfers that have paid. They come from the feed like the entries, and last for good.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use tollgate_payment::{Output, Payment, PaymentId, PublicKey, TransferKey};

use crate::sql::{Row, Transaction, Value, row};
use crate::{Position, Posting, Snapshot};

/// The nonce of a refund of all that is left, which thus has other terms than one of any amount. Other single payments have
/// zero, and the parts of a payout have a larger one.
pub const NONCE_OF_THE_REST: u64 = 1;

/// A hash of what a transfer is for, and not of the coins that pay it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms([u8; 16]);

/// The payment of a key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Paid {
    pub id: PaymentId,
    pub terms: Terms,
    pub sent: u64,
}

impl Terms {
    pub fn new(nonce: u64, reference: &[u8], payees: impl IntoIterator<Item = Output>) -> Self {
        let mut hash = Sha256::new_with_prefix(nonce.to_be_bytes());
        hash.update([reference.len() as u8]);
        hash.update(reference);
        for Output { owner, amount, asset } in payees {
            hash.update(owner.0);
            hash.update(amount.get().to_be_bytes());
            hash.update(asset.to_bytes());
        }
        Self(*hash.finalize().first_chunk().expect("a hash is longer"))
    }

    pub fn of(payment: &Payment) -> Self {
        let payer = payment.inputs().next().map(|it| it.owner);
        Self::new(
            payment.nonce(),
            payment.reference(),
            payment.outputs().filter(|it| Some(it.owner) != payer),
        )
    }

    pub fn to_bytes(self) -> [u8; 16] {
        self.0
    }
}

/// An owner who signs bodies of its own can use a key twice, so each payment has its own row.
fn row_of(posting: &Posting) -> Option<(Vec<u8>, Paid)> {
    let (key, terms) = posting.key()?;
    let paid = Paid { id: posting.id, terms, sent: posting.sent() };
    Some((posting.position().key(&[&posting.owner.0[..], &key].concat()), paid))
}

fn rows_of(postings: &[Posting]) -> Vec<Row> {
    postings.iter().filter_map(row_of).map(|(key, paid)| row![key, Value::encode(&paid)]).collect()
}

pub(crate) async fn add(transaction: &mut Transaction<'_>, postings: &[Posting]) -> Result<()> {
    note_payouts(transaction, postings).await?;
    transaction.insert("paid_keys", &rows_of(postings)).await
}

/// The table may have some of them.
pub(crate) async fn add_again(transaction: &mut Transaction<'_>, postings: &[Posting]) -> Result<()> {
    note_payouts(transaction, postings).await?;
    transaction.insert_missing("paid_keys", &rows_of(postings)).await
}

async fn note_payouts(transaction: &mut Transaction<'_>, postings: &[Posting]) -> Result<()> {
    // In order, so that two writers never wait for each other.
    let owners =
        BTreeSet::from_iter(postings.iter().filter(|it| it.is_part()).map(|it| row![&it.owner.0[..]]));
    transaction.insert_missing("payout_owners", &Vec::from_iter(owners)).await
}

pub(crate) async fn remove(transaction: &mut Transaction<'_>, postings: &[Posting]) -> Result<()> {
    let keys = Vec::from_iter(postings.iter().filter_map(row_of).map(|(key, _)| row![key]));
    transaction.delete("paid_keys", &keys).await.map(drop)
}

impl Snapshot<'_> {
    /// Those of the owners that may have paid a part of a payout.
    pub async fn payout_owners(&mut self, owners: &HashSet<PublicKey>) -> Result<HashSet<PublicKey>> {
        let owners = Vec::from_iter(owners.iter().map(|it| row![&it.0[..]]));
        let sql = "SELECT c1 FROM {given} WHERE EXISTS (SELECT 1 FROM payout_owners WHERE key = c1)";
        self.transaction.run_on(sql, &owners).await?.iter().map(|row| row[0].decode()).collect()
    }

    /// The first payment of each key that has one. The owners must be of this snapshot's partition.
    pub async fn paid(
        &mut self,
        keys: &[(PublicKey, TransferKey)],
    ) -> Result<HashMap<(PublicKey, TransferKey), Paid>> {
        let ranges = Vec::from_iter(keys.iter().zip(0u32..).map(|((owner, key), number)| {
            let head = [&owner.0[..], &key.to_bytes()].concat();
            row![number, Position::end_of(u64::MAX).key(&head), head]
        }));
        let sql = "SELECT c1, (SELECT paid FROM paid_keys WHERE key > c3 AND key <= c2 ORDER BY key LIMIT 1) FROM {given}";
        let found =
            self.transaction.run_on(sql, &ranges).await?.into_iter().filter(|it| it[1] != Value::Null);
        found.map(|row| Ok((keys[row[0].number() as usize], row[1].decode()?))).collect()
    }
}
