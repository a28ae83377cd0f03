//! What every lane knows of the cluster.
//!
//! A view is a set of [`Fact`]s, each about one [`FactKey`]. The directory gives each change a version number. A lane
//! reports the version that it has, and is sent the latest fact for each key that has changed since.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_payment::ArchivedCounts;
use tollgate_topology::{ClientId, ClusterFormat, Formats, GroupId, NodeId, RangeMap, Route};

use crate::{
    Credential, Doubts, Freezes, NodeLifecycle, NodeRecord, Rotations, Settings, WitnessLifecycle, Witnesses,
    client_of,
};

/// How many nodes a replica without a leader may ask for a newer membership. This is more than the other members of any group,
/// and few enough to dial at every start.
const NON_MEMBERS: usize = 6;

/// With fewer teams, a node has few links anyway, and most of the machines would lead nothing.
const FEWEST_TEAMS_WITH_LEADERS: usize = 3;

/// A node saves its view, so that it can start while the directory is down.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The version of the last fact that the view holds.
    pub version: u64,
    /// Every node there has ever been, in ID order.
    pub nodes: Vec<NodeRecord>,
    pub shards: RangeMap,
    pub directory: Route,
    /// One that is revoked stays here, and keeps its name, until a `revoke` has succeeded.
    pub credentials: Vec<Credential>,
    /// The hash of every token that has been revoked.
    pub revoked: BTreeSet<[u8; 32]>,
    pub settings: Settings,
    pub witnesses: Witnesses,
    pub rotations: Rotations,
    pub format: ClusterFormat,
    /// Since format 27.
    #[serde(default, skip_serializing_if = "Freezes::is_empty")]
    pub freezes: Freezes,
    /// Since format 28.
    #[serde(default, skip_serializing_if = "Doubts::is_empty")]
    pub doubts: Doubts,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    Node(NodeRecord),
    Route(Route),
    /// A credential's name, and the credential itself or `None` once it is revoked.
    Credential(String, Option<Credential>),
    Settings(Settings),
    /// The hash of a token.
    Revoked([u8; 32]),
    Witnesses(Witnesses),
    Rotations(Rotations),
    Format(ClusterFormat),
    /// Since format 27.
    Freezes(Freezes),
    /// Since format 28.
    Doubts(Doubts),
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum FactKey {
    Node(NodeId),
    Route(GroupId),
    Credential(String),
    Settings,
    Revoked([u8; 32]),
    Witnesses,
    Rotations,
    Format,
    Freezes,
    Doubts,
}

impl Fact {
    pub(crate) fn subject(&self) -> FactKey {
        match self {
            Self::Node(node) => FactKey::Node(node.id),
            Self::Route(route) => FactKey::Route(route.group),
            Self::Credential(name, _) => FactKey::Credential(name.clone()),
            Self::Settings(_) => FactKey::Settings,
            Self::Revoked(hash) => FactKey::Revoked(*hash),
            Self::Witnesses(_) => FactKey::Witnesses,
            Self::Rotations(_) => FactKey::Rotations,
            Self::Format(_) => FactKey::Format,
            Self::Freezes(_) => FactKey::Freezes,
            Self::Doubts(_) => FactKey::Doubts,
        }
    }
}

impl View {
    pub fn node(&self, id: NodeId) -> Option<&NodeRecord> {
        self.nodes.binary_search_by_key(&id, |node| node.id).ok().map(|position| &self.nodes[position])
    }

    /// The nodes that an operator may mean: those with this name, or else the one with this ID (`n7` or `7`). A machine
    /// has had several IDs if it has had several disks. Those in service come first, and then the newest.
    pub fn find_nodes(&self, name: &str) -> Vec<&NodeRecord> {
        let mut found = Vec::from_iter(self.named(name).rev());
        found.sort_by_key(|node| match node.lifecycle {
            NodeLifecycle::Active | NodeLifecycle::Draining => 0,
            NodeLifecycle::GivenUp => 1,
            NodeLifecycle::Replaced => 2,
            NodeLifecycle::Removed => 3,
        });
        if found.is_empty() {
            found.extend(name.trim_start_matches('n').parse().ok().and_then(|id| self.node(NodeId(id))));
        }
        found
    }

