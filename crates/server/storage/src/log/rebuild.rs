//! Writes a new log from what is left of one that the engine cannot open, so that only the replicas that are hit pay.
//!
//! Two things make that possible, whichever part of the log is damaged or missing:
//!
//! - Each of the [`copies`], and the file [`synced`](super::synced), has the log's whole *outline*: every group's summary, with
//!   its vote and the terms of its entries. So we know exactly what the log held. Writes that are later than the copy are read from the log.
//! - Each entry names its region and has a [keyed hash](super::mask). So it can be found and trusted without the
//!   records around it.
//!
//! An entry that is not found is replaced by a stand-in that fails its hash. The [salvage](crate::salvage) that follows drops
//! its replica, as for any damaged entry. If the outline is one write behind, or may be, the disk is
//! an old disk. If it is provably further behind, nothing is rebuilt.
//!
//! The old files are only read until the new log is whole and has been renamed. From then on, any start finishes the exchange.

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use raft_engine::LogBatch;
use tollgate_multiraft::disk::Entry;

use super::{
    DIGEST, HEAD, Mask, REGION_TABLE, RaftEntry, RegionSummary, RegionTable, STAMP, SUMMARY, SyncedFile,
    WriteStamp,
    copies::{self, FoundCopies, WriteCopy},
    digest_of, engine_config,
    format::{self, EntryFields, Value},
};
use crate::{
    LAST_WRITES, LOG, SYNCED, StorageOptions, TORN, aside, dir,
    failure::{At, Failure, Result},
    reporter::catch_panic,
    salvage::mark_suspect,
    sealed::encode,
};

/// The new log while it is being written, and once it is whole.
const UNFINISHED: &str = "log-unfinished";
const REBUILT: &str = "log-rebuilt";
const WRITE_BYTES: usize = 1 << 20;

/// `damage` is why the log could not be opened. Returns how many writes are lost.
pub fn rebuild(data_dir: &Path, options: &StorageOptions, damage: &Failure) -> Result<u64> {
    let mut files = Vec::new();
    for folder in [LOG, TORN].map(|name| data_dir.join(name)) {
        files.extend(if dir::exists(&folder)? { dir::list(&folder)? } else { Vec::new() });
    }
    files.sort_by(|a, b| a.file_name().cmp(&b.file_name()));
    let refuse = |why| Failure::corrupt(format!("{}, and it cannot be rebuilt: {why}", damage.message));
    let (synced, recorded) = SyncedFile::open(&data_dir.join(SYNCED), false)?;
    let copies = FoundCopies::read(data_dir)?;
    let outlines = copies.whole().filter_map(WriteCopy::outline).chain(synced.outline()?);
    let outline = Outline::new(latest_values(&files, outlines)?).map_err(refuse)?;

    files.extend(LAST_WRITES.map(|name| data_dir.join(name)));
    let (places, last_begun) = outline.find_entries(&files)?;
    // A write begins only after the previous one is synced.
    let lost_writes = recorded.max(last_begun.saturating_sub(1)).saturating_sub(outline.stamp.number);
    if lost_writes > 1 {
        return Err(refuse("its last writes are lost, and so are their copies"));
    }
    tracing::error!("{damage}. Rebuilding the log from what is left of it");

    // An attempt that filled the disk must give its room back before anything is written.
    let unfinished = data_dir.join(UNFINISHED);
    if dir::exists(&unfinished)? {
        fs::remove_dir_all(&unfinished).at(&unfinished)?;
    }
    mark_suspect(data_dir, &damage.message)?;
    dir::create(&unfinished)?;
    catch_panic(|| outline.write_log(&unfinished, options, &files, &places)).at(&unfinished)?;
    dir::sync(&unfinished)?;
    // A copy that is beyond the record would be put back, at its place in the old log.
    synced.record(outline.stamp.number, &encode(&outline.values))?;
    synced.sync()?;
    fs::rename(&unfinished, data_dir.join(REBUILT)).at(&unfinished)?;
    finish(data_dir).map(|()| lost_writes)
}

