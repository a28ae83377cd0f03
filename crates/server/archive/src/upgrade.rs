//! What the upgrade from 657d967a keeps in a store: a fence for that release, and notes of how far it has got.
//!
//! A shard of that release answers only after it has read its members' files of marks, which name entries of its log. If it
//! lacks one of those entries, it takes itself for the loser of two histories and stops, also at every later start. So the fence
//! is a mark that no log can have. The layouts here are that release's, and never change.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_payment::LedgerId;
use tollgate_topology::{GroupId, NodeId};

use crate::{Error, Result, Store, frame};

pub(crate) const NOTES: &str = "upgrade";
const MARKS: &str = "epochs/000000/marks";
const SUCCESSORS_MARKS: &str = "epochs/000001/witnesses";
const REVOCATIONS: &str = "revocations";
const RELEASED_VERSION: u32 = 4;
const FENCE: Mark = Mark { position: (u64::MAX, u64::MAX), hash: 0, released: (0, 0), replica: (0, 0) };

/// Positions are a term and an index.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Mark {
    position: (u64, u64),
    hash: u64,
    released: (u64, u64),
    replica: (u32, u32),
}

type Marks = BTreeMap<u64, Vec<Mark>>;

/// The steps of an upgrade, in their order.
#[derive(Debug, Clone, Copy)]
pub enum UpgradeNote {
    /// The fence may be there. It is empty.
    Begun,
    /// The archive is complete. It holds all else that the new cluster takes over.
    Proof,
    /// Where the old logs ended at the proof.
    Ends,
    /// What a node's log has beyond the ends with this ID.
    Departure(u64, NodeId),
    /// The new epoch has begun. It holds what the nodes start from.
    Genesis,
}

impl UpgradeNote {
    fn name(self) -> String {
        match self {
            Self::Begun => "begun".into(),
            Self::Proof => "proof".into(),
            Self::Ends => "ends".into(),
            Self::Departure(ends, node) => format!("departure-{ends:016x}-{node}"),
            Self::Genesis => "genesis".into(),
        }
    }
}

pub struct UpgradeFiles {
    pub store: Store,
    pub ledger: LedgerId,
}

impl UpgradeFiles {
    pub async fn read(&self, note: UpgradeNote) -> Result<Option<Vec<u8>>> {
        let name = format!("{NOTES}/{}", note.name());
        self.store.get(&name).await?.map(|bytes| frame::decode(&name, self.ledger, &bytes)).transpose()
    }

    /// Returns whether the store now has these very contents.
    pub async fn create(&self, note: UpgradeNote, contents: &[u8]) -> Result<bool> {
        let bytes = frame::encode(self.ledger, &contents);
        self.store.create(&format!("{NOTES}/{}", note.name()), bytes.into()).await?;
        Ok(self.read(note).await?.as_deref() == Some(contents))
    }

    /// Only a note that exists takes the right to delete, which an upgrade without a fault does not need.
    pub async fn delete(&self, note: UpgradeNote) -> Result<()> {
        if self.store.get(&format!("{NOTES}/{}", note.name())).await?.is_none() {
            return Ok(());
        }
        self.store.delete(NOTES, &[note.name()]).await
    }

    /// Whether a node of the release has ever run on this store.
    pub async fn has_marks(&self) -> Result<bool> {
        Ok(!self.store.folders(MARKS).await?.is_empty())
    }

    /// Whether a cluster that followed has ever run on it, so that the upgrade is over.
    pub async fn has_successor_run(&self) -> Result<bool> {
        Ok(!self.store.list(SUCCESSORS_MARKS).await?.is_empty())
    }

    /// The highest index that each shard has marked, by the bits of its group.
    pub async fn marked_indexes(&self) -> Result<BTreeMap<u64, u64>> {
        let mut indexes = BTreeMap::new();
        for node in self.store.folders(MARKS).await? {
            for (shard, marks) in self.true_marks(&format!("{MARKS}/{node}")).await?.1 {
                let index: &mut u64 = indexes.entry(shard).or_default();
                *index = marks.iter().map(|mark| mark.position.1).fold(*index, u64::max);
            }
        }
        Ok(indexes)
    }

    /// The hashes of the tokens that the release has revoked.
    pub async fn revocations(&self) -> Result<BTreeSet<[u8; 32]>> {
        let hash = |name: &String| hex::FromHex::from_hex(name.rsplit('/').next()?).ok();
        Ok(self.store.list(REVOCATIONS).await?.iter().filter_map(hash).collect())
    }

    pub async fn fence(&self, node: NodeId, shards: &BTreeSet<GroupId>) -> Result<()> {
        let marks = Marks::from_iter(shards.iter().map(|shard| (shard.to_bits(), vec![FENCE])));
        self.add_marks(&format!("{MARKS}/{node}"), 0, &marks).await
    }

    /// Leaves every true mark. No node may be running, since nodes copy the fence into their own files.
    pub async fn lift_fence(&self) -> Result<()> {
        for node in self.store.folders(MARKS).await? {
            let folder = format!("{MARKS}/{node}");
            let (names, kept) = self.true_marks(&folder).await?;
            let sequences = names.iter().filter_map(|it| u64::from_str_radix(it.split('-').next()?, 16).ok());
            self.add_marks(&folder, sequences.max().unwrap_or(0) + 1, &kept).await?;
            self.store.delete(&folder, &names).await?;
        }
        Ok(())
    }

    /// The names of one node's files, and all their marks but the fence.
    async fn true_marks(&self, folder: &str) -> Result<(Vec<String>, Marks)> {
        let (names, mut kept) = (self.files_of_marks(folder).await?, Marks::new());
        for name in &names {
            let path = format!("{folder}/{name}");
            let bytes = self.store.get(&path).await?.ok_or(Error::Busy)?;
            for (shard, marks) in frame::decode::<Marks>(&path, self.ledger, &bytes)? {
                kept.entry(shard).or_default().extend(marks.into_iter().filter(|it| *it != FENCE));
            }
        }
        // A node writes a new file and then deletes the old, and one listing can miss both.
        if self.files_of_marks(folder).await? == names { Ok((names, kept)) } else { Err(Error::Busy) }
    }

    async fn files_of_marks(&self, folder: &str) -> Result<Vec<String>> {
        let mut names = self.store.list_at_once(folder).await?;
        names.retain(|name| name.split('-').all(|it| u64::from_str_radix(it, 16).is_ok()));
        names.sort_unstable();
        Ok(names)
    }

    /// The file belongs to no start of the node, and supersedes no other. Readers cache files by name, so each name is new.
    async fn add_marks(&self, folder: &str, sequence: u64, marks: &Marks) -> Result<()> {
        let name =
            format!("{folder}/{sequence:012x}-{:016x}-{:016x}-{:016x}", 0, rand::random::<u64>() | 1, 0);
        let bytes = Bytes::from(frame::encode_as(RELEASED_VERSION, self.ledger, marks));
        self.store.create(&name, bytes).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_note_that_is_absent_needs_no_deletion() {
        let never_deletes =
            ThrottleConfig { wait_delete_per_call: Duration::from_secs(3600), ..Default::default() };
        let store = Store::new(Arc::new(ThrottledStore::new(InMemory::new(), never_deletes)));
        let files = UpgradeFiles { store, ledger: LedgerId([1; 16]) };
        files.delete(UpgradeNote::Proof).await.unwrap();
        files.create(UpgradeNote::Proof, &[]).await.unwrap();
        assert!(files.delete(UpgradeNote::Proof).await.is_err());
    }
}
