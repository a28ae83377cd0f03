//! The stores as a scrub sees them. All must answer, none is trusted, and nothing is written outside `exports/`.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use serde::Serialize;
use tollgate_archive_rules::{StreamCursor, names};

use super::listing::{Part, SEALED_PARTS, ScrubFolder};
use crate::exports::Encoded;
use crate::mirrors::Content;
use crate::{Archive, ArchiveLimits, Error, Finding, Result, Store};

pub struct ScrubbedStores(Vec<Archive>);

/// What the stores together have of one file. A cursor says where the stream goes on.
#[derive(Clone, Copy)]
pub(super) enum Verdict {
    Sound(Option<StreamCursor>),
    /// Some store has a sound copy, and another has none.
    Mendable(Option<StreamCursor>),
    Absent,
    /// Every copy is damaged, or two sound ones differ.
    Hopeless,
    /// Some store did not answer.
    Unknown,
}

impl ScrubbedStores {
    /// Opens the latest epoch that the first store has.
    pub async fn open(stores: Vec<Store>) -> Result<Self> {
        let (manifest, epochs) = Archive::describe(&stores[0]).await?;
        let epoch = epochs.iter().map(|it| it.number).max().unwrap_or(0);
        let open = |store| Archive::open(store, manifest.ledger, epoch, ArchiveLimits::default());
        try_join_all(stores.into_iter().map(open)).await.map(Self)
    }

    /// Those of this epoch and of all before it, in order.
    pub async fn folders(&self) -> Result<Vec<ScrubFolder>> {
        let mut folders = BTreeSet::new();
        for epoch in 0..=self.0[0].epoch().number {
            let streams = &names::streams(epoch);
            let listed =
                self.list_in_all(|archive| archive.store.numbered_folders(streams, 16)).await?.concat();
            let ended = self.recorded_ends(epoch).into_iter().flat_map(BTreeMap::keys).copied();
            let parts = ended.chain(listed).map(Part::Stream).chain((0..SEALED_PARTS).map(Part::Sealed));
            folders.extend(parts.map(|part| ScrubFolder { epoch, part }));
        }
        Ok(folders.into_iter().collect())
    }

    /// Where the epoch after this one says that its streams end. One that 1.0.0 began does not say.
    fn recorded_ends(&self, epoch: u32) -> Option<&BTreeMap<u32, u64>> {
        let mut lineage = self.0[0].lineage().iter();
        let next = lineage.find(|next| next.predecessor.as_ref().is_some_and(|it| it.epoch == epoch));
        next.and_then(|next| next.opening.as_ref()).map(|it| &it.old_ends).filter(|ends| !ends.is_empty())
    }

    /// See [`super::Scrub::end`].
    pub(super) async fn end_of(&self, ScrubFolder { epoch, part }: ScrubFolder) -> Result<u64> {
        let (Part::Stream(shard), true) = (part, epoch < self.0[0].epoch().number) else { return Ok(0) };
        if let Some(ends) = self.recorded_ends(epoch) {
            return Ok(ends.get(&shard).copied().unwrap_or(0));
        }
        let marks = Vec::from_iter(self.0.iter().map(|it| it.idle_mark_in(epoch, shard)));
        match Finding::ask_in_turn(marks).await.known() {
            // The nodes' check of the side files reports that.
            Err(Error::Damaged { .. }) => Ok(0),
            mark => Ok(mark?.map_or(0, |mark| mark.at.position)),
        }
    }

    pub(super) async fn judge(&self, name: &str) -> Verdict {
        let copies = join_all(self.0.iter().map(|it| it.checked_file(name))).await;
        let sound = Vec::from_iter(copies.iter().flatten().flatten().map(|(_, content)| content));
        let next = if let Some(Content::Cursor(next)) = sound.first() { Some(*next) } else { None };
        match sound.len() {
            _ if copies.iter().any(|it| it.as_ref().is_err_and(Error::is_outage)) => Verdict::Unknown,
            0 if copies.iter().all(Result::is_ok) => Verdict::Absent,
            0 => Verdict::Hopeless,
            _ if sound.iter().any(|it| *it != sound[0]) => Verdict::Hopeless,
            count if count < copies.len() => Verdict::Mendable(next),
            _ => Verdict::Sound(next),
        }
    }

    pub(super) async fn on_all<'a, T, F>(&'a self, call: impl Fn(&'a Archive) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T>>,
    {
        try_join_all(self.0.iter().map(call)).await
    }

    /// A mount point that has lost its mount lists nothing.
    pub(super) async fn list_in_all<'a, T, F>(&'a self, list: impl Fn(&'a Archive) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T>>,
    {
        let listed = self.on_all(list).await?;
        self.on_all(Archive::check_present).await.map(|_| listed)
    }

    pub(super) async fn write(&self, name: String, note: &impl Serialize) -> Result<()> {
        let file = &Encoded::json(self.0[0].ledger(), name, note);
        self.on_all(|archive| archive.exports().write(file)).await.map(drop)
    }
}
