//! Looking up one payment, with a number of requests that does not grow with the archive's age.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tollgate_archive_rules::{
    Accepted, AcceptedId, Coverage, Epoch, ExpirySpan, Lookup, SealedPart, StreamCursor, expiry, names,
};
use tollgate_payment::PaymentId;
use tollgate_topology::FineRange;

use crate::{
    Archive, Error, Result,
    cache::Cache,
    rows::serial_key,
    table::{Group, Index, Key, Row},
};

const ORIGIN_READS_AT_ONCE: usize = 8;

/// The position and serial at which a segment starts, and its name.
pub(crate) type ListedSegment = ((u64, u64), String);

impl Archive {
    /// Looks the ID up in the sealed files.
    pub async fn lookup(&self, id: &PaymentId) -> Result<Lookup> {
        Ok(self.sealed_part(id).await?.map_or(Lookup::Unknown, |part| part.lookup(id)))
    }

    /// The part of a sealed file that covers the ID, if any does. With warm caches that takes one ranged read, and with cold
    /// ones at most eight listings and three reads.
    pub async fn sealed_part(&self, id: &PaymentId) -> Result<Option<SealedPart>> {
        let _permit = self.lookups.try_acquire().map_err(|_| Error::Busy)?;
        let Some(coverage) = self.coverage_of(id).await? else {
            return self.check_present().await.map(|()| None);
        };
        // The name was made from the coverage, and a file is refused unless its header gives that name.
        assert!(coverage.covers(id));
        let name = names::sealed(&coverage);
        let decode = |group: &Group, bytes| group.decode(&name, bytes);
        let (index, rows) = self.read_at::<AcceptedId, _>(&self.sealed_indexes, &name, &id.0, decode).await?;
        let later_epochs = self.lineage.iter().take_while(|epoch| epoch.number != coverage.epoch);
        let (first, next) = index.first_keys_around(&id.0);
        let (later_from, ids) =
            (later_epochs.map(Epoch::ids_from).min(), (first.map(PaymentId), next.map(PaymentId)));
        Ok(Some(SealedPart::new(coverage, later_from, ids, rows.unwrap_or_default())))
    }

    pub(crate) async fn coverage_of(&self, id: &PaymentId) -> Result<Option<Coverage>> {
        let epoch = self.lineage.iter().find(|epoch| epoch.ids_from() <= expiry(id));
        let epoch = epoch.expect("epoch 0 answers from time 0").number;
        let spans = || ExpirySpan::containing(expiry(id), self.manifest.period_seconds);
        let covering = |span, ranges: &[FineRange]| {
            ranges.iter().find(|range| range.contains(id)).map(|&range| Coverage { epoch, range, span })
        };
        // A cached listing may be out of date, so it can show that a file exists, but not that one is absent.
        let cached = |span| covering(span, &self.sealed_ranges.get(&names::sealed_folder(epoch, span))?);
        if let Some(coverage) = spans().find_map(cached) {
            return Ok(Some(coverage));
        }
        for span in spans() {
            if let Some(coverage) = covering(span, &self.list_sealed(epoch, span).await?) {
                return Ok(Some(coverage));
            }
        }
        Ok(None)
    }

    pub(crate) async fn list_sealed(&self, epoch: u32, span: ExpirySpan) -> Result<Arc<Vec<FineRange>>> {
        let folder = names::sealed_folder(epoch, span);
        let names = self.store.files(&folder).await?;
        let ranges: Arc<Vec<_>> =
            Arc::new(names.iter().filter_map(|name| names::parse_sealed(name)).collect());
        if !ranges.is_empty() {
            self.sealed_ranges.insert(&folder, ranges.clone(), size_of_val(&ranges[..]));
        }
        Ok(ranges)
    }

    /// The payment that a node's history, or [`Archive::lookup`], lists with this serial. It is sought in
    /// the stream that accepted it, in this epoch and then in the kept part of each earlier one.
    ///
    /// `None` means that the archive does not have it, as while it is still in a spool. It never means that
    /// the payment was not accepted.
    pub async fn fetch(&self, id: &PaymentId, serial: u64) -> Result<Option<Accepted>> {
        let _permit = self.lookups.try_acquire().map_err(|_| Error::Busy)?;
        let mut cut = None;
        for epoch in &self.lineage {
            if let Some((shard, payment)) = self.fetch_in(epoch.number, id, serial).await?
                && cut.is_none_or(|cut: &crate::EpochCut| cut.keeps(shard, serial, payment.timestamp))
            {
                return Ok(Some(payment));
            }
            cut = epoch.predecessor.as_ref().map(|it| &it.cut);
        }
        self.check_present().await.map(|()| None)
    }

    async fn fetch_in(&self, epoch: u32, id: &PaymentId, serial: u64) -> Result<Option<(u32, Accepted)>> {
        let known = self.origins.get(&names::streams(epoch)).unwrap_or_default();
        let mut shard = home(&known, id, serial);
        let mut found = self.fetch_from(epoch, shard, id, serial).await?;
        if found.is_none() {
            // The stream may be one whose origin has not been read yet.
            let fresh = self.find_home(epoch, &known, id, serial).await?;
            if fresh != shard {
                shard = fresh;
                found = self.fetch_from(epoch, shard, id, serial).await?;
            }
        }
        Ok(shard.zip(found))
    }

