//! Deciding when a node that has started may serve clients, and when it is ready.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_directory::View;
use tollgate_lane::{LaneStats, Phase, ReplicaStatus};
use tollgate_operator::{AdminLanes, CLOSE_BEHIND, Readiness};
use tollgate_topology::{GroupId, NodeId};

use crate::{lanes::Lanes, peer_views::DirectorySearch, tokens::Access};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// If no replica has had a backlog for this long, the node serves clients even though it is not ready.
const WAITING_AFTER: Duration = Duration::from_secs(1);
/// The probes fail once a lane has taken no input for this long.
const STUCK_AFTER: Duration = Duration::from_secs(5);
/// The first pass covers the node's absence, and each later one what was logged during the pass before it. A lane applies
/// many times faster than a log grows, so what is left after these is not a backlog, but the time of the node's syncs.
const PASSES: u8 = 3;

/// The stage of a node's life cycle. It only moves forward.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub enum NodeStage {
    /// Its lanes are reading their replicas from disk.
    #[default]
    Loading,
    /// Its lanes are applying what they missed, and a payment would wait behind that at every step.
    CatchingUp,
    /// It validates payments, but some of its replicas wait for other nodes.
    Waiting,
    /// All of its replicas have caught up. It is then ready while any shard lets it serve tokens. If it needed them all,
    /// one failing shard would make a load balancer remove every node.
    Ready,
    Stopping,
}

/// The node's stage, and what decides it.
pub struct Progress {
    pub id: NodeId,
    pub name: String,
    pub replication: u8,
    pub view: watch::Receiver<Arc<View>>,
    pub lanes: Lanes,
    pub access: Arc<Access>,
    pub search: Arc<DirectorySearch>,
    pub stage: RwLock<NodeStage>,
}

impl Progress {
    pub fn stage(&self) -> NodeStage {
        *self.stage.read()
    }

    pub fn begin_to_stop(&self) {
        *self.stage.write() = NodeStage::Stopping;
    }

    /// Moves the node through its stages, and returns once it is ready. `api` is its address, for the log.
    pub async fn catch_up(&self, api: &str) {
        let mut stats = self.lanes.stats().await;
        *self.stage.write() = NodeStage::CatchingUp;
        let (mut backlogs, mut last_busy) = (BTreeMap::<GroupId, Backlog>::new(), Instant::now());
        loop {
            let mut is_ready = !self.is_being_rebuilt() && !self.is_out_of_touch(&stats);
            for ReplicaStatus { group, phase, route, applied, lag, has_caught_up, .. } in
                stats.replicas.iter().map(|it| &it.status)
            {
                is_ready &= match phase {
                    Phase::Leading => true,
                    Phase::Following if route.as_ref().is_some_and(|it| it.leader.is_some()) => {
                        let remains = backlogs.entry(*group).or_default().remains(*applied, *lag);
                        if remains {
                            last_busy = Instant::now();
                        }
                        // A short backlog may still hold what an old disk had forgotten.
                        !remains && *has_caught_up
                    }
                    // A replica that is being added here is not yet part of its group, so readiness does not wait for it.
                    Phase::Receiving { .. } => route.is_none(),
                    Phase::Following | Phase::Starting => false,
                };
            }
            if is_ready {
                break;
            } else if last_busy.elapsed() >= WAITING_AFTER {
                *self.stage.write() = NodeStage::Waiting;
            }
            sleep(POLL_INTERVAL).await;
            stats = self.lanes.stats().await;
        }
        *self.stage.write() = NodeStage::Ready;
        tracing::info!(api, replicas = stats.replicas.len(), "ready");
    }

    /// Whether the node's view may be old, for all that it knows. It does not wait for a directory that is down, since a load
    /// balancer would then remove every node that restarts.
    fn is_out_of_touch(&self, stats: &LaneStats) -> bool {
        stats.is_directory_silent && !self.search.has_compared_views() || !self.access.is_current()
    }

