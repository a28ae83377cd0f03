//! A shard's unspent coins, at 24 bytes each.
//!
//! An input states its coin's ID, owner and amount, so a shard keeps only enough to check the statement: a
//! [`CoinTag`], which is a MAC of the ID and the owner, and the amount. The [`CoinTable`] holds those in memory. It grows,
//! shrinks, splits and is checkpointed in steps of bounded size, wherever clients put their coins.
//!
//! It cannot say who owns a coin, or list coins by ID. The payment that created a coin says that.

mod bucket;
mod part;
mod prefetch;
mod starts;
mod table;
mod tag;
mod tagger;

pub use part::CoinTotals;
pub use prefetch::{Fetches, prefetch, prefetch_at};
pub use table::{CoinChunk, CoinTable, STORED_COIN_BYTES};
pub use tag::{CoinTag, TagKey};
pub use tagger::Tagger;
