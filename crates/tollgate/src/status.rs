//! `tollgate status`.

use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use comfy_table::{Table, presets::NOTHING};
use serde::Serialize;
use tokio::task::JoinSet;
use tollgate_admin::{
    Admin, Alarm, AlarmKind, ClusterStatus, Error, MoveStatus, NodeState, NodeStatus, RaiseSchedule,
    RollCall, ShardStatus, TrafficStatus, WitnessLifecycle, WitnessStatus, ZoneStatus,
};
use tollgate_client::ConnectArgs;
use tollgate_topology::{ClusterFormat, NodeId};

use crate::endpoints::{Endpoints, refusal_code};
use crate::operate::print_json;

/// Beyond this many, shards are listed only on request. So are nodes and witnesses, except for a few that need attention.
const FEW_ROWS: usize = 32;
/// How many of those are listed, and how many moves.
const MOST_SAMPLES: usize = 10;
const MOST_ALARMS_OF_A_KIND: usize = 3;
/// A healthy directory answers at once, and one that is electing a leader nearly always within this time.
const DIRECTORY_PATIENCE: Duration = Duration::from_secs(2);

/// Show the cluster: nodes, witnesses, shards, leaders, balance, moves and alarms
///
/// If the directory does not answer, the endpoints ask every node and witness what it is waiting for.
#[derive(clap::Args)]
pub struct Args {
    /// List every shard, however many there are
    #[arg(long)]
    shards: bool,
    /// List every node, witness, shard, move and alarm, however many there are
    #[arg(long)]
    all: bool,
    /// Only ask every node and witness whether a zone may be restarted now, and fail if not
    #[arg(long, conflicts_with_all = ["shards", "all", "json"])]
    restartable: bool,
    /// With --restartable, ask about one node or witness instead, as a cluster with fewer than three zones must
    #[arg(long, requires = "restartable")]
    one_node: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let mut endpoints = Endpoints::of(&args.connect)?;
    if args.one_node {
        endpoints.ask(Admin::check_node_restartable).await.context("do not restart any node now")?;
        println!("Every replica has caught up. One node may be restarted.");
        return Ok(());
    }
    if args.restartable {
        endpoints.ask(Admin::check_restartable).await.context("do not restart any node now")?;
        println!("Every replica has caught up. One zone may be restarted.");
        return Ok(());
    }
    let status = tokio::select! {
        answer = endpoints.ask(Admin::status) => answer,
        Some(stall) = find_stall(&args) => return show_without_directory(&args, stall),
    };
    let status = match status {
        Err(error) if matches!(refusal_code(&error), Some("directory_unavailable" | "starting")) => {
            return show_without_directory(&args, ask_endpoints(&args, error.to_string()).await?);
        }
        status => status?,
    };
    // A node of an older build has no schedule.
    let raise = endpoints.ask(Admin::raise_schedule).await.ok();
    if args.json {
        return print_json(&FullStatus { status, raise });
    }
    print_summary(&status, raise);
    let header =
        ["NODE", "ID", "ZONE", "ROLE", "STATE", "REPLICAS", "LEADS", "COINS", "LOAD", "MEMORY", "API"];
    let is_plain = |node: &NodeStatus| node.up && node.state == NodeState::Active;
    if !args.all && status.nodes.len() > FEW_ROWS {
        println!();
        print_table(
            ["ZONE", "NODES", "UP", "LEADS", "LOAD", "FULLEST"],
            status.zones.iter().map(|it| zone_row(it, &status)),
        );
    }
    print_list(header, &status.nodes, args.all, is_plain, node_row);
    let header = ["WITNESS", "ID", "ZONE", "STATE", "GROUPS", "SYNC", "ADDRESS"];
    print_list(
        header,
        &status.witnesses,
        args.all,
        |it| it.up,
        |it| witness_row(it, status.groups_of(it.id)),
    );
    if args.shards || args.all || status.shards.len() <= FEW_ROWS {
        println!();
        let rows = status.groups().map(shard_row);
        print_table(["SHARD", "LEADER", "REPLICAS", "COINS", "SIZE", "LOAD", "LAG", "WITNESSES"], rows);
    }
    let move_row = |it: &MoveStatus| {
        let copied = format!("{} of about {}", ByteSize(it.copied_bytes), ByteSize(it.total_bytes));
        [it.group.to_string(), or_dash(it.from), it.to.to_string(), copied]
    };
    print_list(["MOVING", "FROM", "TO", "COPIED"], &status.moves, args.all, |_| false, move_row);
    print_alarms(&status.alarms, args.all);
    Ok(())
}

