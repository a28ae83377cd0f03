//! Calls that one store can serve while others are down. The ledger's own files never go this way.

use std::future::ready;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::sleep;

use super::{Mirror, Mirrors};
use crate::{Archive, Result};

/// Once a store has answered, the others get this much longer.
const STRAGGLERS_WITHIN: Duration = Duration::from_secs(1);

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
        let call = &call;
        let ask = |store: &'a Mirror| async move {
            store.check_unchanged().await.ok().filter(|()| store.is_confirmed())?;
            store.call(call).await.ok()
        };
        let mut answers = FuturesUnordered::from_iter(self.stores.iter().map(ask)).filter_map(ready);
        let mut each = vec![answers.next().await?];
        each.extend(answers.take_until(sleep(STRAGGLERS_WITHIN)).collect::<Vec<_>>().await);
        Some(Answers { is_partial: each.len() < self.stores.len(), each })
    }
}
