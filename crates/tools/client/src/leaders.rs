//! Which node leads each range of IDs, and where the teams lie in their grid. It is only a hint, since any node serves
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
    ranges: Vec<Range>,
    /// Where each endpoint's team lies, if the cluster knows the endpoint by that URL.
    pub places: Vec<Option<GridPlace>>,
    /// Row by row. Where every node leads, each is a team by itself.
    pub teams: Vec<Team>,
    pub nodes: usize,
    pub columns: usize,
}

#[derive(Debug)]
struct Range {
    first_prefix: u32,
    /// Its leader's position among the endpoints, and the place of that node's team.
    leader: Option<usize>,
    place: Option<GridPlace>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Team {
    pub place: GridPlace,
    /// Its members among the endpoints, in an order that no election changes.
    pub doors: Vec<usize>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct GridPlace {
    pub row: u32,
    pub column: u32,
}

impl GridPlace {
    /// How many links a message crosses between the leaders of two teams.
    pub fn hops_to(self, other: Self) -> usize {
        usize::from(self.row != other.row) + usize::from(self.column != other.column)
    }
}

impl Layout {
    /// It adds no node to `endpoints`, so a credential never goes to an address that the caller did not give.
    pub fn new(leaders: &v1::Leaders, endpoints: &[Endpoint]) -> Self {
        let columns = leaders.grid_columns.max(1);
        let positions: HashMap<_, _> = endpoints.iter().map(Endpoint::url).zip(0..).collect();
        let position = |url: &String| positions.get(url.as_str()).copied();
        let (mut teams, mut places) = (Vec::new(), HashMap::new());
        let (mut sizes, mut rest) = (leaders.team_sizes.iter(), &leaders.grid_urls[..]);
        while !rest.is_empty() {
            let members;
            (members, rest) = rest.split_at(sizes.next().map_or(1, |&it| it as usize).clamp(1, rest.len()));
            let index = teams.len() as u32;
            let place = GridPlace { row: index / columns, column: index % columns };
            // A URL that several nodes give counts for the first.
            let is_new = |url: &&String| !url.is_empty() && !places.contains_key(url.as_str());
            let mut doors = Vec::from_iter(members.iter().filter(is_new).filter_map(position));
            doors.sort_unstable();
            doors.dedup();
            for url in members.iter().filter(|url| !url.is_empty()) {
                places.entry(url.as_str()).or_insert(place);
            }
            teams.push(Team { place, doors });
        }
        let range = |it: &v1::RangeLeader| Range {
            first_prefix: it.first_prefix,
            leader: position(&it.url),
            place: places.get(&*it.url).copied(),
        };
        Self {
            ranges: leaders.ranges.iter().map(range).collect(),
            places: endpoints.iter().map(|it| places.get(it.url()).copied()).collect(),
            teams,
            nodes: leaders.grid_urls.len(),
            columns: columns as usize,
        }
    }

    /// Where the team lies that leads this prefix.
    pub fn home_of(&self, prefix: u32) -> Option<GridPlace> {
        self.range_of(prefix)?.place
    }

    fn range_of(&self, prefix: u32) -> Option<&Range> {
        self.ranges[..self.ranges.partition_point(|it| it.first_prefix <= prefix)].last()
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
        self.layout().range_of(prefix)?.leader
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
