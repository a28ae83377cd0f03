//! One archive in several stores, each of which holds every file.
//!
//! A [write](writes) goes to all stores, so a shard drops nothing that only one of them has. A read takes the first
//! store that can answer. A file that one store has lost is [copied back](repair) from another. None of that needs
//! agreement, since all who write one name write the same records.
//!
//! A path may lead to a copy of a store, or to the store of a cluster that was started from a backup. So a store is
//! used only while it is *confirmed*: the caller has left a probe in it, and other nodes have seen that probe. A
//! directory must still hold that very file after each call, since another directory may have been mounted meanwhile.

mod repair;
mod side_files;
mod working;
mod writes;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use tollgate_archive_rules::{Accepted, Record, StreamCursor, names};
use tollgate_payment::PaymentId;
use tollgate_topology::NodeId;

pub use self::repair::{Comparison, Verified};
pub(crate) use self::repair::{Content, checked_file};
pub(crate) use self::side_files::{side_file, side_files};
pub use self::working::Answers;
pub use self::writes::Writer;
use crate::{Archive, Error, IdleMark, Lookup, OpenSegment, Probe, Result, SealedPart};

/// How long a read waits for one store before it asks the next as well.
const NEXT_STORE_AFTER: Duration = Duration::from_millis(250);
/// A node's probes in one store take turns among this many names, so that a new one leaves the confirmed one in place.
const PROBE_SLOTS: u32 = 16;

/// All stores of one archive. A process should share one, in an `Arc`.
pub struct Mirrors {
    stores: Box<[Mirror]>,
    /// The store that gave the last answer is asked first, so that one which hangs delays few reads.
    preferred: AtomicUsize,
    /// Files that a read has found damaged in some store, until [`Self::restore_suspects`].
    suspects: Mutex<BTreeSet<String>>,
    /// How much later an upload may reach one store than another.
    upload_skew: Duration,
}

/// One of the stores.
#[derive(Default)]
pub struct Mirror {
    number: u32,
    /// A store that is down at a node's start is opened later.
    archive: OnceLock<Archive>,
    confirmed: Mutex<Option<Arc<LeftProbe>>>,
    doubted: Notify,
    late_calls: working::Lateness,
    late_listings: working::Lateness,
    late_patient_calls: working::Lateness,
}

/// A probe that this node has left in a store.
#[derive(Debug)]
pub struct LeftProbe {
    pub probe: Probe,
    /// The store's [`Archive::identity`].
    pub identity: String,
    /// Set this if the store may be a fork. It then gets every write, but nothing is read
    /// from it or copied out of it.
    pub is_write_only: bool,
    /// The node could not write, and has found this probe there. It may then only read.
    is_borrowed: bool,
    /// A copy of the store that was taken since has the probe too, but with another stamp. Only a directory's is used.
    stamp: String,
}

impl Mirror {
    /// The store, whether or not it is confirmed.
    pub fn opened(&self) -> Option<&Archive> {
        self.archive.get()
    }

    pub fn set_opened(&self, archive: Archive) -> &Archive {
        self.archive.get_or_init(|| archive)
    }

    /// By a probe of this node's own, and so for writing too.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed.lock().as_ref().is_some_and(|left| !left.is_borrowed)
    }

    /// See [`LeftProbe::is_write_only`].
    pub fn is_write_only(&self) -> bool {
        self.confirmed.lock().as_ref().is_some_and(|left| left.is_write_only)
    }

    /// Whether this is still the store that was confirmed, and what is read from it is believed.
    pub async fn is_believed(&self) -> bool {
        self.check_unchanged().await.is_ok() && self.is_confirmed() && !self.is_write_only()
    }

    /// The newest probe that any node has left in the store, which must be open.
    pub async fn borrow_probe(&self) -> Result<LeftProbe> {
        let archive = self.opened().ok_or(Error::Untrusted)?;
        let listed = archive.store.pages(names::PROBES).try_concat().await?.into_iter();
        let newest = listed.filter(|it| names::is_probe_of_a_node(&it.name)).max_by_key(|it| it.modified);
        let name = newest.ok_or(Error::Untrusted)?.name;
        let stamp = archive.store.quick_stamp(&name).await?.ok_or(Error::Untrusted)?;
        let probe = archive.read_small(&name).await?.ok_or(Error::Untrusted)?;
        Ok(LeftProbe {
            probe,
            identity: archive.identity().await?,
            is_write_only: false,
            is_borrowed: true,
            stamp,
        })
    }

    /// Call it once other nodes have seen a probe from [`Mirrors::leave_probe`] or [`Self::borrow_probe`].
    pub async fn confirm(&self, probe: LeftProbe) {
        if let (Err(_), Some(archive)) = (self.check_unchanged().await, self.opened()) {
            archive.clear_caches();
        }
        *self.confirmed.lock() = Some(Arc::new(probe));
    }

    /// Stops all use of the store until it is confirmed again.
    pub fn distrust(&self) {
        *self.confirmed.lock() = None;
    }

    /// Returns when something suggests that the store should be confirmed again.
    pub async fn doubted(&self) {
        self.doubted.notified().await
    }

    /// Fails unless this is still the store that was confirmed. Only a directory can change under a running node.
    pub async fn check_unchanged(&self) -> Result<()> {
        let (archive, left) = self.trusted()?;
        if !archive.store.is_directory() {
            return Ok(());
        }
        if archive.store.quick_stamp(&left.probe.name()).await?.as_ref() == Some(&left.stamp) {
            return Ok(());
        }
        // The true store may be back before the next check, which would then keep what was read from this one.
        archive.clear_caches();
        self.doubted.notify_one();
        archive.check_present().await.and(Err(Error::Untrusted))
    }

    fn trusted(&self) -> Result<(&Archive, Arc<LeftProbe>)> {
        self.opened().zip(self.confirmed.lock().clone()).ok_or(Error::Untrusted)
    }

    /// The outcome of a call, unless it may have gone to another store than the confirmed one.
    pub async fn call<'a, T, F>(&'a self, call: impl FnOnce(&'a Archive) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let outcome = call(self.trusted()?.0).await;
        if outcome.as_ref().is_err_and(Error::is_transient) {
            return outcome;
        }
        self.check_unchanged().await.and(outcome)
    }

    /// Like [`Self::call`], for an outcome that will be believed.
    async fn read<'a, T, F>(&'a self, read: impl FnOnce(&'a Archive) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let outcome = self.call(read).await;
        if self.is_write_only() { Err(Error::Untrusted) } else { outcome }
    }
}

