//! The copy that a witness keeps of its marks. Unlike most of the archive, it is replaced in place.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::names;
use tollgate_payment::LedgerId;

use crate::{Archive, ArchiveLimits, Error, Result, Store, frame, moves::read_manifest};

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

    /// The store that it lies in.
    pub async fn archive(&self) -> Result<Archive> {
        Archive::open(self.store.clone(), self.ledger, self.epoch, ArchiveLimits::default()).await
    }

    async fn check_epoch(&self, epoch: u32) -> Result<()> {
        Archive::open(self.store.clone(), self.ledger, epoch, ArchiveLimits::default()).await.map(drop)
    }
}
