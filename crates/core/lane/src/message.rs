//! Everything that one lane can say to another.

use std::collections::BTreeMap;
use std::io;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_archive_rules::{StreamCursor, Written};
use tollgate_flow::LinkTraffic;
use tollgate_ledger::{
    Divergence, Op, RequestWriter, Requester, Requests, ShardAudit, ShardReply, ShardRequest, Write,
};
use tollgate_payment::PaymentId;
use tollgate_topology::{GroupId, NodeId, Route, Timestamp};
use tollgate_witness_rules::LastResort;

use crate::{Errand, LocateCaller, RecordPlace, StreamEnd};

/// On a congested link, a batch of requests is cut at this size, since nothing can overtake a message that has begun to leave.
const PART_BYTES: usize = 2 << 10;
/// A batch of this size is cut on any link. Validators send such bursts to a new leader, on links that may have been idle.
const BURST_BYTES: usize = 16 << 10;
/// The same for a bundle. A follower sends its leader one of half this size in each beat of a peak, on a link that is never idle.
const BUNDLE_BURST_BYTES: usize = 96 << 10;

/// A message between lanes. It may be lost, duplicated, reordered or very late.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum LaneMessage {
    Requests {
        group: GroupId,
        from: Requester,
        requests: Requests,
    },
    Replies {
        group: GroupId,
        to: Requester,
        replies: Vec<(u64, ShardReply)>,
        /// The sender's lane is [busy](tollgate_flow::Busyness).
        has_backpressure: bool,
    },
    /// Asks who leads the shard that has this group's first prefix.
    Probe {
        group: GroupId,
        /// The term of the leader that the asker's range map names.
        term: u64,
        lane: u8,
    },
    /// `serving` is true if the sender is the shard's leader.
    Route {
        lane: u8,
        route: Route,
        serving: bool,
    },
    /// A node sends this repeatedly while it has no memory for more coins. Every member gets it, since any may lead next.
    Full(GroupId),
    /// Like `Full`, but sent while the node's disk is below its reserve.
    DiskFull(GroupId),
    /// A leader sends this repeatedly to every member while the archive has payments that the shard lacks.
    Diverged(GroupId, Divergence),
    /// A leader asks a voter to look for a file in the archive.
    Witness(GroupId, Box<Written>),
    /// The voter has found it. A voter that has not says nothing.
    Witnessed(GroupId, Box<Written>),
    /// A message between replicas, with the sender's wall clock, from which leaders derive ledger time.
    Replica(Box<tollgate_multiraft::ReplicaMessage>, Timestamp),
    Directory {
        lane_key: u8,
        message: Box<tollgate_directory::DirectoryMessage>,
    },
    /// Asks the payment's home where its record is.
    Locate {
        group: GroupId,
        payment: PaymentId,
        caller: LocateCaller,
    },
    Located(LocateCaller, RecordPlace),
    Inspect {
        group: GroupId,
        asker: Requester,
        tag: u64,
    },
    Inspected {
        asker: Requester,
        tag: u64,
        inspection: Option<Box<Inspection>>,
    },
    /// Asks any replica for the status of these payments, each with the number of a call.
    Recall {
        group: GroupId,
        asker: Requester,
        payments: Vec<(u64, PaymentId)>,
    },
    /// Those of the statuses that can never change, and so need no leader. It has `Elsewhere` for the others.
    Recalled {
        asker: Requester,
        replies: Vec<(u64, ShardReply)>,
    },
    /// It passes through every lane of the node in turn, and the last one answers.
    Abandon {
        lane: u8,
        asker: Requester,
        tag: u64,
        resort: Box<LastResort>,
    },
    Abandoned {
        asker: Requester,
        tag: u64,
    },
    /// Since format 26. The directory's leader asks a member to pass this on, as a [`Self::Directory`].
    DirectoryDetour {
        to: NodeId,
        lane_key: u8,
        message: Box<tollgate_directory::DirectoryMessage>,
    },
    /// Since format 26. Like `Full`, but the node's memory can still grow by this many percent.
    Room(GroupId, u8),
    /// Since format 27. A replica that is to be replaced or deleted asks whether the recipient's stream has this end of its own.
    Compare(Box<StreamEnd>),
    Compared {
        end: Box<StreamEnd>,
        is_held: bool,
    },
    /// Since format 27. It stands for a [`Self::Requests`] for each part, in order. The first part's lane passes on those of other lanes.
    Bundle {
        from: Requester,
        parts: Vec<(GroupId, Requests)>,
    },
    /// Since format 27. A leader asks a follower to make this upload.
    Errand(Errand),
    /// It has the bounds of the segment, if that is stored and witnessed.
    ErrandDone(Errand, Option<Box<[StreamCursor; 2]>>),
    /// Since format 27. It stands for a [`Self::Replies`] for each part, in order.
    ReplyBundle {
        to: Requester,
        parts: Vec<(GroupId, Vec<(u64, ShardReply)>)>,
        has_backpressure: bool,
    },
    /// Since format 28. Like `Full`, but sent while the node's disk cannot take the pages of its spools quickly enough.
    DiskSlow(GroupId),
}

