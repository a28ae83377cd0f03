//! A cluster on one machine: a process for each node and witness, with real sockets, disks and certificates.
//!
//! [`LocalCluster`] does what an operator would, through the `tollgate` binary: `init` writes the folders
//! and `node` runs each one. Nodes and witnesses are each numbered from zero. No process outlives its cluster, even if the
//! program that made the cluster is killed.
//!
//! ```no_run
//! # async fn example() -> anyhow::Result<()> {
//! use tollgate_local::{LocalCluster, Spec};
//!
//! let mut cluster = LocalCluster::temporary(Spec::new(3))?;
//! cluster.start().await?;
//! cluster.node_mut(0).kill();
//! cluster.node_mut(0).start()?;
//! cluster.wait_until_ready().await
//! # }
//! ```

mod cluster;
mod node;
mod spec;

pub use cluster::LocalCluster;
pub use node::LocalNode;
pub use spec::{Addresses, Spec};
