//! Writing to every store, and the two checks that keep a shard from dropping its records into a copy.
//!
//! - **No gaps.** Before a write, some store must have what the shard dropped last: the segment that ends at the
//!   spool's front, and the sealed file just below the horizon. Old copies lack them, however many nodes have mounted
//!   those copies.
//! - **Receipts.** After a write, the writer leaves a receipt under its own name. A witness must find that as well as
//!   the file. The file alone proves nothing, since the witness may have led before, and have written the same file to
//!   a copy of its own. A bucket charges for each write, so there the writer labels each file as it creates it, and the
//!   label is the receipt. Labels are never added later, and a repair does not copy them.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::try_join_all;
use tollgate_archive_rules::{Accepted, AcceptedId, Record, StreamCursor, Written, names};
use tollgate_payment::Expiry;
use tollgate_topology::{FineRange, GroupId, NodeId};

use super::Mirrors;
use crate::{Appended, Archive, Error, Result, frame, upload::Addition, verify::sealed_at};

/// The leader that makes a write.
#[derive(Debug, Clone, Copy)]
pub struct Writer {
    pub node: NodeId,
    pub group: GroupId,
}

impl Writer {
    fn label(self) -> String {
        format!("{}-{}", self.node, self.group)
    }

    fn receipt(self, written: &Written) -> String {
        let kind = if matches!(written, Written::Segment { .. }) { "segment" } else { "sealed" };
        names::receipt(&format!("{}-{kind}", self.label()))
    }
}

impl Mirrors {
    /// [`Archive::append`] in every store. It fails as [`Error::Gap`] if none has the stream up to `from`, or the sealed
    /// IDs up to the shard's `horizon`.
    pub async fn append(
        &self,
        writer: Writer,
        (from, horizon): (StreamCursor, Expiry),
        records: Vec<Record>,
        watermark: u64,
    ) -> Result<Appended> {
        self.check_stream_reaches(&from).await?;
        if !records.is_empty() {
            self.check_sealed_below(from.range.into(), horizon.0).await?;
        }
        let (ledger, label) = (self.any().ok_or(Error::Untrusted)?.ledger(), writer.label());
        let addition = Addition::encode(ledger, from, records, watermark).await?;
        // A damaged file in one store must not cut the other writes short, since only they can repair it.
        let outcomes = self.copies(|store| store.add(&addition, Some(&label))).await?;
        let (outcomes, created): (Vec<_>, Vec<_>) = outcomes.into_iter().collect::<Result<_>>()?;
        drop(addition);
        if outcomes.iter().any(|outcome| *outcome != outcomes[0]) {
            return Err(Error::Mismatch { name: names::segment(&from) });
        }
        if let Appended::TrimTo(end) = outcomes[0] {
            self.leave_receipt(writer, &Written::Segment { start: from, end }, created).await?;
        }
        Ok(outcomes[0])
    }

    /// [`Archive::seal`] in every store. It fails as [`Error::Gap`] if none has the sealed IDs up to `expiries`.
    pub async fn seal(
        &self,
        writer: Writer,
        range: FineRange,
        expiries: Range<u32>,
        ids: Vec<AcceptedId>,
    ) -> Result<()> {
        self.check_sealed_below(range, expiries.start).await?;
        let label = writer.label();
        let created = self
            .on_all(|store| store.seal_labelled(range, expiries.clone(), ids.clone(), Some(&label)))
            .await?;
        self.leave_receipt(writer, &Written::Sealed { range, expiries }, created).await
    }

    /// Whether every store, as this node sees it, has what this very writer has written.
    pub async fn witness(&self, writer: Writer, written: &Written) -> Result<bool> {
        let name = &writer.receipt(written);
        let held = self.on_all(|store| async move {
            if store.is_labelled_by(writer, written).await? {
                return Ok(true);
            }
            let has_receipt =
                store.store.discards_tables || store.read_small(name).await?.as_ref() == Some(written);
            Ok(has_receipt && store.holds(written).await?)
        });
        Ok(held.await?.into_iter().all(|holds| holds))
    }

    /// `created` says for each store whether the write has just created all its files there.
    async fn leave_receipt(&self, writer: Writer, written: &Written, created: Vec<bool>) -> Result<()> {
        let name = &writer.receipt(written);
        let leave = async |it: &Archive, is_created: bool| {
            if is_created && it.own_writes.keeps_labels() {
                return Ok(());
            }
            let is_labelled = it.is_labelled_by(writer, written).await?;
            it.own_writes.set_keeps_labels(is_labelled);
            if is_labelled {
                return Ok(());
            }
            it.store.replace(name, frame::encode(it.ledger(), written).into()).await
        };
        self.check_all().await?;
        let stores = self.stores.iter().zip(created);
        let left =
            Vec::from_iter(stores.map(|(store, is_created)| store.call(move |it| leave(it, is_created))));
        try_join_all(left).await.map(drop)
    }

