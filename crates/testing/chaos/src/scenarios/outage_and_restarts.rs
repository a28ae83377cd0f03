//! A store is away while the spools spill. As soon as it is back, each zone is restarted in turn.
//!
//! A start writes again all pages since its last checkpoint, and here its disk is slow to take them. The other two zones are a
//! majority, so no payment may be told `ledger_full`, or wait for long.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use tollgate_bench::{Conduct, Observer};
use tollgate_payment::{Draft, MAX_OUTPUTS, RetryReason};

use super::Scenario;
use super::archive_outage::exchange;
use super::rolling_upgrade::{await_restartable, start_zone, stop_zone};
use crate::faults::preload::{PreloadedFault, SLOW_FILES};
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::submit;

pub const SCENARIO: Scenario = Scenario {
    nodes: 3,
    adjust: |spec| {
        spec.secure = true;
        spec.settings.retain(|(key, _)| key != "checkpoint_after" && key != "log_file_size");
        spec.settings.push(("spool_memory".into(), "256KiB".into()));
    },
    ..Scenario::new("outage-and-restarts", "Restart each zone as soon as a store is back", |harness| {
        Box::pin(play(harness))
    })
};

/// Half as much again as the backlog of pages at which a node calls its disk too slow.
const SPILLED_BYTES: u64 = 48 << 20;
/// The disk then takes about 5 MB of pages a second.
const SYNC_MS: i64 = 50;
const LONGEST_WAIT_MS: f64 = 2000.0;

async fn play(harness: &mut Harness) -> Result<()> {
    harness.traffic.stop().await?;
    let nodes = harness.running();
    let disks = PreloadedFault::install(harness, SLOW_FILES, &nodes).await?;
    let told_full = Arc::new(AtomicU64::new(0));
    let sdk = Conduct::Sdk { nodes: nodes.len(), links: None };
    harness
        .traffic
        .start_as(harness.report.rate, None, sdk, Some(count_ledger_full(told_full.clone())))
        .await?;

    let (archive, elsewhere) = (harness.cluster.archive_dir(), harness.cluster.dir().join("elsewhere"));
    std::fs::create_dir(&elsewhere)?;
    harness.fault("put an empty directory in a store's place, as if it were unmounted");
    exchange(&archive, &elsewhere)?;
    let outage = spill(harness).await;
    harness.note("restore the store");
    exchange(&archive, &elsewhere)?;
    outage?;

    let binary = harness.binary.clone();
    for zone in nodes {
        stop_zone(harness, zone).await?;
        disks.set(zone, SYNC_MS)?;
        start_zone(harness, zone, &binary).await?;
    }
    await_restartable(harness).await?;
    let tally = harness.stop_load().await?;
    harness.demand_no_failed_payments(&tally);
    let (told_full, slowest_ms) = (told_full.load(Relaxed), tally.window().quantile_ms(1.0));
    ensure!(told_full == 0, "{told_full} answers were `ledger_full`");
    ensure!(slowest_ms < LONGEST_WAIT_MS, "a payment waited {slowest_ms:.0} ms");
    Ok(())
}

fn count_ledger_full(count: Arc<AtomicU64>) -> Observer {
    Arc::new(move |exchanges| {
        let replies = exchanges.iter().map(|it| RecordedReply::from(it.response));
        let full = replies.filter(|it| *it == RecordedReply::NotNow(RetryReason::LedgerFull));
        count.fetch_add(full.count() as u64, Relaxed);
    })
}

async fn spill(harness: &Harness) -> Result<()> {
    let client = &harness.recording_client;
    while harness.operator.stats(0).await.is_none_or(|stats| stats.spool_disk_bytes < SPILLED_BYTES) {
        for _ in 0..20 {
            let mint = client.sign(&Draft::mint(rand::random(), vec![client.output(1); MAX_OUTPUTS]));
            let reply = client.ask_until_final(submit(&mint)).await;
            ensure!(reply == RecordedReply::Accepted, "during the outage, a mint was answered {reply:?}");
        }
    }
    Ok(())
}
