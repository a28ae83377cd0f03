//! Holding a request until the index has come far enough.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Deserializer, de::Error};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tollgate_api::ApiError;
use tollgate_export::show_time;
use tollgate_payment::PaymentId;

use super::caller::{Caller, cluster_failed};
use super::unavailable;
use crate::present::Moment;
use crate::{ASK_WITHIN, Index, POLL_EVERY};

pub(super) const DEFAULT_TIMEOUT_S: u64 = 10;
pub(super) const MAX_TIMEOUT_S: u64 = 60;

#[derive(Clone, Copy)]
pub(super) enum WaitFor {
    /// Every payment that has been acked.
    Now,
    Payment(PaymentId),
}

impl<'de> Deserialize<'de> for WaitFor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match String::deserialize(deserializer)?.as_str() {
            "now" => Ok(Self::Now),
            id => {
                id.parse().map(Self::Payment).map_err(|_| D::Error::custom("expected `now` or a payment ID"))
            }
        }
    }
}

/// How far one database is settled, or `None` if it does not answer. All waiting requests share one poll.
pub(super) struct Progress(watch::Sender<Option<Moment>>);

impl Progress {
    pub fn follow(index: Arc<Index>, database: usize) -> Self {
        let sender = watch::Sender::new(None);
        let progress = Self(sender.clone());
        tokio::spawn(async move {
            loop {
                if sender.receiver_count() > 0 {
                    let found = timeout(ASK_WITHIN, index.databases[database].progress()).await;
                    sender.send_replace(
                        found.ok().and_then(Result::ok).map(|(state, time)| (state.epoch, time)),
                    );
                }
                sleep(POLL_EVERY / 2).await;
            }
        });
        progress
    }

    /// The answer to the next poll.
    pub async fn next(&self) -> Result<Moment, ApiError> {
        let mut polls = self.0.subscribe();
        _ = polls.changed().await;
        let moment = *polls.borrow();
        moment.ok_or_else(|| unavailable("index_unavailable", "the index cannot use its database"))
    }
}

impl Caller {
    /// Waits as the request asks, and until the index has reached this moment. Returns when the request's time is up.
    pub async fn wait(
        &mut self,
        what: Option<WaitFor>,
        moment: Moment,
        timeout_s: Option<u64>,
    ) -> Result<Instant, ApiError> {
        let timeout_s = timeout_s.unwrap_or(DEFAULT_TIMEOUT_S);
        if timeout_s > MAX_TIMEOUT_S {
            let why = format!("a request waits for at most {MAX_TIMEOUT_S} s");
            return Err(ApiError::bad_request(why).at_field("timeout_s"));
        }
        let (index, deadline) = (self.api.index.clone(), Instant::now() + Duration::from_secs(timeout_s));
        let (epoch, acked_us) = match what {
            None if moment == (0, 0) => return Ok(deadline),
            None => Ok((0, 0)),
            Some(WaitFor::Now) => index.clock.present().await,
            Some(WaitFor::Payment(id)) => {
                index.client.watermark(id).await.map(|it| (it.epoch, it.timestamp_us))
            }
        }
        .map_err(cluster_failed)?;
        self.needed = (self.needed.0.max(epoch).max(moment.0), self.needed.1.max(acked_us).max(moment.1));
        let (state, until_us) = self.database().progress().await.map_err(super::database_failed)?;
        let mut reached = (state.epoch, until_us);
        if self.is_served_by(reached) {
            return Ok(deadline);
        }
        while !self.is_served_by(reached) {
            index.clock.hurry_past(self.needed.1);
            reached = self.next_progress(deadline).await?.ok_or_else(|| not_complete(reached))?;
        }
        self.judge().await.map(|_| deadline)
    }

    /// Returns false if the deadline passes before the index has passed this time.
    pub async fn wait_beyond(&self, time_us: u64, deadline: Instant) -> Result<bool, ApiError> {
        while let Some((_, until_us)) = self.next_progress(deadline).await? {
            if until_us > time_us {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `None` once the deadline has passed.
    async fn next_progress(&self, deadline: Instant) -> Result<Option<Moment>, ApiError> {
        timeout_at(deadline, self.api.progress[self.database_number()].next()).await.ok().transpose()
    }
}

pub(super) fn not_complete((epoch, until_us): Moment) -> ApiError {
    unavailable(
        "not_complete",
        format!("the index is complete only until {}, in epoch {epoch}", show_time(until_us)),
    )
}
