//! What an upgrade reads in a data directory of 657d967a. The layouts are that release's, and never change.

mod log;

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use tollgate_directory::{Credential, NodeRecord, TagKey};
use tollgate_payment::Ledger;
use tollgate_storage::{FailureKind, small_file::Pair};
use tollgate_topology::NodeId;

pub use crate::place::Place;
pub(crate) use log::Log;

const VERSION: u32 = 11;

/// How its `identity` file begins.
#[derive(BorshDeserialize)]
pub(crate) struct Identity {
    pub node: NodeId,
    pub ledger: Ledger,
    pub tag_key: TagKey,
}

/// How its `view` file begins. Nothing else has the hashes of the tokens.
#[derive(BorshDeserialize)]
pub struct View {
    pub version: u64,
    _provenance: Provenance,
    pub nodes: Vec<NodeRecord>,
    _shards: (Vec<u32>, Vec<Route>),
    _directory: Route,
    pub credentials: Vec<Credential>,
    pub revoked: BTreeSet<[u8; 32]>,
}

/// Tenures, moves, the era, the passed version, and its authors.
type Provenance = (Vec<(u64, u64)>, Vec<(u64, u64)>, (u64, u32), u64, Vec<u64>);
/// The group, its range, its members, its term and its leader.
type Route = (u64, (u32, u32), Membership, u64, Option<u32>);
/// The version, each replica with its vote and incarnation, the one that leaves, and a position.
type Membership = (u32, Vec<((u32, u32), bool, Option<u64>)>, Option<(u32, u32)>, (u64, u64));

impl Identity {
    /// `None` unless that release wrote the data directory.
    pub(crate) fn read(data_dir: &Path) -> Result<Option<Self>> {
        read(&data_dir.join("identity"))
    }
}

/// Whether the data lies where its node last ran, and so is no copy.
pub fn is_in_place(data_dir: &Path) -> Result<bool> {
    Ok(read(&data_dir.join("place"))? == Some(Place::of(data_dir)?))
}

impl View {
    /// `None` if there is no such file, or another build wrote it.
    pub fn read(file: &Path) -> Result<Option<Self>> {
        read(file)
    }
}

fn read<T: BorshDeserialize>(file: &Path) -> Result<Option<T>> {
    let bytes = match Pair::at(file.into()).load(VERSION) {
        Err(failure) if matches!(failure.kind, FailureKind::Version | FailureKind::Corrupt) => None,
        loaded => loaded?,
    };
    let decoded = bytes.map(|bytes| T::deserialize(&mut &bytes[..])).transpose();
    decoded.with_context(|| format!("cannot read {}", file.display()))
}
