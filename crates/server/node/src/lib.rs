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
//! Admission, the archiver and the operator's routes are crates of their own. `assembly` builds every part, and gives each
//! handles on only those that it needs.
//!
//! A node does not try to recover from its own faults. A failed disk or a panic ends the process, and the
//! other replicas carry on.

mod address;
mod as_witness;
mod assembly;
mod bad_link;
mod catching_up;
mod clocks;
pub mod config;
mod confirmation;
mod data_dir;
mod first_data;
mod footprint;
mod freezer;
mod haste;
mod join;
mod lanes;
mod lease;
mod life;
mod limits;
mod lockers;
mod losses;
mod onset;
mod partners;
mod peer_call;
mod peer_handler;
mod peer_views;
mod place;
pub mod released;
mod removals;
mod restored;
mod rotator;
mod service;
mod slowness;
mod starting;
mod steering;
mod stolen;
mod superseded;
mod tokens;
pub mod upgraded;
mod upkeep;
mod view;
mod voters;
mod watch;

pub use config::FOUNDING_DATA;
pub use data_dir::DataDir;
pub use life::run;
pub use tollgate_admission::{Audience, Claims, MAX_SIGNED_LIFE_S, MAX_SIGNED_OWNERS, check_name, new_token};
pub use tollgate_archiver::ArchiveLocation;
