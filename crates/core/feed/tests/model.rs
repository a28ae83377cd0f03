//! Readers of a small model ledger, which splits and may be restored. Each reads in pieces of any size and in any order of
//! shards, and goes back to its stored cursor at any moment.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::sample::Index;
use tollgate_archive_rules::{Accepted, Epoch, EpochCut, Record, Root, Split};
use tollgate_feed::{
    FeedBatch, FeedCursor, FeedError, FeedFilter, FeedPlace, FeedRequest, IdRange, OwnerFilter,
};
use tollgate_payment::{LedgerId, PaymentId, PublicKey};

const LEDGER: LedgerId = LedgerId([7; 16]);

#[derive(Debug, Clone)]
enum ModelEvent {
    /// A payment with this prefix, whose timestamp is this far above its shard's watermark.
    Pay(u32, u64),
    Split(u32),
    Tick(u32, u64),
}

struct FeedShard {
    range: IdRange,
    serial: u64,
    watermark: u64,
    records: Vec<Record>,
}

struct ModelEpoch {
    epoch: Epoch,
    shards: BTreeMap<u32, FeedShard>,
    /// Set once the next epoch has begun.
    cut: Option<EpochCut>,
}

impl ModelEpoch {
    fn new(number: u32, divided_at: u32, start: u64, events: &[ModelEvent]) -> Self {
        let ranges = IdRange::ALL.split(divided_at).map_or(vec![IdRange::ALL], |(a, b)| vec![a, b]);
        let serial = u64::from(number) * 1000;
        let roots = ranges.iter().map(|&range| Root { range, serial }).collect();
        let shard = |range: IdRange| {
            (range.first, FeedShard { range, serial, watermark: start, records: Vec::new() })
        };
        let mut shards = BTreeMap::from_iter(ranges.into_iter().map(shard));
        for (count, event) in events.iter().enumerate() {
            let (ModelEvent::Pay(prefix, _) | ModelEvent::Split(prefix) | ModelEvent::Tick(prefix, _)) =
                *event;
            let shard = shards.range_mut(..=prefix).next_back().unwrap().1;
            match *event {
                ModelEvent::Tick(_, step) => shard.watermark += step,
                ModelEvent::Pay(_, step) => {
                    (shard.serial, shard.watermark) = (shard.serial + 1, shard.watermark + step);
                    let mut id = PaymentId([count as u8; 32]);
                    id.0[..8].copy_from_slice(&[prefix.to_be_bytes(), number.to_be_bytes()].concat());
                    let (serial, timestamp) = (shard.serial, shard.watermark);
                    shard.records.push(Record::Payment(Accepted {
                        id,
                        serial,
                        timestamp,
                        signed: Default::default(),
                    }));
                }
                ModelEvent::Split(at) => {
                    let Some((lower, upper)) = shard.range.split(at) else { continue };
                    shard.range = lower;
                    shard.records.push(Record::Split(Split { at, watermark: shard.watermark }));
                    let new_shard = FeedShard { range: upper, records: Vec::new(), ..*shard };
                    shards.insert(at, new_shard);
                }
            }
        }
        Self { epoch: Epoch { number, predecessor: None, roots, opening: None }, shards, cut: None }
    }

    fn lowest_watermark(&self) -> u64 {
        self.shards.values().map(|shard| shard.watermark).min().unwrap()
    }

    fn kept_payments(&self) -> impl Iterator<Item = &Accepted> {
        self.shards.iter().flat_map(move |(&name, shard)| {
            let payments = shard
                .records
                .iter()
                .filter_map(|it| if let Record::Payment(it) = it { Some(it) } else { None });
            payments.filter(move |it| {
                self.cut.as_ref().is_none_or(|cut| cut.keeps(name, it.serial, it.timestamp))
            })
        })
    }

    /// What a node makes of at most `count` records.
    fn read(&self, place: FeedPlace, count: usize, filter: &FeedFilter) -> FeedBatch {
        let shard = &self.shards[&place.shard()];
        let rest = &shard.records[place.position as usize..];
        if let (Some(cut), []) = (&self.cut, rest) {
            return place.end(shard.watermark, cut).expect("nothing is missing");
        }
        let (records, rest) = rest.split_at(count.min(rest.len()));
        let watermark = rest.first().map_or(shard.watermark, Record::highest_watermark_before);
        place.advance(records.to_vec(), watermark, self.cut.as_ref(), filter).unwrap()
    }
}

