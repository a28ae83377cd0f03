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
//!
//! An empty folder does not show that its node has answered nothing. So a node enters a *register* with its first file, and
//! its marks are [missing](Marks::missing) if it is registered and has no file, or if a file that counts is damaged. It must not
//! hide that by writing the marks of a disk that may be old. So a start writes nothing until it knows what earlier ones wrote.
//!
//! A folder may also lose just its newest files, or be put back from an earlier copy. So a node's entry in the register has its
//! *floor*: a sequence that the folder has reached. The regular write raises it. Rounds do not read other nodes' floors, which would
//! cost a call for each. But a process reads its own before it writes, since its memory may have gone back in time.
//!
//! A loss has a [number](tollgate_topology::Losses): the floor if the folder is empty, and the hash in the name of the damaged file
//! otherwise. Both stay the same until the marks are back. The floor is new once the regular write has raised it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{join_all, try_join3};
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

/// Marks that cover those of this node's earlier starts, once some store or the node itself has given them.
pub(crate) type EarlierMarks = Arc<Mutex<Option<Marks>>>;

/// What a reader has found in a node's folder.
struct Folder {
    listed: BTreeSet<FileName>,
    /// Those that no sound file supersedes.
    damaged: Vec<FileName>,
    marks: Marks,
}

/// What one process knows of the files in one store.
#[derive(Default)]
pub(crate) struct MarkFiles {
    /// All stores share it.
    earlier: EarlierMarks,
    /// What the next file will hold.
    wanted: Mutex<Marks>,
    writer: tokio::sync::Mutex<Writer>,
    /// A trial of the store wants a write, and none has succeeded since.
    is_write_demanded: AtomicBool,
    /// The last look at the floor ended in [`Error::WentBack`].
    has_gone_back: AtomicBool,
    /// For each node, the files that the last reader needed.
    fetched: Mutex<BTreeMap<NodeId, BTreeMap<FileName, Arc<Marks>>>>,
}

#[derive(Default)]
struct Writer {
    /// This start has once found its node's marks here, or found that there never were any.
    has_read_own: bool,
    is_registered: bool,
    /// What this start has last put in the register.
    floor: u64,
    sequence: u64,
    /// The last file that this start is known to have stored.
    last: Option<(FileName, Marks)>,
    writes_since_tidying: usize,
    /// Files that `last` covers. They stay until the next tidying, since a reader may just have listed them.
    covered: BTreeSet<FileName>,
}

impl MarkFiles {
    pub fn sharing(earlier: EarlierMarks) -> Self {
        Self { earlier, ..Self::default() }
    }

    pub fn add_earlier(&self, marks: &Marks) {
        self.earlier.lock().get_or_insert_default().raise(marks.iter());
    }

    /// Call it before any write. It fails if this start cannot tell what earlier ones wrote here. Only a store that
    /// `is_believed` can tell that for the others.
    pub async fn prepare(&self, archive: &Archive, node: NodeId, is_believed: bool) -> Result<()> {
        let writer = &mut *self.writer.lock().await;
        if writer.has_read_own || writer.last.is_some() {
            return Ok(());
        }
        let (floor, Folder { marks: found, .. }) = self.check_against_floor(archive, node).await?;
        writer.sequence = writer.sequence.max(floor);
        self.add(&found);
        writer.has_read_own = found.missing.is_empty();
        if is_believed && is_intact(&found) {
            self.add_earlier(&found);
        }
        if writer.has_read_own || self.earlier.lock().is_some() { Ok(()) } else { Err(Error::MarksMissing) }
    }

    pub fn add(&self, marks: &Marks) {
        self.wanted.lock().raise(marks.iter());
    }

    pub fn demand_write(&self) {
        self.is_write_demanded.store(true, Relaxed);
    }

    pub fn has_to_write(&self, marks: &Marks) -> bool {
        self.is_write_demanded.load(Relaxed) || marks.iter().next().is_some()
    }

    /// Returns once `marks`, which have been added, are durable.
    pub async fn write(&self, archive: &Archive, own: (NodeId, Incarnation), marks: &Marks) -> Result<()> {
        let is_demanded = self.is_write_demanded.load(Relaxed);
        let writer = &mut *self.writer.lock().await;
        if !is_demanded && writer.last.as_ref().is_some_and(|(_, stored)| stored.covers(marks)) {
            Ok(())
        } else if writer.writes_since_tidying < TIDY_AFTER_WRITES {
            self.catch_up_with_floor(archive, own.0, writer).await?;
            self.create(archive, own, writer).await
        } else {
            let obsolete = self.take_over(archive, own, writer).await?;
            // The marks are stored, and the regular tidying reports a store that cannot delete.
            let folder = folder(archive, own.0);
            _ = archive.store.with_second_request(|| archive.store.delete(&folder, &obsolete)).await;
            Ok(())
        }
    }

