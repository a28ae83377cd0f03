//! Carries out [the steps](tollgate_directory::Freezes) of the orders that freeze and thaw owners.
//!
//! The directory's leader does so. Its other members step in if an order stalls, so one that has begun finishes whoever crashes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;
use tollgate_archiver::Archiver;
use tollgate_directory::{DirectoryCommand, Freezes, OrderStep, View};
use tollgate_lane::{FreezeProgress, FreezeStep, Op, Read, ShardReply, Write};
use tollgate_operator::AdminLanes;
use tollgate_payment::{ArchivedCounts, MAX_ORDER_OWNERS, OrderRecord, OrderSpan};
use tollgate_topology::{ClientId, IdRange, NodeId};
use tollgate_witness::WitnessClient;

use crate::lanes::Lanes;

const REPEAT_AFTER: Duration = Duration::from_secs(1);
const STEP_IN_AFTER: Duration = Duration::from_secs(3);
/// For all shards together, so that large orders do not crowd payments out of this node's links.
const OWNERS_ON_THEIR_WAY: usize = 4 * MAX_ORDER_OWNERS;

pub struct Freezer {
    pub id: NodeId,
    pub view: watch::Receiver<Arc<View>>,
    pub lanes: Lanes,
    pub archiver: Arc<Archiver>,
    pub witnesses: WitnessClient,
}

/// What a shard has said.
struct Report {
    up_to: u32,
    watermark_us: u64,
    progress: FreezeProgress,
}

impl Freezer {
    /// The two halves run side by side, so that a store which hangs keeps no owner from being stopped.
    pub async fn run(self) {
        tokio::join!(
            self.keep(|it| it.dated_and_undated().1, |view| self.begin(view)),
            self.keep(|it| it.dated_and_undated().0, |view| self.finish(view)),
        );
    }

    /// Takes the `step` for as long as any orders are `due` for it.
    async fn keep<F: Future<Output = Result<()>>>(
        &self,
        due: fn(&Freezes) -> &[OrderRecord],
        step: impl Fn(Arc<View>) -> F,
    ) {
        let mut views = self.view.clone();
        let oldest = |view: &Arc<View>| due(&view.freezes).first().map(|it| it.number);
        let has_work =
            |view: &Arc<View>| oldest(view).is_some() && view.directory.membership.on(self.id).is_some();
        let leads = |view: &Arc<View>| view.directory.leader == Some(self.id);
        loop {
            let Ok(waiting) = views.wait_for(has_work).await.map(|view| oldest(&view)) else { return };
            _ = timeout(STEP_IN_AFTER, views.wait_for(|it| leads(it) || oldest(it) != waiting)).await;
            let view = views.borrow().clone();
            if oldest(&view) == waiting {
                if let Err(error) = step(view).await {
                    tracing::warn!("an order to freeze or thaw is waiting: {error:#}");
                }
                _ = timeout(REPEAT_AFTER, views.wait_for(|it| oldest(it) != waiting)).await;
            }
        }
    }

    async fn begin(&self, view: Arc<View>) -> Result<()> {
        let (orders, room) = (view.freezes.dated_and_undated().1, &Semaphore::new(OWNERS_ON_THEIR_WAY));
        let number = orders.last().expect("some are due").number;
        let begin_at = |at| async move {
            // A shard that is silent takes no room, and none is sent an order that it has.
            let mut report = self.ask(at, Op::Read(Read::Freezes(at))).await?;
            for record in orders {
                if record.number > report.progress.begun {
                    let _room = room.acquire_many(record.order().owners.len() as u32).await?;
                    report = self.tell(at, FreezeStep::Begin(record.number, record.order().clone())).await?;
                }
            }
            ensure!(report.progress.begun >= number, "the shard of prefix {at:08x} lacks an earlier order");
            Ok(report)
        };
        let watermarks =
            Vec::from_iter(on_every_shard(&view, begin_at).await?.iter().map(|it| it.watermark_us));
        let (&from_us, &until_us) =
            watermarks.iter().min().zip(watermarks.iter().max()).expect("there is a shard");
        self.log(OrderStep::Date { number, span: OrderSpan { from_us, until_us } }).await
    }

    async fn finish(&self, view: Arc<View>) -> Result<()> {
        let orders = view.freezes.dated_and_undated().0;
        let number = orders.last().expect("some are due").number;
        for record in orders {
            self.archiver
                .store_order(record.clone())
                .await?
                .context("it needs every store of the archive")?;
        }
        // A witness has synced it once it answers. A silent one hears of it before any node's next mark.
        self.witnesses.note_archived(ArchivedCounts { orders: number, ..view.archived() });
        join_all(view.witnesses.present().map(|it| self.witnesses.status(it.id))).await;
        let reports = on_every_shard(&view, |at| self.tell(at, FreezeStep::Finish(number))).await?;
        let FreezeProgress { frozen, .. } = reports[0].progress;
        // Another node may have finished more orders meanwhile, and then this one's next view has those too.
        ensure!(
            reports.iter().all(|it| (it.progress.finished, it.progress.frozen) == (number, frozen)),
            "the shards are not all at order {number}"
        );
        self.log(OrderStep::Finish { number, frozen }).await
    }

    async fn log(&self, step: OrderStep) -> Result<()> {
        Ok(self.lanes.command(DirectoryCommand::Freeze(step)).await.map(drop)?)
    }

    async fn tell(&self, at: u32, step: FreezeStep) -> Result<Report> {
        self.ask(at, Op::Write(Write::Freeze { at, step: Box::new(step) })).await
    }

    async fn ask(&self, at: u32, op: Op) -> Result<Report> {
        match self.lanes.ask_shard(ClientId(0), op).await {
            Some(ShardReply::Freezes { up_to, watermark, progress }) => {
                Ok(Report { up_to, watermark_us: watermark.0, progress })
            }
            _ => bail!("the shard of prefix {at:08x} does not answer"),
        }
    }
}

/// Visits each shard by its first prefix, also those that the view does not have yet. One that fails does not stop the others.
async fn on_every_shard<F: Future<Output = Result<Report>>>(
    view: &View,
    visit: impl Fn(u32) -> F,
) -> Result<Vec<Report>> {
    let visit = &visit;
    let cover = |range: IdRange| async move {
        let mut reports = vec![visit(range.first).await?];
        while let Some(up_to) = reports.last().map(|it| it.up_to).filter(|it| *it < range.last) {
            reports.push(visit(up_to + 1).await?);
        }
        Ok(reports)
    };
    let each = join_all(view.shards.routes().iter().map(|route| cover(route.range))).await;
    Ok(each.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}
