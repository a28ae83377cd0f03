//! Many Raft groups on one thread, with no socket, clock or disk of their own.
//!
//! The `raft` crate elects leaders and copies logs. This crate adds what it leaves to its user:
//!
//! - `greeting`, `rejoin`: a start is safe even when the disk has silently gone back in time;
//! - `starts`, `supersede`: a process stops counting once another has started as the same node;
//! - `serve`: batched proposals, and reads that a quorum confirms;
//! - `checkpoint`, `snapshot`: state is copied out piece by piece while entries go on being applied;
//! - `moves`, `split`: a group changes its members and its range through its own log.
//!
//! A [`MultiRaft`] takes messages, disk completions and the time, and gives messages back. It knows nothing of
//! what the entries mean: that is up to each group's [`StateMachine`].

pub mod disk;
mod host;
mod incarnations;
mod io;
mod log;
mod machine;
mod message;
mod raft_node;
mod replica;
mod starts;
mod timeouts;
mod tuning;
mod vouch;

pub use host::{FoundingGroup, MultiRaft, Superseded};
pub use machine::StateMachine;
pub use message::ReplicaMessage;
pub use replica::{Phase, ReplicaStatus};
pub use tuning::ReplicaTuning;
