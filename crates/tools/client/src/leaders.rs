//! Which of a feed reader's endpoints leads each range of IDs. It is only a hint, since any node serves any shard.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::RwLock;
use tokio::time::{sleep, timeout};

use crate::{Connection, ConnectionError, Endpoint};

const REFRESH_EVERY: Duration = Duration::from_secs(1);
const FETCH_WITHIN: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Leaders {
    /// Each range's first prefix, ascending, and its leader's position among the endpoints.
    ranges: RwLock<Vec<(u32, Option<usize>)>>,
    was_used: AtomicBool,
}

impl Leaders {
    /// Refreshes itself in the background while it is in use. A leader that is not among `endpoints` is ignored, so
    /// a credential never goes to an address that the caller did not give.
    pub fn follow(endpoints: &[Endpoint]) -> Arc<Self> {
        let leaders = Arc::new(Self { was_used: true.into(), ..Self::default() });
        tokio::spawn(refresh(Arc::downgrade(&leaders), endpoints.to_vec()));
        leaders
    }

    pub(crate) fn of_prefix(&self, prefix: u32) -> Option<usize> {
        self.was_used.store(true, Relaxed);
        let ranges = self.ranges.read();
        ranges[..ranges.partition_point(|&(first, _)| first <= prefix)].last()?.1
    }
}

async fn refresh(leaders: Weak<Leaders>, endpoints: Vec<Endpoint>) {
    let mut connection = None;
    let mut sources = (0..endpoints.len()).cycle();
    while let Some(leaders) = leaders.upgrade() {
        let fetch = async {
            let open = match connection.take() {
                Some(open) => open,
                None => Connection::open(&endpoints[sources.next().expect("there is an endpoint")]).await?,
            };
            Ok::<_, ConnectionError>((open.leaders().await?, open))
        };
        if leaders.was_used.swap(false, Relaxed)
            && let Ok(Ok((ranges, open))) = timeout(FETCH_WITHIN, fetch).await
        {
            let position = |url: &str| endpoints.iter().position(|endpoint| endpoint.url() == url);
            *leaders.ranges.write() = ranges.iter().map(|it| (it.first_prefix, position(&it.url))).collect();
            connection = Some(open);
        }
        drop(leaders);
        sleep(REFRESH_EVERY).await;
    }
}