    /// Whether an operator has said that the files which no store has are lost for good.
    pub async fn is_loss_accepted(&self) -> Result<bool> {
        self.all_have(names::ACCEPT_LOSS).await
    }

    async fn all_have(&self, name: &str) -> Result<bool> {
        Ok(self.on_all(|it| it.store.get(name)).await?.iter().all(Option::is_some))
    }

    async fn check_stream_reaches(&self, end: &StreamCursor) -> Result<()> {
        if end.position == 0 {
            let is_named = self.on_first(|store| store.names_stream(end), |is_named| *is_named).await?;
            return if is_named { Ok(()) } else { Err(Error::SplitPending) };
        }
        if self.on_first(|store| store.has_segment_before(end), |has| *has).await? {
            return Ok(());
        }
        // An idle shard stays at this place, long after the operator has withdrawn the general permission.
        let note = names::accepted_gap(end);
        if self.all_have(&note).await? {
            return Ok(());
        }
        if self.is_loss_accepted().await? {
            return self.on_all(|it| it.store.replace(&note, Bytes::new())).await.map(drop);
        }
        let what = format!("the segment of shard {:08x} that ends at position {}", end.shard(), end.position);
        Err(Error::Gap { what })
    }

    async fn check_sealed_below(&self, range: FineRange, horizon: u32) -> Result<()> {
        let has = self.on_first(|store| store.has_sealed_below(range, horizon), |has| *has).await?;
        if has || self.is_loss_accepted().await? {
            return Ok(());
        }
        Err(Error::Gap { what: format!("the sealed IDs {range} that expire just before {horizon}") })
    }
}

impl Archive {
    /// Whether this store holds the files, with labels that show this writer to have created them all.
    async fn is_labelled_by(&self, writer: Writer, written: &Written) -> Result<bool> {
        if self.store.is_directory() {
            return Ok(false);
        }
        let (labels, own) = (self.labels_of(written).await?.unwrap_or_default(), Some(writer.label()));
        Ok(!labels.is_empty() && labels.iter().all(|label| *label == own))
    }

    /// Whether the stream is a root, or its source shard has stored its split. Until then nothing may be written to it:
    /// if the cluster were lost, no replay could reach those records, and a later split would find its name taken.
    async fn names_stream(&self, origin: &StreamCursor) -> Result<bool> {
        if self.store.discards_tables || self.roots().contains(origin) {
            return Ok(true);
        }
        let stored = self.read_small::<StreamCursor>(&names::origin(origin.epoch, origin.shard())).await?;
        Ok(stored.is_some())
    }

    async fn has_segment_before(&self, end: &StreamCursor) -> Result<bool> {
        if self.store.discards_tables {
            return Ok(true);
        }
        // Without the cache, every upload of a quiet shard would list thousands of files.
        let stream = names::stream(end.epoch, end.shard());
        let look = async {
            if let Some(start) = self.last_segments.get(&stream)
                && let Some(index) = self.read_index::<Accepted>(&names::segment(&start)).await?
                && index.header.end == *end
            {
                return Ok(true);
            }
            // The segment's last record is a payment or a split.
            for serial in [end.serial.saturating_sub(1), end.serial] {
                let found = self.last_segment_from(end.epoch, end.shard(), end.position - 1, serial).await?;
                if let Some(segment) = found.filter(|segment| segment.header().end == *end) {
                    self.note_last_segment(segment.header().start);
                    return Ok(true);
                }
            }
            Ok(false)
        };
        absent_if_lost(look.await)
    }

    pub(crate) fn note_last_segment(&self, start: StreamCursor) {
        let stream = names::stream(start.epoch, start.shard());
        self.last_segments.insert(&stream, Arc::new(start), size_of::<StreamCursor>());
    }

    async fn has_sealed_below(&self, range: FineRange, horizon: u32) -> Result<bool> {
        if self.store.discards_tables || horizon <= self.epoch().ids_from() {
            return Ok(true);
        }
        let Some(coverage) = self.coverage_of(&sealed_at(range.first, horizon - 1)).await? else {
            return Ok(false);
        };
        absent_if_lost(self.read_index::<AcceptedId>(&names::sealed(&coverage)).await.map(|it| it.is_some()))
    }
}

fn absent_if_lost(found: Result<bool>) -> Result<bool> {
    match found {
        Err(Error::Missing { .. } | Error::Damaged { .. }) => Ok(false),
        found => found,
    }
}
