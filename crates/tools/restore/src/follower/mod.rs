//! The follower: a reader of the feed that keeps the last minutes' payments in a store of its own, as
//! [tails](tollgate_archive::Tail). A restore takes each payment once however many tails have it, so it may store one twice.
//!
//! Its *main* copier leaves no gap but what is archived, and its cursor is saved in the store. So a restart needs no
//! archive. That copier may be far behind, while the newest payments are those at risk. So at a start, and whenever it has
//! lost ground, a *scout* begins at the present. Once the main copier has reached the scout's beginning, the scout replaces it.
//!
//! Where to read is decided by cursors and ledger time alone. That lags after a stop, so no clock can stand in for it.

mod copier;
mod shortage;
mod upkeep;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval};
use tollgate_archive::{Store, Tails};
use tollgate_client::Endpoint;
use tollgate_client::feed::{FeedCursor, FeedError};
use tollgate_export::show_time;
use tollgate_topology::IdRange;

use self::copier::Copier;
use self::shortage::{Relief, Shortage};

/// Several intervals between uploads, so that even a short `keep_for` leaves no gap after the archive.
const LEAST_READ_BACK: Duration = Duration::from_secs(60);
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// Well above the 5 s by which an idle shard's watermark trails.
const MOST_LAG: Duration = Duration::from_secs(15);
const LONGEST_WRITE: Duration = Duration::from_secs(5);
const ALARM_EVERY: Duration = Duration::from_secs(10);

pub struct Follower {
    pub store: Store,
    /// The longest that a payment waits to be written.
    pub write_every: Duration,
    pub keep_for: Duration,
}

struct Following<'a> {
    follower: &'a Follower,
    endpoints: Vec<Endpoint>,
    shortage: Arc<Shortage>,
    /// The saved cursors that have not been tried. `None` until the store has answered.
    untried: Option<Vec<FeedCursor>>,
    main: Option<Copier>,
    scout: Option<Scout>,
    lag: Lag,
    alarm_at: Option<Instant>,
}

struct Scout {
    copier: Copier,
    /// It leaves out no payment with a later timestamp. `None` until it has reached the present on every shard.
    beginning: Option<u64>,
    lag: Lag,
    /// If it is still needed then, the follower is behind.
    due: Instant,
}

/// How far a complete time has fallen behind since it was current. Ledger time runs at least as fast as a clock.
#[derive(Clone, Copy)]
struct Lag {
    complete_until: u64,
    moved_at: Instant,
    /// As of then.
    lost: Duration,
}

impl Follower {
    /// It outlasts any outage of the cluster or the store, and ends only if the feed refuses it. A directory must work at the start.
    pub async fn run(&self, endpoints: Vec<Endpoint>) -> Result<Infallible> {
        Tails::note_mounted(&self.store).await?;
        let stored = watch::Sender::new(FeedCursor::default());
        let shortage = Arc::<Shortage>::default();
        let relief = Relief::new(&shortage, endpoints.clone(), self.keep_for);
        let following = Following {
            follower: self,
            shortage: shortage.clone(),
            endpoints,
            untried: None,
            main: None,
            scout: None,
            lag: Lag::new(),
            alarm_at: None,
        };
        tokio::select! {
            refusal = following.run(&stored) => refusal,
            never = upkeep::save_cursors(&self.store, stored.subscribe()) => Ok(never),
            never = upkeep::tidy(&self.store, self.keep_for, relief, stored.subscribe()) => Ok(never),
        }
    }
}

