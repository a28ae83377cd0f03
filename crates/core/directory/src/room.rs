//! Whether a node has room for a replica. The planner, the check of a drain and the alarm all ask here.
//!
//! **Room is what the node's own guards measure:** the memory that the process uses, and the disk above its reserve. Only what a
//! plan would change is estimated. A replica that is to come counts at once, and one that is to leave frees nothing for others
//! until it has gone. So the moves may be made in any order.

use std::cmp::Reverse;

use tollgate_topology::NodeId;

use crate::ReplicaState;
use crate::cluster::{ClusterModel, GroupInfo, PerNode};

/// How full a node may be. Its shards refuse new coins at 90% of its memory, and all payments at its disk's reserve.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fill {
    /// For a replica that could stay where it is: 70% of the memory, and the reserve with a quarter to spare.
    Roomy,
    /// For a repair: 80% of the memory, and the reserve. Beyond this, a node sheds replicas.
    Tight,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Resource {
    Memory,
    Disk,
}

/// The replicas of one node for which no other has room.
pub(crate) struct Shortfall {
    pub resource: Resource,
    pub replicas: usize,
    /// What those take of that resource.
    pub bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Size {
    memory: u64,
    disk: u64,
}

/// What a plan would bring to a node, and take from it.
#[derive(Clone, Copy, Default)]
struct Change {
    arriving: Size,
    leaving: Size,
}

#[derive(Clone)]
pub(crate) struct Rooms<'a> {
    cluster: &'a ClusterModel<'a>,
    changes: PerNode<Change>,
}

impl<'a> Rooms<'a> {
    /// A plan that has no replica on any node yet.
    pub fn new(cluster: &'a ClusterModel) -> Self {
        let mut rooms = Self { cluster, changes: cluster.hosts.each(Change::default()) };
        for group in &cluster.groups {
            for node in group.voters() {
                let size = rooms.size(node, group);
                rooms.changes[node].leaving.add(size);
            }
        }
        rooms
    }

    /// The plan that finishes the moves under way, and takes the replicas off the nodes that are not wanted. Also returns those of
    /// the nodes for which that fails.
    pub fn foreseen(cluster: &'a ClusterModel) -> (Self, Vec<(NodeId, Shortfall)>) {
        let (mut rooms, mut unwanted) = (Self::new(cluster), Vec::new());
        for group in &cluster.groups {
            group.members().for_each(|node| rooms.add(node, group));
            unwanted.extend(group.members().filter(|&node| !cluster.hosts[node].wanted));
        }
        unwanted.sort_unstable();
        unwanted.dedup();
        let stuck = unwanted.into_iter().filter_map(|node| {
            let fill = if cluster.hosts[node].lost { Fill::Tight } else { Fill::Roomy };
            Some((node, rooms.evacuate(node, cluster.groups_on(node), fill)?))
        });
        let stuck = stuck.collect();
        (rooms, stuck)
    }

    pub fn add(&mut self, node: NodeId, group: &GroupInfo) {
        let (size, change) = (self.size(node, group), &mut self.changes[node]);
        if group.has_voter_on(node) { change.leaving.subtract(size) } else { change.arriving.add(size) }
    }

    pub fn remove(&mut self, node: NodeId, group: &GroupInfo) {
        let (size, change) = (self.size(node, group), &mut self.changes[node]);
        if group.has_voter_on(node) { change.leaving.add(size) } else { change.arriving.subtract(size) }
    }

    /// What the node would lack if this replica were [added](Self::add) to the plan. A node that is down lacks nothing.
    pub fn lack(&self, node: NodeId, group: &GroupInfo, fill: Fill) -> Option<Resource> {
        let (host, is_there) = (&self.cluster.hosts[node], group.has_voter_on(node));
        let (mut taken, mut freed) = (self.size(node, group), Size::default());
        if is_there {
            freed = self.changes[node].leaving
        } else {
            taken.add(self.changes[node].arriving)
        }

        // A learner's snapshot may be half loaded, and would then count twice.
        if !is_there && group.route.membership.on(node).is_some() {
            taken.memory = 0;
        }
        let (memory, percent) = (host.memory(), if fill == Fill::Roomy { 70 } else { 80 });
        if !memory.allows((memory.used_bytes + taken.memory).saturating_sub(freed.memory), percent) {
            return Some(Resource::Memory);
        }
        let lacks_disk = match host.disk() {
            Some(disk) => {
                let margin = if fill == Fill::Roomy { disk.reserve_bytes / 4 } else { 0 };
                disk.free_bytes.saturating_add(freed.disk)
                    < disk.reserve_bytes.saturating_add(margin + taken.disk)
            }
            None => !is_there && host.is_disk_nearly_full(),
        };
        lacks_disk.then_some(Resource::Disk)
    }

