//! A witness's copies of its marks in the archive, which show an old disk for what it is if all witnesses get one.
//!
//! 1. A start is [checked](Standing::Checked) once a store has shown its copy. It takes any higher marks from that.
//! 2. A copy that no store has is written anew only if the disk cannot be hiding anything: no roster on it names an
//!    earlier start of it, or one names this start.
//! 3. From then on, every second, it reads each store's copy, takes any higher marks, and replaces the copy if that is
//!    behind. So a twin or an old disk does not lower a copy for long.
//! 4. It retires when any store has the next epoch.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::{BoxFuture, FutureExt, Shared, join_all};
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tollgate_archive::{Store, WitnessCopy};
use tollgate_witness_rules::{Record, Standing, Witness};

use crate::{ClusterId, desk::DeskQueue};

const COPY_EVERY: Duration = Duration::from_secs(1);
/// How long a start waits for each store. It doubles while none shows a copy.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const MAX_PATIENCE: Duration = Duration::from_secs(8);
const STOPPED: &str = "the witness has stopped";

/// Where a store is, and how to open it.
#[derive(Clone)]
pub struct StoreOpener {
    pub location: String,
    /// It may block.
    pub open: Arc<dyn Fn() -> tollgate_archive::Result<Store> + Send + Sync>,
}

pub(crate) struct CopyFigures {
    /// For each store, when its copy was last up to date, or else when the process started.
    copied: Mutex<Vec<Instant>>,
    written_bytes: AtomicU64,
}

impl CopyFigures {
    pub fn new(stores: usize) -> Self {
        Self { copied: Mutex::new(vec![Instant::now(); stores]), written_bytes: AtomicU64::new(0) }
    }

    pub fn lag(&self) -> Option<Duration> {
        self.copied.lock().iter().map(Instant::elapsed).max()
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }
}

/// Keeps the copy in one store.
struct Copier {
    number: usize,
    /// It outlives those who stop waiting for it, so that a mount which hangs keeps only one thread.
    copy: Shared<BoxFuture<'static, WitnessCopy>>,
    trouble: Arc<Trouble>,
    queue: DeskQueue,
    figures: Arc<CopyFigures>,
}

/// Runs until it is dropped.
pub(crate) async fn keep(
    stores: Vec<StoreOpener>,
    cluster: ClusterId,
    name: String,
    queue: DeskQueue,
    figures: Arc<CopyFigures>,
) {
    let copiers = Vec::from_iter(stores.into_iter().enumerate().map(|(number, store)| {
        let trouble = Arc::new(Trouble { location: store.location.clone(), last_logged: Mutex::default() });
        let copy = open(store, cluster, name.clone(), trouble.clone()).boxed().shared();
        Copier { number, copy, trouble, queue: queue.clone(), figures: figures.clone() }
    }));
    let archived = if copiers.is_empty() {
        tracing::warn!("this witness has no `archive`, and keeps no copy of its marks");
        Vec::new()
    } else {
        first_copies(&copiers).await
    };
    queue.visit(|desk| desk.witness.take_archived(archived)).await;
    join_all(copiers.iter().map(Copier::run)).await;
}

async fn open(store: StoreOpener, cluster: ClusterId, name: String, trouble: Arc<Trouble>) -> WitnessCopy {
    loop {
        let open = store.open.clone();
        let opened = async { Ok(tokio::task::spawn_blocking(move || open()).await??) };
        if let Some(store) = trouble.note(opened.await) {
            return WitnessCopy::new(store, cluster.ledger, cluster.epoch, &name);
        }
        sleep(COPY_EVERY).await;
    }
}

/// Waits until some store has a copy, and returns those of all that answer in time.
async fn first_copies(copiers: &[Copier]) -> Vec<Record> {
    let mut patience = FIRST_PATIENCE;
    loop {
        let found = join_all(copiers.iter().map(|copier| copier.first_copy(patience))).await;
        if found.iter().any(Option::is_some) {
            return found.into_iter().flatten().flatten().collect();
        }
        patience = MAX_PATIENCE.min(2 * patience);
        sleep(COPY_EVERY).await;
    }
}

impl Copier {
    async fn first_copy(&self, patience: Duration) -> Option<Vec<Record>> {
        let read = async {
            if let Some(archived) = self.read().await? {
                return Ok(archived);
            }
            let own = self
                .queue
                .visit(|desk| needs_no_copy(&desk.witness).then(|| desk.witness.records().collect()));
            let own =
                own.await.context(STOPPED)?.context("its copy is missing, so its disk may be an old one")?;
            self.write(&own).await.map(|()| own)
        };
        self.trouble.note(timeout(patience, read).await.context("the store does not answer").flatten())
    }

    async fn run(&self) {
        let mut ticks = interval(COPY_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            self.trouble.note(self.refresh().await);
        }
    }

    async fn refresh(&self) -> Result<()> {
        let archived = self.read().await?;
        let (taken, now) = (archived.clone(), Instant::now());
        let own = self.queue.visit(|desk| {
            let was_retired = desk.witness.standing() == Standing::Retired;
            desk.witness.take_archived(taken.into_iter().flatten());
            if !was_retired && desk.witness.standing() == Standing::Retired {
                tracing::warn!("a restore has replaced this cluster, so this witness has retired for good");
            }
            Vec::from_iter(desk.witness.records())
        });
        let own = own.await.context(STOPPED)?;
        if archived.as_ref() != Some(&own) {
            self.write(&own).await?;
        }
        self.figures.copied.lock()[self.number] = now;
        Ok(())
    }

    async fn read(&self) -> Result<Option<Vec<Record>>> {
        let copy = self.copy.clone().await;
        let (mut archived, is_superseded) =
            tokio::try_join!(copy.read::<Vec<Record>>(), copy.is_superseded())?;
        if is_superseded && !archived.iter().flatten().any(|it| *it == Record::Retired) {
            archived.get_or_insert_default().push(Record::Retired);
        }
        Ok(archived)
    }

    async fn write(&self, records: &Vec<Record>) -> Result<()> {
        let bytes = self.copy.clone().await.write(records).await?;
        self.figures.written_bytes.fetch_add(bytes as u64, Relaxed);
        Ok(())
    }
}

fn needs_no_copy(witness: &Witness) -> bool {
    let mut seats = witness.marks().flat_map(|(_, mark)| &mark.roster.seats);
    is_named(witness) || !seats.any(|seat| seat.disk == witness.identity().disk && seat.incarnation.is_some())
}

/// Whether some group has begun a roster with this start of the witness.
pub(crate) fn is_named(witness: &Witness) -> bool {
    let mut seats = witness.marks().flat_map(|(_, mark)| &mark.roster.seats);
    seats.any(|seat| seat.incarnation == Some(witness.identity().incarnation))
}

/// Logs a store's errors, at most one a minute.
struct Trouble {
    location: String,
    last_logged: Mutex<Option<Instant>>,
}

impl Trouble {
    fn note<T>(&self, outcome: Result<T>) -> Option<T> {
        let mut last_logged = self.last_logged.lock();
        if let Err(error) = &outcome
            && last_logged.is_none_or(|last| last.elapsed() >= Duration::from_secs(60))
        {
            tracing::warn!("this witness cannot keep a copy of its marks at {}: {error:#}", self.location);
            *last_logged = Some(Instant::now());
        }
        outcome.ok()
    }
}
