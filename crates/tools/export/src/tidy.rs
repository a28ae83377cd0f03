//! Keeping the last two exports, and all changes since the first of them, in every store.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_archive::exports::{Folder, Stage, Stamp};
use tollgate_archive::{Archive, Error as ArchiveError};

use crate::run::or_lost;
use crate::{Error, Result, Source};

const EXPORTS_KEPT: usize = 2;
const COPIES_AT_ONCE: usize = 8;

/// Deletes what is out of date or was abandoned, and gives each store what it lacks. If no store has a file that is
/// needed, the error is [`Error::Lost`].
pub(crate) async fn tidy(source: &Source) -> Result<()> {
    let stamps = source.manifests(u64::MAX).await?;
    let Some(&head) = stamps.last() else { return Ok(()) };
    let oldest = stamps.iter().filter(|it| it.stage == Stage::Export).nth_back(EXPORTS_KEPT - 1);
    let kept = Vec::from_iter(stamps.iter().filter(|stamp| Some(*stamp) >= oldest));
    let (manifests, mut coins) = (BTreeSet::from_iter(kept.iter().map(|it| it.manifest())), BTreeSet::new());
    for (n, stamp) in kept.iter().enumerate() {
        // Changes only add to the files of the manifest before them.
        if stamp.stage == Stage::Export || kept.get(n + 1).is_none_or(|next| next.stage == Stage::Export) {
            let manifest = source.manifest(**stamp).await?.ok_or(Error::Lost { name: stamp.manifest() })?;
            coins.extend(manifest.files().map(|file| file.name.clone()));
        }
    }
    // A later stamp is that of a job under way.
    let is_useless = |name: &String| {
        Stamp::of_file(name).is_some_and(|it| it <= head)
            && !manifests.contains(name)
            && !coins.contains(name)
    };
    for folder in [Folder::Manifests, Folder::Work, Folder::Coins] {
        delete(source, folder, is_useless).await?;
    }
    let wanted = [(Folder::Coins, &coins), (Folder::Manifests, &manifests)];
    source.stores.on_each(|archive| fill(source, archive, wanted)).await?.into_iter().collect()
}

/// Deletes the manifests that need a lost file, and any job, so that the work is done again.
pub(crate) async fn give_up(source: &Source, lost: &str) -> Result<()> {
    let mut useless = BTreeSet::new();
    for stamp in source.manifests(u64::MAX).await? {
        if source.manifest(stamp).await?.is_none_or(|it| it.files().any(|file| file.name == lost)) {
            useless.insert(stamp.manifest());
        }
    }
    delete(source, Folder::Work, |_| true).await?;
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
async fn fill(
    source: &Source,
    archive: &Archive,
    wanted: [(Folder, &BTreeSet<String>); 2],
) -> Result<Result<()>, ArchiveError> {
    for (folder, names) in wanted {
        let present = BTreeSet::from_iter(archive.exports().list(folder).await?);
        let copy = |name: String| async move {
            let file = or_lost(&name, source.stores.find(|it| it.exports().read_whole(&name)).await)?;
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
