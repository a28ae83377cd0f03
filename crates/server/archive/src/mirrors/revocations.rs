//! The hashes of revoked tokens, as one empty file each.
//!
//! A revocation is for good, so a list may be too short but is never wrong. A store therefore need not be confirmed, which
//! takes other nodes, and these files matter most when those are down.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout_at};
use tollgate_archive_rules::names;

use super::{Comparison, Mirror, Mirrors};
use crate::{Error, Result};

/// How long a read waits for the other stores once one that is not new has answered.
const PATIENCE: Duration = Duration::from_millis(500);

impl Mirror {
    async fn record_revocation(&self, token_sha256: &[u8; 32]) -> Result<()> {
        let archive = self.opened().ok_or(Error::Untrusted)?;
        archive.check_present().await?;
        archive.store.create(&names::revocation(token_sha256), Bytes::new()).await.map(drop)
    }

    async fn record_revocations(&self, hashes: &BTreeSet<[u8; 32]>) -> Result<()> {
        // A node that starts has many, and the store usually has them all.
        let listed = if hashes.len() > 1 { self.revocations().await? } else { BTreeSet::new() };
        for hash in hashes - &listed {
            self.record_revocation(&hash).await?;
        }
        Ok(())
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
        self.record_revocations(&[*token_sha256].into()).await
    }

    /// The same for many. A store that fails does not keep them from the others.
    pub async fn record_revocations(&self, hashes: &BTreeSet<[u8; 32]>) -> Result<()> {
        join_all(self.stores.iter().map(|store| store.record_revocations(hashes))).await.into_iter().collect()
    }

    /// Gives each store those that only others have, as after it has been replaced.
    pub async fn restore_revocations(&self) -> Result<Comparison> {
        let lists = self.stores.iter().map(|store| store.call(|_| store.revocations()));
        let lists = try_join_all(lists).await?;
        // What a fork of the cluster has revoked may be in use here.
        let believed = self.stores.iter().zip(&lists).filter(|(store, _)| !store.is_write_only());
        let mut restored = Vec::new();
        for hash in BTreeSet::from_iter(believed.flat_map(|(_, list)| list)) {
            if !lists.iter().all(|list| list.contains(hash)) {
                self.record_revocation(hash).await?;
                restored.push(names::revocation(hash));
            }
        }
        let requests = lists.iter().map(|list| 1 + list.len() / 1000).sum();
        Ok(Comparison { requests, restored, ..Comparison::default() })
    }

    /// Hands `take` the list of each store that answers, and returns whether those are enough. A store that `is_new`, by its number
    /// and identity, may have yet to be filled. So it takes an answer from one that is not, or from all.
    pub async fn read_revocations(
        &self,
        is_new: impl Fn(usize, &str) -> bool,
        mut take: impl FnMut(BTreeSet<[u8; 32]>),
    ) -> bool {
        let mut reads = FuturesUnordered::new();
        for (number, store) in self.stores.iter().enumerate() {
            reads.push(async move {
                let revoked = store.revocations().await.ok()?;
                Some((number, store.opened()?.identity().await.ok()?, revoked))
            });
        }
        let mut answers = 0;
        loop {
            let Some(read) = reads.next().await else { return answers == self.stores.len() };
            let Some((number, identity, revoked)) = read else { continue };
            take(revoked);
            answers += 1;
            if !is_new(number, &identity) {
                break;
            }
        }
        let give_up_at = Instant::now() + PATIENCE;
        while let Ok(Some(read)) = timeout_at(give_up_at, reads.next()).await {
            read.into_iter().for_each(|(_, _, revoked)| take(revoked));
        }
        true
    }
}
