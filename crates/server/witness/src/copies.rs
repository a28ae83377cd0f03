//! A witness's copies of its marks in the archive, which show an old disk for what it is if all witnesses get one.
//!
//! 1. A start is [checked](Standing::Checked) once every store has answered and some store has its copy, if it ever had one,
//!    or once an operator has [waived](tollgate_archive::Waiver) the rest. It takes any higher marks from each copy.
//! 2. A copy that no store has is written anew only if the disk cannot be hiding anything: no roster on it names an
//!    earlier start of it, one names this start, or it has [never had a copy](crate::uncopied).
//! 3. Every second, it reads each store's copy, takes any higher marks, and replaces the copy if that is
//!    behind. So a twin or an old disk does not lower a copy for long. A copy has [two files](WitnessCopy), of which a start needs one.
//! 4. It retires when any store has the next epoch.
//! 5. A store that a restore has left behind, and that has no copy, counts as down unless another store is an original.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::{BoxFuture, FutureExt, Shared, join_all, try_join3};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tollgate_archive::{Archive, Finding, FoundCopy, Heard, Store, WitnessCopy, hear_stores};
use tollgate_witness_rules::{Record, Standing, Witness};

use crate::ClusterId;
use crate::desk::{Desk, DeskQueue};

const COPY_EVERY: Duration = Duration::from_secs(1);
/// How long a start waits for each store. It doubles while that store fails.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const MAX_PATIENCE: Duration = Duration::from_secs(32);
/// How often a start that every store has answered looks whether a lost copy has been written anew.
const RECHECK_EVERY: Duration = Duration::from_millis(200);
/// From this format on, a copy has a second file.
const SECOND_FILE_FORMAT: u16 = 28;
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
    /// The locations of the stores that have yet to answer this start.
    unread: Mutex<Vec<String>>,
}

impl CopyFigures {
    pub fn new(stores: &[StoreOpener]) -> Self {
        Self {
            copied: Mutex::new(vec![Instant::now(); stores.len()]),
            written_bytes: AtomicU64::new(0),
            unread: Mutex::new(stores.iter().map(|it| it.location.clone()).collect()),
        }
    }

    /// Why this start is not checked.
    pub fn lack(&self) -> String {
        match self.unread.lock().join(" and ") {
            unread if unread.is_empty() => {
                "no store of the archive has shown it the copy of its marks".into()
            }
            unread => format!("it has yet to read the copy of its marks in the archive at {unread}"),
        }
    }

    pub fn lag(&self) -> Option<Duration> {
        self.copied.lock().iter().map(Instant::elapsed).max()
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }
}

/// It outlives those who stop waiting for it, so that a mount which hangs keeps only one thread.
type OpeningCopy = Shared<BoxFuture<'static, WitnessCopy>>;

/// Keeps the copy in one store.
struct Copier {
    number: usize,
    copy: OpeningCopy,
    /// Those of all stores.
    copies: Vec<OpeningCopy>,
    /// The store, once the witness has taken whatever copy it has.
    heard: SetOnce<Archive>,
    has_copy: AtomicBool,
    /// The store had second files at this start. A disk that is new, or from a backup, has missed the raise of the format.
    has_second_files: AtomicBool,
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
    let opening = stores.into_iter().map(|store| {
        let trouble = Arc::new(Trouble { location: store.location.clone(), last_logged: Mutex::default() });
        (open(store, cluster, name.clone(), trouble.clone()).boxed().shared(), trouble)
    });
    let (copies, troubles): (Vec<_>, Vec<_>) = opening.unzip();
    let copiers = Vec::from_iter(troubles.into_iter().enumerate().map(|(number, trouble)| {
        let (copy, copies, (heard, has_copy)) = (copies[number].clone(), copies.clone(), Default::default());
        Copier {
            number,
            copy,
            copies,
            heard,
            has_copy,
            has_second_files: AtomicBool::new(false),
            trouble,
            queue: queue.clone(),
            figures: figures.clone(),
        }
    }));
    if copiers.is_empty() {
        tracing::warn!("this witness has no `archive`, and keeps no copy of its marks");
    }
    tokio::join!(check(&copiers, &queue), join_all(copiers.iter().map(Copier::run)));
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

async fn check(copiers: &[Copier], queue: &DeskQueue) {
    let Some(start) = queue.visit(|desk| desk.witness.identity().incarnation).await else { return };
    loop {
        let reads = Vec::from_iter(copiers.iter().map(Copier::until_heard));
        let Ok(heard) = hear_stores(reads, &[start]).await;
        if heard == Heard::AllButTheWaived {
            tracing::warn!(
                "an operator has stated that no disk went back, so this witness goes on without a store"
            );
            break;
        }
        let is_new = queue.visit(|desk| desk.uncopied.is_noted()).await == Some(true);
        if is_new || copiers.is_empty() || copiers.iter().any(|it| it.has_copy.load(Relaxed)) {
            break;
        }
        sleep(RECHECK_EVERY).await;
    }
    queue.visit(|desk| desk.witness.take_archived([])).await;
}

impl Copier {
    async fn until_heard(&self) -> Result<Option<&Archive>, Infallible> {
        Ok(Some(self.heard.wait().await))
    }

