//! Reading the feed of accepted payments. docs/feed.md describes the protocol.
//!
//! A reader has at most one call open at each endpoint, and reads each shard from its leader if that is among them, so
//! that a payment crosses the network only once. Any node can serve any shard, so a wrong guess costs only a hop.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, timeout, timeout_at};
pub use tollgate_feed::{Accepted, FeedCursor, FeedError, FeedPlace, IdRange, MAX_OWNERS, OwnerFilter};
use tollgate_feed::{FeedBatch, FeedRequest};
use tollgate_proto::v1;
use tonic::{Code, Streaming};

use crate::tls_check::lasting_fault;
use crate::{ConfigError, Connection, ConnectionError, Endpoint, dispatch::spread_order, leaders::Leaders};

/// A node sends something every second, even on an idle ledger.
const SILENCE_LIMIT: Duration = Duration::from_secs(3);
/// The longest that looking for the cause of a failure may delay the move to another endpoint.
const TLS_CHECK_LIMIT: Duration = Duration::from_millis(700);
/// How often the shards are matched with their leaders again.
const PLAN_EVERY: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);
/// An endpoint that has failed is given no shards for this long, unless all the others have failed since.
const AVOID_FOR: Duration = Duration::from_secs(10);

/// Gives each wanted payment once, in its shard's order, and reconnects for as long as it takes.
///
/// Store [`Self::cursor`] together with whatever you make of the payments. A reader that starts from that cursor then
/// goes on with no gap and no duplicate.
pub struct FeedReader {
    sources: Vec<FeedSource>,
    leaders: Option<Arc<Leaders>>,
    cursor: FeedCursor,
    owners: OwnerFilter,
    is_within_token: bool,
    may_skip_archived: bool,
    plan_at: Instant,
    /// The source that is polled first, so that a busy one starves no other.
    turn: usize,
    trouble: Option<(Instant, String)>,
}

struct FeedSource {
    endpoint: Endpoint,
    failed_at: Option<Instant>,
    /// Its last call showed that its settings cannot work.
    is_unusable: bool,
    call: Option<FeedCall>,
}

enum CallError {
    Feed(FeedError),
    /// The endpoint's settings cannot work, though another's may.
    Unusable(String),
}

impl From<FeedError> for CallError {
    fn from(error: FeedError) -> Self {
        Self::Feed(error)
    }
}

struct FeedCall {
    /// The ranges of the places that it began with, which contain all that split from those.
    ranges: Vec<IdRange>,
    batches: BoxStream<'static, Result<Option<FeedBatch>, CallError>>,
}

impl FeedReader {
    /// Call it inside a Tokio runtime. Keep the same `owners` for the life of a cursor, or earlier payments of a new owner
    /// are missed.
    pub fn new(
        endpoints: impl IntoIterator<Item = Endpoint>,
        cursor: FeedCursor,
        owners: OwnerFilter,
    ) -> Result<Self, ConfigError> {
        let given = Vec::from_iter(endpoints);
        if given.is_empty() {
            return Err(ConfigError::NoEndpoints);
        }
        let endpoints =
            Vec::from_iter(spread_order(&given, &mut rand::rng()).into_iter().map(|it| given[it].clone()));
        let leaders = (endpoints.len() > 1).then(|| Leaders::follow(&endpoints));
        let source = |endpoint| FeedSource { endpoint, failed_at: None, is_unusable: false, call: None };
        let sources = endpoints.into_iter().map(source).collect();
        Ok(Self {
            sources,
            leaders,
            cursor,
            owners,
            is_within_token: false,
            may_skip_archived: false,
            plan_at: Instant::now(),
            turn: 0,
            trouble: None,
        })
    }

    /// If no owners are named, reads whatever the token may see. Otherwise a token for some owners is refused, so that
    /// nobody takes its part of the feed for the whole.
    pub fn within_token(self) -> Self {
        Self { is_within_token: true, ..self }
    }

    /// For a reader that needs only what the archive lacks. While that cannot be read, payments that are only there may be left out.
    pub fn skipping_archived(self) -> Self {
        Self { may_skip_archived: true, ..self }
    }

    /// The cursor, which has passed exactly the payments that [`Self::next`] has returned.
    pub fn cursor(&self) -> &FeedCursor {
        &self.cursor
    }

    /// Every wanted payment with a timestamp at or below this, in Unix microseconds, has been returned.
    pub fn complete_until(&self) -> u64 {
        self.cursor.complete_until()
    }

    /// Why a call has failed in the last few seconds, if one has. The reader is trying again by itself.
    pub fn trouble(&self) -> Option<&str> {
        self.trouble.as_ref().filter(|(at, _)| at.elapsed() < AVOID_FOR).map(|(_, why)| why.as_str())
    }

    /// The next payments of one shard. It returns at least once a second, with an empty list if there are no new
    /// payments. An error is never [`FeedError::Unavailable`], so trying again will not help. It is safe to cancel.
    ///
    /// It fails with [`FeedError::Invalid`] if every endpoint has the wrong scheme, an untrusted certificate or no feed.
    pub async fn next(&mut self) -> Result<Vec<Accepted>, FeedError> {
        Ok(self.next_of_shard().await?.map(|(_, payments)| payments).unwrap_or_default())
    }

