//! Whom a shard takes an asset's mints and redemptions from, and since when.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::{Asset, AssetInfo, Extended, Ledger, PaymentKind, PublicKey, Rotation};
use tollgate_topology::Timestamp;

/// A shard's knowledge of who may mint and redeem one asset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Tenure {
    /// That of the rotation.
    pub number: u32,
    pub asset: Asset,
    /// For both, `None` is the ledger's founding issuer.
    pub issuer: Option<PublicKey>,
    pub redeemer: Option<PublicKey>,
    /// `None` while the rotation is under way, when nobody may mint or redeem.
    pub since: Option<Timestamp>,
}

impl Default for Tenure {
    fn default() -> Self {
        Self { number: 0, asset: Asset::FOUNDING, issuer: None, redeemer: None, since: Some(Timestamp::ZERO) }
    }
}

impl Tenure {
    pub fn of(ledger: &Ledger, Rotation { appointment, since_us, .. }: &Rotation) -> Self {
        let AssetInfo { asset, issuer, redeemer, .. } = appointment.info();
        let [issuer, redeemer] = [issuer, redeemer].map(|it| (it != ledger.issuer).then_some(it));
        Self { number: appointment.number, asset, issuer, redeemer, since: since_us.map(Timestamp) }
    }

    pub(crate) fn signer(&self, kind: PaymentKind) -> Option<PublicKey> {
        if kind == PaymentKind::Redeem { self.redeemer } else { self.issuer }
    }
}

/// Format 26 has only the founding asset, whose issuer also redeems.
impl BorshSerialize for Tenure {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        let more = Some((self.asset, self.redeemer)).filter(|it| *it != (Asset::FOUNDING, self.issuer));
        (Extended(self.number, more), self.issuer, self.since).serialize(to)
    }
}

impl BorshDeserialize for Tenure {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (Extended(number, more), issuer, since) = BorshDeserialize::deserialize_reader(from)?;
        let (asset, redeemer) = more.unwrap_or((Asset::FOUNDING, issuer));
        Ok(Self { number, asset, issuer, redeemer, since })
    }
}
