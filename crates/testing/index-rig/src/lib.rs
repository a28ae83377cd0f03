//! What tests of the index need: its processes, PostgreSQL servers, and receivers of webhooks. All are real, and on loopback.

mod index;
mod postgres;
mod receiver;

pub use index::{IndexApi, IndexProcess, number};
pub use postgres::Postgres;
pub use receiver::{Behaviour, Receiver};
