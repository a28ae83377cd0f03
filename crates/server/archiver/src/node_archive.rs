//! The node's connection to the archive: its stores, what is known of each, and the runtime on which they are used.

use std::future::Future;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tollgate_archive::{Archive, ArchiveLimits, Error, Mirrors, Store, names};
use tollgate_directory::Genesis;

use crate::clones::Denial;
use crate::health::ArchiveHealth;
use crate::known_stores::KnownStores;
use crate::location::{self, ArchiveLocation};
use crate::write_lease::WriteLease;

/// The name of the runtime's threads.
pub const ARCHIVE_THREAD: &str = "archive";

/// Looks for other nodes' probes in one store.
const LOOKS_AT_ONCE: usize = 64;
/// Each thread keeps a heap, and tokio gives work to the idle ones in turn, so with its usual 10 s the threads of one
/// burst never end.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(20);
/// A first start waits this long to learn that the archive is wrong, and then goes on as through any outage.
const FIRST_LOOK: Duration = Duration::from_secs(5);
/// See [`Mirrors::with_upload_skew`].
const UPLOAD_SKEW: Duration = Duration::from_secs(15);

pub struct NodeArchive {
    /// Empty if the cluster discards its payments.
    pub(crate) locations: Vec<ArchiveLocation>,
    pub(crate) known: KnownStores,
    runtime: Handle,
    /// One store for each location, or else one that discards.
    pub(crate) stores: Mirrors,
    pub(crate) lease: WriteLease,
    pub(crate) denial: Denial,
    /// One attempt at a time for each store, since an attempt on a mount that hangs keeps its thread.
    opening: Vec<Arc<Semaphore>>,
    /// For each store, the looks for other nodes' probes.
    pub(crate) looks: Vec<Semaphore>,
    pub(crate) health: ArchiveHealth,
}

impl NodeArchive {
    /// Refuses an archive that is plainly wrong, unless this node has used it before: then it is an outage, and the
    /// node must still come back. A missing or damaged store is an outage too, since a node may lose its disk
    /// meanwhile. Only a node that `is_founding` its cluster must find one, since the likely cause is then a wrong path.
    pub async fn new(
        locations: Vec<ArchiveLocation>,
        data_dir: &Path,
        genesis: &Genesis,
        is_founding: bool,
    ) -> Result<Arc<Self>> {
        let archive = Self::at(locations, data_dir)?;
        if archive.discards() {
            tracing::warn!("this cluster is for measurements only: it keeps no record of its payments");
        }
        let locations = archive.locations.iter().enumerate();
        let unknown = locations.filter(|(_, location)| !archive.known.has_location(location));
        let looks = unknown.map(|(number, location)| {
            let (looker, genesis) = (archive.clone(), genesis.clone());
            let look = archive.spawn(async move { looker.open(number, &genesis).await.map(drop) });
            async move { (location, timeout(FIRST_LOOK, look).await) }
        });
        let looks = join_all(looks).await;
        let may_be_outage = !is_founding || looks.iter().any(|(_, look)| matches!(look, Ok(Ok(Ok(())))));
        for (location, look) in looks {
            if let Ok(Ok(Err(error))) = look
                && !error.is_transient()
                && !(may_be_outage && matches!(error, Error::Missing { .. } | Error::Damaged { .. }))
            {
                bail!(
                    "cannot use the archive at {location}: {error}. Every node needs the one archive that \
                     `tollgate init` created, so a directory must be shared between all machines"
                );
            }
        }
        Ok(archive)
    }

    pub(crate) fn at(locations: Vec<ArchiveLocation>, data_dir: &Path) -> Result<Arc<Self>> {
        let count = locations.len().max(1);
        tollgate_archive::keep_upload_threads(ARCHIVE_THREAD)?;
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name(ARCHIVE_THREAD)
            .on_thread_start(tollgate_process::go_after_payments)
            .thread_keep_alive(IDLE_THREAD_LIFE)
            .max_blocking_threads(tollgate_process::limits::blocking_threads())
            .enable_all()
            .build()?;
        let archive = Arc::new(Self {
            locations,
            known: KnownStores::load(data_dir),
            runtime: runtime.handle().clone(),
            stores: Mirrors::new(count).with_upload_skew(UPLOAD_SKEW),
            lease: WriteLease::new(count),
            denial: Denial::load(data_dir, count),
            opening: (0..count).map(|_| Arc::new(Semaphore::new(1))).collect(),
            looks: (0..count).map(|_| Semaphore::new(LOOKS_AT_ONCE)).collect(),
            health: ArchiveHealth::default(),
        });
        // It serves until the process ends.
        std::mem::forget(runtime);
        Ok(archive)
    }

    pub(crate) fn discards(&self) -> bool {
        self.locations.is_empty()
    }

    /// Runs a task on the archive's runtime, where every call to the archive belongs.
    pub(crate) fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        self.runtime.spawn(task)
    }

    /// See [`Archive::note_addresses`].
    pub(crate) async fn note_addresses(&self, number: usize) -> Result<()> {
        let addresses = self.locations.iter().map(ArchiveLocation::address).collect::<Result<Vec<_>, _>>()?;
        Ok(self.stores.stores()[number].opened().ok_or(Error::Untrusted)?.note_addresses(&addresses).await?)
    }

    /// Repairs the files that it takes to open a store, from a store that is believed, if there is one.
    pub(crate) async fn mend_for_opening(&self, number: usize) -> Result<(), Error> {
        for donor in self.stores.stores() {
            if let Some(archive) = donor.opened()
                && donor.is_believed().await
                && archive.check_present().await.is_ok()
            {
                let store = self.store(number).await?;
                // Each takes the other kind of file as proof that the store is this ledger's.
                self.health.note_restored(
                    archive
                        .mend_epochs_of(&store, self.known.identity(number).as_deref())
                        .await
                        .unwrap_or_default(),
                );
                let has_mended = archive.mend_manifest_of(&store).await?;
                self.health.note_restored(has_mended.then(|| names::MANIFEST.into()));
                break;
            }
        }
        Ok(())
    }

    async fn store(&self, number: usize) -> Result<Store, Error> {
        let location = self.locations[number].clone();
        let turn = self.opening[number].clone().acquire_owned().await.expect("it is never closed");
        spawn_blocking(move || (location.store(), turn)).await.expect("it does not panic").0
    }

    pub(crate) async fn open(&self, number: usize, genesis: &Genesis) -> Result<&Archive, Error> {
        let mirror = &self.stores.stores()[number];
        if let Some(archive) = mirror.opened() {
            return Ok(archive);
        }
        let store = match self.discards() {
            false => self.store(number).await?,
            true => {
                let store = Store::discarding();
                location::found(&store, genesis).await.map(|()| store)?
            }
        };
        let archive =
            Archive::open(store, genesis.ledger.id, genesis.epoch, ArchiveLimits::default()).await?;
        Ok(mirror.set_opened(archive))
    }
}
