//! Carries out [the steps](tollgate_directory::Rotations) of a rotation of the issuer. Each member of the directory does so, so a
//! rotation that has begun finishes whoever crashes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use tokio::sync::watch;
use tollgate_archiver::Archiver;
use tollgate_directory::{DirectoryCommand, RotationStep, View};
use tollgate_lane::{Op, ShardReply, Tenure, Write};
use tollgate_operator::AdminLanes;
use tollgate_payment::{ArchivedCounts, Ledger, Rotation};
use tollgate_topology::{ClientId, NodeId, Route};
use tollgate_witness::WitnessClient;

use crate::lanes::Lanes;

const REPEAT_AFTER: Duration = Duration::from_secs(1);

pub struct Rotator {
    pub id: NodeId,
    pub ledger: Ledger,
    pub view: watch::Receiver<Arc<View>>,
    pub lanes: Lanes,
    pub archiver: Arc<Archiver>,
    pub witnesses: WitnessClient,
}

impl Rotator {
    pub async fn run(self) {
        let mut views = self.view.clone();
        let has_work = |view: &Arc<View>| {
            view.rotations.is_unfinished && view.directory.membership.on(self.id).is_some()
        };
        loop {
            let Ok(view) = views.wait_for(has_work).await.map(|view| view.clone()) else { return };
            if let Err(error) = self.step(&view, view.rotations.unfinished().expect("there is work")).await {
                tracing::warn!("the issuer's rotation is waiting: {error:#}");
            }
            _ = tokio::time::timeout(REPEAT_AFTER, views.wait_for(|it| it.rotations != view.rotations)).await;
        }
    }

    async fn step(&self, view: &View, rotation: &Rotation) -> Result<()> {
        let tenure @ Tenure { number, since, .. } = Tenure::of(&self.ledger, rotation);
        if since.is_some() {
            self.archiver
                .store_rotation(rotation.clone())
                .await?
                .context("it needs every store of the archive")?;
            // A witness has synced it once it answers. A silent one hears of it before any node's next mark.
            self.witnesses.note_archived(ArchivedCounts { rotations: number, ..view.archived() });
            join_all(view.witnesses.present().map(|it| self.witnesses.status(it.id))).await;
        }
        // A silent shard must not keep the others from stopping the old issuer.
        let watermarks =
            join_all(view.shards.routes().iter().map(|route| self.set_tenure(route, tenure))).await;
        let since_us = watermarks.into_iter().try_fold(0, |highest, it| it.map(|it| it.max(highest)))?;
        let step = since.map_or(RotationStep::Date { number, since_us }, |_| RotationStep::Finish { number });
        Ok(self.lanes.command(DirectoryCommand::Rotate(step)).await.map(drop)?)
    }

    /// Tells all the shards that now cover the route's range, and returns their highest watermark.
    async fn set_tenure(&self, route: &Route, tenure: Tenure) -> Result<u64> {
        let (mut at, mut highest) = (route.range.first, 0);
        loop {
            let write = Op::Write(Write::SetTenure { at, tenure: Box::new(tenure) });
            let Some(ShardReply::Watermark { up_to, watermark }) =
                self.lanes.ask_shard(ClientId(0), write).await
            else {
                bail!("shard {} does not answer", route.group);
            };
            highest = watermark.0.max(highest);
            if up_to >= route.range.last {
                return Ok(highest);
            }
            at = up_to + 1;
        }
    }
}