// Each message is moved several times, and most are requests and replies. So the large and rarer kinds are boxed.
const _: () = assert!(size_of::<LaneMessage>() <= 96);

/// The audit of one replica's state.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inspection {
    /// The index of the last entry that it has applied.
    pub applied: u64,
    pub audit: ShardAudit,
    /// It has caught up since its node started. Until then its state may lack accepted payments.
    pub has_caught_up: bool,
    pub term: u64,
    /// It leads, and so has applied all that was committed up to its term.
    pub leads: bool,
    pub oldest_claim_s: u64,
}

impl LaneMessage {
    /// Reads its borsh form. A bundle's requests stay where they are in the `payload`.
    pub fn decode(payload: &Bytes) -> io::Result<Self> {
        static BUNDLE: LazyLock<u8> = LazyLock::new(|| {
            let from = Requester { node: NodeId(0), lane: 0, validator: 0, via: None };
            borsh::to_vec(&LaneMessage::Bundle { from, parts: Vec::new() }).expect("a vector takes any bytes")
                [0]
        });
        let Some(mut rest) = payload.strip_prefix(&[*BUNDLE]) else { return borsh::from_slice(payload) };
        let (from, count) = <(Requester, u32)>::deserialize(&mut rest)?;
        let mut parts = Vec::with_capacity(count.min(64) as usize);
        for _ in 0..count {
            let (group, length) = <(GroupId, u32)>::deserialize(&mut rest)?;
            let requests = rest.split_off(..length as usize).ok_or(io::ErrorKind::UnexpectedEof)?;
            parts.push((group, payload.slice_ref(requests).into()));
        }
        if rest.is_empty() {
            Ok(Self::Bundle { from, parts })
        } else {
            Err(io::ErrorKind::InvalidData.into())
        }
    }

    /// The messages that a bundle stands for, or else this one.
    pub fn unbundle(self) -> impl Iterator<Item = Self> {
        let (mut of_requests, mut of_replies, mut other) = (None, None, None);
        match self {
            Self::Bundle { from, parts } => {
                let part = move |(group, requests)| Self::Requests { group, from, requests };
                of_requests = Some(parts.into_iter().map(part));
            }
            Self::ReplyBundle { to, parts, has_backpressure } => {
                let part = move |(group, replies)| Self::Replies { group, to, replies, has_backpressure };
                of_replies = Some(parts.into_iter().map(part));
            }
            message => other = Some(message),
        }
        of_requests.into_iter().flatten().chain(of_replies.into_iter().flatten()).chain(other)
    }

    /// A node with `n` lanes hands it to lane `lane_key % n`.
    pub fn lane_key(&self) -> u8 {
        match self {
            Self::Requests { group, .. }
            | Self::Probe { group, .. }
            | Self::Recall { group, .. }
            | Self::Full(group)
            | Self::DiskFull(group)
            | Self::DiskSlow(group)
            | Self::Room(group, _)
            | Self::Diverged(group, _)
            | Self::Witness(group, _)
            | Self::Witnessed(group, _)
            | Self::Locate { group, .. }
            | Self::Inspect { group, .. } => group.lane_key(),
            Self::Replies { to: Requester { lane, .. }, .. }
            | Self::ReplyBundle { to: Requester { lane, .. }, .. }
            | Self::Recalled { asker: Requester { lane, .. }, .. }
            | Self::Route { lane, .. }
            | Self::Abandon { lane, .. }
            | Self::Abandoned { asker: Requester { lane, .. }, .. }
            | Self::DirectoryDetour { lane_key: lane, .. }
            | Self::Directory { lane_key: lane, .. } => *lane,
            Self::Compare(end) | Self::Compared { end, .. } => end.group.lane_key(),
            Self::Bundle { parts, .. } => parts.first().map_or(0, |(group, _)| group.lane_key()),
            Self::Errand(errand) | Self::ErrandDone(errand, _) => errand.group.lane_key(),
            Self::Replica(message, _) => message.group().lane_key(),
            Self::Inspected { asker, .. } | Self::Located(LocateCaller { asker, .. }, _) => asker.lane,
        }
    }

