//! Every way in which the archive can fail. An error says nothing about whether a payment was accepted.

use std::time::Duration;

use tollgate_archive_rules::{BrokenRule, names};
use tollgate_payment::LedgerId;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the archive is missing, or a part of it: {name} is not there")]
    Missing { name: String },
    #[error("the archive cannot be written: {}", with_causes(source))]
    Unwritable { source: object_store::Error },
    #[error("the archive cannot be read: {}", with_causes(source))]
    Unreadable { source: object_store::Error },
    #[error("the archive is slow: no answer about {name} in {limit:?}")]
    Slow { name: String, limit: Duration },
    #[error("too many look-ups in the archive are under way")]
    Busy,
    #[error("the archive is damaged: {name}: {why}")]
    Damaged { name: String, why: String },
    #[error(
        "{name} has a payment at or below an earlier watermark, as after a start from a backup. The file is sound, so keep \
         it. If there was such a start, create the empty file {} in every store",
        names::went_back(*epoch)
    )]
    BelowWatermark { name: String, epoch: u32 },
    #[error("the archive is another ledger's: {name} belongs to {found}, not {expected}")]
    OtherLedger { name: String, found: LedgerId, expected: LedgerId },
    #[error("{name} is in archive format {version}, which this build cannot read")]
    OtherVersion { name: String, version: u32 },
    /// Two histories have diverged. The caller must drop nothing, and raise an alarm.
    #[error("the archive's {name} disagrees with this node's records")]
    Mismatch { name: String },
    #[error("this node does not share its archive with {node}: one does not see what the other wrote")]
    NotShared { node: String },
    #[error("this node cannot tell whether it shares its archive until {nodes} have looked")]
    Unconfirmed { nodes: String },
    #[error(
        "every store is a copy of the one that this node knew, and {nodes} have not moved to those copies"
    )]
    NotAllMoved { nodes: String },
    #[error(
        "no store is an original. Mount the originals, or, if the archive has moved here for good, run \
         `tollgate move-archive`"
    )]
    OnlyCopies,
    #[error(
        "this node does not share its archive with the witnesses, so one side has clones. Give every node and witness the \
         true stores"
    )]
    UnseenByWitnesses,
    #[error("the archive has moved from this store to {to}. Name those in its place")]
    MovedAway { to: String },
    #[error(
        "this node cannot read which stores it has used ({why}), and no other node vouches for this one. Make sure that it is \
         the true store, delete that file and restart the node"
    )]
    StoresForgotten { why: String },
    #[error("only a new store has {name}, so that store may be a fork and is not read")]
    OnlyInNewStore { name: String },
    #[error("other nodes have not confirmed that a store of the archive is the one that they use")]
    Untrusted,
    #[error("the split that began this shard's stream is not archived yet")]
    SplitPending,
    /// What the shard has dropped already is in no store. The caller must drop nothing more, and raise an alarm.
    #[error("the archive is an old copy, or has lost a file: no store has {what}")]
    Gap { what: String },
    #[error("this store cannot hold the archive: {0}")]
    Unsuitable(String),
    #[error("the archive refuses this: {0}")]
    Refused(#[from] BrokenRule),
}

impl Error {
    /// Whether the same call may succeed later without an operator's help.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Unwritable { .. }
                | Self::Unreadable { .. }
                | Self::Slow { .. }
                | Self::Busy
                | Self::Untrusted
                | Self::SplitPending
                | Self::Unconfirmed { .. }
        )
    }

    /// Whether it says nothing about the file that was asked for, as when the whole store is unmounted.
    pub fn is_outage(&self) -> bool {
        match self {
            Self::Missing { name } => name == names::MANIFEST,
            Self::MovedAway { .. } => true,
            error => error.is_transient(),
        }
    }

    pub(crate) fn damaged(name: &str, why: impl ToString) -> Self {
        Self::Damaged { name: name.into(), why: why.to_string() }
    }

    pub(crate) fn unwritable(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Self {
        Self::Unwritable { source: object_store::Error::Generic { store: "archive", source: why.into() } }
    }

    pub(crate) fn unreadable(why: std::io::Error) -> Self {
        Self::Unreadable { source: object_store::Error::Generic { store: "directory", source: why.into() } }
    }

    pub(crate) fn missing(name: &str) -> Self {
        Self::Missing { name: name.into() }
    }
}

/// The error, and those of its causes that it does not quote. The HTTP client's own message is only "builder error".
pub(crate) fn with_causes(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(error.source(), |cause| cause.source()).map(ToString::to_string);
    causes.fold(
        error.to_string(),
        |text, cause| if text.contains(&cause) { text } else { format!("{text}: {cause}") },
    )
}
