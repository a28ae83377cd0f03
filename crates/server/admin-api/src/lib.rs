//! The JSON bodies that a node's routes for operators take and return.
//!
//! The node serves these types and `tollgate-admin` reads them. They have a crate of their own so that the
//! node does not depend on any client.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use tollgate_directory::{Alarm, Credential, WitnessProfile, WitnessStatus};
use tollgate_payment::{Asset, LedgerId, PublicKey, Supply};
use tollgate_topology::{ClusterFormat, Formats, NodeId, Scope};

/// One node's figures. Counts run from the start of its process.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStats {
    pub name: String,
    pub id: u32,
    pub ready: bool,
    pub uptime_s: f64,
    /// User and system time, of all threads.
    pub cpu_s: f64,
    pub rss_bytes: u64,
    pub memory_limit_bytes: u64,
    pub signature_backend: String,
    pub replicas: u64,
    pub leaders: u64,
    /// The number of unspent coins in all of its replicas.
    pub coins: u64,
    pub claims: u64,
    /// The age of the oldest claim in a shard that it leads.
    pub oldest_claim_s: f64,
    /// The greatest age that such a claim has reached.
    pub longest_claim_s: f64,
    /// Records in the spools of its replicas, which wait for the archive.
    pub spool_records: u64,
    pub spool_disk_bytes: u64,
    /// The oldest few claims that it is trying to resolve. They show which shard it is waiting for.
    pub old_claims: Vec<OldClaimReport>,
    /// Answers to submissions: `accepted`, or the code of a reason.
    pub verdicts: BTreeMap<String, u64>,
    /// For each shard, the requests that this node has put into its log while leading it.
    pub shard_writes: BTreeMap<String, u64>,
    /// Packets sent to other nodes.
    pub packets_sent: u64,
    pub bytes_sent: u64,
    /// The part of that which went to nodes in other zones.
    #[serde(default)]
    pub cross_zone_bytes: u64,
    /// Messages received from other nodes.
    pub messages_received: u64,
    pub bytes_received: u64,
    pub disk_bytes: u64,
    pub disk_written_bytes: u64,
    pub log_disk_bytes: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct OldClaimReport {
    /// The first four bytes of the coin's ID, and of its holder's.
    pub coin_prefix: u32,
    pub home_prefix: u32,
    pub age_s: f64,
}

/// One asset's totals, in its minor units.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssetBooks {
    #[serde(with = "as_text")]
    pub minted: u128,
    #[serde(with = "as_text")]
    pub redeemed: u128,
    #[serde(with = "as_text")]
    pub unspent: u128,
}

impl From<tollgate_payment::Issued> for AssetBooks {
    fn from(tollgate_payment::Issued { minted, redeemed }: tollgate_payment::Issued) -> Self {
        Self { minted, redeemed, unspent: minted.saturating_sub(redeemed) }
    }
}

impl Audit {
    /// Takes each asset's totals from what was minted and redeemed.
    pub fn set_supply(&mut self, supply: &Supply) {
        AssetBooks { minted: self.minted, redeemed: self.redeemed, unspent: self.unspent } =
            supply.get(Asset::FOUNDING).into();
        self.assets = supply.of_registered().iter().map(|(asset, it)| (asset, it.into())).collect();
    }

    /// The founding asset's totals, and then the others'.
    pub fn books(&self) -> impl Iterator<Item = (Asset, AssetBooks)> + Clone {
        let Self { minted, redeemed, unspent, .. } = *self;
        let others = self.assets.iter().map(|(&asset, &books)| (asset, books));
        [(Asset::FOUNDING, AssetBooks { minted, redeemed, unspent })].into_iter().chain(others)
    }

    /// An earlier release does not set `is_unbalanced`.
    pub fn balances(&self) -> bool {
        !self.is_unbalanced && self.minted == self.redeemed + self.unspent
    }
}

