//! Routing: a busy client sends each request to a member of its home's team, or of a team that reaches that one without a
//! relay. What a team's leader states keeps its share small. Where every node leads, each is a team by itself.
//!
//! That divides each batch among all the client's links. A packet costs a small node more than a hop saves it, so a
//! client routes only while every link still gets several requests at a time. See journal/decisions/routing.md.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::SliceRandom;
use tollgate_payment::{ClientRequest, slot_of};

use super::{balancer::Standing, shares::lot};
use crate::Endpoint;
use crate::leaders::{GridPlace, Layout, Leaders, Team};

/// A client routes once it makes so many calls a second for each link that this takes, and stops at half as many.
const CALLS_PER_LINK_PER_S: f64 = 1500.0;
/// A link to a team is worth it at this share of that rate. It spares two leaders the relaying, and they have the least time.
const TEAM_LINK_SHARE: f64 = 0.5;
/// A client that does not route is *light* under this rate, which one small node can take with room to spare.
const LIGHT_CALLS_PER_S: f64 = 9000.0;
const MEASURE_OVER: Duration = Duration::from_millis(250);
/// The measured rate falls only with this time constant, so that a stall does not change a client's links.
const FORGET_OVER_S: f64 = 4.0;
/// So few teams use no relays, so their columns mean nothing.
const FEW: usize = 9;
/// A client has a link to every [door](Team::doors) of those, if there are no more than this.
const FEW_DOORS: usize = 12;
/// A client has a link to each team with followers, if there are no more than this.
const MOST_TEAMS: usize = 100;
/// What an endpoint's cost is multiplied by, for each number of hops between its team and the home's.
const HOP_FACTORS: [f64; 3] = [1.0, 4.0, 16.0];
/// The same where teams have followers. One that stands in for its mate has twice the load, and must be able to pass some on.
const TEAM_HOP_FACTORS: [f64; 3] = [1.0, 2.5, 4.0];

/// Decides whether a client routes, and over which links.
pub(super) struct Router {
    /// See [`Policy::Balanced`](super::Policy::Balanced).
    seat: f64,
    unrouted: Preference,
    leaders: Option<Arc<Leaders>>,
    /// `None` while the client does not route.
    routing: Option<Routing>,
    calls_per_s: f64,
    /// When the rate was last measured, and the calls made by then.
    measured: (Instant, u64),
}

struct Routing {
    layout: Arc<Layout>,
    links: usize,
}

/// Every endpoint in order of preference, and how many to use at once.
pub(super) type Preference = (Vec<usize>, usize);

impl Router {
    pub fn new(now: Instant, seat: f64, unrouted: Preference) -> Self {
        Self { seat, unrouted, leaders: None, routing: None, calls_per_s: 0.0, measured: (now, 0) }
    }

    pub fn layout(&self) -> Option<&Arc<Layout>> {
        Some(&self.routing.as_ref()?.layout)
    }

    pub fn is_light(&self) -> bool {
        self.routing.is_none() && self.calls_per_s < LIGHT_CALLS_PER_S
    }

    /// Returns the links to keep, if they have changed. Call it inside a Tokio runtime.
    pub fn tend(&mut self, now: Instant, calls_made: u64, endpoints: &[Endpoint]) -> Option<Preference> {
        if !self.measure(now, calls_made) {
            return None;
        }
        let layout = self
            .can_fill(self.unrouted.1, 1.0)
            .then(|| self.leaders.get_or_insert_with(|| Leaders::follow(endpoints)).layout());
        self.adopt(layout, endpoints)
    }

    fn measure(&mut self, now: Instant, calls_made: u64) -> bool {
        let (since, earlier) = self.measured;
        if now < since + MEASURE_OVER {
            return false;
        }
        let seconds = (now - since).as_secs_f64();
        let remembered = self.calls_per_s * (-seconds / FORGET_OVER_S).exp();
        self.calls_per_s = remembered.max((calls_made - earlier) as f64 / seconds);
        self.measured = (now, calls_made);
        true
    }

    fn can_fill(&self, links: usize, share: f64) -> bool {
        let has_them = self.routing.as_ref().is_some_and(|it| links <= it.links.max(self.unrouted.1));
        self.calls_per_s >= if has_them { 0.5 } else { 1.0 } * share * CALLS_PER_LINK_PER_S * links as f64
    }

