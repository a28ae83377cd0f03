//! Why the unspent coins could not be computed.

use tollgate_payment::{CoinId, PaymentId};

use crate::{Gap, Tally};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Archive(#[from] tollgate_archive::Error),
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error("stream {shard:08x} of epoch {epoch} is complete only up to {}", show_time(*watermark))]
    Incomplete { epoch: u32, shard: u32, watermark: u64 },
    #[error("the archive has a gap: no store has {0}, although later files exist")]
    Gap(Gap),
    /// A file of an export. Whoever needed it starts again from an earlier manifest.
    #[error("no store has a sound copy of {name}")]
    Lost { name: String },
    #[error("epoch {0} was not begun with a cut by time")]
    CutBySerials(u32),
    #[error(
        "the earlier audit's record is of another ledger or issuer, or of payments that the archive no longer has. \
         If a restore has dropped those, delete the record"
    )]
    OtherHistory,
    #[error("cannot make a scratch folder: {0}")]
    Scratch(std::io::Error),
}

/// Something in the archive that no sound ledger has.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("coin {0} is spent twice")]
    SpentTwice(CoinId),
    #[error("coin {0} is made twice, so its payment was accepted twice")]
    MadeTwice(CoinId),
    #[error("coin {0} is spent, but was never made or was spent before")]
    NoCoin(CoinId),
    #[error("coin {0} is spent with another owner, amount or asset than it was made with")]
    Misstated(CoinId),
    #[error("payment {id} is not valid: {why}")]
    Invalid { id: PaymentId, why: String },
    #[error("payment {0} has a wrong signature")]
    Forged(PaymentId),
    #[error("payment {0} is signed by an issuer who could not mint or redeem its asset at that time")]
    NotIssuer(PaymentId),
    #[error("payment {0} was accepted before the time that its policy names")]
    TooEarly(PaymentId),
    #[error(
        "rotation {0} is not signed by the recovery owner, or the issuer that was given is not the founding one"
    )]
    ForgedRotation(u32),
    #[error("order {0} is not signed by its asset's freeze authority, or is out of turn")]
    ForgedOrder(u32),
    #[error("payment {0} spends the coin of an owner that was frozen then")]
    Frozen(PaymentId),
    #[error("payment {0} seizes the coin of an owner that was not frozen then")]
    NotFrozen(PaymentId),
    #[error("the issuer in ledger.json or --issuer is not the founding one: it did not sign the mint {0}")]
    NotFounder(PaymentId),
    #[error("the unspent coins are {}, but the payments add up to {}", .0[0], .0[1])]
    Unbalanced(Box<[Tally; 2]>),
    #[error("the latest export and its changes do not have the coins that the payments leave")]
    WrongExport,
    #[error("{read} payments after {} were read, but their streams' serials count {by_serials}", show_time(*after))]
    Miscounted { after: u64, read: u64, by_serials: u64 },
    #[error(
        "the restore that began epoch {epoch} forgot {count} accepted payments. Their statuses are wrong, and a mint among \
         them can be accepted again. Restore the cluster with this build"
    )]
    ForgottenIds { epoch: u32, count: u64 },
    #[error(
        "a sealed file of the IDs that expire from {} on has other payments than the streams, so their statuses are wrong. \
         Restore the cluster with this build",
        show_time(u64::from(*.0) * 1_000_000)
    )]
    WrongSeal(u32),
    #[error(
        "payment {id} was accepted twice, after a restore had forgotten it. Give up the second time, and all that followed, \
         with --by-timestamp --until {}",
        show_time(*until)
    )]
    AcceptedTwice { id: PaymentId, until: u64 },
}

/// A timestamp as text, for people.
pub fn show_time(unix_micros: u64) -> String {
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_micros(unix_micros);
    humantime::format_rfc3339_micros(time).to_string()
}
