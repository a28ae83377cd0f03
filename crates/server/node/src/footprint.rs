//! How much memory the node really needs.
//!
//! When a shard moves away or coins are spent, the allocator returns only the huge pages that are wholly free, and
//! those some seconds later. New coins will fill the rest, so it counts as free memory. Otherwise a node that was once
//! full could refuse new coins forever, however many nodes were added to relieve it.

/// A little less than a coin takes.
const BYTES_PER_COIN: u64 = 27;

#[derive(Default)]
pub struct Footprint {
    most_coins: u64,
    most_resident_bytes: u64,
}

impl Footprint {
    pub fn used_bytes(&mut self, resident_bytes: u64, coins: u64) -> u64 {
        self.most_coins = self.most_coins.max(coins);
        self.most_resident_bytes = self.most_resident_bytes.max(resident_bytes);
        let freed = (self.most_coins - coins) * BYTES_PER_COIN;
        let returned = self.most_resident_bytes - resident_bytes;
        resident_bytes.saturating_sub(freed.saturating_sub(returned))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_departed_coins_took_is_free_whether_or_not_the_process_shrinks() {
        let mut footprint = Footprint::default();
        assert_eq!(footprint.used_bytes(100_000, 1000), 100_000);
        assert_eq!(footprint.used_bytes(100_000, 500), 86_500);
        assert_eq!(footprint.used_bytes(90_000, 500), 86_500);
        assert_eq!(footprint.used_bytes(50_000, 500), 50_000);
        assert_eq!(footprint.used_bytes(100_000, 1000), 100_000);
    }
}
