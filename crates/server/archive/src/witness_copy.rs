//! The copy that a witness keeps of its marks. Unlike most of the archive, it is replaced in place.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use tollgate_archive_rules::names;
use tollgate_payment::LedgerId;
use tollgate_witness_rules::Record;

use crate::archive::read_epochs;
use crate::{Archive, ArchiveLimits, Error, Result, Store, frame, moves::read_manifest, originals};

/// One witness's object in one store.
#[derive(Debug, Clone)]
pub struct WitnessCopy {
    store: Store,
    ledger: LedgerId,
    epoch: u32,
    name: String,
}

impl WitnessCopy {
    pub fn new(store: Store, ledger: LedgerId, epoch: u32, witness: &str) -> Self {
        Self { store, ledger, epoch, name: names::witness_copy(epoch, witness) }
    }

    /// `None` if the store has the epoch, but no sound copy.
    pub async fn read<T: BorshDeserialize>(&self) -> Result<Option<T>> {
        match self.store.get(&self.name).await?.map(|bytes| frame::decode(&self.name, self.ledger, &bytes)) {
            None | Some(Err(Error::Damaged { .. })) => self.check_epoch(self.epoch).await.map(|()| None),
            Some(decoded) => decoded.map(Some),
        }
    }

    /// The records of all the sound copies of an epoch's witnesses.
    pub async fn read_all(store: &Store, ledger: LedgerId, epoch: u32) -> Result<Vec<Record>> {
        let files = store.list_at_once(&folder(epoch)).await?;
        let witnesses = files.iter().filter_map(|name| name.strip_suffix(".marks"));
        let copies = Vec::from_iter(witnesses.map(|it| Self::new(store.clone(), ledger, epoch, it)));
        let records = try_join_all(copies.iter().map(Self::read::<Vec<Record>>)).await?;
        Ok(records.into_iter().flatten().flatten().collect())
    }

    /// The store's ledger and its last epoch, for a process that has yet to learn its own.
    pub async fn last_cluster(store: &Store) -> Result<(LedgerId, u32)> {
        let ledger = read_manifest(store, None).await?.ledger;
        Ok((ledger, read_epochs(store, ledger).await?.iter().map(|it| it.number).max().unwrap_or(0)))
    }

    /// Returns how many bytes it wrote.
    pub async fn write(&self, marks: &(impl BorshSerialize + Sync)) -> Result<usize> {
        read_manifest(&self.store, Some(self.ledger)).await?;
        let bytes = frame::encode(self.ledger, marks);
        let length = bytes.len();
        self.store.replace(&self.name, bytes.into()).await.map(|()| length)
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
