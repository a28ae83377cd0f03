//! How a cluster begins.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use thiserror::Error;
use tollgate_archive_rules::{Doubts, Losses};
use tollgate_coins::TagKey;
use tollgate_payment::{Ledger, LedgerId, OrderTally, Rotation};
use tollgate_topology::{
    ClusterFormat, FORMAT, GroupId, IdRange, Membership, NodeId, RangeMap, Route, WitnessId,
};
use tollgate_witness_rules::{DiskId, FoundingRosters, Roster};

use crate::{
    Credential, Freezes, NodeLifecycle, NodeProfile, NodeRecord, Rotations, Settings, View, WitnessError,
    WitnessProfile, Witnesses, planner,
};

const SLOTS: usize = 1 << 16;
/// Lane keys repeat with this period. Most lane counts divide it, so consecutive shards spread evenly over lanes.
const LANE_KEYS: usize = 240;

/// What every founding node is given before its first start. It never changes. It holds a secret, so only
/// nodes may see it: one that joins later gets it from the directory.
#[derive(Clone, PartialEq, Eq)]
pub struct Genesis {
    pub ledger: Ledger,
    /// Every shard keeps its coins under tags made with this.
    pub tag_key: TagKey,
    /// Voters in each group.
    pub replication: u8,
    pub nodes: Vec<NodeRecord>,
    /// The founding shards. The node named as each route's `leader` stands for election first.
    pub shards: Vec<Route>,
    pub directory: Route,
    pub credentials: Vec<Credential>,
    /// The hashes of the tokens that were revoked before an upgrade, so that their holders are still told so.
    pub revoked: BTreeSet<[u8; 32]>,
    pub settings: Settings,
    /// The epoch of the archive to which this cluster writes.
    pub epoch: u32,
    /// The archive seals IDs in periods of this much expiry time, and in powers of 16 of them.
    pub seal_period_s: u32,
    /// For measurements only: payments are encoded for the archive, and then thrown away. It is fixed here, and is no
    /// setting of a node, so that no mistake can turn it on for a ledger that matters.
    pub discards_payments: bool,
    pub witnesses: Witnesses,
    /// The first disk of each of them.
    pub witness_disks: Vec<DiskId>,
    /// They are stored, so that builds which spread groups differently still agree on them.
    pub founding_rosters: FoundingRosters,
    /// Set if a restore has founded the cluster. Its founding shards then begin with what their nodes load from the archive.
    pub restored: Option<Restored>,
    /// Names a new ledger's recovery owner or freeze authority, and keeps its issuer. A restored ledger has none. Since format 26.
    pub first_rotation: Option<Rotation>,
    /// The format in which the cluster began.
    pub format: u16,
}

/// What every node of a restored cluster must know, even while the archive is down.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restored {
    pub losses: Losses,
    /// A drill's payments are signed for this ledger, so that none is valid in the real one.
    pub drill: Option<LedgerId>,
    pub rotations: Vec<Rotation>,
    /// Since format 27. The genesis encodes it.
    #[borsh(skip)]
    pub orders: OrderTally,
    /// Since format 28. The genesis encodes it.
    #[borsh(skip)]
    pub doubts: Doubts,
}

#[derive(Debug, Clone, PartialEq, Eq, Error)]
pub enum LayoutError {
    #[error("the replication factor must be 1, 3 or 5, not {0}")]
    Replication(u8),
    #[error("{replication} replicas of each shard need as many nodes that host shards, not {hosts}")]
    TooFewHosts { replication: u8, hosts: usize },
    #[error("no node validates, so nobody could take a payment")]
    NoValidator,
    #[error("two nodes have the name or address {0}")]
    Repeated(String),
    #[error("{0} must be more than zero")]
    Zero(&'static str),
    #[error("that makes {0} shards, and a cluster can begin with {SLOTS} at most")]
    TooManyShards(usize),
    #[error("leader_zone is {0}, but no node that holds shards is in that zone")]
    UnknownZone(String),
}

impl Genesis {
    /// Numbers the nodes from 1 in the order given, and divides the IDs evenly among them.
    pub fn lay_out(
        ledger: Ledger,
        tag_key: TagKey,
        profiles: Vec<NodeProfile>,
        replication: u8,
        credentials: Vec<Credential>,
        settings: Settings,
    ) -> Result<Self, LayoutError> {
        check(&profiles, replication, &settings)?;
        let found = |(profile, id)| NodeRecord { id: NodeId(id), profile, lifecycle: NodeLifecycle::Active };
        let nodes: Vec<NodeRecord> = profiles.into_iter().zip(1..).map(found).collect();
        if let Some(zone) = settings.unknown_zone(&nodes) {
            return Err(LayoutError::UnknownZone(zone.into()));
        }
        let seats = planner::found(&nodes, replication.into(), &settings);
        if seats.len() > SLOTS {
            return Err(LayoutError::TooManyShards(seats.len()));
        }

        let route = |group, range, members: &[NodeId]| {
            let membership = Membership::founding(members.iter().copied());
            Route { group, range, membership, term: 0, leader: members.first().copied() }
        };
        let boundary = |shard: usize| ((shard * SLOTS / seats.len()) as u64) << 16;
        let shard = |(shard, members): (usize, &Vec<NodeId>)| {
            let range = IdRange { first: boundary(shard) as u32, last: (boundary(shard + 1) - 1) as u32 };
            route(GroupId::shard(range.first, (shard % LANE_KEYS) as u8), range, members)
        };
        let shards = seats.iter().enumerate().map(shard).collect();
        let directory = route(GroupId::DIRECTORY, IdRange::ALL, &seats[0]);
        Ok(Self {
            ledger,
            tag_key,
            replication,
            nodes,
            shards,
            directory,
            credentials,
            settings,
            epoch: 0,
            seal_period_s: 4,
            discards_payments: false,
            witnesses: Witnesses::default(),
            revoked: BTreeSet::new(),
            witness_disks: Vec::new(),
            founding_rosters: FoundingRosters::new(),
            restored: None,
            first_rotation: None,
            format: FORMAT,
        })
    }

