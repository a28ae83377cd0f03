//! `tollgate up`: a cluster on this machine, until Ctrl-C.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};
use tollgate_local::{Addresses, LocalCluster, Spec};
use tollgate_node::ArchiveLocation;

const INDEX_WITHIN: Duration = Duration::from_secs(10);
const DEFAULT_NODES: usize = 3;
const DEFAULT_PORT: u16 = 7400;
const DEFAULT_DIR: &str = "tollgate-data";
const THINGS_TO_TRY: [&str; 6] =
    ["wallet new", "wallet mint 1000", "wallet pay <address> 250", "status", "audit", "--help"];

/// Start a cluster on this machine, and run it until Ctrl-C
///
/// Each node, and each of three witnesses, is a process of its own, with real sockets, disks and certificates, on loopback only.
/// The data is kept, so the next `up` carries on from where this one stopped.
#[derive(clap::Args)]
pub struct Args {
    /// How many nodes. To add nodes, stop the cluster and start it with more [default: 3]
    #[arg(long, short, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: Option<u16>,
    /// Where to keep the cluster
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// The first node's port. The others follow it, peers use those 1,000 higher, and witnesses those 2,000 and 3,000 higher.
    /// The index listens 4,000 higher
    /// [default: 7400]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..60_000))]
    port: Option<u16>,
    /// Require TLS and credentials on the public API, as in production
    #[arg(long)]
    secure: bool,
    /// A key of node.toml, for every node and witness, during this run
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let _lock = lock(&args.dir)?;
    let mut cluster = prepare(&args)?;
    tokio::select! {
        failure = serve(&mut cluster, &args) => failure?,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    println!("\nStopping. The data stays in {}.", args.dir.display());
    tokio::select! {
        () = cluster.stop() => {}
        _ = interrupt.recv() => {}
    }
    Ok(())
}

/// Keeps a second `up` away from the folder, for as long as the returned file is open.
fn lock(dir: &Path) -> Result<File> {
    let open = tollgate_durable::create_folder(dir).and_then(|()| File::open(dir));
    let folder = open.with_context(|| format!("cannot create {}", dir.display()))?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => {
            bail!("the cluster in {} is already running; stop its `up` first", dir.display())
        }
        Err(TryLockError::Error(error)) => {
            Err(error).with_context(|| format!("cannot lock {}", dir.display()))
        }
    }
}

fn prepare(args: &Args) -> Result<LocalCluster> {
    let mut cluster = match LocalCluster::open(&args.dir)? {
        Some(cluster) => cluster,
        None => {
            let addresses = Addresses::OwnPorts { first: args.port.unwrap_or(DEFAULT_PORT) };
            let spec = Spec::new(args.nodes.map_or(DEFAULT_NODES, usize::from));
            LocalCluster::create(&args.dir, Spec { addresses, secure: args.secure, ..spec })?
        }
    };
    let (dir, nodes, port) = (args.dir.display(), cluster.nodes().len(), cluster.node(0).api_address.port());
    let wanted = args.nodes.map_or(nodes, usize::from);
    ensure!(
        wanted >= nodes,
        "the cluster in {dir} has {nodes} nodes; choose another --dir for a smaller one"
    );
    ensure!(
        args.port.is_none_or(|it| it == port),
        "the cluster in {dir} uses port {port}; choose another --dir"
    );
    ensure!(
        !args.secure || cluster.spec().secure,
        "the cluster in {dir} is not secure; choose another --dir"
    );
    for _ in nodes..wanted {
        cluster.add_node()?;
    }
    let index = cluster.index_url();
    cluster.nodes_mut().iter_mut().for_each(|node| node.set("index_url", &index));
    for setting in &args.set {
        let Some((key, value)) = setting.split_once('=') else { bail!("a setting is written KEY=VALUE") };
        cluster.processes().for_each(|node| node.set(key, value));
    }
    Ok(cluster)
}

