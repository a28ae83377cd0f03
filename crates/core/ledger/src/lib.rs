//! A shard: the coins of one range of IDs, the claims on them, and the payments that it has accepted.
//!
//! The [`ShardState`] is what the shard's Raft group replicates, and applying the log to it decides everything.
//! The proposer exists only on the leader: it screens requests so that hopeless ones never reach the log, parks
//! those that must wait, and notices abandoned claims. A [`Shard`] is the two together.
//!
//! This crate has no networking, Raft or clock of its own, and it checks no signatures.

mod bounds;
mod entry;
mod frozen;
mod offers;
mod proposer;
mod protocol;
mod requests;
mod sealer;
mod shard;
mod spool;
mod state;
mod step;
mod table;
mod tenure;
mod trace;
mod tuning;

pub use frozen::FrozenOwners;
pub use offers::{Granted, MAX_OFFERED_CLAIMS, NoOffer, Offers};
pub use proposer::{CoinQuota, OfferStats, ShardStats, StaleTicket, VoterClocks, write_time};
pub use protocol::{
    FreezeProgress, FreezeStep, Grant, Obstacle, Op, Read, Requester, ShardReply, ShardRequest, Tally,
    Ticket, Waiting, Write,
};
pub use requests::{RequestCopier, RequestView, RequestViews, RequestWriter, Requests};
pub use sealer::{SealPart, SealTuning};
pub use shard::{OldClaim, Shard};
pub use spool::{
    Divergence, Spool, SpoolCut, SpoolFront, SpoolLimits, SpoolPlace, SpoolSlice, SpoolStart, SpoolStats,
    Upload, UploadOutcome, UploadTuning,
};
pub use state::{OpeningState, OpeningTotals, ShardAudit, ShardState};
pub use tenure::Tenure;
pub use tollgate_coins::{TagKey, prefetch};
pub use trace::{TracedCall, TracedSync};
pub use tuning::LedgerTuning;