    /// Numbers these witnesses from 1, and forms as many trios of them as it can.
    pub fn with_witnesses(self, founders: Vec<(WitnessProfile, DiskId)>) -> Result<Self, WitnessError> {
        let (profiles, witness_disks): (Vec<_>, Vec<_>) = founders.into_iter().unzip();
        let witnesses = Witnesses::found(profiles.into_iter(), &self.nodes, self.replication)?;
        let seat = |id: WitnessId| (id, witness_disks[id.0 as usize - 1]);
        let trios = witnesses.spread(self.shards.iter().chain([&self.directory]));
        let founding_rosters =
            trios.into_iter().map(|(group, trio)| (group, Roster::founding(trio.iter().map(seat)))).collect();
        Ok(Self { witnesses, witness_disks, founding_rosters, ..self })
    }

    /// Replaces the founding shards by at least as many others, which take the same nodes and witnesses. Neighbours stay
    /// together, since a restored node reads the stream that they have split from.
    pub fn set_ranges(&mut self, ranges: &[IdRange]) {
        assert!(ranges.len() >= self.shards.len(), "every node keeps a shard");
        let (earlier, rosters) = (std::mem::take(&mut self.shards), self.rosters());
        self.founding_rosters.retain(|group, _| *group == GroupId::DIRECTORY);
        for (number, &range) in ranges.iter().enumerate() {
            let seats = &earlier[number * earlier.len() / ranges.len()];
            let group = GroupId::shard(range.first, (number % LANE_KEYS) as u8);
            self.founding_rosters.extend(rosters.get(&seats.group).map(|roster| (group, roster.clone())));
            self.shards.push(Route { group, range, ..seats.clone() });
        }
    }

    /// What nodes compare before they listen to each other. It tells a restored cluster from the ledger's earlier ones.
    pub fn cluster_id(&self) -> LedgerId {
        LedgerId((u128::from_be_bytes(self.ledger.id.0) ^ u128::from(self.epoch)).to_be_bytes())
    }

    /// The ledger for which clients sign.
    pub fn signing_ledger(&self) -> Ledger {
        Ledger { id: self.restored.as_ref().and_then(|it| it.drill).unwrap_or(self.ledger.id), ..self.ledger }
    }

    /// The first roster of every founding group.
    pub fn rosters(&self) -> FoundingRosters {
        self.founding_rosters.clone()
    }

    /// The view at version zero.
    pub fn view(&self) -> View {
        View {
            version: 0,
            nodes: self.nodes.clone(),
            shards: RangeMap::new(self.shards.iter().cloned()),
            directory: self.directory.clone(),
            credentials: self.credentials.clone(),
            revoked: self.revoked.clone(),
            settings: self.settings.clone(),
            witnesses: self.witnesses.clone(),
            rotations: Rotations {
                all: self
                    .restored
                    .iter()
                    .flat_map(|it| it.rotations.clone())
                    .chain(self.first_rotation.clone())
                    .collect(),
                // The nodes make sure that it is archived.
                is_unfinished: self.first_rotation.is_some(),
            },
            format: ClusterFormat::at(self.format),
            freezes: Freezes {
                finished: self.restored.as_ref().map(|it| it.orders.clone()).unwrap_or_default(),
                unfinished: Vec::new(),
            },
            doubts: self.restored.as_ref().map(|it| it.doubts.clone()).unwrap_or_default(),
        }
    }

    /// [`Self::routes_on`] a node with so many `lanes`, each naming the node that stands for election first.
    pub fn first_routes(&self, node: NodeId, lanes: usize) -> Vec<Route> {
        let mut routes = Vec::from_iter(self.routes_on(node).cloned());
        let view = self.view();
        let leaders = match view.has_team_leaders(self.replication, lanes) {
            true => planner::founding_leaders(&self.nodes, self.replication.into()),
            false => Default::default(),
        };
        for route in routes.iter_mut().filter(|route| route.group != GroupId::DIRECTORY) {
            let chosen = route.leader.and_then(|it| leaders.get(&it).copied());
            let preferred = route.membership.nodes().find(|&it| view.is_in_leader_zone(it) == Some(true));
            route.leader =
                preferred.or(chosen.filter(|&it| route.membership.on(it).is_some())).or(route.leader);
        }
        routes
    }

    /// The founding groups that have a replica on `node`, the directory included.
    pub fn routes_on(&self, node: NodeId) -> impl Iterator<Item = &Route> {
        self.shards.iter().chain([&self.directory]).filter(move |route| route.membership.on(node).is_some())
    }
}

fn check(profiles: &[NodeProfile], replication: u8, settings: &Settings) -> Result<(), LayoutError> {
    if ![1, 3, 5].contains(&replication) {
        return Err(LayoutError::Replication(replication));
    }
    let hosts = profiles.iter().filter(|profile| profile.role.hosts_shards()).count();
    if hosts < replication.into() {
        return Err(LayoutError::TooFewHosts { replication, hosts });
    }
    if !profiles.iter().any(|profile| profile.role.validates()) {
        return Err(LayoutError::NoValidator);
    }
    let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for NodeProfile { name, peer_address, .. } in profiles {
        if !names.insert(name) {
            return Err(LayoutError::Repeated(name.clone()));
        }
        if !addresses.insert(peer_address) {
            return Err(LayoutError::Repeated(peer_address.clone()));
        }
    }
    settings.zero().map_or(Ok(()), |name| Err(LayoutError::Zero(name)))
}
