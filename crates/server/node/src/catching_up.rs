//! Deciding when a node that has started may serve clients, and when it is ready.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use tollgate_lane::{LaneStats, Phase, ReplicaStatus};
use tollgate_topology::GroupId;

use crate::confirmation;
use crate::node::{Node, NodeStage};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A replica that lags by fewer entries than this counts as caught up.
pub const CLOSE_BEHIND: u64 = 64;
/// If no replica has had a backlog for this long, the node serves clients even though it is not ready.
const WAITING_AFTER: Duration = Duration::from_secs(1);
/// The first pass covers the node's absence, and each later one what was logged during the pass before it. A lane applies
/// many times faster than a log grows, so what is left after these is not a backlog, but the time of the node's syncs.
const PASSES: u8 = 3;

/// Moves the node through its stages, and returns once it is ready.
pub async fn catch_up(node: &Node) {
    let mut stats = node.lanes.stats().await;
    *node.stage.write() = NodeStage::CatchingUp;
    let (mut backlogs, mut last_busy) = (BTreeMap::<GroupId, Backlog>::new(), Instant::now());
    loop {
        let mut is_ready = !node.is_being_rebuilt() && !is_out_of_touch(node, &stats);
        for ReplicaStatus { group, phase, route, applied, lag, is_in_doubt, .. } in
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
                    !remains && !is_in_doubt
                }
                // A replica that is being added here is not yet part of its group, so readiness does not wait for it.
                Phase::Receiving { .. } => route.is_none(),
                Phase::Following | Phase::Rejoining { .. } => false,
            };
        }
        if is_ready {
            break;
        } else if last_busy.elapsed() >= WAITING_AFTER {
            *node.stage.write() = NodeStage::Waiting;
        }
        sleep(POLL_INTERVAL).await;
        stats = node.lanes.stats().await;
    }
    *node.stage.write() = NodeStage::Ready;
    tracing::info!(api = node.config.api_address(), replicas = stats.replicas.len(), "ready");
}

/// Whether the node's view may be old, for all that it knows. It does not wait for a directory that is down, since a load
/// balancer would then remove every node that restarts.
pub fn is_out_of_touch(node: &Node, stats: &LaneStats) -> bool {
    stats.is_directory_silent && node.has_compared_views.get().is_none() || !confirmation::has_tried(node)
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
