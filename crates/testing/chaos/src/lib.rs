//! Faults on real processes, and a checker for what clients saw meanwhile.
//!
//! `tollgate-chaos` puts a cluster under load and plays a *scenario* on a *stage*, which can kill, pause
//! and cut off nodes and tamper with their disks. A *witness* records every question and answer, asks
//! awkward questions of its own, and at the end tries to spend. Then [`check`] judges the [`record`].

pub mod check;
mod command;
mod faults;
mod harness;
mod operator;
pub mod record;
mod recording_client;
mod report;
mod scenarios;
mod traffic;

pub use command::{Args, run, server_binary};