/// Returns only if the cluster cannot start, or once every node has gone.
async fn serve(cluster: &mut LocalCluster, args: &Args) -> Result<()> {
    println!("Starting {} nodes in {} ...", cluster.nodes().len(), args.dir.display());
    // The folder may have been moved, with its archive. The nodes report any store that is unusable.
    for store in cluster.archive_dirs() {
        let _ = ArchiveLocation::directory(store).declare_original().await;
    }
    cluster.start().await?;
    let _exporter = crate::export::start_beside(cluster)?;
    let (mut index, started) = (Some(crate::index::start_beside(cluster)?), Instant::now());
    // A wallet looks only once for an index that it has not been told of.
    while index.as_mut().is_some_and(|it| matches!(it.try_wait(), Ok(None)))
        && tokio::net::TcpStream::connect(cluster.index_address()).await.is_err()
        && started.elapsed() < INDEX_WITHIN
    {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    join_info(cluster, args);
    while cluster.nodes().iter().any(|node| node.pid().is_some()) {
        tokio::time::sleep(Duration::from_millis(200)).await;
        if index.take_if(|it| !matches!(it.try_wait(), Ok(None))).is_some() {
            println!("The index has ended. {} says why.", args.dir.join("index.log").display());
        }
        for node in cluster.processes() {
            if let Some(status) = node.exit_status() {
                node.kill();
                let config = node.dir().join("node.toml");
                println!(
                    "{} has ended ({status}). To start it: tollgate node -c {}",
                    node.name,
                    config.display()
                );
            }
        }
    }
    bail!("every node has ended")
}

/// Runs a command that serves the cluster, with a log of its own, for as long as the result is kept.
pub fn start_beside(
    cluster: &LocalCluster,
    name: &str,
    arguments: impl FnOnce(&mut Command) -> &mut Command,
) -> Result<Child> {
    let path = cluster.dir().join(name).with_extension("log");
    let log = File::options().create(true).append(true).open(&path);
    let mut command = Command::from(cluster.command());
    arguments(command.args([name, "--supervised"]));
    command.stderr(log.with_context(|| format!("cannot open {}", path.display()))?).stdout(Stdio::null());
    let child = command.stdin(Stdio::piped()).process_group(0).kill_on_drop(true).spawn();
    child.with_context(|| format!("cannot start `tollgate {name}`"))
}

fn join_info(cluster: &LocalCluster, args: &Args) {
    println!();
    for node in cluster.nodes() {
        println!(
            "  {:<9}  {}  {}  pid {}",
            node.name,
            node.zone,
            node.endpoint(),
            node.pid().unwrap_or_default()
        );
    }
    for witness in cluster.witnesses() {
        println!("  {}  {}  pid {}", witness.name, witness.zone, witness.pid().unwrap_or_default());
    }
    let (admin, first) = (args.dir.join("admin"), cluster.node(0));
    let (admin, index) = (admin.display(), cluster.index_url());
    println!("\nReady. In another terminal, try:\n");
    println!("  export TOLLGATE_ENDPOINTS={}", cluster.endpoints().join(","));
    println!("  export TOLLGATE_INDEX={index}");
    if cluster.spec().secure {
        println!("  export TOLLGATE_CA={admin}/ca.pem TOLLGATE_TOKEN_FILE={admin}/admin.token");
    }
    if args.dir != Path::new(DEFAULT_DIR) {
        println!("  export TOLLGATE_ADMIN_DIR={admin}");
    }
    let program = std::env::args().next().unwrap_or_default();
    for command in THINGS_TO_TRY {
        println!("  {program} {command}");
    }
    let credentials = match cluster.spec().secure {
        true => format!(r#"--cacert {admin}/ca.pem -H "Authorization: Bearer $(cat {admin}/admin.token)" "#),
        false => String::new(),
    };
    println!("\nOver HTTP (the API is described at /v1/openapi.json):\n");
    println!("  curl {credentials}{}/v1/ledger", first.endpoint());
    println!("\nFrom Python, in the repository's folder (docs/guide.md goes on from here):\n");
    println!("  python3 -m venv .venv && .venv/bin/pip install './sdk/python[feed]'");
    println!("  .venv/bin/python -c 'import tollgate; print(tollgate.Client().ledger)'");
    println!("\nThe console is at {}/console/", first.endpoint());
    println!("Balances, statements and webhooks are described at {index}/v1/openapi.json");
    println!("Ctrl-C stops the cluster.");
}
