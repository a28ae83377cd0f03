//! Waiting for rare events in a busy task.

use futures::{StreamExt, stream::FuturesUnordered};

/// Polls a future only when it has been woken itself, and not whenever its task runs. A connection's task runs for every packet, and
/// would miss the cache at each of the rare events that it also waits for.
pub(crate) async fn when_woken<T>(rare: impl Future<Output = T>) -> T {
    FuturesUnordered::from_iter([rare]).next().await.expect("it has one future")
}
