//! Looking at a running cluster of 657d967a, through the routes and metrics of that release.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde::Deserialize;
use serde_json::Value;
use tokio::time::timeout;
use tollgate_admin::{Admin, CredentialInfo, Error, Settings};
use tollgate_client::ConnectArgs;
use tollgate_directory::{Credential, NodeRecord};
use tollgate_node::released::View;
use tollgate_payment::Ledger;
use tollgate_topology::{GroupId, IdRange, NodeId};

const COPY_THE_VIEW: &str =
    "Copy the file `view` from the data directory of a running node, and name it with --view";

/// A look waits this long for a node that the directory finds down, and that may hang.
const ABSENT_AFTER: Duration = Duration::from_secs(1);

pub struct OldCluster {
    /// Files that may be a node's view. The newest counts.
    pub views: Vec<PathBuf>,
    /// The data directories of the nodes on this machine.
    pub data_dirs: Vec<PathBuf>,
    pub connect: ConnectArgs,
    pub admin_dir: PathBuf,
}

#[derive(Deserialize)]
pub struct Status {
    pub replication: u8,
    pub settings: Settings,
    pub nodes: Vec<NodeStatus>,
    directory: Group,
    pub shards: Vec<Group>,
}

#[derive(Deserialize)]
pub struct NodeStatus {
    pub id: NodeId,
    name: String,
    api_address: String,
    up: bool,
}

#[derive(Deserialize)]
pub struct Group {
    pub group: GroupId,
    pub range: IdRange,
    leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
}

#[derive(Deserialize)]
pub struct Audit {
    pub coins: u64,
    pub unspent: String,
    pub problems: Vec<String>,
}

/// The directory's status, and after it the metrics of every node that is up.
pub struct Look {
    pub admin: Admin,
    pub status: Status,
    pages: BTreeMap<NodeId, Metrics>,
}

struct Metrics(String);

impl OldCluster {
    pub fn view(&self) -> Result<View> {
        let views = self.views.iter().map(|file| View::read(file)).collect::<Result<Vec<_>>>()?;
        let newest = views.into_iter().flatten().max_by_key(|view| view.version);
        newest.with_context(|| format!("no node's view of a cluster of 657d967a was found. {COPY_THE_VIEW}"))
    }

    /// The first of its nodes that answers, which must serve this ledger.
    pub async fn connect(&self, ledger: Ledger) -> Result<Admin> {
        let mut failure = anyhow::anyhow!("it has no node");
        let (view, mut answers) = (self.view()?, FuturesUnordered::new());
        for node in view.nodes.iter().filter(|it| !it.lifecycle.is_retired()) {
            let (url, admin) = (&node.profile.api_address, self.admin(&node.profile.api_address)?);
            answers.push(async move { (url, admin.get::<Ledger>("/v1/ledger").await, admin) });
        }
        while let Some((url, answer, admin)) = answers.next().await {
            match answer {
                Ok(served) if served == ledger => return Ok(admin),
                Ok(_) => bail!("{url} serves another ledger than that of --admin-dir"),
                Err(error) => failure = anyhow::Error::new(error).context(url.clone()),
            }
        }
        Err(failure.context(
            "no node of the old cluster answers. Its last payments may be only on its disks, so if it is stopped, start \
             it once more with the release 657d967a, and run this again",
        ))
    }

    pub async fn look(&self, ledger: Ledger) -> Result<Look> {
        let admin = self.connect(ledger).await?;
        let status: Status =
            admin.get("/v1/admin/status").await.context("the old cluster gives no status")?;
        let mut pages = BTreeMap::new();
        for (node, page) in
            status.nodes.iter().zip(join_all(status.nodes.iter().map(|it| self.page(it))).await)
        {
            match page {
                Ok(page) => _ = pages.insert(node.id, page),
                Err(error) if node.up => {
                    bail!("{} is up, but not at {}: {error:#}", node.name, node.api_address)
                }
                Err(_) => {}
            }
        }
        Ok(Look { admin, status, pages })
    }

    /// The names of those nodes that still take connections, and whether one has a record that the archive lacks.
    pub async fn running<'a>(&self, nodes: &'a [NodeRecord]) -> Result<(Vec<&'a str>, bool)> {
        let (mut running, mut has_records) = (Vec::new(), false);
        let admins =
            nodes.iter().map(|it| self.admin(&it.profile.api_address)).collect::<Result<Vec<_>>>()?;
        for (node, page) in nodes.iter().zip(join_all(admins.iter().map(Admin::metrics)).await) {
            if !matches!(&page, Err(Error::Unreachable(error)) if error.is_connect()) {
                running.push(&*node.profile.name);
            }
            has_records |= page.is_ok_and(|page| Metrics(page).spool_records() != Some(0));
        }
        Ok((running, has_records))
    }

    async fn page(&self, node: &NodeStatus) -> Result<Metrics> {
        let admin = self.admin(&node.api_address)?;
        let patience = if node.up { Duration::MAX } else { ABSENT_AFTER };
        let found = timeout(patience, admin.get::<Value>("/v1/node")).await??;
        ensure!(found["id"] == node.id.0, "another node answers there");
        Ok(Metrics(admin.metrics().await?))
    }

    fn admin(&self, url: &str) -> Result<Admin> {
        let mut connect = self.connect.clone();
        if url.starts_with("https:") {
            connect.ca.get_or_insert(self.admin_dir.join("ca.pem"));
            if connect.default_token.is_none() {
                connect.default_token_file.get_or_insert(self.admin_dir.join("admin.token"));
            }
        }
        Ok(Admin::new(connect.endpoint(url)?)?)
    }
}

