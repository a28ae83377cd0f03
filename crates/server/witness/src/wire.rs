//! What passes between a witness and its callers.

use std::{collections::BTreeSet, fmt};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_archive::{Probe, Written};
use tollgate_payment::LedgerId;
use tollgate_topology::{Formats, GroupId, Incarnation};
use tollgate_witness_rules::{DiskId, Mark, MarkReply, MarkRequest, Overlap, Receipt, Standing};

use crate::Look;

/// The cluster that a witness serves. A restore keeps the ledger and begins a new epoch of its archive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterId {
    pub ledger: LedgerId,
    pub epoch: u32,
}

/// A caller opens its channel with the [`ClusterId`], and then sends these.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    Marks(MarkRequest),
    Status,
    /// For an operator only. Retirement is synced before the marks are returned.
    AllMarks {
        retires: bool,
    },
    /// For an operator only, who plans a restore from these stores.
    AdmitRestore(BTreeSet<String>),
    /// The directory requires this format. It is answered with the status.
    RequireFormat(u16),
    /// The certificates with these names are revoked. Since format 26.
    Revoke(BTreeSet<String>),
    /// The last reply that the caller has had on an earlier channel. Since format 26.
    Remind(Receipt),
    /// Every store has had the issuer's rotation of this number. Since format 26.
    NoteRotation(u32),
    /// Since format 26.
    SeekProbe(Probe, Look),
    /// Since format 27.
    SeekWritten(Written, Look),
    /// Like `Marks`, with the overlap of each slot. Since format 27.
    OverlappingMarks(MarkRequest, Vec<Overlap>),
}

impl Request {
    pub fn marks(request: MarkRequest) -> Self {
        let overlaps = request.slots.iter().map(|slot| slot.overlap);
        if overlaps.clone().all(|it| it == Overlap::default()) {
            return Self::Marks(request);
        }
        let overlaps = overlaps.collect();
        Self::OverlappingMarks(request, overlaps)
    }

    /// Puts any overlaps back into their slots.
    pub fn unpacked(self) -> Self {
        let Self::OverlappingMarks(mut request, overlaps) = self else { return self };
        request.slots.iter_mut().zip(overlaps).for_each(|(slot, overlap)| slot.overlap = overlap);
        Self::Marks(request)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Reply {
    Marks(MarkReply),
    Status(WitnessStatus),
    AllMarks(WitnessStatus, Vec<(GroupId, Mark)>),
    RivalRestore(Option<BTreeSet<String>>),
    /// Every name that the witness refuses.
    Revoked(BTreeSet<String>),
    Reminded,
    LastRotation(u32),
    Sees(Option<bool>),
}

/// What a witness says of itself. Counts run from the start of its process.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct WitnessStatus {
    pub name: String,
    /// Its version and commit.
    pub build: String,
    pub formats: Formats,
    pub disk: DiskId,
    pub incarnation: Incarnation,
    pub standing: Standing,
    /// How many groups it has a mark for.
    pub groups: u64,
    /// The time since its copy was last up to date in the store that lags most, or `None` if it has no archive.
    pub archive_lag_ms: Option<u64>,
    /// How long its recent syncs took.
    pub sync_us: u64,
    pub syncs: u64,
    /// In Unix seconds.
    pub certificate_expires_s: u64,
    pub uptime_s: u64,
    pub cpu_us: u64,
    pub resident_bytes: u64,
    /// To its disk and to the archive.
    pub disk_written_bytes: u64,
    pub packets_sent: u64,
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "epoch {} of ledger {}", self.epoch, self.ledger)
    }
}
