//! Writing: appending to a shard's stream, and sealing its old IDs.
//!
//! Every call may be repeated, dropped half way, or raced by another leader. Whatever is found in place of
//! a new file is read whole and compared, because the caller is about to drop its own copy.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tollgate_archive_rules::{
    Accepted, AcceptedId, BrokenRule, Coverage, ExpirySpan, Record, Segment, SegmentHeader, StreamCursor,
    Written, expiry, names,
};
use tollgate_payment::LedgerId;
use tollgate_topology::FineRange;

use crate::{
    Archive, Error, Result,
    archive::{compute, compute_upload},
    frame, table,
};

/// A shard's first seal has about a hundred files.
const INDEXES_AT_ONCE: usize = 8;
/// The most IDs in one call of [`Archive::seal`]. To seal more, divide the range of IDs.
pub const MAX_SEALED_IDS: usize = 1 << 24;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use]
pub enum Appended {
    /// The records before this cursor are durable. Trim the spool exactly to it, and append from it next,
    /// at once if records are left. It may fall short of what was offered.
    TrimTo(StreamCursor),
    /// There were no records, and the watermark is stored.
    Idle,
}

/// The latest watermark of a stream that has nothing to upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdleMark {
    pub at: StreamCursor,
    pub watermark: u64,
}

/// What one append stores. It is encoded once, however many stores get it.
pub(crate) struct Addition {
    from: StreamCursor,
    records: Arc<Vec<Record>>,
    watermark: u64,
    /// The file with the first of the records, unless there are none.
    segment: Option<(SegmentHeader, Bytes)>,
}

impl Addition {
    pub async fn encode(
        ledger: LedgerId,
        from: StreamCursor,
        records: Vec<Record>,
        watermark: u64,
    ) -> Result<Self> {
        let addition = Self { from, records: Arc::new(records), watermark, segment: None };
        if addition.records.is_empty() {
            return Ok(addition);
        }
        compute_upload(move || {
            let Segment { header, payments } = Segment::cut(from, &addition.records, watermark)?;
            Ok(Self { segment: Some((header, table::encode(ledger, header, &payments))), ..addition })
        })
        .await
    }
}

impl Archive {
    /// Stores at most one segment from the front of `records`.
    ///
    /// - `from` is the cursor of the first record: the stream's [`StreamCursor::origin`], or a
    ///   [`Appended::TrimTo`] that any replica was given. It must never be computed in another way.
    /// - `records` and `watermark` must come from committed state, and be the same for all who append from `from`.
    /// - `watermark` must hold after the last of `records`. If they are not the whole spool, lower it to the
    ///   least [`Record::highest_watermark_before`] of the rest, or pass 0, which promises nothing.
    ///
    /// With no records it replaces the stream's one [`IdleMark`], so an idle shard adds no files.
    pub async fn append(&self, from: StreamCursor, records: Vec<Record>, watermark: u64) -> Result<Appended> {
        Ok(self.add(&Addition::encode(self.ledger(), from, records, watermark).await?, None).await?.0)
    }

    /// [`Self::append`], with a label for the segment if this call creates it. Also returns whether it did.
    pub(crate) async fn add(&self, addition: &Addition, label: Option<&str>) -> Result<(Appended, bool)> {
        let (ledger, &Addition { from, watermark, .. }) = (self.ledger(), addition);
        if from.epoch != self.epoch().number {
            return Err(BrokenRule("the cursor is of another epoch").into());
        }
        // A segment is confirmed afterwards. A bucket is no mount point, and would charge for a second look.
        if self.store.is_directory() || addition.segment.is_none() || from.position == 0 {
            self.check_present().await?;
        }
        if from.position == 0 {
            self.record_origin(from).await?;
        }
        let Some((header, file)) = addition.segment.clone() else {
            // Either the caller has been deposed, or its shard has forgotten payments that it once accepted.
            let next = names::segment(&from);
            if self.read_index::<Accepted>(&next).await?.is_some() {
                return Err(Error::Mismatch { name: next });
            }
            let mark = frame::encode(ledger, &IdleMark { at: from, watermark });
            self.store.replace(&names::idle_mark(from.epoch, from.shard()), mark.into()).await?;
            return Ok((Appended::Idle, false));
        };

        let name = names::segment(&from);
        let is_stored = self.has_own_segment(&header, label).await;
        let is_created = !is_stored && self.store.create_labelled(&name, file, label).await?;
        let header = if is_stored || is_created {
            header
        } else {
            let records = addition.records.clone();
            let stored = self.read_segment(&name).await?.ok_or_else(|| collision_in_progress(&name))?;
            let header = compute(move || stored.is_prefix_of(&from, &records).then_some(stored.header));
            header.await.ok_or_else(|| Error::Mismatch { name: name.clone() })?
        };
        if let Some((origin, _)) = header.new_stream(ledger) {
            self.record_origin(origin).await?;
        }
        let end = header.end;
        self.note_last_segment(from);
        self.confirm(&Written::Segment { start: from, end }).await?;
        Ok((Appended::TrimTo(end), is_created))
    }

