//! Keeping the databases up with the log of webhooks' records in the stores, and writing to it.
//!
//! A database reads the log to its end every second, and before each request. It appends the records that a store may lack.
//! Those reads go on without a slow store, so such a store is read and written by calls that wait for it.
//!
//! A part of a store's log may set a webhook that the rest removes, and the store may fail before the rest. So a database
//! takes a page only once it has every removal that follows it. A store that cannot give those counts as down.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::try_join_all;
use tokio::sync::{Mutex, oneshot};
use tokio::time::{Instant, sleep};
use tollgate_client::{Client, Error};
use tollgate_index_store::{Database, LogCursor, LogPage, Reach, Record};

use super::locker::{Locker, RECORDS_PER_ENTRY};
use crate::meters::Task;
use crate::opening::within_time;
use crate::{Index, RETRY_AFTER, name, now_us};

const PUBLISH_AT_ONCE: u32 = 256;
/// A store that answers reads may still refuse writes or listings. The others are troubled for its sake only this often.
const MEND_EVERY: Duration = Duration::from_secs(60);

pub(crate) struct Log {
    locker: Locker,
    patient: Locker,
    /// One for each database.
    followers: Vec<Follower>,
    /// Requests that wait for the same turn share an entry.
    waiting: parking_lot::Mutex<Vec<(Record, oneshot::Sender<Result<Reach>>)>>,
    appending: Mutex<()>,
}

#[derive(Default)]
struct Follower {
    turn: Mutex<()>,
    last: parking_lot::Mutex<Option<Followed>>,
    /// Where the last [scout](Log::scout) that failed began, and the mark at which it did.
    failed_scout: parking_lot::Mutex<Option<[Vec<u8>; 2]>>,
}

/// A read of the log to its end.
#[derive(Clone, Copy)]
pub(crate) struct Followed {
    pub began: Instant,
    pub stamp: u64,
    pub reach: Reach,
}

impl Log {
    pub fn new(client: Client, token: Option<&str>, databases: usize) -> Self {
        Self {
            locker: Locker::new(client.clone(), token.unwrap_or_default()),
            patient: Locker::new(client, token.unwrap_or_default()).patient(),
            followers: (0..databases).map(|_| Follower::default()).collect(),
            waiting: parking_lot::Mutex::default(),
            appending: Mutex::default(),
        }
    }

    pub fn last_followed(&self, number: usize) -> Option<Followed> {
        *self.followers[number].last.lock()
    }

    /// Gives the database every record that an answering store had at the call. Calls at the same time share the work.
    pub async fn follow(&self, number: usize, database: &Database) -> Result<Followed> {
        let (called, follower) = (Instant::now(), &self.followers[number]);
        let _turn = follower.turn.lock().await;
        if let Some(last) = self.last_followed(number).filter(|it| it.began >= called) {
            return Ok(last);
        }
        let began = Instant::now();
        let (stamp, reach) = self.read_to_end(number, database).await?;
        Ok(*follower.last.lock().insert(Followed { began, stamp, reach }))
    }

    async fn read_to_end(&self, number: usize, database: &Database) -> Result<(u64, Reach)> {
        // The database has every removal that follows these marks.
        let mut scouted = HashSet::new();
        loop {
            let (cursor, old_copies) = within_time(number, database.log_cursor()).await?;
            let (mut pages, mut reach) = self.locker.read(&cursor).await?;
            let is_open =
                |page: &LogPage, scouted: &HashSet<_>| page.has_more && !scouted.contains(&page.end);
            let open = pages.iter().filter(|it| is_open(it, &scouted));
            let passed = try_join_all(open.map(|it| self.scout(number, database, it.end.clone()))).await?;
            scouted.extend(passed.into_iter().flatten());
            if pages.extract_if(.., |it| is_open(it, &scouted)).count() > 0 {
                ensure!(!pages.is_empty(), "no store gives its log to the end");
                reach = Reach::Some;
            }
            match within_time(number, database.take_pages(&cursor, &pages, reach, now_us())).await? {
                Some(_) if old_copies == Reach::None => self.locker.import_old_copies(database).await?,
                Some(stamp) => return Ok((stamp, reach)),
                None => {}
            }
        }
    }

    /// Gives the database the removals in the rest of the log that holds this mark. Returns the marks that it has passed,
    /// or none if the store fails before the end.
    async fn scout(&self, number: usize, database: &Database, from: Vec<u8>) -> Result<HashSet<Vec<u8>>> {
        // A store that still fails at the same place then costs each read only one call.
        let failed = &self.followers[number].failed_scout;
        let known = failed.lock().clone().filter(|[began, _]| *began == from);
        let (mut passed, mut open) = (HashSet::new(), known.map_or_else(|| vec![from.clone()], Vec::from));
        // A store that was copied from another holds its marks too, so the log may fork.
        while let Some(mark) = open.pop() {
            if passed.insert(mark.clone()) {
                let (mut pages, _) = self.locker.read(&LogCursor::at(mark.clone())).await?;
                pages.retain(|it| !it.is_unknown);
                if pages.is_empty() {
                    *failed.lock() = Some([from, mark]);
                    return Ok(HashSet::new());
                }
                within_time(number, database.take_removals(&pages)).await?;
                open.extend(pages.into_iter().filter(|it| it.has_more).map(|it| it.end));
            }
        }
        Ok(passed)
    }

