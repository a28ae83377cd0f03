//! The word that a cluster was started from a backup.
//!
//! Only some shards can notice that. The others go on, and their marks and watermarks then pass over the payments that they have
//! forgotten. So a restore must learn that it can believe neither.

use bytes::Bytes;
use tollgate_archive_rules::names;

use crate::{Archive, Result};

impl Archive {
    pub async fn note_went_back(&self) -> Result<()> {
        self.check_present().await?;
        self.store.create(&names::went_back(self.epoch().number), Bytes::new()).await.map(drop)
    }

    pub async fn went_back(&self, epoch: u32) -> Result<bool> {
        Ok(self.store.get(&names::went_back(epoch)).await?.is_some())
    }
}
