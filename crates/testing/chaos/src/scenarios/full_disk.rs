//! A node's writes begin to fail. It must stop, say why, and have lost no ack when there is room again.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::Scenario;
use crate::faults::disk;
use crate::harness::Harness;

pub const SCENARIO: Scenario =
    Scenario::new("full-disk", "Make a node's writes fail", |harness| Box::pin(play(harness)));

/// Files may grow to this size, so that the node can still log why it stops.
const ROOM_IN_THE_LOG_BYTES: u64 = 16 << 10;
const STOPS_WITHIN: Duration = Duration::from_secs(60);

async fn play(harness: &mut Harness) -> Result<()> {
    loop {
        let number = harness.any_node();
        harness.fault(format_args!("fill the disk of {}", harness.names(&[number])));
        let node = harness.cluster.node_mut(number);
        let log_bytes = node.log_path().metadata()?.len();
        disk::limit_files(node.pid().expect("it is running"), log_bytes + ROOM_IN_THE_LOG_BYTES)?;

        let exit = node.wait_for_exit(STOPS_WITHIN).await;
        let last_words = node.log_tail(5);
        harness.kill(&[number]);
        let exit = exit.context("the node stayed in service")?;
        let is_clear = exit.code().is_some_and(|code| code != 0) && last_words.contains("the disk is full");
        ensure!(is_clear, "the node did not stop with a clear error ({exit}):\n{last_words}");
        harness.wait(2.0).await;
        let seconds = harness.recover().await?;
        harness.report.worst("recovery_s", seconds);
        harness.wait(2.0).await;
        if !harness.goes_on() {
            return Ok(());
        }
    }
}
