//! The state that the archiver's tasks share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, mpsc, watch};
use tokio::task::JoinHandle;
use tollgate_archive::{Mirror, Traffic};
use tollgate_directory::{Alarm, AlarmKind, View};
use tollgate_lane::ReplicaStats;
use tollgate_payment::{OrderRecord, Rotation};
use tollgate_storage::Storage;
use tollgate_topology::{ClientId, GroupId, NodeId};

use crate::health::ArchiveFigures;
use crate::old_ids::Query;
use crate::ration::ReadRation;
use crate::readings::{Readings, Rounds};
use crate::routine::RoutinePace;
use crate::shared_scan::WaitingShard;
use crate::{lanes::ArchivingLanes, node_archive::NodeArchive, peers::Peers, settings::ArchiverSettings};

/// Each upload holds its records and their encoding, a few tens of megabytes at most.
const UPLOADS_AT_ONCE: usize = 4;
/// Each reads an index of 16 KiB at a time.
const WITNESSING_AT_ONCE: usize = 64;
/// Each holds a page or a segment. Lanes have one under way at most for each member of a shard.
const CURSOR_SEARCHES_AT_ONCE: usize = 2;
/// This makes 2,000 reads a second at most.
const READS_AT_ONCE: u32 = 16;
/// Each asks a payment's home where it is, and mostly waits for the answer.
const LOCATES_AT_ONCE: u32 = 64;
/// Each reads a page from disk, on the thread that writes checkpoints.
const PAGE_READS_AT_ONCE: u32 = 2;

pub struct Archiver {
    pub(crate) settings: ArchiverSettings,
    pub(crate) archive: Arc<NodeArchive>,
    pub(crate) pace: RoutinePace,
    pub(crate) view: watch::Receiver<Arc<View>>,
    pub(crate) lanes: Box<dyn ArchivingLanes>,
    pub(crate) peers: Peers,
    /// Only for reading the pages of spools.
    pub(crate) storage: Storage,
    pub(crate) uploads: Semaphore,
    pub(crate) witnessing: Semaphore,
    /// Searches for cursors. A store that hangs must not hold up those in spools.
    pub(crate) spool_searches: Semaphore,
    pub(crate) archive_searches: Semaphore,
    pub(crate) reads: ReadRation<ClientId>,
    pub(crate) locates: ReadRation<ClientId>,
    pub(crate) queries: mpsc::UnboundedSender<Query>,
    pub(crate) new_queries: Mutex<mpsc::UnboundedReceiver<Query>>,
    /// For other nodes too, whose own rations would add up.
    pub(crate) spool_reads: ReadRation<NodeId>,
    /// The same, for the pages of spools that are on disk.
    pub(crate) page_reads: ReadRation<NodeId>,
    /// One of each for each store.
    pub(crate) scans: Vec<Rounds<WaitingShard>>,
    pub(crate) readings: Vec<Readings>,
    /// Where each shard's spool ended when it was last found to lack something that the archive has.
    pub(crate) last_losses: parking_lot::Mutex<BTreeMap<GroupId, u64>>,
    /// How far the exports are behind, if that is too far.
    pub(crate) export_lag: parking_lot::Mutex<Option<Duration>>,
}

impl Archiver {
    pub fn new(
        settings: ArchiverSettings,
        archive: Arc<NodeArchive>,
        view: watch::Receiver<Arc<View>>,
        lanes: Box<dyn ArchivingLanes>,
        peers: Peers,
        storage: Storage,
    ) -> Self {
        let has_bucket = archive.locations.iter().any(|it| !it.is_directory());
        let timed = archive.clone();
        let (queries, new_queries) = mpsc::unbounded_channel();
        Self {
            settings,
            pace: if has_bucket { RoutinePace::BUCKETS } else { RoutinePace::DIRECTORIES },
            scans: archive.stores.stores().iter().map(|_| Rounds::default()).collect(),
            readings: archive.stores.stores().iter().map(|_| Readings::default()).collect(),
            archive,
            view,
            lanes,
            peers,
            storage,
            uploads: Semaphore::new(UPLOADS_AT_ONCE),
            witnessing: Semaphore::new(WITNESSING_AT_ONCE),
            spool_searches: Semaphore::new(CURSOR_SEARCHES_AT_ONCE),
            archive_searches: Semaphore::new(CURSOR_SEARCHES_AT_ONCE),
            reads: ReadRation::new(READS_AT_ONCE).with_latency(move || timed.stores.latency()),
            locates: ReadRation::new(LOCATES_AT_ONCE),
            queries,
            new_queries: new_queries.into(),
            spool_reads: ReadRation::new(READS_AT_ONCE),
            page_reads: ReadRation::new(PAGE_READS_AT_ONCE),
            last_losses: Default::default(),
            export_lag: None.into(),
        }
    }

    /// Has the node check again that it reaches the stores which the others use.
    pub fn doubt(&self) {
        self.archive.stores.doubt();
    }

    /// It succeeds once every store has the rotation.
    pub fn store_rotation(&self, rotation: Rotation) -> JoinHandle<tollgate_archive::Result<()>> {
        let archive = self.archive.clone();
        self.spawn(
            async move { archive.stores.on_all(|store| store.store_rotation(&rotation)).await.map(drop) },
        )
    }

    /// It succeeds once every store has the order.
    pub fn store_order(&self, record: OrderRecord) -> JoinHandle<tollgate_archive::Result<()>> {
        let archive = self.archive.clone();
        self.spawn(async move { archive.stores.on_all(|store| store.store_order(&record)).await.map(drop) })
    }

    /// Reads the order with this number from any store.
    pub fn read_order(&self, number: u32) -> JoinHandle<tollgate_archive::Result<Option<OrderRecord>>> {
        let archive = self.archive.clone();
        self.spawn(async move { archive.stores.order(number).await })
    }

    /// This epoch and all before it. `None` until a store has answered.
    pub fn epochs(&self) -> Option<&[tollgate_archive::Epoch]> {
        self.archive.stores.stores().iter().find_map(Mirror::opened).map(|it| it.lineage())
    }

    pub fn figures(&self) -> ArchiveFigures {
        self.archive.health.figures()
    }

    /// Of all stores together.
    pub fn traffic(&self) -> Traffic {
        let mut sum = Traffic::default();
        self.archive.stores.stores().iter().filter_map(Mirror::opened).for_each(|it| sum += it.traffic());
        sum
    }

    /// `me` is the node's name.
    pub fn alarms(&self, me: &str, replicas: &[ReplicaStats]) -> Vec<Alarm> {
        let mut alarms = self.archive.health.alarms(me, &self.settings, replicas);
        if let Some(minutes) = self.export_lag.lock().map(|lag| lag.as_secs() / 60) {
            let message = format!(
                "the exports in a store of the archive are {minutes} minutes or more behind, so a restore would be slow. \
                 Check that `tollgate export` is running"
            );
            alarms.push(Alarm {
                kind: AlarmKind::ExportBehind,
                node: Some(self.settings.node),
                group: None,
                message,
            });
        }
        alarms
    }

    /// Runs a task on the archive's runtime, where it delays no payment.
    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.archive.spawn(task)
    }
}