    /// Makes all that has been added durable, and deletes the files that the last tidying found to be covered.
    pub async fn write_and_tidy(&self, archive: &Archive, own: (NodeId, Incarnation)) -> Result<()> {
        let (obsolete, floor) = {
            let writer = &mut *self.writer.lock().await;
            let obsolete = self.take_over(archive, own, writer).await?;
            (obsolete, writer.last.as_ref().map(|(last, _)| last.sequence).filter(|&it| it != writer.floor))
        };
        // No round waits for this.
        if let Some(floor) = floor {
            let name = names::writer(archive.epoch().number, own.0);
            archive.store.replace(&name, frame::encode(archive.ledger(), &floor).into()).await?;
            self.writer.lock().await.floor = floor;
        }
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
        self.catch_up_with_floor(archive, own.0, writer).await?;
        let Folder { mut listed, marks, .. } = self.list_and_fetch(archive, own.0).await?;
        self.add(&marks);
        self.earlier.lock().iter().for_each(|earlier| self.add(earlier));
        if listed.is_empty() || !marks.missing.is_empty() {
            (writer.last, writer.is_registered) = (None, false);
        }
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

    /// A floor beyond this process's own files is the work of a twin, or of this machine before it was reverted with its memory.
    /// If the store has lost those later marks, a write would hide that.
    async fn catch_up_with_floor(&self, archive: &Archive, node: NodeId, writer: &mut Writer) -> Result<()> {
        if read_floor(archive, node).await? > writer.sequence {
            let (floor, Folder { marks, .. }) = self.check_against_floor(archive, node).await?;
            if !marks.missing.is_empty() {
                self.has_gone_back.store(true, Relaxed);
                return Err(Error::WentBack);
            }
            self.add(&marks);
            writer.sequence = writer.sequence.max(floor);
        }
        self.has_gone_back.store(false, Relaxed);
        Ok(())
    }

    /// Looks again at a loss that a write has found, since a round that writes nothing must not pass over it either.
    pub async fn recheck_known_loss(&self, archive: &Archive, node: NodeId) -> Result<()> {
        if !self.has_gone_back.load(Relaxed) {
            return Ok(());
        }
        self.catch_up_with_floor(archive, node, &mut *self.writer.lock().await).await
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
        if writer.last.is_none() {
            self.earlier.lock().iter().for_each(|earlier| self.add(earlier));
        }
        let (sequence, marks) = (writer.sequence, self.wanted.lock().clone());
        let bytes = frame::encode(archive.ledger(), &marks);
        let hash = LogHash(start.0).followed_by(&[&sequence.to_le_bytes(), &bytes]).0;
        let supersedes = writer.last.as_ref().map_or(0, |(last, _)| last.hash);
        let name = FileName { sequence, start: start.0, hash, supersedes };
        archive.store.ensure(&format!("{}/{}", folder(archive, node), name.text()), bytes.into()).await?;
        if !writer.is_registered {
            register(archive, node).await?;
            writer.is_registered = true;
        }
        self.fetched.lock().entry(node).or_default().insert(name, Arc::new(marks.clone()));
        writer.last = Some((name, marks));
        self.is_write_demanded.store(false, Relaxed);
        Ok(())
    }

    /// The marks of every start of a node, which may be [missing](Marks::missing). An empty mount point is an error.
    pub async fn read(&self, archive: &Archive, node: NodeId) -> Result<Marks> {
        Ok(self.list_and_fetch(archive, node).await?.marks)
    }

    /// Like [`Self::read`], but they are also missing if the folder has lost its newest files.
    pub async fn read_checked(&self, archive: &Archive, node: NodeId) -> Result<Marks> {
        Ok(self.check_against_floor(archive, node).await?.1.marks)
    }

    /// The floor is read first, since it is written last.
    async fn check_against_floor(&self, archive: &Archive, node: NodeId) -> Result<(u64, Folder)> {
        let floor = read_floor(archive, node).await?;
        let mut found = self.list_and_fetch(archive, node).await?;
        if found.listed.last().map_or(0, |highest| highest.sequence) < floor {
            // A round does not look for this loss, and must arrive at the same number for any other.
            found.marks.missing.entry(node).or_insert(0);
        }
        Ok((floor, found))
    }

    /// Reads this node's marks, and fails unless they cover those just `written`. The store may since have been replaced
    /// by an older copy, or its listings may lag. Nobody else would then see them either.
    pub async fn read_back(&self, archive: &Archive, node: NodeId, written: &Marks) -> Result<Marks> {
        let marks = self.read(archive, node).await?;
        if marks.covers(written) {
            return Ok(marks);
        }
        let writer = &mut *self.writer.lock().await;
        (writer.last, writer.is_registered) = (None, false);
        Err(Error::Untrusted)
    }

    /// Adds all the marks of any node, as they were found in another store. The file belongs to no start and supersedes
    /// none, so it displaces nothing, and the node takes it over like any other.
    pub async fn copy_in(&self, archive: &Archive, node: NodeId, marks: &Marks) -> Result<()> {
        let (floor, Folder { listed, damaged, marks: found }) =
            self.check_against_floor(archive, node).await?;
        // Even a node that has no marks needs a file, since it is registered next.
        if !listed.is_empty() && found.missing.is_empty() && found.covers(marks) {
            return Ok(());
        }
        let bytes = frame::encode(archive.ledger(), marks);
        // An earlier copy of the same marks may be the file that is damaged.
        let hash = LogHash(rand::random()).followed_by(&[&bytes]).0;
        let name = FileName { sequence: floor, start: 0, hash, supersedes: 0 };
        archive.store.create(&format!("{}/{}", folder(archive, node), name.text()), bytes.into()).await?;
        if !damaged.is_empty() {
            let names = Vec::from_iter(damaged.iter().map(FileName::text));
            archive.store.delete(&folder(archive, node), &names).await?;
        }
        Ok(())
    }

    async fn list_and_fetch(&self, archive: &Archive, node: NodeId) -> Result<Folder> {
        let mut floor = None;
        for _ in 0..LISTINGS {
            let listed = archive.store.list_at_once(&folder(archive, node)).await?;
            let listed = BTreeSet::from_iter(listed.iter().filter_map(|name| FileName::parse(name)));
            if listed.is_empty()
                && floor.is_none()
                && let Some(registered) = floor_of_possible_writer(archive, node).await?
            {
                // It may have stored its first file, and entered the register, just after that listing.
                floor = Some(registered);
            } else if let Some(mut found) = self.fetch(archive, node, listed).await? {
                let damaged = found.damaged.iter().max().map(|name| name.hash);
                let loss = damaged.or(floor.filter(|_| found.listed.is_empty()));
                found.marks.missing.extend(loss.map(|number| (node, number)));
                return Ok(found);
            }
        }
        Err(Error::Busy)
    }

    /// `None` if a file has been deleted since it was listed.
    async fn fetch(
        &self,
        archive: &Archive,
        node: NodeId,
        listed: BTreeSet<FileName>,
    ) -> Result<Option<Folder>> {
        let (mut sound, mut damaged) = (listed.clone(), Vec::new());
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
                    Err(Error::Damaged { .. }) => damaged.extend(sound.take(&name)),
                    Err(error) => return Err(error),
                }
            }
        }
        let mut marks = Marks::default();
        marks.raise(files.values().flat_map(|file| file.iter()));
        self.fetched.lock().insert(node, files);
        Ok(Some(Folder { listed, damaged, marks }))
    }
}

