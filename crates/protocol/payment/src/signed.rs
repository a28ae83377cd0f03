//! A payment with its signatures: the bytes that a client submits.

use bytes::Bytes;
use smallvec::SmallVec;
use thiserror::Error;

use crate::payment::{HEADER_BYTES, INPUT_BYTES, OUTPUT_BYTES, SIGNATURE_BYTES, tail_bytes};
use crate::proof::{self, MARKER};
use crate::{
    Condition, InvalidPayment, Ledger, MAX_INPUTS, MAX_OUTPUTS, MAX_REFERENCE_BYTES, Payment, PaymentId,
    Policy, Proof, PublicKey, RejectReason, Rejection, SecretKey, Signature, Signer,
};

/// The size of the largest valid submission.
pub const MAX_SIGNED_BYTES: usize = HEADER_BYTES
    + MAX_INPUTS * (INPUT_BYTES + SIGNATURE_BYTES)
    + MAX_OUTPUTS * OUTPUT_BYTES
    + MAX_REFERENCE_BYTES
    + tail_bytes(crate::MAX_VERSION, MAX_INPUTS + MAX_OUTPUTS)
    + SIGNATURE_BYTES;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Error)]
pub enum SignError {
    #[error("no secret key was given for {0}")]
    MissingKey(PublicKey),
    #[error(transparent)]
    Invalid(#[from] InvalidPayment),
}

/// A payment that obeys the rules, pays no weak key, and has the signatures that it needs, which have not been
/// verified yet.
#[derive(Debug, Clone, Eq)]
pub struct SignedPayment {
    payment: Payment,
    digest: [u8; 32],
    first_inputs_of_owners: SmallVec<[u16; 8]>,
    proofs: Box<[Proof]>,
}

impl PartialEq for SignedPayment {
    fn eq(&self, other: &Self) -> bool {
        self.bytes() == other.bytes()
    }
}

impl AsRef<Payment> for SignedPayment {
    fn as_ref(&self) -> &Payment {
        &self.payment
    }
}

impl SignedPayment {
    pub fn decode(bytes: Bytes) -> Result<Self, InvalidPayment> {
        let (payment, digest) = Payment::read(&bytes)?;
        if let Some(index) = payment.outputs().position(|output| output.owner.is_weak()) {
            return Err(InvalidPayment::WeakOwner(index as u16));
        }
        let first_inputs_of_owners = payment.first_inputs_of_owners();
        if bytes[payment.body().len()..].starts_with(MARKER) {
            let proofs = proof::decode_all(&payment, &first_inputs_of_owners)?;
            return Ok(Self { payment, digest, first_inputs_of_owners, proofs });
        }
        let expected = first_inputs_of_owners.len() + usize::from(payment.needs_issuer());
        if bytes.len() != payment.body().len() + expected * SIGNATURE_BYTES {
            return Err(InvalidPayment::SignatureCount { expected });
        }
        Ok(Self { payment, digest, first_inputs_of_owners, proofs: Box::default() })
    }

    pub fn id(&self) -> PaymentId {
        self.payment.id()
    }

    pub fn payment(&self) -> &Payment {
        &self.payment
    }

    pub fn into_payment(self) -> Payment {
        self.payment
    }

    /// The submission: the payment's body, then its signatures.
    pub fn bytes(&self) -> &Bytes {
        self.payment.submission()
    }

    /// One for each signer, or none if it has bare signatures.
    pub fn proofs(&self) -> &[Proof] {
        &self.proofs
    }

    /// The owner of all its inputs, if that is one plain key. A refund may go there. Others may be able to spend a policy's
    /// coins, as a shop can a hold's. A seizure has no payer.
    pub fn sole_payer(&self) -> Option<PublicKey> {
        let payer = self.payment.input(*self.first_inputs_of_owners.first()?).owner;
        let is_key = |policy: &Policy| matches!(policy.condition(), Condition::Signed(Signer::Ed25519(_)));
        let is_policy = self.proofs.iter().map(Proof::policy).any(|it| it.owner() == payer && !is_key(it));
        (!is_policy && self.payment.inputs().all(|it| it.owner == payer)).then_some(payer)
    }

    /// Checks the proofs' issuer and their P-256 signatures. The Ed25519 ones go to `defer`, so that they can join a batch.
    pub(crate) fn check_proofs<'a>(
        &'a self,
        ledger: &Ledger,
        mut defer: impl FnMut(PublicKey, Option<u16>, &'a Signature),
    ) -> Result<(), Rejection> {
        for (n, proof) in self.proofs.iter().enumerate() {
            let input = self.first_inputs_of_owners.get(n).copied();
            let forged = Err(Rejection { reason: RejectReason::BadSignature, input });
            if input.is_none()
                && (proof.policy().owner() == ledger.issuer) != self.payment.terms().issuer.is_none()
            {
                return forged;
            }
            for (signer, signature) in proof.signatures() {
                match signer {
                    Signer::Ed25519(key) => defer(*key, input, signature),
                    Signer::P256(_) if signer.has_signed(&ledger.id, &self.digest, signature) => {}
                    Signer::P256(_) => return forged,
                }
            }
        }
        Ok(())
    }

    /// If it has [proofs](Self::proofs), these are only pieces of their encoding.
    pub fn signatures(&self) -> &[Signature] {
        self.bytes()[self.payment.body().len()..].as_chunks().0
    }

    pub(crate) fn digest(&self) -> &[u8; 32] {
        &self.digest
    }

    /// Who made signature number `n`, with that owner's first input; the issuer has none.
    pub(crate) fn signer(&self, n: usize, ledger: &Ledger) -> (PublicKey, Option<u16>) {
        match self.first_inputs_of_owners.get(n) {
            Some(&position) => (self.payment.input(position).owner, Some(position)),
            None => (ledger.issuer, None),
        }
    }
}

impl Payment {
    /// Who must sign, in order: each distinct owner as it first appears, then the issuer if it is needed.
    pub fn signers(&self, ledger: &Ledger) -> impl Iterator<Item = PublicKey> {
        let owners = self.first_inputs_of_owners().into_iter().map(|position| self.input(position).owner);
        owners.chain(self.needs_issuer().then_some(ledger.issuer))
    }

    /// Signs with those of `keys` that are needed.
    pub fn sign(&self, ledger: &Ledger, keys: &[&SecretKey]) -> Result<SignedPayment, SignError> {
        let digest = self.digest();
        let sign = |signer| match keys.iter().find(|key| key.public() == signer) {
            Some(key) => Ok(key.sign(&ledger.id, &digest)),
            None => Err(SignError::MissingKey(signer)),
        };
        let signatures = self.signers(ledger).map(sign).collect::<Result<Vec<_>, _>>()?;
        Ok(self.with_signatures(&signatures)?)
    }

    /// Attaches signatures that were made elsewhere, in the order of [`Payment::signers`].
    pub fn with_signatures(&self, signatures: &[Signature]) -> Result<SignedPayment, InvalidPayment> {
        SignedPayment::decode([self.body(), signatures.as_flattened()].concat().into())
    }
}
