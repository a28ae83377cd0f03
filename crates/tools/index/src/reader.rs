//! One reader of the feed, which copies a range of payment IDs into the inboxes of all databases.
//!
//! Each database has a cursor of its own. A session reads from a cursor that none of them is behind, and ends at any
//! surprise. The next one starts from what the databases then say, so there is only one way to recover.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::{join_all, try_join_all};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tollgate_client::feed::{Accepted, FeedCursor, FeedError, FeedReader, OwnerFilter};
use tollgate_index_store::{Appended, Layout, Misfit, Posting, Rewind, complete_time};

use crate::{Index, POLL_EVERY, RETRY_AFTER, name, now_us, opening};

/// Payments are gathered for this long, so that a busy feed does not make a transaction of each batch.
const GATHER_FOR: Duration = Duration::from_millis(25);
const STEP_PAYMENTS: usize = 4_000;
const QUEUED_STEPS: usize = 32;
const WRITE_PAYMENTS: usize = 16_000;
/// The reader slows down while a database has more postings than this that it could settle.
const MOST_BACKLOG: u64 = 400_000;
/// A database that takes longer is left out of the next session.
const DATABASE_WITHIN: Duration = Duration::from_secs(10);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// A database that takes part in a session.
struct Member {
    number: usize,
    epoch: u32,
    cursor: FeedCursor,
}

/// Some payments, all of one epoch, and the cursor after them.
type Step = (Vec<Accepted>, FeedCursor);

pub(crate) async fn run(index: Arc<Index>, reader: u32) -> Result<()> {
    loop {
        match session(&index, reader).await {
            Ok(()) => {}
            Err(error) if error.is::<Misfit>() || error.is::<FeedError>() => return Err(error),
            Err(error) => {
                tracing::warn!("reader {reader}: {error:#}");
                sleep(RETRY_AFTER / 4).await;
            }
        }
    }
}

async fn session(index: &Arc<Index>, reader: u32) -> Result<()> {
    let (mut members, mut tasks) = (Vec::new(), JoinSet::new());
    for (number, found) in
        join_all((0..index.databases.len()).map(|it| join(index, it, reader))).await.into_iter().enumerate()
    {
        match found {
            Ok(member) => members.push(member),
            Err(error) if error.is::<Misfit>() => return Err(error),
            Err(error) => {
                tracing::warn!("reader {reader}: {error:#}");
                tasks.spawn(wait_for_return(index.clone(), number));
            }
        }
    }
    let (sender, mut steps) = mpsc::channel(QUEUED_STEPS);
    if let Some(start) = starting_cursor(&members) {
        let feed = FeedReader::new(index.endpoints.clone(), start, OwnerFilter::default())?;
        tasks.spawn(read(feed, sender));
    }
    let mut next = None;
    loop {
        let (mut payments, mut cursor) = match next.take() {
            Some(step) => step,
            None => tokio::select! {
                Some(step) = steps.recv() => step,
                ended = tasks.join_next() => return end(index, reader, &members, ended.context("it has no task")??).await,
            },
        };
        if let Some(epoch) = cursor.epoch().filter(|epoch| members.iter().any(|it| it.epoch < *epoch)) {
            // This is the epoch's first step, at which every watermark is the cut.
            let cause = Rewind::Epoch { epoch, cut_us: cursor.complete_until() };
            return try_join_all(members.iter().map(|it| index.databases[it.number].rewind(cause)))
                .await
                .map(drop);
        }
        while payments.len() < WRITE_PAYMENTS
            && next.is_none()
            && let Ok(step) = steps.try_recv()
        {
            if step.1.epoch() == cursor.epoch() {
                payments.extend(step.0);
                cursor = step.1;
            } else {
                next = Some(step);
            }
        }
        if !write(index, reader, &mut members, &payments, &cursor).await? {
            sleep(POLL_EVERY).await;
            return Ok(());
        }
    }
}

async fn join(index: &Index, number: usize, reader: u32) -> Result<Member> {
    within_time(number, async {
        let epoch = opening::open(index, number).await?.epoch;
        Ok(Member { number, epoch, cursor: index.databases[number].cursor(reader).await? })
    })
    .await
}

async fn within_time<T>(database: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = timeout(DATABASE_WITHIN, work).await.unwrap_or_else(|_| Err(anyhow!("it does not answer")));
    outcome.with_context(|| format!("cannot use {}", name(database)))
}

