//! How the nodes of 657d967a show that they have accepted nothing since the upgrade's proof, and never will.
//!
//! That release passes the fence while it reaches no store, and a node that is silent may still run. So each node *leaves*: it
//! makes its data unusable for that release, and then says in the archive whether its log may have a payment beyond the proof.
//! An acked payment is in the logs of most of its shard's voters. So there is none once most voters of each shard have left without one.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_archive::{UpgradeFiles, UpgradeNote};
use tollgate_storage::small_file::Pair;
use tollgate_topology::NodeId;

use crate::released::{Identity, Log};

/// What the file `format` says while that release may use the data, and after the node has left.
const RELEASED_FORMAT: u32 = 15;
const LEFT_FORMAT: u32 = 1015;

/// Where the old shards' logs ended when the archive was proved complete.
#[derive(Clone, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct LogEnds {
    /// Drawn at random, so that a departure counts for no later proof.
    pub id: u64,
    /// By the bits of each shard's group.
    pub indexes: BTreeMap<u64, u64>,
    /// Most of each of these sets must leave.
    pub voters: Vec<Vec<NodeId>>,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Departure {
    NothingMore,
    MayHavePayments,
}

/// The data directory of a node of that release which is not running, and cannot start while this exists.
pub struct StoppedNode {
    node: NodeId,
    log: Log,
    format: Pair,
    _lock: File,
}

impl StoppedNode {
    /// `None` if the node is running, or the data is not that release's.
    pub fn open(data_dir: &Path) -> Result<Option<Self>> {
        let open = || {
            let (identity, path) = (Identity::read(data_dir)?, data_dir.join("log/LOCK"));
            let Some(Identity { node, .. }) = identity.filter(|_| path.exists()) else { return Ok(None) };
            let lock = File::open(path)?;
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => return Ok(None),
                locked => locked?,
            }
            anyhow::Ok(Some(Self {
                node,
                log: Log::read(data_dir)?,
                format: format_file(data_dir),
                _lock: lock,
            }))
        };
        open().with_context(|| format!("cannot read the log in {}", data_dir.display()))
    }

    /// Fails for a disk from well before the proof. It may be a backup, which cannot speak for its node.
    pub async fn leave(self, ends: &LogEnds, stores: &[UpgradeFiles]) -> Result<()> {
        let reaches = |shard| Some(&self.log.last_index(shard)) >= ends.indexes.get(&shard.to_bits());
        ensure!(
            self.log.shards().next().is_none() || self.log.shards().any(reaches),
            "the log of {} ends before the proof, so other nodes must report",
            self.node
        );
        self.format.save(LEFT_FORMAT, &[])?;
        let has_more = self.log.shards().any(|shard| {
            self.log.may_have_payment_after(shard, ends.indexes.get(&shard.to_bits()).copied().unwrap_or(0))
        });
        let departure = if has_more { Departure::MayHavePayments } else { Departure::NothingMore };
        for files in stores {
            files.create(UpgradeNote::Departure(ends.id, self.node), &borsh::to_vec(&departure)?).await?;
        }
        Ok(())
    }
}

/// Lets that release use the data again. Call it only if no store has the [`LogEnds`].
pub fn come_back(data_dir: &Path) -> Result<()> {
    let format = format_file(data_dir);
    if matches!(format.load(LEFT_FORMAT), Ok(Some(_))) {
        format.save(RELEASED_FORMAT, &[])?;
    }
    Ok(())
}

fn format_file(data_dir: &Path) -> Pair {
    Pair::at(data_dir.join("format"))
}
