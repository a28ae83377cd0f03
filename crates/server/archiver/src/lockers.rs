//! Clients' lockers, in the stores that answer. Each call gives those stores' answers, or `None` if there are none.

use std::time::SystemTime;

use bytes::Bytes;
use tollgate_archive::{Answers, LogMark, LogPage};

use crate::archiver::Archiver;

impl Archiver {
    /// The listing goes on even if nobody waits for it.
    pub fn locker_keys(
        &self,
        locker: u128,
    ) -> impl Future<Output = Option<Answers<Vec<(u128, SystemTime)>>>> + use<> {
        let archive = self.archive.clone();
        let listing =
            self.spawn(async move { archive.stores.list_on_working(|it| it.locker(locker).keys()).await });
        async { listing.await.ok()? }
    }

    pub async fn read_locker_log(
        &self,
        locker: u128,
        marks: Vec<LogMark>,
        waits_for_all: bool,
    ) -> Option<Answers<LogPage>> {
        let archive = self.archive.clone();
        let read = async move {
            archive.stores.on_working_or_slow(waits_for_all, |it| it.locker_log(locker).read(&marks)).await
        };
        self.spawn(read).await.ok()?
    }

    pub async fn append_to_locker_log(
        &self,
        locker: u128,
        marks: Vec<LogMark>,
        value: Bytes,
        waits_for_all: bool,
    ) -> Option<Answers<()>> {
        let archive = self.archive.clone();
        let append = async move {
            archive
                .stores
                .on_working_or_slow(waits_for_all, |it| it.locker_log(locker).append(&marks, &value))
                .await
        };
        self.spawn(append).await.ok()?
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
