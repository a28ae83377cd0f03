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

mod attacks;
mod claims;
mod clients;
mod clock;
mod damage;
mod disk;
mod event_queue;
mod faults;
mod ledger_checker;
mod mix;
mod network;
mod operator;
mod raft_checker;
mod report;
mod rng;
mod rollback_fault;
mod script;
mod server;
mod starvation;
mod twins;
mod workload;
mod world;
mod zone_loss;

pub use attacks::Attack;
pub use report::{SimReport, Violation, run, run_all, run_attack};
