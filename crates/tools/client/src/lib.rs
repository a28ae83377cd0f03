//! The Rust SDK, in layers.
//!
//! - A [`Connection`] streams batches of tagged requests to one node, and never retries.
//! - A [`dispatch::Dispatcher`] gets a final answer to each of very many requests. It batches them, balances over a
//!   few endpoints, keeps a window, retries with the same bytes, and fails over.
//! - A [`Client`] has plain calls on top of that, and gives up at a deadline. [`Client::sweep`] runs a chain of
//!   payments at full speed.
//! - An [`Account`] signs for an owner, with [keys](SigningKey) that may be kept elsewhere.
//! - A [`feed::FeedReader`] follows the accepted payments from a cursor, through any fault.
//! - An [`index::Index`] gives an owner's balance and history, waits for an invoice, and sets webhooks.
//! - [`Transfers`] moves money between accounts, once for each key. Most programs need no more.
//! - A [`wallet::Wallet`] keeps a key and its coins in a folder, chooses coins and makes change.

mod account;
mod calls;
mod client;
mod clock;
mod connection;
pub mod dispatch;
mod endpoint;
mod error;
pub mod feed;
pub mod index;
mod issuer;
mod leaders;
mod lookup;
mod present;
mod sweep;
mod tls_check;
mod transfers;
pub mod wallet;

pub use account::{Account, AccountError, KeyError, Message, SigningKey, read_signature};
pub use client::{Client, CoinState, PaymentState, Timeouts};
pub use connection::{Connection, PackedRequests, RequestSender, ResponseReceiver};
pub use endpoint::{ConnectArgs, Endpoint, LOCAL_ENDPOINT};
pub use error::{ConfigError, ConnectionError, Error, TryError};
pub use lookup::FoundPayment;
pub use present::{Present, id_at};
pub use sweep::{SweepError, Swept, sweep_link};
pub use tollgate_proto::Tag;
pub use transfers::{Details, Refund, TransferError, Transfers};
