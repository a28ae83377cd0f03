//! Commands that act on a running cluster's nodes and settings.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tollgate_admin::{Admin, ClusterStatus, NodeState, NodeStats, NodeStatus, Settings};
use tollgate_client::ConnectArgs;
use tollgate_node::config::{merge, parse_setting};
use tollgate_topology::NodeId;
use toml::Table;

use crate::endpoints::{Endpoints, may_pass, refusal_code};

const STATS_WITHIN: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A command stops watching once none of its endpoints has answered for this long.
const WATCH_PATIENCE: Duration = Duration::from_secs(120);

pub fn print_json(value: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(value)?);
    Ok(())
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's name or ID, as in `tollgate status`
    node: String,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Move everything off a node, so that it can be switched off
///
/// Payments go on meanwhile. A drain that would leave a shard unsafe is refused, with the reason.
#[derive(clap::Args)]
pub struct DrainArgs {
    /// Return once the drain has begun
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    target: NodeArgs,
}

pub async fn drain(DrainArgs { no_wait, target: NodeArgs { node, connect: to } }: DrainArgs) -> Result<()> {
    let mut endpoints = Endpoints::of(&to)?;
    endpoints.ask(async |admin| admin.drain(&node).await).await?;
    println!("Draining {node}. It goes on without this command.");
    if no_wait { Ok(()) } else { watch_drain(&mut endpoints, &node).await }
}

/// Prints what `progress` makes of the cluster's status whenever that changes, until it returns `None`.
pub async fn watch(
    endpoints: &mut Endpoints,
    what: &str,
    mut progress: impl FnMut(ClusterStatus) -> Result<Option<String>>,
) -> Result<()> {
    let (mut heard_at, mut shown) = (Instant::now(), String::new());
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let status = match endpoints.ask(Admin::status).await {
            Err(error) if may_pass(&error) => {
                if refusal_code(&error).is_some() {
                    heard_at = Instant::now();
                } else if heard_at.elapsed() > WATCH_PATIENCE {
                    return Err(error.context(format!("cannot watch the {what}, which goes on")));
                }
                continue;
            }
            status => status?,
        };
        heard_at = Instant::now();
        let Some(line) = progress(status)? else { return Ok(()) };
        if line != shown {
            println!("{line}");
            shown = line;
        }
    }
}

async fn watch_drain(endpoints: &mut Endpoints, node: &str) -> Result<()> {
    let (mut id, mut is_up) = (None, true);
    let progress = |status: ClusterStatus| {
        id = id.or_else(|| find_drained(&status.nodes, node));
        let found = status.nodes.iter().find(|it| Some(it.id) == id);
        let found = found.filter(|it| !matches!(it.state, NodeState::Replaced | NodeState::Removed));
        let found = found.with_context(|| format!("{node} has been removed or replaced"))?;
        ensure!(found.state != NodeState::Active, "the drain was called off");
        let is_voter =
            status.shards.iter().chain([&status.directory]).any(|it| it.voters.contains(&found.id));
        let why = if is_voter {
            ""
        } else {
            ", until their shards are shown to have all their payments. See `tollgate status`"
        };
        is_up = found.up;
        Ok((found.state != NodeState::Drained).then(|| format!("{} replicas left{why}", found.replicas)))
    };
    watch(endpoints, "drain", progress).await?;
    let state = if is_up { "is empty. Switch it off" } else { "is down, and no shard counts on it" };
    println!("{node} {state}; to forget it for good: tollgate node remove {node}");
    Ok(())
}

/// A name comes before an ID, as it does at the nodes. Of several nodes with one name, it is the one that is draining.
fn find_drained(nodes: &[NodeStatus], name: &str) -> Option<NodeId> {
    let named = nodes.iter().filter(|it| it.name == name);
    let named = named.max_by_key(|it| (matches!(it.state, NodeState::Draining | NodeState::Drained), it.up));
    named.map(|it| it.id).or_else(|| name.trim_start_matches('n').parse().ok().map(NodeId))
}

pub async fn undrain(args: NodeArgs) -> Result<()> {
    Endpoints::of(&args.connect)?.ask(async |admin| admin.undrain(&args.node).await).await?;
    println!("{} takes work again.", args.node);
    Ok(())
}

/// Remove a node that is drained or permanently dead, and revoke its certificate
///
/// This cannot be undone, so it is refused unless every shard of the node has a serving majority without it. A name
/// stands for every ID that the node has had. An ID removes one of its disks alone, and leaves the certificate to the rest.
#[derive(clap::Args)]
pub struct RemoveArgs {
    #[command(flatten)]
    target: NodeArgs,
}

pub async fn remove(RemoveArgs { target: NodeArgs { node, connect: to } }: RemoveArgs) -> Result<()> {
    let mut endpoints = Endpoints::of(&to)?;
    // The node itself could not see its removal through.
    let is_other = |it: NodeStats| it.name != node && node.trim_start_matches('n') != it.id.to_string();
    let is_fit = async |admin: &Admin| admin.is_ready().await && admin.stats().await.is_ok_and(is_other);
    endpoints.prefer(STATS_WITHIN, is_fit).await;
    let removed = endpoints.ask(async |admin| admin.remove(&node).await).await?;
    match Vec::from_iter(removed.namesakes.iter().map(|id| format!("n{id}"))).join(", ") {
        others if others.is_empty() => println!("{node} is removed, and its certificate no longer works."),
        others => {
            println!("{node} is removed. Its certificate still works, since {others} has the same name.")
        }
    }
    Ok(())
}

/// Show or change the settings of the whole cluster
#[derive(clap::Args)]
#[command(after_long_help = "Settings:
  balancing          whether to even out the work and relieve full nodes; drains and repairs go on regardless
  split_coins        a shard with more coins than this is split
  max_lifetime_s     how far ahead a payment's expiry may lie
  horizon_grace_s    how long after its expiry a payment is answered for without the archive
  grace_s            how long a node may be silent before its replicas are rebuilt elsewhere
  leader_zone        the zone whose nodes lead whenever they can, to save bytes between zones; \"\" for none
  moves_per_node     how many replicas a node may send, and receive, at once
  replicas_per_node  how finely to divide the work, if not by the size of the cluster")]
pub struct ConfigureArgs {
    #[arg(value_name = "KEY=VALUE", value_parser = parse_setting)]
    changes: Vec<Table>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn configure(args: ConfigureArgs) -> Result<()> {
    let change = async |admin: &Admin| {
        // A leader that has been deposed still gives a status, and the other settings would go back to what it knew.
        admin.catch_up().await?;
        let mut table = Table::try_from(admin.status().await?.settings)?;
        args.changes.iter().for_each(|change| merge(&mut table, change.clone()));
        let settings: Settings = table.try_into()?;
        if !args.changes.is_empty() {
            admin.configure(&settings).await?;
        }
        anyhow::Ok(settings)
    };
    let settings = Endpoints::of(&args.connect)?.ask(change).await?;
    if args.json {
        return print_json(&settings);
    }
    print!("{}", Table::try_from(&settings)?);
    Ok(())
}
