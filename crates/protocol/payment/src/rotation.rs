//! Replacing the issuer. Each rotation is signed by the recovery owner that the last one named, so whoever knows the founding
//! issuer can check them all.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Ledger, LedgerId, Proof, PublicKey};

/// No payment's body begins like this, so no signature serves for both.
const DOMAIN: &[u8] = b"tollgate/rotation/v1";

/// Who may mint, and who may replace them. Each is a key or a policy's hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Appointment {
    /// The founding one is number 0.
    pub number: u32,
    pub issuer: PublicKey,
    pub recovery: PublicKey,
}

impl Appointment {
    pub fn founding(ledger: &Ledger) -> Self {
        Self { number: 0, issuer: ledger.issuer, recovery: ledger.issuer }
    }

    /// The latest, whether or not it has taken effect.
    pub fn latest(ledger: &Ledger, rotations: &[Rotation]) -> Self {
        rotations.last().map_or(Self::founding(ledger), |last| last.appointment)
    }

    /// The one under which a payment with this timestamp was accepted.
    pub fn at(ledger: &Ledger, rotations: &[Rotation], timestamp_us: u64) -> Self {
        let has_begun = |it: &&Rotation| it.since_us.is_some_and(|since| since < timestamp_us);
        rotations.iter().rfind(has_begun).map_or(Self::founding(ledger), |it| it.appointment)
    }

    /// It is signed as a payment's digest is.
    pub fn digest(&self) -> [u8; 32] {
        Sha256::digest([DOMAIN, &self.number.to_be_bytes(), &self.issuer.0, &self.recovery.0].concat()).into()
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
    /// Whether it is the next after `last`, and signed by that one's recovery owner.
    pub fn follows(&self, ledger: &LedgerId, last: &Appointment) -> bool {
        let (Appointment { number, issuer, recovery }, mut rest) = (self.appointment, &self.proof[..]);
        last.number.checked_add(1) == Some(number)
            && !issuer.is_weak()
            && !recovery.is_weak()
            && Proof::read(&mut rest).is_ok_and(|proof| {
                rest.is_empty() && proof.authorizes(last.recovery, ledger, &self.appointment.digest())
            })
    }
}
