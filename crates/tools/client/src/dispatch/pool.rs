//! A client's links: it opens and closes them as the balancer wants, and chooses one for each batch.

use std::time::{Duration, Instant};

use tokio::{runtime::Handle, sync::mpsc::UnboundedSender};

use super::balancer::{Balancer, Standing};
use super::link::{Batch, Link, LinkEvent, LinkId};
use super::router::{Candidate, Division, Router};
use super::shares::{self, Relief, Shares};
use super::window::Window;
use super::{KINDS, Kind, Policy, backoff};
use crate::Endpoint;

/// After several failures in a row the pause is longer, so that thousands of clients do not keep a node busy with connecting.
const REOPEN_AFTER: Duration = Duration::from_millis(100);
/// While no link is up, one that has been opening for this long may lead to a dead machine, so another is opened beside
/// it. Each further set of links, opening or failed, gets four times as long, since the nodes may just be busy with handshakes.
const OPENS_WITHIN: Duration = Duration::from_millis(250);
/// Every link is taken to have this many more open requests than it has, and the last one chosen to be this much
/// cheaper. So a client with few open keeps to one endpoint, whose answers then share packets.
const LOAD_OFFSET: usize = 256;
const LOYALTY: f64 = 0.8;
/// A client that routes writes to all its links anyway.
const ROUTED_LOAD_OFFSET: usize = 16;
/// Differences in latency that are small beside this are noise.
const LATENCY_OFFSET_S: f64 = 0.002;
/// A client asks its idle links for their slowness at most once in so many calls, so that this costs little beside them.
const CALLS_PER_ASKING: u64 = 64;
/// A link is *stalled* if it has given no answer for this long, although one is overdue by as much.
const STALL: Duration = Duration::from_millis(40);
/// A busy client relieves a node that states so much more delay than its others. If it routes, each such request makes another hop.
const RELIEF_FROM_S: f64 = 0.005;
const ROUTED_RELIEF_FROM_S: f64 = 0.015;
/// A client that routes keeps every link busy. So a node that answers nothing for longer than an election takes is cut off from the
/// others, even if it gives signs of life.
const ROUTED_SILENCE: Duration = Duration::from_secs(1);
/// A node that is answering other requests is only busy, and to leave it would send them all again. It gets this many times the
/// patience, which by default outlasts the longest that it may keep a status query.
const PATIENCE_WHILE_ANSWERING: u32 = 8;
/// [`Policy::InTurn`] gives up a stream after this much silence. The time doubles up to three times while no answer
/// comes, in case the endpoint is only slow.
const IN_TURN_SILENCE: Duration = Duration::from_secs(1);

pub(super) struct Pool {
    pub endpoints: Vec<Endpoint>,
    pub peers: Vec<Peer>,
    pub balancer: Balancer,
    pub is_balanced: bool,
    router: Option<Router>,
    /// The endpoints that get new batches, if they are up.
    in_use: Vec<usize>,
    last_chosen: usize,
    shares: Shares,
    review_at: Instant,
    /// The calls that must have been made before idle links are next asked.
    ask_at_call: u64,
    patience: Duration,
    runtime: Handle,
    events: UnboundedSender<(LinkId, LinkEvent)>,
    links_opened: u64,
    /// How many links have failed since the last answer on any.
    pub failures: usize,
}

/// What a client has at one endpoint.
pub(super) struct Peer {
    pub link: Option<Link>,
    pub is_up: bool,
    /// The link has given no sign of life, and no answer since.
    pub is_unresponsive: bool,
    pub windows: [Window; KINDS],
    /// The batch that is being filled, and the size of its payments.
    pub outbox: (Batch, usize),
    pub heard_at: Instant,
    /// For how long the node wants a small batch to be gathered.
    pub gather: Duration,
    relief: Relief,
    /// How many links in a row have ended without an answer, and how many of those were given up for silence.
    pub failures: u32,
    pub silences: u32,
    /// When the link was opened, or else when the next one may be.
    opens_at: Instant,
}

impl Peer {
    /// When the oldest request that it has not answered was sent.
    pub fn oldest_open(&self) -> Option<Instant> {
        self.windows.iter().filter_map(Window::oldest).min()
    }
}

