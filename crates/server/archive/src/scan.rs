//! Reading whole streams with no cluster running: following one, surveying all, and cutting them at a time.

use std::collections::BTreeMap;

use futures::{Stream, StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use tollgate_archive_rules::{
    Accepted, AcceptedId, BrokenRule, Coverage, Epoch, Segment, SegmentHeader, StreamCursor, names,
};
use tollgate_topology::FineRange;

use crate::{Archive, Error, IdleMark, Result, archive::compute, store::Listed, table, verify::sealed_at};

const STREAMS_AT_ONCE: usize = 8;
const MOST_FAULTS: usize = 100;

/// How much of each segment a survey reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// Enough to find gaps and broken links between segments.
    Headers,
    /// Every checksum and every hash.
    Everything,
}

/// The streams of one epoch, found from its roots through its splits.
#[derive(Debug, Clone)]
pub struct Survey {
    /// In the order of their names, which puts a source shard before its new shards.
    pub streams: Vec<StreamSurvey>,
    /// Streams that no archived split names: the source shard's upload is behind, or its end has been lost.
    pub unattached: Vec<u32>,
}

#[derive(Debug, Clone)]
pub struct StreamSurvey {
    pub origin: StreamCursor,
    /// The end of the stream's unbroken part.
    pub end: StreamCursor,
    /// The watermark at `end`.
    pub watermark: u64,
    /// Positions that are absent although something later is there. The first starts at `end`.
    pub gaps: Vec<std::ops::Range<u64>>,
    /// The store has no file of it, not even a watermark, although its shard has run for long enough to seal IDs.
    pub is_lost: bool,
}

impl Survey {
    /// Every payment with a timestamp at or below this is in the unbroken part of a stream, so together
    /// they are a consistent ledger. That holds even if there are gaps, which only keep this time back.
    pub fn consistent_time(&self) -> u64 {
        self.streams.iter().map(|stream| stream.watermark).min().unwrap_or(0)
    }

    pub fn has_gaps(&self) -> bool {
        self.streams.iter().any(|stream| !stream.gaps.is_empty())
    }
}

impl Archive {
    /// The origins of the epoch's first streams.
    pub fn roots(&self) -> Vec<StreamCursor> {
        let epoch = self.epoch();
        let origin =
            |it: &crate::Root| StreamCursor::origin(self.ledger(), epoch.number, it.range, it.serial);
        epoch.roots.iter().map(origin).collect()
    }

    /// Every epoch that the store has now.
    pub async fn epochs(&self) -> Result<Vec<Epoch>> {
        Ok(Self::describe(&self.store).await?.1)
    }

    /// The segment that starts at `cursor`, fully checked, or `None` if there is none yet. To follow a
    /// stream, start at its origin and go on from each `header.end`; `header.new_stream` names new streams.
    pub async fn segment_at(&self, cursor: &StreamCursor) -> Result<Option<Segment>> {
        let name = names::segment(cursor);
        match self.read_segment(&name).await? {
            Some(segment) => check_link(&name, &segment.header, cursor).map(|()| Some(segment)),
            None => self.check_present().await.map(|()| None),
        }
    }

    /// Like [`Archive::segment_at`], but reads only the header.
    pub async fn header_at(&self, cursor: &StreamCursor) -> Result<Option<SegmentHeader>> {
        let name = names::segment(cursor);
        let header = self.read_header(&name, Depth::Headers).await?;
        header.map(|header| check_link(&name, &header, cursor).map(|()| header)).transpose()
    }

    /// A stream's last watermark while idle. It counts only for a reader that has reached its cursor.
    pub async fn idle_mark(&self, shard: u32) -> Result<Option<IdleMark>> {
        self.idle_mark_in(self.epoch().number, shard).await
    }

    /// All of one sealed file, fully checked.
    pub async fn read_sealed(&self, coverage: &Coverage) -> Result<Option<Vec<AcceptedId>>> {
        let (name, ledger) = (names::sealed(coverage), self.ledger());
        let Some(file) = self.store.get(&name).await? else { return Ok(None) };
        compute(move || table::decode(&name, ledger, &file).map(|(_, ids)| Some(ids))).await
    }

    pub(crate) async fn read_segment(&self, name: &str) -> Result<Option<Segment>> {
        let Some(file) = self.store.get(name).await? else { return Ok(None) };
        let (name, ledger) = (name.to_owned(), self.ledger());
        compute(move || {
            let (header, payments) = table::decode(&name, ledger, &file)?;
            let segment = Segment { header, payments };
            segment.check().map_err(|rule| Error::damaged(&name, rule))?;
            Ok(Some(segment))
        })
        .await
    }

    /// Reads every lasting file of every epoch whole, and returns what is wrong with the first few that are damaged.
    pub async fn damaged_files(&self) -> Result<Vec<Error>> {
        let files = self.store.pages(names::EPOCHS).map_ok(|page| stream::iter(page).map(Ok)).try_flatten();
        let check = |file: Listed| async move {
            if !names::is_permanent(&file.name) {
                return Ok(None);
            }
            match self.checked_file(&file.name).await {
                Err(error) if error.is_transient() => Err(error),
                checked => Ok(checked.err()),
            }
        };
        let faults =
            files.map_ok(check).try_buffer_unordered(STREAMS_AT_ONCE).try_filter_map(async |it| Ok(it));
        let mut faults: Vec<Error> = faults.take(MOST_FAULTS).try_collect().await?;
        faults.extend(self.damaged_side_files().await?);
        self.check_present().await.map(|()| faults)
    }

