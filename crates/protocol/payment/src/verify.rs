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

    /// How many times dearer a signature is if this share of them is forged, and the verifier expects that.
    pub fn relative_cost(self, forged_share: f32) -> f32 {
        self.best_batch(forged_share).1 / self.best_batch(0.0).1
    }

    /// The example `batch_sizes` measures these. Only their ratios matter.
    fn costs(self) -> Costs {
        match self {
            // Each signature in a batch takes 10 kB of tables, which must stay in the core's own cache.
            Self::Ifma => Costs {
                alone: 14.5,
                batch: 45.0,
                in_batch: 4.5,
                least_batch: 6,
                largest: 32,
                least_split: 24,
            },
            Self::Fallback => Costs {
                alone: 37.5,
                batch: 24.0,
                in_batch: 18.5,
                least_batch: 4,
                largest: 24,
                least_split: 8,
            },
        }
    }

    /// The size of batch that costs least, and what a signature then costs. Batches have up to twice that size.
    fn best_batch(self, forged_share: f32) -> (usize, f32) {
        let Costs { alone, batch, in_batch, largest, .. } = self.costs();
        let cost = |size: usize| {
            let fails = 1.0 - (1.0 - forged_share).powi(size as i32);
            (size, batch / size as f32 + in_batch + fails * alone)
        };
        let sizes = [VECTOR_SIGNATURES, 2 * VECTOR_SIGNATURES, largest].map(cost);
        sizes.into_iter().fold((1, alone), |best, it| if it.1 < best.1 { it } else { best })
    }
}

/// Times are in microseconds.
struct Costs {
    /// One signature, checked by itself.
    alone: f32,
    /// A batch, before its signatures.
    batch: f32,
    in_batch: f32,
    /// Fewer signatures are as cheap to check one by one.
    least_batch: usize,
    /// Larger batches save little more, and lose it again once one signature in a thousand is forged.
    largest: usize,
    /// A failed batch with fewer signatures is cheaper to check one by one than in halves.
    least_split: usize,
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

    pub fn backend(&self) -> Backend {
        self.backend
    }

    /// One result for each payment, in order.
    pub fn verify<'a>(
        &mut self,
        payments: impl IntoIterator<Item = &'a SignedPayment>,
    ) -> Vec<Result<(), Rejection>> {
        self.verify_expecting(0.0, payments)
    }

    /// The same results, at less cost if about this share of the signatures is forged.
    pub fn verify_expecting<'a>(
        &mut self,
        forged_share: f32,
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
        let (mut rest, (size, _)) = (&checks[..], self.backend.best_batch(forged_share));
        if size == 1 {
            self.check_each(rest, &mut results);
            return results;
        }
        for batches_left in (2..=checks.len() / size).rev() {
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
        let Costs { least_batch, least_split, .. } = self.backend.costs();
        if checks.len() >= least_batch && !known_bad && self.pass_together(checks) {
            return false;
        }
        if checks.len() < least_split {
            return self.check_each(checks, results);
        }
        let (left, right) = checks.split_at(checks.len() / 2);
        let found_left = self.find_forgeries(left, false, results);
        self.find_forgeries(right, !found_left, results) || found_left
    }

    /// Returns whether it found a forgery. A payment's check ends at its first.
    fn check_each(&self, checks: &[SignatureCheck], results: &mut [Result<(), Rejection>]) -> bool {
        let mut found = false;
        for check in checks {
            if results[check.payment].is_ok() && !self.passes_alone(check) {
                results[check.payment] =
                    Err(Rejection { reason: RejectReason::BadSignature, input: check.input });
                found = true;
            }
        }
        found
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
