//! Turning the payments between two times into runs of changes.

use std::sync::Arc;

use futures::{StreamExt, future::RemoteHandle, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tollgate_archive::exports::{CoinRow, Stage, Stamp};
use tollgate_archive::{Accepted, AcceptedId, Segment, SegmentHeader, compute};
use tollgate_payment::{
    Asset, Backend, Issued, Ledger, PaymentId, Rotation, SignedPayment, Supply, Verifier,
};
use tollgate_topology::{IdRange, Timestamp};

use crate::digest::{Digest, DigestKey};
use crate::freezes::FreezeHistory;
use crate::issuers::check_terms;
use crate::manifest::{Frontier, Highest, Manifest, Place, Run};
use crate::merge::order_within_places;
use crate::run::{RunWriter, Sink};
use crate::tasks::spawn;
use crate::walk::Walk;
use crate::{Error, IdWindow, Result, Source, Totals, Violation};

/// In each share, so that one segment is checked while others are on their way.
const STREAMS_AT_ONCE: usize = 3;

/// The payments of one epoch that are later than `from`, and no later than `to`. With `u64::MAX`, all that are archived.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Step {
    pub from: Frontier,
    pub to: u64,
    /// Whether the epoch's cover belongs to it.
    pub is_first: bool,
}

/// What some of a step's streams add to a manifest.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    pub streams: Vec<Place>,
    pub totals: Totals,
    pub runs: Vec<Run>,
    /// Of all rows, if the sorter has a key.
    #[serde(default)]
    pub digest: Digest,
    /// Those in the sorter's window.
    #[serde(skip)]
    pub ids: Vec<AcceptedId>,
    /// The number of payments that are late enough for that window, whatever their expiries.
    #[serde(skip)]
    pub candidates: u64,
}

impl Changes {
    fn add(&mut self, other: Self) {
        self.streams.extend(other.streams);
        self.totals += other.totals;
        self.digest += other.digest;
        self.ids.extend(other.ids);
        self.candidates += other.candidates;
    }
}

/// The rows that a sorter keeps.
#[derive(Clone)]
pub(crate) enum Rows {
    None,
    Spends,
    /// The coins of these ranges, and their spends.
    Within(Arc<[IdRange]>),
    /// Only the coins. Other ranges' streams are not read, so the totals and the places mean nothing.
    MadeIn(Arc<[IdRange]>),
}

impl Rows {
    pub fn all() -> Self {
        Self::Within([IdRange::ALL].into())
    }

    fn keeps(&self, row: &CoinRow) -> bool {
        match self {
            Self::None => false,
            Self::Spends => row.spent,
            Self::Within(_) => self.has(&row.payment),
            Self::MadeIn(_) => !row.spent && self.has(&row.payment),
        }
    }

    fn has(&self, id: &PaymentId) -> bool {
        matches!(self, Self::Within(ranges) | Self::MadeIn(ranges) if ranges.iter().any(|it| it.contains(id)))
    }

    fn needs(&self, Place { cursor, .. }: &Place) -> bool {
        !matches!(self, Self::MadeIn(ranges) if !ranges.iter().any(|it| it.overlaps(&cursor.range)))
    }
}

impl Step {
    pub fn stamp(&self) -> Stamp {
        Stamp { epoch: self.from.epoch, time: self.to, stage: Stage::Changes }
    }

    /// Takes `manifest` from the start of the step to its end.
    pub fn apply(&self, manifest: &mut Manifest, all_shares: Vec<Changes>) {
        manifest.frontier = Frontier { epoch: self.from.epoch, time: self.to, streams: Vec::new() };
        for share in all_shares {
            manifest.frontier.streams.extend(share.streams);
            manifest.totals += share.totals;
            manifest.changes.extend(share.runs);
        }
        manifest.frontier.streams.sort_by_key(|place| place.cursor.shard());
    }
}

/// Carries out a step.
pub(crate) struct Sorter {
    pub source: Source,
    pub step: Step,
    pub sink: Sink,
    /// If it is given, signatures are checked too, and issuers against the `rotations`, and owners against the `freezes`.
    pub ledger: Option<Ledger>,
    pub rotations: Arc<[Rotation]>,
    pub freezes: Arc<FreezeHistory>,
    pub rows: Rows,
    pub key: Option<DigestKey>,
    /// It gives the IDs of this window that lie in the ranges of its `rows`.
    pub window: Option<IdWindow>,
}

