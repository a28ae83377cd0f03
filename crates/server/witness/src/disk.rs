//! A witness's data directory: its records, and the ID by which rosters know them.
//!
//! An ID is never kept without the records. A directory that is empty or damaged becomes a new disk, so no quorum relies on
//! what it has lost.

use std::fs::{self, File};
use std::{io, path::Path};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_durable::{Draft, Readers};
use tollgate_process::{note_required_format, offered_formats};
use tollgate_topology::ClusterFormat;
use tollgate_witness_rules::{DiskId, Record, Witness};

use crate::ClusterId;
use crate::synced_file::{OpenError, SyncedFile};

/// The one file of the data directory.
pub const MARKS: &str = "marks";
/// The last damaged file, kept as evidence.
const DAMAGED: &str = "marks.damaged";

#[derive(BorshSerialize, BorshDeserialize)]
struct Label {
    cluster: ClusterId,
    name: String,
    disk: DiskId,
}

pub(crate) struct Disk {
    pub id: DiskId,
    file: SyncedFile,
    _lock: File,
}

/// Creates a disk for the witness called `name`, which only builds with `format` can open. Its ID must be random.
pub fn create_disk(data_dir: &Path, cluster: ClusterId, name: &str, disk: u64, format: u16) -> Result<()> {
    let (path, label) = (data_dir.join(MARKS), Label { cluster, name: name.into(), disk: DiskId(disk) });
    ensure!(!path.try_exists()?, "{} already exists", path.display());
    let created = SyncedFile::create(&path, format, borsh::to_vec(&label)?, &[]);
    created.map(drop).with_context(|| format!("cannot create {}", path.display()))
}

impl Disk {
    pub fn open(
        data_dir: &Path,
        founding_data: &Path,
        cluster: ClusterId,
        name: &str,
    ) -> Result<(Self, Vec<Record>)> {
        tollgate_durable::create_folder(data_dir)?;
        let (lock, path) = (File::open(data_dir)?, data_dir.join(MARKS));
        lock.try_lock().context("another process is using it")?;
        // The last process may have died before it had synced the name of a larger file.
        lock.sync_all()?;
        let first = founding_data.join(MARKS);
        if !path.try_exists()? && first.try_exists()? {
            move_file(&first, &path)?;
        }
        let begin_again = || {
            create_disk(data_dir, cluster, name, rand::random(), offered_formats().oldest)?;
            anyhow::Ok(SyncedFile::open(&path)?)
        };
        let (mut file, writes) = match SyncedFile::open(&path) {
            Err(OpenError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {
                tracing::warn!("this witness has no marks, and begins with a new disk");
                begin_again()?
            }
            Err(OpenError::Damaged(why)) => {
                tracing::error!(
                    why,
                    "{} is damaged. This witness sets it aside, and begins with a new disk",
                    path.display()
                );
                fs::rename(&path, data_dir.join(DAMAGED))?;
                begin_again()?
            }
            opened => opened?,
        };
        let label: Label = borsh::from_slice(file.label())?;
        ensure!(
            (label.cluster, &*label.name) == (cluster, name),
            "it is the disk of {} in {}, and this is {name} in {cluster}",
            label.name,
            label.cluster
        );
        let (records, format) = (writes.concat(), ClusterFormat::at(file.format()).as_opened().required);
        if format > file.format() {
            file.rewrite(format, &records)?;
        }
        note_required_format(format);
        Ok((Self { id: label.disk, file, _lock: lock }, decode(&records)?))
    }

    /// No build without this format can open the disk.
    pub fn format(&self) -> u16 {
        self.file.format()
    }

    /// Shuts builds that lack this format out of the disk. It does nothing if this build is one of them.
    pub fn require_format(&mut self, format: u16, witness: &mut Witness) -> io::Result<()> {
        if format > self.file.format() && offered_formats().contains(format) {
            self.sync(witness)?;
            self.file.rewrite(format, &encode(witness.records()))?;
            note_required_format(format);
            tracing::info!("this witness now needs a build with format {format}");
        }
        Ok(())
    }

    /// Syncs the witness's unsynced records, and returns how many bytes that took.
    pub fn sync(&mut self, witness: &mut Witness) -> io::Result<usize> {
        match witness.take_unsynced() {
            changes if changes.is_empty() => Ok(0),
            changes => self.file.save(&encode(changes), || encode(witness.records())),
        }
    }
}

/// The source goes first. If it were left, it would take the place of a disk that is later emptied, under the same ID.
fn move_file(from: &Path, to: &Path) -> io::Result<()> {
    let draft = Draft::new(to, Readers::Anyone)?.with(fs::read(from)?)?;
    fs::remove_file(from)?;
    tollgate_durable::sync_name(from)?;
    draft.create()
}

fn encode(records: impl IntoIterator<Item = Record>) -> Vec<u8> {
    let mut bytes = Vec::new();
    records.into_iter().for_each(|record| record.serialize(&mut bytes).expect("a vector takes any bytes"));
    bytes
}

fn decode(mut bytes: &[u8]) -> io::Result<Vec<Record>> {
    std::iter::from_fn(|| (!bytes.is_empty()).then(|| Record::deserialize(&mut bytes))).collect()
}
