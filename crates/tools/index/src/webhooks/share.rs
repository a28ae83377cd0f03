//! The rounds under way for one kind of hook, of which no receiver gets more than its part.

use std::collections::HashMap;
use std::sync::Arc;

use reqwest::Url;
use tokio::task::JoinSet;
use tollgate_index_store::{Outcome, Round};

pub(super) struct Share {
    pub is_failing: bool,
    most_rounds: usize,
    /// The most in each round.
    pub deliveries: u32,
    /// A hook whose receiver has had its part is looked at again within this time.
    pub put_off_us: u64,
    pub rounds: JoinSet<(Round, Outcome)>,
    /// By scheme, host and port. Each round holds a clone.
    receivers: HashMap<String, Arc<()>>,
}

impl Share {
    pub fn new(is_failing: bool) -> Self {
        let (most_rounds, deliveries, put_off_us) =
            if is_failing { (512, 4, 10_000_000) } else { (2048, 64, 2_000_000) };
        Self {
            is_failing,
            most_rounds,
            deliveries,
            put_off_us,
            rounds: JoinSet::new(),
            receivers: HashMap::new(),
        }
    }

    pub fn room(&self) -> usize {
        self.most_rounds - self.rounds.len()
    }

    pub fn take_ended(&mut self) -> anyhow::Result<Vec<(Round, Outcome)>> {
        self.receivers.retain(|_, seats| Arc::strong_count(seats) > 1);
        Ok(std::iter::from_fn(|| self.rounds.try_join_next()).collect::<Result<_, _>>()?)
    }

    /// A receiver holds at most a quarter of as many rounds as are free. So those that hang leave room, however many hooks
    /// each has. Keep the result for as long as the round lasts.
    pub fn seat(&mut self, url: &str) -> Option<Arc<()>> {
        let (origin, room) = (Url::parse(url).map(|it| it.origin().ascii_serialization()), self.room());
        let seats = self.receivers.entry(origin.unwrap_or_default()).or_default();
        (Arc::strong_count(seats) <= room.div_ceil(4)).then(|| seats.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_retry_finds_room_beside_thousands_of_receivers_that_hang() {
        let mut share = Share::new(true);
        for port in 1..3000 {
            if share.seat(&format!("http://127.0.0.1:{port}")).is_some() {
                share.rounds.spawn(std::future::pending());
            }
        }
        let seat = share.seat("http://127.0.0.1:3000");
        tollgate_known_bug::known_bug("many-dead-receivers", "no room", || {
            assert!(seat.is_some(), "no room")
        });
    }
}
