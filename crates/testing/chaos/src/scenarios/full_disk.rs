//! A node's writes begin to fail. It must stop, say why, and have lost no ack when there is room again.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::Scenario;
use crate::faults::disk;
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    Scenario::new("full-disk", "Make a node's writes fail", |stage| Box::pin(play(stage)));

/// So that the node can still write why it stops.
const ROOM_IN_THE_LOG_BYTES: u64 = 16 << 10;
const STOPS_WITHIN: Duration = Duration::from_secs(60);

async fn play(stage: &mut Stage) -> Result<()> {
    loop {
        let number = stage.any_node();
        stage.fault(format_args!("fill the disk of {}", stage.names(&[number])));
        let node = stage.cluster.node_mut(number);
        let log_bytes = node.log_path().metadata()?.len();
        disk::limit_files(node.pid().expect("it is running"), log_bytes + ROOM_IN_THE_LOG_BYTES)?;

        let exit = node.wait_for_exit(STOPS_WITHIN).await;
        let last_words = node.log_tail(5);
        stage.kill(&[number]);
        let exit = exit.context("the node stayed in service")?;
        let is_clear = exit.code().is_some_and(|code| code != 0) && last_words.contains("the disk is full");
        ensure!(is_clear, "the node did not stop with a clear error ({exit}):\n{last_words}");
        stage.wait(2.0).await;
        let seconds = stage.recover().await?;
        stage.report.worst("recovery_s", seconds);
        stage.wait(2.0).await;
        if !stage.goes_on() {
            return Ok(());
        }
    }
}
