//! Bits flip in one node's files, each kind in turn. It may stop, but must never serve or copy them.
//!
//! It is always the same node, because damage may be found long after it was done, and nobody promises
//! anything if two of three replicas are damaged.

use anyhow::Result;

use super::Scenario;
use crate::faults::disk;
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    Scenario::new("corrupt-disk", "Flip bits in each kind of stored file", |stage| Box::pin(play(stage)));

async fn play(stage: &mut Stage) -> Result<()> {
    let node = stage.any_node();
    stage.may_stop.insert(node);
    let data = stage.cluster.node(node).data_dir();
    let mut kinds: Vec<_> =
        std::fs::read_dir(&data)?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    kinds.sort();
    loop {
        for kind in &kinds {
            stage.wait(2.0).await;
            if disk::files(kind).unwrap_or_default().is_empty() {
                continue;
            }
            stage.kill(&[node]);
            let files = disk::files(kind)?;
            files.iter().try_for_each(|file| disk::flip_a_bit(file, &mut stage.random))?;
            let kind = kind.strip_prefix(&data)?.display();
            stage.fault(format_args!("flip a bit in each of {} files of {kind}", files.len()));
            let seconds = stage.recover().await?;
            stage.report.worst("recovery_s", seconds);
        }
        if !stage.goes_on() {
            return Ok(());
        }
    }
}
