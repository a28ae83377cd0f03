//! The batches of requests: those that wait to be sent, and those that still have calls in them.
//!
//! A batch is what one turn has for one shard. It keeps the bytes that were sent, the time and the destination for all its calls. So
//! a call needs no copy of its request and no timer, and a tick looks at each batch once.

use std::mem;

use slab::Slab;
use tollgate_ledger::{Op, RequestView, RequestViews, RequestWriter, Requests, Waiting};
use tollgate_topology::{ClientId, GroupId, NodeId, Now, RangeMap};

use super::{FULL_MESSAGE_BYTES, shrink_after_burst};

/// A shard's leader, and the shard.
pub(super) type Destination = (NodeId, GroupId);

#[derive(Default)]
pub(super) struct Batches {
    /// One for each of the map's routes, in the same order. In a large cluster the route itself is seldom in cache.
    shards: Vec<ShardOutlet>,
    batches: Slab<Batch>,
    /// The batches that wait to be sent, oldest first, each with the position of its shard.
    unsent: Vec<(usize, u32)>,
    /// Batches that are over, kept for their memory. The last is the likeliest to be in cache.
    spent: Vec<Requests>,
}

struct ShardOutlet {
    group: GroupId,
    leader: Option<NodeId>,
    /// The batch that takes the next request.
    open: Option<u32>,
}

struct Batch {
    contents: Contents,
    to: Destination,
    /// When its first call was made.
    sent: Now,
    /// How many [spots](Spot) in it are held.
    held: u32,
    /// How many of those are owed a reply.
    owed: u32,
}

enum Contents {
    Unsent(RequestWriter),
    Sent(Requests),
}

/// Where a request lies. It is valid until its batch is sent, and then for as long as it is [held](Batches::hold).
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Spot {
    batch: u32,
    offset: u32,
}

impl Batch {
    fn views(&self) -> RequestViews<'_> {
        match &self.contents {
            Contents::Unsent(writer) => writer.views(),
            Contents::Sent(requests) => requests.views(),
        }
    }
}

impl Batches {
    /// Call it whenever the map has changed. Requests stay with the shard that they were for.
    pub fn follow(&mut self, map: &RangeMap) {
        let outlet = |group, leader| ShardOutlet { group, leader, open: None };
        self.shards = map.routes().iter().map(|route| outlet(route.group, route.serving_node())).collect();
        for (position, key) in &mut self.unsent {
            *position = map.position(self.batches[*key as usize].to.1.first());
        }
    }

    /// `None` if the shard at this position of the map has no leader.
    #[inline]
    pub fn destination(&self, position: usize) -> Option<Destination> {
        let shard = &self.shards[position];
        Some((shard.leader?, shard.group))
    }

    /// Drops the request if its shard has no leader.
    pub fn push(
        &mut self,
        position: usize,
        call: u64,
        client: ClientId,
        waiting: &Waiting,
        op: &Op,
    ) -> Option<Spot> {
        let (to, shard) = (self.destination(position)?, &mut self.shards[position]);
        let batch = *shard.open.get_or_insert_with(|| {
            let contents = Contents::Unsent(RequestWriter::reusing(self.spent.pop()));
            let key = self.batches.insert(Batch { contents, to, sent: Now::MAX, held: 0, owed: 0 }) as u32;
            self.unsent.push((position, key));
            key
        });
        let Contents::Unsent(writer) = &mut self.batches[batch as usize].contents else {
            unreachable!("sending closes a batch")
        };
        let offset = writer.size_bytes() as u32;
        writer.push(call, client, waiting, op);
        if writer.size_bytes() >= FULL_MESSAGE_BYTES {
            shard.open = None;
        }
        Some(Spot { batch, offset })
    }

    #[inline]
    pub fn hold(&mut self, now: Now, spot: Spot, is_owed: bool) {
        let batch = &mut self.batches[spot.batch as usize];
        (batch.sent, batch.held, batch.owed) =
            (batch.sent.min(now), batch.held + 1, batch.owed + u32::from(is_owed));
    }

    /// Undoes [`Self::hold`], and returns when the request was sent.
    #[inline]
    pub fn let_go(&mut self, spot: Spot, was_owed: bool) -> Now {
        let batch = &mut self.batches[spot.batch as usize];
        let sent = batch.sent;
        (batch.held, batch.owed) = (batch.held - 1, batch.owed - u32::from(was_owed));
        if let (0, Contents::Sent(requests)) = (batch.held, &mut batch.contents) {
            self.spent.push(mem::take(requests));
            self.batches.remove(spot.batch as usize);
        }
        sent
    }

    pub fn request(&self, spot: Spot) -> RequestView<'_> {
        let views = self.batches[spot.batch as usize].views();
        views.from_offset(spot.offset as usize).next().expect("a request was written there")
    }

    #[inline]
    pub fn sent(&self, spot: Spot) -> (Now, Destination) {
        let batch = &self.batches[spot.batch as usize];
        (batch.sent, batch.to)
    }

    /// The shard of each batch that is owed replies, with their number.
    pub fn owed(&self) -> impl Iterator<Item = (GroupId, usize)> {
        self.batches.iter().filter(|(_, it)| it.owed > 0).map(|(_, it)| (it.to.1, it.owed as usize))
    }

    /// The numbers of all requests in the batches that were sent by this time and still have calls.
    pub fn calls_sent_by(&self, time: Now) -> Vec<u64> {
        let batches = self.batches.iter().filter(|(_, it)| it.held > 0 && it.sent <= time);
        batches.flat_map(|(_, batch)| batch.views()).map(|request| request.call()).collect()
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn shrink(&mut self) {
        shrink_after_burst(&mut self.batches);
        self.spent.retain(Requests::is_worth_reusing);
        self.spent.drain(..self.spent.len().saturating_sub(2 * self.shards.len()));
    }

    /// Takes the batches of the shards that are led by `leader`, or else all, in ID order. Each comes with its shard and
    /// that shard's leader.
    pub fn take(&mut self, leader: Option<NodeId>, mut take: impl FnMut(GroupId, Option<NodeId>, Requests)) {
        self.unsent.sort_by_key(|&(position, _)| position);
        self.unsent.retain(|&(position, key)| {
            let shard = &mut self.shards[position];
            if leader.is_some() && shard.leader != leader {
                return true;
            }
            let batch = &mut self.batches[key as usize];
            let Contents::Unsent(writer) = &mut batch.contents else { unreachable!("a batch is sent once") };
            let requests = mem::take(writer).finish();
            shard.open = None;
            if batch.held > 0 {
                batch.contents = Contents::Sent(requests.clone());
            } else {
                self.batches.remove(key as usize);
                self.spent.push(requests.clone());
            }
            take(shard.group, shard.leader, requests);
            false
        });
    }
}