    /// Whether it has joined in the place of a lost disk, and some group has yet to make up for that.
    fn is_being_rebuilt(&self) -> bool {
        let view = self.view.borrow().clone();
        let is_lost = |id| id != self.id && view.node(id).is_some_and(|it| it.profile.name == self.name);
        let zone_of = |id| view.node(id).map(|it| &it.profile.zone);
        // A group whose missing voter belongs in another zone has lost some other disk.
        let has_room = |voters: &[NodeId]| {
            let neighbours = voters.iter().filter(|&&id| zone_of(id) == zone_of(self.id)).count();
            let zones = BTreeSet::from_iter(
                view.nodes
                    .iter()
                    .filter(|it| it.profile.role.hosts_shards() && !it.lifecycle.is_retired())
                    .map(|it| &it.profile.zone),
            );
            let wanted = usize::from(self.replication);
            voters.len() < wanted && !voters.contains(&self.id) && neighbours * zones.len() < wanted
        };
        let is_short = |voters: Vec<NodeId>| has_room(&voters) || voters.into_iter().any(is_lost);
        view.nodes.iter().any(|it| is_lost(it.id))
            && view.routes().any(|route| is_short(route.membership.voters().map(|it| it.node).collect()))
    }

    async fn explain_wait(&self) -> String {
        let stats = self.lanes.stats_if_loaded().await;

        if self.is_being_rebuilt() {
            "the replicas of the node's earlier disk have yet to be rebuilt".into()
        } else if !self.access.is_current() {
            "no shard has told the node which tokens are revoked".into()
        } else if self.is_out_of_touch(&stats) {
            "the node has yet to hear from the directory, or from a node that knows where it is".into()
        } else {
            "some of the node's replicas have yet to catch up".into()
        }
    }
}

impl Readiness for Progress {
    fn is_alive(&self) -> bool {
        self.lanes.stuck_for() < STUCK_AFTER
    }

    fn is_ready(&self) -> bool {
        self.stage() == NodeStage::Ready && self.is_alive() && self.access.is_current()
    }

    fn why_not_ready(&self) -> BoxFuture<'_, Option<String>> {
        Box::pin(async {
            match self.stage() {
                _ if !self.is_alive() => Some("a lane of the node is stuck".into()),
                NodeStage::Ready if self.access.is_current() => None,
                NodeStage::Ready => Some(
                    "no shard answers the node, so it can serve no token. It may be cut off or removed"
                        .into(),
                ),
                NodeStage::Loading => Some("the node is reading its replicas from disk".into()),
                NodeStage::CatchingUp | NodeStage::Waiting => Some(self.explain_wait().await),
                NodeStage::Stopping => Some("the node is stopping".into()),
            }
        })
    }
}

/// Follows one replica's catching up. Its lag alone will not do: under load, a slow disk trails by many entries for good.
#[derive(Default)]
struct Backlog {
    passes_begun: u8,
    /// The leader's last entry when the present pass began.
    pass_ends_at: u64,
}

impl Backlog {
    fn remains(&mut self, applied: u64, lag: u64) -> bool {
        if lag >= CLOSE_BEHIND && applied >= self.pass_ends_at && self.passes_begun < PASSES {
            *self = Self { passes_begun: self.passes_begun + 1, pass_ends_at: applied + lag };
        }
        lag >= CLOSE_BEHIND && applied < self.pass_ends_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lag at which a replica counts as caught up, if it does within a minute. It has missed 3,000 entries, the log
    /// grows by 10 at each look, and the replica applies `speed` of them but never the last `trails_by`.
    fn lag_when_caught_up(speed: u64, trails_by: u64) -> Option<u64> {
        let mut backlog = Backlog::default();
        (0..1_200).find_map(|look| {
            let last = 3_000 + 10 * look;
            let applied = (speed * look).min(last - trails_by);
            (!backlog.remains(applied, last - applied)).then_some(last - applied)
        })
    }

    #[test]
    fn a_slow_disk_is_no_backlog_but_a_replica_that_gains_nothing_has_one() {
        assert!(lag_when_caught_up(100, 0).unwrap() < CLOSE_BEHIND);
        assert_eq!(lag_when_caught_up(100, 300), Some(300));
        assert_eq!(lag_when_caught_up(5, 0), None);
    }
}
