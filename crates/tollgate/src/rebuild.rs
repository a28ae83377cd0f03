//! `tollgate node rebuild`: brings back the groups that have lost most of their disks.

use std::time::Duration;

use anyhow::{Result, bail};
use tollgate_admin::{AlarmKind, ClusterStatus, LostNodes, ShardStatus};
use tollgate_client::ConnectArgs;

use crate::endpoints::Endpoints;
use crate::last_resort::ProofArgs;
use crate::operate::watch;

/// A rebuild is an election and a few entries, and copies nothing.
const PATIENCE: Duration = Duration::from_secs(30);

/// Go on without nodes whose disks are lost, when shards have no majority left
///
/// Each such shard, and the directory, goes on from its surviving replica if the witnesses prove that it has every committed
/// entry. So this loses no payment, even if the nodes were only cut off. Where the survivor lags, nothing is changed.
#[derive(clap::Args)]
pub struct Args {
    /// Every lost node, as in `tollgate status`
    #[arg(required = true)]
    nodes: Vec<String>,
    #[command(flatten)]
    proof: ProofArgs,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(Args { nodes, proof, connect: to }: Args) -> Result<()> {
    // A shard that has one replica confirms no token.
    let mut endpoints = Endpoints::of(&to)?.with_key_in(&proof.admin_dir);
    let silent = proof.declare(&mut endpoints, &LostNodes { nodes }).await?.silent_nodes;
    if !silent.is_empty() {
        println!("No answer came from {}. Start them, or name them too.", silent.join(", "));
    }
    let mut why = "the directory has not come back; see the logs of its surviving node".to_string();
    let progress = |status: ClusterStatus| {
        let groups = status.shards.iter().chain([&status.directory]);
        let left = groups.filter(|group| !has_majority(&status, group)).count();
        let alarms = status.alarms.iter().filter(|it| it.kind == AlarmKind::AwaitingWitnesses);
        why = alarms
            .fold(format!("{left} shards still have no majority"), |text, it| text + "\n  " + &it.message);
        Ok((left > 0).then(|| format!("{left} shards left")))
    };
    match tokio::time::timeout(PATIENCE, watch(&mut endpoints, "rebuild", progress)).await {
        Ok(watched) => watched?,
        Err(_) => {
            bail!("{why}\nIf a survivor lacks an entry, put a lost disk back or run `tollgate restore`")
        }
    }
    println!("Every shard has a majority, and no payment is lost.");
    println!("One with a single replica takes payments once it has a second, so start or add nodes now.");
    Ok(())
}

fn has_majority(status: &ClusterStatus, group: &ShardStatus) -> bool {
    let up = status.nodes.iter().filter(|node| node.up && group.voters.contains(&node.id)).count();
    group.leader.is_some() && 2 * up > group.voters.len()
}
