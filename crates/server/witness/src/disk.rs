//! A witness's data directory.

use std::path::Path;

use anyhow::{Context, Result};

use crate::{ClusterId, synced_file::SyncedFile};

/// Creates the first disk of the witness called `name`. Its ID must be random.
pub fn create_disk(data_dir: &Path, cluster: ClusterId, name: &str, disk: u64) -> Result<()> {
    let (path, label) = (data_dir.join("marks"), borsh::to_vec(&(cluster, name, disk))?);
    SyncedFile::create(&path, label, &[])
        .map(drop)
        .with_context(|| format!("cannot create {}", path.display()))
}