/// Prints a short list whole. Of a long one, it prints a few items that are not plain.
fn print_list<T, const N: usize>(
    header: [&str; N],
    items: &[T],
    all: bool,
    is_plain: impl Fn(&T) -> bool,
    row: impl Fn(&T) -> [String; N],
) {
    let is_whole = all || items.len() <= FEW_ROWS;
    let mut shown = Vec::from_iter(items.iter().filter(|it| is_whole || !is_plain(it)));
    shown.truncate(if is_whole { items.len() } else { MOST_SAMPLES });
    let hidden = items.len() - shown.len();
    if !shown.is_empty() {
        println!();
        print_table(header, shown.into_iter().map(row));
        if hidden > 0 {
            println!("and {hidden} more, which --all lists");
        }
    }
}

#[derive(Serialize)]
struct FullStatus {
    #[serde(flatten)]
    status: ClusterStatus,
    raise: Option<RaiseSchedule>,
}

/// What the endpoints report while the directory does not answer.
#[derive(Default, Serialize)]
struct PartialStatus {
    directory_unavailable: String,
    silent_endpoints: Vec<String>,
    /// What each node that has yet to join is waiting for.
    starting: Vec<String>,
    /// Why each of the other endpoints that answered would not say more.
    refusals: Vec<String>,
    /// That of the endpoint which reaches most nodes.
    roll_call: Option<RollCall>,
    alarms: Vec<Alarm>,
}

/// Waits briefly for the directory, and then asks the endpoints what they wait for. Returns `None` if none is stuck,
/// since it is then worth waiting longer for the directory.
async fn find_stall(args: &Args) -> Option<PartialStatus> {
    tokio::time::sleep(DIRECTORY_PATIENCE).await;
    let silence = format!("the directory does not answer within {} s", DIRECTORY_PATIENCE.as_secs());
    let status = ask_endpoints(args, silence).await.ok()?;
    let is_stall = |alarm: &Alarm| alarm.kind <= AlarmKind::NoLeader;
    status.alarms.iter().any(is_stall).then_some(status)
}

async fn ask_endpoints(args: &Args, directory_unavailable: String) -> Result<PartialStatus> {
    let mut asking = JoinSet::new();
    for endpoint in args.connect.endpoints()? {
        let (url, admin) = (endpoint.url().to_owned(), crate::last_resort::admin(endpoint)?);
        asking.spawn(async move { admin.roll_call().await.map_err(|error| (url, error)) });
    }
    let mut status = PartialStatus { directory_unavailable, ..Default::default() };
    for answer in asking.join_all().await {
        match answer {
            Ok(called) => {
                status.roll_call = status.roll_call.into_iter().chain([called]).max_by_key(RollCall::nodes_up)
            }
            Err((_, Error::Refused { code, message, .. })) if code == "starting" => {
                status.starting.push(message)
            }
            Err((url, Error::Refused { message, .. })) => {
                status.refusals.push(format!("{url} is up, but {message}"))
            }
            Err((url, _)) => status.silent_endpoints.push(url),
        }
    }
    status.silent_endpoints.sort();
    status.refusals.sort();
    status.alarms.extend(status.roll_call.iter().flat_map(|it| it.alarms.clone()));
    Ok(status)
}

