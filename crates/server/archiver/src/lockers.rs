//! Clients' lockers, in the stores that answer. Each call gives those stores' answers, or `None` if there are none.

use std::time::SystemTime;

use bytes::Bytes;
use tollgate_archive::Answers;

use crate::archiver::Archiver;

impl Archiver {
    pub async fn locker_keys(
        &self,
        locker: u128,
        from: u128,
        most: usize,
    ) -> Option<Answers<Vec<(u128, SystemTime)>>> {
        let archive = self.archive.clone();
        self.spawn(
            async move { archive.stores.list_on_working(|it| it.locker(locker).keys(from, most)).await },
        )
        .await
        .ok()?
    }

    pub async fn read_locker(&self, locker: u128, key: u128) -> Option<Answers<Option<Bytes>>> {
        let archive = self.archive.clone();
        self.spawn(async move { archive.stores.on_working(|it| it.locker(locker).get(key)).await })
            .await
            .ok()?
    }

    /// See `Locker::put` in [`tollgate_archive`].
    pub async fn write_locker(
        &self,
        locker: u128,
        key: u128,
        value: Bytes,
        seen: Vec<Bytes>,
    ) -> Option<Answers<bool>> {
        let archive = self.archive.clone();
        let write = async move {
            archive.stores.on_working(|it| it.locker(locker).put(key, value.clone(), &seen)).await
        };
        self.spawn(write).await.ok()?
    }
}
