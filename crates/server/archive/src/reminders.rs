//! Reading and leaving [`Reminder`]s. One counts if any store has it.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tollgate_archive_rules::{Reminder, names};

use crate::{Archive, Result};

const WRITES_AT_ONCE: usize = 8;

impl Archive {
    /// Those that any of these stores has.
    pub async fn reminders_in(stores: &[Self]) -> Result<BTreeSet<Reminder>> {
        Ok(try_join_all(stores.iter().map(Self::reminders)).await?.into_iter().flatten().collect())
    }

    pub async fn reminders(&self) -> Result<BTreeSet<Reminder>> {
        let listed = self.store.list(names::REMINDERS).await?;
        self.check_present().await?;
        Ok(listed.iter().filter_map(|name| Reminder::parse(name)).collect())
    }

    /// It may be repeated.
    pub async fn leave_reminders(&self, reminders: Vec<Reminder>) -> Result<()> {
        self.check_present().await?;
        let leave = |it: Reminder| async move { self.store.create(&it.name(), Bytes::new()).await.map(drop) };
        stream::iter(reminders).map(leave).buffer_unordered(WRITES_AT_ONCE).try_collect().await
    }
}
