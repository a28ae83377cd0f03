//! Asking a shard's members for the status of a payment, when its leader is late with the answer.
//!
//! `Accepted` and `TooOld` never change, so any replica that has applied enough may say them, with no leader and no
//! quorum. Any other status is left to the leader, and the member says that it cannot tell.

use std::collections::BTreeMap;

use tollgate_ledger::{Op, Read};
use tollgate_payment::PaymentId;
use tollgate_topology::timeouts::RESEND_AFTER;
use tollgate_topology::{GroupId, NodeId, Now, Route};

use super::{Dispatch, FULL_MESSAGE_BYTES, ShardClient, SingleCall};

impl<T> SingleCall<T> {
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
    /// Puts the status queries that are due to every member of their shards. A leader that is answering but busy is given longer.
    pub(super) fn recall(&mut self, now: Now) {
        let mut due = BTreeMap::<usize, Vec<_>>::new();
        for (_, call) in self.calls.singles.iter_mut().filter(|(_, call)| call.recall_at <= now) {
            let Some(payment) = call.status_of() else { continue };
            let health = self.healths.get(&self.map.route(payment.prefix()).group);
            if now < call.began + RESEND_AFTER && health.is_some_and(|it| it.is_only_busy(now)) {
                continue;
            }
            call.recall_at = call.next_copy(now);
            due.entry(self.map.position(payment.prefix())).or_default().push((call.number, payment));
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
    pub fn take_recalled(&mut self, now: Now, member: NodeId, call: u64) -> Option<T> {
        let place = self.calls.single_out(call, &self.batches)?;
        let payment = self.calls.singles[place].status_of()?;
        if let Some(health) = self.healths.get_mut(&self.map.route(payment.prefix()).group) {
            health.hear_member(now, member);
        }
        Some(self.calls.remove_single(call))
    }

    /// Records that a member cannot tell a status. Returns the shard and the query if no member that is heard can.
    pub fn take_denial(&mut self, now: Now, member: NodeId, call: u64) -> Option<(GroupId, T)> {
        let place = self.calls.single_out(call, &self.batches)?;
        let call = &mut self.calls.singles[place];
        let route = self.map.route(call.status_of()?.prefix());
        let health = self.healths.get_mut(&route.group)?;
        health.hear_member(now, member);
        let bit = |node| route.membership.nodes().position(|it| it == node).map_or(0, |at| 1 << (at % 16));
        call.denied_by |= bit(member);
        let is_futile = health.heard_members(now).all(|node| bit(node) & !call.denied_by == 0);
        (is_futile && health.knows_who_is_silent(now)).then_some((route.group, call.purpose))
    }

    pub fn hears_a_member(&self, now: Now, group: GroupId) -> bool {
        self.healths.get(&group).is_some_and(|health| health.heard_members(now).next().is_some())
    }
}