    /// Whether a client is waiting for this message. Other messages can wait to be sent with later traffic.
    pub fn is_urgent(&self) -> bool {
        match self {
            Self::Requests { requests, .. } => requests.views().any(|request| request.is_urgent()),
            Self::Bundle { parts, .. } => {
                parts.iter().flat_map(|(_, it)| it.views()).any(|request| request.is_urgent())
            }
            Self::Replica(message, _) => message.is_urgent(),
            Self::Directory { .. } | Self::DirectoryDetour { .. } | Self::Full(_) | Self::DiskFull(_) => {
                false
            }
            Self::Witness(..) | Self::Witnessed(..) | Self::Room(..) | Self::DiskSlow(_) => false,
            Self::Errand(_) | Self::ErrandDone(..) => false,
            _ => true,
        }
    }

    /// Whether it is large enough to congest a link by itself.
    pub fn is_burst(&self) -> bool {
        match self {
            Self::Requests { requests, .. } => requests.size_bytes() >= BURST_BYTES,
            Self::Bundle { parts, .. } => {
                parts.iter().map(|(_, it)| it.size_bytes()).sum::<usize>() >= BUNDLE_BURST_BYTES
            }
            _ => false,
        }
    }

    /// The message in short parts that each have one kind of traffic, for a link that is congested.
    pub fn by_traffic(self) -> Vec<(LinkTraffic, Self)> {
        let other = LinkTraffic::other(self.may_relay(), self.lane_key());
        match self {
            Self::Requests { group, from, requests } => {
                let (mut parts, mut open) = (Vec::new(), BTreeMap::<_, RequestWriter>::new());
                for ShardRequest { call, client, waiting, op } in requests.iter() {
                    let traffic = traffic_of(&op).unwrap_or(other);
                    let part = open.entry(traffic).or_default();
                    part.push(call, client, &waiting, &op);
                    if part.size_bytes() >= PART_BYTES {
                        parts.extend(open.remove_entry(&traffic));
                    }
                }
                let finish = |(traffic, part): (_, RequestWriter)| {
                    (traffic, Self::Requests { group, from, requests: part.finish() })
                };
                parts.into_iter().chain(open).map(finish).collect()
            }
            Self::Bundle { .. } => self.unbundle().flat_map(Self::by_traffic).collect(),
            Self::Replica(ref message, _) if message.goes_before_backlog() => {
                vec![(LinkTraffic::Annex(self.lane_key()), self)]
            }
            Self::Probe { .. } | Self::Route { .. } => vec![(LinkTraffic::Probes, self)],
            Self::Recall { .. } | Self::Recalled { .. } => vec![(LinkTraffic::LookUps, self)],
            _ => vec![(other, self)],
        }
    }

    /// Whether it may go by way of another node. Replicas have few partners, and talk to them directly.
    pub fn may_relay(&self) -> bool {
        matches!(
            self,
            Self::Requests { .. }
                | Self::Bundle { .. }
                | Self::Replies { .. }
                | Self::ReplyBundle { .. }
                | Self::Recall { .. }
                | Self::Recalled { .. }
                | Self::Probe { .. }
                | Self::Route { .. }
                | Self::Locate { .. }
                | Self::Located(..)
        )
    }
}

/// `None` for a request that ends or renews a claim.
fn traffic_of(op: &Op) -> Option<LinkTraffic> {
    match op {
        Op::Write(Write::Commit { claimed, .. }) if !claimed.is_empty() => Some(LinkTraffic::Commits),
        Op::Grant(_) | Op::CommitOffer { .. } => Some(LinkTraffic::Commits),
        Op::Write(Write::Claim { .. } | Write::Commit { .. }) | Op::Offer(_) | Op::DryRun(_) => {
            Some(LinkTraffic::NewWork)
        }
        Op::Read(_) => Some(LinkTraffic::LookUps),
        Op::Write(_) | Op::Renew { .. } | Op::Withdraw { .. } => None,
    }
}
