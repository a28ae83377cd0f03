//! The nodes' [marks](tollgate_topology::Mark) in several stores.
//!
//! A mark may be too low, but is never wrong. So each store is written by itself, and goes on getting marks while another
//! is down. A reader takes all that it finds. If one store has lost a node's marks, another must answer for it, and they are
//! [missing](Marks::missing) only if every store has answered and none has them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{TryFutureExt, try_join, try_join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tollgate_archive_rules::names;
use tollgate_topology::{GroupId, Incarnation, Losses, Marks, NodeId, ReplicaId};

use super::{Mirror, Mirrors};
use crate::mark_files::{Writers, is_intact, register};
use crate::{Error, Result};

/// How long a read waits for a store to be opened, and for the other stores once one has answered.
const PATIENCE: Duration = Duration::from_millis(500);
/// Once one store has answered a read, no other is waited for longer than this, however slow it has been.
const LONGEST_READ: Duration = Duration::from_secs(10);
/// An exchange that can do without some stores waits this long for them all, and a little longer if the first only then
/// finishes. It must end before a leader takes the whole archive to be out, which is after half a second.
const PROMPT_WITHIN: Duration = Duration::from_millis(350);
const SPARE_STORES_WITHIN: Duration = Duration::from_millis(50);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// What the stores that have answered say together.
#[derive(Default)]
struct Reading {
    marks: Marks,
    intact: BTreeSet<NodeId>,
    /// The sums of the stores' numbers. Every store counts, so that a sum does not change when one comes to be believed.
    losses: Losses,
    has_believed_store: bool,
}

impl Reading {
    /// A store that has been replaced may be an old copy, so it says nothing about what is missing.
    fn add(&mut self, store: &Mirror, node: NodeId, read: &Marks) {
        self.marks.raise(read.iter());
        let sum = self.losses.entry(node).or_default();
        *sum = sum.wrapping_add(read.missing.get(&node).copied().unwrap_or(0));
        if !store.is_write_only() {
            self.has_believed_store = true;
            self.intact.extend(is_intact(read).then_some(node));
            self.marks.missing.extend(&read.missing);
            self.marks.missing.retain(|node, _| !self.intact.contains(node));
        }
        self.marks.missing.entry(node).and_modify(|number| *number = *sum);
    }

    /// Whether it can do without the other stores.
    fn is_enough(&self) -> bool {
        self.has_believed_store && self.marks.missing.is_empty()
    }
}

impl Mirror {
    fn is_believable(&self) -> bool {
        self.is_confirmed() && !self.is_write_only()
    }

    /// Adds to the marks of this start of a node, and deletes the node's files that are no longer needed. Call it regularly.
    ///
    /// It fails as [`Error::MarksMissing`] while this store has lost the marks of earlier starts, and no other has given them.
    pub async fn raise_marks(&self, own: (NodeId, Incarnation), marks: &Marks) -> Result<()> {
        self.marks.add(marks);
        let began = Instant::now();
        let write = self.call(|store| async move {
            self.marks.prepare(store, own.0, !self.is_write_only()).await?;
            self.marks.write_and_tidy(store, own).await
        });
        let written = self.check_unchanged().and_then(|()| write).await;
        self.is_hung.store(false, Relaxed);
        written?;
        self.is_late.fetch_and(began.elapsed() > PROMPT_WITHIN, Relaxed);
        Ok(())
    }

    async fn exchange_marks(
        &self,
        own: (NodeId, Incarnation),
        marks: &Marks,
        of: &[NodeId],
    ) -> Result<BTreeMap<NodeId, Marks>> {
        self.check_unchanged().await?;
        self.call(|store| async move {
            self.marks.recheck_known_loss(store, own.0).await?;
            if self.marks.has_to_write(marks) {
                self.marks.prepare(store, own.0, !self.is_write_only()).await?;
                self.marks.write(store, own, marks).await?;
            }
            let others = BTreeSet::from_iter(of.iter().copied().filter(|&node| node != own.0));
            let reads = try_join_all(others.iter().map(|&node| self.marks.read(store, node)));
            let (read_back, reads) = try_join(self.marks.read_back(store, own.0, marks), reads).await?;
            Ok(others.into_iter().zip(reads).chain([(own.0, read_back)]).collect())
        })
        .await
    }

