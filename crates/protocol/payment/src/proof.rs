//! Proofs, which follow a body in place of bare signatures if a signer is a policy, or an issuer other than the founding one.
//!
//! They begin with the payment's [`Terms`], which are all that a shard must know of them. Decoding checks that the terms
//! follow from the proofs, and the payment's home checks that they hold.

use std::collections::BTreeMap;

use ring::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};

use crate::payment::SIGNATURE_BYTES;
use crate::policy::take;
use crate::{Expiry, InvalidPayment, LedgerId, Payment, Policy, PublicKey, Signature, Signer};

/// For all the proofs of one payment. It allows about 125 P-256 signatures, which cost less to check than the bare ones of the
/// widest payment.
pub const MAX_PROOF_BYTES: usize = 16 << 10;
/// Making an Ed25519 signature that begins like this would take 2^128 tries.
pub(crate) const MARKER: &[u8; 16] = b"tollgate/proof/1";

/// What must hold at a payment's home for its proofs to count.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Terms {
    /// The ledger's time has reached this second.
    pub not_before: u32,
    /// Who has signed a mint as its asset's issuer, a redemption as its redeemer, or a seizure as its freeze authority, unless that is the founding issuer.
    pub issuer: Option<PublicKey>,
}

impl<B: std::ops::Deref<Target = [u8]>> Payment<B> {
    #[inline]
    pub fn terms(&self) -> Terms {
        read_terms(&mut &self.submission()[self.body().len()..]).unwrap_or_default()
    }
}

#[inline]
fn read_terms(bytes: &mut &[u8]) -> Option<Terms> {
    *bytes = bytes.strip_prefix(MARKER)?;
    let (not_before, issuer) = (u32::from_be_bytes(take(bytes)?), take(bytes)?);
    Some(Terms { not_before, issuer: (issuer != [0; 32]).then_some(PublicKey(issuer)) })
}

/// A policy, with signatures for some of its keys. They have not been verified.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Proof {
    policy: Policy,
    signatures: Vec<(Signer, Signature)>,
}

impl Proof {
    /// Takes those of `signatures` whose keys are in the policy.
    pub fn new(policy: Policy, signatures: &BTreeMap<Signer, Signature>) -> Self {
        let given = policy.signers().iter().filter_map(|signer| Some((*signer, *signatures.get(signer)?)));
        Self { signatures: given.collect(), policy }
    }

    /// Takes a proof from the front of `bytes`.
    pub fn read(bytes: &mut &[u8]) -> Result<Self, InvalidPayment> {
        let policy = Policy::read(bytes)?;
        let mask = u32::from(u16::from_be_bytes(take(bytes).ok_or(InvalidPayment::MalformedProofs)?));
        let signers = policy.signers().iter().enumerate().filter(|(bit, _)| mask >> bit & 1 == 1);
        let signatures: Option<_> = signers.map(|(_, signer)| Some((*signer, take(bytes)?))).collect();
        let signatures = signatures.filter(|_| mask >> policy.signers().len() == 0);
        Ok(Self { signatures: signatures.ok_or(InvalidPayment::MalformedProofs)?, policy })
    }

    pub fn encode(&self) -> Vec<u8> {
        let bits = self.policy.signers().iter().enumerate();
        let mask: u16 = bits.map(|(bit, signer)| u16::from(self.has(signer)) << bit).sum();
        let signatures = self.signatures.iter().flat_map(|(_, signature)| *signature);
        self.policy.encode().into_iter().chain(mask.to_be_bytes()).chain(signatures).collect()
    }

    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    pub fn signatures(&self) -> &[(Signer, Signature)] {
        &self.signatures
    }

    pub fn met_from(&self, expiry: Expiry) -> Option<u32> {
        self.policy.met_from(expiry, |signer| self.has(signer))
    }

    /// Whether it shows that `owner` has signed a statement that is no payment. Such a statement has no expiry and no home, so the
    /// policy must be met without its times.
    pub fn authorizes(&self, owner: PublicKey, ledger: &LedgerId, digest: &[u8; 32]) -> bool {
        self.policy.owner() == owner
            && self.met_from(Expiry::MAX) == Some(0)
            && self.signatures.iter().all(|(signer, signature)| signer.has_signed(ledger, digest, signature))
    }

    fn has(&self, signer: &Signer) -> bool {
        self.signatures.iter().any(|(signed, _)| signed == signer)
    }
}

impl Signer {
    /// Checks one signature by itself. For P-256 that is ECDSA with SHA-256, and the signature is r and s.
    pub fn has_signed(&self, ledger: &LedgerId, digest: &[u8; 32], signature: &Signature) -> bool {
        let message = ledger.signed_message(digest);
        match self {
            Self::Ed25519(key) => ed25519_zebra::VerificationKey::try_from(key.0)
                .is_ok_and(|key| key.verify(&signature.into(), &message).is_ok()),
            Self::P256(point) => {
                UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, [&[4], &point[..]].concat())
                    .verify(&message, signature)
                    .is_ok()
            }
        }
    }
}

/// What follows the body. It is padded to whole signatures, so that whatever stores payments need not know of proofs.
pub(crate) fn encode_all(terms: Terms, proofs: &[Proof]) -> Vec<u8> {
    let issuer = terms.issuer.map_or([0; 32], |issuer| issuer.0);
    let mut bytes = [&MARKER[..], &terms.not_before.to_be_bytes(), &issuer].concat();
    bytes.extend(proofs.iter().flat_map(Proof::encode));
    bytes.resize(bytes.len().next_multiple_of(SIGNATURE_BYTES), 0);
    bytes
}

/// One proof for the owner of each of the `first_inputs`, and then the issuer's. It checks all but the signatures themselves, and
/// who the founding issuer is.
pub(crate) fn decode_all(payment: &Payment, first_inputs: &[u16]) -> Result<Box<[Proof]>, InvalidPayment> {
    let mut bytes = &payment.submission()[payment.body().len()..];
    if bytes.len() > MAX_PROOF_BYTES {
        return Err(InvalidPayment::ProofsTooLong);
    }
    let is_whole = bytes.len().is_multiple_of(SIGNATURE_BYTES);
    let stated = read_terms(&mut bytes).filter(|_| is_whole).ok_or(InvalidPayment::MalformedProofs)?;
    let (mut proofs, mut terms) = (Vec::new(), Terms::default());
    for input in first_inputs.iter().copied().map(Some).chain(payment.needs_issuer().then_some(None)) {
        let proof = Proof::read(&mut bytes)?;
        match (input, proof.policy.owner()) {
            (Some(input), owner) if owner != payment.input(input).owner => {
                return Err(InvalidPayment::OtherPolicy(input));
            }
            (Some(_), _) => {}
            (None, owner) => terms.issuer = stated.issuer.and(Some(owner)),
        }
        let from = proof.met_from(payment.expiry()).ok_or(InvalidPayment::PolicyUnmet(input))?;
        terms.not_before = terms.not_before.max(from);
        proofs.push(proof);
    }
    let is_padding = bytes.len() < SIGNATURE_BYTES && bytes.iter().all(|&byte| byte == 0);
    if is_padding && terms == stated { Ok(proofs.into()) } else { Err(InvalidPayment::MalformedProofs) }
}
