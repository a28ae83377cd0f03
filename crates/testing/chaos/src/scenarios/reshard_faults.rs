//! The cluster grows and shrinks while faults hit those who are in the middle of a move.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use rand::RngExt;
use tollgate_admin::ClusterStatus;
use tollgate_payment::SignedPayment;

use super::{Scenario, mixed::Fault, scale_in};
use crate::operator::numbers;
use crate::stage::Stage;
use crate::witness::{at_once, submit};

pub const SCENARIO: Scenario = Scenario {
    nodes: 3,
    spare_nodes: 3,
    ..Scenario::new("reshard-faults", "Hit donors, receivers and the directory in mid-move", |stage| {
        Box::pin(play(stage))
    })
};

const LOOK_EVERY_S: f64 = 0.05;
const STRIKES_PER_CHANGE: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Target {
    Receiver,
    /// The group's leader, which sends the snapshot.
    Donor,
    Directory,
    /// The replica that the move replaces.
    Leaver,
}

async fn play(stage: &mut Stage) -> Result<()> {
    let old = old_payments(stage).await?;
    // Small shards keep splitting, and single moves leave time to aim.
    let split_coins = (stage.report.coins / 32).max(1);
    stage
        .operator
        .configure(|settings| (settings.split_coins, settings.moves_per_node) = (split_coins, 1))
        .await?;
    let mut targets = VecDeque::from([Target::Receiver, Target::Donor, Target::Directory, Target::Leaver]);

    let (founders, newcomers) = ([0, 1, 2], [3, 4, 5]);
    stage.bring_back(&newcomers)?;
    stage.wait_until_ready(&newcomers).await?;
    let mut strikes = strike_moves(stage, &mut targets, &old).await?;
    stage.settle().await?;

    scale_in::drain(stage, &founders).await?;
    strikes += strike_moves(stage, &mut targets, &old).await?;
    stage.wait_until(async |stage| scale_in::undrained(stage, &founders).await).await?;
    stage.destroy(&founders)?;
    replay(stage, &old).await;

    stage.report.figure("faults_in_mid_move", strikes as f64);
    stage.report.figure("shards", stage.operator.status().await?.shards.len() as f64);
    ensure!(strikes > 0, "no move was caught under way, so nothing was tested");
    Ok(())
}

/// Payments whose outputs are spent, and their spenders. Neither may do anything when it is sent again.
async fn old_payments(stage: &Stage) -> Result<Vec<SignedPayment>> {
    let witness = &stage.witness;
    let parents: Vec<_> = witness.mint(600, 1).await?.chunks(2).map(|coins| witness.scatter(coins)).collect();
    replay(stage, &parents).await;
    let children: Vec<_> = parents.iter().map(|parent| witness.take([parent.payment().spend(0)])).collect();
    replay(stage, &children).await;
    Ok([parents, children].concat())
}

/// Also tries to spend their inputs again, in case a replay revived them.
async fn replay(stage: &Stage, payments: &[SignedPayment]) {
    let witness = &stage.witness;
    at_once(payments, |payment| witness.insist(submit(payment))).await;
    let rivals = payments.iter().map(|payment| witness.take(payment.payment().inputs()));
    at_once(rivals, |rival| witness.insist(submit(&rival))).await;
}

async fn strike_moves(
    stage: &mut Stage,
    targets: &mut VecDeque<Target>,
    old: &[SignedPayment],
) -> Result<usize> {
    let (mut strikes, mut last_busy) = (0, stage.now());
    while strikes < STRIKES_PER_CHANGE && stage.seconds_since(last_busy) < 10.0 {
        let status = stage.operator.status().await?;
        let Some(node) = aim(&status, targets[0]) else {
            stage.wait(LOOK_EVERY_S).await;
            continue;
        };
        stage.note(format_args!("aim at the {:?} of {:?}", targets[0], status.moves[0]));
        targets.rotate_left(1);
        stage.any_of(&Fault::ALL).strike(stage, node)?;
        strikes += 1;
        let seconds = stage.random.random_range(0.5..2.5);
        tokio::join!(replay(stage, old), tokio::time::sleep(std::time::Duration::from_secs_f64(seconds)));
        stage.end_faults()?;
        stage.wait_until_ready(&[node]).await?;
        last_busy = stage.now();
    }
    Ok(strikes)
}

fn aim(status: &ClusterStatus, target: Target) -> Option<usize> {
    let moving = status.moves.first()?;
    let mut groups = status.shards.iter().chain([&status.directory]);
    let node = match target {
        Target::Receiver => moving.to,
        Target::Donor => groups.find(|group| group.group == moving.group)?.leader?,
        Target::Directory => status.directory.leader?,
        Target::Leaver => moving.from?,
    };
    numbers(status, [node]).pop()
}
