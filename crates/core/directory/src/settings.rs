//! What an operator can change while the cluster runs.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tollgate_payment::PublicKey;
use tollgate_topology::{ClientId, Scope};

use crate::{NodeLifecycle, NodeRecord, extended::encode_extended};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Whether to even out the work, and to relieve full nodes. Drains, repairs and splits for size go on regardless.
    pub balancing: bool,
    /// A shard with more coins than this is split.
    pub split_coins: u64,
    /// How long a node may be silent before its replicas are rebuilt elsewhere.
    pub grace_s: u32,
    /// How many snapshots a node may send at once, and how many it may receive.
    pub moves_per_node: u32,
    /// How many replicas each node should hold. By default this depends on the size of the cluster.
    pub replicas_per_node: Option<u32>,
    /// How far ahead a payment's expiry may lie. Nodes keep an accepted ID at least until its expiry.
    pub max_lifetime_s: u32,
    /// How long after its expiry nodes still keep an accepted ID. After that, only the archive answers for it.
    pub horizon_grace_s: u32,
    /// The zone whose nodes lead the shards whenever they can. The empty name stands for none. Since format 27.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "unless_empty")]
    pub leader_zone: Option<String>,
}

encode_extended!(
    Settings { [balancing], split_coins, grace_s, moves_per_node, replicas_per_node, max_lifetime_s, horizon_grace_s }
        + leader_zone
);

fn unless_empty<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    Ok(<Option<String> as Deserialize>::deserialize(from)?.filter(|it| !it.is_empty()))
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            balancing: true,
            split_coins: 32_000_000,
            grace_s: 60,
            moves_per_node: 2,
            replicas_per_node: None,
            max_lifetime_s: 3600,
            horizon_grace_s: 120,
            leader_zone: None,
        }
    }
}

impl Settings {
    /// The `leader_zone`, if none of these nodes could lead there.
    pub fn unknown_zone(&self, nodes: &[NodeRecord]) -> Option<&str> {
        let mut hosts = nodes
            .iter()
            .filter(|it| it.lifecycle != NodeLifecycle::Removed && it.profile.role.hosts_shards());
        self.leader_zone.as_deref().filter(|&zone| !hosts.any(|it| it.profile.zone == zone))
    }

    /// Names a setting that is zero and must not be.
    pub(crate) fn zero(&self) -> Option<&'static str> {
        let checks = [
            ("split_coins", self.split_coins == 0),
            ("grace_s", self.grace_s == 0),
            ("moves_per_node", self.moves_per_node == 0),
            ("replicas_per_node", self.replicas_per_node == Some(0)),
            ("max_lifetime_s", self.max_lifetime_s == 0),
        ];
        checks.into_iter().find_map(|(name, zero)| zero.then_some(name))
    }

    /// How many replicas each node should hold. In a small cluster it is many, so that all lanes have work and there
    /// are shards to move when the cluster grows. In a large cluster it is few, so that a validator still has enough
    /// requests for each shard to fill a batch.
    pub(crate) fn replicas_for(&self, hosts: usize, replication: usize) -> usize {
        let by_size: usize = match hosts {
            ..=9 => 12,
            10..=47 => 6,
            _ => 3,
        };
        self.replicas_per_node.map_or(by_size.next_multiple_of(replication), |chosen| chosen as usize)
    }
}

/// The right to use the public API. The token itself is stored nowhere.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    pub name: String,
    pub scopes: BTreeSet<Scope>,
    pub token_sha256: [u8; 32],
    pub expires_unix_s: Option<u64>,
    /// The total cost of the requests that its holder may send in a second, at each node.
    pub rate_limit: Option<NonZeroU32>,
    /// If this is not empty, the feed shows the holder only the payments of these owners.
    #[serde(default)]
    pub owners: BTreeSet<PublicKey>,
}

/// It is never zero, which stands for requests without a token.
pub fn client_of(token_sha256: &[u8; 32]) -> ClientId {
    let [a, b, c, d, ..] = *token_sha256;
    ClientId(u32::from_be_bytes([a, b, c, d]).max(1))
}

impl Credential {
    /// About 1,800 payments of one input and two outputs, or one payment with the most outputs.
    pub const DEFAULT_RATE_LIMIT: NonZeroU32 = NonZeroU32::new(20_000).unwrap();

    /// The name of the record that holds the format back. A hold must be stored in the older format, and outlast a return to the
    /// older build. Format 26 has no field for it, so it is a credential that allows nothing, under a name that no other can have.
    pub const FORMAT_HOLD: &str = "(format hold)";

    /// A credential that never expires, and has the default rate limit.
    pub fn new(name: impl Into<String>, scopes: impl Into<BTreeSet<Scope>>, token: &str) -> Self {
        let scopes = scopes.into();
        Self {
            name: name.into(),
            token_sha256: Self::hash(token),
            expires_unix_s: None,
            rate_limit: Self::default_rate_limit(&scopes),
            scopes,
            owners: BTreeSet::new(),
        }
    }

    /// An admin has no rate limit, since it could issue itself a credential without one.
    pub fn default_rate_limit(scopes: &BTreeSet<Scope>) -> Option<NonZeroU32> {
        (!scopes.contains(&Scope::Admin)).then_some(Self::DEFAULT_RATE_LIMIT)
    }

    pub fn hash(token: &str) -> [u8; 32] {
        Sha256::digest(token).into()
    }

    pub fn has_expired(&self, unix_s: u64) -> bool {
        self.expires_unix_s.is_some_and(|expiry| expiry <= unix_s)
    }
}
