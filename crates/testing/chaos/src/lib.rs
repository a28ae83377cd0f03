//! Faults on real processes, and a checker for what clients saw meanwhile.
//!
//! `tollgate-chaos` puts a cluster under load and runs a *scenario* in a *harness*, which can kill, pause and cut off
//! nodes and tamper with their disks. A *recording client* writes down every request and response, sends probes of its
//! own, and at the end tries to spend the coins involved. Then [`check`] judges the [`record`]. Lost or reordered
//! messages and the loss of unsynced writes are left to the simulator.

mod aftermath;
pub mod check;
mod command;
mod drill;
mod faults;
mod harness;
mod operator;
pub mod record;
mod recording_client;
mod report;
mod scenarios;
mod traffic;

pub use command::{Args, run, server_binary};
pub use faults::network::Network;
