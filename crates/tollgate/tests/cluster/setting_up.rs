//! `init`, `up` and `node`: from nothing to a running cluster, and what is said when that cannot be.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, UdpSocket};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tollgate_local::{LocalCluster, Spec};

use crate::support::eventually;

const BINARY: &str = env!("CARGO_BIN_EXE_tollgate");

/// For `init`, with nodes that have no zone.
pub const WITNESSES: &str = "--witness x --witness y --witness z";
/// For `init`, with several machines.
pub const STORES: &str = "--archive archive --archive-mirror mirror";

pub fn tollgate(dir: &Path, args: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.env_clear().current_dir(dir).args(args.split(' '));
    command
}

/// Runs a command that must succeed, and returns what it prints.
#[track_caller]
pub fn succeeds(dir: &Path, args: &str) -> String {
    let output = tollgate(dir, args).output().unwrap();
    assert!(output.status.success(), "{args}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn fails(dir: &Path, args: &str, complaint: &str) {
    let output = tollgate(dir, args).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(complaint), "{args}: {said}");
}

/// Below the ports that the system hands out by itself, and with room for `up`'s offsets. No two tests get the same ports, since
/// those of another may look free while its nodes are not running: a process keeps a UDP socket on their last three digits until
/// it ends. Python's tests do the same, and `sdk/with-cluster` has the digits from 800 on.
pub fn some_port() -> u16 {
    let is_free = |port: u16| TcpListener::bind(("127.0.0.1", port)).is_ok();
    loop {
        let digits = 4 * rand::random_range(0..200);
        let port = 1000 * rand::random_range(10..28) + digits;
        if let Ok(reservation) = UdpSocket::bind(("127.0.0.1", 10_000 + digits))
            && (port..port + 4).all(|port| (0..5).all(|kind| is_free(port + 1000 * kind)))
        {
            std::mem::forget(reservation);
            return port;
        }
    }
}

/// The arguments of `init` for one node and three witnesses at `host`, which a socket's address spells as `listen`.
pub fn on_one_host(dir: &Path, host: &str, listen: &str, port: u16) -> String {
    let witness = |number: u16| {
        let [api, peer] = [2000, 3000].map(|offset| format!("{listen}:{}", port + offset + number));
        format!(
            "[[witnesses]]\nname = 'w{number}'\nhost = '{host}'\napi_listen = '{api}'\npeer_listen = '{peer}'\n"
        )
    };
    fs::write(dir.join("cluster.toml"), String::from_iter((0..3).map(witness))).unwrap();
    let ports = format!("--set api_listen={listen}:{port} --set peer_listen={listen}:{}", port + 1);
    format!("init --from cluster.toml --node only={host} --replicas 1 {ports}")
}

/// Starts the witnesses of [`on_one_host`]. Each exits once it is waited for or dropped.
pub fn start_witnesses(cluster: &Path) -> [Child; 3] {
    [0, 1, 2].map(|number| {
        let mut witness =
            tollgate(&cluster.join(format!("w{number}")), "node --config node.toml --supervised");
        witness.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()
    })
}

#[test]
fn a_bad_plan_is_named_and_writes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("typo.toml"), "[[nodes]]\nhost = 'a'\nzoen = 'east'").unwrap();
    for (args, complaint) in [
        ("--node a --node b", "3 replicas of each shard need as many nodes"),
        ("--node a --node b --replicas 2", "must be 1, 3 or 5"),
        ("--node a --node b --node a", "two nodes have the name or address a"),
        ("--node ../a=b --replicas 1", "is not a name"),
        ("--node a --replicas 1 --set role=shards", "no node validates"),
        ("--from typo.toml", "unknown field `zoen`"),
        ("--from absent.toml", "cannot read absent.toml"),
    ] {
        fails(dir.path(), &format!("init {WITNESSES} {args}"), complaint);
    }
    assert!(!dir.path().join("tollgate-cluster").exists());

    let init = format!("init --node a --replicas 1 {WITNESSES} {STORES}");
    succeeds(dir.path(), &init);
    fails(dir.path(), &init, "already holds a cluster");
}

