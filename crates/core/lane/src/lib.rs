//! One thread's worth of a node, with no socket, clock or disk of its own.
//!
//! A [`Lane`] joins the parts that decide: a validator, the replicas whose groups have its lane key, and
//! an agent that talks to the directory. Events go in through its methods, and [`Lane::poll`] gives the
//! effects. A node runs one lane for every few cores. The simulator runs the very same code.

mod group;
mod lane;
mod message;
mod report;

pub use lane::{Config, Lane, Output, Tuning};
pub use message::{Inspection, Message};
pub use report::{ReplicaStats, Stats};
pub use tollgate_ledger::{Audit, Tuning as LedgerTuning};
pub use tollgate_multiraft::{Phase, Status, Superseded, Tuning as ReplicaTuning};
pub use tollgate_validator::Tuning as ValidatorTuning;
