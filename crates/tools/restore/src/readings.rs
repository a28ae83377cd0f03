//! Which salvaged disks may have more to give.
//!
//! Entries become payments only on a shard's state, so an annex is of use only while a disk with that state is being salvaged. So
//! are the marks. Each run of salvage therefore notes which of those it had. **While a shard may lack payments, every disk with a
//! log of it must have been read with all that the stores now have.** Then no order of the disks could have given more.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tollgate_multiraft::Vote;
use tollgate_topology::IdRange;

use crate::{OldCluster, OldEpoch};

/// What one run of salvage has read.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Reading {
    /// The node's name and the disk's path.
    pub disk: String,
    pub vote: Vote,
    /// The range of each of its logs, before any entry of an annex.
    pub logs: Vec<IdRange>,
    pub had_marks: bool,
    /// The names of the pieces of annexes.
    pub annexes: BTreeSet<String>,
}

/// A disk that must be salvaged again.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Unfinished {
    disk: String,
    /// That of its reading.
    file: String,
}

impl fmt::Display for Unfinished {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { disk, file } = self;
        write!(
            f,
            "{disk} may have more to give. Salvage it again, or if it is gone, delete {file} from every store"
        )
    }
}

impl Reading {
    /// A disk may have been mounted elsewhere since, or its node may have run.
    fn is_of_same_disk(&self, other: &Self) -> bool {
        self.vote == other.vote || (self.vote.node(), &self.disk) == (other.vote.node(), &other.disk)
    }

    /// `annexes` has the first prefix of each piece's shard.
    fn is_outdated(&self, lacking: &[IdRange], has_marks: bool, annexes: &BTreeMap<String, u32>) -> bool {
        let matters = |&first: &u32| {
            [lacking, &self.logs].iter().all(|it| it.iter().any(|it| it.contains_prefix(first)))
        };
        let has_lacking_log = || lacking.iter().any(|range| self.logs.iter().any(|it| it.overlaps(range)));
        (self.had_marks != has_marks && has_lacking_log())
            || annexes.iter().any(|(name, first)| !self.annexes.contains(name) && matters(first))
    }
}

impl OldEpoch {
    /// The disks that may have more payments of the `lacking` ranges than salvage has taken from them.
    pub(crate) async fn unfinished(
        &self,
        lacking: &[IdRange],
        old_cluster: OldCluster,
    ) -> Result<Vec<Unfinished>> {
        if lacking.is_empty() || old_cluster == OldCluster::LeftRunning {
            return Ok(Vec::new());
        }
        let names = try_join_all(self.tails().map(async |it| it.list_readings().await)).await?;
        let has_marks = self.read_marks().await?.is_some_and(|it| !it.is_empty());
        let (annexes, mut outdated, mut current) = (self.stored_annexes().await?, Vec::new(), Vec::new());
        for file in BTreeSet::from_iter(names.concat()) {
            for reading in self.read_salvaged::<Reading>(vec![file.clone()]).await? {
                match reading.is_outdated(lacking, has_marks, &annexes) {
                    true => outdated.push((file.clone(), reading)),
                    false => current.push(reading),
                }
            }
        }
        outdated.retain(|(_, reading)| !current.iter().any(|it| it.is_of_same_disk(reading)));
        Ok(outdated.into_iter().map(|(file, reading)| Unfinished { disk: reading.disk, file }).collect())
    }
}
