//! Several stores as one. Work goes on while any of them answers, unless it [needs all](Stores::needing_all).

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use tempfile::TempDir;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::sleep;
use tollgate_archive::exports::{Encoded, Folder};
use tollgate_archive::{
    Archive, ArchiveLimits, ArchiveManifest, Epoch, Error, Finding, Result, Store, StreamCursor,
};
use tollgate_payment::LedgerId;
use tollgate_topology::IdRange;

/// A store that has failed is left alone for so many times as long as that call took, unless all have failed. Otherwise every call
/// would wait for it. One that refuses at once may only be overloaded, and the others would be too if they had its load for long.
const REST_FACTOR: u32 = 20;
const SHORTEST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(120);
pub(crate) const READS_AT_ONCE: usize = 64;
/// A hundred readers must stay below the number of open requests at which a store begins to refuse.
const READS_AT_ONCE_IN_A_CROWD: usize = 8;
/// Many readers together may overload a store, and one failed call would cost each of them minutes of work.
const PATIENT_RETRIES: u32 = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

#[derive(Clone)]
pub(crate) struct Stores {
    ledger: LedgerId,
    members: Arc<[Member]>,
    reads: Arc<Semaphore>,
    needs_all: bool,
    /// The member that a read asks first.
    first: usize,
    retries: u32,
    /// The epochs of the history that is being read.
    epochs: Arc<[Epoch]>,
    /// Those of them whose cluster was started from a backup.
    gone_back: Arc<OnceCell<BTreeSet<u32>>>,
}

struct Member {
    number: usize,
    store: Store,
    archive: OnceCell<Archive>,
    rests_until: Mutex<Option<Instant>>,
}

fn members(stores: impl IntoIterator<Item = Store>) -> Arc<[Member]> {
    let member =
        |(store, number)| Member { number, store, archive: OnceCell::new(), rests_until: None.into() };
    stores.into_iter().zip(1..).map(member).collect()
}

impl Stores {
    pub fn new(ledger: LedgerId, stores: Vec<Store>) -> Self {
        assert!(!stores.is_empty());
        Self {
            ledger,
            members: members(stores),
            reads: Semaphore::new(READS_AT_ONCE).into(),
            needs_all: false,
            first: 0,
            retries: 0,
            epochs: [].into(),
            gone_back: Arc::default(),
        }
    }

    /// A store of its own in a new folder within `parent`, which lasts as long as the result.
    pub async fn scratch(ledger: LedgerId, parent: &Path) -> crate::Result<(Self, TempDir)> {
        let folder = TempDir::with_prefix_in("tollgate-sort-", parent).map_err(crate::Error::Scratch)?;
        let store = Store::directory(folder.path())?;
        Archive::create(&store, ArchiveManifest { ledger, period_seconds: 1 }, &[IdRange::ALL]).await?;
        Ok((Self::new(ledger, vec![store]), folder))
    }

    /// A file is then absent only if every store has said so, and any other outage is an error.
    pub fn needing_all(self) -> Self {
        Self { needs_all: true, ..self }
    }

    /// A call that fails in a way that may pass is then repeated for about half a minute.
    pub fn patient(self) -> Self {
        Self { retries: PATIENT_RETRIES, ..self }
    }

    /// An overloaded store fails reads as if their files had rotted, so only wrong bytes are damage here.
    pub fn in_crowd(self, number: usize) -> Self {
        Self {
            members: members(self.members.iter().map(|it| it.store.clone().with_only_proved_damage())),
            reads: Semaphore::new(READS_AT_ONCE_IN_A_CROWD).into(),
            first: number % self.members.len(),
            ..self.patient()
        }
    }

    /// Only the stores that show this file of `exports/`, if any does.
    pub async fn holding(&self, name: &str) -> Option<Self> {
        let mut holders = Vec::new();
        for member in self.working() {
            let read = self.call(member, &|archive| archive.exports().read_json::<IgnoredAny>(name)).await;
            holders.extend(matches!(read, Ok(Some(_))).then(|| member.store.clone()));
        }
        (!holders.is_empty()).then(|| Self { members: members(holders), first: 0, ..self.clone() })
    }

    /// For one of many streams that are read at once. They draw evenly on the stores, if all must answer anyway.
    pub fn for_stream(&self, number: usize) -> Self {
        let first = if self.needs_all { number % self.members.len() } else { self.first };
        Self { first, ..self.clone() }
    }

    pub fn with_epochs(self, epochs: impl Iterator<Item = Epoch>) -> Self {
        Self { epochs: epochs.collect(), gone_back: Arc::default(), ..self }
    }

    /// Whether any store [says so](Archive::went_back). They are asked once.
    pub async fn went_back(&self, epoch: u32) -> Result<bool> {
        let ask = || async {
            let mut gone_back = BTreeSet::new();
            for &Epoch { number, .. } in self.epochs.iter() {
                if self.on_each(|archive| archive.went_back(number)).await?.contains(&true) {
                    gone_back.insert(number);
                }
            }
            Result::<_>::Ok(gone_back)
        };
        Ok(self.gone_back.get_or_try_init(ask).await?.contains(&epoch))
    }

