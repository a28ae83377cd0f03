//! Checkpoints: a sealed file for each group, with a frame for each piece of its state.
//!
//! The history of accepted payments is not in these files: its rows never change, so one store serves all of the node's
//! checkpoints. Replaying the log cannot restore rows from before a checkpoint, so each checkpoint records the oldest
//! edition (version number) of the history's manifest that has all the rows it needs.
//!
//! A new group has no checkpoint, so a missing file does not prove damage. A separate list names the groups
//! that have one. A group is added to the list after its first checkpoint is in place, and removed from it
//! before its file is deleted.
//!
//! A replaced checkpoint stays as a *spare*, and the next one of any group is written over it. A disk may be slow to free
//! blocks and to provide new ones (journal/decisions/new-blocks.md).

use std::{
    collections::{BTreeSet, HashMap},
    fs,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tollgate_multiraft::disk::CheckpointHeader;
use tollgate_topology::GroupId;

use crate::{
    deleted, dir,
    failure::{At, Failure, Result},
    history::{CheckpointAge, CheckpointAges},
    layout::{CHECKPOINTED, CHECKPOINTS, FORMAT_VERSION},
    pages::PageSet,
    sealed::{SealedFile, Writer},
    small_file,
};

const SMALLEST_SPARE_BYTES: u64 = 4 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
struct CheckpointSummary {
    group: GroupId,
    header: CheckpointHeader,
    pieces: Vec<Range<u64>>,
    history_edition: u64,
    page_set: PageSet,
}

pub struct CheckpointFile {
    file: SealedFile,
    summary: CheckpointSummary,
}

impl CheckpointFile {
    fn open(path: &Path, group: GroupId) -> Result<Self> {
        let (file, summary) = SealedFile::open::<CheckpointSummary>(path, FORMAT_VERSION)?;
        if summary.group != group {
            return Err(file.damage(&format!("it is the checkpoint of group {}", summary.group)));
        }
        Ok(Self { file, summary })
    }

    pub fn header(&self) -> &CheckpointHeader {
        &self.summary.header
    }

    pub fn piece_count(&self) -> u64 {
        self.summary.pieces.len() as u64
    }

    pub fn evict(&self) {
        self.file.evict();
    }

    pub fn piece(&self, number: u64) -> Result<Vec<u8>> {
        self.file.read(self.summary.pieces[number as usize].clone())
    }
}

/// A checkpoint that is being written. Dropping it discards it.
pub struct CheckpointWriter {
    writer: Writer,
    summary: CheckpointSummary,
}

impl CheckpointWriter {
    pub fn header(&self) -> &CheckpointHeader {
        &self.summary.header
    }

    pub fn set_page_set(&mut self, set: PageSet) {
        self.summary.page_set = set;
    }

    pub fn append(&mut self, piece: &[u8]) -> Result<()> {
        self.summary.pieces.push(self.writer.append(piece)?);
        Ok(())
    }
}

/// The finished checkpoints of all lanes.
pub struct Checkpoints {
    dir: PathBuf,
    list: PathBuf,
    by_group: Mutex<HashMap<GroupId, Arc<CheckpointFile>>>,
    /// There are at most as many as checkpoints have been written at once.
    spares: Mutex<Vec<PathBuf>>,
}

impl Checkpoints {
    /// Opens the checkpoints of `groups` and deletes every other file: unfinished checkpoints, and those of
    /// replicas that were being destroyed at a crash. A later replica of the same group must not load one.
    pub fn open(data_dir: &Path, is_new: bool, groups: impl Iterator<Item = GroupId>) -> Result<Self> {
        let (dir, list) = (&data_dir.join(CHECKPOINTS), data_dir.join(CHECKPOINTED));
        let listed: Option<BTreeSet<GroupId>> =
            if is_new && !dir::exists(&list)? { None } else { Some(listed(data_dir)?) };
        let groups: HashMap<_, _> = groups.map(|group| (path_of(dir, group), group)).collect();
        let mut by_group = HashMap::new();
        for path in dir::own_files(dir)? {
            let Some(&group) = groups.get(&path) else {
                fs::remove_file(&path).at(&path)?;
                continue;
            };
            by_group.insert(group, Arc::new(CheckpointFile::open(&path, group)?));
        }
        // Makes those deletions durable, and also any checkpoint that was renamed just before a crash.
        dir::sync(dir)?;
        let is_list_right = listed == Some(by_group.keys().copied().collect());
        let checkpoints =
            Self { dir: dir.to_owned(), list, by_group: Mutex::new(by_group), spares: Mutex::default() };
        if !is_list_right {
            checkpoints.save_list()?;
        }
        Ok(checkpoints)
    }

    fn save_list(&self) -> Result<()> {
        let groups: BTreeSet<GroupId> = self.by_group.lock().keys().copied().collect();
        small_file::Pair::at(self.list.clone()).save_record(&groups)
    }

    pub fn get(&self, group: GroupId) -> Option<Arc<CheckpointFile>> {
        self.by_group.lock().get(&group).cloned()
    }

    pub fn ages(&self) -> CheckpointAges {
        let age = |it: &CheckpointSummary| CheckpointAge {
            history_edition: it.history_edition,
            index: it.header.position.index,
        };
        self.by_group.lock().iter().map(|(group, it)| (*group, age(&it.summary))).collect()
    }

    /// The set that holds the pages of the group's present state.
    pub fn page_set(&self, group: GroupId) -> PageSet {
        self.get(group).map_or(PageSet::first(group), |it| it.summary.page_set)
    }

    pub fn needed_pages(&self) -> Vec<(PageSet, Range<u64>)> {
        self.by_group.lock().values().map(|it| (it.summary.page_set, it.header().pages.clone())).collect()
    }

    pub fn begin(&self, group: GroupId, header: CheckpointHeader) -> Result<CheckpointWriter> {
        let writer = self.draft(group)?;
        Ok(CheckpointWriter {
            writer,
            summary: CheckpointSummary {
                group,
                header,
                pieces: Vec::new(),
                history_edition: 0,
                page_set: self.page_set(group),
            },
        })
    }

    fn draft(&self, group: GroupId) -> Result<Writer> {
        let path = path_of(&self.dir, group);
        if let Some(bytes) = self.size_if_large(group)
            && let Some(spare) = self.spares.lock().pop()
        {
            // A file that has been set aside must stay as it is. Cutting a far longer one would free too much at once.
            if fs::metadata(&spare).is_ok_and(|it| it.nlink() == 1 && it.len() <= 2 * bytes) {
                return Writer::over(&spare, &path, FORMAT_VERSION);
            }
            delete_spare(&spare);
        }
        Writer::create(&path, FORMAT_VERSION)
    }

    pub fn spare_bytes(&self) -> u64 {
        let spares = self.spares.lock().clone();
        spares.iter().flat_map(fs::metadata).map(|it| it.len()).sum()
    }

    /// Only groups with large checkpoints take spares, and leave them.
    fn size_if_large(&self, group: GroupId) -> Option<u64> {
        Some(self.get(group)?.summary.pieces.last()?.end).filter(|&bytes| bytes >= SMALLEST_SPARE_BYTES)
    }

    /// Makes the finished file the group's checkpoint.
    pub fn finish(&self, draft: CheckpointWriter, history_edition: u64) -> Result<()> {
        let summary = CheckpointSummary { history_edition, ..draft.summary };
        let spare = self.link_as_spare(&summary);
        let file = draft.writer.seal(&summary)?;
        let replaced = self.by_group.lock().insert(summary.group, Arc::new(CheckpointFile { file, summary }));
        match (replaced, spare) {
            (None, _) => self.save_list()?,
            // Somebody is still reading it.
            (Some(replaced), Some(spare)) if Arc::strong_count(&replaced) > 1 => {
                fs::remove_file(&spare).at(&spare)?
            }
            (Some(_), spare) => self.spares.lock().extend(spare),
        }
        Ok(())
    }

    /// Gives the group's checkpoint a second name, if it is large and the `next` is not far smaller.
    fn link_as_spare(&self, next: &CheckpointSummary) -> Option<PathBuf> {
        let (group, next_bytes) = (next.group, next.pieces.last()?.end);
        self.size_if_large(group).filter(|&bytes| bytes <= 2 * next_bytes)?;
        let spare = self.dir.join(format!("spare-{:016x}", rand::random::<u64>()));
        fs::hard_link(path_of(&self.dir, group), &spare).is_ok().then_some(spare)
    }

    pub fn delete(&self, group: GroupId) -> Result<()> {
        let Some(checkpoint) = self.by_group.lock().remove(&group) else { return Ok(()) };
        self.save_list()?;
        checkpoint.file.delete()?;
        // A node that gives up its shards gives up their room too.
        self.spares.lock().drain(..).for_each(|spare| delete_spare(&spare));
        dir::sync(&self.dir)
    }
}

/// The groups that must have a checkpoint.
pub fn listed(data_dir: &Path) -> Result<BTreeSet<GroupId>> {
    small_file::load_record(&data_dir.join(CHECKPOINTED))
}

/// Reads the whole of the group's checkpoint, if it has one.
pub fn verify(
    data_dir: &Path,
    group: GroupId,
    is_listed: bool,
) -> Result<Option<(CheckpointHeader, PageSet)>> {
    let path = path_in(data_dir, group);
    if !dir::exists(&path)? {
        return if is_listed {
            Err(Failure::corrupt("this checkpoint is missing")).at(&path)
        } else {
            Ok(None)
        };
    }
    let checkpoint = CheckpointFile::open(&path, group)?;
    (0..checkpoint.piece_count()).try_for_each(|number| checkpoint.piece(number).map(drop))?;
    Ok(Some((checkpoint.summary.header, checkpoint.summary.page_set)))
}

pub fn path_in(data_dir: &Path, group: GroupId) -> PathBuf {
    path_of(&data_dir.join(CHECKPOINTS), group)
}

/// Errors and power cuts do no harm, since a start deletes all spares.
fn delete_spare(path: &Path) {
    if let (Ok(file), Ok(())) = (fs::File::options().write(true).open(path), fs::remove_file(path)) {
        deleted::free_slowly(file);
    }
}

fn path_of(dir: &Path, group: GroupId) -> PathBuf {
    dir.join(format!("{group}-{}", group.lane_key()))
}
