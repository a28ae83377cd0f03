//! Checking many signatures at once.
//!
//! Validity is ZIP-215, under which a batch passes exactly when each of its signatures does. So a
//! failed batch can be bisected until the forgeries are isolated, and they cause no other payment to fail.

use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as wide;
use commonware_parallel::Sequential;
use rand::{SeedableRng, rngs::StdRng};

use crate::{Ledger, PublicKey, RejectReason, Rejection, Signature, SignedPayment};

/// Below this many signatures, checking each alone is as cheap as another batch.
const SMALLEST_BATCH: usize = 4;
/// The vector code works on this many signatures at once, and fewer cost the same.
const VECTOR_SIGNATURES: usize = 8;

/// The library that does the arithmetic. Both accept exactly the same signatures.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Backend {
    /// `commonware`, which is several times faster with AVX-512 IFMA and slower without.
    Ifma,
    /// `ed25519-zebra`, which uses AVX2 if it can.
    Fallback,
}

impl Backend {
    /// The faster one on this processor.
    pub fn fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512ifma") {
            return Self::Ifma;
        }
        Self::Fallback
    }

    /// Batches have from this many signatures to twice as many. Larger ones save little more, and lose it again once one signature in a
    /// thousand is forged. With IFMA each signature also takes 10 kB of tables, which must stay in the core's own cache.
    fn best_batch(self) -> usize {
        match self {
            Self::Ifma => 32,
            Self::Fallback => 24,
        }
    }
}

pub struct Verifier {
    ledger: Ledger,
    backend: Backend,
    random: StdRng,
}

struct SignatureCheck<'a> {
    payment: usize,
    input: Option<u16>,
    key: PublicKey,
    signature: &'a Signature,
    digest: &'a [u8; 32],
}

impl Verifier {
    /// Clients must not be able to guess `seed`, or they could make forgeries that cancel out in a batch.
    pub fn new(ledger: Ledger, backend: Backend, seed: [u8; 32]) -> Self {
        Self { ledger, backend, random: StdRng::from_seed(seed) }
    }

    /// One result for each payment, in order.
    pub fn verify<'a>(
        &mut self,
        payments: impl IntoIterator<Item = &'a SignedPayment>,
    ) -> Vec<Result<(), Rejection>> {
        let (mut checks, mut results) = (Vec::new(), Vec::new());
        for signed in payments {
            if !signed.proofs().is_empty() {
                let (payment, digest) = (results.len(), signed.digest());
                results.push(signed.check_proofs(&self.ledger, |key, input, signature| {
                    checks.push(SignatureCheck { payment, input, key, signature, digest })
                }));
                continue;
            }
            for (n, signature) in signed.signatures().iter().enumerate() {
                let (key, input) = signed.signer(n, &self.ledger);
                checks.push(SignatureCheck {
                    payment: results.len(),
                    input,
                    key,
                    signature,
                    digest: signed.digest(),
                });
            }
            results.push(Ok(()));
        }
        let mut rest = &checks[..];
        for batches_left in (2..=checks.len() / self.backend.best_batch()).rev() {
            let vectors = (rest.len() / batches_left + VECTOR_SIGNATURES / 2) / VECTOR_SIGNATURES;
            let batch;
            (batch, rest) = rest.split_at(vectors * VECTOR_SIGNATURES);
            self.find_forgeries(batch, false, &mut results);
        }
        self.find_forgeries(rest, false, &mut results);
        results
    }

    /// Finds the forgeries, and returns whether there were any. `known_bad` skips checking one half of a failed
    /// batch when the other half has passed.
    fn find_forgeries(
        &mut self,
        checks: &[SignatureCheck],
        known_bad: bool,
        results: &mut [Result<(), Rejection>],
    ) -> bool {
        if checks.len() < SMALLEST_BATCH {
            let mut found = false;
            for check in checks {
                if results[check.payment].is_ok() && !self.passes_alone(check) {
                    results[check.payment] =
                        Err(Rejection { reason: RejectReason::BadSignature, input: check.input });
                    found = true;
                }
            }
            return found;
        }
        if !known_bad && self.pass_together(checks) {
            return false;
        }
        let (left, right) = checks.split_at(checks.len() / 2);
        let found_left = self.find_forgeries(left, false, results);
        self.find_forgeries(right, !found_left, results) || found_left
    }

    fn passes_alone(&self, check: &SignatureCheck) -> bool {
        match self.backend {
            Backend::Ifma => {
                let (key, signature) = check.for_ifma();
                key.verify(&self.ledger.id.namespace(), check.digest, &signature)
            }
            Backend::Fallback => check.for_fallback(&self.ledger).verify_single().is_ok(),
        }
    }

    fn pass_together(&mut self, checks: &[SignatureCheck]) -> bool {
        match self.backend {
            Backend::Ifma => {
                let namespace = self.ledger.id.namespace();
                let items: Vec<_> = checks.iter().map(|c| (c.for_ifma(), c.digest, &namespace)).collect();
                wide::VerifyingKey::verify_batch(
                    &mut self.random,
                    &items,
                    |_, ((public_key, signature), message, namespace)| BatchEntry {
                        namespace: &namespace[..],
                        message: &message[..],
                        public_key,
                        signature,
                    },
                    &Sequential,
                )
            }
            Backend::Fallback => {
                let mut batch = ed25519_zebra::batch::Verifier::new();
                checks.iter().for_each(|check| batch.queue(check.for_fallback(&self.ledger)));
                batch.verify(&mut self.random).is_ok()
            }
        }
    }
}

impl SignatureCheck<'_> {
    fn for_ifma(&self) -> (wide::VerifyingKey, wide::Signature) {
        let key = wide::VerifyingKey::decode(commonware_codec::Copying(&self.key.0[..]));
        let signature = wide::Signature::decode(commonware_codec::Copying(&self.signature[..]));
        (key.expect("any 32 bytes decode"), signature.expect("any 64 bytes decode"))
    }

    fn for_fallback(&self, ledger: &Ledger) -> ed25519_zebra::batch::Item {
        (self.key.0.into(), self.signature.into(), &ledger.id.signed_message(self.digest)).into()
    }
}