    /// The store need not be confirmed. That takes other nodes, and a copy of a store only has lower marks.
    async fn read_marks(&self, node: NodeId) -> Result<Marks> {
        let give_up_at = Instant::now() + PATIENCE;
        while self.opened().is_none() && Instant::now() < give_up_at {
            sleep(LOOK_EVERY).await;
        }
        let began = Instant::now();
        let marks = self.marks.read_checked(self.opened().ok_or(Error::Untrusted)?, node).await?;
        *self.last_read_took.lock() = began.elapsed();
        Ok(marks)
    }
}

impl Mirrors {
    /// [Raises](Mirror::raise_marks) the marks in one store, and fails as [`Error::WentBack`] only if no store has the lost ones.
    ///
    /// Each store numbers its files by itself. So a copy of one store in the place of another may seem to have lost marks that
    /// this process never wrote, although its machine was never reverted.
    pub async fn raise_marks(&self, store: usize, own: (NodeId, Incarnation), marks: &Marks) -> Result<()> {
        let store = &self.stores[store];
        let raise = async || match store.raise_marks(own, marks).await {
            Err(Error::WentBack) => None,
            raised => Some(raised),
        };
        if let Some(raised) = raise().await {
            return raised;
        }
        let found = &self.find_lost_marks(own.0).await?;
        store.call(|archive| store.marks.copy_in(archive, own.0, found)).await?;
        // The copy may still be under way.
        raise().await.unwrap_or(Err(Error::Untrusted))
    }

