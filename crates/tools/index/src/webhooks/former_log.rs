//! Copying the log of a token that has ended, as all do in a restore, into that of the present one.
//!
//! The cluster serves no such token, so its log is read from the stores themselves.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tollgate_archive::{Archive, ArchiveLimits, Store, locker_of};
use tollgate_client::{Client, Endpoint};
use tollgate_index_store::{LogCursor, Reach, Record};

use super::locker::{Locker, RECORDS_PER_ENTRY};

/// Returns how many records it has copied. It reads every store to its end first, and may be repeated.
pub async fn copy_webhooks(former_token: &str, stores: Vec<Store>, to: Vec<Endpoint>) -> Result<usize> {
    let client = Client::new(to.clone())?;
    let former = Locker::new(client.clone(), former_token);
    let mut records = BTreeMap::new();
    for store in stores {
        for record in read(store, former_token, &former).await? {
            // Removals go first, so a copy that stops halfway revives no webhook.
            records.insert((!record.is_removal, record.hook.id, record.version), record);
        }
    }
    ensure!(!records.is_empty(), "these stores have no log of webhooks for that token");

    let present = Locker::new(client, to[0].token().unwrap_or_default()).patient();
    let (records, mut near) = (Vec::from_iter(records.into_values()), LogCursor::default());
    for records in records.chunks(RECORDS_PER_ENTRY) {
        let (pages, reach) = present.read(&near).await?;
        near = near.after(&pages, reach);
        ensure!(
            present.append(records, &near).await? == Reach::All,
            "a store of the cluster's archive has not taken the webhooks; run this again once all work"
        );
    }
    Ok(records.len())
}

async fn read(store: Store, token: &str, locker: &Locker) -> Result<Vec<Record>> {
    let ledger = Archive::describe(&store).await?.0.ledger;
    let archive = Archive::open(store, ledger, 0, ArchiveLimits::default()).await?;
    let (mut records, mut mark) = (Vec::new(), None);
    loop {
        let page = archive.locker_log(locker_of(token)).read(mark.as_slice()).await?;
        ensure!(mark.is_none() || !page.is_unknown, "a store lost its log of webhooks while it was read");
        records.extend(locker.records_in(&page.values)?);
        if !page.has_more {
            return Ok(records);
        }
        mark = Some(page.end);
    }
}
