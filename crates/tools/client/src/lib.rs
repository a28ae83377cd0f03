//! The Rust SDK, in layers.
//!
//! - A [`Connection`] streams batches of tagged requests to one node, and never retries.
//! - A [`Client`] has plain calls. It batches them, retries with the same bytes, fails over between
//!   endpoints, and gives up at a deadline. [`Client::sweep`] runs a chain of payments at full speed.
//! - A [`feed::FeedReader`] follows the accepted payments from a cursor, through any fault.
//! - A [`wallet::Wallet`] keeps a key and its coins in a folder, chooses coins and makes change.

mod client;
mod clock;
mod connection;
mod endpoint;
mod error;
pub mod feed;
mod leaders;
mod link;
mod lookup;
mod router;
mod sweep;
pub mod wallet;

pub use client::{Client, CoinState, PaymentState, Timeouts};
pub use connection::{Connection, PackedRequests, RequestSender, ResponseReceiver};
pub use endpoint::{ConnectArgs, Endpoint, LOCAL_ENDPOINT};
pub use error::{ConfigError, ConnectionError, Error};
pub use leaders::Leaders;
pub use lookup::FoundPayment;
pub use router::{Router, Routing};
pub use sweep::{SweepError, Swept, sweep_link};
pub use tollgate_proto::Tag;
