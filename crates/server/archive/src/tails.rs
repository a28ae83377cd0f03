//! Tails: accepted payments that the streams may lack, kept for a restore. Salvage and the follower write them.
//!
//! They lie beside the streams, and never in them. So writers need not agree on where a file ends, or run in any order.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use tollgate_archive_rules::Accepted;
use tollgate_payment::LedgerId;
use tollgate_topology::IdRange;

use crate::{Error, Result, Store, frame};

/// Consecutive payments of one shard, with no split between them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tail {
    /// The shard's range when it accepted them.
    pub range: IdRange,
    /// The serial before the first.
    pub after: u64,
    pub payments: Vec<Accepted>,
    /// The retired witnesses' marks show that the range has no later payment.
    pub is_last: bool,
}

impl Tail {
    /// A writer ends a file once it has this many bytes of payments.
    pub const FILE_BYTES: usize = 16 << 20;
}

/// The tails of one epoch in one store, which need not hold an archive.
#[derive(Clone)]
pub struct Tails {
    store: Store,
    ledger: LedgerId,
    folder: String,
}

impl Tails {
    pub fn of(store: Store, ledger: LedgerId, epoch: u32) -> Self {
        Self { store, ledger, folder: format!("tails/{ledger}/{epoch:06}") }
    }

    /// Stores a file that is of no use once the archive is complete up to `time`. It may be repeated.
    pub async fn write(&self, tails: &[Tail], time: u64) -> Result<()> {
        let bytes = frame::encode(self.ledger, &tails);
        let hash = u128::from_be_bytes(*Sha256::digest(&bytes).first_chunk().expect("a digest is longer"));
        let name = format!("{}/{time:020}-{hash:032x}", self.files());
        // Writing it again mends a damaged file.
        self.store.replace(&name, bytes.into()).await
    }

    /// The name of each file, with its time.
    pub async fn list(&self) -> Result<Vec<(String, u64)>> {
        let timed = |name: String| {
            let time = name.rsplit_once('/')?.1.split_once('-')?.0.parse().ok()?;
            Some((name, time))
        };
        Ok(self.store.list(&self.files()).await?.into_iter().filter_map(timed).collect())
    }

    /// A file that has been deleted is empty.
    pub async fn read(&self, name: &str) -> Result<Vec<Tail>> {
        let Some(bytes) = self.store.get(name).await? else { return Ok(Vec::new()) };
        let tails: Vec<Tail> = frame::decode(name, self.ledger, &bytes)?;
        let is_sound = |tail: &Tail| {
            let mut numbered = tail.payments.iter().zip(tail.after + 1..);
            numbered.all(|(it, serial)| it.serial == serial && tail.range.contains(&it.id))
        };
        match tails.iter().all(is_sound) {
            true => Ok(tails),
            false => Err(Error::damaged(name, "its payments are not consecutive ones of a shard")),
        }
    }

    pub async fn delete_before(&self, time: u64) -> Result<()> {
        let old = self.list().await?.into_iter().filter(|it| it.1 < time);
        let names = Vec::from_iter(old.filter_map(|(name, _)| Some(name.rsplit_once('/')?.1.to_owned())));
        self.store.delete(&self.files(), &names).await
    }

    /// Leaves the last marks of the retired witnesses for salvage, which has no key to ask them.
    pub async fn write_marks(&self, marks: &impl BorshSerialize) -> Result<()> {
        self.store.replace(&self.marks(), frame::encode(self.ledger, marks).into()).await
    }

    pub async fn read_marks<T: BorshDeserialize>(&self) -> Result<Option<T>> {
        let name = self.marks();
        self.store.get(&name).await?.map(|bytes| frame::decode(&name, self.ledger, &bytes)).transpose()
    }

    fn files(&self) -> String {
        format!("{}/payments", self.folder)
    }

    fn marks(&self) -> String {
        format!("{}/marks", self.folder)
    }
}