    fn adopt(&mut self, layout: Option<Arc<Layout>>, endpoints: &[Endpoint]) -> Option<Preference> {
        let routing = layout.and_then(|layout| Some(Routing { links: self.links_for(&layout)?, layout }));
        let earlier = std::mem::replace(&mut self.routing, routing);
        let [before, after] =
            [&earlier, &self.routing].map(|it| it.as_ref().map(|it| (it.links, &it.layout.teams)));
        if before == after {
            return None;
        }
        let Some(Routing { layout, links }) = &self.routing else { return Some(self.unrouted.clone()) };
        let mut order = doors_in_turn(&along_diagonals(layout, endpoints), self.seat);
        order[*links..].shuffle(&mut rand::rng());
        let mut others = Vec::from_iter((0..endpoints.len()).filter(|it| !order.contains(it)));
        others.shuffle(&mut rand::rng());
        order.extend(others);
        Some((order, *links))
    }

    /// The most that the client can fill: a link to each door, to each team, or to each column. `None` also if the cluster
    /// knows too few of the endpoints by their URLs.
    fn links_for(&self, layout: &Layout) -> Option<usize> {
        let (usual, teams) = (self.unrouted.1, layout.teams.len());
        let doors = layout.teams.iter().map(|it| it.doors.len()).sum();
        if layout.places.iter().flatten().count() < usual {
            return None;
        }
        let choices = [
            (teams <= FEW && doors <= FEW_DOORS).then_some((doors, 1.0)),
            (teams <= MOST_TEAMS && teams < layout.nodes).then_some((teams, TEAM_LINK_SHARE)),
            (teams > FEW).then_some((layout.columns, 1.0)),
        ];
        let mut choices =
            choices.into_iter().flatten().map(|(links, share)| (links.max(usual).min(doors), share));
        choices.find(|&(links, share)| links > 0 && self.can_fill(links, share)).map(|(links, _)| links)
    }
}

/// The teams that have a door, in an order in which any stretch lies in as many rows and columns as it can.
/// Zones often take turns in the grid, and then fill its diagonals in one direction. So this takes the other.
fn along_diagonals<'a>(layout: &'a Layout, endpoints: &[Endpoint]) -> Vec<&'a Team> {
    let rows = layout.teams.len().div_ceil(layout.columns) as i64;
    let order = |slope: i64| {
        let mut order = Vec::from_iter(layout.teams.iter().filter(|it| !it.doors.is_empty()));
        let diagonal = |at: GridPlace| (i64::from(at.row) - slope * i64::from(at.column)).rem_euclid(rows);
        order.sort_by_key(|it| (diagonal(it.place), it.place.column));
        order
    };
    let zone = |team: &Team| endpoints[team.doors[0]].zone();
    let changes_of_zone =
        |order: &Vec<&Team>| order.windows(2).filter(|it| zone(it[0]) != zone(it[1])).count();
    std::cmp::max_by_key(order(-1), order(1), changes_of_zone)
}

/// Every door once. It goes round the teams, and takes the next door of each in every round. The seat says where it begins.
fn doors_in_turn(teams: &[&Team], seat: f64) -> Vec<usize> {
    let steps = teams.len() * teams.iter().map(|it| it.doors.len()).max().unwrap_or(0);
    let first = (seat * steps as f64) as usize;
    let door = |step: usize| {
        let (round, index) = (step / teams.len(), step % teams.len());
        // Neighbours begin at different doors, so that a client's links lie in several zones.
        let doors = &teams[index].doors;
        (step - first < doors.len() * teams.len()).then(|| doors[(round + index) % doors.len()])
    };
    (first..first + steps).filter_map(door).collect()
}

/// An endpoint that can take a request, as the pool sees it.
pub(super) struct Candidate {
    pub endpoint: usize,
    pub standing: Standing,
    /// Its cost is the product of these two.
    pub latency_s: f64,
    pub load: f64,
    /// The share of requests for which it comes after the others.
    pub relief: f64,
}

/// Divides the requests that are due at one moment among the endpoints.
pub(super) struct Division {
    layout: Arc<Layout>,
    candidates: Vec<Candidate>,
    lots_drawn: u64,
}

impl Division {
    pub fn new(layout: Arc<Layout>, candidates: Vec<Candidate>) -> Self {
        Self { layout, candidates, lots_drawn: rand::random::<u32>().into() }
    }

    /// The cheapest endpoint for the request, given its distance from the home. It is `avoid` only if no other is left.
    pub fn choose(&mut self, request: &ClientRequest<Bytes>, avoid: Option<usize>) -> Option<usize> {
        let home = home_prefix(request).and_then(|prefix| self.layout.home_of(prefix));
        let factors =
            if self.layout.teams.len() < self.layout.nodes { TEAM_HOP_FACTORS } else { HOP_FACTORS };
        self.lots_drawn += 1;
        let lot = lot(self.lots_drawn);
        let rank = |it: &Candidate| {
            let ends = self.layout.places[it.endpoint].zip(home);
            let cost = it.latency_s * it.load * factors[ends.map_or(2, |(from, to)| from.hops_to(to))];
            // Positive numbers have the order of their bits.
            (Some(it.endpoint) == avoid, it.standing, lot < it.relief, cost.to_bits())
        };
        let chosen = self.candidates.iter_mut().min_by_key(|it| rank(it))?;
        chosen.load += 1.0;
        Some(chosen.endpoint)
    }

