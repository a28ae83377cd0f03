//! A founding node's first start in a restored cluster: it builds its shards' first checkpoints from the archive.

use std::path::Path;
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use tokio::runtime::Handle;
use tollgate_archive::{AcceptedId, Opening, OpeningShard, Store, StreamCursor, compute};
use tollgate_directory::Genesis;
use tollgate_export::{IdWindow, Limits, Slice, Source, Unspent};
use tollgate_ledger::{FrozenOwners, LedgerTuning, OpeningState, OpeningTotals, Shard, Tenure};
use tollgate_multiraft::FoundingGroup;
use tollgate_multiraft::disk::{Author, Disk, DiskJob, HistoryRecord};
use tollgate_payment::Expiry;
use tollgate_storage::{LaneDisk, Storage};
use tollgate_topology::{NodeId, Timestamp};

/// Stores each founding shard of `node` that `storage` has never had. Call it before any lane starts. It opens the `stores`
/// only if there is such a shard, and may be repeated after an error or a crash. It empties the folder `scratch`.
pub async fn load(
    (genesis, node): (&Genesis, NodeId),
    storage: &Storage,
    stores: impl FnOnce() -> Result<Vec<Store>>,
    scratch: &Path,
    limits: Limits,
) -> Result<()> {
    let stored = storage.lane(0, 1, drop).stored()?;
    let routes = genesis.shards.iter().enumerate().filter(|(_, route)| {
        route.membership.on(node).is_some() && stored.iter().all(|it| it.group != route.group)
    });
    let lacking = Vec::from_iter(routes.map(|(number, _)| number));
    if scratch.exists() {
        std::fs::remove_dir_all(scratch)?;
    }
    if lacking.is_empty() {
        return Ok(());
    }
    tracing::info!(
        shards = lacking.len(),
        epoch = genesis.epoch,
        "loading the restored ledger from the archive"
    );
    std::fs::create_dir(scratch)?;
    let source = Source::open(stores()?, Some(genesis.epoch)).await?.as_reader(node.0 as usize);
    let opening = source.epoch().opening.clone().context("no restore has begun the archive's epoch")?;
    let has_our_shards =
        source.epoch().roots.iter().map(|it| it.range).eq(genesis.shards.iter().map(|it| it.range));
    let has_our_past = genesis.restored.as_ref().is_some_and(|it| {
        (&it.losses, &it.rotations, &it.orders) == (&opening.losses, &opening.rotations, &opening.orders)
    });
    ensure!(
        source.ledger() == genesis.ledger.id && has_our_shards && has_our_past,
        "the archive is not the one that this cluster was restored in"
    );
    let orders = source.orders(opening.orders.orders).await?;
    orders.check_whole()?;
    ensure!(orders.tally() == opening.orders, "the archive's orders are not those of the plan");
    let slice = Slice {
        ranges: lacking.iter().map(|&number| genesis.shards[number].range).collect(),
        window: Some(IdWindow { after: opening.ids_after, expiring_from: source.epoch().ids_from() }),
    };
    let unspent = Unspent::of_slice(&source, opening.time, slice, scratch, limits).await?;
    let loader = Arc::new(Loader {
        frozen: FrozenOwners::from(&orders.frozen()),
        genesis: genesis.clone(),
        node,
        storage: storage.clone(),
        source,
        opening,
        unspent,
    });
    let store = |number| {
        let (loader, runtime) = (loader.clone(), Handle::current());
        compute(move || loader.store_shard(number, &runtime))
    };
    // All must have ended before an error is returned, since the caller may try again.
    let outcomes: Vec<_> = stream::iter(lacking).map(store).buffer_unordered(limits.tasks).collect().await;
    outcomes.into_iter().collect()
}

struct Loader {
    genesis: Genesis,
    node: NodeId,
    storage: Storage,
    source: Source,
    opening: Opening,
    unspent: Unspent,
    frozen: FrozenOwners,
}

impl Loader {
    fn store_shard(&self, number: usize, runtime: &Handle) -> Result<()> {
        let (sender, done) = mpsc::channel();
        let disk = self.storage.lane(0, 1, move |it| _ = sender.send(it));
        let machine = runtime.block_on(self.build_shard(number, disk.clone()))?;
        let route = self.genesis.shards[number].clone();
        let (group, coins) = (route.group, machine.state().coin_count());
        FoundingGroup { route, machine }.store(
            self.node,
            self.genesis.founding_rosters[&group].clone(),
            |job| {
                let has_outcome = !matches!(job, DiskJob::BeginCheckpoint(..));
                disk.submit(job);
                if has_outcome {
                    done.recv().expect("a disk that fails ends the process");
                }
            },
        );
        tracing::info!(%group, coins, "loaded a shard, whose count and sum match the plan");
        Ok(())
    }

    async fn build_shard(&self, number: usize, history: LaneDisk) -> Result<Shard<LaneDisk>> {
        let Self { source, opening, .. } = self;
        let (epoch, expected) = (source.epoch(), opening.shards[number]);
        let (range, horizon) = (epoch.roots[number].range, Expiry(epoch.ids_from()));
        let mut archived =
            StreamCursor::origin(source.ledger(), epoch.number, range, epoch.roots[number].serial);
        while archived.position < expected.carried {
            archived = source
                .segment_at(&archived)
                .await?
                .context("the archive lacks a carried payment")?
                .header
                .end;
        }
        // Only the sums over all shards mean anything, so the first shard takes them.
        let supply = if number == 0 { self.unspent.totals().supply() } else { Default::default() };
        let tenures = opening.rotations.iter().map(|it| Tenure::of(&self.genesis.ledger, it)).collect();
        let totals = OpeningTotals { archived, time: Timestamp(opening.time), horizon, supply, tenures };
        let mut state = OpeningState::new(totals, self.genesis.tag_key, history, Author(rand::random()));
        state.set_frozen(opening.orders.orders, self.frozen.clone());

        let mut coins = self.unspent.range(range);
        while let Some(batch) = coins.next().await? {
            state.add_coins(&batch);
        }
        let mut ids = 0;
        let remember = |AcceptedId { id, serial, outputs }| {
            state.add_accepted(id, HistoryRecord { serial, outputs });
            ids += 1;
        };
        self.unspent.visit_ids(range, remember).await?;

        let shard = Shard::of(state.finish(), LedgerTuning::default());
        let audit = shard.state().audit();
        let found =
            OpeningShard { carried: archived.position, ids, coins: audit.coins, amount: audit.unspent };
        ensure!(found == expected, "shard {:08x} has {found:?}, but the plan has {expected:?}", range.first);
        Ok(shard)
    }
}
