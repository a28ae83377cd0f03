//! The record of which disk was the first of a founding node or witness.

use tollgate_archive_rules::names;
use tollgate_payment::LedgerId;

use crate::{Archive, ArchiveLimits, Result, Store, frame};

pub struct Founder<'a> {
    pub ledger: LedgerId,
    pub epoch: u32,
    pub name: &'a str,
}

impl Founder<'_> {
    /// True for at most one `disk`, ever. A yes needs every store, and any one of them can say no.
    pub async fn claim(&self, stores: &[Store], disk: u64) -> Result<bool> {
        let mut failure = None;
        for store in stores {
            match self.claim_in(store, disk).await {
                Ok(true) => {}
                Ok(false) => return Ok(false),
                Err(error) => failure = Some(error),
            }
        }
        failure.map_or(Ok(!stores.is_empty()), Err)
    }

    async fn claim_in(&self, store: &Store, disk: u64) -> Result<bool> {
        // An empty mount point would grant every claim.
        Archive::open(store.clone(), self.ledger, self.epoch, ArchiveLimits::default()).await?;
        // A witness also writes this if it began without a claim, and to a store that has replaced another.
        for file in names::witness_copies(self.epoch, self.name) {
            if store.get(&file).await?.is_some() {
                return Ok(false);
            }
        }
        let (name, claim) = (names::founder(self.epoch, self.name), frame::encode(self.ledger, &disk));
        store.create(&name, claim.clone().into()).await?;
        // A process may have died between creating the file and syncing its name.
        store.sync_name(&name).await?;
        Ok(store.get(&name).await?.is_some_and(|found| found == claim))
    }
}
