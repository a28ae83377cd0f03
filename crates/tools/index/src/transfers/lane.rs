//! The task that decides one partition's transfers in this process.
//!
//! Its memory is a cache of the partition's log. Other processes may write that too, and the first to take a place wins.

use std::sync::Arc;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use sha2::{Digest, Sha256};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, sleep_until};
use tollgate_client::Client;
use tollgate_index_store::{Place, Snapshot};
use tollgate_payment::{Expiry, Payment, PaymentId};

use super::book::Book;
use super::fence::{self, Last, Share, Step, first_live};
use super::pace::Pace;
use super::{Obstacle, Order, Part, Verdict, round};
use crate::{Index, RETRY_AFTER, name, now_us, opening};

/// A batch takes requests until it has so many payees.
const BATCH_PAYEES: usize = 4_000;
/// Closing takes a few steps, and another process may take the place at any.
const MOST_STEPS: usize = 32;

pub(super) struct Request {
    pub orders: Vec<Order>,
    pub reply: oneshot::Sender<Vec<Verdict>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Batch {
    read_until_us: u64,
    /// With none, it closes its expiry. One that only backs a refusal has an empty one instead.
    bodies: Vec<Vec<u8>>,
}

pub(super) struct Lane {
    index: Arc<Index>,
    client: Client,
    share: Share,
    cache: Cache,
    /// How many batches it has seen since it last paced itself.
    unpaced: u32,
}

#[derive(Default)]
struct Cache {
    book: Book,
    last: Option<Last>,
    /// The last batch's, until it is confirmed.
    unconfirmed: Vec<Payment>,
    /// The epoch and time of the last snapshot.
    reached: (u32, u64),
}

impl Lane {
    pub fn new(index: Arc<Index>, client: Client, database: usize, partition: u32) -> Self {
        let (databases, partitions) = (index.databases.len() as u32, index.databases[database].partitions());
        let share = Share { databases, database: database as u32, partitions, partition };
        Self { index, client, share, cache: Cache::default(), unpaced: 0 }
    }

    pub async fn run(mut self, mut requests: mpsc::Receiver<Request>, pace: Arc<Pace>) {
        while let Some(first) = requests.recv().await {
            let (mut orders, mut replies, mut payees, mut next) = (Vec::new(), Vec::new(), 0, Some(first));
            while let Some(request) = next {
                if !request.reply.is_closed() {
                    payees += request.orders.iter().map(|it| it.payees.len()).sum::<usize>();
                    replies.push((request.orders.len(), request.reply));
                    orders.extend(request.orders);
                }
                next = if payees < BATCH_PAYEES { requests.try_recv().ok() } else { None };
            }
            match self.decide(&orders).await.map(Vec::into_iter) {
                Ok(mut verdicts) => {
                    replies
                        .into_iter()
                        .for_each(|(count, it)| _ = it.send(verdicts.by_ref().take(count).collect()));
                }
                Err(error) => {
                    tracing::warn!(
                        "cannot make transfers in {}: {error:#}",
                        name(self.share.database as usize)
                    );
                    drop(replies);
                    sleep(RETRY_AFTER / 4).await;
                }
            }
            if self.unpaced > 0 {
                sleep_until(pace.count(std::mem::take(&mut self.unpaced), self.index.clock.shards())).await;
            }
        }
    }

    async fn decide(&mut self, orders: &[Order]) -> Result<Vec<Verdict>> {
        let Some(newest) = orders.iter().max_by_key(|it| it.needed.0) else { return Ok(Vec::new()) };
        let mut owners = Vec::from_iter(orders.iter().map(|it| it.account.owner));
        owners.sort_unstable();
        owners.dedup();
        let index = self.index.clone();
        for _ in 0..MOST_STEPS {
            let mut snapshot = index.databases[self.share.database as usize].snapshot(newest.account).await?;
            self.catch_up(&mut snapshot).await?;
            let (epoch, settled_us) = self.cache.reached;
            let step = match epoch == newest.needed.0 {
                true => fence::next_step(self.cache.last.as_ref(), epoch, newest.opened_us, settled_us),
                false => Step::Wait("the ledger has just been restored"),
            };
            let place = match step {
                Step::Confirm => {
                    snapshot.close().await?;
                    self.confirm().await?;
                    continue;
                }
                Step::Close(place) => {
                    snapshot.close().await?;
                    self.log(place, None).await?;
                    continue;
                }
                Step::Write(place) => Ok(place),
                Step::Wait(why) => Err(why),
            };
            let book = &mut self.cache.book;
            book.drop_decided(&owners, &mut snapshot).await?;
            book.ask_about(&owners, &self.client);
            let mut verdicts =
                round::decide(orders, book, &mut snapshot, place.map(|it| Expiry(it.expiry))).await?;
            snapshot.close().await?;
            if verdicts.iter().any(awaits_the_feed) {
                index.clock.hurry_past(now_us());
            }
            let bodies = Vec::from_iter(verdicts.iter().flat_map(Verdict::new_bodies).cloned());
            // Only a place that the ledger confirms shows that the log lacks no body.
            let refuses = verdicts.iter().any(Verdict::denies_a_body);
            if bodies.is_empty() && !refuses {
                return Ok(verdicts);
            }
            let place = place.expect("all else waits without one");
            if self.log(place, Some(bodies)).await? {
                if refuses && !self.is_live(place).await? {
                    let refusals = verdicts.iter_mut().filter(|it| it.denies_a_body());
                    refusals.for_each(|it| *it = Verdict::wait("the index is too far behind the ledger"));
                }
                return Ok(verdicts);
            }
        }
        Ok(vec![Verdict::wait("other processes of the index are busy with these owners"); orders.len()])
    }

