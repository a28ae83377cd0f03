//! The plan of a restore: which payments are kept, and which IDs may be lost. It is also the report of the loss.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tollgate_archive::{Doubts, Hole, StreamCursor, names};
use tollgate_export::{Gap, IdWindow, LastIssuer, StreamEnd, Traces, show_time};
use tollgate_payment::{
    ArchivedCounts, Asset, Expiry, Input, Ledger, OrderTally, PaymentId, PublicKey, Rotation,
};
use tollgate_topology::{IdRange, Timestamp, timeouts::MOST_CLOCK_DOUBT};

use crate::closure::Survivor;
use crate::ends::{End, Held};
use crate::owed::Undone;
use crate::readings::Unfinished;
use crate::retirement::Marked;
use crate::survivors::Survivors;
use crate::{OldEpoch, Testimony, closure};

/// What the operator has asked for.
#[derive(Debug, Clone, Copy)]
pub struct Choice {
    /// The founding one.
    pub issuer: PublicKey,
    /// Keep no payment with a later timestamp.
    pub until: Option<u64>,
    /// That is not a clock's time, so it does not matter whether timestamps were early.
    pub is_by_timestamp: bool,
    /// Go on although a payment or a witness shows that a rotation is lost.
    pub does_without_rotation: bool,
    /// Go on although an order that freezes or thaws is lost.
    pub does_without_orders: bool,
    /// The old cluster's setting, and this machine's clock. They stand in for the marks, unless it is retired.
    pub max_lifetime: Duration,
    pub clock: Timestamp,
}

/// What keeps the old cluster from paying on beside the new one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OldCluster {
    Retired,
    StatedStopped,
    /// Nothing does, since the new one is a drill.
    LeftRunning,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub ledger: Ledger,
    /// The epoch that ends.
    pub epoch: u32,
    pub old_cluster: OldCluster,
    pub(crate) cut: u64,
    /// The new cluster's first ledger time.
    pub(crate) time: u64,
    pub(crate) ids_from: u32,
    pub(crate) ids_after: u64,
    /// No sealed file below `ids_from` is in doubt. A plan of 1.2.0 does not know.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_checked_ids: bool,
    /// The number of payments at or below the cut.
    pub(crate) payments: u64,
    /// The number of payments beyond the cut, how many of those only disks or followers had, and how many are kept.
    pub(crate) survivors: u64,
    pub(crate) unarchived: u64,
    pub(crate) carried: u64,
    pub(crate) streams: Vec<Stream>,
    pub(crate) holes: Vec<Hole>,
    /// The payments that survivors name as parents, and no source has.
    pub(crate) lost_parents: BTreeSet<PaymentId>,
    /// The coins of those parents that survivors spend.
    pub(crate) unbacked: Vec<Input>,
    /// Earlier releases could make those coins anew. It is false in a new plan, and is part of every plan's hash.
    pub(crate) is_covered: bool,
    /// The survivors that descend from the lost parents, and what each did.
    pub(crate) dropped: BTreeSet<PaymentId>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) undone: Vec<Undone>,
    /// All are kept, even those after the cut, so that going back in time revives no stolen key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) rotations: Vec<Rotation>,
    /// So are all the orders that freeze and thaw.
    #[serde(default, skip_serializing_if = "OrderTally::is_empty")]
    pub(crate) orders: OrderTally,
    #[serde(default, skip_serializing_if = "Doubts::is_empty")]
    pub(crate) doubts: Doubts,
    /// The position at which each archived stream ends.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) archived_ends: BTreeMap<u32, u64>,
    /// The number of payments that are left out because too few of their shard's disks are salvaged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) unproved: Option<NonZeroU64>,
    /// Only earlier releases set it. It is part of their plans' hashes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) annexed: Option<NonZeroU64>,
    /// Without witnesses, the number of shards of which too few sound disks are salvaged to prove that no ack is lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) unproved_shards: Option<NonZeroU64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) unfinished: Vec<Unfinished>,
    /// The old cluster was started from a backup, so any payment of the epoch may be lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) went_back: bool,
}

/// The end of an old shard's stream.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Stream {
    #[serde(flatten)]
    pub held: Held,
    pub watermark: u64,
    /// The most payments that its range may have accepted besides those. `None` if no witness can say.
    pub missing: Option<u64>,
}

