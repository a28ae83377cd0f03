//! Finding a sealed file that a store lacks. A shard seals its expiries in order, so any later file shows that an earlier one is due.

use std::collections::HashMap;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tollgate_archive_rules::{Coverage, ExpirySpan, names};
use tollgate_payment::PaymentId;
use tollgate_topology::FineRange;

use crate::{Archive, Result, verify::sealed_at};

const LISTINGS_AT_ONCE: usize = 16;

/// The ranges of the files in each folder.
type Folders = HashMap<String, Vec<FineRange>>;

/// The lowest place among all IDs that lies in none of the ranges.
pub fn first_uncovered(mut ranges: Vec<FineRange>) -> Option<u64> {
    ranges.sort_unstable();
    ranges.iter().try_fold(0, |next, it| {
        if it.first <= next { Some(next.max(it.last.checked_add(1)?)) } else { Some(next) }
    })
}

impl Archive {
    /// For each epoch whose sealed files have a gap, an ID that stands for the first. It holds one epoch's names in memory.
    pub async fn sealed_gaps(&self) -> Result<Vec<PaymentId>> {
        let (mut gaps, mut taken_over_at) = (Vec::new(), None);
        for epoch in &self.lineage {
            let mut folders = self.list_all_sealed(epoch.number, 0).await?;
            let (place, expiry) = self.pass_covered(epoch.number, epoch.ids_from(), &mut folders);
            let is_due = match taken_over_at {
                Some(end) => expiry < end,
                None => folders.values().flatten().any(|it| (it.first..=it.last).contains(&place)),
            };
            // The file may have been written during the listing.
            if is_due && self.coverage_of(&sealed_at(place, expiry)).await?.is_none() {
                gaps.push(sealed_at(place, expiry));
            }
            taken_over_at = Some(epoch.ids_from().min(taken_over_at.unwrap_or(u32::MAX)));
        }
        Ok(gaps)
    }

    /// The first expiry at which the sealed files of these stores together leave out some IDs, in their epoch.
    pub async fn first_unsealed(stores: &[Self]) -> Result<u32> {
        let (epoch, mut folders) = (stores[0].epoch(), Folders::new());
        let listed = try_join_all(stores.iter().map(|it| it.list_all_sealed(epoch.number, 1))).await?;
        for (folder, ranges) in listed.into_iter().flatten() {
            folders.entry(folder).or_default().extend(ranges);
        }
        Ok(stores[0].pass_covered(epoch.number, epoch.ids_from(), &mut folders).1)
    }

    /// The sealed files of `epoch` that have some of these expiries.
    pub async fn sealed_within(&self, epoch: u32, expiries: Range<u32>) -> Result<Vec<Coverage>> {
        let (ids, mut spans) = (names::ids(epoch), Vec::new());
        for seconds in self.store.numbered_folders(&ids, 10).await? {
            let starts = self.store.numbered_folders(&format!("{ids}/{seconds:010}"), 10).await?;
            let overlaps =
                |start: &u32| *start < expiries.end && start.saturating_add(seconds) > expiries.start;
            spans.extend(starts.into_iter().filter(overlaps).map(|start| ExpirySpan { start, seconds }));
        }
        let list = |span| async move {
            let ranges = self.list_sealed(epoch, span).await?;
            Result::<_>::Ok(Vec::from_iter(ranges.iter().map(|&range| Coverage { epoch, range, span })))
        };
        stream::iter(spans).map(list).buffer_unordered(LISTINGS_AT_ONCE).try_concat().await
    }

    /// Whether an operator has said here that the files which no store has are lost for good.
    pub async fn is_loss_accepted(&self) -> Result<bool> {
        Ok(self.store.get(names::ACCEPT_LOSS).await?.is_some())
    }

    async fn list_all_sealed(&self, epoch: u32, depth: usize) -> Result<Folders> {
        let mut folders = Folders::new();
        let note = |name: String, _| {
            if let Some(((folder, _), range)) = name.rsplit_once('/').zip(names::parse_sealed(&name)) {
                folders.entry(folder.into()).or_default().push(range);
            }
        };
        self.store.visit_tree(&names::ids(epoch), depth, note).await.map(|()| folders)
    }

    /// Returns the first place and expiry that are not covered, and leaves only the folders that end later.
    fn pass_covered(&self, epoch: u32, mut expiry: u32, folders: &mut Folders) -> (u64, u32) {
        loop {
            let spans = ExpirySpan::containing(expiry, self.manifest.period_seconds);
            let spans =
                spans.map(|it| (names::sealed_folder(epoch, it), it.start.saturating_add(it.seconds)));
            let present = Vec::from_iter(spans.filter(|(folder, _)| folders.contains_key(folder)));
            if let Some(place) =
                first_uncovered(present.iter().flat_map(|(it, _)| &folders[it]).copied().collect())
            {
                return (place, expiry);
            }
            // The shortest span comes first.
            expiry = present[0].1;
            present
                .iter()
                .filter(|(_, end)| *end == expiry)
                .for_each(|(folder, _)| _ = folders.remove(folder));
        }
    }
}
