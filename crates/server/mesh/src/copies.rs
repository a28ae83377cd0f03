//! A short, urgent message goes through both relays, and the first copy to arrive counts.
//!
//! The links of a busy grid carry a packet in every round anyway, so a copy costs only its bytes. In return a message waits
//! for the earlier of two rounds, and not at all for a relay that has stalled or died.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// A longer message takes one relay, since its bytes would cost more than its packet.
pub const MAX_COPIED_BYTES: usize = 2 << 10;
/// A copy that is this many messages behind the first is delivered too, as any message may be.
const REMEMBERED: usize = 256;

/// The serial numbers of the copied messages to and from one peer.
pub struct Copies {
    next: AtomicU32,
    seen: [AtomicU32; REMEMBERED],
}

impl Copies {
    /// `first` must be random, so that the messages of a restarted node are not taken for copies.
    pub fn new(first: u32) -> Self {
        Self { next: first.into(), seen: std::array::from_fn(|place| (place as u32 + 1).into()) }
    }

    pub fn next_serial(&self) -> u32 {
        self.next.fetch_add(1, Relaxed)
    }

    pub fn is_first(&self, serial: u32) -> bool {
        self.seen[serial as usize % REMEMBERED].swap(serial, Relaxed) != serial
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_message_counts_once_in_any_order() {
        let copies = Copies::new(u32::MAX);
        let [a, b, c] = [(); 3].map(|()| copies.next_serial());
        assert_eq!([b, c, a, b, a, c].map(|it| copies.is_first(it)), [true, true, true, false, false, false]);
    }
}
