//! A running witness, and the clients through which nodes and commands reach one. `tollgate-witness-rules` has the rules.
//!
//! ```text
//!  lane ──write──► the witness's one thread: read all, one synced write, reply ──► network thread ──► lane
//! ```
//!
//! Every payment waits for that round trip, so no timer or further thread is on it. The witness's copies in the archive,
//! its metrics and its handshakes run on other threads.

mod client;
mod copies;
mod desk;
mod disk;
mod hearing;
mod lookout;
mod operator;
mod probes;
mod revoked;
mod server;
mod synced_file;
mod uncopied;
mod wire;

pub use client::{Sent, WitnessAddress, WitnessClient};
pub use copies::StoreOpener;
pub use disk::{MARKS, create_disk};
pub use lookout::{Look, Sought};
pub use operator::{admit_restore, last_rotation, read_marks, retire};
pub use revoked::{revoked_at_witness, revoked_in_archive};
pub use server::{WitnessConfig, WitnessServer};
pub use wire::{ClusterId, WitnessStatus};