    async fn run(&self) {
        let mut ticks = interval(COPY_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut patience = FIRST_PATIENCE;
        while self.trouble.note(self.hear(patience).await).is_none() {
            patience = MAX_PATIENCE.min(2 * patience);
            sleep(COPY_EVERY).await;
        }
        loop {
            ticks.tick().await;
            self.trouble.note(self.refresh().await);
        }
    }

    async fn hear(&self, patience: Duration) -> Result<()> {
        let open = async { Ok(self.copy.clone().await.archive().await?) };
        let all = timeout(patience, try_join3(open, self.take(), self.look_for_second_files()));
        let (archive, ..) = all.await.context("the store does not answer")??;
        self.figures.unread.lock().retain(|it| *it != self.trouble.location);
        _ = self.heard.set(archive);
        Ok(())
    }

    async fn look_for_second_files(&self) -> Result<()> {
        if !self.keeps_second_file().await? {
            self.has_second_files.store(self.copy.clone().await.are_second_files_kept().await?, Relaxed);
        }
        Ok(())
    }

    async fn keeps_second_file(&self) -> Result<bool> {
        let format = self.queue.visit(|desk| desk.disk.format()).await.context(STOPPED)?;
        Ok(format >= SECOND_FILE_FORMAT || self.has_second_files.load(Relaxed))
    }

    async fn refresh(&self) -> Result<()> {
        let ((found, has_copy), now) = (self.take().await?, Instant::now());
        let own = self.queue.visit(move |Desk { witness, uncopied, .. }| {
            let may_write = has_copy
                || uncopied.is_noted()
                || witness.standing() != Standing::Unchecked
                || needs_no_copy(witness);
            may_write.then(|| Vec::from_iter(witness.records()))
        });
        let own =
            own.await.context(STOPPED)?.context("its copy is missing, so its disk may be an old one")?;
        let bytes = self.copy.clone().await.write(&own, &found, self.keeps_second_file().await?).await?;
        self.figures.written_bytes.fetch_add(bytes as u64, Relaxed);
        self.note_copy().await?;
        self.figures.copied.lock()[self.number] = now;
        Ok(())
    }

    /// Gives the witness this store's copy. Returns what was found, and whether there was anything to take.
    async fn take(&self) -> Result<(FoundCopy, bool)> {
        let copy = self.copy.clone().await;
        let (found, is_superseded) = tokio::try_join!(copy.read(), copy.is_superseded())?;
        let mut taken = found.records();
        if is_superseded {
            taken.get_or_insert_default().push(Record::Retired);
        }
        let Some(taken) = taken else {
            return self.check_not_left_behind().await.map(|()| (found, false));
        };
        let taking = self.queue.visit(|desk| {
            let was_retired = desk.witness.standing() == Standing::Retired;
            desk.witness.take_copy(taken);
            if !was_retired && desk.witness.standing() == Standing::Retired {
                tracing::warn!("a restore has replaced this cluster, so this witness has retired for good");
            }
        });
        taking.await.context(STOPPED)?;
        self.note_copy().await?;
        Ok((found, true))
    }

    /// A first copy in such a store would make the lack of one in the true stores look like a loss.
    async fn check_not_left_behind(&self) -> Result<()> {
        if !self.copy.clone().await.is_left_behind().await? {
            return Ok(());
        }
        let is_original = async |copy: OpeningCopy| Ok(copy.await.is_in_original().await?.then_some(()));
        match Finding::ask_all(Vec::from_iter(self.copies.iter().cloned().map(is_original))).await.is_found()
        {
            true => Ok(()),
            false => bail!("a restore has left this store behind. Give the witness the new cluster's stores"),
        }
    }

    async fn note_copy(&self) -> Result<()> {
        if !self.has_copy.load(Relaxed) {
            self.queue.visit(|desk| desk.uncopied.withdraw()).await.context(STOPPED)??;
            self.has_copy.store(true, Relaxed);
        }
        Ok(())
    }
}

pub(crate) fn needs_no_copy(witness: &Witness) -> bool {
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