/// The result of an audit: the ledger's totals, which add up only while no payments are in progress.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// These three are of the founding asset.
    #[serde(with = "as_text")]
    pub minted: u128,
    #[serde(with = "as_text")]
    pub redeemed: u128,
    #[serde(with = "as_text")]
    pub unspent: u128,
    /// The other assets that have been minted. Shards do not know their coins' assets, so if there are any, each `unspent` is
    /// minted less redeemed, and only the sum of them all has been compared with the coins.
    #[serde(default)]
    pub assets: std::collections::BTreeMap<Asset, AssetBooks>,
    /// The coins do not add up to what was minted less what was redeemed.
    #[serde(default)]
    pub is_unbalanced: bool,
    pub coins: u64,
    pub claims: u64,
    pub shards: usize,
    pub replicas: usize,
    /// The nodes with a replica that did not report its totals. That is a problem only if its shard has no majority.
    pub absent: std::collections::BTreeSet<String>,
    /// Empty if the audit passed.
    pub problems: Vec<String>,
    /// How many of the problems would be normal while payments are under way. They come last.
    #[serde(default)]
    pub unsettled: usize,
    /// The shards of which no leader or no majority has reported. That shows nothing wrong with their books.
    #[serde(default)]
    pub unheard: std::collections::BTreeSet<String>,
    /// How many of the problems say no more than that.
    #[serde(default)]
    pub unheard_problems: usize,
    /// Two replicas have applied the same entries, and yet differ.
    #[serde(default)]
    pub replicas_differ: bool,
    /// Of the coins and the accepted payments. If two audits give the same, the ledger did not change between them.
    #[serde(default)]
    pub digest: String,
}

/// A credential without its token.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CredentialInfo {
    pub name: String,
    pub scopes: BTreeSet<Scope>,
    pub expires_unix_s: Option<u64>,
    /// The total cost of the requests that its holder may send in a second, at each node. Only `null` means no limit.
    #[serde(default = "default_rate_limit")]
    pub rate_limit: Option<NonZeroU32>,
    /// If this is not empty, the feed shows the holder only the payments of these owners.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub owners: BTreeSet<PublicKey>,
}

fn default_rate_limit() -> Option<NonZeroU32> {
    Some(Credential::DEFAULT_RATE_LIMIT)
}

/// A key whose holder may sign tokens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signer {
    /// Of Ed25519.
    pub key: PublicKey,
    /// The most that its tokens may do, all of them together.
    pub credential: CredentialInfo,
}

/// A new credential with its token, which is never shown again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Issued {
    pub name: String,
    pub token: String,
}

/// What a removal has left.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removed {
    /// The IDs that still have the removed node's name. Its certificate is revoked only if there are none.
    pub namesakes: Vec<u32>,
}

/// The witnesses as one node finds them, and the cluster that their settings must name.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct WitnessList {
    pub ledger: LedgerId,
    pub epoch: u32,
    pub witnesses: Vec<WitnessStatus>,
}

/// What every node and witness has just told one node, without the directory.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RollCall {
    /// The name of the node that asked.
    pub caller: String,
    pub format: ClusterFormat,
    pub nodes: Vec<CalledNode>,
    pub witnesses: Vec<WitnessStatus>,
    pub shards: usize,
    /// How many of them are led by a node that answered.
    pub shards_led: usize,
    /// The most severe first.
    pub alarms: Vec<Alarm>,
}

/// It has `formats` if it answered, and otherwise a `trouble`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CalledNode {
    pub id: NodeId,
    pub name: String,
    pub zone: String,
    pub formats: Option<Formats>,
    pub trouble: Option<String>,
}

impl RollCall {
    /// The name of each node and witness, and the formats that it offers if it answered.
    pub fn offers(&self) -> impl Iterator<Item = (&str, Option<Formats>)> {
        let witnesses =
            self.witnesses.iter().map(|it| (&*it.profile.name, it.process.as_ref().map(|it| it.formats)));
        self.nodes.iter().map(|it| (&*it.name, it.formats)).chain(witnesses)
    }

    pub fn is_complete(&self) -> bool {
        self.offers().all(|(_, formats)| formats.is_some())
    }

