//! Clients' lockers, in all stores together. Each call gives `None` unless every store has answered.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::archiver::Archiver;

impl Archiver {
    pub async fn locker_keys(&self, locker: u128) -> Option<BTreeSet<u128>> {
        let archive = self.archive.clone();
        let task = self.spawn(async move { archive.stores.on_all(|it| it.locker(locker).keys()).await });
        Some(task.await.ok()?.ok()?.into_iter().flatten().collect())
    }

    pub async fn read_locker(&self, locker: u128, key: u128) -> Option<Vec<Option<Bytes>>> {
        let archive = self.archive.clone();
        self.spawn(async move { archive.stores.on_all(|it| it.locker(locker).get(key)).await })
            .await
            .ok()?
            .ok()
    }

    pub async fn write_locker(&self, locker: u128, key: u128, value: Bytes) -> Option<()> {
        let archive = self.archive.clone();
        let write =
            async move { archive.stores.on_all(|it| it.locker(locker).put(key, value.clone())).await };
        self.spawn(write).await.ok()?.ok().map(drop)
    }
}
