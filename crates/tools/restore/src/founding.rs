//! Beginning the epoch that a plan describes. All is read and checked before anything is written.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tollgate_archive::{
    Accepted, Appended, Archive, ArchiveLimits, Copier, Epoch, EpochCut, Error, Losses, Notebook, Opening,
    Predecessor, Record, RestoreClaims, Root, Store, StreamCursor,
};
use tollgate_directory::{Genesis, Restored};
use tollgate_export::StreamEnd;
use tollgate_payment::LedgerId;
use tollgate_topology::IdRange;
use tollgate_witness::ClusterId;

use crate::closure::Survivor;
use crate::counting::{count, root_of};
use crate::progress::step;
use crate::readings::Unfinished;
use crate::survivors::Survivors;
use crate::{Counted, OldCluster, OldEpoch, OldWitnesses, Plan, ranges};

const SHARDS_AT_ONCE: usize = 32;

impl Plan {
    pub fn is_drill(&self) -> bool {
        self.old_cluster == OldCluster::LeftRunning
    }

    fn drill_ledger(&self) -> Option<LedgerId> {
        let random = *self.digest().first_chunk().expect("a digest is longer");
        self.is_drill().then(|| LedgerId::new(UNIX_EPOCH + Duration::from_micros(self.time), random))
    }

    /// Turns the genesis of a new ledger into that of the restored cluster.
    pub fn shape(&self, old: &OldEpoch, genesis: &mut Genesis) {
        if self.carried > 0 {
            genesis.set_ranges(&ranges::divide(
                self.streams.iter().map(|it| it.held.range).collect(),
                genesis.shards.len(),
            ));
        }
        genesis.restored = Some(Restored {
            losses: self.losses(old),
            drill: self.drill_ledger(),
            rotations: self.rotations.clone(),
            orders: self.orders.clone(),
            doubts: self.doubts.clone(),
        });
        genesis.revoked.extend(old.revoked());
        (genesis.epoch, genesis.seal_period_s) = (self.epoch + 1, old.period_seconds());
    }

    fn losses(&self, old: &OldEpoch) -> Losses {
        let mut losses = old.source.epoch().opening.as_ref().map(|it| it.losses.clone()).unwrap_or_default();
        losses.holes.extend(&self.holes);
        losses
    }
}

pub struct Founding<'a> {
    old: &'a OldEpoch,
    plan: &'a Plan,
    epoch: Epoch,
    /// The first records of each root.
    carried: Vec<Vec<Record>>,
    old_ends: Vec<StreamEnd>,
    /// The sources have gained payments since the plan was made.
    is_plan_stale: bool,
    unfinished: Vec<Unfinished>,
    /// Set it if a cluster that the plan only states to be stopped has shown life since.
    pub has_old_node_run: bool,
    pub old_witnesses: Option<OldWitnesses>,
}

impl<'a> Founding<'a> {
    /// Works out the first state of each shard of `genesis`, which the plan must have [shaped](Plan::shape). It reads every coin, unless
    /// those that were `counted` for the plan will do.
    pub async fn prepare(
        (old, plan): (&'a OldEpoch, &'a Plan),
        genesis: &Genesis,
        counted: Option<&Counted>,
        scratch: &Path,
    ) -> Result<Self> {
        ensure!(old.ledger() == plan.ledger.id, "the plan is for another ledger than the archive's");
        ensure!(
            plan.is_drill() || !old.is_drill().await?,
            "that archive is a drill's copy, and not the ledger"
        );
        ensure!(!plan.is_covered, "that plan has a cover, and a restore makes no money; plan again");

        let Survivors { wanted: kept, archived: old_ends, ends, open, .. } = plan.read_carried(old).await?;
        let unfinished = old.unfinished(&plan.lacking(open), plan.old_cluster).await?;
        let has_changed = plan.streams.iter().map(|it| &it.held).ne(ends.iter().map(|it| &it.held))
            || plan.went_back != old.went_back
            || plan.orders.orders < old.source.last_order().await?
            || plan.rotations != old.source.rotations(plan.ledger.issuer).await?;
        let is_plan_stale = has_changed && !plan.is_drill();
        let root = |range: IdRange| {
            let serials =
                plan.streams.iter().filter(|it| it.held.range.overlaps(&range)).map(|it| it.held.serial);
            Root { range, serial: serials.max().unwrap_or(0) }
        };
        let roots = Vec::from_iter(genesis.shards.iter().map(|shard| root(shard.range)));
        let (shards, _) = count((old, plan), &roots, &kept, counted, scratch).await?;
        let mut carried = vec![Vec::new(); roots.len()];
        for Survivor { timestamp, payment, .. } in kept {
            let (id, signed) = (payment.id(), payment.submission().clone());
            let root = root_of(&roots, &id);
            let serial = roots[root].serial + carried[root].len() as u64 + 1;
            carried[root].push(Record::Payment(Accepted { id, serial, timestamp, signed }));
        }
        let opening = Opening {
            plan: plan.hash(),
            time: plan.time,
            begun_at: Some(UNIX_EPOCH.elapsed()?.as_micros() as u64),
            ids_after: plan.ids_after,
            has_checked_ids: plan.has_checked_ids,
            losses: plan.losses(old),
            cover: Vec::new(),
            cover_signature: None,
            rotations: plan.rotations.clone(),
            orders: plan.orders.clone(),
            doubts: plan.doubts.clone(),
            drill: plan.drill_ledger(),
            shards,
            old_ends: plan.archived_ends.clone(),
        };
        let predecessor =
            Predecessor { epoch: plan.epoch, cut: EpochCut::Time(plan.cut), ids_from: plan.ids_from };
        let epoch =
            Epoch { number: genesis.epoch, predecessor: Some(predecessor), roots, opening: Some(opening) };
        Ok(Self {
            old,
            plan,
            epoch,
            carried,
            old_ends,
            is_plan_stale,
            unfinished,
            has_old_node_run: false,
            old_witnesses: None,
        })
    }

