//! What a lane tells its shards about their memory for coins: whether it is full, and the quotas of clients.
//!
//! A follower must apply whatever its leader accepts. So a shard is full as soon as any of its voters is, and its quota goes by the voter
//! with the least room.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use tollgate_directory::{MemoryUsage, View, client_of};
use tollgate_ledger::CoinQuota;
use tollgate_topology::{ClientId, GroupId, NodeId, Now, Route};

use crate::{LaneMessage, full_nodes::FullNodes};

/// This much does not count as free, since payments go on filling buffers until they are archived.
const BUFFER_BYTES: u64 = 64 << 20;
/// Nobody is over a quota while there is more room than this, so a node need not tell of it.
const AMPLE_ROOM_PERCENT: u8 = 100;
const ANNOUNCE_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Quotas {
    view_version: Option<u64>,
    /// The clients that have a rate limit in that view.
    clients: Arc<BTreeSet<ClientId>>,
    /// Of the whole node.
    memory: MemoryUsage,
    room_percent: u8,
    others: FullNodes<u8>,
    full: FullNodes,
    announce_at: Now,
}

impl Quotas {
    pub fn set_memory(&mut self, memory: MemoryUsage) {
        self.memory = memory;
    }

    pub fn memory(&self) -> MemoryUsage {
        self.memory
    }

    pub fn update(&mut self, now: Now, view: &View) {
        if self.view_version.replace(view.version) != Some(view.version) {
            let limited = view.credentials.iter().filter(|it| it.rate_limit.is_some());
            self.clients = Arc::new(limited.map(|it| client_of(&it.token_sha256)).collect());
        }
        let free_bytes = self.memory.free_bytes().saturating_sub(BUFFER_BYTES);
        let percent = free_bytes.saturating_mul(100) / self.memory.used_bytes.max(1);
        self.room_percent = percent.try_into().unwrap_or(u8::MAX);
        self.others.tick(now);
        self.full.tick(now);
    }

    /// What to tell the nodes that share a shard with this lane: that this one is full, and now and then how much room it has.
    pub fn announce(&mut self, now: Now, routes: &[Route]) -> Vec<(NodeId, LaneMessage)> {
        let shards = routes.iter().filter(|it| it.group != GroupId::DIRECTORY);
        let members = || shards.clone().flat_map(|it| it.membership.nodes().map(|node| (node, it.group)));
        let mut messages = Vec::new();
        if self.memory.is_full() {
            messages.extend(members().map(|(node, group)| (node, LaneMessage::Full(group))));
        }
        if self.room_percent <= AMPLE_ROOM_PERCENT && now >= self.announce_at {
            self.announce_at = now + ANNOUNCE_EVERY;
            let each_once = BTreeMap::from_iter(members()).into_iter();
            messages
                .extend(each_once.map(|(node, group)| (node, LaneMessage::Room(group, self.room_percent))));
        }
        messages
    }

    pub fn hear(&mut self, now: Now, node: NodeId, room_percent: u8) {
        self.others.hear(now, node, room_percent);
    }

    pub fn hear_full(&mut self, now: Now, node: NodeId) {
        self.full.hear(now, node, ());
    }

    pub fn is_full(&self, group: GroupId, routes: &[Route]) -> bool {
        self.memory.is_full() || self.full.have_voter_of(group, routes)
    }

    pub fn of(&self, group: GroupId, routes: &[Route]) -> CoinQuota {
        CoinQuota {
            clients: self.clients.clone(),
            room_percent: self.others.of_voters(group, routes).fold(self.room_percent, u8::min).into(),
        }
    }
}

#[test]
fn a_quota_goes_by_the_member_with_the_least_room() {
    let routes = crate::full_nodes::two_shards();
    let with_room = |room_percent| Quotas { room_percent, ..Quotas::default() };
    let (mut leader, mut follower) = (with_room(60), with_room(5));
    let rooms = |quotas: &Quotas| routes.each_ref().map(|it| quotas.of(it.group, &routes).room_percent);

    let [(NodeId(1), LaneMessage::Room(_, percent)), _] = follower.announce(Now::ZERO, &routes[..1])[..]
    else {
        panic!("the leader is not told")
    };
    leader.hear(Now::ZERO, NodeId(2), percent);
    assert_eq!(rooms(&leader), [5, 60]);
    leader.others.tick(Duration::from_secs(1));
    assert_eq!(rooms(&leader), [60, 60]);
    assert!(with_room(101).announce(Now::ZERO, &routes).is_empty());
    leader.hear_full(Now::ZERO, NodeId(3));
    assert_eq!(routes.each_ref().map(|it| leader.is_full(it.group, &routes)), [false, true]);
}