    /// Walks every stream of this epoch, which takes a request for each segment. Uploads may go on
    /// meanwhile. Absent segments are reported as gaps; a damaged one is an error.
    pub async fn survey(&self, depth: Depth) -> Result<Survey> {
        self.check_present().await?;
        let epoch = self.epoch();
        let mut unattached = self.store.numbered_folders(&names::streams(epoch.number), 16).await?;
        let mut waiting: Vec<_> = self.roots().into_iter().map(|origin| (origin, 0)).collect();
        let (mut running, mut streams) = (FuturesUnordered::new(), Vec::new());
        loop {
            while running.len() < STREAMS_AT_ONCE
                && let Some((origin, watermark)) = waiting.pop()
            {
                running.push(self.survey_stream(origin, watermark, depth));
            }
            let Some((stream, new_streams)) = running.try_next().await? else { break };
            unattached.retain(|shard| *shard != stream.origin.shard());
            waiting.extend(new_streams);
            streams.push(stream);
        }
        streams.sort_by_key(|stream| stream.origin.shard());
        Ok(Survey { streams, unattached })
    }

    /// Also returns the origin and first watermark of each stream that split from this one.
    async fn survey_stream(
        &self,
        origin: StreamCursor,
        watermark: u64,
        depth: Depth,
    ) -> Result<(StreamSurvey, Vec<(StreamCursor, u64)>)> {
        // Look for later records before the walk, so that an upload during the walk is not taken for a gap.
        let mark = self.idle_mark(origin.shard()).await?;
        let listed = self.store.list(&names::stream(origin.epoch, origin.shard())).await?;
        let first_sealed = sealed_at(FineRange::from(origin.range).first, self.epoch().ids_from());
        let is_lost = listed.is_empty() && self.coverage_of(&first_sealed).await?.is_some();
        let mut unvisited: BTreeMap<_, _> =
            listed.into_iter().filter_map(|name| Some((names::parse_segment(&name)?.0, name))).collect();

        let mut survey = StreamSurvey { origin, end: origin, watermark, gaps: Vec::new(), is_lost };
        let (mut cursor, mut new_streams) = (origin, Vec::new());
        loop {
            let (name, unbroken) = (names::segment(&cursor), survey.gaps.is_empty());
            if let Some(mark) = mark.filter(|mark| unbroken && mark.at.position == cursor.position) {
                if mark.at != cursor {
                    let name = names::idle_mark(origin.epoch, origin.shard());
                    return Err(Error::damaged(&name, "it belongs to another chain"));
                }
                survey.watermark = survey.watermark.max(mark.watermark);
            }
            if let Some(header) = self.read_header(&name, depth).await? {
                check_link(&name, &header, &cursor)?;
                if header.earliest <= survey.watermark && !self.went_back(origin.epoch).await? {
                    return Err(Error::BelowWatermark { name, epoch: origin.epoch });
                }
                unvisited.remove(&cursor.position);
                new_streams.extend(header.new_stream(self.ledger()));
                cursor = header.end;
                if unbroken {
                    (survey.end, survey.watermark) = (cursor, survey.watermark.max(header.watermark));
                }
            } else if let Some((position, name)) = unvisited.pop_first() {
                if position <= cursor.position {
                    return Err(Error::damaged(&name, "it does not start where a segment ends"));
                }
                survey.gaps.push(cursor.position..position);
                cursor = self.read_header(&name, Depth::Headers).await?.ok_or(Error::Missing { name })?.start;
            } else {
                let lost = cursor.position..mark.map_or(0, |mark| mark.at.position);
                survey.gaps.extend((!lost.is_empty()).then_some(lost));
                return Ok((survey, new_streams));
            }
        }
    }

    async fn read_header(&self, name: &str, depth: Depth) -> Result<Option<SegmentHeader>> {
        Ok(match depth {
            Depth::Headers => self.read_index::<Accepted>(name).await?.map(|index| index.header),
            Depth::Everything => self.read_segment(name).await?.map(|segment| segment.header),
        })
    }

    /// The epoch's payments with a timestamp at or below `time`, a segment's worth at a time with its shard.
    /// Streams follow one another, so a coin's spender may come before its parent.
    pub fn payments_until<'a>(
        &'a self,
        survey: &'a Survey,
        time: u64,
    ) -> Result<impl Stream<Item = Result<(u32, Vec<Accepted>)>> + 'a> {
        if time > survey.consistent_time() {
            return Err(BrokenRule("the archive is not complete up to that time").into());
        }
        let read_stream = move |surveyed: &StreamSurvey| {
            let end = surveyed.end.position;
            stream::try_unfold(surveyed.origin, move |cursor| async move {
                if cursor.position >= end {
                    return Ok(None);
                }
                let Segment { header, mut payments } = self
                    .segment_at(&cursor)
                    .await?
                    .ok_or_else(|| Error::missing(&names::segment(&cursor)))?;
                payments.retain(|payment| payment.timestamp <= time);
                // Nothing that follows a watermark of `time` or more is wanted.
                let position = if header.watermark >= time { end } else { header.end.position };
                Ok(Some(((cursor.shard(), payments), StreamCursor { position, ..header.end })))
            })
        };
        let streams: Vec<_> = survey.streams.iter().map(read_stream).collect();
        Ok(stream::iter(streams).flatten())
    }
}

fn check_link(name: &str, header: &SegmentHeader, cursor: &StreamCursor) -> Result<()> {
    if header.start == *cursor && header.end.position > cursor.position {
        Ok(())
    } else {
        Err(Error::damaged(name, "it does not continue the hash chain"))
    }
}