impl Plan {
    /// It changes nothing, and fails if the archive has a gap or damage in what the restore needs.
    pub async fn make(
        old: &OldEpoch,
        (old_cluster, testimony): (OldCluster, &Testimony),
        choice: Choice,
        scratch: &Path,
    ) -> Result<Self> {
        old.source.check_founder(choice.issuer).await?;
        let (traces, marks) = (old.traces().await?, testimony.marked());
        let complete = old.complete_until(choice.issuer, old_cluster, scratch).await?;
        // This comes first, since the archive's end is no stand-in for a time at which timestamps were early.
        if let Some(until) = choice.until.filter(|_| !choice.is_by_timestamp) {
            old.check_timely(until)?;
        }
        let cut = choose_cut(old, complete, choice.until)?;

        let (mut count, mut latest, mut longest) = (0, cut, 0);
        let is_candidate = |it: &tollgate_archive::Accepted| {
            (count, latest) = (count + 1, latest.max(it.timestamp));
            let lifetime = u64::from(it.id.expiry().0).saturating_sub(Timestamp(it.timestamp).seconds());
            longest = lifetime.max(longest);
            choice.until.is_none()
        };
        let Survivors { wanted: survivors, archived, unattached, ends, unarchived, unproved, open } =
            old.survivors((cut, choice.issuer), old_cluster, is_candidate).await?;
        if choice.until.is_none() {
            check_gaps(&traces, archived.iter().map(|it| it.cursor).chain(unattached), complete)?;
        }
        let believes_marks = old_cluster == OldCluster::Retired && !old.went_back;
        if believes_marks && testimony.check_retired().is_ok() {
            check_marks(old, &traces, &ends, &marks)?;
        }
        let streams = Vec::from_iter(ends.iter().map(|end| Stream {
            held: end.held.clone(),
            watermark: if old.went_back { complete } else { complete.max(end.watermark) },
            missing: believes_marks.then(|| most_missing(end, &marks)),
        }));
        let counts_disks = !believes_marks && old_cluster != OldCluster::LeftRunning;
        let times =
            ends.iter().map(|it| complete.max(it.watermark)).chain(marks.iter().map(|it| it.bounds.time.0));
        let times = times.chain(traces.values().map(|it| it.watermark));
        let witnessed =
            ArchivedCounts::from(testimony.last_rotation().max(old.source.witnessed_counts().await?));
        let rotations = old.source.rotations(choice.issuer).await?;
        let times = times.chain(rotations.iter().filter_map(|it| it.since_us));
        let orders = old.source.orders(old.source.last_order().await?.max(witnessed.orders)).await?;
        if let Some((number, file)) = orders.missing.first().filter(|_| !choice.does_without_orders) {
            bail!(
                "order {number}, which froze or thawed owners, is lost: no store has {file}. Put that file back from a copy \
                 of the archive. Otherwise give --without-lost-orders, and have the freeze authority give such orders again \
                 before `restore confirm`"
            );
        }
        let times = times.chain(orders.records.iter().filter_map(|it| Some(it.span?.until_us)));
        let time = times.chain((!believes_marks).then_some(choice.clock.0)).fold(latest, u64::max);

        let totals = old.outline(cut, scratch).await?.books().totals;
        let beyond_cut = Vec::from_iter(survivors.iter().map(|it| it.payment.id()));
        let (ids_from, has_checked_ids) = old.truly_sealed_below(cut, &beyond_cut, scratch).await?;
        let ids = IdWindow::expiring_from(ids_from, &totals);
        let lifetime = totals.longest_lifetime.0;
        let mut plan = Self {
            ledger: Ledger { id: old.ledger(), issuer: choice.issuer },
            epoch: old.number(),
            old_cluster,
            cut,
            time,
            ids_from: ids.expiring_from,
            ids_after: ids.after,
            has_checked_ids,
            payments: totals.payments,
            survivors: count,
            unarchived,
            carried: 0,
            streams,
            holes: Vec::new(),
            lost_parents: BTreeSet::new(),
            unbacked: Vec::new(),
            is_covered: false,
            dropped: BTreeSet::new(),
            undone: Vec::new(),
            rotations,
            orders: orders.tally(),
            doubts: Doubts::default(),
            archived_ends: archived.iter().map(|it| (it.cursor.shard(), it.cursor.position)).collect(),
            unproved: NonZeroU64::new(unproved),
            annexed: None,
            unproved_shards: NonZeroU64::new(open.len() as u64).filter(|_| counts_disks),
            unfinished: Vec::new(),
            went_back: old.went_back,
        };
        plan.unfinished = old.unfinished(&plan.lacking(open), old_cluster).await?;
        let used =
            Vec::from_iter(totals.supply().iter().map(|it| it.0).chain(plan.orders.last.keys().copied()));
        let rotations_checked = plan
            .check_rotations(witnessed.rotations, totals.last_issuer, &survivors)
            .and_then(|()| Ok(old.source.check_orders(&orders, &plan.rotations)?));
        let lacks_rotation = rotations_checked.is_err();
        if !choice.does_without_rotation {
            rotations_checked?;
        }
        let mut lost = closure::suspects(&survivors, |parent| match plan.stream_of(parent) {
            Stream { missing: Some(0), .. } => u64::MAX,
            stream => stream.watermark,
        });
        if !lost.is_empty() {
            let ranges = Vec::from_iter(plan.streams.iter().map(|it| it.held.range));
            lost = old.absent(lost, &ranges, (plan.unsealed_ids(), cut), scratch).await?;
        }
        plan.unbacked = closure::unbacked(&survivors, &lost);
        plan.dropped = closure::orphans(&survivors, &lost);
        let dropped = survivors.iter().filter(|it| plan.dropped.contains(&it.payment.id()));
        plan.undone = dropped.map(Undone::from).collect();
        (plan.carried, plan.lost_parents) = ((survivors.len() - plan.dropped.len()) as u64, lost);
        let lifetime = choice
            .max_lifetime
            .max(Duration::from_secs(lifetime.max(longest)))
            .saturating_add(MOST_CLOCK_DOUBT);
        plan.holes = plan.find_holes(&marks, choice.until.is_some(), lifetime);
        if plan.went_back {
            // Nothing says how old the backup was, or which watermarks were stored since.
            let opened = Expiry(Timestamp(old.opened_at()).seconds().try_into()?);
            plan.holes.iter_mut().for_each(|hole| hole.first_expiry = opened);
        }
        plan.doubts = plan.find_doubts(old, &orders, lacks_rotation, used.into_iter());
        Ok(plan)
    }