impl Mirrors {
    /// None of the stores is open yet.
    pub fn new(stores: usize) -> Self {
        let store = |number| Mirror { number, ..Mirror::default() };
        let stores = (0..stores as u32).map(store).collect();
        Self {
            stores,
            preferred: AtomicUsize::new(0),
            suspects: Mutex::default(),
            upload_skew: Duration::ZERO,
        }
    }

    /// A comparison waits so long for a file that only a new store has, before it takes that for the sign of a fork.
    pub fn with_upload_skew(self, upload_skew: Duration) -> Self {
        Self { upload_skew, ..self }
    }

    pub fn stores(&self) -> &[Mirror] {
        &self.stores
    }

    /// A confirmed store, for what is the same in all of them.
    pub fn any(&self) -> Option<&Archive> {
        self.stores.iter().find_map(|store| Some(store.trusted().ok()?.0))
    }

    /// The longest that a small call to a confirmed store has lately taken.
    pub fn latency(&self) -> Duration {
        self.stores
            .iter()
            .filter_map(|it| Some(it.trusted().ok()?.0.store.latency()))
            .max()
            .unwrap_or_default()
    }

    /// Whether writes can be made, which takes every store.
    pub fn are_all_confirmed(&self) -> bool {
        self.stores.iter().all(Mirror::is_confirmed)
    }

    /// Ends the wait of every [`Mirror::doubted`].
    pub fn doubt(&self) {
        self.stores.iter().for_each(|store| store.doubted.notify_one());
    }

    /// Leaves a new probe in one store, which must be open, for other nodes to look for.
    pub async fn leave_probe(&self, store: &Mirror, node: NodeId) -> Result<LeftProbe> {
        let kept = store.confirmed.lock().as_ref().map_or(0, |left| left.probe.slot);
        let slot = store.number * PROBE_SLOTS + (kept + rand::random_range(1..PROBE_SLOTS)) % PROBE_SLOTS;
        let archive = store.opened().ok_or(Error::Untrusted)?;
        let probe = archive.leave_probe(node, slot).await?;
        // In this order, a copy that is mounted in between is never taken for the store of that identity.
        let stamp = match archive.store.is_directory() {
            true => archive.store.quick_stamp(&probe.name()).await?.ok_or(Error::Untrusted)?,
            false => String::new(),
        };
        let identity = archive.identity().await?;
        // A store that hangs must not keep this one from being confirmed.
        let others = self.stores.iter().filter(|other| other.number != store.number);
        for other in others.filter_map(Mirror::opened) {
            if let Ok(Ok(())) = timeout(NEXT_STORE_AFTER, other.check_probe(probe)).await {
                return Err(Error::Unsuitable("it is the same place as another of the stores".into()));
            }
        }
        Ok(LeftProbe { probe, identity, is_write_only: false, is_borrowed: false, stamp })
    }

