//! Faults that a local cluster cannot cause by itself: damaged disks and network partitions.

pub mod clock;
pub mod disk;
pub mod network;