/// Whether one store has marks of a node, and has lost none as far as it can tell.
pub(crate) fn is_intact(read: &Marks) -> bool {
    read.missing.is_empty() && read.iter().next().is_some()
}

/// An entry that is empty or damaged has none.
async fn read_floor(archive: &Archive, node: NodeId) -> Result<u64> {
    match archive.read_small(&names::writer(archive.epoch().number, node)).await {
        Err(Error::Damaged { .. }) => Ok(0),
        floor => Ok(floor?.unwrap_or(0)),
    }
}

/// `None` if the register shows that the node has never written here.
async fn floor_of_possible_writer(archive: &Archive, node: NodeId) -> Result<Option<u64>> {
    let epoch = archive.epoch().number;
    let (entry, complete) = (names::writer(epoch, node), names::writers_complete(epoch));
    let read = || try_join3(archive.check_present(), archive.store.get(&entry), archive.store.get(&complete));
    let ((), bytes, complete) = archive.store.with_second_request(read).await?;
    let floor = bytes.map(|bytes| frame::decode(&entry, archive.ledger(), &bytes).unwrap_or(0));
    Ok(floor.or(complete.is_none().then_some(0)))
}

pub(crate) async fn register(archive: &Archive, node: NodeId) -> Result<()> {
    archive.store.ensure(&names::writer(archive.epoch().number, node), Bytes::new()).await
}

/// The nodes that one store knows to have written marks.
pub(crate) struct Writers {
    pub registered: BTreeSet<NodeId>,
    pub with_folders: BTreeSet<NodeId>,
    pub is_complete: bool,
}

impl Writers {
    pub async fn read(archive: &Archive) -> Result<Self> {
        let epoch = archive.epoch().number;
        let register = archive.store.list_at_once(&names::writers(epoch)).await?;
        let folders = archive.store.folders(&names::all_marks(epoch)).await?;
        let is_complete = archive.store.get(&names::writers_complete(epoch)).await?.is_some();
        let [registered, with_folders] = [register, folders].map(|names| {
            names.iter().filter_map(|name| name.strip_prefix('n')?.parse().ok().map(NodeId)).collect()
        });
        Ok(Self { registered, with_folders, is_complete })
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.registered.union(&self.with_folders).copied()
    }
}

fn folder(archive: &Archive, node: NodeId) -> String {
    names::marks(archive.epoch().number, node)
}