/// If there is a rebuilt log, sets the old one aside and puts the new one in its place.
pub fn finish(data_dir: &Path) -> Result<()> {
    let rebuilt = data_dir.join(REBUILT);
    if !dir::exists(&rebuilt)? {
        return Ok(());
    }
    dir::sync(data_dir)?;
    let folder = aside::new_folder(data_dir, LOG)?;
    for name in LAST_WRITES {
        let (from, to) = (data_dir.join(name), folder.join(name));
        fs::copy(&from, &to).and_then(|_| File::open(&to)?.sync_all()).at(&from)?;
    }
    for name in [TORN, LOG] {
        let from = data_dir.join(name);
        if dir::exists(&from)? {
            fs::rename(&from, folder.join(name)).at(&from)?;
        }
    }
    dir::sync(&folder)?;
    dir::sync(data_dir)?;
    tracing::warn!(aside = %folder.display(), "the damaged log is kept until an operator deletes it");
    fs::rename(&rebuilt, data_dir.join(LOG)).at(&rebuilt)?;
    dir::sync(data_dir)
}

/// By region and key, each with the number of the write that it is from.
#[derive(Default)]
struct LatestValues {
    values: BTreeMap<(u64, Vec<u8>), (u64, Vec<u8>)>,
    secret: Option<u64>,
    has_two_secrets: bool,
}

impl LatestValues {
    fn add_write(&mut self, values: Vec<Value>) {
        let stamp = values.iter().find(|(region, key, _)| (*region, &key[..]) == (HEAD, STAMP));
        if let Some(stamp) = stamp.and_then(|(.., value)| borsh::from_slice::<WriteStamp>(value).ok()) {
            self.has_two_secrets |= *self.secret.get_or_insert(stamp.secret) != stamp.secret;
            self.add(stamp.number, values);
        }
    }

    fn add(&mut self, number: u64, values: Vec<Value>) {
        for (region, key, value) in values {
            let latest = self.values.entry((region, key)).or_default();
            if latest.0 <= number {
                *latest = (number, value);
            }
        }
    }
}

fn latest_values(files: &[PathBuf], outlines: impl Iterator<Item = Vec<Value>>) -> Result<LatestValues> {
    let mut latest = LatestValues::default();
    for path in files {
        if let Some(file) = format::number_of(path, "raftlog") {
            format::sound_writes(&fs::read(path).at(path)?, file).for_each(|it| latest.add_write(it));
        } else if let Some(file) = format::number_of(path, "rewrite") {
            // These are from files that have been purged, so they are older than all the others.
            format::sound_writes(&fs::read(path).at(path)?, file).for_each(|it| latest.add(0, it));
        }
    }
    outlines.for_each(|it| latest.add_write(it));
    Ok(latest)
}

fn is_copy(path: &Path) -> bool {
    LAST_WRITES.iter().any(|name| path.ends_with(name))
}

/// The bytes of a file of the log or of a copy, and how many of them may hold entries of the log.
fn contents(path: &Path) -> Result<(Vec<u8>, usize)> {
    let bytes = fs::read(path).at(path)?;
    let length = bytes.len();
    Ok(if is_copy(path) { copies::unpack(&bytes) } else { (bytes, length) })
}

/// All that the log held after one write, but for the entries themselves.
struct Outline {
    stamp: WriteStamp,
    summaries: BTreeMap<u64, RegionSummary>,
    values: Vec<Value>,
}

/// Where an entry was found, by its region and index. `None` if two different ones were, so that neither can be trusted.
type Places = HashMap<(u64, u64), Option<Place>>;

struct Place {
    file: usize,
    offset: usize,
    length: usize,
    /// The hash of the entry.
    tag: u64,
}

