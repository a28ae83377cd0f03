//! Registering assets, and replacing their issuers. Both are *rotations*, which a ledger numbers in one sequence.
//!
//! An asset's first rotation registers it, and is signed by the founding asset's issuer. Each later one is signed by the recovery
//! owner that the asset's last one named. So whoever knows the founding issuer can check them all.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use thiserror::Error;

use crate::{Asset, AssetInfo, Extended, Ledger, PaymentKind, Proof, PublicKey};

/// No payment's body begins like these, so no signature serves for both.
const DOMAIN: &[u8] = b"tollgate/rotation/v1";
const CHARTER_DOMAIN: &[u8] = b"tollgate/rotation/v2";
/// With more, no coin could hold two major units.
pub const MAX_DECIMALS: u8 = 18;

/// Who may mint an asset, and who may replace them. Each is a key or a policy's hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appointment {
    /// The founding one is number 0.
    pub number: u32,
    pub issuer: PublicKey,
    pub recovery: PublicKey,
    /// Without one, this is for the founding asset, and the issuer also redeems. Since format 27.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub charter: Option<Charter>,
}

/// Which asset an appointment is for, and who else acts for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    pub asset: Asset,
    /// It never changes.
    pub decimals: u8,
    pub redeemer: PublicKey,
    /// Who freezes and thaws owners. Whether there is one never changes.
    #[serde(default)]
    pub authority: Option<PublicKey>,
    /// Whether that authority may spend a frozen owner's coins. It never changes.
    #[serde(default)]
    pub may_seize: bool,
}

impl Charter {
    pub fn new(asset: Asset, decimals: u8, redeemer: PublicKey) -> Self {
        Self { asset, decimals, redeemer, authority: None, may_seize: false }
    }
}

/// Why a rotation cannot follow the earlier ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Error)]
pub enum InvalidRotation {
    #[error("it is not the next rotation")]
    Number,
    #[error("it names a weak key, for which anybody can sign")]
    WeakKey,
    #[error("an asset has at most {MAX_DECIMALS} decimals, and keeps those that it was registered with")]
    Decimals,
    #[error(
        "whether an asset has a freeze authority, and whether that may seize, is fixed when the asset begins. Only an authority can seize"
    )]
    Authority,
    #[error(
        "it is not signed for this ledger by the recovery owner, or for a new asset by the ledger's issuer"
    )]
    Signature,
}

impl Appointment {
    /// One for the founding asset, whose issuer also redeems.
    pub fn new(number: u32, issuer: PublicKey, recovery: PublicKey) -> Self {
        Self { number, issuer, recovery, charter: None }
    }

    pub fn founding(ledger: &Ledger) -> Self {
        Self::new(0, ledger.issuer, ledger.issuer)
    }

    /// The founding asset's latest, whether or not it has taken effect.
    pub fn latest(ledger: &Ledger, rotations: &[Rotation]) -> Self {
        Self::latest_of(Asset::FOUNDING, ledger, rotations).expect("every ledger has the founding asset")
    }

