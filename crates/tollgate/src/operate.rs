//! Commands that act on a running cluster's nodes and settings.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tollgate_admin::{Admin, ClusterStatus, Error, NodeState, NodeStatus, Settings, Vouch, VouchHere};
use tollgate_client::ConnectArgs;
use tollgate_node::config::{merge, parse_setting};
use tollgate_topology::NodeId;
use toml::Table;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A command stops watching once none of its endpoints has answered for this long.
const WATCH_PATIENCE: Duration = Duration::from_secs(120);
/// A vouch covers no process that started more than this long after the command.
const LIST_STARTS_WITHIN: Duration = Duration::from_secs(15);

const VOUCH_RISK: &str = "\
A replica that restarts waits to hear from the others of its shard, because its disk may have gone back in
time without showing it. Vouching lets it go on without those that stay silent. It covers only
the processes that are running now: a node that starts again needs another vouch.

If a disk that you vouch for was restored from a backup or a snapshot, or lost writes that it had synced,
ACKNOWLEDGED PAYMENTS CAN BE LOST AND THEIR COINS SPENT AGAIN. Bring the missing node back instead, if you can.";

/// The first of the endpoints that answers at all.
pub async fn connect(args: &ConnectArgs) -> Result<Admin> {
    let (mut unreachable, mut starting) = (None, None);
    for endpoint in args.endpoints()? {
        let admin = Admin::new(endpoint)?;
        match admin.stats().await {
            Err(Error::Unreachable(error)) => unreachable = Some(error),
            Err(Error::Refused { code, .. }) if code == "starting" => starting = Some(admin),
            Ok(_) | Err(Error::Refused { .. }) => return Ok(admin),
        }
    }
    if let Some(admin) = starting {
        return Ok(admin);
    }
    Err(unreachable.context("there is no endpoint")?).context(
        "cannot reach the cluster; start one with `tollgate up`, or give --endpoints \
         (for a secure one, with https and --ca)",
    )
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
    to: &ConnectArgs,
    what: &str,
    mut progress: impl FnMut(ClusterStatus) -> Result<Option<String>>,
) -> Result<()> {
    let admins = to.endpoints()?.into_iter().map(Admin::new).collect::<Result<Vec<_>, _>>()?;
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
    let mut id = None;
    let progress = |status: ClusterStatus| {
        id = id.or_else(|| find_drained(&status.nodes, node));
        let found = status.nodes.iter().find(|it| Some(it.id) == id);
        let found = found.filter(|it| !matches!(it.state, NodeState::Replaced | NodeState::Removed));
        let found = found.with_context(|| format!("{node} has been removed or replaced"))?;
        ensure!(found.state != NodeState::Active, "the drain was called off");
        Ok((found.state != NodeState::Drained).then(|| format!("{} replicas left", found.replicas)))
    };
    watch(to, "drain", progress).await?;
    println!("{node} is empty. Switch it off; to forget it for good: tollgate node remove {node}");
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
    /// Remove it even though these shards, which the refusal names, may be lost for good
    #[arg(long, value_name = "SHARDS", value_delimiter = ',')]
    accept_loss: Vec<String>,
    #[command(flatten)]
    target: NodeArgs,
}

pub async fn remove(
    RemoveArgs { accept_loss, target: NodeArgs { node, connect: to } }: RemoveArgs,
) -> Result<()> {
    let removed = connect(&to).await?.remove_accepting_loss(&node, &accept_loss).await?;
    match Vec::from_iter(removed.namesakes.iter().map(|id| format!("n{id}"))).join(", ") {
        others if others.is_empty() => println!("{node} is removed, and its certificate no longer works."),
        others => {
            println!("{node} is removed. Its certificate still works, since {others} has the same name.")
        }
    }
    Ok(())
}

