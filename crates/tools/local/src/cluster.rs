//! The cluster's folder, its nodes and its witnesses.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::TempDir;
use tollgate_payment::{Ledger, SecretKey};

use crate::spec::PortKind;
use crate::{LocalNode, Spec};

const SAVED: &str = "local.json";
const STOP_WITHIN: Duration = Duration::from_secs(10);

/// Dropping it kills every process.
pub struct LocalCluster {
    nodes: Vec<LocalNode>,
    witnesses: Vec<LocalNode>,
    spec: Spec,
    dir: PathBuf,
    temporary: Option<TempDir>,
    /// It comes after the nodes, so that they are gone before another cluster can take their addresses.
    reservation: Option<TcpListener>,
}

#[derive(Serialize, Deserialize)]
struct SavedCluster {
    spec: Spec,
    nodes: usize,
    witnesses: usize,
}

impl LocalCluster {
    /// Forms a new cluster in `dir`, and starts nothing.
    pub fn create(dir: &Path, spec: Spec) -> Result<Self> {
        Self::create_by(dir, spec, &["init"])
    }

    /// The same, with a command that describes a cluster as `init` does.
    pub fn create_by(dir: &Path, spec: Spec, command: &[&str]) -> Result<Self> {
        ensure!(spec.nodes > 0 && spec.zones > 0, "a cluster needs at least one node and one zone");
        tollgate_durable::create_folder(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let saved = SavedCluster { nodes: spec.nodes + spec.validators, witnesses: spec.witnesses, spec };
        let cluster = Self::describe(dir, saved)?;
        let plan = cluster.dir.join("cluster.toml");
        let text = cluster.plan()?;
        ensure!(
            !plan.exists() || fs::read_to_string(&plan).is_ok_and(|earlier| earlier == text),
            "{} would be overwritten; move it, or choose another folder",
            plan.display()
        );
        fs::write(&plan, text)?;
        let mut init = cluster.command();
        init.args(command).arg("--from").arg(plan).arg("--out").arg(&cluster.dir);
        if let Some([archive, mirror]) = &cluster.spec.archive {
            init.args(["--archive", archive, "--archive-mirror", mirror]);
        }
        init.args(cluster.spec.discards_payments.then_some("--discard-all-payment-records"));
        run(init.envs(cluster.spec.env.iter().filter(|(name, _)| name.starts_with("AWS_")).cloned()))?;
        cluster.save()?;
        Ok(cluster)
    }

    /// Like [`LocalCluster::create`], in a folder under `TMPDIR` that is deleted with the cluster. If another
    /// temporary cluster has the addresses in `spec`, it gets others.
    pub fn temporary(spec: Spec) -> Result<Self> {
        Self::temporary_by(spec, Self::create)
    }

    /// The same, with another way to create it.
    pub fn temporary_by(mut spec: Spec, create: impl FnOnce(&Path, Spec) -> Result<Self>) -> Result<Self> {
        let reservation = spec.addresses.reserve().context("cannot reserve addresses for the nodes")?;
        let dir = tempfile::Builder::new().prefix("tollgate-").tempdir()?;
        let mut cluster = create(dir.path(), spec)?;
        cluster.temporary = Some(dir);
        cluster.reservation = Some(reservation);
        Ok(cluster)
    }

    /// The cluster that was created in `dir`, if one was. Starts nothing.
    pub fn open(dir: &Path) -> Result<Option<Self>> {
        let Ok(saved) = fs::read(dir.join(SAVED)) else { return Ok(None) };
        let saved: serde_json::Value =
            serde_json::from_slice(&saved).with_context(|| format!("cannot read {SAVED}"))?;
        ensure!(
            saved.get("witnesses").is_some(),
            "{0} is from the release 657d967a, and has not been changed. To keep all that it holds:\n\
             1. Start it once more with that release: tollgate up --dir {0}\n\
             2. In another terminal, with this build: tollgate upgrade --admin-dir {0}/admin\n\
             3. When that says so, press Ctrl-C in the first, and then run this command again.",
            dir.display()
        );
        let saved = serde_json::from_value(saved).with_context(|| format!("cannot read {SAVED}"))?;
        Self::describe(dir, saved).map(Some)
    }

    /// The cluster that 657d967a created in `dir`, if it did, with the witnesses that it gains in its upgrade. They count once
    /// it has been [saved](Self::save).
    pub fn open_with_first_witnesses(dir: &Path) -> Result<Option<Self>> {
        let Ok(saved) = fs::read(dir.join(SAVED)) else { return Ok(None) };
        let mut saved: serde_json::Value = serde_json::from_slice(&saved)?;
        (saved["witnesses"], saved["spec"]["witnesses"]) = (0.into(), 0.into());
        let mut cluster = Self::describe(dir, serde_json::from_value(saved)?)?;
        cluster.upgrade_to(cluster.spec.binary.clone());
        Ok(Some(cluster))
    }

    /// Has a cluster of 657d967a run `binary` from the next start on, and names the witnesses that its upgrade adds.
    pub fn upgrade_to(&mut self, binary: PathBuf) {
        (self.spec.binary, self.spec.witnesses) = (binary, self.spec.replicas.max(3));
        self.nodes.iter_mut().for_each(|node| node.binary = self.spec.binary.clone());
        let witness = |number| LocalNode::witness(&self.dir, &self.spec, number);
        self.witnesses = (0..self.spec.witnesses).map(witness).collect();
    }

    /// Its witnesses, as `cluster.toml` lists them.
    pub fn describe_witnesses(&self) -> Result<Vec<toml::Table>> {
        self.witnesses.iter().map(|it| Ok(toml::Table::try_from(describe_in_plan(it))?)).collect()
    }

    /// Leaves a temporary cluster's folder in place, for a look at the logs.
    pub fn keep_files(&mut self) {
        self.temporary.take().map(TempDir::keep);
    }

    /// Starts the witnesses and nodes that are not running, and waits until all are ready.
    pub async fn start(&mut self) -> Result<()> {
        for node in self.processes() {
            if !node.is_running() {
                node.start()?;
            }
        }
        self.wait_until_ready().await
    }

    /// Waits for every process that was started and not killed.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        for node in self.processes().filter(|node| node.pid().is_some()) {
            node.wait_until_ready().await?;
        }
        Ok(())
    }

    /// Stops the nodes, and then the witnesses, which the nodes need to finish their work.
    pub async fn stop(&mut self) {
        stop(&mut self.nodes).await;
        stop(&mut self.witnesses).await;
    }

    /// `kill -9` of every node at the same moment. The witnesses go on running.
    pub fn kill_all(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.signal(Signal::KILL));
        self.nodes.iter_mut().for_each(LocalNode::kill);
    }

    /// `kill -9` of every node and every witness at the same moment.
    pub fn cut_power(&mut self) {
        self.processes().for_each(|process| process.signal(Signal::KILL));
        self.processes().for_each(LocalNode::kill);
    }

    /// Prepares one more node, in the next zone, and returns its number. It joins when it is started.
    pub fn add_node(&mut self) -> Result<usize> {
        let node = LocalNode::new(&self.dir, &self.spec, self.nodes.len());
        let mut command = self.command();
        describe_in_flags(command.args(["node", "new"]), &node);
        for seed in self.nodes.iter().rev().take(16) {
            command.args(["--seed", &seed.peer_address.to_string()]);
        }
        run(&mut command)?;
        self.nodes.push(node);
        self.save()?;
        Ok(self.nodes.len() - 1)
    }

    /// Has the running cluster admit one more witness, perhaps in the place of another, and returns its number. It is not
    /// started.
    pub fn add_witness(&mut self, replaces: Option<usize>) -> Result<usize> {
        let witness = LocalNode::witness(&self.dir, &self.spec, self.witnesses.len());
        let mut command = self.command();
        match replaces {
            Some(old) => command.args(["witness", "replace", &self.witnesses[old].name]),
            None => command.args(["witness", "add"]),
        };
        describe_in_flags(&mut command, &witness);
        run(&mut command)?;
        self.witnesses.push(witness);
        self.save()?;
        Ok(self.witnesses.len() - 1)
    }

    pub fn nodes(&self) -> &[LocalNode] {
        &self.nodes
    }

    pub fn nodes_mut(&mut self) -> &mut [LocalNode] {
        &mut self.nodes
    }

    pub fn node(&self, number: usize) -> &LocalNode {
        &self.nodes[number]
    }

    pub fn node_mut(&mut self, number: usize) -> &mut LocalNode {
        &mut self.nodes[number]
    }

    pub fn witnesses(&self) -> &[LocalNode] {
        &self.witnesses
    }

    pub fn witness(&self, number: usize) -> &LocalNode {
        &self.witnesses[number]
    }

    pub fn witness_mut(&mut self, number: usize) -> &mut LocalNode {
        &mut self.witnesses[number]
    }

    /// The witnesses, and then the nodes.
    pub fn processes(&mut self) -> impl Iterator<Item = &mut LocalNode> {
        self.witnesses.iter_mut().chain(&mut self.nodes)
    }

    pub fn endpoints(&self) -> Vec<String> {
        self.nodes.iter().map(LocalNode::endpoint).collect()
    }

    /// Where an index of this cluster may listen.
    pub fn index_address(&self) -> SocketAddr {
        self.spec.addresses.of(0, PortKind::Index)
    }

    pub fn index_url(&self) -> String {
        format!("{}://{}", if self.spec.secure { "https" } else { "http" }, self.index_address())
    }

    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The cluster's secrets: its certificate authority, the issuer's key and the first tokens.
    pub fn admin_dir(&self) -> PathBuf {
        self.dir.join("admin")
    }

    /// The archive, unless the [`Spec`] names another or discards the payments.
    pub fn archive_dir(&self) -> PathBuf {
        self.dir.join("archive")
    }

    /// Both stores of that archive.
    pub fn archive_dirs(&self) -> [PathBuf; 2] {
        [self.archive_dir(), self.dir.join("archive-mirror")]
    }

    /// The certificate that clients of a secure cluster trust.
    pub fn ca_path(&self) -> PathBuf {
        self.admin_dir().join("ca.pem")
    }

    pub fn issuer_path(&self) -> PathBuf {
        self.admin_dir().join("issuer.key")
    }

    pub fn issuer_seed(&self) -> Result<[u8; 32]> {
        let mut seed = [0; 32];
        hex::decode_to_slice(self.secret("issuer.key")?, &mut seed).context("issuer.key is not a key")?;
        Ok(seed)
    }

    pub fn issuer(&self) -> Result<SecretKey> {
        Ok(SecretKey::from_seed(&self.issuer_seed()?))
    }

    pub fn ledger(&self) -> Result<Ledger> {
        Ok(serde_json::from_str(&self.secret("ledger.json")?)?)
    }

    /// Only a secure cluster asks for it.
    pub fn client_token(&self) -> Result<String> {
        self.secret("client.token")
    }

    /// Only a secure cluster asks for it.
    pub fn admin_token(&self) -> Result<String> {
        self.secret("admin.token")
    }

    /// The `tollgate` binary, with an environment that points its commands at this cluster as its admin.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.spec.binary);
        command.env("TOLLGATE_ENDPOINTS", self.endpoints().join(","));
        command.env("TOLLGATE_INDEX", self.index_url());
        command.env("TOLLGATE_ADMIN_DIR", self.admin_dir());
        if let (true, Ok(token)) = (self.spec.secure, self.admin_token()) {
            command.env("TOLLGATE_TOKEN", token).env("TOLLGATE_CA", self.ca_path());
        }
        command
    }

    fn describe(dir: &Path, SavedCluster { spec, nodes, witnesses }: SavedCluster) -> Result<Self> {
        let dir = dir.canonicalize()?;
        let nodes = (0..nodes).map(|number| LocalNode::new(&dir, &spec, number)).collect();
        let witnesses = (0..witnesses).map(|number| LocalNode::witness(&dir, &spec, number)).collect();
        Ok(Self { nodes, witnesses, spec, dir, temporary: None, reservation: None })
    }

    pub fn save(&self) -> Result<()> {
        let saved = SavedCluster {
            spec: self.spec.clone(),
            nodes: self.nodes.len(),
            witnesses: self.witnesses.len(),
        };
        let json = serde_json::to_vec_pretty(&saved)?;
        Ok(tollgate_durable::write(&self.dir.join(SAVED), tollgate_durable::Readers::Anyone, json)?)
    }

    /// The file that `tollgate init` reads.
    fn plan(&self) -> Result<String> {
        let nodes = self.nodes.iter().enumerate().map(|(number, node)| {
            let mut entry = describe_in_plan(node);
            entry["role"] = if number < self.spec.nodes { "both" } else { "validator" }.into();
            entry
        });
        let Spec { replicas, secure, shards, .. } = self.spec;
        let mut plan = json!({ "replicas": replicas, "secure": secure, "nodes": Vec::from_iter(nodes) });
        // The release 657d967a knows no such key.
        if !self.witnesses.is_empty() {
            plan["witnesses"] = self.witnesses.iter().map(describe_in_plan).collect();
        }
        if let Some(shards) = shards {
            plan["cluster"] = json!({ "replicas_per_node": (shards * replicas).div_ceil(self.spec.nodes) });
        }
        Ok(toml::to_string(&plan)?)
    }

    fn secret(&self, name: &str) -> Result<String> {
        let path = self.admin_dir().join(name);
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(text.trim().to_owned())
    }
}

/// Asks the processes to stop, and kills those that do not.
async fn stop(processes: &mut [LocalNode]) {
    processes.iter_mut().for_each(LocalNode::terminate);
    let deadline = tokio::time::Instant::now() + STOP_WITHIN;
    for process in processes {
        process.wait_for_exit(deadline - tokio::time::Instant::now()).await;
        process.kill();
    }
}

fn describe_in_plan(node: &LocalNode) -> serde_json::Value {
    json!({
        "name": node.name,
        "zone": node.zone,
        "api_listen": node.api_address,
        "peer_listen": node.peer_listen,
        "peer_address": node.peer_address,
    })
}

fn describe_in_flags(command: &mut Command, node: &LocalNode) {
    command.args([&node.name, "--zone", &node.zone]);
    command.args(["--api-listen", &node.api_address.to_string()]);
    command.args(["--peer-listen", &node.peer_listen.to_string()]);
    command.args(["--peer-address", &node.peer_address.to_string()]);
    command.arg("--out").arg(node.dir());
}

fn run(command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