fn show_without_directory(args: &Args, status: PartialStatus) -> Result<()> {
    if args.json {
        return print_json(&status);
    }
    println!("ALARM directory_unavailable: {}", status.directory_unavailable);
    println!();
    if let Some(called @ RollCall { caller, nodes, witnesses, shards, shards_led, .. }) = &status.roll_call {
        println!("nodes    {} of {} answer {caller}", called.nodes_up(), nodes.len());
        println!("witness  {} of {} up", witnesses.iter().filter(|it| it.up).count(), witnesses.len());
        println!("shards   {shards_led} of {shards} have a leader among those nodes");
    }
    status.silent_endpoints.iter().for_each(|url| println!("No answer from {url}"));
    status.starting.iter().chain(&status.refusals).for_each(|reason| println!("{reason}"));
    if status.roll_call.is_none() && !status.refusals.is_empty() {
        println!(
            "\nMost nodes or witnesses may be down or cut off. Start them with the disks that they had.\n\
             To see which, name every node in --endpoints, or set TOLLGATE_ADMIN_DIR to the folder with ca.key."
        );
    }
    print_alarms(&status.alarms, args.all);
    Ok(())
}

fn print_alarms(alarms: &[Alarm], all: bool) {
    if !alarms.is_empty() {
        println!();
    }
    for alike in alarms.chunk_by(|one, next| one.kind == next.kind) {
        let (kind, most) = (label(alike[0].kind), if all { alike.len() } else { MOST_ALARMS_OF_A_KIND });
        alike.iter().take(most).for_each(|alarm| println!("ALARM {kind}: {}", alarm.message));
        if alike.len() > most {
            println!("ALARM {kind}: and {} more, which --all lists", alike.len() - most);
        }
    }
}

fn print_summary(status: &ClusterStatus, raise: Option<RaiseSchedule>) {
    let up = status.nodes.iter().filter(|node| node.up).count();
    let led = status.shards.iter().filter(|shard| shard.leader.is_some()).count();
    let coins: u64 = status.shards.iter().map(|shard| shard.coins).sum();
    let load: u64 = status.shards.iter().map(|shard| u64::from(shard.load)).sum();
    println!("nodes    {up} of {} up, in {} zones", status.nodes.len(), status.zones.len());
    let witnesses_up = status.witnesses.iter().filter(|it| it.up).count();
    match status.witnesses.len() {
        0 => println!("witness  none, so every answer waits for the archive"),
        all => println!("witness  {witnesses_up} of {all} up"),
    }
    println!("build    {}", builds(status));
    match status.format {
        ClusterFormat { in_use, required } if in_use == required => {
            println!("format   {in_use}{}", raise.map(explain_raise).unwrap_or_default())
        }
        ClusterFormat { in_use, required } => {
            println!("format   {in_use}; run `tollgate upgrade` to finish the raise to {required}")
        }
    }
    let is_up = |id: &&NodeId| status.nodes.iter().any(|node| node.id == **id && node.up);
    let wanted = usize::from(status.replication);
    let copies =
        match status.shards.iter().filter(|it| it.voters.iter().filter(is_up).count() < wanted).count() {
            0 => format!("{wanted} replicas of each"),
            short => format!("{short} have fewer than {wanted} replicas up"),
        };
    println!("shards   {led} of {} have a leader; {copies}", status.shards.len());
    println!("ledger   {coins} coins; {load} requests/s");
    let TrafficStatus { accepted, rejected, deferred, p99_ms, .. } = status.traffic;
    let p99 = p99_ms.map(|ms| format!("; p99 about {ms:.0} ms")).unwrap_or_default();
    println!("payments {accepted}/s accepted, {rejected}/s rejected, {deferred}/s told to retry{p99}");
    let work = match status.moves_left {
        _ if status.settled => "settled".into(),
        0 => "not settled yet".into(),
        moves => format!("{moves} moves to go"),
    };
    if let Some(zone) = &status.settings.leader_zone {
        let there = status.shards.iter().filter(|it| is_in_zone(it.leader, zone, status)).count();
        println!("leaders  {there} of {} are in the leader zone, {zone}", status.shards.len());
    }
    println!("balance  the busiest node has {:.2} times the mean load; {work}", status.balance);
}

fn explain_raise(schedule: RaiseSchedule) -> String {
    match schedule {
        RaiseSchedule::NothingNewer => String::new(),
        RaiseSchedule::Held => "; held until `tollgate upgrade --release`".into(),
        RaiseSchedule::Waiting { reasons } => format!("; no raise is due, since {}", reasons.join("; ")),
        RaiseSchedule::Due { in_s: 0 } => "; the raise is due now".into(),
        RaiseSchedule::Due { in_s } => format!(
            "; the raise is due in {}, and then the older build cannot be put back. `tollgate upgrade --hold` stops it",
            humantime::format_duration(Duration::from_secs(in_s))
        ),
    }
}

