//! The layout with which a cluster begins.

use std::collections::BTreeSet;

use tollgate_directory::{Genesis, LayoutError, Settings, TagKey};
use tollgate_topology::{GroupId, NodeId, Route};

use crate::model::{SimulatedCluster, WorkDone, genesis, profile};

fn zones(genesis: &Genesis, route: &Route) -> Vec<String> {
    route.membership.nodes().map(|node| genesis.nodes[node.0 as usize - 1].profile.zone.clone()).collect()
}

#[test]
fn ranges_cover_every_id_and_break_between_slots() {
    for nodes in [3, 4, 7, 64, 1000] {
        let genesis = genesis(nodes, 3, 3).unwrap();
        let mut next = 0;
        for route in &genesis.shards {
            assert_eq!((u64::from(route.range.first), route.range.first & 0xffff), (next, 0));
            assert_eq!(zones(&genesis, route).into_iter().collect::<BTreeSet<_>>().len(), 3);
            next = u64::from(route.range.last) + 1;
        }
        assert_eq!(next, 1 << 32);
    }
}

#[test]
fn each_node_has_two_partners_and_spreads_its_work_over_any_number_of_lanes() {
    for (nodes, replicas) in [(3, 12), (6, 12), (24, 6), (300, 3)] {
        let genesis = genesis(nodes, 3, 3).unwrap();
        for node in genesis.nodes.iter().map(|node| node.id) {
            let held: Vec<&Route> =
                genesis.routes_on(node).filter(|route| route.group != GroupId::DIRECTORY).collect();
            let led: Vec<&Route> = held.iter().copied().filter(|route| route.leader == Some(node)).collect();
            let team: BTreeSet<NodeId> = held.iter().flat_map(|route| route.membership.nodes()).collect();
            assert_eq!((held.len(), led.len(), team.len()), (replicas, replicas / 3, 3));
            for (routes, lanes) in
                [&held, &led].into_iter().flat_map(|routes| [1, 2, 3, 4, 6].map(|n| (routes, n)))
            {
                let on_lane =
                    |lane| routes.iter().filter(|route| route.group.lane_key() % lanes == lane).count();
                assert_eq!((0..lanes).map(on_lane).max(), Some(routes.len().div_ceil(lanes.into())));
            }
        }
    }
}

#[test]
fn five_replicas_in_three_zones_are_two_to_a_zone_at_most() {
    let genesis = genesis(10, 3, 5).unwrap();
    for zones in genesis.shards.iter().map(|route| zones(&genesis, route)) {
        assert_eq!(zones.len(), 5);
        assert!(
            zones.iter().all(|zone| zones.iter().filter(|other| *other == zone).count() <= 2),
            "{zones:?}"
        );
    }
}

#[test]
fn an_even_cluster_needs_no_help_from_the_planner() {
    for (nodes, zones, replication) in [(1, 1, 1), (3, 1, 3), (6, 3, 3), (24, 3, 3), (5, 5, 5)] {
        let model = SimulatedCluster::found(genesis(nodes, zones, replication).unwrap(), 1_000_000);
        assert_eq!(model.work, WorkDone::default(), "{nodes} nodes");
    }
}

#[test]
fn a_layout_that_cannot_work_is_refused() {
    assert_eq!(genesis(3, 3, 2), Err(LayoutError::Replication(2)));
    assert_eq!(genesis(2, 2, 3), Err(LayoutError::TooFewHosts { replication: 3, hosts: 2 }));
    let ledger = genesis(1, 1, 1).unwrap().ledger;
    let twins =
        Genesis::lay_out(ledger, TagKey([7; 16]), vec![profile(1, 0); 2], 1, Vec::new(), Settings::default());
    assert_eq!(twins, Err(LayoutError::Repeated("node-1".into())));
}
