//! The witnesses' addresses in the operator's folder, where a restore finds them when no node can say.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use tollgate_directory::WitnessProfile;

use crate::folders::{read_table, write_text};

const FILE: &str = "witnesses.toml";

pub fn note(admin: &Path, witness: &WitnessProfile) -> Result<()> {
    let mut addresses = read(admin)?;
    addresses.insert(witness.name.clone(), witness.peer_address.clone());
    write_text(&admin.join(FILE), &toml::to_string(&addresses)?)
}

/// By name.
pub fn read(admin: &Path) -> Result<std::collections::BTreeMap<String, String>> {
    let path = admin.join(FILE);
    let table = fs::exists(&path)?.then(|| read_table(&path)).transpose()?.unwrap_or_default();
    table.try_into().with_context(|| format!("cannot use {}", path.display()))
}
