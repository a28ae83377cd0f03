//! Whom a shard takes an asset's mints, redemptions and seizures from, and since when.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::{Asset, AssetInfo, Extended, Ledger, PaymentKind, PublicKey, Rotation};
use tollgate_topology::Timestamp;

/// A shard's knowledge of who may mint, redeem and seize one asset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Tenure {
    /// That of the rotation.
    pub number: u32,
    pub asset: Asset,
    /// For both, `None` is the ledger's founding issuer.
    pub issuer: Option<PublicKey>,
    pub redeemer: Option<PublicKey>,
    /// The freeze authority in the same form, if it may seize.
    pub seizer: Option<Option<PublicKey>>,
    /// `None` while the rotation is under way, when nobody may do any of those.
    pub since: Option<Timestamp>,
}

impl Default for Tenure {
    fn default() -> Self {
        Self {
            number: 0,
            asset: Asset::FOUNDING,
            issuer: None,
            redeemer: None,
            seizer: None,
            since: Some(Timestamp::ZERO),
        }
    }
}

impl Tenure {
    pub fn of(ledger: &Ledger, Rotation { appointment, since_us, .. }: &Rotation) -> Self {
        let info @ AssetInfo { asset, .. } = appointment.info();
        let named = |it| (it != ledger.issuer).then_some(it);
        let (issuer, redeemer, seizer) =
            (named(info.issuer), named(info.redeemer), info.signer(PaymentKind::Seize).map(named));
        Self { number: appointment.number, asset, issuer, redeemer, seizer, since: since_us.map(Timestamp) }
    }

    /// `None` if nobody may sign such a payment.
    pub(crate) fn signer(&self, kind: PaymentKind) -> Option<Option<PublicKey>> {
        match kind {
            PaymentKind::Transfer => None,
            PaymentKind::Mint => Some(self.issuer),
            PaymentKind::Redeem => Some(self.redeemer),
            PaymentKind::Seize => self.seizer,
        }
    }
}

/// Format 26 has only the founding asset, whose issuer also redeems.
impl BorshSerialize for Tenure {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        let more = Some((self.asset, self.redeemer, self.seizer))
            .filter(|it| *it != (Asset::FOUNDING, self.issuer, None));
        (Extended(self.number, more), self.issuer, self.since).serialize(to)
    }
}

impl BorshDeserialize for Tenure {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (Extended(number, more), issuer, since) = BorshDeserialize::deserialize_reader(from)?;
        let (asset, redeemer, seizer) = more.unwrap_or((Asset::FOUNDING, issuer, None));
        Ok(Self { number, asset, issuer, redeemer, seizer, since })
    }
}