    async fn fetch_from(
        &self,
        epoch: u32,
        shard: Option<u32>,
        id: &PaymentId,
        serial: u64,
    ) -> Result<Option<Accepted>> {
        let Some(shard) = shard else { return Ok(None) };
        let (key, folders) = (serial_key(serial), || names::segment_folders(epoch, shard, serial));
        let last_before = |listed: &[ListedSegment]| {
            listed.iter().rfind(|((_, before), _)| *before < serial).map(|(_, name)| name.clone())
        };
        // A cached listing may be out of date, so only the payment itself is an answer.
        if let Some(name) = folders().find_map(|folder| last_before(&self.segment_names.get(&folder)?))
            && self.segment_indexes.get(&name).is_none_or(|index| serial <= index.header.end.serial)
        {
            match self.find_payment(&name, &key).await {
                Ok(None) | Err(Error::Missing { .. }) => {}
                row => return Ok(row?.filter(|payment| payment.id == *id)),
            }
        }
        for folder in folders() {
            if let Some(name) = last_before(&self.list_segments(&folder).await?) {
                let row = self.find_payment(&name, &key).await?;
                return Ok(row.filter(|payment| payment.id == *id));
            }
        }
        Ok(None)
    }

    /// In the order of the stream.
    async fn list_segments(&self, folder: &str) -> Result<Arc<Vec<ListedSegment>>> {
        let names = self.store.list(folder).await?.into_iter();
        let mut listed = Vec::from_iter(names.filter_map(|name| Some((names::parse_segment(&name)?, name))));
        listed.sort_unstable();
        let bytes = listed.iter().map(|(_, name)| size_of::<ListedSegment>() + name.len()).sum();
        let listed = Arc::new(listed);
        self.segment_names.insert(folder, listed.clone(), bytes);
        Ok(listed)
    }

    /// The stream that has this payment, if any does. Origins are read from the ID's own prefix downwards, and only until
    /// one fits, so the first look-up does not have to read those of all streams.
    async fn find_home(
        &self,
        epoch: u32,
        known: &[StreamCursor],
        id: &PaymentId,
        serial: u64,
    ) -> Result<Option<u32>> {
        let (folder, mut origins) = (names::streams(epoch), known.to_vec());
        let mut unread = self.store.numbered_folders(&folder, 16).await?;
        unread.retain(|&shard| shard <= id.prefix() && known.iter().all(|origin| origin.shard() != shard));
        let read =
            |&shard| async move { self.read_small::<StreamCursor>(&names::origin(epoch, shard)).await };
        for shards in unread.rchunks(ORIGIN_READS_AT_ONCE) {
            if home(&origins, id, serial) > shards.last().copied() {
                break;
            }
            origins.extend(try_join_all(shards.iter().map(read)).await?.into_iter().flatten());
            // The caller may run out of time, so what has been read is kept at once.
            self.origins.insert(&folder, Arc::new(origins.clone()), size_of_val(&origins[..]));
        }
        Ok(home(&origins, id, serial))
    }

    async fn find_payment(&self, name: &str, key: &Key) -> Result<Option<Accepted>> {
        let find = |group: &Group, bytes| group.find(name, bytes, key);
        Ok(self.read_at::<Accepted, _>(&self.segment_indexes, name, key, find).await?.1.flatten())
    }

    /// A file's index, and what `decode` makes of the row group that can have the key, if any can.
    async fn read_at<R: Row, T>(
        &self,
        cache: &Cache<Index<R::Header>>,
        name: &str,
        key: &Key,
        decode: impl Fn(&Group, Bytes) -> Result<T>,
    ) -> Result<(Arc<Index<R::Header>>, Option<T>)> {
        // Every answer reads the file, so that a lost one is noticed whichever ID is asked for. If no row group can
        // have the key, only the index is left to read.
        if let Some(index) = cache.get(name)
            && let Some(group) = index.group_for(key)
        {
            match self.read_group(name, group).await.and_then(|bytes| decode(group, bytes)) {
                // A repair may have put in another build's encoding of the same rows.
                Err(Error::Damaged { .. }) => {}
                decoded => return Ok((index, Some(decoded?))),
            }
        }
        let index = Arc::new(self.read_index::<R>(name).await?.ok_or_else(|| Error::missing(name))?);
        // Each group also has its column lengths on the heap.
        let bytes = size_of_val(&*index) + index.groups.capacity() * (size_of::<Group>() + 32);
        cache.insert(name, index.clone(), bytes);
        let Some(group) = index.group_for(key) else { return Ok((index, None)) };
        let decoded = decode(group, self.read_group(name, group).await?)?;
        Ok((index, Some(decoded)))
    }

    async fn read_group(&self, name: &str, group: &Group) -> Result<Bytes> {
        self.store.get_range(name, group.range()).await?.ok_or_else(|| Error::missing(name))
    }
}

/// Each stream that has held this ID was split from the one before, so their names and serials both ascend.
fn home(origins: &[StreamCursor], id: &PaymentId, serial: u64) -> Option<u32> {
    let held = origins.iter().filter(|origin| origin.range.contains(id) && origin.serial < serial);
    held.map(StreamCursor::shard).max()
}
