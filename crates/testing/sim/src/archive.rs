//! A simulated archive, which is slow and has outages. This stands in for `tollgate-archive` and the node's uploads.
//!
//! It applies the shipped rules to a map of segments. An upload reaches it after a delay, even if its node has crashed
//! or lost the lead meanwhile, so uploads overlap. In an outage an upload fails, but may have been stored all the same.

use std::{collections::BTreeMap, time::Duration};

use tollgate_archive_rules::{Overlap, Record, Segment, StreamCursor};
use tollgate_lane::{Upload, UploadOutcome};
use tollgate_probe::{Bug, planted};
use tollgate_topology::GroupId;

use crate::event_queue::Time;
use crate::server::{LaneAddress, SimInput};
use crate::world::{Event, World};

#[derive(Default)]
pub struct SimArchive {
    /// By shard and first position.
    pub segments: BTreeMap<(u32, u64), Segment>,
    pub down_until: Time,
}

/// An upload on its way to the archive.
pub struct SimUpload {
    place: LaneAddress,
    group: GroupId,
    from: StreamCursor,
    records: Vec<Record>,
    watermark: u64,
}

impl World {
    pub fn begin_upload(&mut self, place: LaneAddress, group: GroupId, Upload { from, mut slice }: Upload) {
        let drive = self.servers[place.server].drive.clone();
        for (number, page) in slice.pages_on_disk() {
            self.steps.push("upload from disk");
            *page = drive.borrow().page(group, number);
        }
        let records = slice.records().unwrap_or_else(|| panic!("{group} has lost a page of its spool"));
        self.steps.push("begin an upload");
        let from = from.cursor(self.genesis.ledger.id, self.genesis.epoch);
        let upload = SimUpload { place, group, from, records, watermark: slice.watermark };
        let delay = self.archive_delay();
        self.event_queue.plan(delay, Event::Upload(Box::new(upload)));
    }

    pub fn receive_upload(&mut self, upload: SimUpload) {
        let is_down = self.is_in_storm && self.event_queue.now() < self.archive.down_until;
        let stored = (!is_down || self.rng.chance(0.2)).then(|| self.store(&upload));
        let outcome = stored.filter(|_| !is_down).unwrap_or(UploadOutcome::Failed);
        let delay = self.archive_delay();
        self.event_queue.plan(delay, Event::Uploaded(upload.place, upload.group, outcome));
    }

    pub fn finish_upload(&mut self, place: LaneAddress, group: GroupId, outcome: UploadOutcome) {
        if Self::process_at(&mut self.servers, place).is_some() {
            self.feed(place.server, group.lane_key(), SimInput::Uploaded(group, outcome));
        }
    }

    pub fn archive_delay(&mut self) -> Duration {
        self.rng.up_to(if self.is_in_storm { self.mix.archive_delay } else { Duration::from_millis(10) })
    }

    /// Does what `Archive::append` does.
    fn store(&mut self, SimUpload { group, from, records, watermark, .. }: &SimUpload) -> UploadOutcome {
        if records.is_empty() {
            self.archive_checker.note_idle(from, *watermark);
            return UploadOutcome::Idle;
        }
        let segment =
            Segment::cut(*from, records, *watermark).unwrap_or_else(|rule| panic!("{group}: {rule}"));
        let (name, end) = ((from.shard(), from.position), segment.header.end);
        let Some(stored) = self.archive.segments.get(&name) else {
            self.archive_checker.note_segment(self.genesis.ledger.id, &segment, &self.ledger_checker);
            self.archive.segments.insert(name, segment);
            return UploadOutcome::TrimTo(end);
        };
        let overlap = stored.overlap(from, records);
        self.note("archive: uploads overlapped");
        if planted(Bug::OverwriteSegment) {
            self.archive.segments.insert(name, segment);
        }
        match overlap {
            _ if planted(Bug::TrustName) => UploadOutcome::TrimTo(end),
            Overlap::Contained(end) => UploadOutcome::TrimTo(end),
            Overlap::Longer { .. } => UploadOutcome::OfferMore,
            Overlap::Mismatch => {
                panic!("two replicas of {group} disagree on its records from {} on", from.position)
            }
        }
    }
}
