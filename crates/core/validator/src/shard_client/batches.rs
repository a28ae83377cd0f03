//! The batches of requests: the one that is being written, and those that may still have calls in them.
//!
//! A batch is what one turn has for all shards, in the order in which it was asked. It keeps the bytes and the time for all its calls,
//! so a call needs no copy of its request and no timer. Only when it is sent is it sorted into a message for each shard. A large cluster
//! has one or two requests in such a message, and memory of each message's own would seldom be in the cache.

use std::collections::VecDeque;

use tollgate_ledger::{Op, RequestCopier, RequestView, RequestWriter, Requests, Waiting};
use tollgate_topology::{ClientId, GroupId, NodeId, Now, RangeMap};

use super::FULL_MESSAGE_BYTES;

/// So many buffers are kept for later batches, unless a burst has made them larger than this.
const MOST_SPARES: usize = 16;
const LARGEST_SPARE_BYTES: usize = 1 << 20;

/// A shard's leader, and the shard.
pub(super) type Destination = (NodeId, GroupId);

#[derive(Default)]
pub(super) struct Batches {
    /// One for each of the map's routes, in the same order. In a large cluster the route itself is seldom in cache.
    shards: Vec<ShardOutlet>,
    open: Batch,
    /// The requests of the open batch that wait to be sent: the position of each one's shard, and its offset.
    unsent: Vec<(u32, u32)>,
    /// Oldest first.
    sent: VecDeque<Batch>,
    /// The number of the oldest. It wraps.
    first: u32,
    /// The last is the likeliest to be in cache.
    spares: Vec<RequestWriter>,
    messages: RequestCopier,
}

struct ShardOutlet {
    group: GroupId,
    leader: Option<NodeId>,
}

#[derive(Default)]
struct Batch {
    requests: RequestWriter,
    /// When its first call was made.
    began: Option<Now>,
}

/// Where a request lies. It is valid until [`Batches::drop_before`] is given a later one.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Spot {
    batch: u32,
    offset: u32,
}

impl Batches {
    /// Call it whenever the map has changed. Requests stay with the shard that they were for.
    pub fn follow(&mut self, map: &RangeMap) {
        for (position, _) in &mut self.unsent {
            *position = map.position(self.shards[*position as usize].group.first()) as u32;
        }
        let outlet = |group, leader| ShardOutlet { group, leader };
        self.shards = map.routes().iter().map(|route| outlet(route.group, route.serving_node())).collect();
    }

    /// `None` if the shard at this position of the map has no leader.
    #[inline]
    pub fn destination(&self, position: usize) -> Option<Destination> {
        let shard = &self.shards[position];
        Some((shard.leader?, shard.group))
    }

    /// Drops the request if its shard has no leader.
    #[inline]
    pub fn push(
        &mut self,
        position: usize,
        call: u64,
        client: ClientId,
        waiting: &Waiting,
        op: &Op,
    ) -> Option<(Spot, Destination)> {
        let to = self.destination(position)?;
        let offset = self.open.requests.size_bytes().try_into().expect("admission bounds a turn's bytes");
        self.open.requests.push(call, client, waiting, op);
        self.unsent.push((position as u32, offset));
        Some((Spot { batch: self.first.wrapping_add(self.sent.len() as u32), offset }, to))
    }

    /// Notes that the request which was just pushed is a call that stays in the batch.
    #[inline]
    pub fn note_call(&mut self, now: Now) {
        self.open.began.get_or_insert(now);
    }

    #[inline]
    fn batch(&self, spot: Spot) -> &Batch {
        let place = spot.batch.wrapping_sub(self.first) as usize;
        assert!(place <= self.sent.len(), "a batch outlives its calls");
        self.sent.get(place).unwrap_or(&self.open)
    }

    pub fn request(&self, spot: Spot) -> RequestView<'_> {
        self.batch(spot).requests.view_at(spot.offset as usize)
    }

    #[inline]
    pub fn sent(&self, spot: Spot) -> Now {
        self.batch(spot).began.expect("the call was noted")
    }

    /// Drops the batches that were sent before the one with this request, or else all that were sent.
    pub fn drop_before(&mut self, oldest: Option<Spot>) {
        let count = oldest.map_or(self.sent.len(), |it| it.batch.wrapping_sub(self.first) as usize);
        self.first = self.first.wrapping_add(count as u32);
        for Batch { mut requests, .. } in self.sent.drain(..count) {
            if self.spares.len() < MOST_SPARES && requests.size_bytes() <= LARGEST_SPARE_BYTES {
                requests.clear();
                self.spares.push(requests);
            }
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.sent.is_empty() && self.open.requests.size_bytes() == 0
    }

    /// Frees the memory that a burst has left behind.
    pub fn shrink(&mut self) {
        self.unsent.shrink_to(LARGEST_SPARE_BYTES / size_of::<(u32, u32)>());
        self.messages.shrink_to(LARGEST_SPARE_BYTES);
    }

    /// Takes the messages for the shards that are led by `leader`, in ID order. Each comes with its shard and that shard's leader.
    /// With no `leader` it takes them all, which ends the batch.
    pub fn take(&mut self, leader: Option<NodeId>, mut take: impl FnMut(GroupId, Option<NodeId>, Requests)) {
        let Self { shards, open, unsent, messages, .. } = self;
        let mut staying = 0;
        if leader.is_some() {
            for at in 0..unsent.len() {
                if shards[unsent[at].0 as usize].leader != leader {
                    unsent.swap(staying, at);
                    staying += 1;
                }
            }
        }
        let leaving = &mut unsent[staying..];
        leaving.sort_unstable_by_key(|&(position, offset)| u64::from(position) << 32 | u64::from(offset));
        for requests in leaving.chunk_by(|one, other| one.0 == other.0) {
            let shard = &shards[requests[0].0 as usize];
            for (number, &(_, offset)) in (1..).zip(requests) {
                messages.push(open.requests.view_at(offset as usize));
                if number == requests.len() || messages.size_bytes() >= FULL_MESSAGE_BYTES {
                    take(shard.group, shard.leader, messages.take());
                }
            }
        }
        unsent.truncate(staying);
        if leader.is_some() {
            return;
        }
        if open.began.is_some() {
            let next = Batch { requests: self.spares.pop().unwrap_or_default(), began: None };
            self.sent.push_back(std::mem::replace(open, next));
        } else if open.requests.size_bytes() > LARGEST_SPARE_BYTES {
            *open = Batch::default();
        } else {
            open.requests.clear();
        }
    }
}
