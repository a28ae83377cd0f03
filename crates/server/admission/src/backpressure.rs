//! What the signature threads know of overloaded shards, so that they check no payment that would be refused anyway.
//!
//! A validator **closes** a shard that is down to every payment, and one whose line is long to those that would wait in vain.
//! Clients send those again and again, so they must cost next to nothing.
//!
//! **Backpressure** comes earlier, and concerns only floods.
//! A lane does its shards' work first, and takes new client requests in the time that is left. So floods that
//! fast nodes admit could leave a slower node no time for its own clients. A lane in that state sets a flag
//! in its shards' responses. A node that sees the flag refuses a flood's requests for those shards, before it
//! checks any signature.
//!
//! The flood's other requests, and other streams, are not affected. Nor is a flood that has had less than a
//! quarter of an equal share: it may be only a burst, next to a greedy client that is never refused and so is
//! not a flood.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use tollgate_flow::Closures;
use tollgate_payment::{ClientRequest, Payment};
use tollgate_topology::{GroupId, RangeMap};

/// How long a signal of backpressure lasts: a few rounds of an overloaded lane.
const SIGNAL_LASTS: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Backpressure {
    /// When each shard last signalled backpressure.
    signals: HashMap<GroupId, Instant>,
    /// What each lane's validator has closed. A lane that has closed nothing is not listed.
    closed: BTreeMap<usize, Closures>,
}

impl Backpressure {
    pub fn hear(&mut self, now: Instant, shard: GroupId) {
        self.signals.insert(shard, now);
    }

    pub fn close(&mut self, lane: usize, closures: Closures) {
        match closures.is_empty() {
            true => self.closed.remove(&lane),
            false => self.closed.insert(lane, closures),
        };
    }

    pub fn has_closed_any(&self) -> bool {
        !self.closed.is_empty()
    }

    pub fn closed_by(&self, lane: usize) -> Option<&Closures> {
        self.closed.get(&lane)
    }

    pub fn is_needed_by(
        &self,
        now: Instant,
        shards: &RangeMap,
        client_request: &ClientRequest<impl AsRef<Payment>>,
    ) -> bool {
        let mut heard = shards
            .prefixes_needed_by(client_request)
            .filter_map(|prefix| self.signals.get(&shards.route(prefix).group));
        heard.any(|&heard| now < heard + SIGNAL_LASTS)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_flow::{ClosedTo, Closure};
    use tollgate_payment::{Amount, Draft, Expiry, Input, Output, PaymentId, PublicKey, Retry};
    use tollgate_topology::{ClientId, IdRange, Membership, NodeId, Route};

    use super::*;

    fn two_shards(split_at: u32) -> [Route; 2] {
        <[IdRange; 2]>::from(IdRange::ALL.split(split_at).unwrap()).map(|range| Route {
            group: GroupId::shard(range.first, 0),
            range,
            membership: Membership::founding([NodeId(1)]),
            term: 1,
            leader: Some(NodeId(1)),
        })
    }

    #[test]
    fn backpressure_covers_only_the_shard_that_signalled_and_expires() {
        let routes = two_shards(1 << 31);
        let (now, mut backpressure) = (Instant::now(), Backpressure::default());
        backpressure.hear(now, routes[0].group);

        let shards = RangeMap::new(routes);
        let spared = |now, byte| {
            backpressure.is_needed_by(now, &shards, &ClientRequest::<Payment>::Status(PaymentId([byte; 32])))
        };
        assert_eq!([spared(now, 0), spared(now, 255), spared(now + SIGNAL_LASTS, 0)], [true, false, false]);
    }

    #[test]
    fn a_closed_range_refuses_only_for_its_own_lane_and_until_it_opens() {
        let ([_, upper], mut backpressure) = (two_shards(1 << 31), Backpressure::default());
        let retry = Retry::new(tollgate_payment::RetryReason::NoMajority, 200);
        backpressure.close(
            1,
            Closures::from_iter([Closure { range: upper.range, to: ClosedTo::All, answer: retry }]),
        );
        let refusals = [(1, [0, 1]), (1, [0, u32::MAX]), (0, [0, u32::MAX])].map(|(lane, prefixes)| {
            backpressure.closed_by(lane)?.refusal(ClientId(1), Expiry::ZERO, prefixes.into_iter())
        });
        assert_eq!(refusals, [None, Some(retry), None]);
        backpressure.close(1, Closures::default());
        assert!(!backpressure.has_closed_any());
    }

    #[test]
    fn a_payment_needs_the_other_half_of_its_slot_if_its_input_lies_there() {
        let (owner, amount) = (PublicKey([1; 32]), Amount::new(1).unwrap());
        let input = Input::new(PaymentId([0; 32]).coin(0), owner, amount);
        let payment =
            Draft::repeatable_transfer(vec![input], vec![Output::new(owner, amount)]).seal().unwrap();
        assert_eq!(payment.id().slot(), 0);
        let routes = two_shards(payment.id().prefix());
        let (now, mut backpressure) = (Instant::now(), Backpressure::default());
        backpressure.hear(now, routes[0].group);

        assert!(backpressure.is_needed_by(now, &RangeMap::new(routes), &ClientRequest::Submit(payment)));
    }
}
