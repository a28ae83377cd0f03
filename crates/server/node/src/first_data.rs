//! Starting a founder from a folder that it cannot change, such as a mounted secret.
//!
//! **A founder's first data reaches at most one disk.** A second would pass for the first after forgetting all that it had promised.
//! A founder usually ensures that by deleting the original. Here the archive records which disk has had it, and any other starts empty.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use tollgate_archive::Founder;
use tollgate_durable::Readers;
use tollgate_witness::{ClusterId, MARKS};

use crate::config::NodeConfig;
use crate::data_dir::{DataDir, IDENTITY, remove_durably};

/// The random number under which this disk claims the data. It outlasts a crash, and is gone before the data is first used.
const CLAIM: &str = "first-data-claim";

pub async fn copy_once(config: &NodeConfig, name: &str) -> Result<()> {
    let Some(source) = &config.first_data else { return Ok(()) };
    copy_from(source, config, name)
        .await
        .with_context(|| format!("cannot start from `first_data` {}", source.display()))
}

async fn copy_from(source: &Path, config: &NodeConfig, name: &str) -> Result<()> {
    let (disk, claim) = (DataDir(config.data_dir.clone()), config.data_dir.join(CLAIM));
    let _lock = disk.lock()?;
    let file = if config.witness.is_some() { MARKS } else { IDENTITY };
    let is_used = disk.0.join(file).try_exists()? || tollgate_storage::has_been_opened(&disk.0)?;
    if !is_used && source.join(file).try_exists()? {
        if let Some(cluster) = config.witness {
            let marks = fs::read(source.join(MARKS))?;
            if is_first_disk(config, cluster, name, &claim).await? {
                tollgate_durable::write(&disk.0.join(MARKS), Readers::Anyone, marks)?;
            }
        } else if let Some(first) = DataDir(source.into()).load()? {
            let cluster = ClusterId { ledger: first.genesis.ledger.id, epoch: first.genesis.epoch };
            if is_first_disk(config, cluster, name, &claim).await? {
                disk.stamp(&first)?;
            }
        }
    }
    Ok(remove_durably(&claim)?)
}

async fn is_first_disk(config: &NodeConfig, cluster: ClusterId, name: &str, claim: &Path) -> Result<bool> {
    if !claim.try_exists()? {
        tollgate_durable::write(claim, Readers::Anyone, rand::random::<u64>().to_le_bytes())?;
    }
    let (stores, unopened): (Vec<_>, Vec<_>) =
        config.required_archive()?.iter().map(|it| it.store()).partition(Result::is_ok);
    let (founder, stores) = (
        Founder { ledger: cluster.ledger, epoch: cluster.epoch, name },
        Vec::from_iter(stores.into_iter().flatten()),
    );
    let is_first = founder.claim(&stores, borsh::from_slice(&fs::read(claim)?)?).await?;
    if is_first || stores.is_empty() {
        unopened.into_iter().try_for_each(|store| store.map(drop))?;
    } else {
        tracing::warn!("another disk has had this founder's first data, so this one starts empty");
    }
    Ok(is_first)
}
