//! What operators and joining nodes ask of the directory.

use borsh::{BorshDeserialize, BorshSerialize};
use thiserror::Error;
use tollgate_payment::Asset;
use tollgate_topology::{ClusterFormat, GroupId, NodeId, Scope};

use crate::{
    ClusterStatus, Credential, Genesis, NodeProfile, OrderError, OrderStep, RotationError, RotationStep,
    Settings, View, WitnessError, WitnessProfile,
};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DirectoryCommand {
    /// Admits a node under a new ID. Any that had its name or peer address must be down, and is replaced as soon as its
    /// groups can do without it. Answered by [`CommandReply::Joined`].
    Join {
        profile: NodeProfile,
        /// A random number that stays the same across retries, so that they all get the same node ID.
        token: u64,
        /// The node whose data the newcomer has found on its disk, and will give up once it has joined.
        discards: Option<NodeId>,
    },
    Drain(NodeId),
    Undrain(NodeId),
    /// Forgets nodes that are drained or down, for good. A certificate is revoked with the last node of its name.
    /// Answered by [`CommandReply::Removed`].
    Remove(Vec<NodeId>),
    Issue(Credential),
    /// Revokes the credential with this name, which may be repeated. Answered by [`CommandReply::Revoked`].
    Revoke(String),
    Configure(Settings),
    /// Answered by [`CommandReply::Status`].
    Status,
    /// Carries out the command only if the token with this hash is still an admin's. The node that took the request may
    /// not have heard of its revocation.
    ByAdmin {
        token_sha256: [u8; 32],
        command: Box<DirectoryCommand>,
    },
    /// Admits a witness as a spare, or in the place of another, which then leaves. It may be repeated.
    AddWitness {
        profile: WitnessProfile,
        replaces: Option<String>,
    },
    /// Makes the witness of this name leave. It is removed once no group needs it.
    RemoveWitness(String),
    /// A node says where it is now reached.
    SetAddresses {
        node: NodeId,
        peer_address: String,
        api_address: String,
    },
    /// A step in replacing the issuer. It may be repeated.
    Rotate(RotationStep),
    /// Takes a step of a raise. The sender has found every node and witness ready for it.
    RaiseFormat(ClusterFormat),
    /// Like [`Self::Revoke`], but the name stays taken, so that a repeat cannot mean another token. Since format 26.
    BeginRevoke(String),
    /// Frees the name of the revoked token with this hash. Answered by [`CommandReply::Revoked`]. Since format 26.
    EndRevoke([u8; 32]),
    /// A step in freezing or thawing owners. It may be repeated. Since format 27.
    Freeze(OrderStep),
    /// Ends a restore's [doubts](crate::Doubts) about this asset. It may be repeated. Since format 28, as are doubts.
    Confirm(Asset),
}

impl DirectoryCommand {
    /// Changes nothing, since no token has this hash. But it goes through the log, unlike [`Self::Status`], so a view of the version
    /// in its answer has all that was decided before it was given. A leader of 1.2.0 answers with no version.
    pub const BARRIER: Self = Self::EndRevoke([0; 32]);

    /// Not for a join, which a certificate authorizes.
    pub fn by_admin(self, token: &str) -> Self {
        Self::ByAdmin { token_sha256: Credential::hash(token), command: Box::new(self) }
    }

    /// The command itself, unless it was given with a token that is no admin's in this view. A viewer may ask for the status.
    pub(crate) fn authorize(&self, view: &View) -> Result<&Self, CommandError> {
        let Self::ByAdmin { token_sha256, command } = self else { return Ok(self) };
        let suffices =
            |scope: &Scope| matches!((scope, &**command), (Scope::Admin, _) | (Scope::View, Self::Status));
        let is_giver = |it: &Credential| it.token_sha256 == *token_sha256 && it.scopes.iter().any(suffices);
        if view.valid_credentials().any(is_giver) { Ok(command) } else { Err(CommandError::Revoked) }
    }

    /// What is asked for, whoever asks.
    pub(crate) fn inner(&self) -> &Self {
        if let Self::ByAdmin { command, .. } = self { command } else { self }
    }
}

pub type CommandOutcome = Result<CommandReply, CommandError>;

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum CommandReply {
    Done,
    /// A view of this version or a later one lacks the credential.
    Revoked {
        version: u64,
        token_sha256: [u8; 32],
    },
    Joined(Box<JoinInfo>),
    Status(Box<ClusterStatus>),
    /// The other nodes that have the name of a removed one. Its certificate works for as long as there are any.
    Removed {
        namesakes: Vec<NodeId>,
    },
}

/// All that a new node needs to start.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JoinInfo {
    pub node: NodeId,
    pub genesis: Genesis,
    pub view: View,
}

#[derive(Debug, Clone, PartialEq, Eq, Error, BorshSerialize, BorshDeserialize)]
pub enum CommandError {
    /// The directory did not answer in time, so a retry is worthwhile.
    #[error("the directory did not answer in time; the command may or may not have taken effect")]
    Unavailable,
    #[error("there is no node {0}")]
    UnknownNode(NodeId),
    #[error("there is no credential named {0}")]
    UnknownCredential(String),
    #[error("the name {0} is taken")]
    NameTaken(String),
    #[error("the name {0} belonged to a node that was removed; choose another")]
    NameRevoked(String),
    #[error("{0} must be more than zero")]
    Zero(String),
    #[error("that is the last admin credential that never expires; issue another such first")]
    LastAdmin,
    #[error("the credential has been revoked")]
    Revoked,
    #[error("the cluster's credentials would take more than 32 MiB; revoke some first")]
    TooManyCredentials,
    #[error("too few nodes would remain to hold {0} replicas of each shard; add one first")]
    TooFewNodes(u8),
    #[error("too few zones would remain to keep a shard's replicas apart; add a node to zone {0} first")]
    TooFewZones(String),
    #[error("the nodes that could take its replicas lack {missing_bytes} bytes of memory")]
    TooLittleMemory { missing_bytes: u64 },
    #[error("it shares {group} with {node}, which is down; wait until that is back or repaired")]
    PartnerDown { group: GroupId, node: NodeId },
    #[error("there is no majority up and serving without the data on this disk, for {}", Self::list(.0))]
    DataNeeded(Vec<GroupId>),
    #[error("{0} is still running under that name and address")]
    StillUp(NodeId),
    #[error("it is up and still holds {0} replicas; drain it first")]
    NotDrained(u32),
    #[error(transparent)]
    Witnesses(#[from] WitnessError),
    #[error("its zone differs from the zone {0} only by case, and would pass for another")]
    ZoneSpelling(String),
    #[error(transparent)]
    Rotation(#[from] RotationError),
    #[error(transparent)]
    Order(#[from] OrderError),
    /// Since format 27.
    #[error("the nodes that could take its replicas lack {missing_bytes} bytes of disk")]
    TooLittleDisk { missing_bytes: u64 },
}

impl CommandError {
    /// Whether the reports of the next few seconds may end this refusal.
    pub fn awaits_evidence(&self) -> bool {
        matches!(self, Self::DataNeeded(_) | Self::StillUp(_))
    }

    /// The groups' names.
    pub fn list(groups: &[GroupId]) -> String {
        Vec::from_iter(groups.iter().map(GroupId::to_string)).join(",")
    }
}
