//! The payments that the closing checks will ask about.

use std::collections::VecDeque;

use hashbrown::{HashMap, HashSet};
use tollgate_payment::{Input, Payment, PaymentId};

use crate::record::RecordedReply;

const RECENT_ACKS: usize = 100_000;
const ACKS_PER_PAGE: usize = 4096;
const SAMPLE_SIZE: usize = 20_000;

#[derive(Default)]
pub struct SeenPayments {
    /// Every ack. They are kept in pages, because reallocating one long vector would block all clients, and the pause
    /// would be measured as latency.
    pub acked: Vec<Vec<PaymentId>>,
    /// The latest acks, oldest first.
    pub recent: VecDeque<Payment>,
    /// Every payment whose last reply left the outcome open.
    pub in_doubt: HashMap<PaymentId, Payment>,
    /// A sample of the payments that were rejected, or that were retried because of a fault.
    pub rejected_or_retried: PaymentSample,
    /// A sample of all other payments.
    pub accepted_at_once: PaymentSample,
    /// The truth about the coins that some payment has misstated.
    pub misstated: Vec<Input>,
    /// Payments past their expiry, an output of which was called spent or missing. That may be because they expired.
    pub old_parents: HashSet<PaymentId>,
}

/// A uniform sample of a stream of unknown length. It keeps the payments whose IDs have enough zero bits at one place,
/// and demands more zeros whenever the sample grows too large.
#[derive(Default)]
pub struct PaymentSample {
    pub payments: Vec<Payment>,
    zeros: u32,
}

impl SeenPayments {
    pub fn note(&mut self, payment: Payment, reply: RecordedReply) {
        if reply.is_open() {
            self.in_doubt.insert(payment.id(), payment);
            return;
        }
        let rejected_or_retried =
            self.in_doubt.remove(&payment.id()).is_some() || reply != RecordedReply::Accepted;
        if rejected_or_retried { &mut self.rejected_or_retried } else { &mut self.accepted_at_once }
            .offer(&payment);
        if reply == RecordedReply::Accepted {
            match self.acked.last_mut().filter(|page| page.len() < ACKS_PER_PAGE) {
                Some(page) => page.push(payment.id()),
                None => self.acked.push(vec![payment.id()]),
            }
            if self.recent.len() == RECENT_ACKS {
                self.recent.pop_front();
            }
            self.recent.push_back(payment);
        }
    }
}

impl PaymentSample {
    fn offer(&mut self, payment: &Payment) {
        if final_zeros(payment) >= self.zeros {
            self.payments.push(payment.clone());
        }
        if self.payments.len() > SAMPLE_SIZE {
            self.zeros += 1;
            self.payments.retain(|payment| final_zeros(payment) >= self.zeros);
        }
    }
}

fn final_zeros(payment: &Payment) -> u32 {
    u32::from_be_bytes(*payment.id().0[16..].first_chunk().expect("an ID has 32 bytes")).trailing_zeros()
}
