//! Commands that act on a running cluster's nodes and settings.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tollgate_admin::{Admin, ClusterStatus, Error, NodeState, NodeStats, NodeStatus, Settings};
use tollgate_client::ConnectArgs;
use tollgate_node::config::{merge, parse_setting};
use tollgate_topology::NodeId;
use toml::Table;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A command stops watching once none of its endpoints has answered for this long.
const WATCH_PATIENCE: Duration = Duration::from_secs(120);

/// One for each endpoint.
pub fn admins(args: &ConnectArgs) -> Result<Vec<Admin>> {
    args.endpoints()?.into_iter().map(crate::last_resort::admin).collect()
}

/// The first of the endpoints that answers at all.
pub async fn connect(args: &ConnectArgs) -> Result<Admin> {
    Ok(ask_first(args, async |admin| admin.stats().await).await?.0)
}

/// Makes the first request at one endpoint after another, and returns the node that has answered, with its answer.
pub async fn ask_first<T>(
    args: &ConnectArgs,
    ask: impl AsyncFn(&Admin) -> Result<T, Error>,
) -> Result<(Admin, Result<T, Error>)> {
    let (mut unreachable, mut starting) = (None, None);
    for admin in admins(args)? {
        match ask(&admin).await {
            Err(Error::Unreachable(error)) => unreachable = Some(error),
            answer if matches!(&answer, Err(Error::Refused { code, .. }) if code == "starting") => {
                starting = Some((admin, answer))
            }
            answer => return Ok((admin, answer)),
        }
    }
    if let Some(refusal) = starting {
        return Ok(refusal);
    }
    Err(unreachable.context("there is no endpoint")?).context(
        "cannot reach the cluster; start one with `tollgate up`, or give --endpoints \
         (for a secure one, with https and --ca)",
    )
}

/// Prefers a working node other than this one, which could not see its own removal through.
async fn connect_beside(args: &ConnectArgs, node: &str) -> Result<Admin> {
    for admin in admins(args)? {
        let is_other = |it: NodeStats| it.name != node && node.trim_start_matches('n') != it.id.to_string();
        if admin.stats().await.is_ok_and(is_other) {
            return Ok(admin);
        }
    }
    connect(args).await
}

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
    let admin = connect(&to).await?;
    admin.drain(&node).await?;
    println!("Draining {node}. It goes on without this command.");
    if no_wait { Ok(()) } else { watch_drain(&to, &node).await }
}

/// Prints what `progress` makes of the cluster's status whenever that changes, until it returns `None`.
pub async fn watch(
    admins: Vec<Admin>,
    what: &str,
    mut progress: impl FnMut(ClusterStatus) -> Result<Option<String>>,
) -> Result<()> {
    let (mut asked, mut heard_at, mut shown) = (0, Instant::now(), String::new());
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let status = match admins[asked % admins.len()].status().await {
            Err(error @ Error::Unreachable(_)) if heard_at.elapsed() > WATCH_PATIENCE => {
                return Err(error)
                    .context(format!("cannot reach the cluster to watch the {what}, which goes on"));
            }
            Err(error @ (Error::Unreachable(_) | Error::Refused { retry: true, .. })) => {
                if matches!(error, Error::Refused { .. }) {
                    heard_at = Instant::now();
                }
                asked += 1;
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

async fn watch_drain(to: &ConnectArgs, node: &str) -> Result<()> {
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
    watch(admins(to)?, "drain", progress).await?;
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
    connect(&args.connect).await?.undrain(&args.node).await?;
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
    let removed = connect_beside(&to, &node).await?.remove(&node).await?;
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
    let admin = connect(&args.connect).await?;
    let before = admin.status().await?.settings;
    let mut table = Table::try_from(&before)?;
    args.changes.into_iter().for_each(|change| merge(&mut table, change));
    let settings: Settings = table.try_into()?;
    if settings != before {
        admin.configure(&settings).await?;
    }
    if args.json {
        return print_json(&settings);
    }
    print!("{}", Table::try_from(&settings)?);
    Ok(())
}
