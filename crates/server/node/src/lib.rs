//! A running node: the sockets, threads and clocks around the deterministic lanes, which make all decisions.
//!
//! ```text
//!  clients ─► API ─► admission ─► signature threads ─► lanes ◄─► mesh ◄─► other nodes
//!     ▲     (tokio)                                    │   ▲    (tokio)
//!     └──────────────────── answers ───────────────────┘   └─► storage
//! ```
//!
//! Every arrow carries batches, which are as large as whatever has gathered while the next stage was busy.
//! So a busy node takes locks and wakes threads once for many payments, and an idle one does not wait.
//! Only the mesh's budget of packets sets a pace, which the lanes and the log follow.
//!
//! The API and the mesh each have a tokio runtime of their own, so that no client can delay a message between replicas.
//!
//! A node does not try to recover from its own faults. A failed disk or a panic ends the process, and the
//! other replicas carry on.

mod access;
mod admission;
mod alarms;
mod archive;
mod audit;
mod backpressure;
mod catching_up;
mod chart;
mod coalesce;
pub mod config;
mod confirmation;
mod console;
mod data_dir;
mod feed;
mod footprint;
mod guards;
mod join;
mod lanes;
mod life;
mod meters;
mod metrics;
mod node;
mod party_queues;
mod peer_views;
mod place;
mod process;
mod rate_limit;
mod restartable;
mod routes;
mod signatures;
mod slowness;
mod spent;
mod starting;
mod traces;
mod upkeep;

pub use access::{check_name, new_token};
pub use archive::ArchiveLocation;
pub use data_dir::{DataDir, FOUNDING_DATA};
pub use life::run;
