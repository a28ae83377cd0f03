//! The room that a lane's shards have for their spools, in memory and on disk.
//!
//! An outage of the archive fills all spools at once, so they share the memory. A shard may use what the others leave, and can
//! always claim an equal share. Its oldest pages beyond that go to disk, on each of its nodes.
//!
//! A shard refuses payments while any voter's disk is full, since that node would exit. A disk that is only too slow for its pages holds up
//! nothing but its own node, so the shard holds back only if no majority is left without such disks.

use std::time::Duration;

use tollgate_ledger::Shard;
use tollgate_multiraft::disk::History;
use tollgate_topology::{GroupId, NodeId, Now, Route};

use crate::full_nodes::{FullNodes, members_of, memberships_of};
use crate::message::LaneMessage;

/// Backlogs wait for this long after the lane was last busy, since it is so only in bursts until it is overloaded.
const BUSY_FOR: Duration = Duration::from_secs(2);
/// The first format that has [`LaneMessage::DiskSlow`].
pub(crate) const DISK_SLOW_FORMAT: u16 = 28;

pub(crate) struct Spools {
    /// The memory for all of them together.
    bytes: Option<u64>,
    /// Whether this node's disk is nearly full.
    is_disk_full: bool,
    full_disks: FullNodes,
    /// Whether pages queue for this node's disk.
    is_disk_slow: bool,
    slow_disks: FullNodes,
    busy_until: Now,
}

impl Spools {
    pub fn new(bytes: Option<u64>) -> Self {
        Self {
            bytes,
            is_disk_full: false,
            full_disks: FullNodes::default(),
            is_disk_slow: false,
            slow_disks: FullNodes::default(),
            busy_until: Now::ZERO,
        }
    }

    /// A shard's room until the first tick, and so while it replays its log. Few lanes have more shards than this allows for.
    pub fn first_share(&self) -> u64 {
        self.bytes.map_or(u64::MAX, |bytes| bytes / 32)
    }

    pub fn set_disk_full(&mut self, is_full: bool) {
        self.is_disk_full = is_full;
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full
    }

    pub fn hear_disk_full(&mut self, now: Now, node: NodeId) {
        self.full_disks.hear(now, node, ());
    }

    pub fn set_disk_slow(&mut self, is_slow: bool) {
        self.is_disk_slow = is_slow;
    }

    pub fn hear_disk_slow(&mut self, now: Now, node: NodeId) {
        self.slow_disks.hear(now, node, ());
    }

    /// Whether the payments have lately left nothing over for draining a backlog.
    pub fn must_yield(&mut self, now: Now, is_lane_busy: bool) -> bool {
        if is_lane_busy {
            self.busy_until = now + BUSY_FOR;
        }
        now < self.busy_until
    }

    pub fn tick<'a, H: History + 'a>(&mut self, now: Now, shards: impl Iterator<Item = &'a mut Shard<H>>) {
        self.full_disks.tick(now);
        self.slow_disks.tick(now);
        let Some(bytes) = self.bytes else { return };
        let shards = Vec::from_iter(shards);
        let used = Vec::from_iter(shards.iter().map(|it| it.state().spool().stats().memory_bytes));
        shards.into_iter().zip(shares(bytes, &used)).for_each(|(shard, room)| shard.set_spool_room(room));
    }

    /// What to tell the shard's members of this node's disk.
    pub fn announce(
        &self,
        group: GroupId,
        routes: &[Route],
        may_say_slow: bool,
    ) -> impl Iterator<Item = (NodeId, LaneMessage)> {
        let full = self.is_disk_full.then_some(LaneMessage::DiskFull(group));
        let slow = (self.is_disk_slow && may_say_slow).then_some(LaneMessage::DiskSlow(group));
        full.into_iter()
            .chain(slow)
            .flat_map(move |it| members_of(group, routes).map(move |node| (node, it.clone())))
    }

    pub fn lacks_disk(&self, group: GroupId, routes: &[Route]) -> bool {
        self.is_disk_full || self.full_disks.have_voter_of(group, routes)
    }

    /// Whether every majority of the shard has a disk that is too slow.
    pub fn outruns_disks(&self, me: NodeId, group: GroupId, routes: &[Route]) -> bool {
        let is_slow = |node| if node == me { self.is_disk_slow } else { self.slow_disks.include(node) };
        memberships_of(group, routes).any(|it| !it.has_quorum(|node| !is_slow(node)))
    }
}

fn shares(bytes: u64, used: &[u64]) -> impl Iterator<Item = u64> {
    let (equal, total) = (bytes / used.len().max(1) as u64, used.iter().sum::<u64>());
    used.iter().map(move |own| equal.max(bytes.saturating_sub(total - own)))
}

#[test]
fn a_shard_has_what_the_others_leave_or_else_an_equal_share() {
    assert_eq!(Vec::from_iter(shares(90, &[70, 10, 0])), [80, 30, 30]);
}

#[test]
fn a_full_disk_counts_for_the_shards_of_its_node() {
    let routes = crate::full_nodes::two_shards();
    let (mut leader, mut follower) = (Spools::new(None), Spools::new(None));
    assert_eq!(follower.announce(routes[0].group, &routes, true).count(), 0);
    follower.set_disk_full(true);
    assert!(follower.announce(routes[0].group, &routes, true).any(|(to, _)| to == NodeId(1)));
    leader.hear_disk_full(Now::ZERO, NodeId(2));
    assert_eq!(routes.each_ref().map(|it| leader.lacks_disk(it.group, &routes)), [true, false]);
}