/// Few enough prefixes that payments, splits and ranges meet at their edges.
fn prefix() -> impl Strategy<Value = u32> {
    prop_oneof![9 => 0..12u32, 1 => Just(u32::MAX)]
}

fn events() -> impl Strategy<Value = Vec<ModelEvent>> {
    let event = prop_oneof![
        6 => (prefix(), 1..4u64).prop_map(|(prefix, step)| ModelEvent::Pay(prefix, step)),
        1 => prefix().prop_map(ModelEvent::Split),
        4 => (prefix(), 1..20u64).prop_map(|(prefix, step)| ModelEvent::Tick(prefix, step)),
    ];
    prop::collection::vec(event, 0..80)
}

/// One epoch, or two with a restore or a recovery between them.
fn ledger() -> impl Strategy<Value = Vec<ModelEpoch>> {
    (events(), events(), prefix(), prefix(), 0..3u8, any::<Index>()).prop_map(
        |(old, new, at, new_at, kind, lost)| {
            let mut first = ModelEpoch::new(0, at, 0, &old);
            let start = match kind {
                0 => return vec![first],
                1 => {
                    let time = lost.index(first.lowest_watermark() as usize + 1) as u64;
                    first.cut = Some(EpochCut::Time(time));
                    time
                }
                _ => {
                    let kept = ModelEpoch::new(0, at, 0, &old[..lost.index(old.len() + 1)]);
                    first.cut = Some(EpochCut::Serials(
                        kept.shards.iter().map(|(name, it)| (*name, it.serial)).collect(),
                    ));
                    first.shards.values().map(|shard| shard.watermark).max().unwrap()
                }
            };
            vec![first, ModelEpoch::new(1, new_at, start, &new)]
        },
    )
}

impl std::fmt::Debug for ModelEpoch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let streams = Vec::from_iter(self.shards.iter().map(|(name, shard)| (name, &shard.records)));
        write!(f, "{:?} cut by {:?}: {streams:?}", self.epoch, self.cut)
    }
}

fn filter_of(cursor: &FeedCursor) -> FeedFilter {
    FeedRequest { cursor: cursor.clone(), owners: OwnerFilter::default(), may_skip_archived: false }.filter()
}

