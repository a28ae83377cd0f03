//! The files of [marks](tollgate_topology::Mark) in one store.
//!
//! No file is ever replaced. Two processes may run as one node, and a machine that is reverted with its memory repeats a
//! write, so a replacement could erase a mark on which an answer rests. Each write creates a file in the node's folder,
//! whose name includes the hash of its contents.
//!
//! A file holds all that its start has recorded, and its name says which earlier file it *supersedes*. A reader lists the
//! folder every time, and fetches the files that none supersedes. Only their contents are cached.
//!
//! A start copies the marks of its node's other starts into its own file. It deletes a file only once it has stored one with
//! a higher name that covers it. So the folder stays small, and [a listing](crate::Store::list_at_once) misses no mark.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join_all;
use parking_lot::Mutex;
use tollgate_archive_rules::names;
use tollgate_topology::{Incarnation, LogHash, Marks, NodeId};

use crate::{Archive, Error, Result, frame};

/// A start tidies its folder after this many writes at the latest, so that one call can list it.
const TIDY_AFTER_WRITES: usize = 64;
/// How often a reader lists a folder whose files are deleted before it has fetched them.
const LISTINGS: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct FileName {
    /// Higher than that of every file that this one covers.
    sequence: u64,
    start: u64,
    hash: u64,
    /// The `hash` of the file that it supersedes, or zero.
    supersedes: u64,
}

impl FileName {
    fn parse(name: &str) -> Option<Self> {
        let numbers: Option<Vec<_>> = name.split('-').map(|it| u64::from_str_radix(it, 16).ok()).collect();
        let [sequence, start, hash, supersedes] = numbers?.try_into().ok()?;
        Some(Self { sequence, start, hash, supersedes })
    }

    fn text(&self) -> String {
        format!("{:012x}-{:016x}-{:016x}-{:016x}", self.sequence, self.start, self.hash, self.supersedes)
    }
}

/// What one process knows of the files in one store.
#[derive(Default)]
pub(crate) struct MarkFiles {
    /// What the next file will hold.
    wanted: Mutex<Marks>,
    writer: tokio::sync::Mutex<Writer>,
    /// A trial of the store wants a write, and none has succeeded since.
    is_write_demanded: AtomicBool,
    /// For each node, the files that the last reader needed.
    fetched: Mutex<BTreeMap<NodeId, BTreeMap<FileName, Arc<Marks>>>>,
}

#[derive(Default)]
struct Writer {
    sequence: u64,
    /// The last file that this start is known to have stored.
    last: Option<(FileName, Marks)>,
    writes_since_tidying: usize,
    /// Files that `last` covers. They stay until the next tidying, since a reader may just have listed them.
    covered: BTreeSet<FileName>,
}

impl MarkFiles {
    pub fn add(&self, marks: &Marks) {
        self.wanted.lock().raise(marks.iter());
    }

    pub fn demand_write(&self) {
        self.is_write_demanded.store(true, Relaxed);
    }

    /// Returns once `marks`, which have been added, are durable.
    pub async fn write(&self, archive: &Archive, own: (NodeId, Incarnation), marks: &Marks) -> Result<()> {
        let is_demanded = self.is_write_demanded.load(Relaxed);
        if !is_demanded && marks.iter().next().is_none() {
            return Ok(());
        }
        let writer = &mut *self.writer.lock().await;
        if !is_demanded && writer.last.as_ref().is_some_and(|(_, stored)| stored.covers(marks)) {
            Ok(())
        } else if writer.writes_since_tidying < TIDY_AFTER_WRITES {
            self.create(archive, own, writer).await
        } else {
            let obsolete = self.take_over(archive, own, writer).await?;
            // The marks are stored, and the regular tidying reports a store that cannot delete.
            _ = archive.store.delete(&folder(archive, own.0), &obsolete).await;
            Ok(())
        }
    }

    /// Makes all that has been added durable, and deletes the files that the last tidying found to be covered.
    pub async fn write_and_tidy(&self, archive: &Archive, own: (NodeId, Incarnation)) -> Result<()> {
        let obsolete = self.take_over(archive, own, &mut *self.writer.lock().await).await?;
        match obsolete.is_empty() {
            true => Ok(()),
            false => archive.store.delete(&folder(archive, own.0), &obsolete).await,
        }
    }

    /// Sees to it that one file of this start covers all others of its node. Returns the names that may now be deleted.
    async fn take_over(
        &self,
        archive: &Archive,
        own: (NodeId, Incarnation),
        writer: &mut Writer,
    ) -> Result<Vec<String>> {
        let (mut listed, marks) = self.list_and_fetch(archive, own.0).await?;
        self.add(&marks);
        writer.sequence = writer.sequence.max(listed.last().map_or(0, |highest| highest.sequence));
        let is_stored =
            |(name, stored): &(_, Marks)| listed.last() == Some(name) && *stored == *self.wanted.lock();
        if self.is_write_demanded.load(Relaxed) || !writer.last.as_ref().is_some_and(is_stored) {
            self.create(archive, own, writer).await?;
        }
        listed.retain(|name| writer.last.as_ref().is_some_and(|(last, _)| name < last));
        let obsolete = listed.intersection(&writer.covered).map(FileName::text).collect();
        (writer.covered, writer.writes_since_tidying) = (listed, 0);
        Ok(obsolete)
    }