    pub fn nodes_up(&self) -> usize {
        self.nodes.iter().filter(|it| it.trouble.is_none()).count()
    }
}

/// The two are equal if no process has a newer format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormatRaise {
    pub from: u16,
    pub to: u16,
}

/// The names of the certificate authorities that a node or witness uses at this moment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authorities {
    /// The process's own.
    pub name: String,
    pub trusted: BTreeSet<String>,
    /// Those that signed its certificates.
    pub signers: BTreeSet<String>,
}

impl Authorities {
    pub const PATH: &str = "/v1/node/authorities";
}

/// When the cluster will raise its format by itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum RaiseSchedule {
    /// The build of the node that was asked has no newer format.
    NothingNewer,
    Held,
    /// Some processes have an older build, or do not answer.
    Waiting {
        reasons: Vec<String>,
    },
    /// In so many seconds, unless a process restarts meanwhile.
    Due {
        in_s: u64,
    },
}

/// See [`tollgate_directory::DirectoryCommand::AddWitness`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddWitness {
    pub witness: WitnessProfile,
    pub replaces: Option<String>,
}

/// States that these witnesses have stopped for good, and that the others' disks have never gone back in time. It replaces any earlier
/// statement.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AbandonWitnesses {
    pub witnesses: Vec<String>,
    /// States that the stores which do not answer are destroyed, and that no restore was planned from them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub nothing_else_survives: bool,
}

/// Names nodes whose disks are lost. Groups that have no majority without them go on from a survivor, if that has every committed entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostNodes {
    pub nodes: Vec<String>,
}

/// Holds the authority's signature of a [`Statement`] and of the node's challenge.
pub const PROOF_HEADER: &str = "tollgate-proof";
/// Comes with the refusal of a token that the node cannot confirm. A proof over [`request_statement`] makes up for that.
pub const CHALLENGE_HEADER: &str = "tollgate-challenge";

pub fn request_statement(method: &str, path: &str) -> String {
    format!("request {method} {path}")
}

/// A request that a secure cluster takes only from the holder of `ca.key`.
pub trait Statement: Serialize {
    const PATH: &str;

    fn names(&self) -> &[String];

    /// What it states besides the names.
    fn rider(&self) -> &str {
        ""
    }

    /// What is signed.
    fn text(&self) -> String {
        self.names().iter().fold(Self::PATH.to_owned() + self.rider(), |text, name| text + "\n" + name)
    }
}

impl Statement for AbandonWitnesses {
    const PATH: &str = "/v1/admin/abandon";

    fn names(&self) -> &[String] {
        &self.witnesses
    }

    fn rider(&self) -> &str {
        if self.nothing_else_survives { " nothing_else_survives" } else { "" }
    }
}

impl Statement for LostNodes {
    const PATH: &str = "/v1/admin/rebuild";

    fn names(&self) -> &[String] {
        &self.nodes
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandoned {
    /// The nodes that have not acknowledged the statement.
    pub silent_nodes: Vec<String>,
}

/// Writes sums as strings in JSON, so that JavaScript cannot round them.
mod as_text {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(sum: &u128, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(sum)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u128, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}

/// Who could mint when, as far as one node has heard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issuers {
    /// With the founding issuer.
    pub ledger: tollgate_payment::Ledger,
    pub rotations: Vec<tollgate_payment::Rotation>,
    /// Whether the last rotation is still under way.
    pub is_unfinished: bool,
}

/// The orders that freeze and thaw owners, as far as one node has heard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreezeSummary {
    /// How many owners the finished orders leave frozen. One counts once for each asset.
    pub frozen: u32,
    pub max_frozen: u32,
    /// The number of the last finished order, and how many follow it.
    pub finished: u32,
    pub unfinished: u32,
    /// The numbers of those that a restore has done without.
    pub lost: std::collections::BTreeSet<u32>,
    /// For each asset that has a freeze authority, the serial that its next order must have.
    pub next_serials: std::collections::BTreeMap<tollgate_payment::Asset, u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerState {
    pub is_frozen: bool,
}