fn next_batch(ledger: &[ModelEpoch], cursor: &FeedCursor, which: usize, count: usize) -> FeedBatch {
    if cursor.awaits_epoch() {
        return cursor.begin_epoch(
            LEDGER,
            &ledger[cursor.epoch().map_or(0, |epoch| epoch as usize + 1)].epoch,
            ledger.len() as u32 - 1,
        );
    }
    let open = Vec::from_iter(cursor.places().filter(|place| !place.is_ended));
    let (place, epoch) = (*open[which % open.len()], &ledger[open[0].epoch as usize]);
    epoch.cut.iter().for_each(|cut| place.check_kept(cut).expect("it has read nothing beyond the cut"));
    epoch.read(place, count, &filter_of(cursor))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn a_crashing_reader_gets_each_wanted_payment_once_and_its_watermarks_are_true(
        ledger in ledger(),
        (a, b, since) in (prefix(), prefix(), 0..20u64),
        steps in prop::collection::vec((0..64usize, 0..5usize, 0..10u8), 0..100),
    ) {
        let mut cursor = FeedCursor::new(IdRange { first: a.min(b), last: a.max(b) }, since);
        let is_wanted = |it: &&Accepted| it.timestamp > since && (a.min(b)..=a.max(b)).contains(&it.id.prefix());
        let wanted = Vec::from_iter(ledger.iter().flat_map(ModelEpoch::kept_payments).filter(is_wanted));
        let (mut read, mut stored) = (BTreeSet::new(), (cursor.to_bytes(), BTreeSet::new()));
        for (which, count, luck) in steps.into_iter().chain((0..400).map(|which| (which, 100, 9))) {
            let (batch, before) = (next_batch(&ledger, &cursor, which, count), cursor.clone());
            let batch = FeedBatch::from_message(batch.into()).unwrap().unwrap();
            cursor.apply(&batch).unwrap();
            if cursor != before {
                prop_assert!(cursor.clone().apply(&batch).is_err(), "a repeated batch is refused");
            }
            prop_assert!(cursor.complete_until() >= before.complete_until());
            prop_assert_eq!(cursor.issued_in(), Some(ledger.len() as u32 - 1));
            for payment in batch.into_payments() {
                prop_assert!(wanted.contains(&&payment) && read.insert(payment.id));
                prop_assert!(!before.has_passed(&payment) && cursor.has_passed(&payment));
            }
            for payment in &wanted {
                prop_assert!(payment.timestamp > cursor.complete_until() || read.contains(&payment.id));
            }
            match luck {
                0 => (cursor, read) = (FeedCursor::from_bytes(&stored.0).unwrap(), stored.1.clone()),
                1..=3 => stored = (cursor.to_bytes(), read.clone()),
                _ => {}
            }
        }
        prop_assert_eq!(read.len(), wanted.len());
        prop_assert!(cursor.complete_until() >= ledger.last().unwrap().lowest_watermark());
    }

    #[test]
    fn a_reader_that_had_a_payment_which_a_cut_drops_is_told(
        mut ledger in ledger(),
        steps in prop::collection::vec((0..64usize, 0..5usize), 0..40),
    ) {
        let Some(cut) = ledger[0].cut.take() else { return Ok(()) };
        let (mut cursor, mut read) = (FeedCursor::default(), Vec::new());
        for (which, count) in steps {
            let batch = next_batch(&ledger, &cursor, which, count);
            cursor.apply(&batch).unwrap();
            read.extend(batch.into_payments());
        }
        ledger[0].cut = Some(cut.clone());
        let has_dropped = read.iter().any(|payment| ledger[0].kept_payments().all(|kept| kept != payment));
        let is_told = cursor.places().any(|place| matches!(place.check_kept(&cut), Err(FeedError::RolledBack(_))));
        prop_assert!(is_told || !has_dropped);
    }

    #[test]
    fn any_bytes_are_a_cursor_or_an_error(bytes in prop::collection::vec(any::<u8>(), 0..60)) {
        if let Ok(cursor) = FeedCursor::from_bytes(&bytes) {
            prop_assert_eq!(FeedCursor::from_bytes(&cursor.to_bytes()), Ok(cursor));
        }
    }
}

#[test]
fn a_batch_that_forgets_the_new_shard_of_a_split_is_refused() {
    let ledger = [ModelEpoch::new(0, 0, 0, &[ModelEvent::Split(5)])];
    let mut cursor = FeedCursor::default();
    cursor.apply(&next_batch(&ledger, &cursor, 0, 1)).unwrap();
    let FeedBatch::Stream { before, payments, mut after } = next_batch(&ledger, &cursor, 0, 1) else {
        panic!()
    };
    after.pop();
    assert!(cursor.apply(&FeedBatch::Stream { before, payments, after }).is_err());
}

#[test]
fn a_stored_cursor_that_is_cut_short_anywhere_is_refused() {
    let ledger = [ModelEpoch::new(0, 1 << 31, 0, &[])];
    let mut cursor = FeedCursor::new(IdRange::ALL, 7);
    cursor.apply(&next_batch(&ledger, &cursor, 0, 1)).unwrap();
    let bytes = cursor.to_bytes();
    assert_eq!(FeedCursor::from_bytes(&bytes), Ok(cursor));
    for length in 0..bytes.len() {
        assert!(FeedCursor::from_bytes(&bytes[..length]).is_err(), "{length} of {} bytes", bytes.len());
    }
}

#[test]
fn a_request_for_more_than_its_credential_may_see_is_refused() {
    let [a, b] = [1, 2].map(|byte| PublicKey([byte; 32]));
    let limited = |asked: &[PublicKey]| {
        let filter = OwnerFilter::of(asked.iter().copied());
        assert_eq!(filter.check_within(&BTreeSet::new()), Ok(()));
        filter.check_within(&[a].into()).map(|()| [a, b].map(|owner| filter.has(&owner))).ok()
    };
    assert_eq!([limited(&[]), limited(&[a]), limited(&[a, b])], [None, Some([true, false]), None]);
}