/// Let a stalled shard continue, on your assurance that disks have not been rolled back
#[derive(clap::Args)]
#[command(after_long_help = VOUCH_RISK, group(clap::ArgGroup::new("whom").required(true)))]
pub struct VouchArgs {
    /// Vouch for this node's disk
    #[arg(group = "whom")]
    node: Option<String>,
    /// Vouch for every running node's disk, as when nodes must restart while a zone is out
    #[arg(long, group = "whom")]
    all: bool,
    /// Vouch for the disks of the nodes at --endpoints. It works even if no other node can reach them
    #[arg(long, group = "whom")]
    here: bool,
    /// With --here, vouch only for these shards, named as in `status --shards`, or `directory`
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with_all = ["node", "all"])]
    shards: Vec<String>,
    /// For how long
    #[arg(long = "for", value_name = "TIME", default_value = "5min", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// I have read what this risks
    #[arg(long)]
    accept_risk: bool,
    /// With --here, cover even replicas that the node knows or suspects to be behind. Only for a partner gone for good
    #[arg(long, conflicts_with_all = ["node", "all"])]
    accept_loss: bool,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn vouch(args: VouchArgs) -> Result<()> {
    eprintln!("{VOUCH_RISK}\n");
    ensure!(args.accept_risk, "nothing was done; to go ahead, add --accept-risk");
    let seconds = args.duration.as_secs().try_into().context("--for is too long")?;
    let (mut vouched, mut running) = (Vec::new(), 0);
    if args.here {
        // The variable usually lists the whole cluster, and says nothing of which disks the operator has checked.
        let is_named = std::env::args_os().any(|arg| arg.as_encoded_bytes().starts_with(b"--endpoint"));
        ensure!(
            is_named || args.connect.endpoints.is_empty(),
            "nothing was done; --here takes no nodes from TOLLGATE_ENDPOINTS, so name them with --endpoints"
        );
        let mut done = Vec::new();
        for endpoint in args.connect.endpoints()? {
            let (url, admin) = (endpoint.url().to_owned(), Admin::new(endpoint)?);
            let whole_disk = args.shards.is_empty().then_some(None);
            for shard in args.shards.iter().cloned().map(Some).chain(whole_disk) {
                let target = shard.as_ref().map_or(url.clone(), |shard| format!("{shard} at {url}"));
                let vouch = VouchHere { shard, seconds, accept_loss: args.accept_loss };
                admin.vouch_here(&vouch).await.with_context(|| match done.is_empty() {
                    true => format!("stopped at {target}"),
                    false => format!("vouched for {}, and stopped at {target}", done.join(", ")),
                })?;
                done.push(target);
            }
            vouched.push(url);
        }
    } else {
        let began = Instant::now();
        let admin = connect(&args.connect).await?;
        let starts = admin.starts(args.node.as_deref()).await.context("nothing was vouched for")?;
        ensure!(
            began.elapsed() < LIST_STARTS_WITHIN,
            "nothing was vouched for: it took so long to find the running processes that some may be newer than this \
             command. Try again, with --endpoints of a node that answers"
        );
        running = starts.len();
        vouched = admin.vouch(&Vouch { starts, seconds }).await?;
    }
    let duration = humantime::format_duration(args.duration);
    println!("Vouched for {}: for {duration}, or until the process ends.", vouched.join(", "));
    if running > vouched.len() {
        println!(
            "That leaves out {} of the {running} running nodes. Such a node has replicas in doubt or did not answer, and may have \
             taken the vouch for its other replicas all the same. A restart ends that.",
            running - vouched.len()
        );
    }
    Ok(())
}

/// Show or change the settings of the whole cluster
#[derive(clap::Args)]
#[command(after_long_help = "Settings:
  balancing          whether to even out the work; drains and repairs go on regardless
  split_coins        a shard with more coins than this is split
  max_lifetime_s     how far ahead a payment's expiry may lie
  horizon_grace_s    how long after its expiry a payment is answered for without the archive
  grace_s            how long a node may be silent before its replicas are rebuilt elsewhere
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
    let mut table = Table::try_from(before)?;
    args.changes.into_iter().for_each(|change| merge(&mut table, change));
    let settings: Settings = table.clone().try_into()?;
    if settings != before {
        admin.configure(&settings).await?;
    }
    if args.json {
        return print_json(&settings);
    }
    print!("{table}");
    Ok(())
}
