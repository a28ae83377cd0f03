//! Pairs of ordinary faults, which the cluster must serve through with no operator.

use anyhow::Result;

use super::zone_loss::{demand_service, watch_backlog};
use super::{Scenario, archive_outage::exchange};
use crate::harness::Harness;
use crate::operator::{numbers, ranges_on};
use crate::report::Limit;

pub const ZONE_AND_STORE: Scenario = Scenario {
    changes_the_cluster: true,
    ..Scenario::new("zone-and-store", "Kill a zone with its witness, while a store is gone", |it| {
        Box::pin(zone_and_store(it))
    })
};

pub const LOSS_AND_RESTART: Scenario = Scenario {
    changes_the_cluster: true,
    ..Scenario::new("loss-and-restart", "Destroy a node, and then restart one of its partners", |it| {
        Box::pin(loss_and_restart(it))
    })
};

async fn zone_and_store(harness: &mut Harness) -> Result<()> {
    loop {
        without_stores(harness, 1, lose_zone).await?;
        if !harness.goes_on() {
            return demand_prompt_payments(harness).await;
        }
    }
}

/// The zone also returns while the store is still gone.
async fn lose_zone(harness: &mut Harness) -> Result<()> {
    let node = harness.any_node();
    harness.kill(&harness.zone_of(node));
    for witness in harness.all_witnesses() {
        if harness.cluster.witness(witness).zone == harness.cluster.node(node).zone {
            harness.kill_witness(witness);
        }
    }
    let seconds = watch_backlog(harness).await;
    harness.report.at_most(Limit::Aim, "throughput_back_s", seconds, 3.0);
    demand_service(harness).await?;
    let seconds = harness.recover().await?;
    harness.report.worst("recovery_s", seconds);
    Ok(())
}

async fn loss_and_restart(harness: &mut Harness) -> Result<()> {
    // The lost node must not be replaced before its partner restarts, and we must be certain where the replicas are.
    harness.operator.configure(|settings| (settings.grace_s, settings.balancing) = (3600, false)).await?;
    loop {
        harness.settle().await?;
        let status = harness.operator.status().await?;
        let mut voters = numbers(&status, harness.any_of(&status.shards).voters);
        let lost = harness.any_of(&voters);
        voters.retain(|&voter| voter != lost);
        let partner = harness.any_of(&voters);
        harness.destroy(&[lost])?;
        harness.wait(3.0).await;

        let stalled = harness.now();
        harness.kill(&[partner]);
        harness.bring_back(&[partner])?;
        let seconds = harness.wait_until_ready(&[partner]).await?;
        harness.report.worst("ready_after_restart_s", seconds);
        harness.possible_outage(stalled..harness.now(), &ranges_on(&status, &[lost, partner], 2));
        demand_service(harness).await?;
        harness.bring_back(&[lost])?;
        harness.recover().await?;
        if !harness.goes_on() {
            return demand_prompt_payments(harness).await;
        }
    }
}

/// Plays `faults` with an empty directory in the place of that many of the archive's stores.
pub(super) async fn without_stores(
    harness: &mut Harness,
    count: usize,
    faults: impl AsyncFnOnce(&mut Harness) -> Result<()>,
) -> Result<()> {
    let mut hidden = Vec::new();
    for store in harness.cluster.archive_dirs().into_iter().take(count) {
        hidden.push((store, tempfile::tempdir_in(harness.cluster.dir())?));
    }
    let exchange_all = || hidden.iter().try_for_each(|(store, elsewhere)| exchange(store, elsewhere.path()));
    harness.fault(format_args!("take away {count} of the archive's stores"));
    exchange_all()?;
    let outcome = faults(harness).await;
    harness.note("restore the archive");
    exchange_all().and(outcome)
}

pub(super) async fn demand_prompt_payments(harness: &mut Harness) -> Result<()> {
    let tally = harness.stop_load().await?;
    harness.report.at_most(Limit::Aim, "slowest_payment_s", tally.window().quantile_ms(1.0) / 1e3, 3.0);
    harness.demand_no_failed_payments(&tally);
    Ok(())
}