    /// The cut of the cursor's epoch, if the next epoch says that the stream is complete up to that time there.
    pub fn cut_reached_at(&self, cursor: &StreamCursor) -> Option<u64> {
        let follows = |next: &&Epoch| next.predecessor.as_ref().is_some_and(|it| it.epoch == cursor.epoch);
        self.epochs.iter().find(follows)?.cut_reached_at(cursor.shard(), cursor.position)
    }

    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    /// The first sound copy. Unless all stores are needed, absence counts for more than an outage, and damage for more
    /// than that. So `None` then proves nothing, and may only delay the caller or have it compute a file again.
    pub async fn find<'a, T, F>(&'a self, read: impl Fn(&'a Archive) -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        self.patiently(|| self.find_once(&read)).await
    }

    /// Like [`Self::find`], for a file whose loss is dear. Its only copy may be in a store that is just refusing or resting, so a
    /// patient reader gives that store time before it believes the others.
    pub async fn find_due<'a, T, F>(&'a self, read: impl Fn(&'a Archive) -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        let first = self.find(&read).await;
        if self.retries == 0 || self.needs_all || !matches!(first, Ok(None) | Err(Error::Damaged { .. })) {
            return first;
        }
        let ask_all = || async {
            let (_turn, mut asks) = (self.reads.acquire().await, Vec::new());
            for member in self.members.iter() {
                asks.push(self.call(member, &read));
            }
            Finding::ask_in_turn(asks).await.known()
        };
        self.patiently(ask_all).await.or(first)
    }

    async fn patiently<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        for retry in 0..self.retries {
            match attempt().await {
                Err(error) if error.is_transient() => {}
                outcome => return outcome,
            }
            // Readers that were refused together must not come back together.
            sleep(LONGEST_PAUSE.min(FIRST_PAUSE * (1 << retry)).mul_f64(rand::random_range(0.5..1.0))).await;
        }
        attempt().await
    }

    async fn find_once<'a, T, F>(&'a self, read: impl Fn(&'a Archive) -> F) -> Result<Option<T>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        let _turn = self.reads.acquire().await;
        if self.needs_all {
            let mut asks = Vec::new();
            for member in self.working() {
                asks.push(self.call(member, &read));
            }
            return Finding::ask_in_turn(asks).await.known();
        }
        let mut outcomes = Vec::new();
        for member in self.working() {
            match self.call(member, &read).await {
                Ok(Some(found)) => return Ok(Some(found)),
                Ok(None) => outcomes.push((1, Ok(None))),
                Err(error) => outcomes.push((if is_outage(&error) { 0 } else { 2 }, Err(error))),
            }
        }
        outcomes.into_iter().max_by_key(|(rank, _)| *rank).expect("there is a store").1
    }

    /// What each store answered. It fails if none did, or one that is needed is out.
    pub async fn on_each<'a, T, F>(&'a self, call: impl Fn(&'a Archive) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T>>,
    {
        self.patiently(|| self.on_each_once(&call)).await
    }

    async fn on_each_once<'a, T, F>(&'a self, call: impl Fn(&'a Archive) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T>>,
    {
        let mut calls = Vec::new();
        for member in self.working() {
            calls.push(self.call(member, &call));
        }
        let mut answers = join_all(calls).await;
        if self.needs_all
            && let Some(outage) = answers.iter().position(|it| it.as_ref().is_err_and(is_outage))
        {
            answers.swap_remove(outage)?;
        }
        any_of(answers)
    }

    pub async fn write(&self, file: &Encoded) -> Result<()> {
        self.on_each(|archive| archive.exports().write(file)).await.map(drop)
    }

    /// What any store has.
    pub async fn list(&self, folder: Folder) -> Result<BTreeSet<String>> {
        Ok(self.on_each(|archive| archive.exports().list(folder)).await?.into_iter().flatten().collect())
    }

    fn working(&self) -> Vec<&Member> {
        let is_rested = |member: &&Member| member.rests_until.lock().is_none_or(|it| it < Instant::now());
        let all = || self.members[self.first..].iter().chain(&self.members[..self.first]);
        let rested = Vec::from_iter(all().filter(is_rested));
        if self.needs_all || rested.is_empty() { all().collect() } else { rested }
    }

    async fn call<'a, T, F>(&self, member: &'a Member, call: &impl Fn(&'a Archive) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        // Every call names its epoch, so the first will do.
        let open = || Box::pin(Archive::open(member.store.clone(), self.ledger, 0, ArchiveLimits::default()));
        let began = Instant::now();
        let result = match member.archive.get_or_try_init(open).await {
            Ok(archive) => call(archive).await,
            Err(error) => Err(error),
        };
        if let Err(error) = &result
            && self.members.len() > 1
        {
            tracing::warn!("store {} of {}: {error}", member.number, self.members.len());
        }
        let rest = (began.elapsed() * REST_FACTOR).clamp(SHORTEST_REST, LONGEST_REST);
        *member.rests_until.lock() = result.as_ref().is_err_and(is_outage).then(|| Instant::now() + rest);
        result
    }
}

/// A file that is absent is no error, so only the archive itself can be missing.
fn is_outage(error: &Error) -> bool {
    error.is_transient() || matches!(error, Error::Missing { .. })
}

/// The successes, or the first error if there are none.
pub(crate) fn any_of<T>(results: Vec<Result<T>>) -> Result<Vec<T>> {
    let has_success = results.iter().any(Result::is_ok);
    results.into_iter().filter(|result| result.is_ok() || !has_success).collect()
}
