//! Which issuer a shard takes mints from, and since when.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::{Ledger, PublicKey, Rotation};
use tollgate_topology::Timestamp;

/// A shard's knowledge of who may mint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tenure {
    /// That of the rotation.
    pub number: u32,
    /// `None` is the founding issuer.
    pub issuer: Option<PublicKey>,
    /// `None` while the rotation is under way, when nobody may mint.
    pub since: Option<Timestamp>,
}

impl Default for Tenure {
    fn default() -> Self {
        Self { number: 0, issuer: None, since: Some(Timestamp::ZERO) }
    }
}

impl Tenure {
    pub fn of(ledger: &Ledger, Rotation { appointment, since_us, .. }: &Rotation) -> Self {
        let issuer = Some(appointment.issuer).filter(|issuer| *issuer != ledger.issuer);
        Self { number: appointment.number, issuer, since: since_us.map(Timestamp) }
    }
}
