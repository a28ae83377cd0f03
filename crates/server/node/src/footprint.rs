//! How much memory the node really needs.
//!
//! When a shard moves away or coins are spent, the allocator returns only the huge pages that are wholly free, and
//! those some seconds later. New coins will fill the rest, so it counts as free memory. Otherwise a node that was once
//! full could refuse new coins forever, however many nodes were added to relieve it. Once many coins have gone,
//! the node also makes the allocator return the smaller gaps.

use std::sync::LazyLock;

use mimalloc::sys::{mi_collect, mi_option_arena_purge_min_size, mi_option_set};
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

/// A little less than a coin takes.
const BYTES_PER_COIN: u64 = 27;
/// Gaps are returned each time that one coin in this many has gone.
const PURGE_AFTER_ONE_IN: u64 = 16;

#[derive(Default)]
pub struct Footprint {
    most_coins: u64,
    most_resident_bytes: u64,
    most_coins_since_purge: u64,
}

impl Footprint {
    pub fn used_bytes(&mut self, resident_bytes: u64, coins: u64) -> u64 {
        self.most_coins = self.most_coins.max(coins);
        self.most_resident_bytes = self.most_resident_bytes.max(resident_bytes);
        let freed = (self.most_coins - coins) * BYTES_PER_COIN;
        let returned = self.most_resident_bytes - resident_bytes;
        resident_bytes.saturating_sub(freed.saturating_sub(returned))
    }

    /// Whether to call [`purge`] now.
    pub fn take_purge(&mut self, coins: u64) -> bool {
        let most = self.most_coins_since_purge.max(coins);
        let is_due = most - coins > most / PURGE_AFTER_ONE_IN;
        self.most_coins_since_purge = if is_due { coins } else { most };
        is_due
    }
}

/// Returns all free memory to the system, which may take tens of milliseconds. That breaks up huge pages, without
/// which a spend takes a quarter longer, so the allocator is not left to do it all the time (journal/decisions/costs.md).
#[allow(unsafe_code)]
pub fn purge() {
    const GAP_KIB: std::ffi::c_long = 64;
    // SAFETY: These take no pointers, and touch only free memory. A thread that reads the option meanwhile gets one
    // of two valid values. Zero is its default.
    unsafe {
        mi_option_set(mi_option_arena_purge_min_size, GAP_KIB);
        mi_collect(true);
        mi_option_set(mi_option_arena_purge_min_size, 0);
    }
}

/// Stops taking new huge pages, or takes them again. With them, each passing thread makes megabytes resident for the few
/// bytes that it touches, and a quiet node swings by 40 MB (journal/fixed-bugs/huge-pages-fill-a-node.md).
pub fn forgo_huge_pages(must_forgo: bool) {
    /// As by `MIMALLOC_ALLOW_THP=0`.
    static WERE_FORBIDDEN: LazyLock<bool> =
        LazyLock::new(|| transparent_huge_pages_are_disabled().unwrap_or(true));
    if !*WERE_FORBIDDEN {
        _ = disable_transparent_huge_pages(must_forgo);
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

    #[test]
    fn memory_is_purged_as_coins_dwindle_but_not_while_they_are_steady() {
        let mut footprint = Footprint::default();
        let purges = [0, 1600, 1550, 1600, 1490, 1490, 1450, 1390, 2000].map(|it| footprint.take_purge(it));
        assert_eq!(purges, [false, false, false, false, true, false, false, true, false]);
    }
}
