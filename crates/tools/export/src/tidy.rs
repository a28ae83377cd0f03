//! Keeping the last two exports, and the latest manifests, in every store.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_archive::exports::{Folder, Stage, Stamp};
use tollgate_archive::{Archive, Error as ArchiveError};

use crate::chore::{CHORE_SUFFIX, is_abandoned};
use crate::run::or_lost;
use crate::stores::Stores;
use crate::{Error, Result, Source};

const EXPORTS_KEPT: usize = 2;
/// A reader that wants an earlier time starts from an export.
const LATEST_KEPT: usize = 32;
const COPIES_AT_ONCE: usize = 8;

/// Deletes what is out of date or was abandoned, and gives each store what it lacks. If no store has a file that is
/// needed, the error is [`Error::Lost`].
pub(crate) async fn tidy(source: &Source) -> Result<()> {
    let stamps = source.manifests(u64::MAX).await?;
    let Some(&head) = stamps.last() else { return Ok(()) };
    let oldest = stamps.iter().filter(|it| it.stage == Stage::Export).nth_back(EXPORTS_KEPT - 1);
    let (mut manifests, mut coins) = (BTreeSet::new(), BTreeSet::new());
    for (age, stamp) in stamps.iter().rev().enumerate() {
        if Some(stamp) >= oldest && (stamp.stage == Stage::Export || age < LATEST_KEPT) {
            let manifest = source.manifest(*stamp).await?.ok_or(Error::Lost { name: stamp.manifest() })?;
            coins.extend(manifest.files().map(|file| file.name.clone()));
            manifests.insert(stamp.manifest());
        }
    }
    // A later stamp is that of a job under way.
    let is_useless = |name: &String| {
        Stamp::of_file(name).is_some_and(|it| it <= head || is_abandoned(it))
            && !manifests.contains(name)
            && !coins.contains(name)
    };
    for folder in [Folder::Manifests, Folder::Work, Folder::Coins, Folder::Chores] {
        delete(source, folder, is_useless).await?;
    }
    let wanted = [(Folder::Coins, &coins), (Folder::Manifests, &manifests)];
    source.stores.on_each(|archive| fill(&source.stores, archive, &wanted)).await?.into_iter().collect()
}

/// Deletes the manifests that need a lost file, and any job, so that the work is done again.
pub(crate) async fn give_up(source: &Source, lost: &str) -> Result<()> {
    let mut useless = BTreeSet::new();
    for stamp in source.manifests(u64::MAX).await? {
        if source.manifest(stamp).await?.is_none_or(|it| it.files().any(|file| file.name == lost)) {
            useless.insert(stamp.manifest());
        }
    }
    delete(source, Folder::Work, |name| !name.ends_with(CHORE_SUFFIX)).await?;
    delete(source, Folder::Manifests, |name| useless.contains(name)).await
}

pub(crate) async fn delete(
    source: &Source,
    folder: Folder,
    is_useless: impl Fn(&String) -> bool,
) -> Result<()> {
    let deleted = source.stores.on_each(|archive| async {
        let mut names = archive.exports().list(folder).await?;
        names.retain(&is_useless);
        archive.exports().delete(folder, &names).await
    });
    Ok(deleted.await.map(drop)?)
}

/// The outer error is the store's, and the inner one is about the files.
pub(crate) async fn fill(
    from: &Stores,
    archive: &Archive,
    wanted: &[(Folder, &BTreeSet<String>)],
) -> Result<Result<()>, ArchiveError> {
    for &(folder, names) in wanted {
        let present = BTreeSet::from_iter(archive.exports().list(folder).await?);
        let copy = |name: String| async move {
            let file = or_lost(&name, from.find(|it| it.exports().read_whole(&name)).await)?;
            Ok(archive.exports().write(&file).await?)
        };
        let lacking = Vec::from_iter(names.difference(&present).cloned());
        match stream::iter(lacking).map(copy).buffer_unordered(COPIES_AT_ONCE).try_collect().await {
            Ok(()) => {}
            Err(Error::Archive(error)) => return Err(error),
            lost => return Ok(lost),
        }
    }
    Ok(Ok(()))
}
