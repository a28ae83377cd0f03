//! Asking a shard's members for the status of a payment, when its leader is late with the answer.
//!
//! `Accepted` and `TooOld` never change, so any replica that has applied enough may say them, with no leader and no
//! quorum. Any other status is left to the leader.

use std::collections::BTreeMap;

use tollgate_ledger::{Op, Read};
use tollgate_payment::PaymentId;
use tollgate_topology::timeouts::RESEND_AFTER;
use tollgate_topology::{Now, Route};

use super::{Dispatch, FULL_MESSAGE_BYTES, Outstanding, ShardClient, find, place_of};

impl<T> Outstanding<T> {
    fn status_of(&self) -> Option<PaymentId> {
        if let Op::Read(Read::Status(payment)) = self.request.op { Some(payment) } else { None }
    }

    /// When to send the next copy, if one is sent now. A status query may be open for long, and its copies must not add
    /// to the load that delays it, so its waits double.
    pub(super) fn next_copy(&self, now: Now) -> Now {
        now + self.status_of().map_or(RESEND_AFTER, |_| RESEND_AFTER.max(now - self.began))
    }
}

impl<T: Copy> ShardClient<T> {
    /// Puts the status queries that are due to every member of their shards.
    pub(super) fn recall(&mut self, now: Now) {
        let mut due = BTreeMap::<usize, Vec<_>>::new();
        for (_, call) in self.calls.iter_mut().filter(|(_, call)| call.recall_at <= now) {
            let Some(payment) = call.status_of() else { continue };
            call.recall_at = call.next_copy(now);
            due.entry(self.map.position(payment.prefix())).or_default().push((call.request.call, payment));
        }
        for (position, payments) in due {
            let Route { group, ref membership, .. } = self.map.routes()[position];
            for part in payments.chunks(FULL_MESSAGE_BYTES / size_of::<(u64, PaymentId)>()) {
                let recall = |node| (node, Dispatch::Recall { group, payments: part.to_vec() });
                self.probes.extend(membership.nodes().map(recall));
            }
        }
    }

    /// Ends a status query that a member has answered. That says nothing of the health of the shard's leader.
    pub fn take_recalled(&mut self, call: u64) -> Option<T> {
        find(&mut self.calls, call)?.status_of()?;
        Some(self.calls.remove(place_of(call)).purpose)
    }
}
