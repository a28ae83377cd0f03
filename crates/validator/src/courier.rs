//! Getting each request to the leader of its ID, and its reply back.
//!
//! A request may rightly go unanswered for seconds, parked at a shard, so silence about one request says
//! little. Silence from a whole shard says more: then the courier asks its members who leads, and when that
//! has changed it sends everything outstanding again. A slow timer covers requests that were simply lost.

use std::collections::BTreeMap;
use std::time::Duration;

use slab::Slab;
use tollgate_ledger::{Op, Reply, Request};
use tollgate_topology::{ClientId, GroupId, IdRange, NodeId, Now, RangeMap, Route};

/// A shard that owes replies and has been silent for this long is asked who leads it.
const SUSPECT_AFTER: Duration = Duration::from_millis(200);
const PROBE_INTERVAL: Duration = Duration::from_millis(25);
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// After this much silence, new work for the shard is turned away, so that it cannot crowd out the rest.
const DOWN_AFTER: Duration = Duration::from_secs(2);
/// A call's number is its place in the slab, and above that a count that tells the place's tenants apart.
const PLACE_BITS: u32 = 24;

/// Something to send to a node.
#[derive(Debug)]
pub enum Dispatch {
    Requests(GroupId, Vec<Request>),
    /// Who leads the shard that starts at this group's first prefix?
    Probe(GroupId),
}

/// `T` tells the owner of a call what it was for.
pub(crate) struct Courier<T> {
    pub map: RangeMap,
    calls: Slab<Outstanding<T>>,
    issued: u64,
    outbox: BTreeMap<(NodeId, GroupId), Vec<Request>>,
    probes: Vec<(NodeId, GroupId)>,
    shards: BTreeMap<GroupId, Contact>,
    down: Vec<IdRange>,
    /// Some call may now have a better place to go.
    news: bool,
}

struct Outstanding<T> {
    purpose: T,
    request: Request,
    /// `None` while the leader is unknown.
    sent_to: Option<(NodeId, GroupId)>,
    sent: Now,
}

#[derive(Default)]
struct Contact {
    /// Since when it has owed a reply and given none.
    silent_since: Option<Now>,
    /// The leader in the map has denied it, and nobody has owned up since.
    leaderless: bool,
    next_probe: Now,
}

impl<T> Courier<T> {
    pub fn new(map: RangeMap) -> Self {
        let (calls, outbox, probes, shards, down) = Default::default();
        Self { map, calls, issued: 0, outbox, probes, shards, down, news: false }
    }

    pub fn ask(&mut self, now: Now, purpose: T, client: ClientId, empty_handed: bool, op: Op) {
        self.issued += 1;
        let place = self.calls.vacant_key();
        let request = Request { call: self.issued << PLACE_BITS | place as u64, client, empty_handed, op };
        let sent_to = self.send(request.clone());
        if sent_to.is_none() {
            self.probe(now, request.op.prefix());
        }
        self.calls.insert(Outstanding { purpose, request, sent_to, sent: now });
    }

    pub fn tell(&mut self, op: Op) {
        self.send(Request { call: 0, client: ClientId(0), empty_handed: true, op });
    }

    fn send(&mut self, request: Request) -> Option<(NodeId, GroupId)> {
        let route = self.map.route(request.op.prefix());
        let to = (route.serving_node()?, route.group);
        self.outbox.entry(to).or_default().push(request);
        Some(to)
    }

    /// Ends the call and returns what it was, unless the reply only says to look elsewhere.
    pub fn take_reply(&mut self, now: Now, from: NodeId, call: u64, reply: &Reply) -> Option<(T, Op)> {
        let place = (call & ((1 << PLACE_BITS) - 1)) as usize;
        let outstanding = self.calls.get_mut(place).filter(|it| it.request.call == call)?;
        if *reply != Reply::Elsewhere {
            let Outstanding { purpose, request, .. } = self.calls.remove(place);
            return Some((purpose, request.op));
        }
        let denied = outstanding.sent_to.take_if(|(node, _)| *node == from)?;
        let prefix = outstanding.request.op.prefix();
        let route = self.map.route(prefix);
        if route.serving_node().map(|node| (node, route.group)) == Some(denied) {
            self.shards.entry(route.group).or_default().leaderless = true;
            self.probe(now, prefix);
        } else {
            self.news = true;
        }
        None
    }