    fn check_rotations(&self, witnessed: u32, mut last: LastIssuer, survivors: &[Survivor]) -> Result<()> {
        survivors.iter().for_each(|it| last.note(&it.payment, it.timestamp));
        let trace = match last.unexplained_by(&self.ledger, &self.rotations) {
            Some((Asset::FOUNDING, issuer)) => format!("{issuer} has acted as the issuer or the redeemer"),
            Some((asset, issuer)) => format!("{issuer} has acted as the issuer or the redeemer of {asset}"),
            None if witnessed as usize > self.rotations.len() => {
                format!("the witnesses know of number {witnessed}")
            }
            None => return Ok(()),
        };
        bail!(
            "a rotation is lost: {trace}, but no store has {}. Put that file back from a copy of \
             the archive. Otherwise give --without-lost-rotation, and submit it again before `restore confirm`. An asset \
             that it registered can be registered by {} anew",
            names::rotation(self.epoch, self.rotations.len() as u32 + 1),
            self.issuer()
        )
    }

    /// Without marks, a lost payment may expire as much as `lifetime` after the plan's time.
    fn find_holes(&self, marks: &[Marked], drops_all_survivors: bool, lifetime: Duration) -> Vec<Hole> {
        let second = |seconds: u64| Expiry(seconds.try_into().unwrap_or(u32::MAX));
        let with_orphans = BTreeSet::from_iter(self.dropped.iter().map(|id| self.stream_of(id).held.range));
        let hole = |&Stream { held: Held { range, .. }, watermark, missing, .. }: &Stream| {
            let has_dropped = with_orphans.contains(&range) || (drops_all_survivors && self.survivors > 0);
            // No payment is accepted after its expiry.
            let first_expiry = second(Timestamp(if has_dropped { self.cut } else { watermark }).seconds());
            let now = Timestamp(self.time).seconds();
            let last_expiry = match missing {
                Some(_) => {
                    let own = marks_in(marks, range).map(|it| it.bounds.expiry).max();
                    // A new shard that has no mark yet may still have had payments while it was part of another.
                    let marked = own.or(marks.iter().map(|it| it.bounds.expiry).max());
                    // A mark leaves out the expiries below its shard's horizon, which have all passed.
                    marked.unwrap_or_default().max(second(now))
                }
                None => second(now.saturating_add(lifetime.as_secs())),
            };
            (has_dropped || missing != Some(0)).then_some(Hole { range, first_expiry, last_expiry })
        };
        self.streams.iter().filter_map(hole).collect()
    }

