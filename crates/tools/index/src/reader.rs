//! One reader of the feed, which copies a range of payment IDs into the inboxes of all databases.
//!
//! Each database has a cursor of its own. A session reads from a cursor that none of them is behind, and ends at any
//! surprise. The next one starts from what the databases then say, so there is only one way to recover.
//!
//! A database that fails, or is far behind, gets sessions of its own until it has caught up, so that it holds back no other.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::join_all;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tollgate_client::feed::{Accepted, FeedCursor, FeedError, FeedReader, OwnerFilter};
use tollgate_index_store::{Appended, Layout, Misfit, Posting, Rewind, complete_time};

use crate::meters::Task;
use crate::opening::{Unusable, within_time};
use crate::{Index, POLL_EVERY, RETRY_AFTER, now_us, opening};

/// Payments are gathered for this long, so that a busy feed does not make a transaction of each batch.
const GATHER_FOR: Duration = Duration::from_millis(25);
const STEP_PAYMENTS: usize = 4_000;
const QUEUED_STEPS: usize = 32;
const WRITE_PAYMENTS: usize = 16_000;
/// The reader slows down while a database has more postings than this that it could settle.
const MOST_BACKLOG: u64 = 400_000;
/// A database joins the others again once it is this close to them.
const CAUGHT_UP_US: u64 = 1_000_000;
const FAR_BEHIND_US: u64 = 60_000_000;
/// How long a database may keep the others waiting, before it is set apart.
const JOIN_LAG: Duration = Duration::from_secs(3);
const WRITE_LAG: Duration = Duration::from_secs(1);
const LAG_PER_PAYMENT: Duration = Duration::from_micros(500);
const WARN_EVERY: Duration = Duration::from_secs(10);

/// A database that takes part in a session.
struct Member {
    number: usize,
    epoch: u32,
    cursor: FeedCursor,
}

impl Member {
    /// The epoch of the cluster on whose word it has got so far, unless it has got nowhere. A cursor that a rewind or an export
    /// has left is only a time, which came from the database's epoch.
    fn issued_in(&self) -> Option<u32> {
        let is_blank = self.cursor.epoch().is_none() && self.cursor.since() == 0;
        self.cursor.issued_in().max(Some(self.epoch)).filter(|_| !is_blank)
    }
}

/// Some payments, all of one epoch, and the cursor after them.
type Step = (Vec<Accepted>, FeedCursor);

/// Which databases a session writes to. Each kind holds the time until which the common one is complete.
#[derive(Clone, Copy)]
enum Company<'a> {
    Common(&'a [usize], &'a AtomicU64),
    Apart(usize, &'a AtomicU64),
}

enum Ending {
    Surprise,
    CaughtUp,
}

pub(crate) async fn run(index: Arc<Index>, reader: u32) -> Result<()> {
    let (mut common, mut apart) = (Vec::from_iter(0..index.databases.len()), JoinSet::new());
    let common_us = Arc::new(AtomicU64::new(0));
    loop {
        let ended = tokio::select! {
            ended = session(&index, reader, Company::Common(&common, &common_us)), if !common.is_empty() => ended,
            Some(number) = apart.join_next() => {
                common.push(number??);
                continue;
            }
        };
        let Err(error) = ended else { continue };
        if let Some(&Unusable(number)) = error.downcast_ref() {
            common.retain(|it| *it != number);
            apart.spawn(catch_up(index.clone(), reader, number, common_us.clone()));
        }
        pause_after(&index, reader, error).await?;
    }
}

/// Returns the database's number once it can join the others again.
async fn catch_up(index: Arc<Index>, reader: u32, number: usize, common_us: Arc<AtomicU64>) -> Result<usize> {
    loop {
        sleep(RETRY_AFTER / 4).await;
        match session(&index, reader, Company::Apart(number, &common_us)).await {
            Ok(Ending::CaughtUp) => return Ok(number),
            Ok(Ending::Surprise) => {}
            Err(error) => pause_after(&index, reader, error).await?,
        }
    }
}

/// Passes on the errors that no further session could mend.
async fn pause_after(index: &Index, reader: u32, error: anyhow::Error) -> Result<()> {
    if error.is::<Misfit>() || error.is::<FeedError>() {
        return Err(error);
    }
    index.meters.note_failure(Task::Read);
    tracing::warn!("reader {reader}: {error:#}");
    sleep(RETRY_AFTER / 4).await;
    Ok(())
}

