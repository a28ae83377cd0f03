//! The requests that wait to be sent, and the leader that each shard's requests go to.
//!
//! In a large cluster every request is for another shard, whose route is no longer in cache. So what a request needs
//! of the route is copied here, next to the shard's batch.

use std::mem;

use tollgate_ledger::ShardRequest;
use tollgate_topology::{GroupId, NodeId, RangeMap};

/// The least room that a batch starts with. Four requests still make a small allocation.
const SMALLEST_BATCH: usize = 4;
/// The most room that a batch starts with, so that one burst does not make the next batch large.
const LARGEST_RESERVED_BATCH: usize = 64;

#[derive(Default)]
pub(super) struct Outbox {
    /// One for each of the map's routes, in the same order.
    shards: Vec<ShardBatch>,
    /// The positions of the shards that have requests.
    filled: Vec<usize>,
}

struct ShardBatch {
    group: GroupId,
    leader: Option<NodeId>,
    requests: Vec<ShardRequest>,
    /// The length of the last batch, which the next is likely to have too.
    last_len: usize,
}

impl Outbox {
    /// Call it whenever the map has changed. Requests stay with the shard that they were for.
    pub fn follow(&mut self, map: &RangeMap) {
        let shards = map.routes().iter().map(|route| ShardBatch {
            group: route.group,
            leader: route.serving_node(),
            requests: Vec::new(),
            last_len: 0,
        });
        let mut old = mem::replace(&mut self.shards, shards.collect());
        for position in &mut self.filled {
            let batch = &mut old[*position];
            *position = map.position(batch.group.first());
            self.shards[*position].requests = mem::take(&mut batch.requests);
        }
    }

    /// The leader and the name of the shard at this position of the map, if it has a leader.
    pub fn destination(&self, position: usize) -> Option<(NodeId, GroupId)> {
        let shard = &self.shards[position];
        Some((shard.leader?, shard.group))
    }

    pub fn push(&mut self, position: usize, request: ShardRequest) {
        let shard = &mut self.shards[position];
        if shard.requests.is_empty() {
            shard.requests.reserve_exact(shard.last_len.clamp(SMALLEST_BATCH, LARGEST_RESERVED_BATCH));
            self.filled.push(position);
        }
        shard.requests.push(request);
    }

    /// Takes the batches of the shards that are led by `leader`, or else all, in ID order. Each comes with its shard and
    /// that shard's leader.
    pub fn take(
        &mut self,
        leader: Option<NodeId>,
        mut take: impl FnMut(GroupId, Option<NodeId>, Vec<ShardRequest>),
    ) {
        self.filled.sort_unstable();
        self.filled.retain(|&position| {
            let shard = &mut self.shards[position];
            let stays = leader.is_some() && shard.leader != leader;
            if !stays {
                shard.last_len = shard.requests.len();
                take(shard.group, shard.leader, mem::take(&mut shard.requests));
            }
            stays
        });
    }
}
