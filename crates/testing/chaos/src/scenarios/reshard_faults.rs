//! The cluster grows and shrinks, while faults hit the nodes that are in the middle of a move.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use rand::RngExt;
use tollgate_admin::ClusterStatus;
use tollgate_payment::SignedPayment;

use super::{Scenario, mixed::MixedFault, scale_in};
use crate::harness::Harness;
use crate::operator::numbers;
use crate::recording_client::{at_once, submit};

pub const SCENARIO: Scenario = Scenario {
    changes_the_cluster: true,
    nodes: 3,
    spare_nodes: 3,
    ..Scenario::new(
        "reshard-faults",
        "Make senders, receivers and the directory fail during moves",
        |harness| Box::pin(play(harness)),
    )
};

const LOOK_EVERY_S: f64 = 0.05;
const STRIKES_PER_CHANGE: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Victim {
    Receiver,
    /// The group's leader, which sends the snapshot.
    Donor,
    Directory,
    /// The replica that the move replaces.
    Leaver,
}

async fn play(harness: &mut Harness) -> Result<()> {
    let old = old_payments(harness).await?;
    // With these settings, small shards keep splitting, and there is only one move at a time, so that a fault can be
    // aimed at it.
    let split_coins = (harness.report.coins / 32).max(1);
    harness
        .operator
        .configure(|settings| (settings.split_coins, settings.moves_per_node) = (split_coins, 1))
        .await?;
    let mut targets = VecDeque::from([Victim::Receiver, Victim::Donor, Victim::Directory, Victim::Leaver]);

    let (founders, newcomers) = ([0, 1, 2], [3, 4, 5]);
    harness.bring_back(&newcomers)?;
    harness.wait_until_ready(&newcomers).await?;
    let mut strikes = strike_moves(harness, &mut targets, &old).await?;
    harness.settle().await?;

    scale_in::drain(harness, &founders).await?;
    strikes += strike_moves(harness, &mut targets, &old).await?;
    harness.wait_until(async |harness| scale_in::undrained(harness, &founders).await).await?;
    harness.destroy(&founders)?;
    replay(harness, &old).await;

    harness.report.figure("faults_in_mid_move", strikes as f64);
    harness.report.figure("shards", harness.operator.status().await?.shards.len() as f64);
    ensure!(strikes > 0, "no move was caught under way, so nothing was tested");
    Ok(())
}

/// Payments whose outputs are spent, and their spenders. Neither may do anything when it is sent again.
async fn old_payments(harness: &Harness) -> Result<Vec<SignedPayment>> {
    let recording_client = &harness.recording_client;
    let parents: Vec<_> =
        recording_client.mint(600, 1).await?.chunks(2).map(|coins| recording_client.scatter(coins)).collect();
    replay(harness, &parents).await;
    let children: Vec<_> =
        parents.iter().map(|parent| recording_client.take([parent.payment().spend(0)])).collect();
    replay(harness, &children).await;
    Ok([parents, children].concat())
}

/// Also tries to spend their inputs again, in case a replay revived them.
async fn replay(harness: &Harness, payments: &[SignedPayment]) {
    let recording_client = &harness.recording_client;
    at_once(payments, |payment| recording_client.ask_until_final(submit(payment))).await;
    let rivals = payments.iter().map(|payment| recording_client.take(payment.payment().inputs()));
    at_once(rivals, |rival| recording_client.ask_until_final(submit(&rival))).await;
}

async fn strike_moves(
    harness: &mut Harness,
    targets: &mut VecDeque<Victim>,
    old: &[SignedPayment],
) -> Result<usize> {
    let (mut strikes, mut last_busy) = (0, harness.now());
    while strikes < STRIKES_PER_CHANGE && harness.seconds_since(last_busy) < 10.0 {
        let status = harness.operator.status().await?;
        let Some(node) = aim(&status, targets[0]) else {
            harness.wait(LOOK_EVERY_S).await;
            continue;
        };
        harness.note(format_args!("aim at the {:?} of {:?}", targets[0], status.moves[0]));
        targets.rotate_left(1);
        harness.any_of(&MixedFault::ALL).strike(harness, node)?;
        strikes += 1;
        let seconds = harness.random.random_range(0.5..2.5);
        tokio::join!(replay(harness, old), tokio::time::sleep(std::time::Duration::from_secs_f64(seconds)));
        harness.end_faults()?;
        harness.wait_until_ready(&[node]).await?;
        last_busy = harness.now();
    }
    Ok(strikes)
}

fn aim(status: &ClusterStatus, target: Victim) -> Option<usize> {
    let moving = status.moves.first()?;
    let mut groups = status.shards.iter().chain([&status.directory]);
    let node = match target {
        Victim::Receiver => moving.to,
        Victim::Donor => groups.find(|group| group.group == moving.group)?.leader?,
        Victim::Directory => status.directory.leader?,
        Victim::Leaver => moving.from?,
    };
    numbers(status, [node]).pop()
}
