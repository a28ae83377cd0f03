//! Which node leads each range of IDs, and where the nodes lie in their grid. It is only a hint, since any node serves
//! any shard.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::RwLock;
use tokio::time::{sleep, timeout};
use tollgate_proto::v1;

use crate::{Connection, ConnectionError, Endpoint};

const REFRESH_EVERY: Duration = Duration::from_secs(1);
const FETCH_WITHIN: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Leaders {
    layout: RwLock<Arc<Layout>>,
    was_used: AtomicBool,
}

/// One answer to `GetLeaders`, in terms of a client's own list of endpoints.
#[derive(Debug, Default)]
pub(crate) struct Layout {
    /// Each range's first prefix, ascending, and its leader.
    ranges: Vec<(u32, Option<GridPlace>)>,
    /// Where each endpoint lies, if the cluster knows it by that URL.
    pub places: Vec<Option<GridPlace>>,
    pub nodes: usize,
    pub columns: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct GridPlace {
    pub row: u32,
    pub column: u32,
}

impl GridPlace {
    /// How many links a message crosses between the two.
    pub fn hops_to(self, other: Self) -> usize {
        usize::from(self.row != other.row) + usize::from(self.column != other.column)
    }
}

impl Layout {
    /// It adds no node to `endpoints`, so a credential never goes to an address that the caller did not give.
    pub fn new(leaders: &v1::Leaders, endpoints: &[Endpoint]) -> Self {
        let columns = leaders.grid_columns.max(1);
        let places = (0..).map(|index: u32| GridPlace { row: index / columns, column: index % columns });
        let nodes = leaders.grid_urls.iter().map(String::as_str).zip(places);
        let places: HashMap<_, _> = nodes.filter(|(url, _)| !url.is_empty()).collect();
        Self {
            ranges: leaders
                .ranges
                .iter()
                .map(|it| (it.first_prefix, places.get(&*it.url).copied()))
                .collect(),
            places: endpoints.iter().map(|it| places.get(it.url()).copied()).collect(),
            nodes: leaders.grid_urls.len(),
            columns: columns as usize,
        }
    }

    pub fn leader_of(&self, prefix: u32) -> Option<GridPlace> {
        self.ranges[..self.ranges.partition_point(|&(first, _)| first <= prefix)].last()?.1
    }
}

impl Leaders {
    /// Refreshes itself in the background while it is in use.
    pub fn follow(endpoints: &[Endpoint]) -> Arc<Self> {
        let leaders = Arc::new(Self { was_used: true.into(), ..Self::default() });
        tokio::spawn(refresh(Arc::downgrade(&leaders), endpoints.to_vec()));
        leaders
    }

    /// It is empty until a node has answered.
    pub fn layout(&self) -> Arc<Layout> {
        self.was_used.store(true, Relaxed);
        self.layout.read().clone()
    }

    /// The leader's position among the endpoints.
    pub fn of_prefix(&self, prefix: u32) -> Option<usize> {
        let layout = self.layout();
        let leader = layout.leader_of(prefix)?;
        layout.places.iter().position(|&place| place == Some(leader))
    }
}

async fn refresh(leaders: Weak<Leaders>, endpoints: Vec<Endpoint>) {
    let mut connection = None;
    let mut sources = (0..endpoints.len()).cycle().skip(rand::random_range(0..endpoints.len()));
    while let Some(leaders) = leaders.upgrade() {
        let fetch = async {
            let open = match connection.take() {
                Some(open) => open,
                None => Connection::open(&endpoints[sources.next().expect("there is an endpoint")]).await?,
            };
            Ok::<_, ConnectionError>((open.leaders_and_grid().await?, open))
        };
        if leaders.was_used.swap(false, Relaxed)
            && let Ok(Ok((answer, open))) = timeout(FETCH_WITHIN, fetch).await
        {
            let layout = Arc::new(Layout::new(&answer, &endpoints));
            *leaders.layout.write() = layout;
            connection = Some(open);
        }
        drop(leaders);
        sleep(REFRESH_EVERY).await;
    }
}