#[test]
fn the_help_names_every_setting() {
    let dir = tempfile::tempdir().unwrap();
    let help = succeeds(dir.path(), "node --help");
    for section in ["", "mesh."] {
        // The complaint about an unknown key lists the known ones.
        let refusal = tollgate(dir.path(), &format!("node --set {section}unknown=1")).output().unwrap();
        let refusal = String::from_utf8(refusal.stderr).unwrap();
        let (_, keys) = refusal.split_once("expected").unwrap();
        for key in keys.split('`').skip(1).step_by(2) {
            let forms =
                [format!("--{}", key.replace('_', "-")), format!("  {section}{key}"), format!("`{key}`")];
            assert!(forms.iter().any(|form| help.contains(form)), "--help omits {section}{key}");
        }
    }
}

#[test]
fn a_bad_setting_is_named() {
    let cluster = LocalCluster::temporary(Spec { binary: BINARY.into(), ..Spec::new(1) }).unwrap();
    let node = cluster.node(0);
    fs::write(node.dir().join("broken.toml"), "zone = ").unwrap();
    for (args, complaint) in [
        ("--config absent.toml", "cannot read absent.toml"),
        ("--config broken.toml", "broken.toml is not valid TOML"),
        ("--set corse=2", "unknown field `corse`"),
        ("--cores 0", "bad setting `cores`"),
        ("--memory-limit plenty", "bad setting `memory_limit`"),
        ("--set mesh.routing=pigeon", "bad setting `mesh.routing`"),
        ("--set log_level=a=b=c", "bad setting `log_level`"),
        ("--peer-listen nowhere", "`peer_listen`: \"nowhere\" is not host:port"),
        ("--peer-address 0.0.0.0:1", "other nodes cannot connect to 0.0.0.0:1"),
        ("--api-listen 0.0.0.0:7400", "refusing to serve 0.0.0.0:7400 without TLS and credentials"),
        ("--certificates elsewhere", "cannot load the node's certificate"),
    ] {
        fails(node.dir(), &format!("node {args}"), complaint);
    }

    let taken = std::net::TcpListener::bind(node.api_address).unwrap();
    fails(node.dir(), "node", "(`api_listen`): Address already in use");
    drop(taken);
    fs::remove_dir_all(node.data_dir()).unwrap();
    fails(node.dir(), "node", "no `seeds` to join through");
}

#[tokio::test]
async fn two_temporary_clusters_run_at_once_although_they_have_drawn_the_same_addresses() {
    let spec = Spec { binary: BINARY.into(), cores_per_node: Some(1), ..Spec::new(1) };
    let mut clusters = [spec.clone(), spec].map(|spec| LocalCluster::temporary(spec).unwrap());
    for cluster in &mut clusters {
        cluster.start().await.unwrap();
    }
}

#[tokio::test]
async fn a_founders_folder_can_be_moved_and_its_data_kept_elsewhere() {
    let (dir, port) = (tempfile::tempdir().unwrap(), some_port());
    let dir = dir.path();
    succeeds(dir, &on_one_host(dir, "localhost", "localhost", port));
    let witnesses = start_witnesses(&dir.join("tollgate-cluster"));
    fs::rename(dir.join("tollgate-cluster/only"), dir.join("etc")).unwrap();

    let mut node = tollgate(dir, "node --config etc/node.toml --data-dir var --cores 1 --supervised");
    let mut node = node.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    eventually("the node", async || dir.join("etc/ready").exists().then_some(())).await;
    assert!(dir.join("var/log").exists());

    let to = format!("--endpoint https://localhost:{port} --ca tollgate-cluster/admin/ca.pem");
    fails(dir, &format!("status {to}"), "this call needs a credential");
    let status = succeeds(dir, &format!("status {to} --token-file tollgate-cluster/admin/admin.token"));
    assert!(status.contains("1 of 1 up"), "{status}");
    node.wait().unwrap();
    witnesses.into_iter().for_each(|mut it| _ = it.wait());
}