async fn session(index: &Arc<Index>, reader: u32, company: Company<'_>) -> Result<Ending> {
    let numbers = match &company {
        Company::Common(numbers, _) => numbers,
        Company::Apart(number, _) => std::slice::from_ref(number),
    };
    let mut members =
        together(numbers.iter().map(|&it| (it, join(index.clone(), it, reader))).collect(), JOIN_LAG).await?;
    let (epoch, foremost_us) =
        members.iter().map(|it| (it.epoch, complete_time(&it.cursor))).max().unwrap_or_default();
    if let Company::Common(_, common_us) = company {
        common_us.store(foremost_us, Relaxed);
    }
    // The feed may refuse a cursor from before a restore, and the whole session is then rewound.
    let is_behind =
        |it: &&Member| it.epoch < epoch || complete_time(&it.cursor) + FAR_BEHIND_US < foremost_us;
    if let Some(last) = members.iter().find(is_behind) {
        return Err(
            anyhow!("it is far behind the others, and catches up by itself").context(Unusable(last.number))
        );
    }
    let start = starting_cursor(&members).context("it has no database")?;
    let (mut tasks, (sender, mut steps), mut ledger) =
        (JoinSet::new(), mpsc::channel(QUEUED_STEPS), start.ledger());
    tasks.spawn(read(FeedReader::new(index.endpoints.clone(), start, OwnerFilter::default())?, sender));
    let mut next = None;
    loop {
        let (mut payments, mut cursor) = match next.take() {
            Some(step) => step,
            None => tokio::select! {
                Some(step) = steps.recv() => step,
                ended = tasks.join_next() => return end(index, reader, &members, ended.context("it has no task")??).await.map(|()| Ending::Surprise),
            },
        };
        // Nodes judge the ledger of a cursor that has one. A drill's feed names the ledger that it rehearses.
        if std::mem::replace(&mut ledger, cursor.ledger()).is_none() && ledger != Some(index.ledger) {
            opening::check_cluster(index).await?;
        }
        if let Some(epoch) = cursor.epoch().filter(|epoch| members.iter().any(|it| it.epoch < *epoch)) {
            // This is the epoch's first step, at which every watermark is the cut.
            let cause = Rewind::Epoch { epoch, cut_us: cursor.complete_until() };
            return rewind(index, &members, |_| cause).await.map(|()| Ending::Surprise);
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
            return Ok(Ending::Surprise);
        }
        match company {
            Company::Common(_, common_us) => common_us.store(complete_time(&cursor), Relaxed),
            Company::Apart(_, common_us)
                if complete_time(&cursor) + CAUGHT_UP_US >= common_us.load(Relaxed) =>
            {
                return Ok(Ending::CaughtUp);
            }
            Company::Apart(..) => {}
        }
    }
}

/// Does some work in each of these databases. Once one has ended, it waits only for `lag` for each next one. Each has a task
/// of its own, since SQLite blocks its task while a disk hangs.
async fn together<T: Send + 'static>(
    work: Vec<(usize, impl Future<Output = Result<T>> + Send + 'static)>,
    lag: Duration,
) -> Result<Vec<T>> {
    let (mut open, mut outcomes, mut tasks) = (Vec::new(), Vec::new(), JoinSet::new());
    for (number, work) in work {
        open.push(number);
        tasks.spawn(async move { (number, work.await) });
    }
    while let Some(&slow) = open.first() {
        let limit = if outcomes.is_empty() { Duration::MAX } else { lag };
        let Ok(Some(ended)) = timeout(limit, tasks.join_next()).await else {
            outcomes.push(Err(
                anyhow!("it keeps the others waiting, and catches up by itself").context(Unusable(slow))
            ));
            break;
        };
        let (number, outcome) = ended?;
        open.retain(|it| *it != number);
        outcomes.push(outcome);
    }
    outcomes.into_iter().collect()
}

async fn join(index: Arc<Index>, number: usize, reader: u32) -> Result<Member> {
    opening::first_look(&index, number).await?;
    let (epoch, database) =
        (within_time(number, opening::open(&index, number)).await?.epoch, &index.databases[number]);
    database.upgrade().await.context(Unusable(number))?;
    Ok(Member { number, epoch, cursor: within_time(number, database.cursor(reader)).await? })
}

/// It is made of the stored cursors if they will do, since a new one needs the archive.
fn starting_cursor(members: &[Member]) -> Option<FeedCursor> {
    let suits = |cursor: &&FeedCursor| {
        members.iter().all(|it| cursor.epoch() <= Some(it.epoch) && is_not_beyond(cursor, &it.cursor))
    };
    let since = members.iter().map(|it| complete_time(&it.cursor)).min()?;
    let cursors = || members.iter().map(|it| &it.cursor);
    let stored = cursors().chain(&earliest_of(cursors())).find(suits).cloned();
    let start = stored.unwrap_or_else(|| FeedCursor::new(members[0].cursor.range(), since));
    // The feed judges only this cursor, so it answers for the oldest word that any member relies on.
    Some(match members.iter().filter_map(Member::issued_in).min() {
        Some(epoch) => start.as_issued_in(epoch),
        None => start,
    })
}