    /// What the node is so short of that its learner must stop at once, or else its shards may refuse payments.
    pub fn urgent_lack(&self, node: NodeId, group: &GroupInfo) -> Option<Resource> {
        let host = &self.cluster.hosts[node];
        if host.memory().is_nearly_full() {
            return Some(Resource::Memory);
        }
        let to_copy = self.copied_bytes(node, group).map_or(0, |it| group.bytes().saturating_sub(it));
        let lacks_disk = match host.disk() {
            Some(disk) => disk.free_bytes < disk.reserve_bytes.saturating_add(to_copy),
            None => host.is_disk_nearly_full(),
        };
        lacks_disk.then_some(Resource::Disk)
    }

    /// Adds the node's replicas of these groups to the other wanted nodes. It ignores one that no other node could hold however
    /// much room it had, as in a zone of one node.
    pub fn evacuate<'b>(
        &mut self,
        node: NodeId,
        groups: impl Iterator<Item = &'b GroupInfo<'b>>,
        fill: Fill,
    ) -> Option<Shortfall> {
        let (hosts, mut shortfall) = (&self.cluster.hosts, None);
        let mut groups = Vec::from_iter(groups.filter(|group| group.members().any(|it| it == node)));
        groups.sort_by_key(|group| Reverse(group.bytes()));
        for group in groups {
            let staying = Vec::from_iter(group.members().filter(|&it| it != node));
            let mut takers = hosts
                .wanted()
                .map(|host| host.id)
                .filter(|&it| it != node && hosts.admits(&staying, it))
                .peekable();
            let Some(&first) = takers.peek() else { continue };
            if let Some(taker) = takers.find(|&it| self.lack(it, group, fill).is_none()) {
                self.add(taker, group);
            } else if let Some(resource) = self.lack(first, group, fill) {
                let (size, sum) = (
                    self.size(first, group),
                    shortfall.get_or_insert(Shortfall { resource, replicas: 0, bytes: 0 }),
                );
                sum.replicas += 1;
                sum.bytes += if sum.resource == Resource::Memory { size.memory } else { size.disk };
            }
        }
        shortfall
    }

    /// What the replica takes on this node, less what its learner has already stored or added to the reserve. A snapshot goes to the disk first.
    fn size(&self, node: NodeId, group: &GroupInfo) -> Size {
        let hosts = &self.cluster.hosts;
        let Some(copied) = self.copied_bytes(node, group) else { return Size::default() };
        let copies = hosts[node].disk().map_or(0, |disk| disk.bytes_per_checkpoint_byte);
        let other_files =
            group.voters().filter_map(|it| hosts[it].disk()).map(|it| it.other_bytes_per_replica);
        let disk = group.bytes() * u64::from(copies) + other_files.min().unwrap_or(0);
        let growth = hosts[node].disk().map_or(0, |disk| disk.reserve_per_checkpoint_byte());
        let measured = copied + copied.min(group.bytes()) * growth;
        Size { memory: group.bytes(), disk: disk.saturating_sub(measured) }
    }

    /// How much of its snapshot a learner on this node has. `None` once it has all.
    fn copied_bytes(&self, node: NodeId, group: &GroupInfo) -> Option<u64> {
        match self.cluster.state(group, node).filter(|_| !group.has_voter_on(node)) {
            Some(&ReplicaState::Receiving { bytes }) => Some(bytes),
            Some(ReplicaState::Following { .. }) => None,
            _ => Some(0),
        }
    }
}

impl Size {
    fn add(&mut self, other: Self) {
        (self.memory, self.disk) = (self.memory + other.memory, self.disk + other.disk);
    }

    fn subtract(&mut self, other: Self) {
        (self.memory, self.disk) = (self.memory - other.memory, self.disk - other.disk);
    }
}
