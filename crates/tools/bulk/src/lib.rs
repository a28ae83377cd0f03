//! Submitting very many payments at once, and `tollgate import`, which is built on that.
//!
//! The SDK's client has one future for each call. That is too costly for hundreds of thousands of requests a
//! second, so a [`BulkClient`] keeps them all in one table and sends them in batches to every endpoint.

mod bulk_client;
pub mod import;
mod link;
mod minting;
mod once;
mod progress;
mod senders;

pub use bulk_client::{BulkClient, BulkReply, Exchange, Observer, Purpose};
pub use minting::{Minter, mint_all};
pub use once::{Ladder, MintService};
pub use progress::bar;
pub use senders::Senders;
