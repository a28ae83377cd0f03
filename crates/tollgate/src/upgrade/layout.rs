//! Which of the old nodes hold the new cluster's shards. Every group must begin with a majority of nodes that are running.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use sha2::{Digest, Sha256};
use tollgate_directory::{Genesis, NodeLifecycle, NodeRecord, TagKey};
use tollgate_payment::Ledger;
use tollgate_topology::NodeId;

use super::proof::Inheritance;

/// Teams follow from the order of the nodes. This many orders are tried.
const ORDERS: u8 = 200;

/// It draws nothing at random, so that a repeat founds the same cluster. Nodes fill in the tag key.
pub fn lay_out(ledger: Ledger, old: &Inheritance, running: &[NodeRecord]) -> Result<Genesis> {
    // A machine has had an ID for each of its disks. A name that is left with only removed ones must stay revoked.
    let mut by_name = BTreeMap::<&str, &NodeRecord>::new();
    for node in old.nodes.iter().filter(|it| it.lifecycle != NodeLifecycle::Replaced) {
        let known = by_name.entry(&node.profile.name).or_insert(node);
        *known = if node.lifecycle == NodeLifecycle::Removed { known } else { node };
    }
    let mut nodes = Vec::from_iter(by_name.into_values());
    nodes.sort_by_key(|it| it.id);
    let running = BTreeSet::from_iter(running.iter().map(|it| &it.profile.name));
    let is_up = |node: &NodeRecord| running.contains(&node.profile.name);

    let active = Vec::from_iter(nodes.iter().copied().filter(|it| it.lifecycle == NodeLifecycle::Active));
    let orders = (0..ORDERS).map(|order| {
        let mut founders = active.clone();
        founders.sort_by_cached_key(|it| {
            (order > 0).then(|| Sha256::new_with_prefix([order]).chain_update(&it.profile.name).finalize())
        });
        founders
    });
    // Failing that, those that run hold more. A node that is down or not active gets shards only if the others are too few.
    let mut by_fitness = Vec::from_iter(nodes.iter().copied().filter(|it| !it.lifecycle.is_retired()));
    by_fitness.sort_by_key(|it| (!is_up(it), it.lifecycle != NodeLifecycle::Active));
    let counts = active.iter().filter(|it| is_up(it)).count()..=by_fitness.len();

    let found_by = |founders: Vec<&NodeRecord>| {
        let profiles = founders.iter().map(|it| it.profile.clone()).collect();
        let (replication, credentials) = (old.replication, old.credentials.clone());
        let mut genesis = Genesis::lay_out(
            ledger,
            TagKey([0; 16]),
            profiles,
            replication,
            credentials,
            old.settings.clone(),
        )
        .ok()?;
        for &node in nodes.iter().filter(|it| !founders.contains(it)) {
            genesis.nodes.push(NodeRecord { id: NodeId(genesis.nodes.len() as u32 + 1), ..node.clone() });
        }
        let view = genesis.view();
        view.routes()
            .all(|it| it.membership.has_quorum(|id| view.node(id).is_some_and(is_up)))
            .then_some(genesis)
    };
    let genesis = orders.chain(counts.map(|count| by_fitness[..count].to_vec())).find_map(found_by);
    genesis.context("too few nodes are left to found the new cluster")
}

#[cfg(test)]
mod tests {
    use tollgate_directory::NodeProfile;
    use tollgate_payment::{LedgerId, PublicKey};

    use super::*;

    fn node(id: u32) -> NodeRecord {
        let profile = NodeProfile {
            name: format!("m{id}"),
            zone: format!("z{}", id % 3),
            peer_address: format!("m{id}:1"),
            api_address: format!("m{id}:2"),
            role: Default::default(),
        };
        NodeRecord { id: NodeId(id), profile, lifecycle: NodeLifecycle::Active }
    }

    /// Returns how many nodes hold replicas.
    fn found_without(nodes: u32, down: &[u32]) -> usize {
        let nodes = Vec::from_iter((1..=nodes).map(node));
        let running = Vec::from_iter(nodes.iter().filter(|it| !down.contains(&it.id.0)).cloned());
        let old =
            Inheritance { replication: 3, settings: Default::default(), nodes, credentials: Vec::new() };
        let ledger = Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) };
        let view = lay_out(ledger, &old, &running).unwrap().view();
        let is_up = |id| running.iter().any(|it| it.profile == view.node(id).unwrap().profile);
        assert!(
            view.routes().all(|it| it.membership.has_quorum(is_up)),
            "a group has no majority without {down:?}"
        );
        assert_eq!(view.nodes.len(), old.nodes.len());
        BTreeSet::from_iter(view.routes().flat_map(|it| it.membership.nodes())).len()
    }

    #[test]
    fn every_group_begins_with_a_majority_of_running_nodes() {
        for (first, second) in (1..=6).flat_map(|first| (first..=6).map(move |second| (first, second))) {
            assert_eq!(found_without(6, &[first, second]), 6);
        }
        assert_eq!(found_without(6, &[1, 2, 3]), 3);
        assert_eq!(found_without(4, &[1, 2]), 3);
    }
}