    /// Makes a call in every store, and fails unless it succeeds in all.
    pub async fn on_all<'a, T, F>(&'a self, call: impl Fn(&'a Archive) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T>>,
    {
        self.check_all().await?;
        try_join_all(self.stores.iter().map(|store| store.call(&call))).await
    }

    /// Fails unless every store is there, and is the one that was confirmed.
    pub async fn check_all(&self) -> Result<()> {
        try_join_all(self.stores.iter().map(Mirror::check_unchanged)).await?;
        if self.are_all_confirmed() { Ok(()) } else { Err(Error::Untrusted) }
    }

    /// The first answer that `is_found`. Failing that, an error if any store gave one, since that store may have what
    /// the others lack.
    async fn on_first<'a, T, F>(
        &'a self,
        read: impl Fn(&'a Archive) -> F,
        is_found: fn(&T) -> bool,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (first, count, read) = (self.preferred.load(Relaxed), self.stores.len(), &read);
        let ask = |number: usize| async move { (number, self.stores[number].read(read).await) };
        let turns = (0..count).map(|turn| (first + turn) % count);
        let readable = Vec::from_iter(turns.filter(|&number| !self.stores[number].is_write_only()));
        let (mut unasked, mut asked) = (readable.into_iter(), FuturesUnordered::new());
        let mut worst: Option<Result<T>> = None;
        loop {
            asked.extend(unasked.next().map(ask));
            let next = match unasked.len() {
                0 => Ok(asked.next().await),
                _ => timeout(NEXT_STORE_AFTER, asked.next()).await,
            };
            match next {
                Ok(Some((number, Ok(answer)))) if is_found(&answer) => {
                    self.preferred.store(number, Relaxed);
                    return Ok(answer);
                }
                Ok(Some((_, outcome))) => {
                    outcome.as_ref().err().inspect(|error| self.note_suspect(error));
                    let gravity = |it: &Result<T>| it.as_ref().err().map(|error| !error.is_transient());
                    worst = worst.filter(|worst| gravity(worst) >= gravity(&outcome)).or(Some(outcome));
                }
                Ok(None) => return worst.unwrap_or(Err(Error::Untrusted)),
                Err(_) => {}
            }
        }
    }

    /// See [`Archive::lookup`].
    pub async fn lookup(&self, id: &PaymentId) -> Result<Lookup> {
        Ok(self.sealed_part(id).await?.map_or(Lookup::Unknown, |part| part.lookup(id)))
    }

    /// See [`Archive::sealed_part`].
    pub async fn sealed_part(&self, id: &PaymentId) -> Result<Option<SealedPart>> {
        self.on_first(|store| store.sealed_part(id), Option::is_some).await
    }

    /// See [`Archive::fetch`].
    pub async fn fetch(&self, id: &PaymentId, serial: u64) -> Result<Option<Accepted>> {
        self.on_first(|store| store.fetch(id, serial), Option::is_some).await
    }

    /// See [`Archive::segment_holding`].
    pub async fn segment_holding(
        &self,
        epoch: u32,
        shard: u32,
        position: u64,
        serial: u64,
    ) -> Result<Option<OpenSegment>> {
        self.on_first(|store| store.segment_holding(epoch, shard, position, serial), Option::is_some).await
    }

    /// See [`Archive::cursor_like`].
    pub async fn cursor_like(&self, other: &StreamCursor) -> Result<Option<StreamCursor>> {
        self.on_first(|store| store.cursor_like(other), Option::is_some).await
    }

    /// See [`Archive::read_records`].
    pub async fn read_records(
        &self,
        segment: &OpenSegment,
        position: u64,
        max_bytes: u64,
    ) -> Result<(Vec<Record>, u64)> {
        self.on_first(|store| store.read_records(segment, position, max_bytes), |_| true).await
    }

    /// See [`Archive::skip_until`]. A store that lacks segments only skips less.
    pub async fn skip_until(&self, from: &StreamCursor, time: u64) -> Result<Option<Vec<StreamCursor>>> {
        self.on_first(|store| store.skip_until(from, time), |_| true).await
    }

    /// See [`Archive::went_back`]. The epoch must have ended, since it is its restore that gives every store the word.
    pub async fn went_back(&self, epoch: u32) -> Result<bool> {
        let ask = async |store: &Archive| match store.went_back(epoch).await? {
            true => Ok(true),
            false => store.check_present().await.map(|()| false),
        };
        self.on_first(ask, |_| true).await
    }

    /// The order with this number, in whichever epoch it was made.
    pub async fn order(&self, number: u32) -> Result<Option<tollgate_payment::OrderRecord>> {
        let epoch_in = |store: &Archive| tollgate_archive_rules::Epoch::of_order(number, store.lineage());
        self.on_first(|store| store.order(epoch_in(store), number), Option::is_some).await
    }

    /// See [`Archive::idle_mark_in`].
    pub async fn idle_mark_in(&self, epoch: u32, shard: u32) -> Result<Option<IdleMark>> {
        self.on_first(|store| store.idle_mark_in(epoch, shard), Option::is_some).await
    }
}
