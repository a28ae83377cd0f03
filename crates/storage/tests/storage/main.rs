//! Storage on a real file system, through its public interface.

mod checkpoints;
mod directory;
mod harness;
mod history;
mod log;
