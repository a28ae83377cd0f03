//! Fuzz targets for the ways by which bytes reach a node. `scripts/fuzz` runs them under libFuzzer.
//!
//! Each module has a `check`, which takes any bytes and panics if it finds a bug, and `seeds` to start from.

pub mod api;
pub mod payment;
pub mod peer_frames;
pub mod policy;
pub mod stored_files;

pub struct Target {
    pub name: &'static str,
    pub check: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 5] = [
    Target { name: "api", check: api::check, seeds: api::seeds },
    Target { name: "payment", check: payment::check, seeds: payment::seeds },
    Target { name: "peer_frames", check: peer_frames::check, seeds: peer_frames::seeds },
    Target { name: "policy", check: policy::check, seeds: policy::seeds },
    Target { name: "stored_files", check: stored_files::check, seeds: stored_files::seeds },
];

#[test]
fn every_target_passes_its_seeds() {
    for Target { check, seeds, .. } in TARGETS {
        seeds().iter().for_each(|seed| check(seed));
    }
}
