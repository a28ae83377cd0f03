//! Copies of disks, put back in ways that no operator should, and what a cluster must do then.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tollgate_admin::{AlarmKind, ShardStatus};
use tollgate_client::{Error, PaymentState};
use tollgate_local::{LocalNode, Spec};
use tollgate_payment::{Input, PaymentId, SignedPayment};

use crate::archive::{copy, spec};
use crate::support::{TestCluster, eventually, with_home};

/// A shard that had wrongly gone on would have answered by then.
pub const A_WHILE: Duration = Duration::from_secs(4);
/// The folder of a store in which witnesses keep copies of their marks.
pub const COPIES_OF_MARKS: &str = "epochs/000000/witnesses";

/// A node, and a shard whose only replica it has.
pub type Host = (usize, ShardStatus);

/// Two nodes with one replica of each shard. The first that is returned has the directory.
pub async fn two_hosts() -> (TestCluster, [Host; 2]) {
    let cluster = TestCluster::start_as(Spec { settings: spec(&[]).settings, ..Spec::new(2) }).await;
    let status = eventually("a status", async || cluster.admin(0).status().await.ok()).await;
    let first = status.nodes.iter().position(|it| status.directory.voters == [it.id]).unwrap();
    let shard_on = |node: usize| status.shards.iter().find(|it| it.voters == [status.nodes[node].id]);
    let hosts = [first, 1 - first].map(|node| (node, shard_on(node).unwrap().clone()));
    (cluster, hosts)
}

pub fn backup_of(process: &LocalNode) -> PathBuf {
    process.dir().join("backup")
}

fn exchange(one: &Path, other: &Path) {
    let aside = one.with_extension("aside");
    for (from, to) in [(one, &*aside), (other, one), (&aside, other)] {
        fs::rename(from, to).unwrap();
    }
}

/// Kills the process, exchanges its disk with its backup, and does not start it.
pub fn swap_disk(process: &mut LocalNode) {
    process.kill();
    exchange(&process.data_dir(), &backup_of(process));
}

impl TestCluster {
    /// Stops the cluster, copies every disk and the witnesses' marks in every store, and starts it again.
    pub async fn back_up(&mut self) {
        self.wait_until_marks_are_copied().await;
        self.local.stop().await;
        self.local.processes().for_each(|it| copy(&it.data_dir(), &backup_of(it)));
        for store in self.local.archive_dirs() {
            copy(&store.join(COPIES_OF_MARKS), &store.with_extension("old-marks"));
        }
        self.local.start().await.unwrap();
        self.wait_for_new_rosters().await;
    }

    /// Once its witnesses have restarted, a shard serves nothing until it has compared itself with its stream and named them.
    pub async fn wait_for_new_rosters(&self) {
        eventually("new rosters", async || self.admin(0).check_node_restartable().await.ok()).await;
    }

    /// Waits until each witness has written its copy in each store at least once from now on.
    pub async fn wait_until_marks_are_copied(&self) {
        let written = |file: &PathBuf| fs::metadata(file).and_then(|it| it.modified()).ok();
        let now = Some(std::time::SystemTime::now());
        for store in self.local.archive_dirs() {
            for witness in self.local.witnesses().iter().filter(|it| it.pid().is_some()) {
                let files = tollgate_archive::names::witness_copies(0, &witness.name);
                let [first, second] = files.map(|it| store.join(it));
                // There is no second file before format 28.
                let is_copied = || written(&first) > now && written(&second).is_none_or(|it| Some(it) > now);
                eventually("a copy of the marks", async || is_copied().then_some(())).await;
            }
        }
    }

    /// Call it while the witnesses are stopped.
    pub fn put_back_old_marks(&self) {
        for store in self.local.archive_dirs() {
            exchange(&store.join(COPIES_OF_MARKS), &store.with_extension("old-marks"));
        }
    }

    /// The folders are renamed, since a running witness could fill one while it is being deleted.
    pub fn lose_copies_of_marks(&self) {
        for store in self.local.archive_dirs() {
            let lost = self.local.dir().join(format!("lost-{}", rand::random::<u64>()));
            fs::rename(store.join(COPIES_OF_MARKS), lost).unwrap();
        }
    }

    /// Kills every node, swaps the disks of these nodes and witnesses, and starts whatever is stopped.
    pub fn swap_disks(&mut self, nodes: &[usize], witnesses: &[usize]) {
        self.local.kill_all();
        nodes.iter().for_each(|&node| swap_disk(self.local.node_mut(node)));
        witnesses.iter().for_each(|&witness| swap_disk(self.local.witness_mut(witness)));
        self.local.processes().filter(|it| it.pid().is_none()).for_each(|it| it.start().unwrap());
    }

    /// The other nodes stay up.
    pub fn swap_disk_of(&mut self, node: usize) {
        swap_disk(self.local.node_mut(node));
        self.local.node_mut(node).start().unwrap();
    }

    /// Waits until some node raises an alarm of this kind that says this.
    pub async fn wait_for_alarm(&self, kind: AlarmKind, words: &str) {
        let is_raised = async || {
            let mut alarms = Vec::new();
            for node in 0..self.endpoints.len() {
                alarms.extend(self.admin(node).own_alarms().await.unwrap_or_default());
            }
            alarms.iter().any(|it| it.kind == kind && it.message.contains(words)).then_some(())
        };
        eventually(words, is_raised).await;
    }

    pub async fn wait_until_a_loss_is_noticed(&self) {
        self.wait_for_alarm(AlarmKind::AwaitingWitnesses, "with their newest disks").await;
    }

    /// The node must neither tell the status of a payment that has been forgotten, nor decide its rival.
    pub async fn assert_refuses(&self, node: usize, forgotten: PaymentId, rival: &SignedPayment) {
        let client = self.via(node).with_deadline(A_WHILE);
        let (status, answer) = tokio::join!(client.status(forgotten), client.submit(rival));
        assert!(status.is_err(), "the status of the first spend is {status:?}");
        assert!(!matches!(answer, Ok(()) | Err(Error::Rejected(_))), "its rival was answered {answer:?}");
    }

    pub async fn assert_accepted(&self, payments: &[SignedPayment]) {
        for payment in payments {
            assert_eq!(self.via(0).status(payment.id()).await.unwrap(), PaymentState::Accepted);
        }
    }

    pub fn spend_at(&self, home: &ShardStatus, coin: Input) -> SignedPayment {
        self.sign(&with_home(home, self.draft(&[coin])))
    }

    /// Cuts a proxied node off from these nodes, and from the witnesses that have their numbers.
    pub fn cut_off(&self, node: usize, others: &[usize]) {
        let host = |node: usize| self.local.node(node).peer_listen.ip();
        for &other in others {
            self.network.cut(host(node), host(other));
            self.network.cut(host(other), host(node));
        }
    }
}
