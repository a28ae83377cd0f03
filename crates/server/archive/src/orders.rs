//! The orders that freeze and thaw owners. Each is a file of the epoch in which it was made.

use tollgate_archive_rules::names;
use tollgate_payment::OrderRecord;

use crate::archive::{create_json, decode_json};
use crate::{Archive, Result};

impl Archive {
    /// It may be repeated.
    pub async fn store_order(&self, record: &OrderRecord) -> Result<()> {
        let name = names::order(self.epoch().number, record.number);
        self.check_present().await?;
        create_json(&self.store, &name, self.ledger(), record).await?;
        // Another node may have made the file, and not have synced its folder yet.
        self.store.sync_name(&name).await
    }

    pub async fn order(&self, epoch: u32, number: u32) -> Result<Option<OrderRecord>> {
        let name = names::order(epoch, number);
        match self.store.get(&name).await? {
            Some(file) => decode_json(&name, Some(self.ledger()), &file).map(Some),
            None => self.check_present().await.map(|()| None),
        }
    }

    /// The highest number in the epoch's folder of orders, or zero.
    pub async fn last_order(&self, epoch: u32) -> Result<u32> {
        let mut last = 0;
        self.store
            .visit(&names::orders(epoch), |name, _| last = last.max(names::parse_order(&name).unwrap_or(0)))
            .await?;
        self.check_present().await.map(|()| last)
    }
}
