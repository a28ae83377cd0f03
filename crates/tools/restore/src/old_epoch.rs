//! What the archive holds of the epoch that a restore ends. A file counts if any store has it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::sync::{Mutex, OnceCell};
use tollgate_archive::{
    Accepted, Archive, ArchiveLimits, Finding, Reminder, Segment, Store, StreamCursor, Tail, Tails,
};
use tollgate_export::{
    Crew, Error as ExportError, IdWindow, Limits, Outline, Source, StreamEnd, Traces, Worker,
};
use tollgate_multiraft::LastMarks;
use tollgate_payment::{LedgerId, Payment, PaymentId, SignedPayment};
use tollgate_topology::{IdRange, Timestamp};

use crate::progress::step;
use crate::ranges::cover_all;

pub struct OldEpoch {
    pub(crate) names: Vec<String>,
    pub(crate) stores: Vec<Store>,
    pub(crate) archives: Vec<Archive>,
    pub(crate) source: Source,
    pub(crate) followers: Vec<Tails>,
    /// Its cluster was started from a backup. So no mark and no watermark proves that a payment was never accepted.
    pub(crate) went_back: bool,
    pub(crate) reminders: BTreeSet<Reminder>,
    /// How many processes read it, with this one.
    workers: usize,
    crew: OnceCell<Crew>,
    /// The last that was made. A command needs one several times.
    outline: Mutex<Option<Outline>>,
    /// Likewise.
    search: Mutex<Option<Search>>,
}

/// What [`OldEpoch::absent`] was asked, and has answered.
struct Search {
    within: (IdWindow, u64),
    sought: BTreeSet<PaymentId>,
    absent: BTreeSet<PaymentId>,
}

impl OldEpoch {
    /// Opens `epoch`, or else the latest. Every store must answer, since each may have payments that the others lack.
    pub async fn open(stores: Vec<(String, Store)>, epoch: Option<u32>) -> Result<Self> {
        let (names, stores): (Vec<_>, Vec<_>) =
            stores.into_iter().map(|(name, store)| (name, store.with_only_proved_damage())).unzip();
        let (source, mut archives) = (Source::open_all(stores.clone(), epoch).await?, Vec::new());
        for (name, store) in names.iter().zip(&stores) {
            let open = Archive::open(
                store.clone(),
                source.ledger(),
                source.epoch().number,
                ArchiveLimits::default(),
            );
            let archive = open.await.with_context(|| format!("cannot use {name}"))?;
            ensure!(
                archive.epoch() == source.epoch(),
                "{name} has another restore's epoch than the other stores"
            );
            archives.push(archive);
        }
        let (went_back, reminders) = (source.went_back().await?, Archive::reminders_in(&archives).await?);
        let (followers, crew, outline, search) = Default::default();
        Ok(Self {
            names,
            stores,
            archives,
            source,
            followers,
            went_back,
            reminders,
            workers: 1,
            crew,
            outline,
            search,
        })
    }

    /// Shares the reading with the exporter's workers from 1 to one below `workers`.
    pub fn share_among(&mut self, workers: usize) {
        self.workers = workers;
        if workers > 1 {
            self.source = self.source.patient();
        }
    }

    pub(crate) fn workers(&self) -> usize {
        self.workers
    }

    /// Makes a follower's store one more source of payments.
    pub async fn add_follower(&mut self, store: Store) -> Result<()> {
        let tails = Tails::of(store, self.ledger(), self.number());
        ensure!(!tails.list().await?.is_empty(), "no follower of epoch {} has written there", self.number());
        self.followers.push(tails);
        Ok(())
    }

    /// Those in the archive's own stores.
    pub(crate) fn tails(&self) -> impl Iterator<Item = Tails> {
        self.stores.iter().map(|it| Tails::of(it.clone(), self.ledger(), self.number()))
    }

    /// Leaves the marks of a retired cluster in the archive, for [salvage](Self::salvage).
    pub async fn write_marks(&self, marks: &LastMarks) -> Result<()> {
        try_join_all(self.tails().map(async |it| it.write_marks(marks).await)).await?;
        Ok(())
    }

    pub async fn read_marks(&self) -> Result<Option<LastMarks>> {
        if self.went_back {
            return Ok(Some(LastMarks::new()));
        }
        let marks = try_join_all(self.tails().map(async |it| it.read_marks().await)).await?;
        Ok(marks.into_iter().flatten().next())
    }