    /// Whether an earlier attempt of this process has put this very segment in the bucket. Uploads are repeated when a store or
    /// a voter is slow, and sending and reading the whole file each time would keep it so.
    async fn has_own_segment(&self, header: &SegmentHeader, label: Option<&str>) -> bool {
        if label.is_none() || self.store.is_directory() || !self.own_writes.note_sent(&header.start) {
            return false;
        }
        let found = self.read_labelled_index::<Accepted>(&names::segment(&header.start)).await;
        matches!(found, Ok(Some((index, writer))) if index.header == *header && writer.as_deref() == label)
    }

    /// Whether this is a bucket, and the span is over before the ledger began. A shard's first seal has about sixty such files,
    /// which are empty unless the founder's clock was wrong.
    fn is_prehistoric(&self, span: ExpirySpan) -> bool {
        !self.store.is_directory() && span.start.saturating_add(span.seconds) <= self.ledger().founded()
    }

    /// Confirms a write that the caller will rely on. If the directory was unmounted for any part of the write, it went
    /// to the empty mount point instead. So this checks that the archive is there now, and then reads the file back
    /// from it. Any store may have been [left](crate::moves) meanwhile.
    async fn confirm(&self, written: &Written) -> Result<()> {
        self.check_present().await?;
        if !self.store.is_directory() || self.holds(written).await? {
            return Ok(());
        }
        Err(Error::unwritable("the directory was replaced during a write"))
    }

    /// Whether the archive, as this node sees it, has what some node has written. It reads only the files' indexes.
    pub async fn holds(&self, written: &Written) -> Result<bool> {
        Ok(self.store.discards_tables || self.labels_of(written).await?.is_some())
    }

    /// The label of each of these files, or `None` unless the archive holds them all. The last file of a seal stands for any
    /// [prehistoric](Self::is_prehistoric) ones before it.
    pub(crate) async fn labels_of(&self, written: &Written) -> Result<Option<Vec<Option<String>>>> {
        match written {
            Written::Segment { start, end } => {
                let origin = names::origin(start.epoch, start.shard());
                let has_origin = start.position > 0 || self.read_small(&origin).await? == Some(*start);
                let found = self.read_labelled_index::<Accepted>(&names::segment(start)).await?;
                let found =
                    found.filter(|(it, _)| has_origin && (it.header.start, it.header.end) == (*start, *end));
                Ok(found.map(|(_, label)| vec![label]))
            }
            &Written::Sealed { range, ref expiries } => {
                let mut spans = ExpirySpan::tiling(expiries.clone(), self.manifest.period_seconds)?;
                let last = spans.last().copied();
                spans.retain(|&span| Some(span) == last || !self.is_prehistoric(span));
                let label_of = |span| async move {
                    let name = names::sealed(&Coverage { epoch: self.epoch().number, range, span });
                    self.read_labelled_index::<AcceptedId>(&name).await.map(|it| it.map(|(_, label)| label))
                };
                let labels: Vec<_> =
                    stream::iter(spans).map(label_of).buffered(INDEXES_AT_ONCE).try_collect().await?;
                Ok(labels.into_iter().collect())
            }
        }
    }

    async fn record_origin(&self, origin: StreamCursor) -> Result<()> {
        if origin != StreamCursor::origin(self.ledger(), origin.epoch, origin.range, origin.serial) {
            return Err(BrokenRule("the cursor is not an origin in this ledger").into());
        }
        let name = names::origin(origin.epoch, origin.shard());
        if !self.store.create(&name, frame::encode(self.ledger(), &origin).into()).await? {
            let stored: StreamCursor =
                self.read_small(&name).await?.ok_or_else(|| collision_in_progress(&name))?;
            if stored != origin {
                return Err(Error::Mismatch { name });
            }
        }
        Ok(())
    }

    /// Declares that `ids`, in any order, are all the accepted IDs in `range` that expire in `expiries`.
    /// When it returns, history may drop them.
    ///
    /// `expiries` must be whole periods that the shard's committed ledger time has passed, and the payments
    /// should be in the stream already. Start the first call at [`crate::Epoch::ids_from`], so that there is
    /// an answer for every past expiry. After a split each shard seals its own range, and what the source shard
    /// may have sealed of the same span is compared with it.
    pub async fn seal(
        &self,
        range: impl Into<FineRange>,
        expiries: Range<u32>,
        ids: Vec<AcceptedId>,
    ) -> Result<()> {
        self.seal_labelled(range.into(), expiries, ids, None).await.map(drop)
    }