    /// Makes a proposed change. It fails unless some store has taken it, and says how many have.
    pub async fn commit(&self, database: &Database, record: &Record) -> Result<Reach> {
        let ((near, _), (sender, mut outcome)) = (database.log_cursor().await?, oneshot::channel());
        self.waiting.lock().push((record.clone(), sender));
        let reach = loop {
            let _turn = tokio::select! {
                biased;
                reach = &mut outcome => break reach.context("another request's write was given up")??,
                turn = self.appending.lock() => turn,
            };
            let (records, senders): (Vec<_>, Vec<_>) = {
                let mut waiting = self.waiting.lock();
                waiting.retain(|(_, sender)| !sender.is_closed());
                let count = waiting.len().min(RECORDS_PER_ENTRY);
                waiting.drain(..count).unzip()
            };
            if !records.is_empty() {
                let reach = self.locker.append(&records, &near).await;
                for sender in senders {
                    _ = sender.send(reach.as_ref().copied().map_err(|error| anyhow!("{error:#}")));
                }
            }
        };
        database.take_proposed(record, reach).await.map(|()| reach)
    }

    /// Follows the log, and appends some records that no store may have. Returns whether there may be more.
    async fn step(&self, number: usize, database: &Database, import_at: &mut Instant) -> Result<bool> {
        let before = within_time(number, database.unpublished(PUBLISH_AT_ONCE)).await?;
        let reach = self.follow(number, database).await?.reach;
        let (near, old_copies) = database.log_cursor().await?;
        if old_copies < reach && Instant::now() >= *import_at {
            *import_at = Instant::now() + MEND_EVERY;
            self.locker.import_old_copies(database).await?;
        }
        let due = still_lacking(database, &before, Reach::Some).await?;
        for records in due.chunks(RECORDS_PER_ENTRY) {
            self.locker.append(records, &near).await?;
        }
        Ok(due.len() >= RECORDS_PER_ENTRY)
    }

    /// Gives the database the rest of every store's log, even a slow store's, or else nothing. Also returns whether it did.
    pub async fn read_patiently(&self, number: usize, database: &Database) -> Result<(Reach, bool)> {
        let from = within_time(number, database.log_cursor()).await?.0.of_all_stores();
        let (mut cursor, mut reads, mut has_more) = (from.clone(), Vec::new(), true);
        while has_more {
            let (pages, reach) = self.patient.read(&cursor).await?;
            if reach < Reach::All {
                return Ok((reach, false));
            }
            (cursor, has_more) = (cursor.after(&pages, reach), pages.iter().any(|it| it.has_more));
            reads.push(pages);
        }
        Ok((Reach::All, within_time(number, database.take_whole_logs(&from, &reads)).await?))
    }

    /// Reads a store that the other reads miss, and appends some records that a store lacks, if all stores answer. Returns how long to pause.
    async fn mend(&self, number: usize, database: &Database) -> Result<Duration> {
        let before = within_time(number, database.unpublished(PUBLISH_AT_ONCE)).await?;
        let is_any_missed = self.last_followed(number).is_some_and(|it| it.reach < Reach::All);
        if (before.is_empty() && !is_any_missed)
            || self.read_patiently(number, database).await?.0 < Reach::All
        {
            return Ok(RETRY_AFTER);
        }
        let due = still_lacking(database, &before, Reach::All).await?;
        for records in due.chunks(RECORDS_PER_ENTRY) {
            if self.patient.append(records, &database.log_cursor().await?.0).await? < Reach::All {
                tracing::warn!("a store of the archive has not taken some records of webhooks");
                return Ok(MEND_EVERY);
            }
            // The cursor must pass the records in every store, or a store could go back without them unnoticed.
            if self.read_patiently(number, database).await?.0 == Reach::All {
                database.note_in_all_stores(records).await?;
            }
        }
        Ok(if due.len() >= RECORDS_PER_ENTRY { Duration::ZERO } else { RETRY_AFTER })
    }
}

/// Those from `before` a read of the log that still have less than this reach. So a record that a request has just appended
/// gets the chance to be read back first.
async fn still_lacking(database: &Database, before: &[(Record, Reach)], reach: Reach) -> Result<Vec<Record>> {
    let lacking = database.unpublished(PUBLISH_AT_ONCE).await?.into_iter();
    let due = lacking.filter(|it| it.1 < reach && before.iter().any(|(record, _)| *record == it.0));
    Ok(due.map(|it| it.0).collect())
}

/// Fails if the nodes give the index's token no locker at all. One that is revoked later only makes the index unready.
pub(crate) async fn run(index: Arc<Index>, number: usize) -> Result<()> {
    let mut import_at = Instant::now();
    loop {
        let step = index.log.step(number, &index.databases[number], &mut import_at).await;
        if let Err(error) = &step {
            if let Some(Error::Denied(why)) = error.downcast_ref()
                && index.log.followers.iter().all(|it| it.last.lock().is_none())
            {
                bail!(
                    "the index cannot keep its log of webhooks: {why}. Its token needs `--scope pay,feed --no-rate-limit`"
                );
            }
            index.meters.note_failure(Task::WebhookLog);
            tracing::warn!("{} cannot follow the log of webhooks: {error:#}", name(number));
        }
        if !matches!(step, Ok(true)) {
            sleep(RETRY_AFTER).await;
        }
    }
}

/// It has a task of its own, so that waiting for a slow store delays neither requests nor deliveries.
pub(crate) async fn run_mending(index: Arc<Index>, number: usize) -> Result<()> {
    loop {
        let pause = index.log.mend(number, &index.databases[number]).await.unwrap_or_else(|error| {
            index.meters.note_failure(Task::WebhookLog);
            tracing::warn!("{} cannot mend the log of webhooks: {error:#}", name(number));
            RETRY_AFTER
        });
        sleep(pause).await;
    }
}
