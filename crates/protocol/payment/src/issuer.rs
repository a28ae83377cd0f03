//! Signing as the issuer, with keys that are all at hand.

use crate::{
    Appointment, FreezeOrder, Ledger, LedgerId, Payment, Policy, Proof, Proposal, PublicKey, Rotation,
    SecretKey, SignedOrder, Signer,
};

#[derive(Debug, Clone)]
pub struct Issuer {
    pub policy: Policy,
    pub keys: Vec<SecretKey>,
}

impl From<&SecretKey> for Issuer {
    fn from(key: &SecretKey) -> Self {
        Self {
            policy: Policy::of_key(key.public()).expect("no secret gives a weak key"),
            keys: vec![key.clone()],
        }
    }
}

impl Issuer {
    pub fn owner(&self) -> PublicKey {
        self.policy.owner()
    }

    /// A mint, a redemption or a seizure with these signatures. A redemption still needs its owners'.
    pub fn propose(&self, ledger: Ledger, payment: Payment) -> Proposal {
        let mut proposal =
            Proposal { issuer: self.owner(), ..Proposal::new(ledger, payment, vec![self.policy.clone()]) };
        self.keys.iter().for_each(|key| _ = proposal.sign(key));
        proposal
    }

    /// Signs an appointment, as the ledger's issuer or as a recovery owner.
    pub fn appoint(&self, ledger: &LedgerId, appointment: Appointment) -> Rotation {
        Rotation { appointment, proof: self.prove(ledger, &appointment.digest()).encode(), since_us: None }
    }

    /// Signs an order, as its asset's freeze authority.
    pub fn give(&self, ledger: &LedgerId, order: FreezeOrder) -> SignedOrder {
        SignedOrder { proof: self.prove(ledger, &order.digest()).encode(), order }
    }

    /// Signs a statement that is no payment.
    pub fn prove(&self, ledger: &LedgerId, digest: &[u8; 32]) -> Proof {
        let signatures =
            self.keys.iter().map(|key| (Signer::Ed25519(key.public()), key.sign(ledger, digest)));
        Proof::new(self.policy.clone(), &signatures.collect())
    }
}
