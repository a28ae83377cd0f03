//! The copy that a witness keeps of its marks. Unlike most of the archive, it is replaced in place.
//!
//! A store may hide a file whose replacement was cut short, or fail to read it. So the copy is kept in two files, which a round of
//! writes replaces one after the other. It begins with one that is not sound, and ends at a failure. So one is always sound, and either has
//! all of the last whole round. `copies` in `tollgate-witness-model` checks these rules.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::{join, try_join_all};
use tollgate_archive_rules::names;
use tollgate_payment::LedgerId;
use tollgate_witness_rules::Record;

use crate::archive::read_epochs;
use crate::{Archive, ArchiveLimits, Error, Result, Store, frame, moves::read_manifest, originals};

/// One witness's copy in one store.
#[derive(Debug, Clone)]
pub struct WitnessCopy {
    store: Store,
    ledger: LedgerId,
    epoch: u32,
    names: [String; 2],
}

/// What each of the two files holds, if it is sound.
#[derive(Debug, Default)]
pub struct FoundCopy(pub [Option<Vec<Record>>; 2]);

impl FoundCopy {
    /// Those of both files. `None` if neither is sound.
    pub fn records(&self) -> Option<Vec<Record>> {
        self.0.iter().flatten().cloned().reduce(|first, second| [first, second].concat())
    }
}

impl WitnessCopy {
    pub fn new(store: Store, ledger: LedgerId, epoch: u32, witness: &str) -> Self {
        Self { store, ledger, epoch, names: names::witness_copies(epoch, witness) }
    }

    /// It finds nothing only if the store has the epoch, and each file is absent or fails its checksum.
    pub async fn read(&self) -> Result<FoundCopy> {
        let files = match join(self.read_file(0), self.read_file(1)).await {
            (Ok(Some(first)), Err(error)) if error.is_transient() => [Some(first), None],
            (Err(error), Ok(Some(second))) if error.is_transient() => [None, Some(second)],
            (first, second) => [first?, second?],
        };
        if files == [None, None] {
            self.check_epoch(self.epoch).await?;
        }
        Ok(FoundCopy(files))
    }

    async fn read_file(&self, number: usize) -> Result<Option<Vec<Record>>> {
        let name = &self.names[number];
        match self.store.get(name).await?.map(|bytes| frame::decode(name, self.ledger, &bytes)) {
            Some(Err(Error::Damaged { .. })) => Ok(None),
            decoded => decoded.transpose(),
        }
    }

    /// The records of all the sound copies of an epoch's witnesses.
    pub async fn read_all(store: &Store, ledger: LedgerId, epoch: u32) -> Result<Vec<Record>> {
        let files = store.list_at_once(&folder(epoch)).await?;
        let witnesses =
            BTreeSet::from_iter(files.iter().filter_map(|it| Some(names::parse_witness_copy(it)?.0)));
        let copies =
            Vec::from_iter(witnesses.into_iter().map(|it| Self::new(store.clone(), ledger, epoch, it)));
        let records = try_join_all(copies.iter().map(Self::read_either)).await?;
        Ok(records.into_iter().flatten().flatten().collect())
    }

    /// Every process reads every copy when it starts, so the second file is spared if the first is sound.
    async fn read_either(&self) -> Result<Option<Vec<Record>>> {
        match self.read_file(0).await {
            Ok(Some(records)) => Ok(Some(records)),
            _ => Ok(self.read().await?.records()),
        }
    }

    /// Whether any witness of the epoch has a second file, which shows that the cluster requires format 28.
    pub async fn are_second_files_kept(&self) -> Result<bool> {
        let files = self.store.list_at_once(&folder(self.epoch)).await?;
        Ok(files.iter().any(|it| matches!(names::parse_witness_copy(it), Some((_, 1)))))
    }

    /// The store's ledger and its last epoch, for a process that has yet to learn its own.
    pub async fn last_cluster(store: &Store) -> Result<(LedgerId, u32)> {
        let ledger = read_manifest(store, None).await?.ledger;
        Ok((ledger, read_epochs(store, ledger).await?.iter().map(|it| it.number).max().unwrap_or(0)))
    }

    /// Replaces each file that was just `found` to differ, and returns how many bytes it wrote. There must be no second file
    /// while an earlier build may still run, since that would leave it behind.
    pub async fn write(
        &self,
        records: &[Record],
        found: &FoundCopy,
        adds_second_file: bool,
    ) -> Result<usize> {
        let count = 1 + usize::from(adds_second_file || found.0[1].is_some());
        let files = self.names.iter().zip(&found.0).take(count);
        let mut behind = Vec::from_iter(files.filter(|(_, held)| held.as_deref() != Some(records)));
        if behind.is_empty() {
            return Ok(0);
        }
        behind.sort_by_key(|(_, held)| held.is_some());
        read_manifest(&self.store, Some(self.ledger)).await?;
        let bytes = Bytes::from(frame::encode(self.ledger, &records));
        for (name, _) in &behind {
            self.store.replace(name, bytes.clone()).await?;
        }
        Ok(behind.len() * bytes.len())
    }

    /// Whether a restore has begun the next epoch.
    pub async fn is_superseded(&self) -> Result<bool> {
        match self.store.get(&names::epoch(self.epoch + 1)).await? {
            Some(_) => self.check_epoch(self.epoch + 1).await.map(|()| true),
            None => Ok(false),
        }
    }

    /// See [`Archive::is_left_behind`].
    pub async fn is_left_behind(&self) -> Result<bool> {
        originals::is_left_behind(&self.store).await
    }

    pub async fn is_in_original(&self) -> Result<bool> {
        originals::is_original(&self.store).await
    }

    /// The store that it lies in.
    pub async fn archive(&self) -> Result<Archive> {
        Archive::open(self.store.clone(), self.ledger, self.epoch, ArchiveLimits::default()).await
    }

    async fn check_epoch(&self, epoch: u32) -> Result<()> {
        Archive::open(self.store.clone(), self.ledger, epoch, ArchiveLimits::default()).await.map(drop)
    }
}

pub(crate) fn folder(epoch: u32) -> String {
    format!("{}/witnesses", names::epoch_folder(epoch))
}

impl Archive {
    /// The highest count of rotations and orders in the copies of an epoch's witnesses.
    pub async fn witnessed_counts(&self, epoch: u32) -> Result<u32> {
        let records = WitnessCopy::read_all(&self.store, self.ledger(), epoch).await?;
        let count = |record| if let Record::Rotation(count) = record { count } else { 0 };
        Ok(records.into_iter().map(count).max().unwrap_or(0))
    }
}
