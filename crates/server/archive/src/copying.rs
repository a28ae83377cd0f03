//! Copying an archive for a restore. The old stores may be given up afterwards, so the copy is whole, or it fails.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tollgate_archive_rules::names;

use crate::mirrors::side_file;
use crate::{Archive, ArchiveLimits, Error, Finding, Result, Store};

const EXPORTS: &str = "exports";
const COPIES_AT_ONCE: usize = 16;
/// That of a stream's folder below `epochs`.
const STREAM_DEPTH: usize = 3;

/// Gives stores each file of the ledger and its exports that any of its sources has. It lists each source once.
pub struct Copier<'a> {
    sources: &'a [Archive],
    /// By folder, the sizes of each source's files.
    listed: BTreeMap<&'static str, Vec<BTreeMap<String, u64>>>,
}

impl<'a> Copier<'a> {
    pub fn of(sources: &'a [Archive]) -> Self {
        Self { sources, listed: BTreeMap::new() }
    }

    /// If the `target` is one of the sources, `own` is its place among them.
    pub async fn fill(&mut self, target: &Store, own: Option<usize>, on_file: impl Fn()) -> Result<()> {
        let sources = self.sources;
        for name in [names::MANIFEST, &names::epoch(0)] {
            copy_file(sources, name, target).await?;
        }
        let copy = Archive::open(target.clone(), sources[0].ledger(), 0, ArchiveLimits::default()).await?;
        for folder in [names::EPOCHS, EXPORTS] {
            let listed = &*match self.listed.entry(folder) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => {
                    place.insert(try_join_all(sources.iter().map(|source| sizes(source, folder))).await?)
                }
            };
            let held = match own {
                Some(own) => &listed[own],
                None => &sizes(&copy, folder).await?,
            };
            let listed = listed.iter().flatten().filter(|(name, size)| held.get(*name) != Some(size));
            let differing = BTreeSet::from_iter(listed.map(|(name, _)| name.clone()));
            let copies = stream::iter(&differing).map(async |name| match held.contains_key(name) {
                true => mend_file(sources, name, &copy).await,
                false => copy_file(sources, name, target).await,
            });
            copies.buffer_unordered(COPIES_AT_ONCE).inspect(|_| on_file()).try_collect::<()>().await?;
            if folder == names::EPOCHS && !differing.is_empty() {
                let held = sizes(&copy, folder).await?;
                if let Some(name) = differing.iter().find(|name| !held.contains_key(*name)) {
                    return Err(Error::unwritable(format!("{name} was copied, but is not there")));
                }
            }
        }
        let (all, held) = tokio::try_join!(Archive::reminders_in(sources), copy.reminders())?;
        copy.leave_reminders(Vec::from_iter(&all - &held)).await
    }
}

/// Those of the files below `folder` that a copy needs.
async fn sizes(archive: &Archive, folder: &str) -> Result<BTreeMap<String, u64>> {
    let mut sizes = BTreeMap::new();
    let note = |name: String, size| {
        let is_about_time = ["/watermark", "/went-back"].iter().any(|end| name.ends_with(end));
        if folder == EXPORTS || names::is_permanent(&name) || is_about_time {
            sizes.insert(name, size);
        }
    };
    // A mount point that has lost its mount lists nothing.
    archive.check_present().await?;
    archive.store.visit_tree(folder, if folder == EXPORTS { 0 } else { STREAM_DEPTH }, note).await?;
    archive.check_present().await.map(|()| sizes)
}

async fn copy_file(sources: &[Archive], name: &str, target: &Store) -> Result<()> {
    match sound_copy(sources, name).await.known()? {
        Some(bytes) => target.create(name, bytes).await.map(drop),
        // A running exporter deletes what is out of date.
        None if name.starts_with(EXPORTS) => Ok(()),
        None => Err(Error::missing(name)),
    }
}

/// For a file of another size than a source's, as after a copy by hand that was cut short.
async fn mend_file(sources: &[Archive], name: &str, copy: &Archive) -> Result<()> {
    match read(copy, name).await {
        Err(damage @ Error::Damaged { .. }) => {
            copy.store.replace(name, sound_copy(sources, name).await.known()?.ok_or(damage)?).await
        }
        outcome => outcome.map(drop),
    }
}

async fn sound_copy(sources: &[Archive], name: &str) -> Finding<Bytes> {
    match Finding::ask_in_turn(sources.iter().map(|source| read(source, name))).await {
        // A restore can do without an idle mark, and the copy then shows the damage as the old stores did.
        Finding::Unknown(Error::Damaged { .. } | Error::OtherLedger { .. }) if !names::is_permanent(name) => {
            Finding::ask_in_turn(sources.iter().map(|source| source.store.get(name))).await
        }
        finding => finding,
    }
}

async fn read(archive: &Archive, name: &str) -> Result<Option<Bytes>> {
    match names::is_permanent(name) {
        true => Ok(archive.checked_file(name).await?.map(|(bytes, _)| bytes)),
        false => {
            let file = side_file(&archive.store, archive.ledger(), archive.epoch().number, name).await?;
            Ok(file.map(|(bytes, _)| bytes))
        }
    }
}
