//! The process of one node or witness.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, bail, ensure};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::spec::{PortKind, Spec};

const POLL_EVERY: Duration = Duration::from_millis(20);
const READY_WITHIN: Duration = Duration::from_secs(180);

pub struct LocalNode {
    pub name: String,
    pub zone: String,
    pub api_address: SocketAddr,
    /// Where the node listens for other nodes.
    pub peer_listen: SocketAddr,
    /// Where other nodes look for it. It differs from `peer_listen` in a [proxied](Spec::proxied) cluster.
    pub peer_address: SocketAddr,
    /// Keys of `node.toml` and their values, from the next start on. A later one wins.
    pub settings: Vec<(String, String)>,
    /// Environment variables, from the next start on.
    pub env: Vec<(String, String)>,
    pub binary: PathBuf,
    secure: bool,
    dir: PathBuf,
    process: Option<Child>,
}

impl LocalNode {
    pub(crate) fn new(cluster_dir: &Path, spec: &Spec, number: usize) -> Self {
        Self::called("node", [PortKind::Api, PortKind::Peer, PortKind::Proxy], cluster_dir, spec, number)
    }

    pub(crate) fn witness(cluster_dir: &Path, spec: &Spec, number: usize) -> Self {
        let ports = [PortKind::WitnessApi, PortKind::WitnessPeer, PortKind::WitnessProxy];
        Self::called("witness", ports, cluster_dir, spec, number)
    }

    fn called(
        kind: &str,
        [api, peer, proxy]: [PortKind; 3],
        cluster_dir: &Path,
        spec: &Spec,
        number: usize,
    ) -> Self {
        let name = format!("{kind}-{}", number + 1);
        let machine = std::thread::available_parallelism().map_or(1, usize::from);
        let cores = spec.cores_per_node.unwrap_or((machine / (spec.nodes + spec.validators)).max(1));
        let mut settings = vec![("cores".to_owned(), cores.to_string())];
        settings.extend(spec.settings.iter().cloned());
        Self {
            zone: format!("zone-{}", number % spec.zones + 1),
            api_address: spec.addresses.of(number, api),
            peer_listen: spec.addresses.of(number, peer),
            peer_address: spec.addresses.of(number, if spec.proxied { proxy } else { peer }),
            settings,
            env: spec.env.clone(),
            binary: spec.binary.clone(),
            secure: spec.secure,
            dir: cluster_dir.join(&name),
            process: None,
            name,
        }
    }

    /// The URL of its public API.
    pub fn endpoint(&self) -> String {
        format!("{}://{}", if self.secure { "https" } else { "http" }, self.api_address)
    }

    /// Holds `node.toml`, the certificates, the log and the data directory.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn data_dir(&self) -> PathBuf {
        self.dir.join("data")
    }

    /// The output of all its starts.
    pub fn log_path(&self) -> PathBuf {
        self.dir.join("node.log")
    }

    pub fn log_tail(&self, lines: usize) -> String {
        let log = fs::read_to_string(self.log_path()).unwrap_or_default();
        let all: Vec<&str> = log.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
    }

    /// Overrides a key of `node.toml`, from the next start on.
    pub fn set(&mut self, key: &str, value: impl ToString) {
        self.settings.push((key.to_owned(), value.to_string()));
    }

    /// `None` before a start and after a kill.
    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(Child::id)
    }

    /// Whether the process exists, paused or not.
    pub fn is_running(&mut self) -> bool {
        self.process.is_some() && self.exit_status().is_none()
    }

    /// How the process ended, if it has, other than by [`LocalNode::kill`].
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.process.as_mut()?.try_wait().ok()?
    }

    /// Starts the process and does not wait for it to be ready.
    pub fn start(&mut self) -> Result<()> {
        ensure!(!self.is_running(), "{} is already running", self.name);
        let _ = fs::remove_file(self.ready_path());
        let log = File::options().create(true).append(true).open(self.log_path())?;
        let mut command = Command::new(&self.binary);
        command.args(["node", "--supervised", "--config"]).arg(self.dir.join("node.toml"));
        for (key, value) in &self.settings {
            command.arg("--set").arg(format!("{key}={value}"));
        }
        // A supervised node exits when its standard input closes, which happens however this process ends. A paused
        // node cannot notice that, so on Linux it is killed by the parent-death signal, and on other systems it gets
        // SIGHUP as a stopped, orphaned process group.
        command.stdin(Stdio::piped()).process_group(0);
        command.envs(self.env.iter().cloned()).stdout(log.try_clone()?).stderr(log);
        let process = spawn(command).with_context(|| format!("cannot run {}", self.binary.display()))?;
        self.process = Some(process);
        Ok(())
    }

    /// Waits until the node, since its last start, has said that it can serve payments.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let started = Instant::now();
        loop {
            ensure!(self.is_running(), "{} is not running. Its log ends:\n{}", self.name, self.log_tail(10));
            if self.ready_path().exists() {
                return Ok(());
            }
            if started.elapsed() > READY_WITHIN {
                bail!(
                    "{} is not ready after {READY_WITHIN:?}. Its log ends:\n{}",
                    self.name,
                    self.log_tail(10)
                );
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    /// `kill -9`, and waits for the process to be gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        if let Some(mut process) = self.process.take() {
            let _ = process.wait();
        }
    }

    /// Sends SIGTERM and does not wait.
    pub fn terminate(&mut self) {
        self.signal(Signal::TERM);
    }

    /// Waits for the process to end. `None` if there is none, or if it outlasts `patience`.
    pub async fn wait_for_exit(&mut self, patience: Duration) -> Option<ExitStatus> {
        let started = Instant::now();
        while self.is_running() && started.elapsed() < patience {
            tokio::time::sleep(POLL_EVERY).await;
        }
        self.exit_status()
    }

    /// Freezes the process, and waits until all its threads have stopped. The signal goes to one thread, and the others
    /// run on for as long as that one waits for a core.
    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
        if let (true, Some(process)) = (self.is_running(), &self.process) {
            let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            let _ = retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(process)), until));
        }
    }

    pub fn resume(&mut self) {
        self.signal(Signal::CONT);
    }

    /// Kills the process and starts another.
    pub fn restart(&mut self) -> Result<()> {
        self.kill();
        self.start()
    }

    pub(crate) fn signal(&mut self, signal: Signal) {
        // Only a process that we have not yet reaped is sure to own its ID still.
        if let (true, Some(process)) = (self.is_running(), &self.process) {
            let _ = kill_process(Pid::from_child(process), signal);
        }
    }

    fn ready_path(&self) -> PathBuf {
        self.dir.join("ready")
    }
}

impl Drop for LocalNode {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Linux sends the parent-death signal when the *thread* that spawned a process ends, so all nodes are spawned from one
/// thread that never ends.
fn spawn(command: Command) -> io::Result<Child> {
    type Order = (Command, mpsc::Sender<io::Result<Child>>);
    static PARENT: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
        let (parent, orders) = mpsc::channel::<Order>();
        thread::spawn(|| orders.into_iter().for_each(|(mut command, reply)| _ = reply.send(command.spawn())));
        parent
    });
    let (reply, child) = mpsc::channel();
    PARENT.send((command, reply)).expect("the thread never ends");
    child.recv().expect("the thread never ends")
}
