//! Tells the validators that a replica has turned away who leads its shard, as soon as somebody does.
//!
//! A leader that hands over answers `Elsewhere` before its successor is elected, so that reply cannot name it. Without this
//! message the validators would find it only by probing, at their next tick. Probes still cover a lost message.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_ledger::Requester;
use tollgate_topology::{GroupId, NodeId, Route};

use crate::LaneMessage;

/// The node and lane of each validator that waits to hear of a shard's leader. A validator is listed once for a shard,
/// and only for shards with a replica here.
#[derive(Default)]
pub(crate) struct Redirects(BTreeMap<GroupId, BTreeSet<(NodeId, u8)>>);

impl Redirects {
    pub fn add(&mut self, group: GroupId, validator: Requester) {
        self.0.entry(group).or_default().insert((validator.node, validator.lane));
    }

    /// `local` gives the route that the replica here knows, and whether that replica is serving as the leader.
    pub fn announce(
        &mut self,
        me: NodeId,
        local: impl Fn(GroupId) -> Option<(Route, bool)>,
        outbox: &mut Vec<(NodeId, LaneMessage)>,
    ) {
        self.0.retain(|&group, validators| {
            let Some((route, serving)) = local(group) else { return false };
            let is_led = serving || route.leader.is_some_and(|leader| leader != me);
            if is_led {
                let news = |&(node, lane)| (node, LaneMessage::Route { lane, route: route.clone(), serving });
                outbox.extend(validators.iter().map(news));
            }
            !is_led
        });
    }
}
