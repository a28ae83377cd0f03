//! Three zones lie far apart, and the operator prefers one for the leaders. That zone is then lost, with its witness, and returns.

use std::time::Duration;

use anyhow::Result;

use super::{Scenario, zone_loss::demand_service};
use crate::harness::Harness;
use crate::operator::numbers;

pub const SCENARIO: Scenario = Scenario {
    nodes: 9,
    adjust: |spec| spec.cores_per_node = Some(2),
    ..Scenario::new("regions", "Delay what crosses zones, lead from one of them, and lose it", |harness| {
        Box::pin(play(harness))
    })
};

const ROUND_TRIP: Duration = Duration::from_millis(25);

async fn play(harness: &mut Harness) -> Result<()> {
    harness.separate_zones(ROUND_TRIP);
    measure(harness, ["spread_p50_ms", "spread_p99_ms", "spread_cross_zone_bytes"]).await?;

    let node = harness.any_node();
    let (nodes, zone) = (harness.zone_of(node), harness.cluster.node(node).zone.clone());
    harness.note(format_args!("prefer {zone}"));
    harness.operator.configure(|settings| settings.leader_zone = Some(zone.clone())).await?;
    let seconds = time_to_lead(harness, &nodes).await?;
    harness.report.figure("gathered_s", seconds);
    measure(harness, ["preferred_p50_ms", "preferred_p99_ms", "preferred_cross_zone_bytes"]).await?;

    harness.kill(&nodes);
    for witness in harness.all_witnesses() {
        if harness.cluster.witness(witness).zone == zone {
            harness.kill_witness(witness);
        }
    }
    demand_service(harness).await?;
    harness.recover().await?;
    let seconds = time_to_lead(harness, &nodes).await?;
    harness.report.figure("returned_s", seconds);
    let tally = harness.stop_load().await?;
    harness.report.figure("loss_slowest_ms", tally.window().quantile_ms(1.0));
    Ok(())
}

/// Reports the latency, and the bytes that cross zones for each payment.
async fn measure(harness: &mut Harness, [p50, p99, bytes]: [&'static str; 3]) -> Result<()> {
    let crossed = async |harness: &Harness| -> u64 {
        harness.operator.all_stats().await.iter().map(|it| it.cross_zone_bytes).sum()
    };
    harness.traffic.stop().await?;
    let before = crossed(harness).await;
    harness.traffic.start(harness.report.rate, None).await?;
    harness.wait(harness.seconds as f64 / 4.0).await;
    let tally = harness.traffic.stop().await?;
    let crossed = crossed(harness).await.saturating_sub(before);
    harness.report.figure(p50, tally.window().quantile_ms(0.5));
    harness.report.figure(p99, tally.window().quantile_ms(0.99));
    harness.report.figure(bytes, crossed as f64 / tally.accepted.max(1) as f64);
    harness.traffic.start(harness.report.rate, None).await
}

/// How long it takes until each shard has been led by one of these nodes. On a busy host, a slow one may hand over again.
async fn time_to_lead(harness: &mut Harness, nodes: &[usize]) -> Result<f64> {
    let arrived = std::cell::RefCell::new(std::collections::BTreeSet::new());
    let elsewhere = async |harness: &Harness| {
        let Ok(status) = harness.operator.status().await else { return Some("there is no status".into()) };
        let is_there = |leader| numbers(&status, leader).iter().any(|it| nodes.contains(it));
        let mut arrived = arrived.borrow_mut();
        arrived.extend(status.shards.iter().filter(|it| is_there(it.leader)).map(|it| it.group));
        let left = status.shards.len() - arrived.len();
        (left > 0).then(|| format!("{left} shards are led from other zones"))
    };
    harness.wait_until(elsewhere).await
}
