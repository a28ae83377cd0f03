//! Following one shard's stream, from whichever is nearest: a replica here, one on another node, or the archive.
//!
//! Records move only from the spools to the archive, so looking in that order cannot miss one.
//!
//! A cluster that was started from a backup has stored watermarks above payments that its newest disks uploaded later. So the
//! archive's watermarks are left aside: a stream's time moves with its records, and then with its spool or its epoch's end.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};
use tollgate_archive::{Epoch, EpochCut, OpenSegment, StreamCursor};
use tollgate_feed::{FeedBatch, FeedError, FeedFilter, FeedPlace};
use tollgate_topology::{ClientId, NodeId};

use super::pace::{PacedRead, READ_BYTES, RecordSource};
use super::shared::Feed;
use super::spool::{SpoolAnswer, read_at, read_here, size_of_records, skip_trimmed};
use crate::peers::SpoolQuery;

/// How often a stream that has caught up looks for more. It sets both the feed's delay and the size of its batches.
const POLL_EVERY: Duration = Duration::from_millis(100);
/// A follower cannot tell an idle shard from a leader that has stopped sending to it. So once the one here has had
/// nothing new for this long, the leader is asked.
const TRUST_FOLLOWER_FOR: Duration = Duration::from_millis(400);
/// A stream that has had no source for this long, and for a few tries, ends the call, so that the reader tries another
/// node. It is longer than an election.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);
const LEAST_TRIES: u32 = 4;
/// One try that took this long to fail is enough. The reader hears only keepalives meanwhile.
const HUNG_AFTER: Duration = Duration::from_secs(20);
/// How often a stream that waits for the archive, only because it found no replica, looks for one again.
const RETRY_SPOOLS_EVERY: Duration = Duration::from_millis(500);
/// How long a reader that can do without the archive waits for it.
const SKIP_ARCHIVE_AFTER: Duration = Duration::from_secs(3);
/// A stream that is less than this far before the first wanted timestamp is read without a search.
const SKIP_BEYOND_US: u64 = 30_000_000;

/// What the streams of one call share, in one epoch.
pub(super) struct ServedFeedCall<'a> {
    pub feed: &'a Feed,
    pub client: ClientId,
    pub filter: &'a FeedFilter,
    pub opening_filter: &'a FeedFilter,
    /// Set if the epoch is over, and so is all in the archive.
    pub cut: Option<&'a EpochCut>,
    /// The epoch that has made that cut.
    pub next_epoch: Option<&'a Epoch>,
    pub may_skip_archived: bool,
    pub reads: Semaphore,
}

impl<'a> ServedFeedCall<'a> {
    /// The cut, if only the archive's watermarks show where a stream reaches it, as in an epoch that 1.0.0 ended.
    fn cut_without_ends(&self) -> Option<&'a EpochCut> {
        let opening = self.next_epoch?.opening.as_ref();
        self.cut.filter(|_| opening.is_none_or(|it| it.old_ends.is_empty()))
    }
}

pub(super) struct StreamReader<'a> {
    call: &'a ServedFeedCall<'a>,
    place: FeedPlace,
    segment: Option<OpenSegment>,
    has_searched: bool,
    has_search_failed: bool,
    /// The stream is being read for the first time, and has neither reached its end nor had to wait for a replica. So its
    /// records are from before the reader began. Its place has no watermark meanwhile, so that a later call carries the
    /// opening on.
    is_opening: bool,
    /// The last read needed the archive, and failed. So the stream is still in the past.
    awaits_archive: bool,
    /// The last read found no more, so the next one waits.
    is_at_end: bool,
    trust_follower_until: Instant,
    /// Which of the shard's other nodes to ask. It moves on when one is of no use.
    peer_turn: usize,
}

impl<'a> StreamReader<'a> {
    pub fn new(call: &'a ServedFeedCall<'a>, place: FeedPlace) -> Self {
        let trust_follower_until = Instant::now();
        Self {
            call,
            place,
            segment: None,
            has_searched: false,
            has_search_failed: false,
            is_opening: place.watermark == 0 && call.opening_filter.since() > call.filter.since(),
            awaits_archive: false,
            is_at_end: false,
            trust_follower_until,
            peer_turn: 0,
        }
    }

