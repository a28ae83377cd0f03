//! What an operator can see and do, through whichever node answers.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tollgate_admin::{Admin, Audit, ClusterStatus, Error, NodeStats, Settings};
use tollgate_client::Endpoint;
use tollgate_topology::{IdRange, NodeId};

const QUICK_TIMEOUT: Duration = Duration::from_secs(1);
const ONE_TRY: Duration = Duration::from_secs(10);
const RETRY_FOR: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Operator {
    /// One client for each node, indexed by the node's number.
    pub nodes: Vec<Admin>,
}

impl Operator {
    pub fn new(endpoints: &[Endpoint]) -> Result<Self> {
        Ok(Self { nodes: endpoints.iter().cloned().map(Admin::new).collect::<Result<_, _>>()? })
    }

    /// `None` unless the node answers promptly.
    pub async fn stats(&self, node: usize) -> Option<NodeStats> {
        timeout(QUICK_TIMEOUT, self.nodes[node].stats()).await.ok()?.ok()
    }

    /// The statistics of the nodes that answer promptly.
    pub async fn all_stats(&self) -> Vec<NodeStats> {
        join_all((0..self.nodes.len()).map(|node| self.stats(node))).await.into_iter().flatten().collect()
    }

    pub async fn is_ready(&self, node: usize) -> bool {
        timeout(QUICK_TIMEOUT, self.nodes[node].is_ready()).await.unwrap_or(false)
    }

    pub async fn status(&self) -> Result<ClusterStatus> {
        self.ask_until_final(Admin::status).await.context("asking for the status")
    }

    pub async fn audit(&self) -> Result<Audit> {
        self.ask_until_final(Admin::audit).await.context("auditing")
    }

    pub async fn rotate(&self, rotation: &tollgate_payment::Rotation) -> Result<()> {
        self.ask_until_final(async |admin| admin.rotate(rotation).await).await.context("replacing the issuer")
    }

    pub async fn give_order(&self, order: &tollgate_payment::SignedOrder) -> Result<()> {
        self.ask_until_final(async |admin| admin.give_order(order).await).await.context("freezing or thawing")
    }

    pub async fn begin_order(&self, order: &tollgate_payment::SignedOrder) -> Result<()> {
        self.ask_until_final(async |admin| admin.begin_order(order).await).await.context("beginning an order")
    }

    /// Returns once no node holds the asset's payments for a restore's doubts.
    pub async fn confirm(&self, asset: tollgate_payment::Asset) -> Result<()> {
        self.ask_until_final(async |admin| admin.confirm(asset).await).await.context("confirming")?;
        for node in &self.nodes {
            let doubts = Self { nodes: vec![node.clone()] }.ask_until_final(Admin::doubts).await?;
            anyhow::ensure!(doubts.is_empty(), "these are still refused: {doubts}");
        }
        Ok(())
    }

    pub async fn register_own(
        &self,
        issuer: &tollgate_payment::Issuer,
        asset: tollgate_payment::Asset,
    ) -> Result<()> {
        let register = async |admin: &Admin| admin.register_own(issuer, asset, 2).await;
        self.ask_until_final(register).await.with_context(|| format!("registering {asset}"))
    }

    pub async fn drain(&self, name: &str) -> Result<()> {
        self.ask_until_final(async |admin| admin.drain(name).await)
            .await
            .with_context(|| format!("draining {name}"))
    }

    pub async fn configure(&self, change: impl FnOnce(&mut Settings)) -> Result<()> {
        let mut settings = self.status().await?.settings;
        change(&mut settings);
        self.ask_until_final(async |admin| admin.configure(&settings).await)
            .await
            .context("changing the settings")
    }

    async fn ask_until_final<T>(&self, call: impl AsyncFn(&Admin) -> Result<T, Error>) -> Result<T> {
        let (deadline, mut last) = (Instant::now() + RETRY_FOR, "no node answers".to_owned());
        for node in (0..self.nodes.len()).cycle().take_while(|_| Instant::now() < deadline) {
            if self.stats(node).await.is_some() {
                match timeout(ONE_TRY, call(&self.nodes[node])).await {
                    Ok(Ok(done)) => return Ok(done),
                    Ok(Err(refusal @ Error::Refused { retry: false, .. })) => return Err(refusal.into()),
                    Ok(Err(error)) => last = error.to_string(),
                    Err(_) => {}
                }
            }
            sleep(Duration::from_millis(20)).await;
        }
        bail!("{last}")
    }
}

/// The numbers in the local cluster of nodes that `status` knows by their IDs.
pub fn numbers(status: &ClusterStatus, ids: impl IntoIterator<Item = NodeId>) -> Vec<usize> {
    let number = |id| {
        let name = &status.nodes.iter().find(|node| node.id == id)?.name;
        Some(name.strip_prefix("node-")?.parse::<usize>().ok()? - 1)
    };
    ids.into_iter().filter_map(number).collect()
}

/// The shards with at least `voters` of their voters on these nodes.
pub fn ranges_on(status: &ClusterStatus, nodes: &[usize], voters: usize) -> Vec<IdRange> {
    let there = |ids: &[NodeId]| numbers(status, ids.to_vec()).iter().filter(|it| nodes.contains(it)).count();
    status.shards.iter().filter(|shard| there(&shard.voters) >= voters).map(|shard| shard.range).collect()
}
