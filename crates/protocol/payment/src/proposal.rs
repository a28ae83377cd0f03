//! A payment that is gathering signatures, perhaps on several machines.

use std::collections::BTreeMap;

use crate::proof::encode_all;
use crate::{
    InvalidPayment, Ledger, Payment, Policy, Proof, PublicKey, SecretKey, SignError, Signature,
    SignedPayment, Signer, Terms,
};

#[derive(Debug, Clone)]
pub struct Proposal {
    pub ledger: Ledger,
    pub payment: Payment,
    /// Who signs a mint, a redemption or a seizure. It begins as the ledger's founding issuer.
    pub issuer: PublicKey,
    /// A signer that is the owner of none of these is taken for an Ed25519 key.
    pub policies: Vec<Policy>,
    pub signatures: BTreeMap<Signer, Signature>,
}

impl Proposal {
    pub fn new(ledger: Ledger, payment: Payment, policies: Vec<Policy>) -> Self {
        Self { ledger, payment, issuer: ledger.issuer, policies, signatures: BTreeMap::new() }
    }

    /// The bytes that each signer signs.
    pub fn message(&self) -> Vec<u8> {
        self.ledger.id.signed_message(&self.payment.digest())
    }

    pub fn sign(&mut self, key: &SecretKey) -> &mut Self {
        let signature = key.sign(&self.ledger.id, &self.payment.digest());
        self.signatures.insert(Signer::Ed25519(key.public()), signature);
        self
    }

    /// The submission, if the signatures are enough. It has bare signatures if it can.
    pub fn finish(&self) -> Result<SignedPayment, SignError> {
        let Self { ledger, payment, .. } = self;
        let prove = |owner| match self.policies.iter().find(|policy| policy.owner() == owner) {
            Some(policy) => Ok(Proof::new(policy.clone(), &self.signatures)),
            None if self.signatures.contains_key(&Signer::Ed25519(owner)) => {
                Ok(Proof::new(Policy::of_key(owner).map_err(InvalidPayment::from)?, &self.signatures))
            }
            None => Err(SignError::MissingKey(owner)),
        };
        let signers = Vec::from_iter(payment.signers(&Ledger { issuer: self.issuer, ..*ledger }));
        let issuer = Some(self.issuer).filter(|it| payment.needs_issuer() && *it != ledger.issuer);
        let bare = signers.iter().map(|owner| self.signatures.get(&Signer::Ed25519(*owner)).copied());
        if let (None, Some(signatures)) = (issuer, bare.collect::<Option<Vec<_>>>()) {
            return Ok(payment.with_signatures(&signatures)?);
        }
        let proofs = signers.into_iter().map(prove).collect::<Result<Vec<_>, _>>()?;
        let not_before = proofs.iter().filter_map(|it| it.met_from(payment.expiry())).max().unwrap_or(0);
        let proofs = encode_all(Terms { not_before, issuer }, &proofs);
        Ok(SignedPayment::decode([payment.body(), &proofs].concat().into())?)
    }
}
