//! What one node may ask of another without a link.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive::Probe;
use tollgate_archiver::{ArchiveCall, RecentQuery, SpoolQuery};
use tollgate_directory::NodeProfile;
use tollgate_payment::LedgerId;
use tollgate_topology::{Membership, NodeId};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum PeerCall {
    Join(JoinRequest),
    /// The number of a store of the archive, and what the caller has left in it.
    CheckProbe(u32, Option<Probe>),
    SoundReplicas,
    ReadSpool(SpoolQuery),
    View(ViewQuery),
    /// Answered with the node's ID.
    Identify,
    RollCall,
    /// Answered with the names of the removed nodes and witnesses. Since format 26.
    RemovedNames,
    /// Since format 26.
    SpoolFront(u32),
    /// Asked only of nodes that offer format 27.
    Uptime,
    /// Answered with the Unix time in microseconds. A node from before format 28 answers with nothing.
    Clock,
    /// A node from before format 28 answers with nothing.
    ReadRecent(RecentQuery),
}

impl PeerCall {
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("a vector takes any bytes")
    }
}

impl From<ArchiveCall> for PeerCall {
    fn from(call: ArchiveCall) -> Self {
        match call {
            ArchiveCall::CheckProbe(store, probe) => Self::CheckProbe(store, probe),
            ArchiveCall::ReadSpool(query) => Self::ReadSpool(query),
            ArchiveCall::SpoolFront(shard) => Self::SpoolFront(shard),
            ArchiveCall::ReadRecent(query) => Self::ReadRecent(query),
        }
    }
}

/// The fields of [`tollgate_directory::DirectoryCommand::Join`].
#[derive(BorshSerialize, BorshDeserialize)]
pub struct JoinRequest {
    pub profile: NodeProfile,
    pub token: u64,
    pub discards: Option<NodeId>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ViewQuery {
    pub ledger: LedgerId,
    pub version: u64,
    /// With `directory`, all that decides whose tokens the asker takes.
    pub credentials_digest: [u8; 32],
    pub directory: Membership,
    pub wants: Wanted,
    /// The asker, and the peer address in its settings.
    pub asker: (NodeId, String),
}

/// When the answer should hold the view itself, which may be large.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Wanted {
    Never,
    IfAccessHasChanged,
    IfNewer,
}