    /// See [`Archive::last_probe`].
    pub async fn last_probes(&self) -> Result<Vec<Option<std::time::SystemTime>>> {
        Ok(try_join_all(self.archives.iter().map(Archive::last_probe)).await?)
    }

    /// Of the stores that have one.
    pub async fn store_ids(&self) -> Result<Vec<String>> {
        let ids = try_join_all(self.archives.iter().map(Archive::store_id)).await?;
        Ok(ids.into_iter().flatten().map(|id| id.0).collect())
    }

    pub fn ledger(&self) -> LedgerId {
        self.source.ledger()
    }

    pub fn number(&self) -> u32 {
        self.source.epoch().number
    }

    /// Whether the stores are a drill's copies.
    pub(crate) async fn is_drill(&self) -> Result<bool> {
        Ok(try_join_all(self.stores.iter().map(Archive::is_drill)).await?.contains(&true))
    }

    pub(crate) fn period_seconds(&self) -> u32 {
        self.archives[0].manifest().period_seconds
    }

    /// The time at which a restore opened the epoch, or zero.
    pub(crate) fn opened_at(&self) -> u64 {
        self.source.epoch().opening.as_ref().map_or(0, |opening| opening.time)
    }

    /// How many payments that restore carried into this stream.
    pub(crate) fn carried_into(&self, shard: u32) -> u64 {
        let epoch = self.source.epoch();
        let mut roots = epoch.roots.iter().zip(epoch.opening.iter().flat_map(|it| &it.shards));
        roots.find(|(root, _)| root.range.first == shard).map_or(0, |(_, opening)| opening.carried)
    }

    /// See [`Source::traces`].
    pub(crate) async fn traces(&self) -> Result<BTreeMap<u32, Traces>> {
        let _progress = step("Finding the end of each stream", "");
        Ok(self.source.traces().await?)
    }

    /// Reads the streams that no `attached` one leads to. A new shard may upload to a store before its source has stored the split
    /// there. Returns their payments, and where each ends.
    pub(crate) async fn unattached(&self, attached: &[StreamEnd]) -> Result<(Vec<Tail>, Vec<StreamCursor>)> {
        let names = try_join_all(self.archives.iter().map(Archive::stream_names)).await?;
        let mut shards = BTreeSet::from_iter(names.concat());
        attached.iter().for_each(|end| _ = shards.remove(&end.cursor.shard()));
        let (mut tails, mut ends) = (Vec::new(), Vec::new());
        for shard in shards {
            let origin = Finding::ask_in_turn(self.archives.iter().map(|it| it.origin_of(shard))).await;
            let Some(mut cursor) = origin.known()? else { continue };
            while let Some(Segment { header, payments }) = self.source.segment_at(&cursor).await? {
                tails.push(Tail { range: cursor.range, after: cursor.serial, payments, is_last: false });
                cursor = header.end;
            }
            ends.push(cursor);
        }
        Ok((tails, ends))
    }

    pub(crate) async fn crew(&self, scratch: &Path) -> Result<&Crew> {
        let workers = Worker { count: self.workers, ..Worker::ALONE };
        Ok(self.crew.get_or_try_init(|| Crew::new(&self.source, workers, scratch, Limits::default())).await?)
    }

    /// See [`Crew::lowest_stream_watermark`].
    pub(crate) async fn follow(&self, scratch: &Path) -> Result<u64> {
        let _progress = step("Following the streams since the last export", "");
        Ok(self.crew(scratch).await?.lowest_stream_watermark().await?)
    }

    /// Those of the `sought` parents that are not in the window up to the cut.
    pub(crate) async fn absent(
        &self,
        sought: BTreeSet<PaymentId>,
        ranges: &[IdRange],
        within @ (window, cut): (IdWindow, u64),
        scratch: &Path,
    ) -> Result<BTreeSet<PaymentId>> {
        let mut last = self.search.lock().await;
        let answers = |it: &&Search| it.within == within && sought.is_subset(&it.sought) && !self.went_back;
        if let Some(search) = last.as_ref().filter(answers) {
            return Ok(&search.absent & &sought);
        }
        let _progress = step("Looking for the parents of the payments beyond the cut", "");
        let absent = self.crew(scratch).await?.absent(sought.iter().copied(), ranges, window, cut).await?;
        Ok(last.insert(Search { within, sought, absent: absent.into_iter().collect() }).absent.clone())
    }

