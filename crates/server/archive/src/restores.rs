//! What a restore reads and writes, besides an epoch and its streams.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tollgate_archive_rules::{Coverage, ExpirySpan, StreamCursor, names};
use tollgate_topology::FineRange;

use crate::{Archive, Error, IdleMark, Result, Store, frame};

pub(crate) const DRILL: &str = "drill";
const SEALED_AT_ONCE: usize = 8;

/// The restores that mean to begin one epoch. A store may let two racing creates succeed, so each has a file of its own.
pub struct RestoreClaims<'a> {
    store: &'a Store,
    folder: String,
}

impl<'a> RestoreClaims<'a> {
    pub fn of(store: &'a Store, epoch: u32) -> Self {
        Self { store, folder: claims_folder(epoch) }
    }

    /// The file of a claim other than `own`, if there is one.
    pub async fn rival(&self, own: &str) -> Result<Option<String>> {
        Ok(self.store.list(&self.folder).await?.into_iter().find(|name| *name != self.name(own)))
    }

    pub async fn make(&self, own: &str, plan: Bytes) -> Result<()> {
        create_for_certain(self.store, &self.name(own), plan).await
    }

    pub async fn withdraw(&self, own: &str) -> Result<()> {
        self.store.delete(&self.folder, &[format!("{own}.json")]).await
    }

    fn name(&self, claim: &str) -> String {
        format!("{}/{claim}.json", self.folder)
    }
}

pub(crate) fn claims_folder(epoch: u32) -> String {
    format!("restores/{epoch:06}")
}

impl Archive {
    /// Whether the store holds a drill's copy of an archive, whose last epoch never happened.
    pub async fn is_drill(store: &Store) -> Result<bool> {
        Ok(store.stamp(DRILL).await?.is_some())
    }

    pub async fn declare_drill(store: &Store) -> Result<()> {
        create_for_certain(store, DRILL, Bytes::new()).await
    }

    /// The streams of this epoch that have any file.
    pub async fn stream_names(&self) -> Result<Vec<u32>> {
        self.store.numbered_folders(&names::streams(self.epoch().number), 16).await
    }

    /// The position at which the last segment of a stream of this epoch starts.
    pub async fn last_segment_start(&self, shard: u32) -> Result<Option<u64>> {
        let stream = names::stream(self.epoch().number, shard);
        let mut folders = self.store.folders(&stream).await?;
        folders.retain(|it| it.parse::<u64>().is_ok());
        folders.sort_unstable();
        // A directory keeps a folder whose files are gone.
        for folder in folders.iter().rev() {
            let listed = self.store.list(&format!("{stream}/{folder}")).await?;
            if let Some((position, _)) = listed.iter().filter_map(|name| names::parse_segment(name)).max() {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }

    /// The ranges of this epoch's sealed files that have this expiry.
    pub async fn sealed_ranges_at(&self, expiry: u32) -> Result<Vec<FineRange>> {
        let mut ranges = Vec::new();
        for span in ExpirySpan::containing(expiry, self.manifest.period_seconds) {
            ranges.extend(self.list_sealed(self.epoch().number, span).await?.iter());
        }
        Ok(ranges)
    }

    /// Those files, each with whether it is sound. It reads them whole.
    pub async fn check_sealed_at(&self, expiry: u32) -> Result<Vec<(Coverage, bool)>> {
        let (epoch, mut files) = (self.epoch().number, Vec::new());
        for span in ExpirySpan::containing(expiry, self.manifest.period_seconds) {
            files.extend(self.list_sealed(epoch, span).await?.iter().map(|&range| Coverage {
                epoch,
                range,
                span,
            }));
        }
        let check = async |file| match self.read_sealed(&file).await {
            Err(Error::Damaged { .. }) => Ok((file, false)),
            ids => Ok((file, ids?.is_some())),
        };
        stream::iter(files).map(check).buffer_unordered(SEALED_AT_ONCE).try_collect().await
    }

    /// Lets a reader of this store alone see that a stream is complete up to `cut`.
    pub async fn close_stream(&self, end: StreamCursor, cut: u64) -> Result<()> {
        match self.idle_mark_in(end.epoch, end.shard()).await {
            // A later mark counts only with the segments before it, which a copy may lack.
            Ok(Some(mark)) if mark.watermark >= cut && mark.at.position <= end.position => Ok(()),
            Ok(_) | Err(Error::Damaged { .. }) => {
                let mark = frame::encode(self.ledger(), &IdleMark { at: end, watermark: cut });
                self.store.replace(&names::idle_mark(end.epoch, end.shard()), mark.into()).await
            }
            Err(error) => Err(error),
        }
    }

    /// Where a stream of this epoch begins, once anything of it has been uploaded.
    pub async fn origin_of(&self, shard: u32) -> Result<Option<StreamCursor>> {
        self.read_small(&names::origin(self.epoch().number, shard)).await
    }
}

/// A bucket may refuse a create as if the name were taken, and have stored nothing.
async fn create_for_certain(store: &Store, name: &str, bytes: Bytes) -> Result<()> {
    match store.create(name, bytes).await? || store.stamp(name).await?.is_some() {
        true => Ok(()),
        false => Err(Error::unwritable(format!("{name} was refused, but is not there"))),
    }
}
