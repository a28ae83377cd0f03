//! Values that a client keeps in the stores. They are no part of the ledger, so only their client checks and repairs them.

use bytes::Bytes;
use tollgate_archive_rules::names;

use crate::{Archive, Result};

/// One client's values in one store.
pub struct Locker<'a> {
    archive: &'a Archive,
    folder: String,
}

impl Archive {
    pub fn locker(&self, number: u128) -> Locker<'_> {
        Locker { archive: self, folder: format!("{}/{number:032x}", names::LOCKERS) }
    }
}

impl Locker<'_> {
    pub async fn keys(self) -> Result<Vec<u128>> {
        let names = self.archive.store.list(&self.folder).await?;
        Ok(names.iter().filter_map(|it| u128::from_str_radix(it.rsplit('/').next()?, 16).ok()).collect())
    }

    pub async fn get(self, key: u128) -> Result<Option<Bytes>> {
        self.archive.store.get(&self.name(key)).await
    }

    pub async fn put(self, key: u128, value: Bytes) -> Result<()> {
        self.archive.check_present().await?;
        self.archive.store.replace(&self.name(key), value).await
    }

    fn name(&self, key: u128) -> String {
        format!("{}/{key:032x}", self.folder)
    }
}
