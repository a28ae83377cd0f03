//! Telling the stores that are the archive from complete copies of them, such as mounted backups.
//!
//! No node can see the difference, so it is stated: when an epoch begins, and by the operator after a move. The statement is
//! a file that names the store's [identity](Archive::identity). A copy has that file too, but another identity. It is empty,
//! unless a restore has withdrawn it.

use bytes::Bytes;
use tollgate_archive_rules::{Epoch, names};

use crate::archive::{encode_json, read_json};
use crate::{Archive, Error, Result, Store, moves::read_manifest};

const WITHDRAWN: &str = "A restore has left this store behind.\n";

impl Archive {
    /// States that this very store is the archive, and will not be thrown away.
    pub async fn declare_original(store: &Store) -> Result<()> {
        read_manifest(store, None).await?;
        let name = statement(store).await?;
        if !store.create(&name, Bytes::new()).await? && !is_original(store).await? {
            store.replace(&name, Bytes::new()).await?;
        }
        Ok(())
    }

    /// States that the restored cluster does not use this store.
    pub async fn declare_left_behind(&self) -> Result<()> {
        self.store.replace(&statement(&self.store).await?, WITHDRAWN.into()).await
    }

    pub async fn is_left_behind(&self) -> Result<bool> {
        is_left_behind(&self.store).await
    }

    pub async fn is_original(&self) -> Result<bool> {
        is_original(&self.store).await
    }

    /// Gives this archive's manifest to a store whose own is damaged, and returns whether it did. That changes the store's
    /// identity, so nodes compare it as one that was replaced. An original stays one.
    pub async fn mend_manifest_of(&self, store: &Store) -> Result<bool> {
        let (ledger, was_original) = (self.ledger(), is_original(store).await?);
        let epoch: Epoch = read_json(store, &names::epoch(self.epoch().number), Some(ledger)).await?;
        // The checksum does not cover the ledger's ID.
        let is_damaged = matches!(
            read_manifest(store, Some(ledger)).await,
            Err(Error::Damaged { .. } | Error::OtherLedger { .. })
        );
        if !is_damaged || epoch != *self.epoch() {
            return Ok(false);
        }
        store.replace(names::MANIFEST, encode_json(ledger, &self.manifest)).await?;
        if was_original {
            Self::declare_original(store).await?;
        }
        Ok(true)
    }

    /// Gives this archive's files of its epochs to a store in which they are damaged, and returns their names. Such a store cannot
    /// be opened, so no comparison would repair it. A file that is absent is given only to a known store, and never to an old copy.
    pub async fn mend_epochs_of(&self, store: &Store, known_identity: Option<&str>) -> Result<Vec<String>> {
        let (ledger, mut mended) = (self.ledger(), Vec::new());
        read_manifest(store, Some(ledger)).await?;
        for epoch in &self.lineage {
            let name = names::epoch(epoch.number);
            let is_spoilt = match read_json::<Epoch>(store, &name, Some(ledger)).await {
                Err(Error::Missing { .. }) => known_identity == Some(&identity(store).await?),
                read => read.is_err_and(|error| !error.is_transient()),
            };
            if is_spoilt {
                let (file, _) = self.checked_file(&name).await?.ok_or_else(|| Error::missing(&name))?;
                store.replace(&name, file).await?;
                mended.push(name);
            }
        }
        Ok(mended)
    }

    /// What tells this store from a copy of it, however complete, unless that is a clone of the whole file system.
    pub async fn identity(&self) -> Result<String> {
        identity(&self.store).await
    }
}

pub(crate) async fn is_original(store: &Store) -> Result<bool> {
    Ok(store.get(&statement(store).await?).await?.is_some_and(|it| it.is_empty()))
}

pub(crate) async fn is_left_behind(store: &Store) -> Result<bool> {
    Ok(store.get(&statement(store).await?).await?.is_some_and(|it| !it.is_empty()))
}

async fn identity(store: &Store) -> Result<String> {
    store.stamp(names::MANIFEST).await?.ok_or_else(|| Error::missing(names::MANIFEST))
}

async fn statement(store: &Store) -> Result<String> {
    Ok(format!("originals/{}", hex::encode(identity(store).await?)))
}
