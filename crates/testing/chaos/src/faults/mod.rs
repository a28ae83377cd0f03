//! Faults that a local cluster cannot cause by itself: damaged disks and network partitions.

pub mod disk;
pub mod network;
pub mod preload;
