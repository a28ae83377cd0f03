//! What has gone wrong with the archive, and the alarms about that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tollgate_archive::Error;
use tollgate_directory::{Alarm, AlarmKind};
use tollgate_lane::{Phase, ReplicaStats, WitnessWait};
use tollgate_payment::PaymentId;
use tollgate_topology::GroupId;

use crate::location::ArchiveLocation;
use crate::settings::ArchiverSettings;

/// An error that may pass by itself raises an alarm once it has lasted this long. Others do so at once.
const PATIENCE: Duration = Duration::from_secs(10);
/// The same, while shards wait for every store.
const PATIENCE_WHILE_STOPPED: Duration = Duration::from_secs(3);
/// A record is late once it has waited this much longer than the interval between uploads.
const LATE_AFTER: Duration = Duration::from_secs(20);
/// A replica that has stopped asking for a comparison may be gone, so a failed one is forgotten after this long.
const COMPARISON_LAPSES_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct ArchiveHealth(Mutex<HealthRecord>);

#[derive(Default)]
struct HealthRecord {
    /// The work that failed when it was last tried. All of it is tried again, and only a success ends its trouble.
    troubles: BTreeMap<Work, Trouble>,
    /// By shard and store, since when a [check](crate::cold_start) has waited, and why.
    awaited: BTreeMap<(GroupId, usize), (Instant, String)>,
    /// By shard, when the archive last failed a replica that [compares its payments](crate::cursors), and why.
    comparisons: BTreeMap<GroupId, (Instant, String)>,
    /// The latest read that failed in a way that does not pass by itself.
    failed_read: Option<FailedRead>,
    /// What is wrong with a file that this node has read back, until that file is restored.
    lost_files: BTreeMap<FileCheck, String>,
    /// See [`tollgate_archive::Scrub::all_read_since`]. It is the earliest of all workers.
    all_read_since: Option<u64>,
    is_loss_accepted: bool,
    /// The stores that the other nodes have, and this one does not reach.
    alone_in: BTreeSet<usize>,
    figures: ArchiveFigures,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FileCheck {
    ReadBack,
    NewStores,
    Listings,
    Scrub,
    SideFiles,
}

/// One kind of work may succeed while another fails, so each has its own trouble.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Work {
    /// Confirming the store of this number.
    Connect(usize),
    Upload(GroupId),
    Seal(GroupId),
}

impl Work {
    fn group(self) -> Option<GroupId> {
        match self {
            Self::Connect(_) => None,
            Self::Upload(group) | Self::Seal(group) => Some(group),
        }
    }
}

#[derive(Clone, PartialEq)]
pub(super) struct FailedRead {
    pub payment: PaymentId,
    pub kind: ReadKind,
    pub why: String,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadKind {
    /// An ID that a sealed file must cover.
    OldId,
    /// An ID that may not have been sealed yet.
    AnyId,
    Payment {
        serial: u64,
    },
}

struct Trouble {
    since: Instant,
    is_transient: bool,
    is_mismatch: bool,
    message: String,
}

#[derive(Clone, Default)]
pub struct ArchiveFigures {
    pub uploads: u64,
    pub failures: u64,
    pub archived_payments: u64,
    pub seals: u64,
    pub failed_seals: u64,
    pub answered_queries: u64,
    pub unanswered_queries: u64,
    pub verified_files: u64,
    pub restored_files: u64,
}

impl ArchiveHealth {
    pub fn figures(&self) -> ArchiveFigures {
        self.0.lock().figures.clone()
    }

    pub(super) fn note_over(&self, work: Work) {
        self.0.lock().troubles.remove(&work);
    }

    /// Notes whether the others have a store that this node does not reach, and returns whether that is so of any.
    pub(super) fn note_alone(&self, store: usize, is_alone: bool) -> bool {
        let alone_in = &mut self.0.lock().alone_in;
        _ = if is_alone { alone_in.insert(store) } else { alone_in.remove(&store) };
        !alone_in.is_empty()
    }

    fn is_connected(&self) -> bool {
        !self.0.lock().troubles.keys().any(|work| matches!(work, Work::Connect(_)))
    }

    pub(super) fn note_restored(&self, names: impl IntoIterator<Item = String>) {
        for name in names {
            tracing::warn!(
                "copied {name} to a store of the archive that had no sound copy. It was lost or damaged there, or is new \
                 and its writer had yet to reach that store"
            );
            self.0.lock().figures.restored_files += 1;
        }
    }

    pub(super) fn set_loss_accepted(&self, is_accepted: bool) {
        self.0.lock().is_loss_accepted = is_accepted;
    }

    pub(super) fn set_all_read_since(&self, unix_seconds: Option<u64>) {
        self.0.lock().all_read_since = unix_seconds;
    }

