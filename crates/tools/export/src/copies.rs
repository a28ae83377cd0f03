//! The audit of each store by itself: it must have a sound copy of all that any of them has, so that any other may be given up.
//!
//! The audit of the history cannot say that, since it reads each file from whichever store has it.

use std::collections::BTreeMap;

use tokio::time::{Instant, sleep};
use tollgate_archive::{
    Archive, ArchiveLimits, Depth, Error as ArchiveError, Store, StreamCursor, StreamSurvey, Survey, names,
};
use tollgate_payment::{ArchivedCounts, PublicKey};

use crate::ends::{LOOK_AGAIN_AFTER, UPLOADS_END_WITHIN};
use crate::{Result, Source, walk};

/// How far the stores together had got, once each had been surveyed.
struct Extent {
    streams: BTreeMap<u32, StreamSurvey>,
    first_unsealed: u32,
    changes: ArchivedCounts,
    issuer: PublicKey,
}

struct OneStore {
    source: Source,
    archive: Archive,
    survey: Survey,
}

/// What is wrong with each of the `stores`, of which `all` is the source. Uploads may go on meanwhile.
pub async fn audit_stores(all: &Source, stores: &[Store], issuer: PublicKey) -> Vec<Vec<String>> {
    let mut copies = Vec::new();
    for store in stores {
        copies.push(OneStore::survey(all, store.clone()).await);
    }
    // If this fails, so does the audit of the history.
    let extent = Extent::of(all, copies.iter().flatten(), issuer).await.ok();
    let mut problems = Vec::new();
    for (store, copy) in stores.iter().zip(copies) {
        let checked = async { copy?.problems(extent.as_ref()).await }.await;
        let mut found = checked.unwrap_or_else(|error| vec![error.to_string()]);
        // The history needs no sealed file, and only one copy of each segment.
        let store = store.clone().with_only_proved_damage();
        let read = async {
            Archive::open(store, all.ledger(), 0, ArchiveLimits::default()).await?.damaged_files().await
        };
        for damage in read.await.unwrap_or_else(|error| vec![error]).iter().map(ToString::to_string) {
            found.extend((!found.contains(&damage)).then_some(damage));
        }
        problems.push(found);
    }
    problems
}

impl Extent {
    async fn of(all: &Source, copies: impl Iterator<Item = &OneStore>, issuer: PublicKey) -> Result<Self> {
        let mut surveyed = Vec::from_iter(copies.flat_map(|it| it.survey.streams.clone()));
        surveyed.sort_by_key(|it| it.end.position);
        let changes = ArchivedCounts {
            rotations: all.rotations(issuer).await?.len() as u32,
            orders: all.last_order().await?,
        };
        let streams = surveyed.into_iter().map(|it| (it.origin.shard(), it)).collect();
        Ok(Self { streams, first_unsealed: all.first_unsealed().await?, changes, issuer })
    }
}

impl OneStore {
    async fn survey(all: &Source, store: Store) -> Result<Self> {
        let (ledger, epoch) = (all.ledger(), all.epoch().number);
        let archive = Archive::open(store.clone(), ledger, epoch, ArchiveLimits::default()).await?;
        let (source, mut survey) =
            (Source::open(vec![store], Some(epoch)).await?, archive.survey(Depth::Headers).await?);
        // A new shard may write to a slow store before its split has arrived there.
        let deadline = Instant::now() + UPLOADS_END_WITHIN;
        while !survey.unattached.is_empty() && Instant::now() < deadline {
            sleep(UPLOADS_END_WITHIN / 4).await;
            let still = archive.survey(Depth::Headers).await?.unattached;
            survey.unattached.retain(|it| still.contains(it));
        }
        Ok(Self { source, archive, survey })
    }

    async fn problems(&self, extent: Option<&Extent>) -> Result<Vec<String>> {
        let mut problems = self.gaps().await?;
        let Some(extent) = extent.filter(|_| problems.is_empty()) else { return Ok(problems) };
        for (epoch, cut) in self.source.lineage.iter().filter_map(|(epoch, cut)| Some((epoch, (*cut)?))) {
            if walk::reach(&self.source.stores, &self.source.roots(epoch), cut, 0).await? < cut {
                problems.push(format!("the streams of epoch {} end before its cut", epoch.number));
            }
        }
        let deadline = Instant::now() + UPLOADS_END_WITHIN;
        loop {
            let lacks = self.lacks(extent).await?;
            if lacks.is_empty() || Instant::now() > deadline {
                return Ok([problems, lacks].concat());
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// The files that are absent although the store has later ones.
    async fn gaps(&self) -> Result<Vec<String>> {
        let unattached = self.survey.unattached.iter();
        let mut gaps =
            Vec::from_iter(unattached.map(|it| format!("the split that began stream {it:08x} is missing")));
        for stream in &self.survey.streams {
            let shard = stream.origin.shard();
            gaps.extend(stream.is_lost.then(|| format!("stream {shard:08x} has no file")));
            gaps.extend(
                stream
                    .gaps
                    .iter()
                    .map(|it| format!("stream {shard:08x} lacks records {} to {}", it.start, it.end - 1)),
            );
        }
        gaps.extend(self.archive.sealed_gaps().await?.iter().map(|it| {
            format!("no sealed file has the IDs from {:08x} on that expire at {}", it.prefix(), it.expiry().0)
        }));
        Ok(gaps)
    }

    /// What another store has beyond this one's ends.
    async fn lacks(&self, extent: &Extent) -> Result<Vec<String>> {
        let mut lacks = Vec::new();
        for (&shard, furthest) in &extent.streams {
            let reached = self.follow(furthest).await?;
            if reached.position < furthest.end.position {
                let (first, last) = (reached.position, furthest.end.position - 1);
                lacks.push(format!(
                    "stream {shard:08x} lacks records {first} to {last}, which another store has"
                ));
            } else if reached != furthest.end {
                lacks.push(format!("stream {shard:08x} has other records than in another store"));
            } else if reached.position > 0 && self.archive.origin_of(shard).await?.is_none() {
                lacks.push(ArchiveError::Missing { name: names::origin(reached.epoch, shard) }.to_string());
            }
        }
        let unsealed = self.source.first_unsealed().await?;
        if unsealed < extent.first_unsealed {
            lacks.push(format!("the sealed files from the expiry {unsealed} on are only in another store"));
        }
        let changes = self.source.check_changes(extent.changes, extent.issuer).await;
        lacks.extend(changes.err().map(|it| it.to_string()));
        Ok(lacks)
    }

    /// Goes on from where the survey has ended, until the stream is as long as the `furthest` copy of it.
    async fn follow(&self, furthest: &StreamSurvey) -> Result<StreamCursor> {
        let own = self.survey.streams.iter().find(|it| it.origin.shard() == furthest.origin.shard());
        let mut reached = own.map_or(furthest.origin, |it| it.end);
        while reached.position < furthest.end.position
            && let Some(header) = self.archive.header_at(&reached).await?
        {
            reached = header.end;
        }
        Ok(reached)
    }
}