    /// Completes the new cluster's `stores`, and begins the epoch in them. It may be repeated under the same `claim`, which must
    /// be used for only one cluster.
    pub async fn write(mut self, stores: &[(String, Store)], claim: &str) -> Result<()> {
        self.keep_first_runs_time(stores).await;
        for (name, store) in stores {
            self.check_store(store).await.with_context(|| format!("cannot use {name}"))?;
        }
        let new = stores.iter().map(|(name, store)| (name, store));
        // The old stores get the epoch too, so that no other restore can begin from them, and the old witnesses retire.
        let old = self.old.names.iter().zip(&self.old.stores).filter(|_| !self.plan.is_drill());
        let (names, all): (Vec<_>, Vec<_>) = BTreeMap::from_iter(old.chain(new)).into_iter().unzip();
        let claims = Vec::from_iter(all.iter().map(|store| RestoreClaims::of(store, self.epoch.number)));
        let own = &format!("{}-{claim}", self.plan.hash());
        if (self.is_plan_stale || self.has_old_node_run || !self.unfinished.is_empty())
            && !self.has_begun(&all).await?
        {
            // An earlier run's claim would bar the next plan.
            try_join_all(claims.iter().map(|it| it.withdraw(own))).await?;
            let disks = String::from_iter(self.unfinished.iter().map(|it| format!("\n  {it}")));
            ensure!(
                disks.is_empty(),
                "salvage is not finished, so acks could be lost. Finish it, and plan again:{disks}"
            );
            ensure!(
                self.is_plan_stale,
                "an old node has run since the plan was made. Stop it for good, and plan again"
            );
            bail!(
                "the archive has gained payments since the plan was made, and they would be lost. Make sure that no \
                 old node runs, and plan again"
            );
        }
        self.claim(&claims, own).await?;
        let progress = step("Giving each store the files that it lacks", "files");
        let mut copier = Copier::of(&self.old.archives);
        for (name, store) in names.into_iter().zip(&all) {
            if self.plan.is_drill() {
                Archive::declare_drill(store).await?;
            }
            let copy =
                copier.fill(store, self.old.names.iter().position(|it| it == name), || progress.inc(1));
            copy.await.context("the archive is not copied whole; run the same command again")?;
        }
        self.old.publish_outline(stores.iter().map(|(_, store)| store.clone()).collect()).await?;
        drop(progress);
        if let Some(witnesses) = &self.old_witnesses {
            witnesses.claim(ClusterId { ledger: self.old.ledger(), epoch: self.plan.epoch }, claim).await?;
        }
        let progress = step(&format!("Beginning epoch {}", self.epoch.number), "stores");
        for store in all {
            self.begin_in(store).await?;
            progress.inc(1);
        }
        if self.plan.is_drill() { Ok(()) } else { self.tell_old_stores_of(stores).await }
    }

    /// A repeat must write the very epoch that some store has already.
    async fn keep_first_runs_time(&mut self, new: &[(String, Store)]) {
        let old = self.old.stores.iter().filter(|_| !self.plan.is_drill());
        for store in new.iter().map(|(_, store)| store).chain(old) {
            if let Ok(archive) = self.open(store, self.epoch.number).await
                && let Some((begun, own)) = archive.epoch().opening.as_ref().zip(self.epoch.opening.as_mut())
            {
                own.begun_at = begun.begun_at;
            }
        }
    }