/// The nodes' data directories, if their folders lie beside the `admin` folder, as `init` and `up` write them.
pub fn data_dirs_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let folders = std::fs::read_dir(folder)?.flatten().map(|entry| entry.path());
    Ok(folders.map(|it| it.join("data")).filter(|it| it.join("view").exists()).collect())
}

impl Look {
    pub fn shards(&self) -> BTreeSet<GroupId> {
        self.status.shards.iter().map(|it| it.group).collect()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.pages.contains_key(&node)
    }

    /// How many requests the shards have logged. It stands still once clients have stopped.
    pub fn writes(&self) -> u64 {
        self.all("shard_writes_total").map(|(_, count)| count).sum()
    }

    /// The second after the latest that any shard has reached, by its ledger time or its watermark.
    pub fn next_second(&self) -> u64 {
        let times = self.all("ledger_time_seconds").chain(self.all("watermark_seconds"));
        times.map(|(_, seconds)| seconds + 1).max().unwrap_or_default()
    }

    pub async fn audit(&self) -> Result<Audit> {
        self.admin.get("/v1/admin/audit").await.context("the old cluster gives no audit")
    }

    /// Fails unless most voters of each shard have answered, and no node has a record that the archive lacks.
    pub fn check_archived(&self) -> Result<()> {
        let known = BTreeSet::from_iter(self.status.shards.iter().map(|it| shard_label(it.group)));
        ensure!(
            self.all("ledger_time_seconds").all(|(label, _)| known.contains(label)),
            "a shard is splitting"
        );
        for Group { group, voters, .. } in &self.status.shards {
            let has_shard = |node: &&NodeId| {
                self.pages.get(node).is_some_and(|it| it.of_shard("ledger_time_seconds", *group).is_some())
            };
            ensure!(
                voters.iter().filter(has_shard).count() > voters.len() / 2,
                "most replicas of shard {group} are down or loading; start their nodes"
            );
        }
        ensure!(
            self.pages.values().all(|page| page.spool_records() == Some(0)),
            "some payments are not archived"
        );
        Ok(())
    }

    /// Fails unless no shard serves, and each replica has applied its whole log. Whatever a shard has committed is in the log of
    /// most of its voters. So with [`Self::check_archived`], this shows that the archive has it.
    pub fn check_halted(&self) -> Result<()> {
        for (&node, page) in &self.pages {
            let leading = page.series("replicas").find(|(label, _)| *label == r#"{phase="leading"}"#);
            let directories = u64::from(self.status.directory.leader == Some(node));
            ensure!(leading.map(|it| it.1) == Some(directories), "some shards have yet to meet the fence");
            for Group { group, .. } in &self.status.shards {
                let lag = page.of_shard("replication_lag_entries", *group);
                ensure!(lag.is_none_or(|it| it == 0), "a replica of shard {group} has yet to apply its log");
            }
        }
        Ok(())
    }

    /// Fails unless `view` has the cluster's present nodes and credentials. `revoked` are the hashes that the archive lists.
    pub async fn check_view(&self, view: &View, revoked: &BTreeSet<[u8; 32]>) -> Result<()> {
        let listed: Vec<CredentialInfo> = self.admin.get("/v1/admin/credentials").await?;
        let is_listed = |it: &Credential| {
            let own = (&it.name, &it.scopes, it.expires_unix_s, it.rate_limit, &it.owners);
            listed
                .iter()
                .any(|it| (&it.name, &it.scopes, it.expires_unix_s, it.rate_limit, &it.owners) == own)
        };
        // A name may have been revoked and issued again, which only the archive shows.
        let is_current = |it: &Credential| {
            is_listed(it) && (view.revoked.contains(&it.token_sha256) || !revoked.contains(&it.token_sha256))
        };
        let has_node = |id| self.status.nodes.iter().any(|it| it.id == id);
        ensure!(
            listed.len() == view.credentials.len()
                && view.credentials.iter().all(is_current)
                && view.nodes.iter().all(|it| it.lifecycle.is_retired() || has_node(it.id))
                && self.status.nodes.iter().all(|node| view.nodes.iter().any(|it| it.id == node.id)),
            "the view has other nodes or credentials than the cluster. {COPY_THE_VIEW}"
        );
        Ok(())
    }

    fn all(&self, name: &str) -> impl Iterator<Item = (&str, u64)> {
        self.pages.values().flat_map(move |page| page.series(name))
    }
}

impl Metrics {
    /// The labels, in their braces, and the value of each series with this name.
    fn series(&self, name: &str) -> impl Iterator<Item = (&str, u64)> {
        self.0.lines().filter_map(move |line| {
            let (labels, value) = line.strip_prefix("tollgate_")?.strip_prefix(name)?.rsplit_once(' ')?;
            (labels.is_empty() || labels.starts_with('{')).then_some((labels, value.parse().ok()?))
        })
    }

    fn of_shard(&self, name: &str, shard: GroupId) -> Option<u64> {
        let wanted = shard_label(shard);
        self.series(name).find(|(label, _)| *label == wanted).map(|it| it.1)
    }

    fn spool_records(&self) -> Option<u64> {
        self.series("spool_records").next().map(|it| it.1)
    }
}

fn shard_label(shard: GroupId) -> String {
    format!(r#"{{shard="{shard}"}}"#)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_look_does_not_wait_long_for_a_node_that_hangs() {
        let hung = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let api_address = format!("http://{}", hung.local_addr().unwrap());
        let node = NodeStatus { id: NodeId(1), name: "hung".into(), api_address, up: false };
        let (views, data_dirs, connect, admin_dir) = Default::default();
        let old = OldCluster { views, data_dirs, connect, admin_dir };
        assert!(timeout(15 * ABSENT_AFTER, old.page(&node)).await.is_ok_and(|page| page.is_err()));
    }
}