    /// The shard's leader has spoken.
    pub fn heard(&mut self, group: GroupId) {
        if let Some(contact) = self.shards.get_mut(&group) {
            self.news |= contact.leaderless;
            (contact.silent_since, contact.leaderless) = (None, false);
            self.down.retain(|range| range.first != group.first());
        }
    }

    pub fn learn(&mut self, route: &Route) {
        if self.map.learn(route) {
            self.news = true;
            self.shards.entry(route.group).or_default().leaderless = false;
        }
    }

    pub fn any_down(&self) -> bool {
        !self.down.is_empty()
    }

    pub fn is_down(&self, prefix: u32) -> bool {
        self.down.iter().any(|range| range.contains_prefix(prefix))
    }

    fn probe(&mut self, now: Now, prefix: u32) {
        let route = self.map.route(prefix);
        let contact = self.shards.entry(route.group).or_default();
        if now >= contact.next_probe {
            contact.next_probe = now + PROBE_INTERVAL;
            self.probes.extend(route.membership.nodes().map(|node| (node, route.group)));
        }
    }

    /// Looks over every call, if there is news or `ticked`. Those no longer `wanted` are not sent again.
    pub fn review(&mut self, now: Now, ticked: bool, wanted: impl Fn(&T) -> bool) {
        if !std::mem::take(&mut self.news) && !ticked {
            return;
        }
        let mut due = Vec::new();
        let mut owing = vec![false; self.map.routes().len()];
        for (place, call) in &self.calls {
            let position = self.map.position(call.request.op.prefix());
            let route = &self.map.routes()[position];
            owing[position] = true;
            let misdirected = call.sent_to != route.serving_node().map(|node| (node, route.group));
            let leaderless = || self.shards.get(&route.group).is_some_and(|contact| contact.leaderless);
            if now >= call.sent + RESEND_AFTER || (misdirected && !leaderless()) {
                due.push((call.request.call, place));
            }
        }
        // In the order of their asking, so that the links of a chain arrive parents first.
        due.sort_unstable();
        for (_, place) in due {
            if wanted(&self.calls[place].purpose) {
                let sent_to = self.send(self.calls[place].request.clone());
                (self.calls[place].sent_to, self.calls[place].sent) = (sent_to, now);
            } else {
                self.calls.remove(place);
            }
        }
        if ticked {
            self.watch_shards(now, &owing);
        }
    }

    fn watch_shards(&mut self, now: Now, owing: &[bool]) {
        let mut suspects = Vec::new();
        let was_down = std::mem::take(&mut self.down);
        for (route, &owing) in self.map.routes().iter().zip(owing) {
            if !owing && !was_down.iter().any(|range| range.overlaps(&route.range)) {
                self.shards.remove(&route.group);
                continue;
            }
            let contact = self.shards.entry(route.group).or_default();
            let silence = now - *contact.silent_since.get_or_insert(now);
            if silence >= DOWN_AFTER {
                self.down.push(route.range);
            }
            if silence >= SUSPECT_AFTER || contact.leaderless || route.serving_node().is_none() {
                suspects.push(route.range.first);
            }
        }
        suspects.into_iter().for_each(|prefix| self.probe(now, prefix));
    }

    pub fn dispatch(&mut self) -> impl Iterator<Item = (NodeId, Dispatch)> {
        let requests = std::mem::take(&mut self.outbox).into_iter();
        let requests = requests.map(|((node, group), requests)| (node, Dispatch::Requests(group, requests)));
        requests.chain(self.probes.drain(..).map(|(node, group)| (node, Dispatch::Probe(group))))
    }
}