    /// No node will use the stores that are left behind. Without this, they would look as if no cluster had run in the new epoch.
    async fn tell_old_stores_of(&self, new: &[(String, Store)]) -> Result<()> {
        let archives = try_join_all(new.iter().map(|(_, store)| self.open(store, self.epoch.number))).await?;
        let books =
            archives.iter().zip(new).map(|(it, (name, _))| Notebook::open(it, name.clone(), rand::random()));
        let books = try_join_all(books).await?;
        for (name, store) in self.old.names.iter().zip(&self.old.stores) {
            if new.iter().all(|(kept, _)| kept != name) {
                let left = self.open(store, self.epoch.number).await?;
                Notebook::open(&left, name.clone(), 0)
                    .await?
                    .write(&Notebook::list_of(&books).await?)
                    .await?;
                left.declare_left_behind().await?;
            }
        }
        // One of them may be an old store under another name.
        try_join_all(new.iter().map(|(_, store)| Archive::declare_original(store))).await?;
        Ok(())
    }

    async fn check_store(&self, store: &Store) -> Result<()> {
        let is_drill = Archive::is_drill(store).await?;
        ensure!(self.plan.is_drill() || !is_drill, "it holds a drill");
        let is_empty = matches!(self.open(store, 0).await, Err(Error::Missing { .. }));
        ensure!(
            !self.plan.is_drill() || is_drill || is_empty,
            "it holds an archive, and a drill needs empty stores"
        );
        match self.open(store, self.epoch.number).await {
            Ok(archive) if *archive.epoch() != self.epoch => bail!(
                "a restore has begun epoch {} with another plan or other shards; only the same command can finish it",
                self.epoch.number
            ),
            Ok(archive) => {
                for root in &self.epoch.roots {
                    let mark = archive.idle_mark(root.range.first).await?;
                    let has_run = mark.is_some_and(|it| it.watermark > self.plan.time);
                    ensure!(!has_run, "another restore's cluster has run in epoch {}", self.epoch.number);
                }
                Ok(())
            }
            Err(Error::Missing { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// From then on there is no way back, and no other plan can be used.
    async fn has_begun(&self, stores: &[&Store]) -> Result<bool> {
        for store in stores {
            match self.open(store, self.epoch.number).await {
                Ok(_) => return Ok(true),
                Err(Error::Missing { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(false)
    }

    /// Of two restores that race, at least one sees the other's claim after it has made its own.
    async fn claim(&self, claims: &[RestoreClaims<'_>], own: &str) -> Result<()> {
        let find_rival = async || {
            let rivals = try_join_all(claims.iter().map(|it| it.rival(own))).await;
            rivals.map(|rivals| rivals.into_iter().flatten().next())
        };
        let mut rival = find_rival().await?;
        if rival.is_none() {
            for claim in claims {
                claim.make(own, self.plan.to_json().into()).await?;
            }
            rival = find_rival().await?;
            for claim in claims.iter().filter(|_| rival.is_some()) {
                claim.withdraw(own).await?;
            }
        }
        let Some(rival) = rival else { return Ok(()) };
        bail!(
            "another restore has claimed epoch {}, with the archive's file {rival}. If it was cut short, run it again with \
             its own --out",
            self.epoch.number
        )
    }

    async fn begin_in(&self, store: &Store) -> Result<()> {
        let old = self.open(store, self.plan.epoch).await?;
        let closings = stream::iter(&self.old_ends).map(|end| old.close_stream(end.cursor, self.plan.cut));
        closings.buffer_unordered(SHARDS_AT_ONCE).try_collect::<()>().await?;
        old.begin_epoch(&self.epoch).await?;
        let archive = self.open(store, self.epoch.number).await?;
        let carry = async |(root, records): (&Root, &Vec<Record>)| {
            let mut from = StreamCursor::origin(archive.ledger(), self.epoch.number, root.range, root.serial);
            while let Appended::TrimTo(end) =
                archive.append(from, records[from.position as usize..].to_vec(), self.plan.time).await?
            {
                from = end;
            }
            Ok(())
        };
        let roots = stream::iter(self.epoch.roots.iter().zip(&self.carried));
        roots.map(carry).buffer_unordered(SHARDS_AT_ONCE).try_collect().await
    }

    async fn open(&self, store: &Store, epoch: u32) -> Result<Archive, Error> {
        Archive::open(store.clone(), self.plan.ledger.id, epoch, ArchiveLimits::default()).await
    }
}