    /// Nobody closes a place that has expired, so to have got one says nothing of bodies that expire later.
    async fn is_live(&self, place: Place) -> Result<bool> {
        let any_shard = self.client.watermark(PaymentId(rand::random())).await?;
        Ok(first_live(any_shard.timestamp_us) <= place.expiry)
    }

    /// Reads the batches that others have logged, or all of them if the database has gone back.
    async fn catch_up(&mut self, snapshot: &mut Snapshot<'_>) -> Result<()> {
        opening::check_ledger(&self.index, &snapshot.state)?;
        ensure!(
            snapshot.state.partitions == self.share.partitions,
            "it was made by another kind of database"
        );
        let (epoch, settled_us) = (snapshot.state.epoch, snapshot.complete_until_us);
        let mut later = None;
        if let Some(last) =
            self.cache.last.filter(|_| epoch == self.cache.reached.0 && settled_us >= self.cache.reached.1)
        {
            let mut batches = snapshot.batches_from(last.place).await?;
            if batches.first().is_some_and(|(place, bytes)| *place == last.place && hash(bytes) == last.hash)
            {
                self.unpaced += batches.len() as u32 - 1;
                later = Some(batches.split_off(1));
            }
        }
        let batches = match later {
            Some(later) => later,
            None => {
                self.cache = Cache::default();
                snapshot.batches_from(Place { epoch, ..Place::default() }).await?
            }
        };
        self.cache.reached = (epoch, settled_us);
        self.cache.book.drop_before(first_live(settled_us));
        for (place, bytes) in batches {
            let Batch { read_until_us, bodies } = borsh::from_slice(&bytes)?;
            let is_closing = bodies.is_empty();
            let bodies =
                bodies.into_iter().filter(|it| !it.is_empty()).map(|it| Payment::from_body(it.into()));
            let bodies = bodies.collect::<Result<_, _>>()?;
            self.cache.push(place, hash(&bytes), read_until_us, (!is_closing).then_some(bodies));
        }
        Ok(())
    }

    /// `None` closes the expiry. Returns whether the verdicts may be given out.
    async fn log(&mut self, place: Place, bodies: Option<Vec<Payment>>) -> Result<bool> {
        let read_until_us = self.cache.reached.1;
        let encoded = match bodies.as_deref() {
            None => Vec::new(),
            Some([]) => vec![Vec::new()],
            Some(bodies) => bodies.iter().map(|it| it.body().into()).collect(),
        };
        let bytes = borsh::to_vec(&Batch { read_until_us, bodies: encoded })?;
        let (hash, before) = (hash(&bytes), self.cache.last.map(|it| (it.place, it.hash)));
        let database = &self.index.databases[self.share.database as usize];
        if !database
            .log_batch(self.share.partition, before, (place, hash), bytes, first_live(read_until_us))
            .await?
        {
            return Ok(false);
        }
        self.unpaced += 1;
        self.cache.push(place, hash, read_until_us, bodies);
        self.confirm().await
    }

    async fn confirm(&mut self) -> Result<bool> {
        let Cache { last: Some(last), book, unconfirmed, .. } = &mut self.cache else { return Ok(false) };
        let claims = fence::claims(self.share, last);
        let found = try_join_all(claims.iter().map(|&(key, value)| self.client.reserve(key, value))).await?;
        let is_confirmed = found.into_iter().eq(claims.into_iter().map(|it| Some(it.1)));
        last.is_confirmed = Some(is_confirmed);
        let bodies = std::mem::take(unconfirmed);
        if is_confirmed {
            book.add(bodies, last.read_until_us);
        } else {
            let (database, expiry) = (name(self.share.database as usize), last.place.expiry);
            tracing::warn!(
                "{database} may lack transfers that expire at {expiry}, so some owners wait until it has read that far"
            );
        }
        Ok(is_confirmed)
    }
}

impl Cache {
    /// A batch is followed only once it is confirmed, or has expired.
    fn push(&mut self, place: Place, hash: [u8; 32], read_until_us: u64, bodies: Option<Vec<Payment>>) {
        let last = Last { place, is_closing: bodies.is_none(), read_until_us, hash, is_confirmed: None };
        if let Some(before) = self.last.replace(last) {
            self.book.add(std::mem::take(&mut self.unconfirmed), before.read_until_us);
        }
        self.unconfirmed = bodies.unwrap_or_default();
    }
}

fn awaits_the_feed(Verdict { parts, obstacle }: &Verdict) -> bool {
    let waits = matches!(obstacle, Obstacle::Wait(_));
    parts.iter().any(|it| matches!(it, Part::Repeat(_)) || (waits && it.is_unpaid()))
}

fn hash(bytes: &[u8]) -> [u8; 32] {
    Sha256::digest(bytes).into()
}
