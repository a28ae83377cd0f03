//! The slots into which some stream has lately sent a run of payments, as a chain or a storm does.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tollgate_payment::PaymentId;

/// So many payments in a row make their slot hot.
const RUN: usize = 16;

/// A slot stays hot until another takes its place. That does no harm, since these are few of the 65,536.
#[derive(Default)]
pub(crate) struct HotSlots([AtomicU32; 32]);

impl HotSlots {
    pub fn note(&self, payments: impl Iterator<Item = PaymentId>) {
        let (mut last, mut run) = (0, 0);
        for key in payments.map(key_of) {
            (last, run) = (key, if key == last { run + 1 } else { 1 });
            if run == RUN {
                self.place(key).store(key, Relaxed);
            }
        }
    }

    pub fn contains(&self, payment: PaymentId) -> bool {
        let key = key_of(payment);
        self.place(key).load(Relaxed) == key
    }

    fn place(&self, key: u32) -> &AtomicU32 {
        &self.0[key as usize % self.0.len()]
    }
}

/// It is never zero, which marks an empty place.
fn key_of(payment: PaymentId) -> u32 {
    (payment.prefix() >> 16) + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_makes_a_slot_hot() {
        let (slots, [one, other]) = (HotSlots::default(), [0, 1].map(|byte| PaymentId([byte; 32])));
        slots.note([one, other].into_iter().cycle().take(4 * RUN));
        assert!(!slots.contains(one) && !slots.contains(other));
        slots.note([one; RUN].into_iter());
        assert!(slots.contains(one) && !slots.contains(other));
    }
}
