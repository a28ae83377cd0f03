//! What a process has asked of a store, by the kinds that object stores charge for.

/// Totals since the store was opened. A request that the client repeats by itself counts once.
#[derive(Debug, Clone, Copy, Default, derive_more::AddAssign)]
pub struct Traffic {
    pub writes: u64,
    /// Pages of listings.
    pub listings: u64,
    pub reads: u64,
    pub written_bytes: u64,
    pub read_bytes: u64,
}
