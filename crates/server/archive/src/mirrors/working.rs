//! Calls that one store can serve while others are down. The ledger's own files never go this way.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::{Mirror, Mirrors};
use crate::{Archive, Result};

/// Once a store has answered, the others get this much longer.
const STRAGGLERS_WITHIN: Duration = Duration::from_secs(1);
/// An emptied store ends a listing far sooner than a full one, so each gets at least this long from the start of the call.
/// A client's try lasts 4 s.
const SLOW_LISTINGS_WITHIN: Duration = Duration::from_secs(3);
const LONG_LISTINGS_WITHIN: Duration = Duration::from_secs(120);
/// A node ends a request after 20 s.
const SLOW_STORES_WITHIN: Duration = Duration::from_secs(18);

pub struct Answers<T> {
    /// One for each store that has answered.
    pub each: Vec<T>,
    /// Some store has not.
    pub is_partial: bool,
}

impl Mirrors {
    /// Makes a call in every confirmed store. Gives `None` unless it succeeds in one.
    pub async fn on_working<'a, T, F>(&'a self, call: impl Fn(&'a Archive) -> F) -> Option<Answers<T>>
    where
        F: Future<Output = Result<T>>,
    {
        self.on_working_within(STRAGGLERS_WITHIN, |store| &store.late_calls, call).await
    }

    /// Like [`Self::on_working`], but a slow store is heard too if the caller `waits_for_all`.
    pub async fn on_working_or_slow<'a, T, F>(
        &'a self,
        waits_for_all: bool,
        call: impl Fn(&'a Archive) -> F,
    ) -> Option<Answers<T>>
    where
        F: Future<Output = Result<T>>,
    {
        match waits_for_all {
            true => self.on_working_within(SLOW_STORES_WITHIN, |store| &store.late_patient_calls, call).await,
            false => self.on_working(call).await,
        }
    }

    /// Like [`Self::on_working`], for a listing. While every store works, even a long one is waited for.
    pub async fn list_on_working<'a, T, F>(&'a self, list: impl Fn(&'a Archive) -> F) -> Option<Answers<T>>
    where
        F: Future<Output = Result<T>>,
    {
        let is_any_down = self.on_working(Archive::check_present).await?.is_partial;
        let within = if is_any_down { SLOW_LISTINGS_WITHIN } else { LONG_LISTINGS_WITHIN };
        self.on_working_within(within, |store| &store.late_listings, list).await
    }

    async fn on_working_within<'a, T, F>(
        &'a self,
        within: Duration,
        lateness: fn(&Mirror) -> &Lateness,
        call: impl Fn(&'a Archive) -> F,
    ) -> Option<Answers<T>>
    where
        F: Future<Output = Result<T>>,
    {
        let call = &call;
        let ask = |store: &'a Mirror| async move {
            store.check_unchanged().await.ok().filter(|()| store.is_confirmed())?;
            store.call(call).await.ok()
        };
        gather(self.stores.iter().map(|store| (lateness(store), ask(store))).collect(), within).await
    }
}

/// Only one call at a time waits for a store that was late. So one that hangs holds up few, and is heard as soon as it is back.
#[derive(Default)]
pub(super) struct Lateness {
    was_late: AtomicBool,
    turn: Mutex<()>,
}

async fn gather<T>(
    calls: Vec<(&Lateness, impl Future<Output = Option<T>>)>,
    within: Duration,
) -> Option<Answers<T>> {
    let (stores, mut each) = (calls.len(), Vec::new());
    let mut awaited = BTreeMap::from_iter(calls.iter().map(|it| it.0).enumerate());
    let numbered = calls.into_iter().enumerate().map(|(number, (lateness, call))| {
        call.map(move |answer| {
            lateness.was_late.store(false, Relaxed);
            (number, answer)
        })
    });
    let (began, mut ends) = (Instant::now(), FuturesUnordered::from_iter(numbered));
    while each.is_empty() {
        let (number, answer) = ends.next().await?;
        awaited.remove(&number);
        each.extend(answer);
    }
    let (deadline, mut turns) = ((began + within).max(Instant::now() + STRAGGLERS_WITHIN), Vec::new());
    awaited.retain(|_, it| !it.was_late.load(Relaxed) || it.turn.try_lock().map(|it| turns.push(it)).is_ok());
    while !awaited.is_empty()
        && let Ok(Some((number, answer))) = timeout_at(deadline, ends.next()).await
    {
        awaited.remove(&number);
        each.extend(answer);
    }
    awaited.values().for_each(|it| it.was_late.store(true, Relaxed));
    Some(Answers { is_partial: each.len() < stores, each })
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_store_that_hangs_holds_up_one_call_at_a_time_and_is_heard_once_it_is_back() {
        let stores = [Lateness::default(), Lateness::default()];
        let call = async |second_ms: u64| {
            let answers = [1, second_ms].map(|ms| sleep(Duration::from_millis(ms)).map(Some));
            let began = Instant::now();
            let answers = gather(stores.iter().zip(answers).collect(), STRAGGLERS_WITHIN).await.unwrap();
            (began.elapsed() >= STRAGGLERS_WITHIN, answers.is_partial)
        };
        assert_eq!(call(60_000).await, (true, true));
        let mut outcomes = join_all([60_000; 3].map(call)).await;
        outcomes.sort();
        assert_eq!(outcomes, [(false, true), (false, true), (true, true)]);
        assert_eq!(call(500).await, (false, false));
        assert_eq!(join_all([500; 3].map(call)).await, [(false, false); 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_listing_is_heard_within_a_clients_try_beside_a_store_that_hangs_or_is_empty() {
        for (times_ms, heard) in [([1_200, 60_000], 1), ([2_800, 60_000], 1), ([1, 2_800], 2)] {
            let (stores, began) = ([Lateness::default(), Lateness::default()], Instant::now());
            let pages = times_ms.map(|ms| sleep(Duration::from_millis(ms)).map(Some));
            let answers = gather(stores.iter().zip(pages).collect(), SLOW_LISTINGS_WITHIN).await.unwrap();
            assert_eq!(answers.each.len(), heard);
            assert!(began.elapsed() < Duration::from_secs(4), "{times_ms:?}");
        }
    }
}
