//! A whole cluster in one thread, on simulated time, networks and disks.
//!
//! It runs the lanes that ship: validator, ledger, replicas, directory and Raft. Everything else follows
//! from a seed, so whatever goes wrong goes wrong again, the same way, with a trace.
//!
//! - `mix` draws the kind of run, and `script` plays it; `attacks` are scripts for what chance does not find;
//! - `server`, `network`, `disk` and `clock` stand in for the machines;
//! - `workload` and `clients` ask, `faults` and `ambush` break things, and `operator` reshapes the cluster;
//! - `books` judges every answer, `chronicle` every replica, `claims` how long claims last, and `starvation`
//!   how long rivals can keep a coin from its owner.
//!
//! It leaves out signatures, TLS, admission and the real storage, which have tests of their own.

mod agenda;
mod ambush;
mod attacks;
mod books;
mod chronicle;
mod claims;
mod clients;
mod clock;
mod damage;
mod dice;
mod disk;
mod faults;
mod mix;
mod network;
mod operator;
mod report;
mod script;
mod server;
mod starvation;
mod twins;
mod workload;
mod world;
mod zone_loss;

pub use attacks::Attack;
pub use report::{Report, Violation, run, run_all, run_attack};
