//! Checks that the archive holds exactly the accepted payments, and that every cut at a watermark is a consistent
//! ledger.
//!
//! After each upload the checker finds the lowest watermark, as a reader would. The payments at or below it are a
//! consistent ledger if no such payment turns up later, and every payment is later than its parents.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tollgate_archive_rules::{Segment, StreamCursor};
use tollgate_directory::Genesis;
use tollgate_payment::{LedgerId, Payment, PaymentId};

use crate::ledger_checker::LedgerChecker;
use crate::script::Condition;
use crate::world::World;

pub struct ArchiveChecker {
    /// Every copy of a payment that a client has sent.
    sent: BTreeSet<Bytes>,
    timestamps: BTreeMap<PaymentId, u64>,
    streams: BTreeMap<u32, CheckedStream>,
    roots: Vec<StreamCursor>,
    /// The latest time at which a reader could have cut the archive.
    cut: u64,
}

struct CheckedStream {
    origin: StreamCursor,
    end: StreamCursor,
    /// Where each of its segments ends, by position.
    segment_ends: BTreeMap<u64, StreamCursor>,
    watermark: u64,
    earliest: u64,
    /// Whether a reader can find it: it is a root, or an archived split names it.
    is_named: bool,
}

impl ArchiveChecker {
    pub fn new(genesis: &Genesis) -> Self {
        let origin = |range| StreamCursor::origin(genesis.ledger.id, genesis.epoch, range, 0);
        let roots = Vec::from_iter(genesis.shards.iter().map(|shard| origin(shard.range)));
        let (sent, timestamps, streams) = Default::default();
        let mut checker = Self { sent, timestamps, streams, roots: roots.clone(), cut: 0 };
        roots.iter().for_each(|root| checker.stream(root).is_named = true);
        checker
    }

    /// Gives a payment a made-up signature that differs from copy to copy, as valid ones can, and remembers the copy.
    pub fn sign(&mut self, payment: &Payment, copy: u64) -> Payment {
        let submission = [payment.body(), &copy.to_le_bytes().repeat(8)].concat();
        let encoded = borsh::to_vec(&(payment.id(), &submission)).expect("writing to memory cannot fail");
        self.sent.insert(submission.into());
        borsh::from_slice(&encoded).expect("that is how nodes encode a payment")
    }

    pub fn holds(&self, payment: &PaymentId) -> bool {
        self.timestamps.contains_key(payment)
    }

    fn stream(&mut self, at: &StreamCursor) -> &mut CheckedStream {
        self.streams.entry(at.shard()).or_insert(CheckedStream {
            origin: *at,
            end: *at,
            segment_ends: BTreeMap::new(),
            watermark: 0,
            earliest: u64::MAX,
            is_named: false,
        })
    }

    /// An upload begins at the front of its spool, which must never have passed the end of the true archive, and must be where
    /// one of its segments ends. The stores would merely refuse any other upload.
    pub fn check_front(&self, at: &StreamCursor) {
        let stream = self.streams.get(&at.shard());
        let end = stream.map_or(0, |stream| stream.end.position);
        assert!(at.position <= end, "shard {:08x} trimmed what was not archived", at.shard());
        let segment_end = stream.and_then(|stream| stream.segment_ends.get(&at.position));
        assert!(
            at.position == 0 || segment_end == Some(at),
            "an upload does not start where a segment ended"
        );
    }

    pub fn note_idle(&mut self, at: &StreamCursor, watermark: u64) {
        // A deposed leader's mark may arrive after later records, which it must not contradict either.
        let stream = self.stream(at);
        stream.watermark = stream.watermark.max(watermark);
        self.move_cut();
    }

    pub fn note_segment(&mut self, ledger: LedgerId, segment: &Segment, ledger_checker: &LedgerChecker) {
        let (header, cut) = (segment.header, self.cut);
        for payment in &segment.payments {
            let id = payment.id;
            assert_eq!(
                ledger_checker.serial(id),
                Some(payment.serial),
                "{id} is archived, but was not accepted so"
            );
            assert!(self.sent.contains(&payment.signed), "{id} is not archived as it was sent");
            assert!(self.timestamps.insert(id, payment.timestamp).is_none(), "{id} is archived twice");
        }
        let stream = self.stream(&header.start);
        assert_eq!(stream.end, header.start, "a segment does not start where the last one ended");
        assert!(header.earliest > stream.watermark.max(cut), "a payment is archived below a watermark");
        let before = stream.watermark;
        (stream.end, stream.watermark) = (header.end, before.max(header.watermark));
        stream.earliest = stream.earliest.min(header.earliest);
        stream.segment_ends.insert(header.end.position, header.end);

        if let Some((origin, watermark)) = header.new_stream(ledger) {
            let stream = self.stream(&origin);
            assert_eq!(stream.origin, origin, "a new shard's stream does not start as its split says");
            assert!(watermark >= before, "a split hands down less than its shard had promised");
            assert!(
                stream.earliest > watermark.max(cut),
                "a new shard's payment is below its first watermark"
            );
            (stream.watermark, stream.is_named) = (stream.watermark.max(watermark), true);
        }
        self.move_cut();
    }

    fn move_cut(&mut self) {
        let named = self.streams.values().filter(|stream| stream.is_named);
        self.cut = self.cut.max(named.map(|stream| stream.watermark).min().unwrap_or(0));
    }
}

impl World {
    /// Checks that no replica has anything left to upload, and that no disk keeps pages of a shard that has left it.
    pub fn every_spool_drained(&mut self) -> Condition {
        if let Some((node, replica)) = self.replicas().find(|(_, replica)| replica.shard.spool.records > 0) {
            return Err(format!(
                "{node} has {:?} in the spool of {}",
                replica.shard.spool, replica.status.group
            ));
        }
        for (node, server) in self.servers.iter().filter_map(|server| Some((server.node?, server))) {
            let has_left = |group: &_| self.raft_checker.groups[group].membership.on(node).is_none();
            if let Some(group) = server.drive.borrow().paged().find(has_left) {
                return Err(format!("{node} keeps pages of {group}"));
            }
        }
        Ok(())
    }

    /// Reads the archive from its roots, as a reader with no cluster would. The spools must be drained.
    pub fn audit_archive(&mut self) {
        self.audit_stores();
        let ArchiveChecker { roots, timestamps, cut, .. } = &self.archive_checker;
        let (mut cursors, mut found) = (roots.clone(), BTreeSet::new());
        while let Some(cursor) = cursors.pop() {
            let Some(segment) = self.archive.segments.get(&(cursor.shard(), cursor.position)) else {
                continue;
            };
            assert!(segment.header.start == cursor && segment.check().is_ok(), "the hash chain is broken");
            found.extend(segment.payments.iter().map(|payment| payment.id));
            cursors.extend(segment.header.new_stream(self.genesis.ledger.id).map(|(origin, _)| origin));
            cursors.push(segment.header.end);
        }
        assert_eq!(found.len(), timestamps.len(), "a reader cannot find every archived payment");
        for payment in self.ledger_checker.accepted() {
            let id = payment.id();
            assert!(found.contains(&id), "{id} was accepted, and is not in the archive");
            let is_later = |input: tollgate_payment::Input| timestamps[&id] > timestamps[&input.coin.payment];
            assert!(payment.inputs().all(is_later), "a cut can hold {id} without its parent");
        }
        if timestamps.values().any(|timestamp| timestamp <= cut) {
            self.note("archive: a cut held payments");
        }
    }
}