impl Following<'_> {
    async fn run(mut self, stored: &watch::Sender<FeedCursor>) -> Result<Infallible> {
        let (mut saved, mut review_time) =
            (pin!(upkeep::saved_cursors(&self.follower.store)), interval(REVIEW_EVERY));
        review_time.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.send_scout(Instant::now() + MOST_LAG)?;
        loop {
            tokio::select! {
                saved = &mut saved, if self.untried.is_none() => self.untried = Some(saved),
                Some(outcome) = step(self.scout.as_mut().map(|it| &mut it.copier)) => outcome?,
                Some(outcome) = step(self.main.as_mut()) => match outcome {
                    // The cursor is another ledger's, or a restore has ended its epoch.
                    Err(error @ (FeedError::Invalid(_) | FeedError::RolledBack(_))) if self.scout.is_some() => {
                        tracing::info!("cannot go on from the saved cursor: {error}");
                        self.main = None;
                    }
                    outcome => outcome?,
                },
                _ = review_time.tick() => {
                    self.start_main()?;
                    self.review_scout()?;
                    self.review_alarm();
                    self.publish(stored);
                }
            }
        }
    }

    fn copier(&self, cursor: FeedCursor, first_epoch: u32) -> Result<Copier> {
        Copier::new(self.follower, &self.endpoints, self.shortage.clone(), cursor, first_epoch)
    }

    fn send_scout(&mut self, due: Instant) -> Result<()> {
        let copier = self.copier(FeedCursor::at_present(IdRange::ALL, u64::MAX), 0)?;
        self.scout = Some(Scout { copier, beginning: None, lag: Lag::new(), due });
        Ok(())
    }

    /// The main copier goes on from the saved cursor. If there is none, or it is older than all that is kept, it begins with
    /// the oldest payment that is.
    fn start_main(&mut self) -> Result<()> {
        let Some(untried) = &mut self.untried else { return Ok(()) };
        if let Some(saved) = untried.pop_if(|_| self.main.is_none()) {
            self.main = Some(self.copier(saved, 0)?);
        }
        let Some(scout) = &self.scout else { return Ok(()) };
        let present = scout.copier.read();
        let Some(now) = present.places().filter(|it| it.watermark > 0).min_by_key(|it| it.watermark) else {
            return Ok(());
        };
        let since = earlier_by(now.watermark, self.follower.keep_for.max(LEAST_READ_BACK));
        // An old cursor is given up only if the scout shows that a new one works. One of an earlier epoch would need the
        // archive, and one of a later epoch is a drill's.
        let is_useless = |main: &FeedCursor| {
            let is_old = main.complete_until().max(main.since()) < earlier_by(since, LEAST_READ_BACK);
            present.complete_until() > 0
                && ((scout.beginning.is_none() && is_old) || main.issued_in() != present.issued_in())
        };
        if self.main.as_ref().is_none_or(|main| is_useless(main.read())) {
            self.main =
                Some(self.copier(FeedCursor::new(IdRange::ALL, since).as_issued_in(now.epoch), now.epoch)?);
        }
        Ok(())
    }

    fn review_scout(&mut self) -> Result<()> {
        let stored_until = self.main.as_ref().map_or(0, |main| main.stored().complete_until());
        let Some(scout) = &mut self.scout else {
            self.lag.note(stored_until, Instant::now());
            // While the complete time stands still, a scout would only read the other shards twice.
            return if self.lag.lost > MOST_LAG { self.send_scout(Instant::now()) } else { Ok(()) };
        };
        let read = scout.copier.read();
        if scout.beginning.is_none() && read.complete_until() > 0 {
            scout.beginning = read.places().map(|place| place.watermark).max();
        }
        scout.lag.note(scout.copier.stored().complete_until(), Instant::now());
        let has_met = |scout: &mut Scout| {
            let own = scout.copier.stored().complete_until();
            scout.beginning.is_some_and(|it| stored_until.min(own) >= it)
                && own >= earlier_by(stored_until, MOST_LAG)
        };
        if let Some(scout) = self.scout.take_if(has_met) {
            tracing::info!("the follower is up to date");
            (self.main, self.lag) = (Some(scout.copier), scout.lag);
        }
        Ok(())
    }

    fn review_alarm(&mut self) {
        let copiers = || self.main.iter().chain(self.scout.as_ref().map(|it| &it.copier));
        let is_late = match &self.scout {
            Some(scout) => Instant::now() >= scout.due,
            None => self.lag.at(Instant::now()) > MOST_LAG,
        };
        let why = if copiers().any(|it| it.longest_write() > LONGEST_WRITE) {
            "its store has not confirmed a write"
        } else if is_late {
            copiers().find_map(Copier::trouble).unwrap_or("it has more to read, or a shard stands still")
        } else {
            self.alarm_at.take().inspect(|_| tracing::info!("the follower is no longer behind"));
            return;
        };
        if self.alarm_at.is_none_or(|at| at.elapsed() >= ALARM_EVERY) {
            let until = self.main.as_ref().map(|main| main.stored().complete_until()).filter(|it| *it > 0);
            tracing::error!(
                alarm = "follower_behind",
                stored_until = until.map(show_time),
                "the follower is behind: {why}"
            );
            self.alarm_at = Some(Instant::now());
        }
    }

    fn publish(&self, stored: &watch::Sender<FeedCursor>) {
        let Some(cursor) = self.main.as_ref().map(Copier::stored) else { return };
        let Some((ledger, epoch)) = cursor.ledger().zip(cursor.epoch()) else { return };
        let before = stored.send_replace(cursor.clone());
        if before.ledger().zip(before.epoch()) != Some((ledger, epoch)) {
            tracing::info!(%ledger, epoch, "following");
        }
    }
}

impl Lag {
    fn new() -> Self {
        Self { complete_until: 0, moved_at: Instant::now(), lost: Duration::ZERO }
    }

    fn at(&self, now: Instant) -> Duration {
        self.lost + (now - self.moved_at)
    }

    fn note(&mut self, complete_until: u64, now: Instant) {
        if complete_until > self.complete_until {
            let lost =
                self.at(now).saturating_sub(Duration::from_micros(complete_until - self.complete_until));
            *self = Self { complete_until, moved_at: now, lost };
        }
    }
}

async fn step(copier: Option<&mut Copier>) -> Option<Result<(), FeedError>> {
    Some(copier?.step().await)
}

fn earlier_by(timestamp: u64, span: Duration) -> u64 {
    timestamp.saturating_sub(span.as_micros().try_into().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_is_a_little_too_slow_is_found_to_lag_and_one_that_catches_up_is_not() {
        let (mut lag, began) = (Lag::new(), Instant::now());
        let mut note = |second: u64, complete_ms: u64| {
            lag.note(1_000_000_000 + complete_ms * 1000, began + Duration::from_secs(second));
            lag.lost.as_secs()
        };
        assert_eq!(Vec::from_iter((0..=200).map(|second| note(second, second * 900)))[200], 20);
        assert_eq!(note(201, 300_000), 0, "ledger time may run fast");
        assert_eq!(note(231, 301_000), 29, "which is no credit for later");
    }
}
