//! A tally of load by node and by lane. Each lane is one thread, so one lane can be the bottleneck even on a node that
//! has idle cores.

use tollgate_topology::NodeId;

use crate::cluster::{ClusterModel, GroupInfo, PerNode};

pub(super) struct LeaderLoad(PerNode<Vec<u64>>);

impl LeaderLoad {
    pub fn new(cluster: &ClusterModel) -> Self {
        Self(PerNode(cluster.hosts.iter().map(|host| vec![0; host.lanes()]).collect()))
    }

    pub fn add(&mut self, node: NodeId, group: &GroupInfo) {
        let lanes = &mut self.0[node];
        let lane = group.lane(lanes.len());
        lanes[lane] += group.weight;
    }

    pub fn remove(&mut self, node: NodeId, group: &GroupInfo) {
        let lanes = &mut self.0[node];
        let lane = group.lane(lanes.len());
        lanes[lane] -= group.weight;
    }

    pub fn total(&self, node: NodeId) -> u64 {
        self.0[node].iter().sum()
    }

    /// How busy `node` is as `group` would find it. The group's lane counts twice as much as the whole node, so
    /// two equally busy nodes still trade leaderships if that evens out their lanes.
    pub fn at(&self, node: NodeId, group: &GroupInfo) -> u64 {
        let lanes = &self.0[node];
        (self.total(node) + 2 * lanes[group.lane(lanes.len())]) / 3
    }
}
