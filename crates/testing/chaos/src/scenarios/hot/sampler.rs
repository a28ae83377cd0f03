//! Samples the nodes' statistics, to check that they keep their leaderships and that their memory stays within bounds.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tollgate_admin::NodeStats;

use crate::harness::Harness;
use crate::report::Limit;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const MOST_GROWTH_MIB: f64 = 512.0;

pub struct StatsSampler {
    looks: Arc<Mutex<Vec<Vec<NodeStats>>>>,
    _watcher: JoinSet<()>,
}

impl StatsSampler {
    pub async fn watch(harness: &Harness) -> Self {
        let operator = harness.operator.clone();
        let looks = Arc::new(Mutex::new(vec![operator.all_stats().await]));
        let seen = looks.clone();
        let watch = async move {
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                let look = operator.all_stats().await;
                seen.lock().push(look);
            }
        };
        Self { looks, _watcher: JoinSet::from_iter([watch]) }
    }

    pub fn report_memory(&self, harness: &mut Harness) {
        let growth = |node: &Vec<NodeStats>| {
            node.iter().map(|it| it.rss_bytes).max().map(|most| most - node[0].rss_bytes)
        };
        let most_bytes = self.by_node().iter().filter_map(growth).max().unwrap_or(0);
        harness.report.at_most(
            Limit::Promise,
            "memory_growth_mib",
            (most_bytes >> 20) as f64,
            MOST_GROWTH_MIB,
        );
    }

    pub fn report_leaders(&self, harness: &mut Harness) {
        let nodes = self.by_node();
        let steps = nodes.iter().flat_map(|node| node.windows(2));
        let lost: u64 = steps.map(|step| step[0].leaders.saturating_sub(step[1].leaders)).sum();
        harness.report.at_most(Limit::Aim, "leaders_lost", lost as f64, 0.0);
    }

    fn by_node(&self) -> Vec<Vec<NodeStats>> {
        let mut looks = self.looks.lock().concat();
        looks.sort_by_key(|it| it.id);
        looks.chunk_by(|a, b| a.id == b.id).map(<[_]>::to_vec).collect()
    }
}