impl Pool {
    pub fn new(
        endpoints: Vec<Endpoint>,
        policy: Policy,
        patience: Duration,
        events: UnboundedSender<(LinkId, LinkEvent)>,
    ) -> Self {
        let (now, count) = (Instant::now(), endpoints.len());
        let is_balanced = policy != Policy::InTurn;
        let (order, links, seat) = match policy {
            Policy::Balanced { order, links, seat } => (order, links.min(count), seat.filter(|_| count > 1)),
            Policy::InTurn => (Vec::from_iter(0..count), count, None),
        };
        assert_eq!(order.len(), count, "the order lists every endpoint");
        let peer = |_| Peer {
            link: None,
            is_up: false,
            is_unresponsive: false,
            windows: Default::default(),
            outbox: Default::default(),
            heard_at: now,
            gather: Duration::ZERO,
            relief: Relief::default(),
            failures: 0,
            silences: 0,
            opens_at: now,
        };
        Self {
            endpoints,
            peers: (0..count).map(peer).collect(),
            last_chosen: if is_balanced { order[0] } else { rand::random_range(0..count) },
            router: seat.map(|seat| Router::new(now, seat, (order.clone(), links))),
            balancer: Balancer::new(now, order, links),
            is_balanced,
            in_use: Vec::new(),
            shares: Shares::default(),
            review_at: now,
            ask_at_call: 0,
            patience,
            runtime: Handle::current(),
            events,
            links_opened: 0,
            failures: 0,
        }
    }

    pub fn up(&self) -> impl Iterator<Item = usize> {
        self.in_use.iter().copied().filter(|&it| self.peers[it].is_up)
    }

    fn has_responsive_link(&self) -> bool {
        self.peers.iter().any(|it| it.is_up && !it.is_unresponsive)
    }

    /// Opens the links that are wanted. Another link serves until those are up, and is closed once it owes nothing.
    pub fn tend(&mut self, now: Instant) {
        // A client that routes avoids a slow endpoint request by request. Any stand-in but its mate would lack its row and column.
        match self.fan_out() {
            1 if self.is_light() => {}
            1 => self.balancer.review(now, &Vec::from_iter(self.up())),
            _ => self.balancer.relieve_by_mates(now, &Vec::from_iter(self.up())),
        }
        let (has_link, links) = (self.has_responsive_link(), self.balancer.links());
        let (mut opening, failed_before) = (0, self.failures.saturating_sub(1));
        let can_count_on = |it: usize| {
            let Peer { link, is_up, is_unresponsive, failures, opens_at, .. } = &self.peers[it];
            if *is_up || (link.is_none() && now < *opens_at) {
                return *is_up && !is_unresponsive && self.balancer.standing(now, it) != Standing::CatchingUp;
            }
            let within = OPENS_WITHIN * 4_u32.pow(((opening + failed_before) / links).min(2) as u32);
            opening += 1;
            (has_link && *failures == 0) || link.is_none() || now < *opens_at + within
        };
        self.in_use = self.balancer.wanted(now, can_count_on);
        for &position in &self.in_use {
            let peer = &mut self.peers[position];
            if peer.link.is_none() && now >= peer.opens_at {
                self.links_opened += 1;
                let (endpoint, id) = (self.endpoints[position].clone(), (position, self.links_opened));
                peer.link = Some(Link::open(&self.runtime, endpoint, id, self.patience, self.events.clone()));
                peer.opens_at = now;
                self.balancer.note_new_link(position);
            }
        }
        let is_short = self.up().count() < links;
        for (position, peer) in self.peers.iter_mut().enumerate() {
            // The order changes as rests end, which is no reason to waste a handshake.
            let is_needed_soon = is_short && !peer.is_up;
            if peer.link.is_none() || is_needed_soon || self.in_use.contains(&position) {
                continue;
            } else if is_short && !self.balancer.is_shunned(now, position) {
                self.in_use.push(position);
            } else if peer.oldest_open().is_none() {
                (peer.link, peer.is_up, peer.is_unresponsive) = (None, false, false);
            }
        }
    }

    /// A light client divides its requests by [`Shares`], and any other by what each link has open.
    fn is_light(&self) -> bool {
        self.balancer.links() > 1 && self.router.as_ref().is_some_and(Router::is_light)
    }

