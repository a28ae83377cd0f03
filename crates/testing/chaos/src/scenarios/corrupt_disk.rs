//! Bits flip in one node's files, each kind in turn. It may stop, but must never serve or copy them.
//!
//! It is always the same node, because damage may be found long after it was done, and nobody promises
//! anything if two of three replicas are damaged.

use anyhow::Result;

use super::Scenario;
use crate::faults::disk;
use crate::harness::Harness;

pub const SCENARIO: Scenario =
    Scenario::new("corrupt-disk", "Flip bits in each kind of stored file", |harness| Box::pin(play(harness)));

async fn play(harness: &mut Harness) -> Result<()> {
    let node = harness.any_node();
    harness.may_stop.insert(node);
    let data = harness.cluster.node(node).data_dir();
    let mut kinds: Vec<_> =
        std::fs::read_dir(&data)?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    kinds.sort();
    loop {
        for kind in &kinds {
            harness.wait(2.0).await;
            if disk::files(kind).unwrap_or_default().is_empty() {
                continue;
            }
            harness.kill(&[node]);
            let files = disk::files(kind)?;
            files.iter().try_for_each(|file| disk::flip_a_bit(file, &mut harness.random))?;
            let kind = kind.strip_prefix(&data)?.display();
            harness.fault(format_args!("flip a bit in each of {} files of {kind}", files.len()));
            let seconds = harness.recover().await?;
            harness.report.worst("recovery_s", seconds);
        }
        if !harness.goes_on() {
            return Ok(());
        }
    }
}
