//! Tails: accepted payments that the streams may lack, kept for a restore. Salvage and the follower write them.
//!
//! They lie beside the streams, and never in them. So writers need not agree on where a file ends, or run in any order.

use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::TryStreamExt;
use sha2::{Digest, Sha256};
use tollgate_archive_rules::Accepted;
use tollgate_payment::LedgerId;
use tollgate_topology::{IdRange, LogHash, Membership, Position, ReplicaId};

use crate::{Error, Result, Store, frame};

const TAILS: &str = "tails";
/// An empty file at the top of a follower's directory, which an empty mount point lacks.
const FOLLOWED: &str = "follower";
/// Enough to open a connection to another region, and to write a small file.
const SECOND_WRITE_AFTER: Duration = Duration::from_secs(1);
/// A larger file gets that much more time for each so many bytes, so that second writes do not fill a slow link.
const BYTES_PER_WAIT: usize = 256 << 10;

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

/// How a salvaged replica's log ends, where no witness can say how much of it was committed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogEnd {
    pub replica: ReplicaId,
    /// The shard's range at the last entry.
    pub range: IdRange,
    pub last: Position,
    pub hash: LogHash,
    /// Each one from the last entry that is known to be committed on.
    pub memberships: Vec<Membership>,
    /// The payments that the entries after that one would accept.
    pub tails: Vec<Tail>,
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
        Self { store, ledger, folder: format!("{TAILS}/{ledger}/{epoch:06}") }
    }

    /// Stores a file that is of no use once the archive is complete up to `time`. It may be repeated.
    pub async fn write(&self, tails: &[Tail], time: u64) -> Result<()> {
        let bytes = frame::encode(self.ledger, &tails);
        let name = format!("{}/{time:020}-{}", self.files(), hash_of(&bytes));
        // Writing it again mends a damaged file.
        self.replace(&name, bytes.into()).await
    }

    /// Call it before [`Self::write_while_mounted`].
    pub async fn note_mounted(store: &Store) -> Result<()> {
        if store.is_directory() { store.create(FOLLOWED, Bytes::new()).await.map(drop) } else { Ok(()) }
    }

    /// Like [`Self::write`], but it fails if the file may have gone to the mount point of a directory that was unmounted.
    pub async fn write_while_mounted(&self, tails: &[Tail], time: u64) -> Result<()> {
        let check = async || match !self.store.is_directory() || self.store.stamp(FOLLOWED).await?.is_some() {
            true => Ok(()),
            false => Err(Error::unwritable("its directory is no longer mounted")),
        };
        check().await?;
        self.write(tails, time).await?;
        check().await
    }

    /// The write may take effect twice, or late.
    async fn replace(&self, name: &str, bytes: Bytes) -> Result<()> {
        let patience = SECOND_WRITE_AFTER * (1 + bytes.len() / BYTES_PER_WAIT) as u32;
        self.store.with_second_request(patience, || self.store.replace(name, bytes.clone())).await
    }

    /// The name of each file, with its time.
    pub async fn list(&self) -> Result<Vec<(String, u64)>> {
        let timed = |name: String| time_of(&name).map(|time| (name, time));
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

    /// Deletes the files that are older than `time`, and were also `written` earlier. It lists all, and holds one page at a time.
    pub async fn delete_before(&self, time: u64, written: SystemTime) -> Result<()> {
        let folder = self.files();
        let mut pages = self.store.pages(&folder);
        while let Some(mut page) = pages.try_next().await? {
            page.retain(|file| time_of(&file.name).is_some_and(|it| it < time));
            let old = page.iter().filter(|file| file.modified < written);
            let names = Vec::from_iter(old.filter_map(|file| Some(file.name.rsplit_once('/')?.1.to_owned())));
            self.store.delete(&folder, &names).await?;
        }
        Ok(())
    }

    /// Only earlier releases wrote these.
    pub async fn list_log_ends(&self) -> Result<Vec<String>> {
        self.store.list(&format!("{}/logs", self.folder)).await
    }

    /// Stores a disk's vote, or a [`LogEnd`] as a candidate. It may be repeated.
    pub async fn write_ballot(&self, ballot: &impl BorshSerialize) -> Result<()> {
        let bytes = frame::encode(self.ledger, ballot);
        self.replace(&format!("{}/ballots/{}", self.folder, hash_of(&bytes)), bytes.into()).await
    }

    pub async fn list_ballots(&self) -> Result<Vec<String>> {
        self.store.list(&format!("{}/ballots", self.folder)).await
    }

    /// Stores entries that a replica had ahead of its log, for the shard that begins at `first`. It may be repeated.
    /// Returns the file's name.
    pub async fn write_annex(&self, first: u32, piece: &impl BorshSerialize) -> Result<String> {
        let bytes = frame::encode(self.ledger, piece);
        let name = format!("{}/annexes/{first:010}-{}", self.folder, hash_of(&bytes));
        self.replace(&name, bytes.into()).await.map(|()| name)
    }

    /// The name of each piece of an annex, with the first prefix of its shard.
    pub async fn list_annexes(&self) -> Result<Vec<(String, u32)>> {
        let placed = |name: String| number_of(&name).map(|first| (name, first));
        Ok(self
            .store
            .list(&format!("{}/annexes", self.folder))
            .await?
            .into_iter()
            .filter_map(placed)
            .collect())
    }

    /// Notes what one run of salvage had at hand. It may be repeated.
    pub async fn write_reading(&self, reading: &impl BorshSerialize) -> Result<()> {
        let bytes = frame::encode(self.ledger, reading);
        self.replace(&format!("{}/readings/{}", self.folder, hash_of(&bytes)), bytes.into()).await
    }

    pub async fn list_readings(&self) -> Result<Vec<String>> {
        self.store.list(&format!("{}/readings", self.folder)).await
    }

    /// Reads the end of a log, a ballot, a piece of an annex or a reading.
    pub async fn read_salvaged<T: BorshDeserialize>(&self, name: &str) -> Result<Option<T>> {
        self.store.get(name).await?.map(|bytes| frame::decode(name, self.ledger, &bytes)).transpose()
    }

    /// Notes a follower's cursor of the feed. Any that was ever noted stays true, so followers may overwrite each other's.
    pub async fn write_cursor(&self, cursor: &[u8]) -> Result<()> {
        self.replace(&cursor_name(self.ledger), frame::encode(self.ledger, &cursor).into()).await
    }

    /// The cursor that was last noted for each ledger.
    pub async fn read_cursors(store: &Store) -> Result<Vec<Vec<u8>>> {
        let mut cursors = Vec::new();
        for ledger in store.folders(TAILS).await?.iter().filter_map(|it| it.parse().ok()) {
            let name = cursor_name(ledger);
            cursors.extend(store.get(&name).await?.map(|it| frame::decode(&name, ledger, &it)).transpose()?);
        }
        Ok(cursors)
    }

    /// Whether this is the name of a file of payments.
    pub(crate) fn is_file(name: &str) -> bool {
        name.starts_with(TAILS) && name.contains("/payments/")
    }

    /// Leaves the last marks of the retired witnesses for salvage, which has no key to ask them.
    pub async fn write_marks(&self, marks: &impl BorshSerialize) -> Result<()> {
        self.store.replace(&self.marks(), frame::encode(self.ledger, marks).into()).await
    }

    pub async fn read_marks<T: BorshDeserialize>(&self) -> Result<Option<T>> {
        let name = self.marks();
        self.store.get(&name).await?.map(|bytes| frame::decode(&name, self.ledger, &bytes)).transpose()
    }

    pub(crate) async fn has_marks(&self) -> Result<bool> {
        Ok(self.store.stamp(&self.marks()).await?.is_some())
    }

    fn files(&self) -> String {
        format!("{}/payments", self.folder)
    }

    fn marks(&self) -> String {
        format!("{}/marks", self.folder)
    }
}

fn cursor_name(ledger: LedgerId) -> String {
    format!("{TAILS}/{ledger}/cursor")
}

fn time_of(name: &str) -> Option<u64> {
    number_of(name)
}

fn number_of<T: std::str::FromStr>(name: &str) -> Option<T> {
    name.rsplit_once('/')?.1.split_once('-')?.0.parse().ok()
}

fn hash_of(bytes: &[u8]) -> String {
    hex::encode(&Sha256::digest(bytes)[..16])
}