    /// What an operator must type to mean this node and no other.
    pub fn exact_name(&self, node: &NodeRecord) -> String {
        let ids = std::iter::successors(Some(node.id.to_string()), |id| Some(format!("n{id}")));
        let mut names = [node.profile.name.clone()].into_iter().chain(ids);
        names.find(|name| self.find_nodes(name) == [node]).expect("only so many names are taken")
    }

    /// The other nodes of this node's name that have not been removed.
    pub fn namesakes<'a>(&'a self, node: &'a NodeRecord) -> impl Iterator<Item = &'a NodeRecord> {
        self.named(&node.profile.name).filter(|it| it.id != node.id && it.lifecycle != NodeLifecycle::Removed)
    }

    fn named<'a>(&'a self, name: &str) -> impl DoubleEndedIterator<Item = &'a NodeRecord> {
        self.nodes.iter().filter(move |node| node.profile.name == name)
    }

    /// The certificate names that no node or witness may use any more.
    pub fn revoked_names(&self) -> impl Iterator<Item = &str> {
        let removed = self.nodes.iter().filter(|node| node.lifecycle == NodeLifecycle::Removed);
        let nodes =
            removed.filter(|node| self.namesakes(node).next().is_none()).map(|node| &*node.profile.name);
        let witnesses = self.witnesses.all.iter().filter(|it| it.lifecycle == WitnessLifecycle::Removed);
        nodes.chain(witnesses.map(|witness| &*witness.profile.name))
    }

    pub fn valid_credentials(&self) -> impl Iterator<Item = &Credential> {
        self.credentials.iter().filter(|credential| !self.revoked.contains(&credential.token_sha256))
    }

    /// Whether a credential has or had that ID.
    pub fn is_client_taken(&self, client: ClientId) -> bool {
        self.credentials
            .iter()
            .map(|it| &it.token_sha256)
            .chain(&self.revoked)
            .any(|it| client_of(it) == client)
    }

    /// Whether an operator has forbidden the format to be raised.
    pub fn holds_format(&self) -> bool {
        self.valid_credentials().any(|credential| credential.name == Credential::FORMAT_HOLD)
    }

    /// Says why a build with these formats may not run in the cluster. Opening an old format raises it, which a hold forbids.
    pub fn check_format(&self, build: Formats) -> Result<(), String> {
        if self.holds_format() && self.format != self.format.as_opened() {
            return Err(format!(
                "the cluster is still in format {} and is held there, and this build has only {build}. Put the previous build \
                 back, and run `tollgate upgrade --release` and `tollgate upgrade` first",
                self.format.in_use
            ));
        }
        self.format.check(build)
    }

    /// The rotations and orders that have finished.
    pub fn archived(&self) -> ArchivedCounts {
        ArchivedCounts {
            rotations: self.rotations.finished().len() as u32,
            orders: self.freezes.finished.orders,
        }
    }

    pub fn credential(&self, name: &str) -> Option<&Credential> {
        self.credentials.iter().find(|credential| credential.name == name)
    }

    pub fn route(&self, group: GroupId) -> Option<&Route> {
        let route =
            if group == GroupId::DIRECTORY { &self.directory } else { self.shards.route(group.first()) };
        (route.group == group).then_some(route)
    }

    /// Whether a node with so many `lanes` should have one node lead all the shards of its team.
    ///
    /// That saves packets and syncs, which are most of a small machine's work. A machine with several lanes is bound by the work of
    /// leading, and shares it. So does a team of five, whose leader would have five nodes' load.
    pub fn has_team_leaders(&self, replication: u8, lanes: usize) -> bool {
        // A node that has failed still counts, so that a failure does not change the shape.
        let counts = |node: &&NodeRecord| {
            matches!(node.lifecycle, NodeLifecycle::Active | NodeLifecycle::GivenUp)
                && node.profile.role.hosts_shards()
        };
        (replication, lanes) == (3, 1)
            && self.nodes.iter().filter(counts).count() >= 3 * FEWEST_TEAMS_WITH_LEADERS
    }

    /// Whether the node is in the `leader_zone`, if there is one.
    pub fn is_in_leader_zone(&self, node: NodeId) -> Option<bool> {
        Some(*self.settings.leader_zone.as_ref()? == self.node(node)?.profile.zone)
    }

    /// The routes of the shards in ID order, and then the directory's route.
    pub fn routes(&self) -> impl Iterator<Item = &Route> {
        self.shards.routes().iter().chain([&self.directory])
    }

    /// The members of these groups that joined after this view was saved. They may be the only nodes left to ask.
    pub fn newcomers<'a>(&self, routes: impl IntoIterator<Item = &'a Route>) -> Vec<NodeId> {
        let members = routes.into_iter().flat_map(|route| route.membership.nodes());
        Vec::from_iter(BTreeSet::from_iter(members.filter(|&node| self.node(node).is_none())))
    }

    /// A few other nodes that are likely to be up, spread over the cluster, and different ones for each `asker`.
    pub fn non_members(&self, asker: NodeId) -> Vec<NodeId> {
        let (before, after) = self.nodes.split_at(self.nodes.partition_point(|node| node.id <= asker));
        let is_up =
            |node: &&NodeRecord| matches!(node.lifecycle, NodeLifecycle::Active | NodeLifecycle::Draining);
        let others = after.iter().chain(before).filter(is_up).map(|node| node.id).filter(|&id| id != asker);
        let others: Vec<NodeId> = others.collect();
        let count = others.len().min(NON_MEMBERS);
        (0..count).map(|nth| others[nth * others.len() / count]).collect()
    }

    /// Whether the two differ at most in who leads, which a node soon finds out again.
    pub fn is_like(&self, other: &Self) -> bool {
        fn lasting(route: &Route) -> impl PartialEq {
            (route.group, route.range, &route.membership)
        }
        (&self.nodes, &self.credentials, &self.settings)
            == (&other.nodes, &other.credentials, &other.settings)
            && (&self.revoked, &self.witnesses, &self.rotations)
                == (&other.revoked, &other.witnesses, &other.rotations)
            && (self.format, &self.freezes, &self.doubts) == (other.format, &other.freezes, &other.doubts)
            && self.routes().map(lasting).eq(other.routes().map(lasting))
    }

    pub(crate) fn learn(&mut self, fact: Fact) {
        match fact {
            Fact::Node(node) => match self.nodes.binary_search_by_key(&node.id, |known| known.id) {
                Ok(position) => self.nodes[position] = node,
                Err(position) => self.nodes.insert(position, node),
            },
            Fact::Route(route) if route.group == GroupId::DIRECTORY => _ = self.directory.merge(&route),
            Fact::Route(route) => _ = self.shards.learn(&route),
            Fact::Credential(name, credential) => {
                self.credentials.retain(|known| known.name != name);
                self.credentials.extend(credential);
            }
            Fact::Settings(settings) => self.settings = settings,
            Fact::Revoked(hash) => _ = self.revoked.insert(hash),
            Fact::Witnesses(witnesses) => self.witnesses = witnesses,
            Fact::Rotations(rotations) => self.rotations = rotations,
            Fact::Format(format) => self.format = format,
            Fact::Freezes(freezes) => self.freezes = freezes,
            Fact::Doubts(doubts) => self.doubts = doubts,
        }
    }

    pub(crate) fn fact(&self, subject: &FactKey) -> Option<Fact> {
        match subject {
            FactKey::Node(id) => self.node(*id).cloned().map(Fact::Node),
            FactKey::Route(group) => self.route(*group).cloned().map(Fact::Route),
            FactKey::Credential(name) => Some(Fact::Credential(name.clone(), self.credential(name).cloned())),
            FactKey::Settings => Some(Fact::Settings(self.settings.clone())),
            FactKey::Revoked(hash) => Some(Fact::Revoked(*hash)),
            FactKey::Witnesses => Some(Fact::Witnesses(self.witnesses.clone())),
            FactKey::Rotations => Some(Fact::Rotations(self.rotations.clone())),
            FactKey::Format => Some(Fact::Format(self.format)),
            FactKey::Freezes => Some(Fact::Freezes(self.freezes.clone())),
            FactKey::Doubts => Some(Fact::Doubts(self.doubts.clone())),
        }
    }
}
