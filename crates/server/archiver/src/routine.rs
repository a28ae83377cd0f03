//! The pace of the checks that run for ever.
//!
//! A bucket charges for each request, twelve times as much for a listing as for a read, and often for each byte. So there the
//! checks go a hundred times slower (journal/decisions/archive-bill.md).

use std::time::Duration;

#[derive(Clone, Copy)]
pub(crate) struct RoutinePace {
    /// The pause for each page of a listing, which has a thousand names.
    pub per_listing: Duration,
    /// A younger file is not yet missed in a store.
    pub upload_skew: Duration,
    /// The pause for each file that is looked at.
    pub per_file: Duration,
    /// The walk reads a file whole while it is within this rate. Of the others, it checks only the index.
    pub walk_bytes_per_s: f64,
}

impl RoutinePace {
    pub const DIRECTORIES: Self = Self {
        per_listing: Duration::from_millis(200),
        upload_skew: Duration::ZERO,
        per_file: Duration::from_millis(200),
        walk_bytes_per_s: (256 << 10) as f64,
    };

    /// For an archive of which any store is a bucket.
    pub const BUCKETS: Self = Self {
        per_listing: Duration::from_secs(30),
        upload_skew: Duration::from_secs(120),
        per_file: Duration::from_secs(20),
        walk_bytes_per_s: (2 << 10) as f64,
    };
}