    /// Forgets the last read, and so goes on from its place as a new call would.
    pub fn rewind(&mut self) {
        *self = Self::new(self.call, self.place);
    }

    /// The readers of the places that this one's batch leads to.
    pub fn successors(self, batch: &FeedBatch) -> Vec<Self> {
        let open = batch.places().iter().filter(|place| !place.is_ended);
        let reader = |&place: &FeedPlace| match place.range == self.place.range {
            true => Self { place, segment: self.segment.clone(), ..self },
            false => Self { is_opening: self.is_opening, ..Self::new(self.call, place) },
        };
        open.map(reader).collect()
    }

    /// Waits for a batch that moves the place. It counts as one of the call's reads until its permit is dropped.
    pub async fn next(mut self) -> Result<(Self, FeedBatch, SemaphorePermit<'a>), FeedError> {
        let mut failing: Option<(Instant, u32)> = None;
        loop {
            let was_at_end = std::mem::replace(&mut self.is_at_end, true);
            if was_at_end {
                // All streams wake together, so that a lane takes their reads in one turn.
                let into_period = self.call.feed.started.elapsed().as_micros() % POLL_EVERY.as_micros();
                sleep(POLL_EVERY - Duration::from_micros(into_period as u64)).await;
            }
            let permit = self.call.reads.acquire().await.expect("it is never closed");
            if !was_at_end && !self.is_opening {
                self.call.feed.pace.give_way(self.call.client).await;
            }
            let mut read = self.call.feed.pace.begin(self.call.client).await;
            // Boxed, since a call may have thousands of places, of which only a few are being read.
            let began = Instant::now();
            let outcome = Box::pin(self.read(&mut read)).await;
            read.finish();
            self.is_opening &= !self.is_at_end || self.awaits_archive;
            match outcome.map(|batch| self.withhold_watermark(batch)) {
                Ok(batch) if batch.places() != [self.place] => return Ok((self, batch, permit)),
                Ok(_) => failing = None,
                Err(FeedError::Unavailable(why)) => {
                    let (since, tries) = failing.get_or_insert((Instant::now(), 0));
                    *tries += 1;
                    if (*tries >= LEAST_TRIES && since.elapsed() >= GIVE_UP_AFTER)
                        || began.elapsed() >= HUNG_AFTER
                    {
                        return Err(FeedError::Unavailable(format!(
                            "shard {:08x}: {why}",
                            self.place.shard()
                        )));
                    }
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// A watermark tells the reader that nothing more is left out, so none is given until the opening is over.
    fn withhold_watermark(&mut self, mut batch: FeedBatch) -> FeedBatch {
        let began = self.call.opening_filter.since();
        self.is_opening &= batch.places().iter().all(|place| place.watermark <= began);
        if let (true, FeedBatch::Stream { after, .. }) = (self.is_opening, &mut batch) {
            after.iter_mut().for_each(|place| place.watermark = 0);
        }
        batch
    }

    fn filter(&self) -> &'a FeedFilter {
        if self.is_opening { self.call.opening_filter } else { self.call.filter }
    }

    async fn read(&mut self, read: &mut PacedRead<'_>) -> Result<FeedBatch, FeedError> {
        self.awaits_archive = false;
        if let Some(batch) = self.skip_unwanted(read).await {
            self.is_at_end = false;
            return Ok(batch);
        }
        self.segment.take_if(|segment| !segment.holds(self.place.position));
        if self.call.cut.is_none() && self.segment.is_none() {
            match self.read_spools(read).await {
                SpoolAnswer::Read { batch, has_more, .. } => {
                    // A batch stops at a split, whatever follows.
                    let has_split = batch.places().iter().any(|place| place.range != self.place.range);
                    self.is_at_end = !has_more && !has_split;
                    return Ok(batch);
                }
                SpoolAnswer::Diverged(why) => return Err(FeedError::RolledBack(why)),
                SpoolAnswer::NoReplica => return self.read_without_spools(read).await,
                SpoolAnswer::Trimmed => {}
            }
        }
        self.has_searched &= !self.has_search_failed || self.segment.is_some();
        let batch = self.read_archive_or_skip(read).await;
        self.awaits_archive = !matches!(batch, Ok(Some(_)));
        let batch =
            batch?.ok_or_else(|| FeedError::Unavailable("the archive lacks its next record".into()))?;
        self.is_at_end = false;
        Ok(batch)
    }

    async fn read_archive_or_skip(
        &mut self,
        read: &mut PacedRead<'_>,
    ) -> Result<Option<FeedBatch>, FeedError> {
        if self.call.may_skip_archived
            && let Some(skip) = skip_trimmed(self.call.feed, self.place, self.filter()).await
        {
            if self.filter().since() < u64::MAX
                && let Ok(Ok(Some(batch))) = timeout(SKIP_ARCHIVE_AFTER, self.read_archive(read)).await
            {
                return Ok(Some(batch));
            }
            return Ok(Some(skip));
        }
        self.read_archive(read).await
    }

    /// Tries the archive, but only until a spool can be read again. The archive may hang, and an election is short.
    async fn read_without_spools(&mut self, read: &mut PacedRead<'_>) -> Result<FeedBatch, FeedError> {
        let mut watcher = Self { peer_turn: self.peer_turn, ..Self::new(self.call, self.place) };
        let batch = tokio::select! {
            batch = self.read_archive(read) => batch?,
            () = watcher.wait_for_a_spool() => {
                (self.segment, self.peer_turn) = (None, watcher.peer_turn);
                None
            }
        };
        let batch =
            batch.ok_or_else(|| FeedError::Unavailable("this node cannot reach its leader".into()))?;
        self.is_at_end = false;
        Ok(batch)
    }

    async fn wait_for_a_spool(&mut self) {
        loop {
            sleep(RETRY_SPOOLS_EVERY).await;
            let mut read = self.call.feed.pace.begin(self.call.client).await;
            let answer = self.read_spools(&mut read).await;
            read.finish();
            match answer {
                SpoolAnswer::NoReplica => {}
                SpoolAnswer::Trimmed => std::future::pending().await,
                SpoolAnswer::Read { .. } | SpoolAnswer::Diverged(_) => return,
            }
        }
    }

    /// An answer with no records counts only from a leader, or from a follower that is still trusted.
    async fn read_spools(&mut self, read: &mut PacedRead<'_>) -> SpoolAnswer {
        let (&ServedFeedCall { feed, client, .. }, filter) = (self.call, self.filter());
        let here = read_here(feed, self.place, filter, read).await;
        match here {
            SpoolAnswer::Read { has_records: false, is_leader: false, .. } => {
                if Instant::now() < self.trust_follower_until {
                    return here;
                }
            }
            SpoolAnswer::NoReplica => {}
            _ => {
                self.trust_follower_until = Instant::now() + TRUST_FOLLOWER_FOR;
                return here;
            }
        }
        let Some(peer) = self.peer() else { return SpoolAnswer::NoReplica };
        let query = SpoolQuery { client, place: self.place, filter: filter.clone() };
        match read_at(feed, peer, query, read).await {
            None
            | Some(SpoolAnswer::NoReplica | SpoolAnswer::Read { has_records: false, is_leader: false, .. }) =>
            {
                self.peer_turn += 1;
                SpoolAnswer::NoReplica
            }
            Some(answer) => {
                if matches!(answer, SpoolAnswer::Read { has_records: false, .. }) {
                    self.trust_follower_until = Instant::now() + TRUST_FOLLOWER_FOR;
                }
                answer
            }
        }
    }

    /// The leader that the view names comes first, but it may be out of date.
    fn peer(&self) -> Option<NodeId> {
        let (view, me) = (self.call.feed.archiver.view.borrow(), self.call.feed.archiver.settings.node);
        let route = view.shards.route(self.place.shard());
        let mut peers = Vec::from_iter(route.membership.nodes().filter(|node| *node != me));
        peers.sort_by_key(|node| Some(*node) != route.leader);
        peers.get(self.peer_turn % peers.len().max(1)).copied()
    }

    /// `None` if the archive does not have the next record.
    async fn read_archive(&mut self, read: &mut PacedRead<'_>) -> Result<Option<FeedBatch>, FeedError> {
        let (&ServedFeedCall { feed, cut, .. }, filter) = (self.call, self.filter());
        let (archive, place @ FeedPlace { epoch, position, serial, .. }) =
            (&feed.archiver.archive.stores, self.place);
        let unavailable = |error: tollgate_archive::Error| FeedError::Unavailable(error.to_string());
        if let Some((next, cut)) = self.call.next_epoch.zip(cut)
            && let Some(time) = next.cut_reached_at(place.shard(), position)
        {
            return Ok(place.end(time, cut));
        }
        if self.segment.is_none() {
            read.count_search();
            let search = pin!(archive.segment_holding(epoch, place.shard(), position, serial));
            self.segment = match select(search, pin!(closing_batch(self.call, place))).await {
                Either::Left((Ok(segment), _)) => segment,
                Either::Left((Err(error), closing)) => {
                    return closing.await.map(Some).ok_or_else(|| unavailable(error));
                }
                Either::Right((Some(batch), _)) => return Ok(Some(batch)),
                Either::Right((None, search)) => search.await.map_err(unavailable)?,
            };
        }
        let Some(segment) = &self.segment else {
            let Some(cut) = self.call.cut_without_ends() else { return Ok(None) };
            let mark = archive.idle_mark_in(epoch, place.shard()).await.map_err(unavailable)?;
            return Ok(place.end(
                mark.filter(|mark| mark.at.position == position).map_or(0, |mark| mark.watermark),
                cut,
            ));
        };
        let (records, watermark) =
            archive.read_records(segment, position, READ_BYTES).await.map_err(unavailable)?;
        read.count(RecordSource::Archive, size_of_records(&records));
        let watermark = self.call.cut_without_ends().map_or(0, |_| watermark);
        place.advance(records, watermark, cut, filter).map(Some)
    }

    /// Searches the archive, once, for the reader's first timestamp. If that fails, the stream is only read for longer, and
    /// the search is made again once the archive is needed.
    async fn skip_unwanted(&mut self, read: &mut PacedRead<'_>) -> Option<FeedBatch> {
        let (&ServedFeedCall { feed, cut, .. }, filter) = (self.call, self.filter());
        let time = match cut {
            None => filter.since(),
            Some(EpochCut::Time(time)) => filter.since().min(*time),
            Some(EpochCut::Serials(_)) => return None,
        };
        let FeedPlace { epoch, range, position, serial, watermark, .. } = self.place;
        if std::mem::replace(&mut self.has_searched, true) || time.saturating_sub(watermark) < SKIP_BEYOND_US
        {
            return None;
        }
        read.count_search();
        let from = StreamCursor { position, ..StreamCursor::origin(feed.ledger, epoch, range, serial) };
        let found = feed.archiver.archive.stores.skip_until(&from, time).await;
        self.has_search_failed = found.is_err();
        Some(self.place.skip_to(&found.ok()??, filter))
    }
}

/// Ends a stream of a past epoch, if an idle mark at this place reaches the cut. One store can prove that, while it takes all to
/// show that no segment follows.
async fn closing_batch(call: &ServedFeedCall<'_>, place: FeedPlace) -> Option<FeedBatch> {
    let cut = call.cut_without_ends().filter(|cut| matches!(cut, EpochCut::Time(_)))?;
    let mark = call.feed.archiver.archive.stores.idle_mark_in(place.epoch, place.shard()).await.ok()??;
    place.end(mark.watermark, cut).filter(|_| mark.at.position == place.position)
}