    pub(super) fn note_verified(&self) {
        self.0.lock().figures.verified_files += 1;
    }

    pub(super) fn set_lost_file(&self, check: FileCheck, why: Option<String>) {
        let lost_files = &mut self.0.lock().lost_files;
        lost_files.remove(&check);
        lost_files.extend(why.map(|why| (check, why)));
    }

    pub(super) fn note_success(&self, group: GroupId, payments: u64) {
        let HealthRecord { troubles, figures, .. } = &mut *self.0.lock();
        troubles.remove(&Work::Upload(group));
        figures.uploads += 1;
        figures.archived_payments += payments;
    }

    pub(super) fn note_seal(&self, group: GroupId, error: Option<&Error>) {
        let record = &mut *self.0.lock();
        let Some(error) = error else {
            record.troubles.remove(&Work::Seal(group));
            return record.figures.seals += 1;
        };
        record.figures.failed_seals += 1;
        // The uploads show an outage.
        if matches!(error, Error::Mismatch { .. } | Error::Damaged { .. } | Error::Gap { .. }) {
            record.note_trouble(Work::Seal(group), error, error.to_string());
        }
    }

    pub(super) fn note_query(&self, is_answered: bool) {
        let figures = &mut self.0.lock().figures;
        *(if is_answered { &mut figures.answered_queries } else { &mut figures.unanswered_queries }) += 1;
    }

    pub(super) fn note_failed_read(&self, read: FailedRead) {
        self.0.lock().failed_read = Some(read);
    }

    pub(super) fn failed_read(&self) -> Option<FailedRead> {
        self.0.lock().failed_read.clone()
    }

    /// Ends the alarm for this read, unless another has failed since.
    pub(super) fn note_readable(&self, read: &FailedRead) {
        self.0.lock().failed_read.take_if(|latest| latest == read);
    }

    pub(super) fn note_failure(&self, work: Work, error: &Error) {
        let record = &mut *self.0.lock();
        record.figures.failures += 1;
        record.note_trouble(work, error, error.to_string());
    }

    pub(super) fn note_store_failure(&self, number: usize, at: Option<&ArchiveLocation>, error: &Error) {
        let record = &mut *self.0.lock();
        record.figures.failures += 1;
        record.note_trouble(Work::Connect(number), error, placed(at, error));
    }

    /// Without an error, an earlier one stands.
    pub(super) fn note_awaited(
        &self,
        group: GroupId,
        store: usize,
        at: Option<&ArchiveLocation>,
        error: Option<&Error>,
    ) {
        let awaited = &mut self.0.lock().awaited;
        let unanswered = || (Instant::now(), placed(at, "the store has yet to answer"));
        let (_, why) = awaited.entry((group, store)).or_insert_with(unanswered);
        error.into_iter().for_each(|error| *why = placed(at, error));
    }

    pub(super) fn note_heard(&self, group: GroupId, store: usize) {
        self.0.lock().awaited.remove(&(group, store));
    }

    pub(super) fn note_checked(&self, group: GroupId) {
        self.0.lock().awaited.retain(|&(shard, _), _| shard != group);
    }

    pub(super) fn note_comparison(&self, group: GroupId, why_not: Option<String>) {
        let comparisons = &mut self.0.lock().comparisons;
        comparisons.remove(&group);
        comparisons.extend(why_not.map(|why| (group, (Instant::now(), why))));
    }

