//! Faults of every kind, drawn at random, up to three at a time.

use anyhow::Result;
use rand::RngExt;

use super::Scenario;
use crate::faults::disk;
use crate::operator::ranges_on;
use crate::stage::Stage;

pub const SCENARIO: Scenario =
    Scenario::new("mixed", "Draw overlapping faults of every kind", |stage| Box::pin(play(stage)));

#[derive(Clone, Copy)]
pub enum Fault {
    Kill,
    Restart,
    Pause,
    Isolate,
    Mute,
    Deaf,
}

impl Fault {
    pub const ALL: [Self; 6] =
        [Self::Kill, Self::Restart, Self::Pause, Self::Isolate, Self::Mute, Self::Deaf];

    /// [`Stage::end_faults`] undoes it.
    pub fn strike(self, stage: &mut Stage, node: usize) -> Result<()> {
        let others = stage.all_but(&[node]);
        match self {
            Self::Kill => stage.kill(&[node]),
            Self::Restart => {
                stage.kill(&[node]);
                stage.bring_back(&[node])?;
            }
            Self::Pause => stage.pause(&[node]),
            Self::Isolate => stage.isolate(&[node]),
            Self::Mute => stage.cut_one_way(&[node], &others),
            Self::Deaf => stage.cut_one_way(&others, &[node]),
        }
        Ok(())
    }
}

async fn play(stage: &mut Stage) -> Result<()> {
    for round in 0.. {
        let before = stage.operator.status().await?;
        let (began, mut victims) = (stage.now(), Vec::new());
        // At most one disk forgets in a round, and it is mended before the next.
        if stage.random.random_bool(0.4) {
            let node = stage.any_node();
            victims.push(node);
            forget(stage, node).await?;
        }
        for _ in 0..stage.random.random_range(1..=3 - victims.len()) {
            let node = stage.any_of(&stage.all_but(&victims));
            victims.push(node);
            stage.any_of(&Fault::ALL).strike(stage, node)?;
            let seconds = stage.random.random_range(0.0..3.0);
            stage.wait(seconds).await;
        }
        stage.end_faults()?;
        stage.wait_until_ready(&victims).await?;
        let troubled = began..stage.now();
        stage.recover().await?;
        // Replicas may have moved meanwhile.
        for status in [before, stage.operator.status().await?] {
            stage.possible_outage(troubled.clone(), &ranges_on(&status, &victims, 2));
        }
        stage.wait(1.0).await;
        if round >= 3 && !stage.goes_on() {
            break;
        }
    }
    Ok(())
}

/// Restarts the node on an empty disk, or on one that is two seconds old.
async fn forget(stage: &mut Stage, node: usize) -> Result<()> {
    let (data, backup) = (stage.cluster.node(node).data_dir(), tempfile::tempdir_in(stage.cluster.dir())?);
    let is_old = stage.random.random_bool(0.7);
    if is_old {
        stage.pause(&[node]);
        stage.wait(0.2).await;
        disk::copy(&data, backup.path())?;
        stage.bring_back(&[node])?;
        stage.wait(2.0).await;
    }
    stage.kill(&[node]);
    disk::copy(backup.path(), &data)?;
    stage.fault(if is_old { "roll its disk back" } else { "wipe its disk" });
    stage.bring_back(&[node])
}
