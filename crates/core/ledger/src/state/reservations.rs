//! Keys that take a value once, and keep it until they expire.
//!
//! Mints spend nothing, so no two of them conflict. Clients that must not both mint agree through one of these keys.

use std::collections::BTreeMap;

use tollgate_payment::{PaymentId, RetryReason};
use tollgate_topology::{ClientId, IdRange, Timestamp};

use super::is_past_expiry;
use crate::ShardReply;

const MAX_KEYS_PER_CLIENT: usize = 1024;

/// A key, its value, and the client that gave it.
pub(super) type Reservation = (PaymentId, ([u8; 32], ClientId));

#[derive(Clone, Default)]
pub(super) struct Reservations(BTreeMap<PaymentId, ([u8; 32], ClientId)>);

impl Reservations {
    /// `time` is the ledger time. It never falls, so a key that has been dropped takes no second value.
    pub fn reserve(&mut self, time: Timestamp, (key, (value, client)): Reservation) -> ShardReply {
        if is_past_expiry(time, &key) {
            return ShardReply::Expired;
        }
        if let Some(&(first, _)) = self.0.get(&key) {
            return ShardReply::Reserved(first);
        }
        self.0.retain(|key, _| !is_past_expiry(time, key));
        if self.0.values().filter(|(_, holder)| *holder == client).count() >= MAX_KEYS_PER_CLIENT {
            return ShardReply::Busy(RetryReason::Overloaded);
        }
        self.0.insert(key, (value, client));
        ShardReply::Reserved(value)
    }

    pub fn split_off(&mut self, upper: IdRange) -> Self {
        Self(self.0.extract_if(.., |key, _| upper.contains(key)).collect())
    }

    pub fn capture(&self) -> Vec<Reservation> {
        self.0.clone().into_iter().collect()
    }

    pub fn restore(&mut self, rows: Vec<Reservation>) {
        self.0.extend(rows);
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::Expiry;

    use super::*;

    fn reserve(keys: &mut Reservations, second: u64, key: usize, client: u8) -> ShardReply {
        let mut id = PaymentId([0; 32]).with_expiry(Expiry(10 + key as u32));
        id.0[..4].copy_from_slice(&(key as u32).to_be_bytes());
        keys.reserve(Timestamp(second * 1_000_000), (id, ([client; 32], ClientId(client.into()))))
    }

    #[test]
    fn a_key_keeps_its_first_value_through_a_split_and_a_checkpoint_until_it_expires() {
        let (mut source, mut restored) = (Reservations::default(), Reservations::default());
        assert_eq!(reserve(&mut source, 0, 5, 1), ShardReply::Reserved([1; 32]));
        restored.restore(source.split_off(IdRange { first: 5, last: 9 }).capture());
        assert_eq!(reserve(&mut restored, 15, 5, 2), ShardReply::Reserved([1; 32]));
        assert_eq!(reserve(&mut restored, 16, 5, 2), ShardReply::Expired);
    }

    #[test]
    fn a_client_with_too_many_keys_delays_only_itself() {
        let mut keys = Reservations::default();
        (0..MAX_KEYS_PER_CLIENT).for_each(|key| _ = reserve(&mut keys, 0, key, 1));
        assert_eq!(reserve(&mut keys, 0, 5000, 1), ShardReply::Busy(RetryReason::Overloaded));
        assert_eq!(reserve(&mut keys, 0, 5001, 2), ShardReply::Reserved([2; 32]));
        assert_eq!(reserve(&mut keys, 11, 5000, 1), ShardReply::Reserved([1; 32]));
    }
}
