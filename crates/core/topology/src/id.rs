//! Identifiers of nodes, clients, replicas and Raft groups, and ranges of payment IDs.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_payment::PaymentId;

macro_rules! name {
    ($(#[$doc:meta])* pub struct $name:ident $($fields:tt)*) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
        pub struct $name $($fields)*

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

name! {
    /// One data directory in the cluster, counted from 1. A machine that returns empty gets a new ID.
    pub struct NodeId(pub u32);
}

name! {
    /// One witness of the cluster, counted from 1. No ID is used twice.
    pub struct WitnessId(pub u32);
}

name! {
    /// Identifies one start of a node or a witness. It is random, because neither the disk nor the clock can be trusted to give a
    /// number that was never used.
    pub struct Incarnation(pub u64);
}

name! {
    /// Whose work a request is, for sharing queues fairly.
    pub struct ClientId(pub u32);
}

name! {
    /// One node's place in one Raft group. A node that leaves and returns has a new one.
    pub struct ReplicaId {
        /// The version of the membership that added this replica.
        pub serial: u32,
        pub node: NodeId,
    }
}

name! {
    /// A Raft group: a shard, or the directory.
    ///
    /// A shard is named by the first prefix of its range. A split leaves the lower half with the source shard, and
    /// shards never merge, so the name is unique for good and nobody has to hand it out.
    pub struct GroupId(u64);
}

name! {
    /// The payment IDs whose [`PaymentId::prefix`] lies in `first..=last`.
    pub struct IdRange {
        pub first: u32,
        pub last: u32,
    }
}

name! {
    /// The payment IDs whose first eight bytes lie in `first..=last`. A client can give any number of payments the same
    /// four-byte prefix, so an [`IdRange`] cannot divide them. Sharing eight bytes costs 2^48 hashes for each payment.
    pub struct FineRange {
        pub first: u64,
        pub last: u64,
    }
}

impl ReplicaId {
    pub fn to_raft(self) -> u64 {
        u64::from(self.serial) << 32 | u64::from(self.node.0)
    }

    pub fn from_raft(id: u64) -> Self {
        Self { serial: (id >> 32) as u32, node: NodeId(id as u32) }
    }
}

impl GroupId {
    pub const DIRECTORY: Self = Self(1 << 48);
    const ANNEX_BIT: u64 = 1 << 56;

    pub const fn shard(first: u32, lane_key: u8) -> Self {
        Self(1 << 40 | (first as u64) << 8 | lane_key as u64)
    }

    /// The first prefix of the shard's range.
    pub fn first(self) -> u32 {
        (self.0 >> 8) as u32
    }

    /// A node with `n` lanes runs this group on lane `lane_key % n`.
    pub fn lane_key(self) -> u8 {
        self.0 as u8
    }

    /// The shard that a split at `first` creates. It shares the source shard's lane, so a split crosses no thread.
    pub fn new_shard_at(self, first: u32) -> Self {
        Self::shard(first, self.lane_key())
    }

    /// The ID under which a disk keeps the entries that a replica has stored ahead of its log.
    pub fn annex(self) -> Self {
        Self(self.0 | Self::ANNEX_BIT)
    }

    /// The group itself, if this is the ID of its annex.
    pub fn without_annex(self) -> Self {
        Self(self.0 & !Self::ANNEX_BIT)
    }

    pub fn is_annex(self) -> bool {
        self == self.annex()
    }

    /// The ID as a number, which is never zero.
    pub fn to_bits(self) -> u64 {
        self.0
    }

    pub fn from_bits(bits: u64) -> Self {
        Self(bits)
    }
}

impl IdRange {
    pub const ALL: Self = Self { first: 0, last: u32::MAX };

    #[inline]
    pub fn contains(&self, id: &PaymentId) -> bool {
        self.contains_prefix(id.prefix())
    }

    #[inline]
    pub fn contains_prefix(&self, prefix: u32) -> bool {
        (self.first..=self.last).contains(&prefix)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    /// The parts below `at` and from `at` on, if neither is empty.
    pub fn split(&self, at: u32) -> Option<(Self, Self)> {
        (self.first < at && at <= self.last)
            .then(|| (Self { last: at - 1, ..*self }, Self { first: at, ..*self }))
    }

    /// What is left of this range without `other`.
    pub fn without(&self, other: &Self) -> impl Iterator<Item = Self> + use<> {
        let below =
            (self.first < other.first).then(|| Self { last: self.last.min(other.first - 1), ..*self });
        let above = (other.last < self.last).then(|| Self { first: self.first.max(other.last + 1), ..*self });
        below.into_iter().chain(above)
    }
}

impl FineRange {
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    /// Where an ID lies among such ranges.
    #[inline]
    pub fn place_of(id: &PaymentId) -> u64 {
        u64::from_be_bytes(*id.0.first_chunk().expect("an ID has 32 bytes"))
    }

    pub fn contains(&self, id: &PaymentId) -> bool {
        (self.first..=self.last).contains(&Self::place_of(id))
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

impl From<IdRange> for FineRange {
    fn from(IdRange { first, last }: IdRange) -> Self {
        Self { first: u64::from(first) << 32, last: u64::from(last) << 32 | u64::from(u32::MAX) }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{}", self.0)
    }
}

impl fmt::Display for WitnessId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "w{}", self.0)
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for ClientId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "client {}", self.0)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.node, self.serial)
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::DIRECTORY => f.write_str("directory"),
            _ if self.is_annex() => write!(f, "{}-annex", self.without_annex()),
            _ => write!(f, "{:08x}", self.first()),
        }
    }
}

impl fmt::Display for FineRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{:016x}", self.first, self.last)
    }
}

impl fmt::Display for IdRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}-{:08x}", self.first, self.last)
    }
}