/// During a rolling upgrade it names who runs each.
fn builds(status: &ClusterStatus) -> String {
    let nodes = status.nodes.iter().filter_map(|it| Some((it.build.as_ref().filter(|_| it.up)?, &*it.name)));
    let witnesses =
        status.witnesses.iter().filter_map(|it| Some((&it.process.as_ref()?.build, &*it.profile.name)));
    let mut builds = std::collections::BTreeMap::<_, Vec<_>>::new();
    nodes.chain(witnesses).for_each(|(build, name)| builds.entry(build).or_default().push(name));
    let describe = |(build, names): (&&String, &Vec<&str>)| match builds.len() {
        1 => build.to_string(),
        _ if names.len() > FEW_ROWS => format!("{build} on {} machines", names.len()),
        _ => format!("{build} on {}", names.join(", ")),
    };
    Vec::from_iter(builds.iter().map(describe)).join("; ")
}

fn is_in_zone(node: Option<NodeId>, zone: &str, status: &ClusterStatus) -> bool {
    status.nodes.iter().any(|it| Some(it.id) == node && it.zone == zone)
}

fn zone_row(zone: &ZoneStatus, status: &ClusterStatus) -> [String; 6] {
    let nodes = || status.nodes.iter().filter(|it| it.zone == zone.name);
    [
        zone.name.clone(),
        zone.nodes.to_string(),
        zone.up.to_string(),
        nodes().map(|it| it.leaders).sum::<u32>().to_string(),
        format!("{}/s", zone.load),
        ByteSize(nodes().map(|it| it.memory.used_bytes).max().unwrap_or(0)).to_string(),
    ]
}

fn node_row(node: &NodeStatus) -> [String; 11] {
    let silence = if node.up { String::new() } else { format!(", DOWN for {} s", node.silent_s) };
    [
        node.name.clone(),
        node.id.to_string(),
        node.zone.clone(),
        label(node.role),
        label(node.state) + &silence,
        node.replicas.to_string(),
        node.leaders.to_string(),
        node.coins.to_string(),
        format!("{}/s", node.load),
        ByteSize(node.memory.used_bytes).to_string(),
        node.api_address.clone(),
    ]
}

fn witness_row(witness: &WitnessStatus, groups: usize) -> [String; 7] {
    let state = match witness.lifecycle {
        WitnessLifecycle::Active { trio } => format!("trio {trio}"),
        WitnessLifecycle::Spare => "spare".into(),
        WitnessLifecycle::Leaving | WitnessLifecycle::Removed => "leaving".into(),
    };
    let remark = match &witness.process {
        None => ", DOWN",
        Some(process) if !process.has_read_archive => ", archive unread",
        Some(_) => "",
    };
    [
        witness.profile.name.clone(),
        witness.id.to_string(),
        witness.profile.zone.clone(),
        state + remark,
        groups.to_string(),
        witness.process.as_ref().map_or("-".into(), |it| format!("{:.1} ms", it.sync_us as f64 / 1e3)),
        witness.profile.peer_address.clone(),
    ]
}

fn shard_row(shard: &ShardStatus) -> [String; 8] {
    [
        shard.group.to_string(),
        or_dash(shard.leader),
        Vec::from_iter(shard.voters.iter().map(NodeId::to_string)).join(" "),
        shard.coins.to_string(),
        ByteSize(shard.bytes).to_string(),
        format!("{}/s", shard.load),
        shard.lag.to_string(),
        Vec::from_iter(shard.witnesses.iter().map(ToString::to_string)).join(" "),
    ]
}

fn or_dash(node: Option<NodeId>) -> String {
    node.map_or("-".into(), |node| node.to_string())
}

/// The word for a variant that JSON uses too.
pub fn label(variant: impl Serialize) -> String {
    serde_json::to_string(&variant).unwrap_or_default().replace('"', "")
}

pub fn print_table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) {
    let mut table = Table::new();
    table.load_style(NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    println!("{}", table.trim_fmt());
}