/// `tollgate up`, once it says that it is ready.
struct UpProcess {
    process: Child,
    /// The nodes, and then the three witnesses.
    nodes: Vec<Pid>,
    /// What it advises for `TOLLGATE_ENDPOINTS`.
    endpoints: String,
}

impl UpProcess {
    fn start(dir: &Path, args: &str) -> Self {
        let mut process =
            tollgate(dir, &format!("up --set cores=1 {args}")).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let before_ready = lines.by_ref().take_while(|line| !line.starts_with("Ready"));
        let pids = before_ready.filter_map(|line| Pid::from_raw(line.split_once("pid ")?.1.parse().ok()?));
        let nodes = pids.collect();
        let endpoints = lines.find_map(|line| Some(line.split_once("TOLLGATE_ENDPOINTS=")?.1.to_owned()));
        Self { nodes, endpoints: endpoints.expect("it did not start"), process }
    }

    /// Returns whether it ended well.
    async fn end(mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
        let status = self.process.wait().unwrap();
        let is_gone = |pid: &Pid| {
            let stat = procfs::process::Process::new(pid.as_raw_nonzero().get()).and_then(|it| it.stat());
            stat.ok().is_none_or(|stat| stat.state == 'Z')
        };
        eventually("the nodes to end", async || self.nodes.iter().all(is_gone).then_some(())).await;
        status.success()
    }
}

impl Drop for UpProcess {
    fn drop(&mut self) {
        let _ = self.process.kill();
    }
}

#[tokio::test]
async fn up_keeps_its_data_grows_and_leaves_no_process_behind() {
    let (dir, port) = (tempfile::tempdir().unwrap(), some_port());
    let (dir, to) = (dir.path(), format!("--endpoint http://127.0.0.1:{port}"));
    let up = UpProcess::start(dir, &format!("--port {port}"));
    assert_eq!(up.nodes.len(), 3 + 3);
    succeeds(dir, &format!("wallet {to} new"));
    succeeds(dir, &format!("wallet {to} mint 100 --index none"));
    assert!(up.end(Signal::INT).await);
    fails(dir, &format!("status {to}"), "cannot reach the cluster");

    let up = UpProcess::start(dir, "--nodes 4");
    assert_eq!(up.nodes.len(), 4 + 3);
    let audit: Value =
        serde_json::from_str(&succeeds(dir, &format!("audit {to} --json --wait 90s"))).unwrap();
    assert_eq!(audit["unspent"], "100");
    kill_process(up.nodes[0], Signal::STOP).unwrap();
    up.end(Signal::KILL).await;
}

#[test]
fn up_does_not_overwrite_a_plan() {
    let (dir, plan) = (tempfile::tempdir().unwrap(), "# an operator's own");
    fs::write(dir.path().join("cluster.toml"), plan).unwrap();
    // The port is taken, so that an `up` which goes on ends too.
    let taken = std::net::TcpListener::bind(("127.0.0.1", some_port())).unwrap();
    let args = format!("up --dir . --nodes 1 --port {}", taken.local_addr().unwrap().port());
    fails(dir.path(), &args, "cluster.toml would be overwritten");
    assert_eq!(fs::read_to_string(dir.path().join("cluster.toml")).unwrap(), plan);
}

#[test]
fn a_second_up_leaves_the_first_alone() {
    let dir = tempfile::tempdir().unwrap();
    let _up = UpProcess::start(dir.path(), &format!("--port {}", some_port()));
    fails(dir.path(), "up --nodes 4", "is already running");
    let data = dir.path().join("tollgate-data");
    assert!(data.join("node-1/ready").exists() && !data.join("node-4").exists());
}

#[test]
fn the_advice_of_up_outlasts_its_first_node() {
    let dir = tempfile::tempdir().unwrap();
    let up = UpProcess::start(dir.path(), &format!("--port {}", some_port()));
    assert_eq!(up.endpoints.split(',').count(), 3);
    kill_process(up.nodes[0], Signal::KILL).unwrap();
    succeeds(dir.path(), &format!("wallet --endpoints {} new", up.endpoints));
    succeeds(dir.path(), &format!("wallet --endpoints {} mint 100 --index none", up.endpoints));
}
