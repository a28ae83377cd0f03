//! Telling the stores that are the archive from complete copies of them, such as mounted backups.
//!
//! No node can see the difference, so it is stated: when an epoch begins, and by the operator after a move. The statement is
//! a file that names the store's [identity](Archive::identity). A copy has that file too, but another identity.

use bytes::Bytes;
use tollgate_archive_rules::names;

use crate::{Archive, Error, Result, Store};

impl Archive {
    /// States that this very store is the archive, and will not be thrown away.
    pub async fn declare_original(store: &Store) -> Result<()> {
        store.create(&statement(store).await?, Bytes::new()).await.map(drop)
    }

    pub async fn is_original(&self) -> Result<bool> {
        Ok(self.store.stamp(&statement(&self.store).await?).await?.is_some())
    }

    /// What tells this store from a copy of it, however complete, unless that is a clone of the whole file system.
    pub async fn identity(&self) -> Result<String> {
        identity(&self.store).await
    }
}

async fn identity(store: &Store) -> Result<String> {
    store.stamp(names::MANIFEST).await?.ok_or_else(|| Error::missing(names::MANIFEST))
}

async fn statement(store: &Store) -> Result<String> {
    Ok(format!("originals/{}", hex::encode(identity(store).await?)))
}