    pub fn note_full(&mut self, endpoint: usize) {
        self.candidates.retain(|it| it.endpoint != endpoint);
    }
}

/// A payment's slot stands for its prefix, which saves hashing it. Only a very hot slot lies on several shards.
fn home_prefix(request: &ClientRequest<Bytes>) -> Option<u32> {
    match request {
        ClientRequest::Submit(payment) => slot_of(payment).map(|slot| u32::from(slot) << 16),
        ClientRequest::Status(id) => Some(id.prefix()),
        ClientRequest::Coin(input) => Some(input.coin.payment.prefix()),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tollgate_payment::PaymentId;
    use tollgate_proto::v1;

    use super::*;

    /// Node `n` leads the IDs whose first byte is `n`.
    fn cluster(nodes: u32) -> (Vec<Endpoint>, Arc<Layout>) {
        teams(nodes, 1, |_| 0)
    }

    /// Team `n` has the next `size` nodes, and its member `leader(n)` leads the IDs whose first byte is `n`.
    fn teams(count: u32, size: u32, leader: impl Fn(u32) -> u32) -> (Vec<Endpoint>, Arc<Layout>) {
        let url = |node| format!("http://node{node}");
        let member = |team, nth| url(team * size + (leader(team) + nth) % size);
        let endpoint = |n: u32| Endpoint::new(&url(n)).unwrap().in_zone((n % 3).to_string());
        let endpoints = Vec::from_iter((0..count * size).map(endpoint));
        let leaders = v1::Leaders {
            ranges: (0..count)
                .map(|n| v1::RangeLeader { first_prefix: n << 24, url: member(n, 0) })
                .collect(),
            grid_urls: (0..count * size).map(|n| member(n / size, n % size)).collect(),
            grid_columns: (count - 1).isqrt() + 1,
            team_sizes: vec![size; count as usize],
        };
        let layout = Layout::new(&leaders, &endpoints);
        (endpoints, layout.into())
    }

    fn router(nodes: u32, seat: f64, calls_per_s: f64) -> Router {
        Router { calls_per_s, ..Router::new(Instant::now(), seat, ((0..nodes as usize).collect(), 3)) }
    }

    fn division(layout: &Arc<Layout>, links: &[usize], latency_s: impl Fn(usize) -> f64) -> Division {
        let candidate = |&endpoint: &usize| Candidate {
            endpoint,
            standing: Standing::Good,
            latency_s: latency_s(endpoint),
            load: 200.0,
            relief: 0.0,
        };
        Division::new(layout.clone(), links.iter().map(candidate).collect())
    }

    fn led_by(node: usize) -> ClientRequest<Bytes> {
        ClientRequest::Status(PaymentId([node as u8; 32]))
    }

    #[test]
    fn a_busy_client_reaches_the_leaders_of_a_small_cluster_and_needs_no_relay_in_a_large_one() {
        for (nodes, links, hops) in [(6, 6, 0), (9, 9, 0), (54, 8, 1), (60, 8, 1), (99, 10, 1), (240, 16, 1)]
        {
            let (endpoints, layout) = cluster(nodes);
            let mut too_far = 0;
            for seat in (0..16).map(|n| f64::from(n) / 16.0) {
                let (order, used) = router(nodes, seat, 1e5).adopt(Some(layout.clone()), &endpoints).unwrap();
                assert_eq!((used, order.len()), (links, endpoints.len()));
                assert!(BTreeSet::from_iter(order[..links].iter().map(|it| it % 3)).len() > 1, "{order:?}");
                let mut division = division(&layout, &order[..links], |_| 0.05);
                for leader in 0..nodes as usize {
                    let chosen = division.choose(&led_by(leader), None).unwrap();
                    let [from, to] = [chosen, leader].map(|it| layout.places[it].unwrap());
                    too_far += u32::from(from.hops_to(to) > hops);
                }
            }
            // A short last row leaves gaps in the diagonals.
            assert!(too_far <= 16 * nodes / 500, "{too_far} of {nodes}");
        }
    }

    #[test]
    fn busy_clients_spread_over_the_members_of_the_homes_team_or_column() {
        for (count, calls_per_s, links, hops) in [
            (1, 1e5, 3, 0),
            (3, 1e5, 9, 0),
            (4, 1e5, 12, 0),
            (3, 5e3, 3, 0),
            (18, 1e5, 18, 0),
            (20, 1e4, 5, 1),
            (72, 2e4, 9, 1),
            (72, 1e5, 72, 0),
        ] {
            let (endpoints, layout) = teams(count, 3, |team| team % 3);
            let mut clients = vec![0; endpoints.len()];
            for seat in (0..16).map(|n| f64::from(n) / 16.0) {
                let mut router = router(3 * count, seat, calls_per_s);
                let (order, used) = router.adopt(Some(layout.clone()), &endpoints).unwrap();
                assert_eq!((used, BTreeSet::from_iter(&order).len()), (links, endpoints.len()));
                order[..links].iter().for_each(|&it| clients[it] += 1);
                let mut division = division(&layout, &order[..links], |_| 0.05);
                for home in 0..count as usize {
                    let chosen = division.choose(&led_by(home), None).unwrap();
                    assert!(layout.places[chosen].unwrap().hops_to(layout.teams[home].place) <= hops);
                }
            }
            let fair = 16.0 * links as f64 / f64::from(3 * count);
            for (node, &clients) in clients.iter().enumerate() {
                assert!(
                    (f64::from(clients) - fair).abs() < 1.0,
                    "node {node} of {count} teams has {clients}"
                );
            }
        }
    }

    #[test]
    fn a_handover_moves_no_link() {
        for seat in [0.0, 0.3, 0.6] {
            let mut router = router(54, seat, 1e5);
            let mut links = |leader| {
                let (endpoints, layout) = teams(18, 3, |team| if team == 0 { leader } else { 0 });
                router.adopt(Some(layout), &endpoints)
            };
            assert_eq!([0, 0, 1, 2].map(|leader| links(leader).is_some()), [true, false, false, false]);
        }
    }

    #[test]
    fn any_answer_gives_an_order_with_every_endpoint_once() {
        let (endpoints, _) = cluster(6);
        for _ in 0..2000 {
            let some = |most: u32| (0..rand::random_range(0..12)).map(move |_| rand::random_range(0..most));
            let leaders = v1::Leaders {
                grid_urls: some(8).map(|n| format!("http://node{n}")).collect(),
                grid_columns: rand::random_range(0..5),
                team_sizes: some(5).collect(),
                ..Default::default()
            };
            let layout = Layout::new(&leaders, &endpoints).into();
            if let Some((mut order, links)) = router(6, rand::random(), 1e5).adopt(Some(layout), &endpoints) {
                order.sort_unstable();
                assert!(order == [0, 1, 2, 3, 4, 5] && (1..=6).contains(&links), "{leaders:?}");
            }
        }
    }

    #[test]
    fn a_leader_is_passed_over_if_it_is_slow_or_full_or_has_just_failed_the_request() {
        let (_, layout) = cluster(6);
        let mut division = division(&layout, &[0, 1, 2, 3, 4, 5], |it| if it == 0 { 0.25 } else { 0.05 });
        assert_ne!(division.choose(&led_by(0), None), Some(0));
        assert_eq!(division.choose(&led_by(1), None), Some(1));
        assert_ne!(division.choose(&led_by(1), Some(1)), Some(1));
        (1..6).for_each(|it| division.note_full(it));
        assert_eq!(division.choose(&led_by(1), Some(0)), Some(0));
    }

    #[test]
    fn a_client_routes_only_while_it_is_busy_and_a_stall_does_not_end_that() {
        let ((endpoints, layout), mut router) = (cluster(6), router(6, 0.0, 0.0));
        let (mut now, mut calls) = (Instant::now(), 0);
        let mut links_after = |seconds, calls_per_s| {
            (now, calls) = (now + Duration::from_secs(seconds), calls + seconds * calls_per_s);
            router.measure(now, calls);
            router.adopt(Some(layout.clone()), &endpoints).map(|(_, links)| links)
        };
        assert_eq!(links_after(1, 1000), None);
        assert_eq!(links_after(1, 20_000), Some(6));
        assert_eq!(links_after(3, 0), None);
        assert_eq!(links_after(30, 100), Some(3));
    }

    #[test]
    fn a_client_that_knows_the_nodes_by_other_names_does_not_route() {
        let endpoints = Vec::from_iter((0..6).map(|n| Endpoint::new(&format!("http://proxy{n}")).unwrap()));
        let leaders = v1::Leaders { grid_urls: vec!["http://node0".into()], ..Default::default() };
        let layout = Layout::new(&leaders, &endpoints);
        assert_eq!(router(6, 0.0, 1e5).adopt(Some(layout.into()), &endpoints), None);
    }
}