impl Outline {
    fn new(mut latest: LatestValues) -> std::result::Result<Self, &'static str> {
        const LOST: &str = "the state of some group is lost from it, and from the copies of its last writes";
        if latest.has_two_secrets {
            return Err("its files are from two different logs");
        }
        let mut values = Vec::new();
        let mut take = |region, key: &[u8]| {
            let (_, value) = latest.values.remove(&(region, key.to_vec())).ok_or(LOST)?;
            values.push((region, key.to_vec(), value.clone()));
            Ok(value)
        };
        let stamp = borsh::from_slice(&take(HEAD, STAMP)?).or(Err(LOST))?;
        let table: RegionTable = borsh::from_slice(&take(HEAD, REGION_TABLE)?).or(Err(LOST))?;
        let mut digest: u32 = borsh::from_slice(&take(HEAD, DIGEST)?).or(Err(LOST))?;
        let mut summaries = BTreeMap::new();
        for region in table.regions.into_values() {
            let summary = take(region, SUMMARY)?;
            digest ^= digest_of(region, &summary);
            summaries.insert(region, borsh::from_slice(&summary).or(Err(LOST))?);
        }
        if digest == 0 { Ok(Self { stamp, summaries, values }) } else { Err(LOST) }
    }

    /// Also returns the highest number of any write of which a trace is left.
    fn find_entries(&self, files: &[PathBuf]) -> Result<(Places, u64)> {
        let (mut places, mut last_begun) = (Places::new(), 0);
        for (file, path) in files.iter().enumerate() {
            let (bytes, searched) = contents(path)?;
            last_begun = last_begun.max(self.stamp.highest_in(&bytes).unwrap_or(0));
            for offset in 0..searched {
                let Some((region, entry, length)) = self.entry_at(&bytes[offset..]) else { continue };
                let (_, tag) = Mask::trailer_of(&entry.data).expect("it has been checked");
                let place = Place { file, offset, length, tag };
                places.entry((region, entry.index)).or_insert(Some(place)).take_if(|it| it.tag != tag);
            }
        }
        Ok((places, last_begun))
    }

    /// The region, the masked form and the length of an entry, if one that the log held is sound at the start of `bytes`.
    fn entry_at(&self, bytes: &[u8]) -> Option<(u64, Entry, usize)> {
        let fields = EntryFields::parse(bytes)?;
        let (region, _) = Mask::trailer_of(fields.data)?;
        let term = self.summaries.get(&region)?.term_of(fields.index)?;
        let mask = Mask { secret: self.stamp.secret, region };
        let entry = fields.readings(term).find(|entry| mask.remove(entry.clone()).is_some())?;
        Some((region, entry, fields.length))
    }

    fn write_log(
        &self,
        dir: &Path,
        options: &StorageOptions,
        files: &[PathBuf],
        places: &Places,
    ) -> Result<()> {
        let (engine, mut batch) =
            (raft_engine::Engine::open(engine_config(dir, options)?)?, LogBatch::default());
        let unpacked = files.iter().map(|path| is_copy(path).then(|| contents(path)).transpose());
        let unpacked = unpacked.collect::<Result<Vec<_>>>()?;
        let read = |&Place { file, offset, length, .. }: &Place| {
            let (path, mut bytes) = (&files[file], vec![0; length]);
            match &unpacked[file] {
                Some((copy, _)) => bytes = copy.get(offset..offset + length).unwrap_or_default().into(),
                None => {
                    File::open(path).and_then(|it| it.read_exact_at(&mut bytes, offset as u64)).at(path)?
                }
            }
            Ok::<_, Failure>(self.entry_at(&bytes).map(|(_, entry, _)| entry))
        };
        for (&region, summary) in &self.summaries {
            for index in summary.indexes.clone() {
                let found = places.get(&(region, index)).and_then(Option::as_ref).map(read).transpose()?;
                let entry = found.flatten().unwrap_or_else(|| Entry { index, ..Entry::default() });
                batch.add_entries::<RaftEntry>(region, &[entry])?;
                if batch.approximate_size() >= WRITE_BYTES {
                    engine.write(&mut batch, true)?;
                }
            }
        }
        for (region, key, value) in self.values.iter().cloned() {
            batch.put(region, key, value)?;
        }
        Ok(engine.write(&mut batch, true).map(drop)?)
    }
}
