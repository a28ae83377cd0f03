//! Writing this node's [marks](tollgate_topology::Mark), and reading other nodes' for the replicas that rejoin and for
//! leaders' rounds.
//!
//! Each node has a folder in each store, which only it writes. A segment waits for the regular write, so that nothing in the
//! archive lies beyond the marks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tollgate_archive::Error;
use tollgate_lane::{RoundOutcome, RoundRequest};
use tollgate_process::exit_superseded;
use tollgate_topology::{GroupId, Marks, NodeId, ReplicaId};

use crate::archiver::Archiver;

/// A follower's mark may be this much behind its log, and the time of a write.
const RECORD_EVERY: Duration = Duration::from_secs(1);
/// A round that takes longer has failed.
const ROUND_WITHIN: Duration = Duration::from_secs(10);
/// How long a round that lacks a voter waits for the other stores once one has finished.
const NEEDED_STORES_WITHIN: Duration = Duration::from_secs(3);

/// The task of a round wakes this often, and counts as stalled if it has missed a few turns.
const WAKE_EVERY: Duration = Duration::from_millis(25);
const STALLED_AFTER: Duration = Duration::from_millis(100);

/// When the task of a lane's round last ran. The lane must not blame the archive for time in which it did not.
pub struct RoundTask(Arc<Mutex<Instant>>);

impl RoundTask {
    pub fn is_stalled(&self) -> bool {
        self.0.lock().elapsed() > STALLED_AFTER
    }
}

pub(super) async fn keep_recording(archiver: Arc<Archiver>, store: usize) {
    let mut seconds = interval(RECORD_EVERY);
    seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        seconds.tick().await;
        // The uploads raise the alarm for an outage.
        if let Err(error @ Error::WentBack) = record(&archiver, store).await {
            exit_superseded(error);
        }
    }
}

/// Returns once every store has marks that are at least as high as they were at the call.
pub(super) async fn record_everywhere(archiver: &Archiver) -> Result<(), Error> {
    let stores = (0..archiver.marks.len()).filter(|_| !archiver.archive.discards());
    try_join_all(stores.map(|store| record(archiver, store))).await.map(drop)
}

/// The marks are kept even if the store is down, since a replica may be gone by the time that it is back.
async fn record(archiver: &Archiver, store: usize) -> Result<(), Error> {
    let called = Instant::now();
    let own = &mut *archiver.marks[store].lock().await;
    if own.as_of > Some(called) {
        return Ok(());
    }
    let (now, replicas) = (Instant::now(), archiver.lanes.replicas().await);
    own.marks.raise(replicas.iter().filter_map(|it| Some((it.status.group, it.status.mark?))));
    // Marks that have not changed are looked for too, since the store may have lost them.
    if !replicas.is_empty() || own.marks != own.written {
        let raise = || {
            archiver.archive.stores.raise_marks(
                store,
                (archiver.settings.node, archiver.settings.incarnation),
                &own.marks,
            )
        };
        match raise().await {
            Err(Error::MarksMissing) if replicas.iter().all(|it| it.status.can_replace_marks) => {
                tracing::warn!(
                    "store {store} of the archive has lost this node's marks, and is given new ones"
                );
                let mut marks = Marks::default();
                marks
                    .raise(replicas.iter().filter_map(|it| Some((it.status.group, it.status.applied_mark?))));
                archiver.archive.stores.replace_missing_marks(&marks);
                raise().await?
            }
            raised => raised?,
        }
        own.written = own.marks.clone();
    }
    own.as_of = Some(now);
    Ok(())
}

/// Returns at once. The lane is told the outcome, whatever it is.
pub fn start_mark_read(archiver: &Arc<Archiver>, lane: usize, of: NodeId) {
    let (archive, archiver) = (&archiver.archive, archiver.clone());
    archive.spawn(async move {
        archiver.archive.stores.give_marks(of, |marks| archiver.lanes.give_marks(lane, of, marks)).await;
    });
}

/// Returns at once. The lane is told the outcome, whatever it is.
pub fn start_round(archiver: &Arc<Archiver>, lane: usize, request: RoundRequest) -> RoundTask {
    if archiver.archive.stores.any().is_none() && archiver.archive.awaits_a_store() {
        archiver.lanes.excuse_round(lane);
    }
    let (archive, archiver) = (&archiver.archive, archiver.clone());
    let last_ran = Arc::new(Mutex::new(Instant::now()));
    let task = RoundTask(last_ran.clone());
    archive.spawn(async move {
        let keep_waking = async {
            loop {
                *last_ran.lock() = Instant::now();
                sleep(WAKE_EVERY).await;
            }
        };
        tokio::select! {
            outcome = run_round(&archiver, lane, request) => archiver.lanes.finish_round(lane, outcome),
            () = keep_waking => {}
        }
    });
    task
}

async fn run_round(archiver: &Archiver, lane: usize, request: RoundRequest) -> Result<RoundOutcome, Marks> {
    if archiver.archive.discards() {
        return Ok(RoundOutcome {
            marks: Marks::default(),
            is_from_every_store: true,
            holders: request.search(&BTreeMap::new()),
        });
    }
    let RoundRequest { marks, nodes, needs_every_store, is_trial, searched } = request;
    if is_trial {
        archiver.archive.stores.demand_write_of_marks();
    }
    let (stores, own) = (&archiver.archive.stores, (archiver.settings.node, archiver.settings.incarnation));
    let exchange = async {
        match needs_every_store || !searched.is_empty() {
            // One store shows that the archive works. The wait for the others, and the search, say nothing against that.
            true => {
                let excuse = || archiver.lanes.excuse_round(lane);
                stores.exchange_marks_and_tell(own, &marks, &nodes, NEEDED_STORES_WITHIN, excuse).await
            }
            false => stores.exchange_marks_promptly(own, &marks, &nodes).await,
        }
    };
    match timeout(ROUND_WITHIN, exchange).await {
        Ok(Ok((marks, is_from_every_store))) => {
            Ok(RoundOutcome { marks, is_from_every_store, holders: find_holders(archiver, &searched).await })
        }
        // The check of each store says what is wrong with it.
        failure => {
            // A store works, and this process may not write to it yet. The regular write finds out whether it must exit.
            if matches!(failure, Ok(Err(Error::MarksMissing | Error::WentBack)))
                || archiver.archive.awaits_a_store()
            {
                archiver.lanes.excuse_round(lane);
            }
            archiver.doubt();
            Err(stores.readable_marks(&nodes).await)
        }
    }
}

/// A search that fails holds back only its own groups.
async fn find_holders(archiver: &Archiver, groups: &[GroupId]) -> BTreeMap<GroupId, Vec<ReplicaId>> {
    if groups.is_empty() || archiver.archive.stores.has_hung_store() {
        return BTreeMap::new();
    }
    let found = timeout(NEEDED_STORES_WITHIN, archiver.archive.stores.find_holders(groups)).await;
    found.ok().and_then(Result::ok).unwrap_or_default()
}
