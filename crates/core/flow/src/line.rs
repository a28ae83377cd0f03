//! The payments that wait at a validator for a congested shard.
//!
//! Clients take turns. Of one client's payments, the one that expires first goes first. That is nearly always the oldest, and a
//! payment carries its expiry with it. So one that is refused keeps its place, at whichever node it is sent to next, and nobody
//! has to remember it. A client that chooses odd expiries reorders only its own payments.

use std::collections::BTreeMap;

use tollgate_payment::Expiry;
use tollgate_topology::ClientId;

use crate::FairQueue;

/// What a call to the shard costs in the fair queue. A turn is then four calls, since a slow shard may have room for few more.
const CALL_COST: u64 = 4 << 10;
/// A client may always have this many payments in a line, so that chance does not cut off a modest one.
const LEAST_SHARE: usize = 4;

/// A payment's expiry, and then a number that counts arrivals.
type Place = (Expiry, u64);

/// Its owner bounds how long a payment stays.
pub struct Line<T> {
    clients: FairQueue<ClientId, ClientLine<T>>,
}

struct ClientLine<T> {
    client: ClientId,
    /// Never empty.
    payments: BTreeMap<Place, T>,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { clients: FairQueue::default() }
    }
}

impl<T> Line<T> {
    pub fn push(&mut self, client: ClientId, place: Place, payment: T) {
        let own = self.clients.enter(&client, || ClientLine { client, payments: BTreeMap::new() });
        assert!(own.payments.insert(place, payment).is_none(), "each arrival has its own number");
    }

    /// Takes the payment whose turn it is. Its client is charged for the `calls` that it makes to the shard.
    pub fn pop(&mut self, calls: impl FnOnce(&T) -> usize) -> Option<T> {
        let (_, payment) = self.clients.current()?.payments.pop_first().expect("no client's line is empty");
        self.clients.charge(CALL_COST * calls(&payment) as u64, |own| own.payments.is_empty());
        Some(payment)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        self.clients.retain_in_turn(|own| {
            own.payments.retain(|_, payment| keep(payment));
            !own.payments.is_empty()
        });
    }

    /// Suppose that only `room` payments will get their turn in time. For each client that has more than a fair share of those
    /// waiting, this gives the expiry from which its further payments would wait in vain.
    pub fn cutoffs(&self, room: usize) -> impl Iterator<Item = (ClientId, Expiry)> {
        let mut lengths = Vec::from_iter(self.clients.waiting().map(|own| own.payments.len()));
        lengths.sort_unstable();
        // What a client leaves of its share goes to those that want more.
        let (mut left, mut share) = (room, room);
        for (served, length) in lengths.iter().enumerate() {
            share = left / (lengths.len() - served);
            if *length > share {
                break;
            }
            left -= length;
        }
        let share = share.max(LEAST_SHARE);
        self.clients.waiting().filter_map(move |own| Some((own.client, own.payments.keys().nth(share)?.0)))
    }

    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line_of(payments: impl IntoIterator<Item = (u32, u32)>) -> Line<u64> {
        let mut line = Line::default();
        for ((client, expiry), number) in payments.into_iter().zip(0..) {
            line.push(ClientId(client), (Expiry(expiry), number), number);
        }
        line
    }

    fn drain(mut line: Line<u64>) -> Vec<u64> {
        std::iter::from_fn(|| line.pop(|_| 1)).collect()
    }

    #[test]
    fn a_payment_that_comes_back_goes_before_newer_ones_and_equals_keep_their_order() {
        assert_eq!(drain(line_of([(1, 8), (1, 8), (1, 7), (1, 8)])), [2, 0, 1, 3]);
    }

    #[test]
    fn a_flood_of_early_expiries_neither_delays_nor_cuts_off_another_client() {
        let line = line_of((0..1000).map(|number| (1, number / 100)).chain([(2, 99)]));
        assert_eq!(Vec::from_iter(line.cutoffs(500)), [(ClientId(1), Expiry(4))]);
        assert_eq!(drain(line)[4], 1000);
    }
}
