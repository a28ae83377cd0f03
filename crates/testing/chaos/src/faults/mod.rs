//! Faults that a local cluster cannot cause by itself: damaged disks, network partitions and slow processors.

pub mod disk;
pub mod network;
pub mod preload;
pub mod throttle;