    /// Like [`Self::next`], with the shard's place before the payments. No split lies between them.
    pub async fn next_of_shard(&mut self) -> Result<Option<(FeedPlace, Vec<Accepted>)>, FeedError> {
        if Instant::now() >= self.plan_at {
            self.plan_at = Instant::now() + PLAN_EVERY;
            self.plan();
        }
        let Ok((index, event)) = timeout_at(self.plan_at, self.next_event()).await else {
            return Ok(None);
        };
        self.sources[index].is_unusable = matches!(event, Some(Err(CallError::Unusable(_))));
        let error = match event {
            Some(Ok(None)) => return Ok(None),
            Some(Ok(Some(batch))) => match self.cursor.apply(&batch) {
                Ok(()) => {
                    let FeedBatch::Stream { before, payments, .. } = batch else { return Ok(None) };
                    return Ok(Some((before, payments)));
                }
                Err(error) => Some(error),
            },
            Some(Err(CallError::Unusable(why))) if self.sources.iter().all(|source| source.is_unusable) => {
                Some(FeedError::Invalid(format!("{}: {why}", self.sources[index].endpoint)))
            }
            Some(Err(CallError::Unusable(why))) => Some(FeedError::Unavailable(why)),
            Some(Err(CallError::Feed(error))) => Some(error),
            // Its shards have reached the end of an epoch.
            None => None,
        };
        let (source, now) = (&mut self.sources[index], Instant::now());
        (source.call, self.plan_at) = (None, self.plan_at.min(now + PAUSE_AFTER_FAILURE));
        match error {
            Some(FeedError::Unavailable(why)) => {
                (source.failed_at, self.trouble) =
                    (Some(now), Some((now, format!("{}: {why}", source.endpoint))));
            }
            Some(error) => return Err(error),
            None => {}
        }
        Ok(None)
    }

    async fn next_event(&mut self) -> (usize, Option<Result<Option<FeedBatch>, CallError>>) {
        std::future::poll_fn(|context| {
            for _ in 0..self.sources.len() {
                self.turn = (self.turn + 1) % self.sources.len();
                if let Some(call) = &mut self.sources[self.turn].call
                    && let Poll::Ready(event) = call.batches.poll_next_unpin(context)
                {
                    return Poll::Ready((self.turn, event));
                }
            }
            Poll::Pending
        })
        .await
    }

    /// Gives each open place to one endpoint, and starts anew every call whose places have changed.
    fn plan(&mut self) {
        let avoided = |source: &FeedSource| source.failed_at.filter(|at| at.elapsed() < AVOID_FOR);
        let fallback =
            (0..self.sources.len()).min_by_key(|&it| avoided(&self.sources[it])).expect("there is one");
        if self.cursor.awaits_epoch() {
            let is_opening = |call: &FeedCall| call.ranges == [IdRange::ALL];
            self.sources.iter_mut().for_each(|source| _ = source.call.take_if(|call| !is_opening(call)));
            if self.sources.iter().all(|source| source.call.is_none()) {
                self.open(fallback, self.cursor.clone(), vec![IdRange::ALL]);
            }
            return;
        }
        let mut wanted: Vec<Vec<FeedPlace>> = vec![Vec::new(); self.sources.len()];
        let mut has_changed = vec![false; self.sources.len()];
        for place in self.cursor.places().filter(|place| !place.is_ended) {
            let prefix = place.shard().max(self.cursor.range().first);
            let reads_it = |call: &FeedCall| call.ranges.iter().any(|range| range.contains_prefix(prefix));
            let present = self.sources.iter().position(|source| source.call.as_ref().is_some_and(reads_it));
            let leader = self.leaders.as_ref().and_then(|leaders| leaders.of_prefix(prefix));
            let chosen =
                leader.filter(|&it| avoided(&self.sources[it]).is_none()).or(present).unwrap_or(fallback);
            wanted[chosen].push(*place);
            if present != Some(chosen) {
                present.into_iter().chain([chosen]).for_each(|index| has_changed[index] = true);
            }
        }
        for (index, places) in wanted.into_iter().enumerate().filter(|(index, _)| has_changed[*index]) {
            self.sources[index].call = None;
            if !places.is_empty() {
                let ranges = places.iter().map(|place| place.range).collect();
                self.open(index, self.cursor.part(places), ranges);
            }
        }
    }

    fn open(&mut self, index: usize, cursor: FeedCursor, ranges: Vec<IdRange>) {
        let request =
            FeedRequest { cursor, owners: self.owners.clone(), may_skip_archived: self.may_skip_archived };
        let request = v1::FeedRequest { token_owners: self.is_within_token, ..(&request).into() };
        let endpoint = self.sources[index].endpoint.clone();
        let call = async move {
            let opened = call(&endpoint, request).await;
            if matches!(&opened, Err(CallError::Feed(error @ FeedError::Unavailable(_))) if *error != silence())
                && let Ok(Some(fault)) = timeout(TLS_CHECK_LIMIT, lasting_fault(&endpoint)).await
            {
                return Err(CallError::Unusable(fault));
            }
            let batches = stream::try_unfold(opened?, move |mut messages| async move {
                let message = timeout(SILENCE_LIMIT, messages.message()).await.map_err(|_| silence())??;
                message.map(|message| Ok((FeedBatch::from_message(message)?, messages))).transpose()
            });
            Ok(batches.map_err(CallError::Feed))
        };
        self.sources[index].call =
            Some(FeedCall { ranges, batches: stream::once(call).try_flatten().boxed() });
    }
}

async fn call(endpoint: &Endpoint, request: v1::FeedRequest) -> Result<Streaming<v1::FeedBatch>, CallError> {
    let connection = Connection::open(endpoint).await.map_err(|it| FeedError::Unavailable(it.to_string()))?;
    let answer = timeout(SILENCE_LIMIT, connection.feed(request)).await.map_err(|_| silence())?;
    answer.map_err(|status| match status.code() {
        Code::Unimplemented => {
            CallError::Unusable("it has no feed, so it is not a node's public port".into())
        }
        _ => CallError::Feed(status.into()),
    })
}

fn silence() -> FeedError {
    FeedError::Unavailable(ConnectionError::silent().to_string())
}
