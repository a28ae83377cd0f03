//! Reading the feed from its beginning, for the keys and refunds of the databases that began from an export.
//!
//! An export has only coins. Such a database answers queries at once, but its transfers wait until this has reached the export.
//! Databases that have the same cursor share one reading, and any others get theirs afterwards.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_client::feed::{Accepted, FeedCursor, FeedError, FeedReader, IdRange, OwnerFilter};
use tollgate_export::show_time;
use tollgate_index_store::{Lack, Layout, Posting, complete_time};

use crate::meters::Task;
use crate::opening::{check_cluster, within_time};
use crate::{Index, RETRY_AFTER, name};

const GATHER_FOR: Duration = Duration::from_millis(250);
const POSTINGS_AT_ONCE: usize = 16_000;
const REPORT_EVERY: Duration = Duration::from_secs(30);

/// It keeps looking, since a database may be put back from a backup at any time.
pub(crate) async fn run(index: Arc<Index>) -> Result<()> {
    loop {
        // The readers say what is wrong with a database that does not answer.
        let looks = index.databases.iter().enumerate().map(async |(number, database)| {
            Some((number, within_time(number, database.lack()).await.ok()??))
        });
        let mut members = Vec::from_iter(join_all(looks).await.into_iter().flatten());
        // At random, so that one which takes no writes keeps no other waiting.
        if let Some((_, first)) = members.get(rand::random_range(0..members.len().max(1))).cloned() {
            members.retain(|(_, it)| (it.epoch, &it.cursor) == (first.epoch, &first.cursor));
            if let Err(error) = read(&index, first, members).await {
                index.meters.note_failure(Task::Read);
                tracing::warn!("cannot read the keys from before the export: {error:#}");
            }
        }
        sleep(RETRY_AFTER).await;
    }
}

async fn read(index: &Index, first: Lack, mut members: Vec<(usize, Lack)>) -> Result<()> {
    let after = |time_us| FeedCursor::new(IdRange::ALL, time_us).as_issued_in(first.epoch);
    let open = |cursor| FeedReader::new(index.endpoints.clone(), cursor, OwnerFilter::default());
    let (mut feed, mut report_at) = (open(first.cursor.clone().unwrap_or_else(|| after(0)))?, Instant::now());
    while !members.is_empty() {
        let (ledger, reached_us) = (feed.cursor().ledger(), complete_time(feed.cursor()));
        if Instant::now() >= report_at {
            let (reached, start) = (show_time(reached_us), show_time(members[0].1.start_us));
            let trouble = feed.trouble().map(|it| format!(" ({it})")).unwrap_or_default();
            tracing::info!(
                "transfers wait for the keys up to {start}, which are read up to {reached}{trouble}"
            );
            report_at = Instant::now() + REPORT_EVERY;
        }
        let postings = match gather(&mut feed).await {
            // Some shard was read beyond a restore's cut. If the export is beyond it too, the readers empty the database.
            Err(FeedError::RolledBack(why)) => {
                ensure!(ledger.is_some(), "the ledger has lost payments: {why}");
                feed = open(after(reached_us))?;
                continue;
            }
            postings => postings?,
        };
        if ledger.is_none() && feed.cursor().ledger() != Some(index.ledger) {
            check_cluster(index).await?;
        }
        members = write(index, members, postings, feed.cursor()).await;
    }
    Ok(())
}

async fn gather(feed: &mut FeedReader) -> Result<Vec<Posting>, FeedError> {
    let of = |payments: Vec<Accepted>| payments.into_iter().flat_map(|it| Posting::keys_and_refunds_of(&it));
    let (mut postings, until) = (Vec::from_iter(of(feed.next().await?)), Instant::now() + GATHER_FOR);
    while postings.len() < POSTINGS_AT_ONCE
        && Instant::now() < until
        && let Ok(payments) = timeout_at(until, feed.next()).await
    {
        postings.extend(of(payments?));
    }
    Ok(postings)
}

/// Returns the members that took the write, and still lack something.
async fn write(
    index: &Index,
    members: Vec<(usize, Lack)>,
    postings: Vec<Posting>,
    cursor: &FeedCursor,
) -> Vec<(usize, Lack)> {
    let mut shares = vec![Vec::new(); index.databases.len()];
    postings
        .into_iter()
        .for_each(|it| shares[Layout::database_of(&it.owner, index.databases.len())].push(it));
    let members =
        members.into_iter().map(|(number, lack)| (number, lack, std::mem::take(&mut shares[number])));
    let writes = members.map(async |(number, lack, postings)| {
        match within_time(number, index.databases[number].add_earlier(&lack, cursor, postings)).await {
            Ok(true) if complete_time(cursor) < lack.start_us => {
                return Some((number, Lack { cursor: Some(cursor.clone()), ..lack }));
            }
            Ok(true) => tracing::info!("{} has every key from before its export", name(number)),
            Ok(false) => {}
            Err(error) => {
                index.meters.note_failure(Task::Read);
                tracing::warn!("cannot store the keys from before the export: {error:#}");
            }
        }
        None
    });
    join_all(Vec::from_iter(writes)).await.into_iter().flatten().collect()
}
