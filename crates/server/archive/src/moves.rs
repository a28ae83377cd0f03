//! What a store says once the archive has moved away from it.
//!
//! The word takes the place of the manifest, which every reader opens first, and every writer reads before and after a write.
//! A move leaves the word and then lists the store. So either the move sees a file, or its writer drops nothing.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tollgate_archive_rules::{Epoch, names};
use tollgate_payment::LedgerId;

use crate::archive::{encode_json, read_epochs, read_json};
use crate::mirrors::{checked_file, side_file, side_files};
use crate::{Archive, ArchiveManifest, Error, Finding, Result, Store, notes, witness_copy};

const READS_AT_ONCE: usize = 16;

/// What shows that a file has been copied.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CopyCheck {
    Contents,
    /// Only a copy of another size is read.
    Sizes,
}

/// How to reach a store. It holds no credentials.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreAddress {
    /// A URL, or a whole path.
    pub name: String,
    pub options: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredManifest {
    InUse(ArchiveManifest),
    Left { moved_to: Vec<StoreAddress>, manifest: ArchiveManifest },
}

pub(crate) async fn read_manifest(store: &Store, ledger: Option<LedgerId>) -> Result<ArchiveManifest> {
    match read_json(store, names::MANIFEST, ledger).await? {
        StoredManifest::InUse(manifest) => Ok(manifest),
        StoredManifest::Left { moved_to, .. } => {
            Err(Error::MovedAway { to: Vec::from_iter(moved_to.into_iter().map(|it| it.name)).join(" and ") })
        }
    }
}

/// Fails unless the store has this ledger's manifest. It may have been left.
pub(crate) async fn check_ledger(store: &Store, ledger: LedgerId) -> Result<()> {
    read_json::<StoredManifest>(store, names::MANIFEST, Some(ledger)).await.map(drop)
}

impl Archive {
    /// Notes where a node has its stores, so that a copy of this one shows which stores a move leaves.
    pub async fn note_addresses(&self, addresses: &[StoreAddress]) -> Result<()> {
        self.check_present().await?;
        self.store.replace(names::ADDRESSES, encode_json(self.ledger(), &addresses)).await
    }
}

/// A store at either end of a move. It may have been left already.
pub struct MovingStore {
    store: Store,
    manifest: ArchiveManifest,
    epochs: Vec<Epoch>,
    moved_to: Option<Vec<StoreAddress>>,
}

impl MovingStore {
    /// `None` if there is no archive in the store.
    pub async fn open(store: Store) -> Result<Option<Self>> {
        let (manifest, moved_to) = match read_json(&store, names::MANIFEST, None).await {
            Ok(StoredManifest::InUse(manifest)) => (manifest, None),
            Ok(StoredManifest::Left { moved_to, manifest }) => (manifest, Some(moved_to)),
            Err(Error::Missing { .. }) => return Ok(None),
            Err(error) => return Err(error),
        };
        let epochs = read_epochs(&store, manifest.ledger).await?;
        Ok(Some(Self { store, manifest, epochs, moved_to }))
    }

    pub fn ledger(&self) -> LedgerId {
        self.manifest.ledger
    }

    /// A drill has the ledger's ID, but an epoch of its own.
    pub fn is_of_same_cluster(&self, other: &Self) -> bool {
        self.manifest == other.manifest && self.epochs == other.epochs
    }

    /// It writes a probe to this store.
    pub async fn is_same_place(&self, other: &Self) -> Result<bool> {
        Archive::is_same_place(&self.store, &other.store).await
    }

    pub async fn is_original(&self) -> Result<bool> {
        Ok(self.moved_to.is_none() && crate::originals::is_original(&self.store).await?)
    }

    pub fn is_left(&self) -> bool {
        self.moved_to.is_some()
    }

    /// Where the archive was last, as far as this store knows.
    pub async fn last_addresses(&self) -> Result<Vec<StoreAddress>> {
        if let Some(moved_to) = &self.moved_to {
            return Ok(moved_to.clone());
        }
        match read_json(&self.store, names::ADDRESSES, Some(self.ledger())).await {
            Err(Error::Missing { .. }) => Ok(Vec::new()),
            addresses => addresses,
        }
    }

