//! Keeping the databases up with the log of webhooks' records in the stores, and writing to it.
//!
//! A database reads the log to its end every second, and before each request. It appends the records that a store may lack.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tokio::sync::{Mutex, oneshot};
use tokio::time::{Instant, sleep};
use tollgate_client::{Client, Error};
use tollgate_index_store::{Database, Reach, Record};

use super::locker::{Locker, RECORDS_PER_ENTRY};
use crate::meters::Task;
use crate::opening::within_time;
use crate::{Index, RETRY_AFTER, name, now_us};

const PUBLISH_AT_ONCE: u32 = 256;
/// A store that answers reads may still refuse writes or listings. The others are troubled for its sake only this often.
const MEND_EVERY: Duration = Duration::from_secs(60);

pub(crate) struct Log {
    locker: Locker,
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
}

/// A read of the log to its end.
#[derive(Clone, Copy)]
pub(crate) struct Followed {
    pub began: Instant,
    pub stamp: u64,
    /// `None` if the nodes give this index no locker. It then works from its databases alone.
    reach: Reach,
}

impl Log {
    pub fn new(client: Client, token: Option<&str>, databases: usize) -> Self {
        Self {
            locker: Locker::new(client, token.unwrap_or_default()),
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
        let (stamp, reach) = or_without_locker(self.read_to_end(number, database).await, (0, Reach::None))?;
        Ok(*follower.last.lock().insert(Followed { began, stamp, reach }))
    }

    async fn read_to_end(&self, number: usize, database: &Database) -> Result<(u64, Reach)> {
        loop {
            let (cursor, old_copies) = within_time(number, database.log_cursor()).await?;
            let (pages, reach) = self.locker.read(&cursor).await?;
            match within_time(number, database.take_pages(&cursor, &pages, reach, now_us())).await? {
                Some(_) if old_copies == Reach::None => self.locker.import_old_copies(database).await?,
                Some(stamp) => return Ok((stamp, reach)),
                None => {}
            }
        }
    }

    /// Makes a proposed change. It fails unless some store has taken it.
    pub async fn commit(&self, database: &Database, record: &Record) -> Result<()> {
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
                let reach = or_without_locker(self.locker.append(&records, &near).await, Reach::None);
                for sender in senders {
                    _ = sender.send(reach.as_ref().copied().map_err(|error| anyhow!("{error:#}")));
                }
            }
        };
        database.take_proposed(record, reach).await
    }

    /// Follows the log, and appends some records that a store lacks. Returns whether there may be more.
    async fn step(&self, number: usize, database: &Database, mend_at: &mut Instant) -> Result<bool> {
        // A record that a request has just appended gets the chance to be read back first.
        let before = within_time(number, database.unpublished(PUBLISH_AT_ONCE)).await?;
        let mut reach = self.follow(number, database).await?.reach;
        if Instant::now() < *mend_at {
            reach = reach.min(Reach::Some);
        }
        let (near, old_copies) = database.log_cursor().await?;
        if old_copies < reach {
            *mend_at = Instant::now() + MEND_EVERY;
            self.locker.import_old_copies(database).await?;
        }
        let lacking = database.unpublished(PUBLISH_AT_ONCE).await?.into_iter();
        let due = lacking.filter(|it| it.1 < reach && before.iter().any(|(record, _)| *record == it.0));
        let due = Vec::from_iter(due.map(|it| it.0));
        for records in due.chunks(RECORDS_PER_ENTRY) {
            if self.locker.append(records, &near).await? < reach {
                *mend_at = Instant::now() + MEND_EVERY;
                break;
            }
        }
        Ok(due.len() >= RECORDS_PER_ENTRY)
    }
}

pub(crate) async fn run(index: Arc<Index>, number: usize) -> Result<()> {
    let mut mend_at = Instant::now();
    loop {
        let step = index.log.step(number, &index.databases[number], &mut mend_at).await;
        if let Err(error) = &step {
            index.meters.note_failure(Task::WebhookLog);
            tracing::warn!("{} cannot follow the log of webhooks: {error:#}", name(number));
        }
        if !matches!(step, Ok(true)) {
            sleep(RETRY_AFTER).await;
        }
    }
}

fn or_without_locker<T>(outcome: Result<T>, without: T) -> Result<T> {
    outcome.or_else(|error| {
        if matches!(error.downcast_ref(), Some(Error::Denied(_))) { Ok(without) } else { Err(error) }
    })
}