impl Sorter {
    /// It keeps `rows`, and does nothing else.
    pub fn new(source: &Source, step: Step, sink: Sink, rows: Rows) -> Self {
        let (source, rotations, freezes) = (source.clone(), [].into(), Arc::default());
        Self { source, step, sink, ledger: None, rotations, freezes, rows, key: None, window: None }
    }

    /// Has it check signatures and rules too, by the rotations and orders that the archive has now.
    pub async fn verifying(self, ledger: Ledger) -> Result<Self> {
        let rotations = self.source.rotations(ledger.issuer).await?;
        let freezes = self.source.freeze_history(&rotations).await?.into();
        Ok(Self { ledger: Some(ledger), rotations: rotations.into(), freezes, ..self })
    }

    /// Takes the digest of the rows, and then leaves those that are kept.
    fn sift(&self, mut rows: Vec<CoinRow>, changes: &mut Changes) -> Vec<CoinRow> {
        changes.digest += self.key.map(|key| key.digest(&rows)).unwrap_or_default();
        rows.retain(|row| self.rows.keeps(row));
        rows
    }

    /// Sorts every `shares`th stream, beginning with number `share`, and those that split from them.
    pub async fn sort(self: Arc<Self>, share: usize, shares: usize) -> Result<Changes> {
        let (sender, batches) = mpsc::channel(1);
        let mut changes = Changes::default();
        if share == 0 && self.step.is_first {
            let cover = self.source.cover(self.step.from.epoch);
            changes.totals.coins_made = cover.len() as u64;
            changes.totals.covered = cover.iter().map(|coin| u128::from(coin.amount.get())).sum();
            let rows = cover.iter().map(|coin| CoinRow::new(*coin, false)).collect();
            sender.try_send(self.sift(rows, &mut changes)).expect("it has room");
        }
        let needed = self.step.from.streams.iter().copied().filter(|it| self.rows.needs(it));
        let reading = self.clone().read_all(needed.skip(share).step_by(shares).collect(), sender);
        let (read, runs) = tokio::try_join!(spawn(reading), write_runs(batches, &self.sink))?;
        changes.add(read);
        Ok(Changes { runs, ..changes })
    }

    /// Reads these streams and those that split from them. Its `streams` say where the next step begins in each.
    async fn read_all(
        self: Arc<Self>,
        firsts: Vec<Place>,
        batches: mpsc::Sender<Vec<CoinRow>>,
    ) -> Result<Changes> {
        let (found, mut waiting) = mpsc::unbounded_channel();
        firsts.into_iter().for_each(|place| _ = found.send(place));
        let (mut running, mut changes) = (FuturesUnordered::new(), Changes::default());
        while !(running.is_empty() && waiting.is_empty()) {
            tokio::select! {
                Some(place) = waiting.recv(), if running.len() < STREAMS_AT_ONCE => {
                    running.push(spawn(self.clone().read(place, found.clone(), batches.clone())));
                }
                Some(read) = running.next() => changes.add(read?),
            }
        }
        Ok(changes)
    }

    /// Reads one stream, and sends those that split from it to `found`.
    async fn read(
        self: Arc<Self>,
        place: Place,
        found: mpsc::UnboundedSender<Place>,
        batches: mpsc::Sender<Vec<CoinRow>>,
    ) -> Result<Changes> {
        let (after, to, ledger) = (self.step.from.time, self.step.to, self.ledger);
        let mut changes = Changes::default();
        let mut walk = Walk::begin(&self.source.stores, &self.step.from, place).await?;
        let (mut first_unfinished, mut next) = (None, self.fetch(walk.place));
        while let Some(fetching) = next {
            let start @ Place { cursor, watermark } = walk.place;
            let incomplete = Error::Incomplete { epoch: cursor.epoch, shard: cursor.shard(), watermark };
            let Segment { header, mut payments } = match fetching.await? {
                None if to == u64::MAX => break,
                segment => segment.ok_or(incomplete)?,
            };
            // The hash chain covers the rows' timestamps, but not the header's.
            let earliest = payments.iter().map(|it| it.timestamp).min().unwrap_or(u64::MAX);
            if let Some(new) = walk.pass(&SegmentHeader { earliest, ..header }).await? {
                _ = found.send(new);
            }
            next = self.fetch(walk.place);
            if payments.iter().any(|it| it.timestamp > to) {
                first_unfinished.get_or_insert(start);
            }
            payments.retain(|it| after < it.timestamp && it.timestamp <= to);
            let ledger = ledger.map(|it| Ledger { id: self.source.signing_ledger(earliest), ..it });
            let sorter = self.clone();
            let (rows, sums) = compute(move || sorter.rows_of(payments, ledger)).await?;
            changes.add(sums);
            // If the receiver has gone, its error ends the share.
            _ = batches.send(rows).await;
        }
        changes.streams.push(first_unfinished.unwrap_or(walk.place));
        Ok(changes)
    }

