//! The messages between the hosts of different nodes.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use protobuf::Message as _;
use raft::eraftpb::{self, MessageType};
use tollgate_topology::{GroupId, Incarnation, Membership, ReplicaId, Slowness};
use tollgate_witness_rules::{WitnessId, WitnessStart};

use crate::disk::{Cursor, Piece, Position};
use crate::hashes::HashedPosition;
use crate::lineage::HistoryEnd;
use crate::starts::{ReplicaStarts, Start};

/// The index of a heartbeat's reply whose sender is syncing an entry. `raft` neither sets nor reads that field.
pub(crate) const ACKNOWLEDGEMENT_FOLLOWS: u64 = 1;

/// A message about one group. It may be lost, duplicated, reordered or very late.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaMessage {
    pub(crate) group: GroupId,
    pub(crate) sender: Incarnation,
    /// When it was sent, by the sender's clock.
    pub(crate) sent_ms: u64,
    pub(crate) body: MessageBody,
}

impl ReplicaMessage {
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// Whether it must not wait behind the old entries or the snapshot that its recipient is being sent.
    pub fn goes_before_backlog(&self) -> bool {
        matches!(self.body, MessageBody::Envelope(Envelope { payload: Payload::Annex(_), .. }))
    }

    /// Whether it should be sent at once. A heartbeat that confirms no read can wait for other traffic. So can
    /// a reply that an acknowledgement will soon follow: by itself it would cost a packet, and the leader a turn.
    pub fn is_urgent(&self) -> bool {
        let MessageBody::Envelope(Envelope { payload: Payload::Raft(RaftMessage(raft)), .. }) = &self.body
        else {
            return true;
        };
        match raft.msg_type {
            MessageType::MsgHeartbeatResponse if raft.index == ACKNOWLEDGEMENT_FOLLOWS => false,
            MessageType::MsgHeartbeat | MessageType::MsgHeartbeatResponse => !raft.context.is_empty(),
            _ => true,
        }
    }
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum MessageBody {
    Hello {
        nonce: u64,
    },
    HelloReply {
        nonce: u64,
    },
    Envelope(Envelope),
    /// A replica without a leader asks a node outside its group which members that knows of.
    MembershipQuery,
    /// The reply. It is empty if the node knows none.
    MembershipHint(Membership),
    /// A replica that has only heard of its removal asks whether the group has all that it has applied. Since format 26.
    HistoryQuery {
        removed: ReplicaId,
        end: HistoryEnd,
    },
    HistoryReply {
        end: HistoryEnd,
        is_lacked: bool,
    },
    /// Since format 27. The reply to a `HistoryQuery` whose end the sender can neither confirm nor deny.
    HistoryUnknown(HistoryEnd),
}

/// From one replica to another, between one start of each of their nodes.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Envelope {
    pub recipient: Incarnation,
    pub from: ReplicaId,
    pub to: ReplicaId,
    /// True if the recipient was added to the group during this very start of its node.
    pub is_new_member: bool,
    /// Every start that the sender knows of, its own included. Empty if the host replies on a replica's behalf.
    pub starts: ReplicaStarts,
    /// The slowness of the sender's node, or `None` if the sender could not take over as the leader.
    pub slowness: Option<Slowness>,
    /// The sender holds all that a leader must, and reaches its witnesses.
    pub is_fit_to_lead: bool,
    /// An entry of the sender's log, which the recipient of a Raft message compares with its own.
    pub compared: Option<HashedPosition>,
    pub payload: Payload,
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Payload {
    Raft(RaftMessage),
    /// A starting replica asks what it may have forgotten.
    RecoveryRequest {
        round: u64,
        committed: Position,
    },
    RecoveryResponse {
        round: u64,
        /// The recipient's start that the table showed before its present one.
        displaced: Option<Start>,
        recovery_state: RecoveryState,
        /// Those that the sender's log names.
        witnesses: Vec<WitnessId>,
    },
    /// The sender has voted for the recipient in this term, and waits for its disk.
    VoteFollows {
        term: u64,
    },
    /// Tells the recipient that the table in this envelope has a higher start for it.
    Outranked,
    /// Tells a replica that this membership has removed it.
    Removed(Membership),
    /// Asks for a piece of the checkpoint at this log index.
    Fetch {
        index: u64,
        cursor: Cursor,
    },
    /// `None` if that checkpoint has been replaced.
    Piece {
        index: u64,
        cursor: Cursor,
        read: Option<(Piece, Option<Cursor>)>,
    },
    /// The shard that was split off at this prefix has committed an entry.
    NewShardCommitted {
        at: u32,
    },
    /// Since format 26. These starts answer a follower, and its roster does not name them.
    WitnessStarts(Vec<WitnessStart>),
    /// Since format 27.
    Annex(AnnexMessage),
}

/// About an [annex](crate::annex). Of each `append`, only the term, the commit index and the entries are set.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum AnnexMessage {
    /// From a leader.
    Append {
        append: RaftMessage,
        /// The entries up to here are committed, and a majority has them outside its annexes.
        in_logs: u64,
        /// The leader knows that the group has committed an entry since it was founded or split off.
        has_committed: bool,
    },
    /// The annex is synced, and is the leader's log up to this entry.
    Stored {
        term: u64,
        last: HashedPosition,
    },
    /// The leader is to send its entries from this index on.
    Wants {
        term: u64,
        index: u64,
    },
    /// To a member that may have no leader.
    Offer {
        first: u64,
        last: HashedPosition,
    },
    /// Asks for the entries from `next` on, and which of these marked entries the annex has.
    Borrow {
        next: u64,
        marks: Vec<HashedPosition>,
    },
    Loan {
        append: RaftMessage,
        last: HashedPosition,
        marks: Vec<HashedPosition>,
    },
}

/// What one replica, or the tombstone of one, knows of its group.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecoveryState {
    pub term: u64,
    /// No candidate whose log ends before this has its vote.
    pub last: Position,
    pub committed: Position,
    /// The newest membership that it has heard of, or else an empty one.
    pub membership: Membership,
}

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct RaftMessage(pub Box<eraftpb::Message>);

impl BorshSerialize for RaftMessage {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        // Writes the same bytes as a `Vec<u8>` would, without first copying the entries into one.
        self.0.compute_size().serialize(writer)?;
        self.0.write_to_writer(writer)?;
        self.0.entries.iter().for_each(crate::verify_entry);
        Ok(())
    }
}

impl BorshDeserialize for RaftMessage {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?.into();
        let message = eraftpb::Message::parse_from_carllerche_bytes(&bytes);
        Ok(Self(Box::new(message.map_err(|error| Error::new(ErrorKind::InvalidData, error))?)))
    }
}
