//! Where replicas belong.

use tollgate_topology::NodeId;

use crate::{Node, Settings};

/// The members of each founding shard, its leader first.
pub(crate) fn found(nodes: &[Node], replication: usize, settings: &Settings) -> Vec<Vec<NodeId>> {
    let hosts: Vec<NodeId> =
        nodes.iter().filter(|node| node.profile.role.hosts_shards()).map(|node| node.id).collect();
    let each = settings.replicas_for(hosts.len(), replication);
    let members = |shard: usize| {
        let seat =
            |seat| shard / each * replication + (shard % each * replication / each + seat) % replication;
        (0..replication).map(|n| hosts[seat(n) % hosts.len()]).collect()
    };
    (0..hosts.len().div_ceil(replication) * each).map(members).collect()
}
