//! The means of doing harm that a local cluster does not have by itself.

pub mod disk;
pub mod network;