    /// A file of the ledger that this store has, and of which the `others` have no copy, or only worse ones.
    pub async fn file_lacking_in(&self, others: &[Self], check: CopyCheck) -> Result<Option<String>> {
        for &Epoch { number, .. } in &self.epochs {
            let shards = self.store.numbered_folders(&names::streams(number), 16).await?;
            let streams = shards.into_iter().map(|shard| names::stream(number, shard));
            // Only one folder's names are held at a time.
            for folder in streams.chain([names::ids(number), names::rotations(number), names::orders(number)])
            {
                let mut suspects = BTreeSet::new();
                self.store.visit(&folder, |name, size| _ = suspects.insert((name, size))).await?;
                for other in others.iter().filter(|_| check == CopyCheck::Sizes) {
                    other.store.visit(&folder, |name, size| _ = suspects.remove(&(name, size))).await?;
                }
                let suspects = suspects.into_iter().filter(|(name, _)| names::is_permanent(name));
                let mut reads = stream::iter(suspects)
                    .map(async |(name, _)| {
                        self.is_lacking_in(others, &name).await.map(|is| is.then_some(name))
                    })
                    .buffer_unordered(READS_AT_ONCE);
                while let Some(lacking) = reads.try_next().await? {
                    if lacking.is_some() {
                        return Ok(lacking);
                    }
                }
            }
        }
        match check {
            CopyCheck::Contents => self.small_file_damaged_in(others).await,
            CopyCheck::Sizes => Ok(None),
        }
    }

    /// A copy may lack these or have older ones, since some are rewritten every second. But nothing could mend a damaged one.
    async fn small_file_damaged_in(&self, others: &[Self]) -> Result<Option<String>> {
        let (ledger, present) = (self.ledger(), self.epochs.last().map_or(0, |it| it.number));
        let mut files = side_files(&self.store, present).await?;
        for folder in [notes::folder(present), witness_copy::folder(present)] {
            files.extend(self.store.list(&folder).await?);
        }
        let shards = self.store.numbered_folders(&names::streams(present), 16).await?;
        files.extend(shards.into_iter().map(|shard| names::idle_mark(present, shard)));
        for name in files {
            let copies = others.iter().map(|it| side_file(&it.store, ledger, present, &name));
            match Finding::ask_in_turn(copies).await.known() {
                Err(Error::Damaged { .. }) => match side_file(&self.store, ledger, present, &name).await {
                    Ok(Some(_)) => return Ok(Some(name)),
                    Ok(None) | Err(Error::Damaged { .. }) => {}
                    Err(error) => return Err(error),
                },
                copy => _ = copy?,
            }
        }
        Ok(None)
    }

    async fn is_lacking_in(&self, others: &[Self], name: &str) -> Result<bool> {
        let copies = others.iter().map(|it| checked_file(&it.store, self.ledger(), name));
        match Finding::ask_in_turn(copies).await.known() {
            Err(Error::Damaged { .. }) => {}
            copy => return Ok(copy?.is_none()),
        }
        match checked_file(&self.store.clone().with_only_proved_damage(), self.ledger(), name).await {
            Err(Error::Damaged { .. }) => Ok(false),
            own => Ok(own?.is_some()),
        }
    }

    /// From now on, every use of the store fails as [`Error::MovedAway`].
    pub async fn leave_for(&self, moved_to: Vec<StoreAddress>) -> Result<()> {
        self.replace_manifest(StoredManifest::Left { moved_to, manifest: self.manifest }).await
    }

    /// Makes it an [original](Archive::declare_original), even if it was once left.
    pub async fn take_up(&self) -> Result<()> {
        // A new manifest gives the store a new identity, so a sound one stays.
        if let Err(Error::MovedAway { .. }) = read_manifest(&self.store, None).await {
            self.replace_manifest(StoredManifest::InUse(self.manifest)).await?;
        }
        Archive::declare_original(&self.store).await
    }

    async fn replace_manifest(&self, manifest: StoredManifest) -> Result<()> {
        self.store.replace(names::MANIFEST, encode_json(self.ledger(), &manifest)).await
    }
}