    /// Moves traffic away from slow nodes, a step at a time.
    pub fn tend_shares(&mut self, now: Instant, calls_made: u64) {
        if !self.is_balanced || self.balancer.links() == 1 {
            return;
        }
        let up = Vec::from_iter(self.up());
        let latencies = Vec::from_iter(up.iter().map(|&it| (it, self.balancer.latency(now, it))));
        self.review_reliefs(now, &up);
        if now < self.review_at {
            return self.shares.keep_to(&latencies);
        }
        self.review_at = now + shares::REVIEW_EVERY;
        self.shares.review(&latencies);
        if self.is_light() {
            let least = up.iter().map(|&it| self.shares.of(it)).fold(1.0, f64::min);
            self.balancer.replace_poor(now, calls_made, &up, |it| self.shares.of(it) <= least);
        }
        if calls_made >= self.ask_at_call {
            self.ask_at_call = calls_made + CALLS_PER_ASKING;
            let asked = up.into_iter().filter(|&it| self.balancer.should_ask(now, it));
            asked.filter_map(|it| self.peers[it].link.as_ref()).for_each(Link::ask_slowness);
        }
    }

    /// Asks a node for its slowness as soon as its link is up again, since it may have much to catch up with.
    pub fn greet(&mut self, now: Instant, endpoint: usize) {
        let Peer { link: Some(link), failures: 1.., .. } = &self.peers[endpoint] else { return };
        if self.is_balanced && self.balancer.links() > 1 && self.balancer.should_ask(now, endpoint) {
            link.ask_slowness();
        }
    }

    /// It goes by what nodes state. The latency of a routed link is mostly that of its home, which no other link would avoid.
    fn review_reliefs(&mut self, now: Instant, up: &[usize]) {
        let mut delays = Vec::from_iter(up.iter().map(|&it| self.balancer.stated_delay(now, it)));
        delays.sort_unstable_by(f64::total_cmp);
        let (usual, margin_s) = if self.fan_out() == 1 {
            (0, RELIEF_FROM_S)
        } else {
            (up.len().saturating_sub(1) / 2, ROUTED_RELIEF_FROM_S)
        };
        for &it in up {
            let (relief, gain_s) =
                (&mut self.peers[it].relief, self.balancer.stated_delay(now, it) - delays[usual] - margin_s);
            relief.note(gain_s);
            if now >= self.review_at {
                relief.review(gain_s);
            }
        }
    }

    /// Starts or stops routing, by how busy the client is.
    pub fn tend_router(&mut self, now: Instant, calls_made: u64) {
        let _inside = self.runtime.enter();
        if let Some((order, links)) =
            self.router.as_mut().and_then(|it| it.tend(now, calls_made, &self.endpoints))
        {
            self.balancer.prefer(order, links);
            let teams = self.router.iter().filter_map(Router::layout).flat_map(|it| &it.teams);
            self.balancer.set_mates(teams.map(|it| &it.doors[..]));
        }
    }

    /// Among how many batches the requests of one moment are divided.
    pub fn fan_out(&self) -> usize {
        self.router.as_ref().and_then(Router::layout).map_or(1, |_| self.balancer.links())
    }

