//! Checkpoints: a sealed file for each group, with a frame for each piece of its state.
//!
//! History is not in these files. It only grows, so the node's one store serves every checkpoint. But the
//! log cannot bring back rows from before a checkpoint, so each notes which edition of the history it needs.

use std::{
    collections::HashMap,
    fs,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tollgate_replica::disk::Header;
use tollgate_topology::GroupId;

use crate::{
    FORMAT_VERSION, dir,
    failure::{At, Result},
    sealed::{SealedFile, Writer},
};

#[derive(BorshSerialize, BorshDeserialize)]
struct Summary {
    group: GroupId,
    header: Header,
    pieces: Vec<Range<u64>>,
    history_edition: u64,
}

pub struct Checkpoint {
    file: SealedFile,
    summary: Summary,
}

impl Checkpoint {
    pub fn header(&self) -> &Header {
        &self.summary.header
    }

    pub fn piece_count(&self) -> u64 {
        self.summary.pieces.len() as u64
    }

    pub fn piece(&self, number: u64) -> Result<Vec<u8>> {
        self.file.read(self.summary.pieces[number as usize].clone())
    }
}

/// A checkpoint that is being written. Dropping it discards it.
pub struct Draft {
    writer: Writer,
    summary: Summary,
}

impl Draft {
    pub fn append(&mut self, piece: &[u8]) -> Result<()> {
        self.summary.pieces.push(self.writer.append(piece)?);
        Ok(())
    }
}

/// The finished checkpoints of all lanes.
pub struct Checkpoints {
    dir: PathBuf,
    by_group: Mutex<HashMap<GroupId, Arc<Checkpoint>>>,
}

impl Checkpoints {
    /// Opens the checkpoints of `groups` and deletes all else: drafts, and what a crash left of a group that
    /// was leaving, which must not be taken for the checkpoint of its next replica here.
    pub fn open(dir: &Path, groups: impl Iterator<Item = GroupId>) -> Result<Self> {
        let groups: HashMap<_, _> = groups.map(|group| (path_of(dir, group), group)).collect();
        let mut by_group = HashMap::new();
        for path in dir::list(dir)? {
            let Some(&group) = groups.get(&path) else {
                fs::remove_file(&path).at(&path)?;
                continue;
            };
            let (file, summary) = SealedFile::open::<Summary>(&path, FORMAT_VERSION)?;
            if summary.group != group {
                return Err(file.damage(&format!("it is the checkpoint of group {}", summary.group)));
            }
            by_group.insert(group, Arc::new(Checkpoint { file, summary }));
        }
        // For those deletions, and for a checkpoint that a killed process had only just put in place.
        dir::sync(dir)?;
        Ok(Self { dir: dir.to_owned(), by_group: Mutex::new(by_group) })
    }

    pub fn get(&self, group: GroupId) -> Option<Arc<Checkpoint>> {
        self.by_group.lock().get(&group).cloned()
    }

    pub fn needed_history_edition(&self) -> u64 {
        self.by_group.lock().values().map(|it| it.summary.history_edition).max().unwrap_or(0)
    }

    pub fn begin(&self, group: GroupId, header: Header) -> Result<Draft> {
        let writer = Writer::create(&path_of(&self.dir, group), FORMAT_VERSION)?;
        Ok(Draft { writer, summary: Summary { group, header, pieces: Vec::new(), history_edition: 0 } })
    }

    /// Returns the checkpoint that it replaced, which takes a while to drop.
    pub fn finish(&self, draft: Draft, history_edition: u64) -> Result<Option<Arc<Checkpoint>>> {
        let summary = Summary { history_edition, ..draft.summary };
        let file = draft.writer.seal(&summary)?;
        Ok(self.by_group.lock().insert(summary.group, Arc::new(Checkpoint { file, summary })))
    }

    pub fn delete(&self, group: GroupId) -> Result<()> {
        let Some(checkpoint) = self.by_group.lock().remove(&group) else { return Ok(()) };
        checkpoint.file.delete()?;
        dir::sync(&self.dir)
    }
}

fn path_of(dir: &Path, group: GroupId) -> PathBuf {
    dir.join(format!("{group}-{}", group.lane_key()))
}
