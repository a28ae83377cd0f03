//! A short, urgent message goes through both relays, and the first copy to arrive counts.
//!
//! The links of a busy grid carry a packet in every round anyway, so a copy costs only its bytes. In return a message waits
//! for the earlier of two rounds, and not at all for a relay that has stalled or died.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tollgate_topology::Now;

/// A longer message takes one relay, so that copies add little to a link's bytes.
pub const MAX_COPIED_BYTES: usize = 2 << 10;

/// Both copies of a message end in the same tag. It counts the messages to that peer. Above its first byte, the sender's
/// clock is added, so that a node which is restarted or reverted repeats no tag.
pub type CopyTag = [u8; 8];

/// The tags of the copied messages to and from one peer. A copy that comes 256 messages late is delivered again, as any message may be.
pub struct Copies {
    sent: AtomicU64,
    seen: [AtomicU64; 256],
}

impl Default for Copies {
    fn default() -> Self {
        Self { sent: 0.into(), seen: std::array::from_fn(|_| 0.into()) }
    }
}

impl Copies {
    pub fn next_tag(&self, now: Now) -> CopyTag {
        ((now.as_nanos() as u64) << 8).wrapping_add(self.sent.fetch_add(1, Relaxed)).to_le_bytes()
    }

    pub fn is_first(&self, tag: CopyTag) -> bool {
        let whole = u64::from_le_bytes(tag);
        self.seen[usize::from(tag[0])].swap(whole, Relaxed) != whole
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Now = Now::from_secs(1);

    #[test]
    fn each_message_counts_once_in_any_order() {
        let copies = Copies::default();
        let [a, b, c] = [NOW; 3].map(|now| copies.next_tag(now));
        assert_eq!([b, c, a, b, a, c].map(|it| copies.is_first(it)), [true, true, true, false, false, false]);
    }

    #[test]
    fn a_sender_whose_count_goes_back_loses_no_message() {
        let receiver = Copies::default();
        for now in [NOW, NOW + Now::from_micros(1)] {
            let sender = Copies::default();
            assert!((0..1_000).all(|_| receiver.is_first(sender.next_tag(now))));
        }
    }
}
