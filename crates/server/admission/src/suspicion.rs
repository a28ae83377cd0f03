//! How much a stream or a client has lately forged, and what that makes its signatures cost.

use tollgate_payment::Backend;

/// The share of forgeries is an average over about this many signatures.
const REMEMBERED_SIGNATURES: f32 = 1024.0;
/// Fewer forgeries than this hardly slow the batches that a stream shares with others.
const HARMLESS_SHARE: f32 = 1.0 / 200.0;

#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Suspicion {
    forged_share: f32,
    surcharge: f32,
}

impl Suspicion {
    /// Takes the numbers of signatures of genuine and of forged payments.
    pub fn note(&mut self, genuine: usize, forged: usize, backend: Backend) {
        if forged == 0 && (genuine == 0 || self.forged_share < HARMLESS_SHARE / 100.0) {
            return;
        }
        let all = (genuine + forged) as f32;
        let kept = (-all / REMEMBERED_SIGNATURES).exp();
        self.forged_share = kept * self.forged_share + (1.0 - kept) * forged as f32 / all;
        self.surcharge = self.forged_share().map_or(0.0, |share| backend.relative_cost(share) - 1.0);
    }

    /// The share of forgeries to expect, if it is so high that the signatures are checked apart.
    pub fn forged_share(self) -> Option<f32> {
        Some(self.forged_share).filter(|&it| it > HARMLESS_SHARE)
    }

    /// What the fair queue charges for a payment that would otherwise cost so much.
    pub fn charge(self, cost: u64) -> u64 {
        cost + (cost as f32 * self.surcharge) as u64
    }
}