    /// [`Self::seal`], with a label for the files that this call creates. Returns whether it created them all.
    pub(crate) async fn seal_labelled(
        &self,
        range: FineRange,
        expiries: Range<u32>,
        mut ids: Vec<AcceptedId>,
        label: Option<&str>,
    ) -> Result<bool> {
        let spans = ExpirySpan::tiling(expiries.clone(), self.manifest.period_seconds)?;
        if expiries.start < self.epoch().ids_from() {
            return Err(BrokenRule("those expiries belong to an earlier epoch").into());
        }
        if ids.len() > MAX_SEALED_IDS {
            return Err(BrokenRule("too many IDs to seal at once").into());
        }
        let whole = expiries.clone();
        let ids = compute(move || {
            ids.sort_unstable();
            let inside = ids.iter().all(|row| range.contains(&row.id) && expiries.contains(&expiry(&row.id)));
            let valid = inside && ids.is_sorted_by(|a, b| a.id < b.id);
            valid.then(|| Arc::new(ids)).ok_or(BrokenRule("sealed IDs must be distinct, and covered"))
        })
        .await?;
        self.check_present().await?;
        let mut has_created_all = !spans.is_empty();
        for &span in &spans {
            let coverage = Coverage { epoch: self.epoch().number, range, span };
            has_created_all &= self.seal_span(coverage, ids.clone(), label).await?;
        }
        self.confirm(&Written::Sealed { range, expiries: whole }).await?;
        // The next upload looks for the last of these files, and need not list its folder for that.
        if let Some(folder) = spans.last().map(|&span| names::sealed_folder(self.epoch().number, span)) {
            let ranges = [&self.sealed_ranges.get(&folder).unwrap_or_default()[..], &[range]].concat();
            let bytes = size_of_val(&ranges[..]);
            self.sealed_ranges.insert(&folder, Arc::new(ranges), bytes);
        }
        Ok(has_created_all)
    }

    /// Returns whether it created the file.
    async fn seal_span(
        &self,
        coverage: Coverage,
        ids: Arc<Vec<AcceptedId>>,
        label: Option<&str>,
    ) -> Result<bool> {
        let (ledger, name) = (self.ledger(), names::sealed(&coverage));
        let (file, ids) = compute(move || {
            let ids: Vec<_> = ids.iter().filter(|row| coverage.covers(&row.id)).copied().collect();
            (table::encode(ledger, coverage, &ids), Arc::new(ids))
        })
        .await;
        // Compare first, so that a list which is known to be disputed is not published. A folder has a file of every shard,
        // so a bucket is listed only if a rival may have been there.
        let has_no_rival =
            self.own_writes.follows_fresh(coverage) || (ids.is_empty() && self.is_prehistoric(coverage.span));
        let stored = match has_no_rival {
            true => Arc::default(),
            false => self.list_sealed(coverage.epoch, coverage.span).await?,
        };
        let rivals = Vec::from_iter(stored.iter().filter(|range| range.overlaps(&coverage.range)));
        for &&range in &rivals {
            self.compare_sealed(coverage, &ids, range).await?;
        }
        if stored.contains(&coverage.range) {
            return self.store.sync_name(&name).await.map(|()| false);
        }
        if !self.store.create_labelled(&name, file, label).await? {
            return self.compare_sealed(coverage, &ids, coverage.range).await.map(|()| false);
        }
        if rivals.is_empty() && !self.store.is_directory() && !self.is_prehistoric(coverage.span) {
            self.own_writes.note_fresh(coverage);
        }
        Ok(true)
    }

    async fn compare_sealed(
        &self,
        ours: Coverage,
        ids: &Arc<Vec<AcceptedId>>,
        range: FineRange,
    ) -> Result<()> {
        let (theirs, ids) = (Coverage { range, ..ours }, ids.clone());
        let name = names::sealed(&theirs);
        let stored = self.read_sealed(&theirs).await?.ok_or_else(|| collision_in_progress(&name))?;
        if compute(move || ours.agrees(&ids, &theirs, &stored)).await {
            Ok(())
        } else {
            Err(Error::Mismatch { name })
        }
    }
}

/// The error for a create that S3 refused because it raced another. S3 does that even if the other create then fails.
fn collision_in_progress(name: &str) -> Error {
    Error::unwritable(format!("{name} is taken but cannot be read yet"))
}
