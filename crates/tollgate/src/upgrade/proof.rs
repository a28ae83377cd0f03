//! Ending the old cluster: waiting until it is quiet, fencing it, and proving that the archive has all that it ever accepted.
//!
//! The proof is made only after the fence, so it holds whether or not every client has really stopped.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tollgate_archive::UpgradeNote;
use tollgate_directory::{Credential, NodeRecord, Settings};
use tollgate_export::{Exporter, Limits, Source, Worker};
use tollgate_node::upgraded::LogEnds;
use tollgate_restore::Contents;

use super::Upgrade;
use super::old_cluster::Look;

pub const LOOK_EVERY: Duration = Duration::from_millis(250);
const QUIET_FOR: Duration = Duration::from_secs(3);
/// An idle shard logs its time every 5 s, and only then reads the marks.
const HALTED_WITHIN: Duration = Duration::from_secs(40);

pub const GO_BACK: &str = "the old cluster is fenced, but nothing proves that the archive is complete. Nothing is lost. Run this \
     again, or go back: stop every node, run `tollgate upgrade --cancel`, and start them with the release 657d967a";

/// What the new cluster takes over, besides the archive.
#[derive(Serialize, Deserialize)]
pub struct Inheritance {
    pub replication: u8,
    pub settings: Settings,
    pub nodes: Vec<NodeRecord>,
    pub credentials: Vec<Credential>,
}

#[derive(Serialize, Deserialize)]
pub struct Proof {
    pub contents: Contents,
    /// Later than any time or watermark that a client has been told.
    pub time_us: u64,
    /// The nodes that were running.
    pub running: Vec<NodeRecord>,
    /// A proof that 1.0.0 made has none.
    pub ends: Option<LogEnds>,
    pub inheritance: Inheritance,
}

impl Upgrade {
    /// It writes an export and the witnesses' folders, and changes nothing in the old cluster.
    pub(super) async fn await_quiet(&self) -> Result<Inheritance> {
        let started = Instant::now();
        let inheritance =
            until(self.patience, async || self.inheritance(&self.old.look(self.ledger).await?).await).await?;
        // Whatever is wrong with them shows now, and they can go to their machines while clients still pay.
        self.witnesses.write(&self.witnesses.lay_out(self.ledger, &inheritance, &inheritance.nodes)?)?;

        eprintln!("Checking the archive, and exporting its coins...");
        let source = Source::open(self.files.iter().map(|it| it.store.clone()).collect(), Some(0)).await?;
        Exporter::new(source, Worker::ALONE, Limits::default()).export_now().await?;

        eprintln!(
            "Stop the clients now, even those that only ask statuses. The last upload comes within `archive_interval_s`."
        );
        let mut last_write = (None, started);
        let is_quiet = async || {
            let look = self.old.look(self.ledger).await?;
            if last_write.0.replace(look.writes()) != Some(look.writes()) {
                last_write.1 = Instant::now();
            }
            look.check_archived()?;
            ensure!(
                last_write.1.elapsed() > QUIET_FOR,
                "the cluster must be idle for {QUIET_FOR:?}; stop the clients, even those that only ask statuses"
            );
            let problems = look.audit().await?.problems;
            ensure!(problems.is_empty(), "the old cluster's audit fails: {}", problems.join("; "));
            self.inheritance(&look).await
        };
        until(self.patience, is_quiet).await
    }

    pub(super) async fn fence_and_prove(&self) -> Result<Proof> {
        self.create(UpgradeNote::Begun, &[]).await?;
        eprintln!("Fencing the old cluster, which then accepts no payment...");
        let (mut fenced, mut earlier) = (None, None);
        let mut is_halted = async || {
            let look = self.old.look(self.ledger).await?;
            let parts = (BTreeSet::from_iter(look.status.nodes.iter().map(|it| it.id)), look.shards());
            if fenced.as_ref() != Some(&parts) {
                for (files, &node) in
                    self.files.iter().flat_map(|it| parts.0.iter().map(move |node| (it, node)))
                {
                    files.fence(node, &parts.1).await?;
                }
                (fenced, earlier) = (Some(parts), None);
            }
            // Nodes are not all asked at one moment, so it takes two looks that agree.
            let (before, now) = (earlier.take(), (look.writes(), look.next_second()));
            look.check_halted()?;
            earlier = Some(now);
            ensure!(before == earlier, "some shards have yet to meet the fence");
            Ok(look)
        };
        let prove = async {
            until(HALTED_WITHIN, &mut is_halted).await?;
            // The next look shows that the archive has all that these entries hold.
            let indexes = until(HALTED_WITHIN, async || self.marked_indexes().await).await?;
            // Nothing is uploaded any more, but a follower may have yet to hear of the last upload.
            let is_archived = async || is_halted().await.and_then(|it| it.check_archived().map(|()| it));
            let look = until(QUIET_FOR, is_archived).await?;
            let (audit, inheritance) = (look.audit().await?, self.inheritance(&look).await?);
            let contents = self.old_epoch().await?.contents(self.ledger.issuer, &self.scratch).await?;
            ensure!(
                (contents.coins, contents.unspent.to_string()) == (audit.coins, audit.unspent)
                    && contents.streams.iter().map(|it| it.0).eq(look
                        .status
                        .shards
                        .iter()
                        .map(|it| it.range)),
                "the archive has other coins or shards than the cluster"
            );
            let running = inheritance.nodes.iter().filter(|it| look.is_up(it.id)).cloned().collect();
            let voters = look.status.shards.iter().map(|it| it.voters.clone()).collect();
            let ends = Some(LogEnds { id: rand::random(), indexes, voters });
            Ok(Proof { contents, time_us: look.next_second() * 1_000_000, running, ends, inheritance })
        };
        prove.await.context(GO_BACK)
    }

    async fn inheritance(&self, look: &Look) -> Result<Inheritance> {
        let mut view = self.old.view()?;
        look.check_view(&view, &self.revocations().await?).await?;
        view.credentials.retain(|it| !view.revoked.contains(&it.token_sha256));
        let (replication, settings) = (look.status.replication, look.status.settings.clone());
        Ok(Inheritance { replication, settings, nodes: view.nodes, credentials: view.credentials })
    }
}

/// Repeats `check` until it passes, and says once of each reason why it does not.
async fn until<T>(patience: Duration, mut check: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let (started, mut said) = (Instant::now(), BTreeSet::new());
    loop {
        match check().await {
            Err(why) if started.elapsed() < patience => {
                if said.insert(format!("{why:#}")) {
                    eprintln!("Waiting: {why:#}.");
                }
            }
            outcome => return outcome,
        }
        sleep(LOOK_EVERY).await;
    }
}
