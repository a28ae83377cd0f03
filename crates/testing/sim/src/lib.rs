//! A deterministic simulator: a whole cluster in one thread, on simulated time, networks and disks.
//!
//! It runs the production code of a lane: validator, ledger, replicas, directory and Raft. Every random choice follows
//! from one seed, so a failure can be replayed exactly, with tracing turned on.
//!
//! A run has two phases. During the *storm*, clients submit payments while faults are injected. Then the faults end,
//! and the cluster must recover: claims end, every client gets an answer, and every group is repaired. Safety is
//! checked throughout both phases.
//!
//! - `mix` draws the parameters of a run, and `script` runs its two phases;
//! - `attacks` are scripted scenarios, for bugs that random faults are unlikely to find;
//! - `server`, `network`, `disk`, `clock` and `witnesses` simulate the machines, and `archive` the object store;
//! - `workload` and `clients` send requests, `faults` and `reverts` inject faults, and `operator` reshapes the cluster;
//! - `ledger_checker` checks every response, `raft_checker` every replica, `witnesses` every mark,
//!   `archive_checker` every upload, `claims` how long claims last, and
//!   `starvation` how long rivals can keep a coin from its owner.
//!
//! It leaves out signatures, TLS, admission and the real storage, which have tests of their own.

mod addresses;
mod archive;
mod archive_checker;
mod archive_stores;
mod attacks;
mod claims;
mod clients;
mod clock;
mod damage;
mod disk;
mod drops;
mod event_queue;
mod excuses;
mod faults;
mod freezer;
mod horizon;
mod ledger_checker;
mod mix;
mod network;
mod operator;
mod processor;
mod raft_checker;
mod registrar;
mod report;
mod reverts;
mod rng;
mod rollback_fault;
mod samples;
mod scenario;
mod script;
mod server;
mod starvation;
mod time_checker;
mod twin_fault;
mod twins;
mod wall_clocks;
mod witnesses;
mod workload;
mod world;
mod zone_loss;

pub use attacks::{Attack, WitnessedAttack};
pub use disk::{DiskImage, DiskQueue, Drive, SimDisk};
pub use report::{SimReport, Violation, run_all};
pub use rng::SimRng;
pub use samples::{Sample, sample_messages};
pub use scenario::Scenario;
