//! Checking the signatures of many payments at once.

pub use tollgate_signatures::Backend;
use tollgate_signatures::{BatchChecker, SignatureCheck};

use crate::{Ledger, RejectReason, Rejection, SignedPayment};

pub struct Verifier {
    ledger: Ledger,
    checker: BatchChecker,
}

impl Verifier {
    /// Clients must not be able to guess `seed`, or they could make forgeries that cancel out in a batch.
    pub fn new(ledger: Ledger, backend: Backend, seed: [u8; 32]) -> Self {
        Self { ledger, checker: BatchChecker::new(backend, ledger.id.signed_prefix(), seed) }
    }

    /// One result for each payment, in order. A rejection names the payment's first invalid signature.
    pub fn verify<'a>(
        &mut self,
        payments: impl IntoIterator<Item = &'a SignedPayment>,
    ) -> Vec<Result<(), Rejection>> {
        let (mut checks, mut signers, mut results) = (Vec::new(), Vec::new(), Vec::new());
        for signed in payments {
            if !signed.proofs().is_empty() {
                let (payment, digest) = (results.len(), signed.digest());
                results.push(signed.check_proofs(&self.ledger, |key, input, signature| {
                    checks.push(SignatureCheck { key: key.0, signature, message: digest });
                    signers.push((payment, input));
                }));
                continue;
            }
            for (n, signature) in signed.signatures().iter().enumerate() {
                let (key, input) = signed.signer(n, &self.ledger);
                checks.push(SignatureCheck { key: key.0, signature, message: signed.digest() });
                signers.push((results.len(), input));
            }
            results.push(Ok(()));
        }
        for position in self.checker.doubtful(&checks) {
            let (payment, input) = signers[position];
            if results[payment].is_ok() && !self.checker.is_valid(&checks[position]) {
                results[payment] = Err(Rejection { reason: RejectReason::BadSignature, input });
            }
        }
        results
    }
}