    async fn create(
        &self,
        archive: &Archive,
        (node, start): (NodeId, Incarnation),
        writer: &mut Writer,
    ) -> Result<()> {
        // A write that fails may have been stored all the same.
        writer.sequence += 1;
        writer.writes_since_tidying += 1;
        let (sequence, marks) = (writer.sequence, self.wanted.lock().clone());
        let bytes = frame::encode(archive.ledger(), &marks);
        let hash = LogHash(start.0).followed_by(&[&sequence.to_le_bytes(), &bytes]).0;
        let supersedes = writer.last.as_ref().map_or(0, |(last, _)| last.hash);
        let name = FileName { sequence, start: start.0, hash, supersedes };
        archive.store.create(&format!("{}/{}", folder(archive, node), name.text()), bytes.into()).await?;
        self.fetched.lock().entry(node).or_default().insert(name, Arc::new(marks.clone()));
        writer.last = Some((name, marks));
        self.is_write_demanded.store(false, Relaxed);
        Ok(())
    }

    /// The marks of every start of a node. A damaged file counts as absent, since nothing could restore it. An empty mount
    /// point is an error.
    pub async fn read(&self, archive: &Archive, node: NodeId) -> Result<Marks> {
        Ok(self.list_and_fetch(archive, node).await?.1)
    }

    /// Reads this node's marks, and fails unless they cover those just `written`. The store may since have been replaced
    /// by an older copy, or its listings may lag. Nobody else would then see them either.
    pub async fn read_back(&self, archive: &Archive, node: NodeId, written: &Marks) -> Result<Marks> {
        let marks = self.read(archive, node).await?;
        if marks.covers(written) {
            return Ok(marks);
        }
        self.writer.lock().await.last = None;
        Err(Error::Untrusted)
    }

    /// Adds marks of any node that were found in another store. The file belongs to no start and has the lowest sequence,
    /// so it displaces nothing, and the node takes it over like any other.
    pub async fn copy_in(&self, archive: &Archive, node: NodeId, marks: &Marks) -> Result<()> {
        if self.read(archive, node).await?.covers(marks) {
            return Ok(());
        }
        let bytes = frame::encode(archive.ledger(), marks);
        let name =
            FileName { sequence: 0, start: 0, hash: LogHash(0).followed_by(&[&bytes]).0, supersedes: 0 };
        archive
            .store
            .create(&format!("{}/{}", folder(archive, node), name.text()), bytes.into())
            .await
            .map(drop)
    }

    async fn list_and_fetch(&self, archive: &Archive, node: NodeId) -> Result<(BTreeSet<FileName>, Marks)> {
        for _ in 0..LISTINGS {
            let listed = archive.store.list_at_once(&folder(archive, node)).await?;
            let listed = BTreeSet::from_iter(listed.iter().filter_map(|name| FileName::parse(name)));
            if listed.is_empty() {
                archive.check_present().await?;
            }
            if let Some(marks) = self.fetch(archive, node, listed.clone()).await? {
                return Ok((listed, marks));
            }
        }
        Err(Error::Busy)
    }

    /// `None` if a file has been deleted since it was listed.
    async fn fetch(
        &self,
        archive: &Archive,
        node: NodeId,
        mut sound: BTreeSet<FileName>,
    ) -> Result<Option<Marks>> {
        let mut files = self.fetched.lock().get(&node).cloned().unwrap_or_default();
        loop {
            let superseded = BTreeSet::from_iter(sound.iter().map(|name| name.supersedes));
            let needed =
                Vec::from_iter(sound.iter().copied().filter(|name| !superseded.contains(&name.hash)));
            files.retain(|name, _| needed.contains(name));
            if files.len() == needed.len() {
                break;
            }
            let reads = needed.into_iter().filter(|name| !files.contains_key(name)).map(|name| async move {
                (name, archive.read_small(&format!("{}/{}", folder(archive, node), name.text())).await)
            });
            for (name, read) in join_all(reads).await {
                match read {
                    Ok(Some(marks)) => _ = files.insert(name, Arc::new(marks)),
                    Ok(None) => return Ok(None),
                    Err(Error::Damaged { .. }) => _ = sound.remove(&name),
                    Err(error) => return Err(error),
                }
            }
        }
        let mut marks = Marks::default();
        marks.raise(files.values().flat_map(|file| file.iter()));
        self.fetched.lock().insert(node, files);
        Ok(Some(marks))
    }
}

/// The nodes that have a folder of marks.
pub(crate) async fn nodes_with_marks(archive: &Archive) -> Result<Vec<NodeId>> {
    let folders = archive.store.folders(&names::all_marks(archive.epoch().number)).await?;
    Ok(folders.iter().filter_map(|name| name.strip_prefix('n')?.parse().ok().map(NodeId)).collect())
}

fn folder(archive: &Archive, node: NodeId) -> String {
    names::marks(archive.epoch().number, node)
}
