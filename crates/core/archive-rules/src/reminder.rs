//! What a restore must know that no payment shows. Each fact is an empty file, whose name says all, so none can be damaged.

use tollgate_payment::Asset;

use crate::names::REMINDERS;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reminder {
    /// The hash of a token, or a key that signs tokens.
    Revoked([u8; 32]),
    /// An admin has ended the [doubts](crate::Doubts) about this asset with which the epoch opened.
    Confirmed { epoch: u32, asset: Asset },
    /// Ledger time lagged. A payment may have a timestamp up to any of these times, and have been accepted after it by the clocks.
    Lag { epoch: u32, from_us: u64, until_us: u64 },
}

impl Reminder {
    pub fn name(&self) -> String {
        match self {
            Self::Revoked(hash) => format!("{REMINDERS}/revoked-{}", hex::encode(hash)),
            Self::Confirmed { epoch, asset } => format!("{REMINDERS}/confirmed-{epoch:06}-{asset}"),
            Self::Lag { epoch, from_us, until_us } => {
                format!("{REMINDERS}/lag-{epoch:06}-{from_us}-{until_us}")
            }
        }
    }

    pub fn parse(name: &str) -> Option<Self> {
        Some(match Vec::from_iter(name.rsplit('/').next()?.split('-'))[..] {
            ["revoked", hash] => Self::Revoked(hex::FromHex::from_hex(hash).ok()?),
            ["confirmed", epoch, asset] => {
                Self::Confirmed { epoch: epoch.parse().ok()?, asset: asset.parse().ok()? }
            }
            ["lag", epoch, from, until] => Self::Lag {
                epoch: epoch.parse().ok()?,
                from_us: from.parse().ok()?,
                until_us: until.parse().ok()?,
            },
            _ => return None,
        })
    }
}