    /// At most one of each kind, however many shards it concerns.
    pub fn alarms(&self, me: &str, settings: &ArchiverSettings, replicas: &[ReplicaStats]) -> Vec<Alarm> {
        let mut alarms = Vec::new();
        let mut raise =
            |kind, group, message| alarms.push(Alarm { kind, node: Some(settings.node), group, message });
        let led = || replicas.iter().filter(|replica| replica.status.phase == Phase::Leading);

        let lost_file = self.0.lock().lost_files.values().next().cloned();
        if self.0.lock().is_loss_accepted {
            let message = format!(
                "{me} would write to an old copy of the archive, since the stores hold the file `accept-loss`. \
                 Delete that file once every shard archives again"
            );
            raise(AlarmKind::ArchiveDamaged, None, message);
        } else if let Some(why) = lost_file.filter(|_| self.is_connected()) {
            let message = format!("{me} cannot read back an archived file: {why}. Restore it from a backup");
            raise(AlarmKind::ArchiveDamaged, None, message);
        }
        self.0.lock().comparisons.retain(|_, (failed, _)| failed.elapsed() < COMPARISON_LAPSES_AFTER);
        if let Some((&group, (_, why))) = self.0.lock().comparisons.first_key_value() {
            let message = format!(
                "a replica of shard {group} keeps its old state until {me} can compare its payments with the archive: {why}"
            );
            raise(AlarmKind::UnderReplicated, Some(group), message);
        }
        let failed_read = self.failed_read();
        let unread_s = self
            .0
            .lock()
            .all_read_since
            .map_or(0, |it| tollgate_process::wall_clock().seconds().saturating_sub(it));
        let unread_stores = self.0.lock().unread_stores(replicas);
        let troubles = &mut self.0.lock().troubles;
        troubles.retain(|work, _| work.group().is_none_or(|group| led().any(|it| it.status.group == group)));
        if let Some((work, Trouble { message, .. })) =
            troubles.iter().find(|(_, trouble)| trouble.is_mismatch)
        {
            let message = format!(
                "{me} has stopped serving and archiving a shard: {message}. Delete nothing, and see the runbook"
            );
            raise(AlarmKind::ArchiveMismatch, work.group(), message);
        }
        let is_lasting =
            |it: &&Trouble| !it.is_mismatch && (!it.is_transient || it.since.elapsed() >= PATIENCE);
        if !unread_stores.is_empty() {
            let message = format!(
                "most witnesses were restarted or abandoned, so shards of {me} refuse requests until every store has been read: {}. \
                 Bring it back, or see `tollgate give-up-store`",
                unread_stores.join("; ")
            );
            raise(AlarmKind::ArchiveUnusable, None, message);
        } else if let Some(Trouble { message, .. }) = troubles.values().find(is_lasting) {
            let message = format!("{me} cannot use the archive: {message}. Accepted payments wait on disk");
            raise(AlarmKind::ArchiveUnusable, None, message);
        } else if let Some(FailedRead { why, .. }) = failed_read {
            raise(AlarmKind::ArchiveUnusable, None, format!("{me} cannot answer for an old payment: {why}"));
        }

        let latest = led().max_by_key(|replica| replica.shard.archive_lag);
        if let Some(late) = latest.filter(|it| it.shard.archive_lag > settings.upload_interval + LATE_AFTER) {
            let (group, seconds) = (late.status.group, late.shard.archive_lag.as_secs());
            let message = format!(
                "payments of shard {group} have waited at {me} for the archive for {seconds} s or more"
            );
            raise(AlarmKind::ArchiveBehind, Some(group), message);
        } else if unread_s > settings.read_back_within.as_secs() {
            let message = format!(
                "the exporter is behind in reading the archive back: some files have not been checked for {} s or more, \
                 so damage to one store may be unnoticed. Check that every worker of `tollgate export` is running",
                settings.read_back_within.as_secs()
            );
            raise(AlarmKind::ArchiveBehind, None, message);
        }
        alarms
    }
}

fn placed(at: Option<&ArchiveLocation>, what: impl std::fmt::Display) -> String {
    at.map_or_else(|| what.to_string(), |location| format!("at {location}, {what}"))
}

impl HealthRecord {
    /// What is wrong with each store for which a shard waits. Witnesses do not say which one they lack, so it is taken to be
    /// one that fails here too.
    fn unread_stores(&self, replicas: &[ReplicaStats]) -> Vec<String> {
        let mut waits = replicas.iter().filter_map(|it| it.status.witnessing.as_ref()?.wait.as_ref());
        let do_witnesses_wait =
            waits.any(|it| matches!(it, WitnessWait::NoQuorum { silent } if silent.is_empty()));
        let failing = self.troubles.iter().filter_map(|(work, trouble)| match work {
            Work::Connect(store) if do_witnesses_wait => Some((*store, trouble.since, &trouble.message)),
            _ => None,
        });
        let leads =
            |group| replicas.iter().any(|it| it.status.group == group && it.status.phase == Phase::Leading);
        let awaited = self.awaited.iter().filter(|((group, _), _)| leads(*group));
        let all = awaited.map(|((_, store), (since, why))| (*store, *since, why)).chain(failing);
        let lasting = all.filter(|(_, since, _)| since.elapsed() >= PATIENCE_WHILE_STOPPED);
        BTreeMap::from_iter(lasting.map(|(store, _, why)| (store, why.clone()))).into_values().collect()
    }

    fn note_trouble(&mut self, work: Work, error: &Error, message: String) {
        let earlier = self.troubles.get(&work);
        // An outage that follows a mismatch does not resolve it.
        if earlier.is_some_and(|it| it.is_mismatch) {
            return;
        }
        let since = earlier.map_or_else(Instant::now, |it| it.since);
        // An alarm that has been raised ends only with a success, and not because a milder error follows.
        let is_transient = error.is_transient() && earlier.is_none_or(|it| it.is_transient);
        let is_mismatch = matches!(error, Error::Mismatch { .. });
        self.troubles.insert(work, Trouble { since, is_transient, is_mismatch, message });
    }
}
