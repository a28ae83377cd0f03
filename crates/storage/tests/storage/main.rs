//! Storage on a real file system, through its public interface.

mod checkpoints;
mod damage;
mod directory;
mod full_disk;
mod harness;
mod history;
mod log;