async fn wait_for_return(index: Arc<Index>, number: usize) -> Result<(), FeedError> {
    loop {
        sleep(RETRY_AFTER).await;
        if within_time(number, opening::open(&index, number)).await.err().is_none_or(|it| it.is::<Misfit>()) {
            return Ok(());
        }
    }
}

/// A stored cursor if one will do, since a new one needs the archive.
fn starting_cursor(members: &[Member]) -> Option<FeedCursor> {
    let suits = |cursor: &&FeedCursor| {
        members.iter().all(|it| cursor.epoch() <= Some(it.epoch) && is_not_beyond(cursor, &it.cursor))
    };
    let since = members.iter().map(|it| complete_time(&it.cursor)).min()?;
    let stored = members.iter().map(|it| &it.cursor).find(suits).cloned();
    Some(stored.unwrap_or_else(|| FeedCursor::new(members[0].cursor.range(), since)))
}

/// Whether `other` has passed every payment that `cursor` has.
fn is_not_beyond(cursor: &FeedCursor, other: &FeedCursor) -> bool {
    cursor.since() <= complete_time(other)
        && cursor.places().all(|place| place.watermark <= other.complete_in(place.range).max(other.since()))
}

async fn read(mut feed: FeedReader, steps: mpsc::Sender<Step>) -> Result<(), FeedError> {
    let (mut warned, mut sent) = (Instant::now(), feed.cursor().clone());
    loop {
        let (mut payments, until) = (feed.next().await?, Instant::now() + GATHER_FOR);
        // An epoch's first batch is a step by itself.
        while payments.len() < STEP_PAYMENTS
            && feed.cursor().epoch() == sent.epoch()
            && !feed.cursor().awaits_epoch()
            && let Ok(more) = timeout_at(until, feed.next()).await
        {
            payments.extend(more?);
        }
        if let Some(trouble) = feed.trouble().filter(|_| warned.elapsed() > WARN_EVERY) {
            tracing::warn!("the feed is being read again: {trouble}");
            warned = Instant::now();
        }
        if *feed.cursor() != sent {
            sent.clone_from(feed.cursor());
            if steps.send((payments, sent.clone())).await.is_err() {
                return Ok(());
            }
        }
    }
}

/// Returns false if a database has another cursor than it should.
async fn write(
    index: &Index,
    reader: u32,
    members: &mut [Member],
    payments: &[Accepted],
    cursor: &FeedCursor,
) -> Result<bool> {
    let mut shares = vec![Vec::new(); index.databases.len()];
    let mut stored = vec![None; shares.len()];
    members.iter().for_each(|it| stored[it.number] = Some(&it.cursor));
    for payment in payments {
        for posting in Posting::all_of(payment) {
            let number = Layout::database_of(&posting.owner, shares.len());
            if stored[number].is_some_and(|it| payment.timestamp > it.since() && !it.has_passed(payment)) {
                shares[number].push(posting);
            }
        }
    }
    let is_ahead = |it: &Member| cursor.epoch() <= it.cursor.epoch() && is_not_beyond(cursor, &it.cursor);
    let appends = members.iter_mut().filter(|it| !is_ahead(it)).map(|member| {
        let (number, postings) = (member.number, std::mem::take(&mut shares[member.number]));
        let from = std::mem::replace(&mut member.cursor, cursor.clone());
        within_time(number, async move {
            index.databases[number].append(reader, (&from, cursor), postings, now_us()).await
        })
    });
    let outcomes = join_all(appends).await.into_iter().collect::<Result<Vec<_>>>()?;
    index.clock.hurry_past(payments.iter().map(|it| it.timestamp).max().unwrap_or(0));
    if outcomes.iter().any(|it| matches!(it, Appended::Done { backlog } if *backlog > MOST_BACKLOG)) {
        sleep(RETRY_AFTER).await;
    }
    Ok(!outcomes.contains(&Appended::Moved))
}

/// A task of the session has ended: a database has come back, or the feed has refused the cursor.
async fn end(index: &Index, reader: u32, members: &[Member], outcome: Result<(), FeedError>) -> Result<()> {
    let Err(FeedError::RolledBack(why)) = &outcome else { return Ok(outcome?) };
    tracing::warn!("the ledger has lost payments that reader {reader} had read: {why}");
    // An accepted loss has no cut, so everything is read again.
    let cut_us = why.split_once("was cut at timestamp ").and_then(|(_, time)| time.parse().ok()).unwrap_or(0);
    let rewind = |it| {
        let &Member { number, ref cursor, .. } = it;
        index.databases[number].rewind(Rewind::Loss { reader, cursor, cut_us })
    };
    try_join_all(members.iter().map(rewind)).await.map(drop)
}
