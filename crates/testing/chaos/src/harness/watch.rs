//! Waiting, and keeping an eye on the cluster meanwhile.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_admin::{ClusterStatus, NodeState};

use super::Harness;
use crate::check::Promise;
use crate::operator::{Operator, numbers};
use crate::record::{Micros, RecordEntry};
use crate::recording_client::RecordingClient;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Far longer than recovery should take, so that only a cluster that is stuck fails by it.
const RECOVER_WITHIN_S: f64 = 180.0;
const QUIET_WITHIN_S: f64 = 30.0;

impl Harness {
    pub async fn wait(&mut self, seconds: f64) {
        let until = Instant::now() + Duration::from_secs_f64(seconds.max(0.0));
        loop {
            sleep_until(until.min(Instant::now() + LOOK_EVERY)).await;
            self.restart_stopped_nodes();
            self.notice_stopped_witnesses();
            if Instant::now() >= until {
                return;
            }
        }
    }

    /// Waits until `unmet` reports no unmet condition, and returns how many seconds that took.
    pub async fn wait_until(&mut self, unmet: impl AsyncFn(&Self) -> Option<String>) -> Result<f64> {
        let began = self.now();
        while let Some(unmet) = unmet(self).await {
            if self.seconds_since(began) > RECOVER_WITHIN_S {
                bail!("after {RECOVER_WITHIN_S} s, {unmet}");
            }
            self.wait(LOOK_EVERY.as_secs_f64()).await;
        }
        Ok(self.seconds_since(began))
    }

    pub async fn wait_until_ready(&mut self, nodes: &[usize]) -> Result<f64> {
        self.wait_until(async |harness| harness.unready(nodes).await).await
    }

    /// Ends all faults, and waits until every node is ready and every group has all its replicas and witnesses.
    pub async fn recover(&mut self) -> Result<f64> {
        self.end_faults()?;
        let seconds = self.wait_until(Self::health_problem).await?;
        self.note("healthy");
        self.record_disturbance();
        Ok(seconds)
    }

    /// Waits until the cluster is healthy and has nothing more to split or move.
    pub async fn settle(&mut self) -> Result<f64> {
        let unsettled = async |harness: &Self| match harness.operator.status().await {
            Ok(status) if status.settled => harness.health_problem().await,
            Ok(status) => Some(format!("{} moves are left: {:?}", status.moves_left, status.moves)),
            Err(error) => Some(format!("{error:#}")),
        };
        let seconds = self.wait_until(unsettled).await?;
        self.note("settled");
        Ok(seconds)
    }

    /// Audits the ledger. The last claims take a moment to settle, so the audit is retried for a while.
    pub(super) async fn audit(&mut self) {
        let began = self.now();
        loop {
            let problems = match self.operator.audit().await {
                Ok(audit) if audit.claims > 0 || !audit.balances() => {
                    format!("{audit:?}")
                }
                Ok(audit) if !audit.absent.is_empty() => format!("no totals came from {:?}", audit.absent),
                Ok(audit) if audit.problems.is_empty() => return,
                Ok(audit) => audit.problems.join("; "),
                Err(error) => format!("{error:#}"),
            };
            if self.seconds_since(began) > QUIET_WITHIN_S {
                return self.fail(Promise::AuditPasses, problems);
            }
            self.wait(0.5).await;
        }
    }

    async fn unready(&self, nodes: &[usize]) -> Option<String> {
        for &node in nodes {
            if !self.operator.is_ready(node).await {
                return Some(format!("{} is not ready", self.names(&[node])));
            }
        }
        None
    }

    async fn health_problem(&self) -> Option<String> {
        if let Some(unready) = self.unready(&self.running()).await {
            return Some(unready);
        }
        if let Err(problem) = self.check_rosters().await {
            return Some(format!("the witnesses are not whole: {problem:#}"));
        }
        match self.operator.status().await {
            Ok(status) => self.health_problem_in(&status).await,
            Err(error) => Some(format!("{error:#}")),
        }
    }

    async fn health_problem_in(&self, status: &ClusterStatus) -> Option<String> {
        // A node that came back empty has a new ID, and its old one must not pass for it.
        let present: Vec<u32> = self.operator.all_stats().await.iter().map(|stats| stats.id).collect();
        let well = |id: u32| {
            let known = |node: &tollgate_admin::NodeStatus| node.up && node.state != NodeState::GivenUp;
            present.contains(&id) && status.nodes.iter().any(|node| node.id.0 == id && known(node))
        };
        if let Some(id) = present.iter().find(|&&id| !well(id)) {
            return Some(format!("the directory does not count on n{id}"));
        }
        status.shards.iter().chain([&status.directory]).find_map(|group| {
            let whole = group.voters.len() >= status.replication.into()
                && group.voters.iter().all(|voter| well(voter.0));
            let voters = self.names(&numbers(status, group.voters.iter().copied()));
            (!whole || group.leader.is_none()).then(|| format!("{group:?} on {voters} is not whole"))
        })
    }

    fn restart_stopped_nodes(&mut self) {
        for node in self.running() {
            let Some(exit) = self.cluster.node_mut(node).exit_status() else { continue };
            let what = format!("{} stopped by itself ({exit})", self.names(&[node]));
            if self.may_stop.contains(&node) {
                self.note(what);
            } else {
                self.fail(
                    Promise::Recovers,
                    format_args!("{what}:\n{}", self.cluster.node(node).log_tail(8)),
                );
            }
            *self.report.figures.entry("stopped_by_themselves").or_default() += 1.0;
            if let Err(error) = self.bring_back(&[node]) {
                self.fail(Promise::Recovers, error);
            }
        }
    }
}

/// Records the ages of each node's oldest claims, as the node reports them.
pub struct ClaimWatch {
    /// When each node last began to run.
    awake_since: Vec<Arc<AtomicU64>>,
    tasks: JoinSet<()>,
}

impl ClaimWatch {
    pub fn start(operator: &Operator, recording_client: &Arc<RecordingClient>) -> Self {
        let awake_since: Vec<Arc<AtomicU64>> = operator.nodes.iter().map(|_| Arc::default()).collect();
        let watch = |(node, awake_since): (usize, Arc<AtomicU64>)| {
            let (operator, recording_client) = (operator.clone(), recording_client.clone());
            async move {
                loop {
                    sleep(LOOK_EVERY).await;
                    let Some(stats) = operator.stats(node).await else { continue };
                    let until = recording_client.record.now();
                    let old =
                        stats.old_claims.iter().map(|it| (it.age_s, Some([it.coin_prefix, it.home_prefix])));
                    for (age_s, needs) in old.chain([(stats.oldest_claim_s, None)]) {
                        let from =
                            until.saturating_sub((age_s * 1e6) as Micros).max(awake_since.load(Relaxed));
                        recording_client.record.write(&RecordEntry::Claim { from, until, needs });
                    }
                }
            }
        };
        Self { tasks: awake_since.iter().cloned().enumerate().map(watch).collect(), awake_since }
    }

    pub fn stop(&mut self) {
        self.tasks.abort_all();
    }

    /// A node that wakes from a pause may still show claims that a new leader ended long ago.
    pub fn forget_past_of(&self, node: usize, now: Micros) {
        self.awake_since[node].store(now, Relaxed);
    }
}