    /// An asset's latest, if it is registered.
    pub fn latest_of<'a>(
        asset: Asset,
        ledger: &Ledger,
        rotations: impl IntoIterator<Item = &'a Rotation, IntoIter: DoubleEndedIterator>,
    ) -> Option<Self> {
        let last = rotations.into_iter().map(|it| it.appointment).rfind(|it| it.asset() == asset);
        last.or(asset.is_founding().then(|| Self::founding(ledger)))
    }

    /// The one under which a payment of this asset, with this timestamp, was accepted.
    pub fn at(asset: Asset, ledger: &Ledger, rotations: &[Rotation], timestamp_us: u64) -> Option<Self> {
        let has_begun = |it: &&Rotation| it.since_us.is_some_and(|since| since < timestamp_us);
        Self::latest_of(asset, ledger, rotations.iter().filter(has_begun))
    }

    /// The latest of each asset, in the order of their codes. So the founding asset's is first.
    pub fn of_each_asset<'a>(
        ledger: &Ledger,
        rotations: impl IntoIterator<Item = &'a Rotation>,
    ) -> Vec<Self> {
        let mut latest = BTreeMap::from([(Asset::FOUNDING, Self::founding(ledger))]);
        latest.extend(rotations.into_iter().map(|it| (it.appointment.asset(), it.appointment)));
        latest.into_values().collect()
    }

    pub fn asset(&self) -> Asset {
        self.info().asset
    }

    pub fn info(&self) -> AssetInfo {
        let issuer = self.issuer;
        let of = |Charter { asset, decimals, redeemer, authority, may_seize }| AssetInfo {
            asset,
            decimals,
            issuer,
            redeemer,
            authority,
            may_seize,
        };
        self.charter.map_or(AssetInfo::founding(issuer), of)
    }

    /// Who must sign it, if it can follow these rotations at all.
    pub fn signer(&self, ledger: &Ledger, earlier: &[Rotation]) -> Result<PublicKey, InvalidRotation> {
        self.signer_if(false, ledger, earlier)
    }

    /// The founding asset can get an authority only from a rotation that `is_as_old_as_the_ledger`.
    fn signer_if(
        &self,
        is_as_old_as_the_ledger: bool,
        ledger: &Ledger,
        earlier: &[Rotation],
    ) -> Result<PublicKey, InvalidRotation> {
        let AssetInfo { asset, decimals, issuer, redeemer, authority, may_seize } = self.info();
        let last = Self::latest_of(asset, ledger, earlier);
        let powers = |it: Self| (it.info().authority.is_some(), it.info().may_seize);
        let has_other_powers = !is_as_old_as_the_ledger && last.is_some_and(|it| powers(it) != powers(*self));
        let has_other_decimals = last.is_some_and(|it| it.info().decimals != decimals);
        match () {
            () if self.number as usize != earlier.len() + 1 => Err(InvalidRotation::Number),
            () if [issuer, redeemer, self.recovery].iter().chain(&authority).any(PublicKey::is_weak) => {
                Err(InvalidRotation::WeakKey)
            }
            () if decimals > MAX_DECIMALS || has_other_decimals => Err(InvalidRotation::Decimals),
            () if has_other_powers || (may_seize && authority.is_none()) => Err(InvalidRotation::Authority),
            () => Ok(last.map_or_else(|| Self::latest(ledger, earlier).issuer, |it| it.recovery)),
        }
    }

    /// It is signed as a payment's digest is.
    pub fn digest(&self) -> [u8; 32] {
        let domain = if self.charter.is_some() { CHARTER_DOMAIN } else { DOMAIN };
        let mut bytes = [domain, &self.number.to_be_bytes(), &self.issuer.0, &self.recovery.0].concat();
        if let Some(Charter { asset, decimals, redeemer, authority, may_seize }) = self.charter {
            let authority = authority.map_or([0; 32], |it| it.0);
            bytes.extend(
                [&asset.to_bytes()[..], &[decimals], &redeemer.0, &authority, &[may_seize.into()]].concat(),
            );
        }
        Sha256::digest(bytes).into()
    }
}

impl AssetInfo {
    /// Who signs a payment of this kind last. A transfer needs nobody, and most assets let nobody seize.
    pub fn signer(&self, kind: PaymentKind) -> Option<PublicKey> {
        match kind {
            PaymentKind::Transfer => None,
            PaymentKind::Mint => Some(self.issuer),
            PaymentKind::Redeem => Some(self.redeemer),
            PaymentKind::Seize => self.authority.filter(|_| self.may_seize),
        }
    }
}

impl BorshSerialize for Appointment {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(Extended(self.number, self.charter), self.issuer, self.recovery), to)
    }
}

impl BorshDeserialize for Appointment {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (Extended(number, charter), issuer, recovery) = BorshDeserialize::deserialize_reader(from)?;
        Ok(Self { number, issuer, recovery, charter })
    }
}

/// A signed appointment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Rotation {
    pub appointment: Appointment,
    /// An encoded [`Proof`].
    #[serde(with = "hex")]
    pub proof: Vec<u8>,
    /// The old issuer's payments have timestamps up to this one, and the new issuer's have later ones. The cluster sets it once every
    /// shard has stopped the old issuer.
    pub since_us: Option<u64>,
}

impl Rotation {
    /// Checks that it is the next after all the `earlier` ones, and is rightly signed.
    pub fn check(&self, ledger: &Ledger, earlier: &[Self]) -> Result<(), InvalidRotation> {
        let is_as_old_as_the_ledger = earlier.is_empty() && self.since_us == Some(0);
        let (signer, mut rest) =
            (self.appointment.signer_if(is_as_old_as_the_ledger, ledger, earlier)?, &self.proof[..]);
        match Proof::read(&mut rest) {
            Ok(proof)
                if rest.is_empty() && proof.authorizes(signer, &ledger.id, &self.appointment.digest()) =>
            {
                Ok(())
            }
            _ => Err(InvalidRotation::Signature),
        }
    }
}