    /// Begins to read the segment at `place`, if the step needs it. It is then on its way while the one before is sorted.
    fn fetch(&self, place: Place) -> Option<RemoteHandle<Result<Option<Segment>>>> {
        let (stores, is_due) = (self.source.stores.clone(), self.step.to != u64::MAX);
        let fetch = async move {
            Ok(match is_due {
                true => stores.find_due(|it| it.segment_at(&place.cursor)).await?,
                false => stores.find(|it| it.segment_at(&place.cursor)).await?,
            })
        };
        (place.watermark < self.step.to && self.rows.needs(&place)).then(|| spawn(fetch))
    }

    fn rows_of(
        &self,
        payments: Vec<Accepted>,
        ledger: Option<Ledger>,
    ) -> Result<(Vec<CoinRow>, Changes), Violation> {
        let (mut rows, mut totals) = (Vec::with_capacity(4 * payments.len()), Totals::default());
        let (mut unverified, mut supply, mut changes) = (Vec::new(), Supply::default(), Changes::default());
        for Accepted { id, signed, timestamp, serial } in payments {
            let signed = SignedPayment::decode(signed)
                .map_err(|why| Violation::Invalid { id, why: why.to_string() })?;
            let payment = signed.payment();
            if payment.id() != id {
                return Err(Violation::Invalid {
                    id,
                    why: format!("its bytes are those of {}", payment.id()),
                });
            }
            rows.extend(payment.inputs().map(|coin| CoinRow::new(coin, true)));
            // A mint has thousands of outputs, and most passes keep none.
            if self.key.is_some() || self.rows.has(&id) {
                rows.extend(payment.coins().map(|coin| CoinRow::new(coin, false)));
            }
            if let Some(window) = self.window.filter(|it| timestamp > it.after && self.rows.has(&id)) {
                let accepted = AcceptedId { id, serial, outputs: payment.output_count() };
                changes.ids.extend(window.has(&id, timestamp).then_some(accepted));
                changes.candidates += 1;
            }
            totals.payments += 1;
            totals.last_issuer.note(payment, timestamp);
            totals.longest_lifetime +=
                Highest(u64::from(id.expiry().0).saturating_sub(Timestamp(timestamp).seconds()));
            totals.coins_spent += u64::from(payment.input_count());
            totals.coins_made += u64::from(payment.output_count());
            supply.note(payment);
            if let Some(ledger) = &ledger {
                check_terms((ledger, &self.rotations), payment, timestamp)?;
                self.freezes.check(payment, timestamp)?;
                unverified.push(signed);
            }
        }
        if let Some(ledger) = ledger {
            let verdicts = Verifier::new(ledger, Backend::fastest(), rand::random()).verify(&unverified);
            if let Some(forged) = verdicts.iter().position(Result::is_err) {
                return Err(Violation::Forged(unverified[forged].id()));
            }
        }
        Issued { minted: totals.minted, redeemed: totals.redeemed } = supply.get(Asset::FOUNDING);
        changes.totals = Totals { registered: supply.of_registered(), ..totals };
        Ok((self.sift(rows, &mut changes), changes))
    }
}

async fn write_runs(mut batches: mpsc::Receiver<Vec<CoinRow>>, sink: &Sink) -> Result<Vec<Run>> {
    let capacity = (sink.limits.buffer_bytes / size_of::<CoinRow>()).max(1);
    let (mut buffer, mut runs) = (Vec::with_capacity(capacity), Vec::new());
    while let Some(batch) = batches.recv().await {
        let mut rest = &batch[..];
        while let Some(fitting) = rest.split_off(..capacity - buffer.len()) {
            buffer.extend_from_slice(fitting);
            runs.push(write_run(&mut buffer, sink).await?);
        }
        buffer.extend_from_slice(rest);
    }
    if !buffer.is_empty() {
        runs.push(write_run(&mut buffer, sink).await?);
    }
    Ok(runs)
}

/// Empties `buffer`.
pub(crate) async fn write_run(buffer: &mut Vec<CoinRow>, sink: &Sink) -> Result<Run> {
    let mut rows = std::mem::take(buffer);
    *buffer = compute(move || {
        rows.sort_unstable_by_key(CoinRow::place);
        order_within_places(&mut rows);
        rows
    })
    .await;
    let mut writer = RunWriter::new(sink);
    writer.push(buffer).await?;
    buffer.clear();
    writer.finish().await
}
