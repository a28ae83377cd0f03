//! A bound on the connections to the peer port that have yet to prove a certificate.

use std::collections::BTreeMap;
use std::{cmp::Reverse, net::IpAddr, sync::Arc};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// When it is full, the address that has the most connections loses its oldest. So a newcomer always gets in, and
/// connections that say nothing cannot lock it out.
#[derive(Default)]
pub struct WaitingRoom {
    occupants: Arc<Mutex<Occupants>>,
}

#[derive(Default)]
struct Occupants {
    /// Each address's connections, by the order of their arrival.
    by_address: BTreeMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    count: usize,
    arrivals: u64,
}

/// One connection's place, which it leaves when this is dropped.
pub struct Seat {
    occupants: Arc<Mutex<Occupants>>,
    address: IpAddr,
    number: u64,
    evicted: CancellationToken,
}

impl WaitingRoom {
    pub fn enter(&self, address: IpAddr, capacity: usize) -> Seat {
        let (mut occupants, evicted) = (self.occupants.lock(), CancellationToken::new());
        while occupants.count >= capacity.max(1) {
            occupants.evict();
        }
        occupants.count += 1;
        occupants.arrivals += 1;
        let number = occupants.arrivals;
        occupants.by_address.entry(address).or_default().insert(number, evicted.clone());
        Seat { occupants: self.occupants.clone(), address, number, evicted }
    }
}

impl Occupants {
    fn evict(&mut self) {
        let oldest = self.by_address.iter().filter_map(|(address, connections)| {
            Some((Reverse(connections.len()), *connections.first_key_value()?.0, *address))
        });
        let evicted = oldest.min().and_then(|(_, number, address)| self.remove(address, number));
        evicted.inspect(CancellationToken::cancel);
    }

    fn remove(&mut self, address: IpAddr, number: u64) -> Option<CancellationToken> {
        let connections = self.by_address.get_mut(&address)?;
        let removed = connections.remove(&number)?;
        if connections.is_empty() {
            self.by_address.remove(&address);
        }
        self.count -= 1;
        Some(removed)
    }
}

impl Seat {
    /// `None` if the connection is evicted first.
    pub async fn wait_for<T>(&self, step: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(step).await
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.occupants.lock().remove(self.address, self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_address_with_the_most_connections_loses_its_oldest() {
        let room = WaitingRoom::default();
        let seats = [1, 2, 2, 3, 4].map(|host| room.enter([192, 0, 2, host].into(), 3));
        assert_eq!(seats.each_ref().map(|it| it.evicted.is_cancelled()), [true, true, false, false, false]);
        drop(seats);
        let occupants = room.occupants.lock();
        assert_eq!((occupants.count, occupants.by_address.len()), (0, 0));
    }
}
