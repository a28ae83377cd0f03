//! Faults of every kind, drawn at random, up to three at a time.

use anyhow::Result;
use rand::RngExt;

use super::Scenario;
use crate::faults::disk;
use crate::harness::Harness;
use crate::operator::ranges_on;

pub const SCENARIO: Scenario = Scenario {
    changes_the_cluster: true,
    ..Scenario::new("mixed", "Inject random, overlapping faults of every kind", |harness| {
        Box::pin(play(harness))
    })
};

#[derive(Clone, Copy)]
pub enum MixedFault {
    Kill,
    Restart,
    Pause,
    Isolate,
    Mute,
    Deaf,
}

impl MixedFault {
    pub const ALL: [Self; 6] =
        [Self::Kill, Self::Restart, Self::Pause, Self::Isolate, Self::Mute, Self::Deaf];

    /// [`Harness::end_faults`] undoes it.
    pub fn strike(self, harness: &mut Harness, node: usize) -> Result<()> {
        let others = harness.all_but(&[node]);
        match self {
            Self::Kill => harness.kill(&[node]),
            Self::Restart => {
                harness.kill(&[node]);
                harness.bring_back(&[node])?;
            }
            Self::Pause => harness.pause(&[node]),
            Self::Isolate => harness.isolate(&[node]),
            Self::Mute => harness.cut_one_way(&[node], &others),
            Self::Deaf => harness.cut_one_way(&others, &[node]),
        }
        Ok(())
    }
}

async fn play(harness: &mut Harness) -> Result<()> {
    for round in 0.. {
        let before = harness.operator.status().await?;
        let (began, mut victims) = (harness.now(), Vec::new());
        // At most one disk loses data in a round, and it is repaired before the next round.
        if harness.random.random_bool(0.4) {
            let node = harness.any_node();
            victims.push(node);
            forget(harness, node).await?;
        }
        for _ in 0..harness.random.random_range(1..=3 - victims.len()) {
            let node = harness.any_of(&harness.all_but(&victims));
            victims.push(node);
            harness.any_of(&MixedFault::ALL).strike(harness, node)?;
            let seconds = harness.random.random_range(0.0..3.0);
            harness.wait(seconds).await;
        }
        harness.end_faults()?;
        harness.wait_until_ready(&victims).await?;
        let rejected_or_retried = began..harness.now();
        harness.recover().await?;
        // Replicas may have moved meanwhile.
        for status in [before, harness.operator.status().await?] {
            harness.possible_outage(rejected_or_retried.clone(), &ranges_on(&status, &victims, 2));
        }
        harness.wait(1.0).await;
        if round >= 3 && !harness.goes_on() {
            break;
        }
    }
    Ok(())
}

/// Restarts the node on an empty disk, or on one that is two seconds old.
async fn forget(harness: &mut Harness, node: usize) -> Result<()> {
    let (data, backup) =
        (harness.cluster.node(node).data_dir(), tempfile::tempdir_in(harness.cluster.dir())?);
    let is_old = harness.random.random_bool(0.7);
    if is_old {
        harness.pause(&[node]);
        harness.wait(0.2).await;
        disk::copy(&data, backup.path())?;
        harness.bring_back(&[node])?;
        harness.wait(2.0).await;
    }
    harness.kill(&[node]);
    disk::copy(backup.path(), &data)?;
    harness.fault(if is_old { "roll its disk back" } else { "wipe its disk" });
    harness.bring_back(&[node])
}