/// A cursor with the earliest of their places in each shard.
fn earliest_of<'a>(cursors: impl Iterator<Item = &'a FeedCursor> + Clone) -> Option<FeedCursor> {
    let first = cursors.clone().min_by_key(|it| it.since())?;
    let mut places = Vec::from_iter(
        cursors.filter(|it| it.epoch() == first.epoch()).flat_map(FeedCursor::places).copied(),
    );
    // A place from before a split has the wider range.
    places.sort_by_key(|it| (it.range.first, Reverse(it.range.last), it.position, it.watermark));
    places.dedup_by(|later, kept| later.range.first <= kept.range.last);
    Some(first.part(places))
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
    index: &Arc<Index>,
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
        // A cursor never goes back in any shard. Until the session has passed it in all, only the postings are stored.
        let to = if is_not_beyond(&member.cursor, cursor) { cursor } else { &member.cursor }.clone();
        let from = std::mem::replace(&mut member.cursor, to.clone());
        let index = index.clone();
        let append =
            async move { index.databases[number].append(reader, (&from, &to), postings, now_us()).await };
        (number, within_time(number, append))
    });
    let outcomes = together(appends.collect(), WRITE_LAG + LAG_PER_PAYMENT * payments.len() as u32).await?;
    index.meters.payments_read.inc_by(payments.len() as u64);
    index.clock.hurry_past(payments.iter().map(|it| it.timestamp).max().unwrap_or(0));
    if outcomes.iter().any(|it| matches!(it, Appended::Done { backlog } if *backlog > MOST_BACKLOG)) {
        sleep(RETRY_AFTER).await;
    }
    Ok(!outcomes.contains(&Appended::Moved))
}

/// The feed has refused the cursor.
async fn end(index: &Index, reader: u32, members: &[Member], outcome: Result<(), FeedError>) -> Result<()> {
    let Err(FeedError::RolledBack(why)) = &outcome else { return Ok(outcome?) };
    tracing::warn!("the ledger has lost payments that reader {reader} had read: {why}");
    // An accepted loss has no cut, so everything is read again.
    let cut_us = why.split_once("was cut at timestamp ").and_then(|(_, time)| time.parse().ok()).unwrap_or(0);
    rewind(index, members, |it| Rewind::Loss { reader, cursor: &it.cursor, cut_us }).await
}

/// One that fails does not cut the others short.
async fn rewind<'a>(
    index: &Index,
    members: &'a [Member],
    cause: impl Fn(&'a Member) -> Rewind<'a>,
) -> Result<()> {
    let rewinds = Vec::from_iter(members.iter().map(|it| index.databases[it.number].rewind(cause(it))));
    join_all(rewinds)
        .await
        .into_iter()
        .zip(members)
        .try_for_each(|(outcome, it)| outcome.context(Unusable(it.number)))
}

#[cfg(test)]
mod tests {
    use tollgate_feed::{FeedBatch, FeedPlace, IdRange};
    use tollgate_payment::LedgerId;

    use super::*;

    #[test]
    fn databases_that_are_each_ahead_in_one_shard_need_no_new_cursor() {
        let cursor = |shards: &[(u32, u32, u64)]| {
            let place = |&(first, last, at)| FeedPlace {
                position: at,
                epoch: 0,
                range: IdRange { first, last },
                serial: at,
                watermark: at,
                is_ended: false,
            };
            let mut cursor = FeedCursor::default();
            cursor
                .apply(&FeedBatch::Epoch {
                    ledger: LedgerId([1; 16]),
                    places: shards.iter().map(place).collect(),
                    issued_in: None,
                })
                .unwrap();
            cursor
        };
        let stored =
            [cursor(&[(0, 9, 1), (10, 19, 5), (20, u32::MAX, 5)]), cursor(&[(0, 9, 2), (10, u32::MAX, 4)])];
        let start = starting_cursor(&stored.map(|cursor| Member { number: 0, epoch: 0, cursor }));
        assert_eq!(start, Some(cursor(&[(0, 9, 1), (10, u32::MAX, 4)])));
    }

    #[test]
    fn a_session_answers_for_the_oldest_epoch_that_a_database_relies_on() {
        let (blank, time) = (FeedCursor::default(), FeedCursor::new(IdRange::ALL, 7));
        let issued_in = |cursors: &[FeedCursor]| {
            let members = cursors.iter().cloned().map(|cursor| Member { number: 0, epoch: 1, cursor });
            starting_cursor(&Vec::from_iter(members)).unwrap().issued_in()
        };
        let later = time.clone().as_issued_in(2);
        assert_eq!(issued_in(&[blank.clone(), blank.clone()]), None);
        assert_eq!(issued_in(&[blank.clone(), later.clone()]), Some(2));
        assert_eq!(issued_in(&[later, blank, time]), Some(1));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_database_that_blocks_its_task_holds_up_no_other() {
        let [(_hangs, hung), (works, sound)] = [(); 2].map(|()| std::sync::mpsc::channel());
        works.send(()).unwrap();
        let write = async |disk: std::sync::mpsc::Receiver<()>| {
            Ok(tokio::task::block_in_place(|| disk.recv_timeout(Duration::from_secs(120)))?)
        };
        let error = together(vec![(3, write(hung)), (4, write(sound))], Duration::ZERO).await.unwrap_err();
        assert!(matches!(error.downcast_ref(), Some(Unusable(3))), "{error:#}");
    }
}