    pub(crate) async fn outline(&self, cut: u64, scratch: &Path) -> Result<Outline> {
        let mut last = self.outline.lock().await;
        if let Some(outline) = last.as_ref().filter(|it| it.books().time == cut && !self.went_back) {
            return Ok(outline.clone());
        }
        let _progress = step("Sorting the spends since the last export", "");
        Ok(last.insert(self.crew(scratch).await?.shared_outline(cut).await?).clone())
    }

    /// Spares the new nodes from each reading every payment since the last export.
    pub(crate) async fn publish_outline(&self, stores: Vec<Store>) -> Result<()> {
        if let (Some(crew), Some(outline)) = (self.crew.get(), &*self.outline.lock().await) {
            crew.publish(outline, stores).await?;
        }
        Ok(())
    }

    /// Like [`Self::sealed_below`], but also before any file whose shard had forgotten some of its IDs. Also returns whether that could
    /// be checked, which an accepted loss of old segments may prevent.
    pub(crate) async fn truly_sealed_below(
        &self,
        cut: u64,
        carried: &[PaymentId],
        scratch: &Path,
    ) -> Result<(u32, bool)> {
        let _progress = step("Checking the sealed IDs", "");
        let sealed_below = self.sealed_below(cut).await?;
        match self.crew(scratch).await?.first_false_seal(cut, carried).await {
            Ok(first_false) => Ok((sealed_below.min(first_false.unwrap_or(u32::MAX)), true)),
            Err(
                loss @ (ExportError::Incomplete { .. }
                | ExportError::Archive(tollgate_archive::Error::Damaged { .. })),
            ) => {
                let doubt = format!("the sealed IDs cannot be compared with the streams: {loss}");
                ensure!(
                    self.is_loss_accepted().await?,
                    "{doubt}. Put that stream's lost file back, or put an empty file `accept-loss` in every store"
                );
                eprintln!("Going on although {doubt}.");
                Ok((sealed_below, false))
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn is_loss_accepted(&self) -> Result<bool> {
        Ok(!try_join_all(self.archives.iter().map(Archive::is_loss_accepted)).await?.contains(&false))
    }

    /// The highest expiry, at or below `cut`, below which every ID is sealed. It lies before any file that is lost, unless the
    /// operator has accepted that loss. A shard seals without gaps, so halving then finds it.
    async fn sealed_below(&self, cut: u64) -> Result<u32> {
        let period = self.period_seconds();
        let (mut low, mut high) =
            (self.source.epoch().ids_from() / period, u32::try_from(Timestamp(cut).seconds())? / period);
        if !self.is_loss_accepted().await? {
            let unsealed = Archive::first_unsealed(&self.archives).await?;
            return self.before_damage(unsealed.min(low.max(high) * period)).await;
        }
        while low < high {
            let middle = low.midpoint(high) + 1;
            let ranges =
                try_join_all(self.archives.iter().map(|it| it.sealed_ranges_at(middle * period - 1)));
            (low, high) = if cover_all(ranges.await?.concat()) { (middle, high) } else { (low, middle - 1) };
        }
        Ok(low * period)
    }

    /// Lowers `sealed_below` past the last sealed files, for as long as they are damaged. The new epoch takes their IDs from the streams.
    async fn before_damage(&self, mut sealed_below: u32) -> Result<u32> {
        while sealed_below > self.source.epoch().ids_from() {
            let files =
                try_join_all(self.archives.iter().map(|it| it.check_sealed_at(sealed_below - 1))).await?;
            let (sound, damaged): (Vec<_>, Vec<_>) =
                files.into_iter().flatten().partition(|(_, is_sound)| *is_sound);
            let is_covered = cover_all(sound.iter().map(|(it, _)| it.range).collect());
            match damaged.iter().map(|(it, _)| it.span.start).max() {
                Some(start) if !is_covered => sealed_below = start,
                _ => break,
            }
        }
        Ok(sealed_below)
    }
}

pub(crate) fn decode(Accepted { id, signed, .. }: Accepted) -> Result<Payment> {
    let signed =
        SignedPayment::decode(signed).with_context(|| format!("the archived payment {id} is not valid"))?;
    ensure!(signed.id() == id, "the archived payment {id} has the bytes of another");
    Ok(signed.into_payment())
}
