//! Sends the Commits of a chain of payments in order, parents first.
//!
//! The payments' claims are granted in any order. The shard would park each Commit that came before its parent's, and
//! judge it twice, on the one thread that the whole chain depends on. So a Commit waits here while the parent of its
//! first input is still claiming at this validator. This cannot affect safety, since the shard sees only a delayed
//! message. Such a Commit is not offered either, since the home would take it up in the order of the grants.

use std::collections::VecDeque;

use hashbrown::{HashMap, HashSet};
use tollgate_payment::PaymentId;

/// A slot is taken to have a long chain if one of its Commits waits while this many payments hold up children.
const LONG_CHAIN: usize = 16;
const CHAINS_REMEMBERED: usize = 32;

/// `T` is a Commit.
pub(crate) struct CommitOrder<T> {
    /// The payments whose Commit is still to go. Most are here for a while, so the set holds only short names, and stays in the cache.
    expected: HashSet<u64>,
    /// The children that wait behind some of those.
    behind: HashMap<u64, Vec<(PaymentId, T)>>,
    /// The slots that have had a long chain. Each stays until another takes its place, since these are few of the 65,536.
    chains: [Option<u16>; CHAINS_REMEMBERED],
}

/// Bits of the digest. Should two payments share them, a child is only held for a while, or sent early.
#[inline]
fn short(payment: &PaymentId) -> u64 {
    u64::from_le_bytes(payment.0.as_chunks().0[1])
}

impl<T> CommitOrder<T> {
    pub fn new() -> Self {
        Self { expected: HashSet::new(), behind: HashMap::new(), chains: [None; CHAINS_REMEMBERED] }
    }

    /// Makes the payment's children wait until its Commit is sent or it [steps aside](Self::step_aside).
    #[inline]
    pub fn expect(&mut self, payment: PaymentId) {
        self.expected.insert(short(&payment));
    }

    /// Whether a child of this payment would have to wait.
    #[inline]
    pub fn holds_up_children(&self, payment: &PaymentId) -> bool {
        self.expected.contains(&short(payment))
    }

    /// Whether the payment is probably a link of a long chain, so that children will wait for its grants.
    #[inline]
    pub fn is_in_a_chain(&self, payment: &PaymentId) -> bool {
        self.chains[usize::from(payment.slot()) % CHAINS_REMEMBERED] == Some(payment.slot())
    }

    /// Sends the Commit now, or right after its parent's.
    pub fn join(
        &mut self,
        payment: PaymentId,
        parent: Option<PaymentId>,
        commit: T,
        mut send: impl FnMut(&T),
    ) {
        if let Some(parent) = parent.filter(|parent| self.holds_up_children(parent)) {
            self.behind.entry(short(&parent)).or_default().push((payment, commit));
            self.expect(payment);
            if self.behind.len() >= LONG_CHAIN {
                self.chains[usize::from(payment.slot()) % CHAINS_REMEMBERED] = Some(payment.slot());
            }
        } else {
            send(&commit);
            self.step_aside(payment, send);
        }
    }

    /// Stops holding up the payment's descendants, and sends their Commits, parents first.
    #[inline]
    pub fn step_aside(&mut self, payment: PaymentId, mut send: impl FnMut(&T)) {
        if !self.expected.remove(&short(&payment)) || self.behind.is_empty() {
            return;
        }
        let mut free = VecDeque::from(self.behind.remove(&short(&payment)).unwrap_or_default());
        while let Some((child, commit)) = free.pop_front() {
            send(&commit);
            self.expected.remove(&short(&child));
            free.extend(self.behind.remove(&short(&child)).into_iter().flatten());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link(number: u8) -> PaymentId {
        PaymentId([number; 32])
    }

    /// The Commits that are sent when this link's claims are granted.
    fn granted(commit_order: &mut CommitOrder<u8>, number: u8) -> Vec<u8> {
        let mut sent = Vec::new();
        commit_order.join(link(number), Some(link(number - 1)), number, |&commit| sent.push(commit));
        sent
    }

    #[test]
    fn links_go_in_order_however_their_claims_are_granted() {
        let mut commit_order = CommitOrder::new();
        (1..=5).for_each(|number| commit_order.expect(link(number)));
        let sent = [3, 2, 5, 1, 4].map(|number| granted(&mut commit_order, number));
        assert_eq!(sent, [&[][..], &[], &[], &[1, 2, 3], &[4, 5]]);
        assert!(commit_order.behind.is_empty() && commit_order.expected.is_empty());
    }

    #[test]
    fn a_link_that_steps_aside_holds_up_nobody() {
        let (mut commit_order, mut sent) = (CommitOrder::new(), Vec::new());
        commit_order.expect(link(1));
        assert!(granted(&mut commit_order, 2).is_empty() && granted(&mut commit_order, 3).is_empty());
        commit_order.step_aside(link(1), |&commit| sent.push(commit));
        assert_eq!((sent, granted(&mut commit_order, 4)), (vec![2, 3], vec![4]));
    }
}
