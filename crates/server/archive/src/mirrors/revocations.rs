//! The hashes of revoked tokens, as one empty file each.
//!
//! A revocation is for good, so a list may be too short but is never wrong. A store therefore need not be confirmed, which
//! takes other nodes, and these files matter most when those are down.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout_at};
use tollgate_archive_rules::names;

use super::{Mirror, Mirrors};
use crate::{Error, Result};

/// How long a read waits for the other stores once one has answered.
const PATIENCE: Duration = Duration::from_millis(500);

impl Mirror {
    async fn record_revocation(&self, token_sha256: &[u8; 32]) -> Result<()> {
        let archive = self.opened().ok_or(Error::Untrusted)?;
        archive.check_present().await?;
        archive.store.create(&names::revocation(token_sha256), Bytes::new()).await.map(drop)
    }

    async fn revocations(&self) -> Result<BTreeSet<[u8; 32]>> {
        let archive = self.opened().ok_or(Error::Untrusted)?;
        let listed = archive.store.list(names::REVOCATIONS).await?;
        // A directory that is not mounted is empty too.
        archive.check_present().await?;
        Ok(listed.iter().filter_map(|name| names::parse_revocation(name)).collect())
    }
}

impl Mirrors {
    /// Succeeds once every store has it, so that a reader needs only one.
    pub async fn record_revocation(&self, token_sha256: &[u8; 32]) -> Result<()> {
        try_join_all(self.stores.iter().map(|store| store.record_revocation(token_sha256))).await.map(drop)
    }

    /// Those of all stores that answer, since one may be new. `None` if none does.
    pub async fn revocations(&self) -> Option<BTreeSet<[u8; 32]>> {
        let mut reads = FuturesUnordered::from_iter(self.stores.iter().map(Mirror::revocations));
        let mut revoked = loop {
            if let Ok(revoked) = reads.next().await? {
                break revoked;
            }
        };
        let give_up_at = Instant::now() + PATIENCE;
        while let Ok(Some(read)) = timeout_at(give_up_at, reads.next()).await {
            revoked.extend(read.unwrap_or_default());
        }
        Some(revoked)
    }
}
