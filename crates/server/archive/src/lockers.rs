//! Values that a client keeps in the stores. They are no part of the ledger, so only their client checks and repairs them.

use std::time::SystemTime;

use bytes::Bytes;
use futures::TryStreamExt;
use sha2::{Digest, Sha256};
use tollgate_archive_rules::names;

use crate::{Archive, Result};

/// One client's values in one store.
pub struct Locker<'a> {
    archive: &'a Archive,
    folder: String,
}

/// The number of a token's locker.
pub fn locker_of(token: &str) -> u128 {
    let hash = Sha256::new_with_prefix("tollgate locker").chain_update(token).finalize();
    u128::from_be_bytes(*hash.first_chunk().expect("a hash is longer"))
}

impl Archive {
    pub fn locker(&self, number: u128) -> Locker<'_> {
        Locker { archive: self, folder: format!("{}/{number:032x}", names::LOCKERS) }
    }
}

impl Locker<'_> {
    /// All keys in no order, each with the time of its last write.
    pub async fn keys(self) -> Result<Vec<(u128, SystemTime)>> {
        let key =
            |name: &str| u128::from_str_radix(name.rsplit('/').next().filter(|it| it.len() == 32)?, 16).ok();
        let listed = self.archive.store.pages(&self.folder).try_concat().await?;
        Ok(listed.iter().filter_map(|it| Some((key(&it.name)?, it.modified))).collect())
    }

    pub async fn get(self, key: u128) -> Result<Option<Bytes>> {
        self.archive.store.get(&self.name(key)).await
    }

    /// Replaces only a value whose SHA-256 is among those `seen`. Returns whether the store then has the new one.
    pub async fn put(self, key: u128, value: Bytes, seen: &[Bytes]) -> Result<bool> {
        let (store, name) = (&self.archive.store, self.name(key));
        let ((), old) = tokio::try_join!(self.archive.check_present(), store.get(&name))?;
        if let Some(unseen) = old.filter(|old| !seen.contains(&Sha256::digest(old).to_vec().into())) {
            return Ok(unseen == value);
        }
        store.replace(&name, value).await.map(|()| true)
    }

    fn name(&self, key: u128) -> String {
        format!("{}/{key:032x}", self.folder)
    }
}