    /// The IDs that no sealed file is relied on for.
    pub(crate) fn unsealed_ids(&self) -> IdWindow {
        IdWindow { after: self.ids_after, expiring_from: self.ids_from }
    }

    /// Who may mint in the restored ledger.
    pub(crate) fn issuer(&self) -> PublicKey {
        tollgate_payment::Appointment::latest(&self.ledger, &self.rotations).issuer
    }

    pub(crate) fn stream_of(&self, id: &PaymentId) -> &Stream {
        &self.streams[self.streams.partition_point(|it| it.held.range.last < id.prefix())]
    }

    /// Those of the [`open`](Survivors::open) ranges that the witnesses do not show to be whole.
    pub(crate) fn lacking(&self, mut open: Vec<IdRange>) -> Vec<IdRange> {
        open.retain(|range| {
            self.streams.iter().any(|it| it.held.range.overlaps(range) && it.missing != Some(0))
        });
        open
    }

    /// Whether every payment of the old cluster is proved to be at hand.
    pub fn misses_nothing(&self) -> bool {
        self.streams.iter().all(|it| it.missing == Some(0))
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("plain data")
    }

    /// What the operator approves.
    pub fn hash(&self) -> String {
        hex::encode(self.digest())
    }

    pub(crate) fn digest(&self) -> [u8; 32] {
        Sha256::new_with_prefix("tollgate restore 1").chain_update(self.to_json()).finalize().into()
    }
}

/// The marks of a stream's shard, and of those whose splits from it are not archived.
fn marks_in(marks: &[Marked], range: IdRange) -> impl Iterator<Item = &Marked> {
    marks.iter().filter(move |it| it.range.overlaps(&range))
}

fn most_missing(end: &End, marks: &[Marked]) -> u64 {
    // A shard that has no mark and that no source shows has had payments only while it was part of its source.
    let is_known = end.is_seen || marks.iter().any(|it| it.range.first == end.held.range.first);
    let marks = marks_in(marks, if is_known { end.held.range } else { end.archived.cursor.range });
    let later = marks.map(|it| it.bounds.serial.saturating_sub(end.held.serial));
    end.held.in_gaps() + if end.is_last { 0 } else { later.sum() }
}

fn choose_cut(old: &OldEpoch, complete: u64, until: Option<u64>) -> Result<u64> {
    let (epoch, opened, cut) = (old.number(), old.opened_at(), until.unwrap_or(complete));
    ensure!(
        complete >= opened,
        "the restore that began epoch {epoch} has not finished; run its `tollgate restore found` again"
    );
    ensure!(
        cut <= complete,
        "--until is too late: the archive is complete only up to {}",
        show_time(complete)
    );
    ensure!(
        cut >= opened,
        "--until is too early: the last restore opened the ledger at {}",
        show_time(opened)
    );
    Ok(cut)
}

fn check_gaps(
    traces: &BTreeMap<u32, Traces>,
    ends: impl Iterator<Item = StreamCursor>,
    complete: u64,
) -> Result<()> {
    let Some(gap) = Gap::find(traces, ends) else { return Ok(()) };
    bail!(
        "{}. Put that file back from a copy of the archive, or give up all that follows with --by-timestamp --until {}",
        tollgate_export::Error::Gap(gap),
        show_time(complete)
    )
}

/// Nothing is archived or fed before it is marked.
fn check_marks(old: &OldEpoch, traces: &BTreeMap<u32, Traces>, ends: &[End], marks: &[Marked]) -> Result<()> {
    for End { archived: StreamEnd { cursor, .. }, held, is_last, .. } in ends {
        let shard = cursor.shard();
        let has_run = cursor.position > old.carried_into(shard)
            || traces.get(&shard).is_some_and(|it| it.watermark > old.opened_at());
        let reaches = |it: &Marked| it.bounds.serial >= cursor.serial && it.range.last <= cursor.range.last;
        let are_tails_marked = *is_last
            || held.serial == cursor.serial
            || marks_in(marks, cursor.range).any(|it| it.bounds.serial >= held.serial);
        ensure!(
            are_tails_marked && marks.iter().find(|it| it.range.first == shard).map_or(!has_run, reaches),
            "the witnesses know less of shard {shard:08x} than the archive does, so some were not asked or have \
             forgotten. Name all with --witness, or stop every old node and give only --old-cluster-is-stopped"
        );
    }
    Ok(())
}
