//! A running witness, and the clients through which nodes and commands reach one.

mod disk;
pub mod synced_file;
mod wire;

pub use disk::create_disk;
pub use wire::ClusterId;
