//! Raft groups.

pub mod disk;
mod machine;

pub use machine::Machine;