    /// This node's marks, from a store that is believed and has lost none.
    async fn find_lost_marks(&self, own: NodeId) -> Result<Marks> {
        let believed = self.stores.iter().filter(|store| !store.is_write_only());
        let mut reads = FuturesUnordered::from_iter(
            believed.map(|store| store.read(|archive| store.marks.read_checked(archive, own))),
        );
        let mut failure = Error::WentBack;
        while let Some(read) = reads.next().await {
            match read {
                Ok(marks) if is_intact(&marks) => return Ok(marks),
                Ok(_) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// Durably adds `marks` to those of this start, and *then* reads the marks of every start of its node and of the nodes
    /// `of`. So of two callers that name each other, at least one sees the other's marks. It writes nothing if `marks` are
    /// there already, and callers share their writes.
    ///
    /// That holds only within one store, so it also says whether every store took part. Once one has, it waits for the others
    /// for at most `patience`. A store that has been replaced lacks the marks of nodes that are down, and is not enough by itself.
    pub async fn exchange_marks(
        &self,
        own: (NodeId, Incarnation),
        marks: &Marks,
        of: &[NodeId],
        patience: Duration,
    ) -> Result<(Marks, bool)> {
        self.exchange_marks_and_tell(own, marks, of, patience, || ()).await
    }

    /// The same, and it calls `tell` as soon as one store has finished. A store that has outlasted the `patience` is not waited
    /// for again until it has answered the regular write.
    pub async fn exchange_marks_and_tell(
        &self,
        own: (NodeId, Incarnation),
        marks: &Marks,
        of: &[NodeId],
        patience: Duration,
        tell: impl Fn(),
    ) -> Result<(Marks, bool)> {
        let has_other = self.stores.iter().any(|it| !it.is_hung.load(Relaxed) && it.is_believable());
        let is_spare = |store: &Mirror| has_other && store.is_hung.load(Relaxed);
        let deadline = || {
            tell();
            Instant::now() + patience
        };
        self.exchange(own, marks, of, is_spare, deadline, |store| store.is_hung.store(true, Relaxed)).await
    }

    /// Whether a call that needs every store would wait in vain.
    pub fn has_hung_store(&self) -> bool {
        self.stores.iter().any(|store| store.is_hung.load(Relaxed))
    }

    /// The same, for a caller that can do without some stores. It still uses every store that answers promptly. One that has
    /// been late is tried only if no other answers, so a store that hangs does not delay every exchange.
    pub async fn exchange_marks_promptly(
        &self,
        own: (NodeId, Incarnation),
        marks: &Marks,
        of: &[NodeId],
    ) -> Result<(Marks, bool)> {
        let has_prompt = self.stores.iter().any(|it| !it.is_late.load(Relaxed) && it.is_believable());
        let is_spare = |store: &Mirror| has_prompt && store.is_late.load(Relaxed);
        let prompt_until = Instant::now() + PROMPT_WITHIN;
        let deadline = || prompt_until.max(Instant::now() + SPARE_STORES_WITHIN);
        self.exchange(own, marks, of, is_spare, deadline, |_| ()).await
    }

    /// `deadline` is asked when the first store has finished. Nobody waits for a spare one.
    async fn exchange(
        &self,
        own: (NodeId, Incarnation),
        marks: &Marks,
        of: &[NodeId],
        is_spare: impl Fn(&Mirror) -> bool,
        deadline: impl Fn() -> Instant,
        give_up_on: impl Fn(&Mirror),
    ) -> Result<(Marks, bool)> {
        let mut awaited = Vec::from_iter(self.stores.iter().filter(|store| !is_spare(store)));
        let mut exchanges = FuturesUnordered::new();
        for store in &self.stores {
            store.marks.add(marks);
            let waits = !awaited.iter().any(|it| it.number == store.number);
            exchanges.push(async move {
                if waits {
                    sleep(PROMPT_WITHIN).await;
                }
                (store, store.exchange_marks(own, marks, of).await)
            });
        }
        let (mut all, mut finished, mut give_up_at, mut failure) =
            (Reading::default(), 0, None, Error::Untrusted);
        while let Some((store, read)) = match give_up_at {
            Some(_) if awaited.is_empty() => None,
            Some(at) => timeout_at(at, exchanges.next()).await.unwrap_or(None),
            None => exchanges.next().await,
        } {
            awaited.retain(|it| it.number != store.number);
            match read {
                Ok(read) => {
                    store.is_late.store(false, Relaxed);
                    store.is_hung.store(false, Relaxed);
                    read.iter().for_each(|(&node, marks)| all.add(store, node, marks));
                    finished += 1;
                    give_up_at = all.is_enough().then(|| give_up_at.unwrap_or_else(&deadline));
                }
                Err(error @ Error::WentBack) => return Err(error),
                // That store works, which matters more to the caller than that another is down.
                Err(_) if matches!(failure, Error::MarksMissing) => {}
                Err(error) => failure = error,
            }
        }
        for store in awaited {
            store.is_late.store(true, Relaxed);
            give_up_on(store);
        }
        let is_from_every_store = finished == self.stores.len();
        let is_final = all.is_enough() || (all.has_believed_store && is_from_every_store);
        is_final.then_some((all.marks, is_from_every_store)).ok_or(failure)
    }

    /// Makes the next exchange write a file in each store even if it has no new mark, unless another write succeeds first.
    pub fn demand_write_of_marks(&self) {
        self.stores.iter().for_each(|store| store.marks.demand_write());
    }

    /// Whatever marks of these nodes can be read promptly, for a caller whose exchange has failed. A store may be full, or
    /// not confirmed. So it is for a while when a machine is reverted with its memory, since its probe has been replaced.
    pub async fn readable_marks(&self, of: &[NodeId]) -> Marks {
        let mut reads = FuturesUnordered::new();
        for (store, archive) in self.stores.iter().filter_map(|store| Some((store, store.opened()?))) {
            reads.extend(of.iter().map(|&node| store.marks.read(archive, node)));
        }
        let (mut all, give_up_at) = (Marks::default(), Instant::now() + PATIENCE);
        while let Ok(Some(read)) = timeout_at(give_up_at, reads.next()).await {
            all.raise(read.unwrap_or_default().iter());
        }
        all
    }

    /// Lets this start write again although its node's earlier marks are missing. The caller answers for it that `marks` make
    /// up for those.
    pub fn replace_missing_marks(&self, marks: &Marks) {
        // All stores share them.
        self.stores[0].marks.add_earlier(marks);
    }

    /// Gives each store the marks that another has, and the whole register. No node that is down would do so itself. Nothing is
    /// copied out of a store that may be a fork's. Returns about how many requests that took.
    pub async fn restore_marks(&self) -> Result<usize> {
        let registers = self.on_all(Writers::read).await?;
        let stores = || self.stores.iter().zip(&registers);
        let believed = || stores().filter(|(store, _)| !store.is_write_only()).map(|(_, writers)| writers);
        let nodes = BTreeSet::from_iter(believed().flat_map(Writers::nodes));
        let requests = self.stores.len() * (3 + 4 * nodes.len());
        for node in nodes {
            let mut found = Reading::default();
            for store in self.stores.iter().filter(|store| !store.is_write_only()) {
                found.add(store, node, &store.read(|archive| store.marks.read_checked(archive, node)).await?);
            }
            // A folder may have been made for a first file that is not there yet.
            let has_written =
                found.intact.contains(&node) || believed().any(|it| it.registered.contains(&node));
            for (store, writers) in stores().filter(|_| has_written) {
                let marks = &found.marks;
                let restore = |archive| async move {
                    if marks.missing.is_empty() {
                        store.marks.copy_in(archive, node, marks).await?;
                    }
                    if writers.registered.contains(&node) { Ok(()) } else { register(archive, node).await }
                };
                store.call(restore).await?;
            }
        }
        if believed().any(|it| it.is_complete) {
            for (store, _) in stores().filter(|(_, writers)| !writers.is_complete) {
                let name = names::writers_complete(store.trusted()?.0.epoch().number);
                store.call(|archive| archive.store.create(&name, Bytes::new())).await?;
            }
        }
        Ok(requests)
    }

    /// For each of the groups, each node's [latest replica](Marks::latest_replica) of it. It needs every store.
    pub async fn find_holders(&self, groups: &[GroupId]) -> Result<BTreeMap<GroupId, Vec<ReplicaId>>> {
        let registers = self.on_all(Writers::read).await?;
        let nodes = BTreeSet::from_iter(registers.iter().flat_map(Writers::nodes));
        // If every store has lost its register too, nobody can say who is missing, and a node that does not exist stands for them.
        let nodes = nodes.into_iter().chain(registers.iter().all(|it| !it.is_complete).then_some(NodeId(0)));
        let marks = try_join_all(nodes.map(|node| async move {
            let mut found = Reading::default();
            for store in &self.stores {
                found.add(store, node, &store.call(|archive| store.marks.read(archive, node)).await?);
            }
            Ok::<_, Error>((node, found.marks))
        }));
        let marks = marks.await?;
        let holders = |group| marks.iter().filter_map(|(node, it)| it.latest_replica(*node, group)).collect();
        Ok(groups.iter().map(|&group| (group, holders(group))).collect())
    }

    /// A node's marks in the stores that answer. `None` if none does, or if only one that does not could have them.
    pub async fn read_marks(&self, node: NodeId) -> Option<Marks> {
        let mut found = None;
        self.give_marks(node, |marks| found = marks).await;
        found
    }

    /// The same, but it calls `give` as soon as it has waited enough. A rejoin may need every store, so it then lets the others
    /// finish. The next read waits for a store that has thus proved to be slow, while one that hangs delays none for long.
    pub async fn give_marks(&self, node: NodeId, give: impl FnOnce(Option<Marks>)) {
        let reads = self.stores.iter().map(|store| async move { (store, store.read_marks(node).await) });
        let mut reads = FuturesUnordered::from_iter(reads);
        let slowest = self.stores.iter().map(|store| *store.last_read_took.lock()).max().unwrap_or_default();
        let patience = (2 * slowest).clamp(PATIENCE, LONGEST_READ);
        let (mut all, mut finished, mut give_up_at) = (Reading::default(), 0, None);
        while let Some((store, read)) = match give_up_at {
            Some(at) => timeout_at(at, reads.next()).await.unwrap_or(None),
            None => reads.next().await,
        } {
            if let Ok(read) = read {
                all.add(store, node, &read);
                finished += 1;
                give_up_at = all.is_enough().then(|| give_up_at.unwrap_or(Instant::now() + patience));
            }
        }
        all.marks.lacks_a_store = finished < self.stores.len();
        give((all.is_enough() || (all.has_believed_store && !all.marks.lacks_a_store)).then_some(all.marks));
        _ = timeout(LONGEST_READ, reads.count()).await;
    }
}