    /// For how long to gather after a small batch to this endpoint. A client that routes writes to all its links at once, so it
    /// waits only as long as most of them ask.
    pub fn asked_gathering(&self, endpoint: usize) -> Duration {
        if self.fan_out() == 1 {
            return self.peers[endpoint].gather;
        }
        let mut asked = Vec::from_iter(self.up().map(|it| self.peers[it].gather));
        asked.sort_unstable();
        asked.get(asked.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// `None` unless the client routes. It waits for room elsewhere rather than use a last resort, since in an overload no link has
    /// room, and what a full leader then validates is lost to its shards.
    pub fn division(&self, now: Instant, kind: Kind) -> Option<Division> {
        let layout = self.router.as_ref()?.layout()?.clone();
        let is_willing = |it: usize| !self.balancer.is_last_resort(now, it);
        let must_resort = !self.up().any(|it| is_willing(it) && !self.peers[it].is_unresponsive);
        let takers = self.up().filter(|&it| self.has_room(now, kind, it) && (must_resort || is_willing(it)));
        Some(Division::new(layout, takers.map(|it| self.candidate(now, it)).collect()))
    }

    /// Whether some endpoint in use, or about to be, has not refused lately.
    pub fn has_unshunned(&self, now: Instant) -> bool {
        let may_serve = |it: usize| self.peers[it].is_up || self.peers[it].failures == 0;
        self.in_use.iter().any(|&it| may_serve(it) && !self.balancer.is_shunned(now, it))
    }

    /// Whether the endpoint has owed an answer for too long. An unresponsive one is left only for a link that is up. It may
    /// just be busy, and then a new link is far harder to get than its answer.
    pub fn is_hung(&self, now: Instant, endpoint: usize) -> bool {
        let peer @ Peer { heard_at, silences, .. } = &self.peers[endpoint];
        peer.oldest_open().is_some_and(|sent| match self.is_balanced {
            true => {
                (now > sent + self.patience && now > *heard_at + self.patience / 4)
                    || now > sent + self.patience * PATIENCE_WHILE_ANSWERING
                    || (peer.is_unresponsive && self.has_responsive_link())
                    || (now > sent.max(*heard_at) + ROUTED_SILENCE && self.do_others_answer(now))
            }
            false => now > sent.max(*heard_at) + IN_TURN_SILENCE * (1 << silences.min(&3)),
        })
    }

    /// Whether the client routes, and most of its links have only just answered.
    fn do_others_answer(&self, now: Instant) -> bool {
        let answering = self.up().filter(|&it| now < self.peers[it].heard_at + ROUTED_SILENCE / 4);
        self.fan_out() > 1 && 2 * answering.count() >= self.up().count()
    }

    pub fn fail(&mut self, now: Instant, endpoint: usize) {
        let peer = &mut self.peers[endpoint];
        peer.failures += 1;
        self.failures += 1;
        let pause = match self.is_balanced {
            true => REOPEN_AFTER.max(backoff(peer.failures).mul_f64(rand::random_range(1.0..1.5))),
            false => REOPEN_AFTER,
        };
        (peer.link, peer.is_up, peer.is_unresponsive, peer.opens_at) = (None, false, false, now + pause);
        peer.windows.iter_mut().for_each(Window::clear);
        self.balancer.note_failure(now, endpoint);
    }

    pub fn has_room(&self, now: Instant, kind: Kind, endpoint: usize) -> bool {
        !self.is_balanced || self.peers[endpoint].windows[kind].has_room(now)
    }

    /// The endpoint for the next batch, if any has room.
    pub fn choose(&mut self, now: Instant, kind: Kind, calls_made: u64) -> Option<usize> {
        let can_take = |&it: &usize| {
            self.peers[it].is_up
                && self.has_room(now, kind, it)
                && self.balancer.standing(now, it) == Standing::Good
        };
        let is_spared = |&it: &usize| self.peers[it].relief.spares_stint(calls_made);
        let in_turn = self.shares.in_turn(calls_made).filter(|it| self.is_light() && can_take(it));
        self.last_chosen = match in_turn {
            Some(it) if is_spared(&it) => {
                let latency = |&it: &usize| self.balancer.latency(now, it);
                self.up().filter(can_take).min_by(|a, b| latency(a).total_cmp(&latency(b))).unwrap_or(it)
            }
            Some(it) if self.is_stalled(now, it) => {
                let longest_s =
                    self.balancer.latency(now, it) + (now - self.peers[it].heard_at).as_secs_f64();
                let is_better = |&other: &usize| {
                    can_take(&other)
                        && !self.is_stalled(now, other)
                        && self.balancer.latency(now, other) < longest_s
                };
                self.best(now, kind, Some(it)).filter(is_better).unwrap_or(it)
            }
            Some(it) => it,
            None => self.best(now, kind, None)?,
        };
        Some(self.last_chosen)
    }

    fn is_stalled(&self, now: Instant, endpoint: usize) -> bool {
        let (peer, usual) = (&self.peers[endpoint], self.balancer.typical_latency());
        peer.oldest_open().is_some_and(|sent| now > (sent + usual).max(peer.heard_at) + STALL)
    }

    pub fn best(&self, now: Instant, kind: Kind, except: Option<usize>) -> Option<usize> {
        let lot = rand::random::<f64>();
        let rank = |Candidate { endpoint, standing, latency_s, load, relief }| match self.is_balanced {
            true => (
                (standing, lot < relief),
                latency_s * load * if endpoint == self.last_chosen { LOYALTY } else { 1.0 },
            ),
            false => ((Standing::Good, endpoint <= self.last_chosen), endpoint as f64),
        };
        let candidates = self.up().filter(|&it| Some(it) != except && self.has_room(now, kind, it));
        let ranked = candidates.map(|it| (rank(self.candidate(now, it)), it));
        ranked.min_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(_, it)| it)
    }

    fn candidate(&self, now: Instant, endpoint: usize) -> Candidate {
        let offset = if self.fan_out() == 1 { LOAD_OFFSET } else { ROUTED_LOAD_OFFSET };
        Candidate {
            endpoint,
            standing: self.balancer.standing(now, endpoint),
            latency_s: self.balancer.latency(now, endpoint) + LATENCY_OFFSET_S,
            load: (self.peers[endpoint].windows.iter().map(Window::load).sum::<usize>() + offset) as f64,
            relief: self.peers[endpoint].relief.share(),
        }
    }

    pub fn flush(&mut self, endpoint: usize) {
        let Peer { link, outbox, .. } = &mut self.peers[endpoint];
        if !outbox.0.is_empty() {
            link.as_ref().expect("only a link that is up is chosen").send(std::mem::take(outbox).0);
        }
    }

    pub fn flush_all(&mut self) {
        (0..self.in_use.len()).for_each(|index| self.flush(self.in_use[index]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It never yields, so no link's task starts.
    #[tokio::test]
    async fn a_client_that_has_failed_everywhere_opens_one_link_at_a_time() {
        let endpoints = vec![Endpoint::new("http://127.0.0.1:7400").unwrap(); 6];
        let (policy, (events, _)) = (Policy::balanced(&endpoints, 1), tokio::sync::mpsc::unbounded_channel());
        let (mut pool, now) = (Pool::new(endpoints, policy, Duration::from_secs(4), events), Instant::now());
        (0..6).for_each(|endpoint| pool.fail(now, endpoint));
        let opening = [1, 2, 4, 6].map(|seconds| {
            pool.tend(now + Duration::from_secs(seconds));
            pool.peers.iter().filter(|it| it.link.is_some()).count()
        });
        assert_eq!(opening, [1, 1, 1, 2]);
    }

    #[tokio::test]
    async fn a_light_client_leaves_a_far_slower_node_at_once_and_comes_back_as_soon() {
        let endpoints = vec![Endpoint::new("http://127.0.0.1:7400").unwrap(); 3];
        let policy = Policy::Balanced { order: vec![0, 1, 2], links: 3, seat: Some(0.0) };
        let (events, _) = tokio::sync::mpsc::unbounded_channel();
        let (mut pool, now) = (Pool::new(endpoints, policy, Duration::from_secs(4), events), Instant::now());
        pool.tend(now);
        pool.peers.iter_mut().for_each(|it| it.is_up = true);
        // No time passes, so the shares stay as they are after the first row.
        let stated_ms = [[0, 1, 1], [9, 1, 1], [17, 1, 1], [30, 1, 1], [30, 25, 25], [0, 1, 1]];
        let tenths_at_first = stated_ms.map(|stated_ms| {
            for (it, ms) in stated_ms.into_iter().enumerate() {
                pool.balancer.note_slowness(now, it, Duration::from_millis(ms), true);
            }
            pool.tend_shares(now, 0);
            ((0..1000).filter(|stint| pool.choose(now, 0, stint * 128) == Some(0)).count() + 50) / 100
        });
        assert_eq!(tenths_at_first, [10, 10, 5, 0, 10, 10]);
    }

    #[tokio::test]
    async fn a_node_that_answers_other_requests_is_not_left_for_a_late_one() {
        let (endpoints, patience) =
            (vec![Endpoint::new("http://127.0.0.1:7400").unwrap()], Duration::from_secs(4));
        let (policy, (events, _)) = (Policy::balanced(&endpoints, 1), tokio::sync::mpsc::unbounded_channel());
        let (mut pool, sent) = (Pool::new(endpoints, policy, patience, events), Instant::now());
        pool.peers[0].windows[1].send(sent);
        let is_hung = [(5, 0), (5, 5), (31, 31), (33, 33)].map(|(now_s, heard_s)| {
            pool.peers[0].heard_at = sent + Duration::from_secs(heard_s);
            pool.is_hung(sent + Duration::from_secs(now_s), 0)
        });
        assert_eq!(is_hung, [true, false, false, true]);
    }
}
