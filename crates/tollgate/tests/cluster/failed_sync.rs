//! A sync fails under a real node. It must stop, say why, and have acked nothing that the failure lost.
//!
//! The cluster has one node, so that no other replica can make up for it.

use std::cell::RefCell;
use std::path::PathBuf;
use std::process::Command;

use futures::{StreamExt, future::join_all, stream};
use tempfile::TempDir;
use tollgate_client::CoinState;
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, ClientResponse, Draft, SignedPayment, Verdict};

use crate::support::{PATIENCE, TestCluster, to};

/// So that checkpoints, history and new log files all come soon.
const FREQUENT_UPKEEP: [(&str, &str); 2] = [("checkpoint_after", "16KiB"), ("log_file_size", "1MiB")];
const PAYERS: usize = 32;

#[tokio::test]
async fn a_failed_sync_of_the_log_stops_the_node() {
    fail_in_turn(&["*/log/*.raftlog", "*/outline-*"], &FREQUENT_UPKEEP).await;
    // The folder is synced for each new file, which only a growing log needs.
    fail_in_turn(&["*/log"], &[("log_file_size", "1MiB")]).await;
}

#[tokio::test]
async fn a_failed_sync_of_a_checkpoint_stops_the_node() {
    fail_in_turn(&["*/checkpoints/*", "*/checkpoints"], &FREQUENT_UPKEEP).await;
}

#[tokio::test]
async fn a_failed_sync_of_the_history_stops_the_node() {
    fail_in_turn(&["*/history/[0-9]*", "*/history/manifest*", "*/history"], &FREQUENT_UPKEEP).await;
}

/// Fails a sync of each of these paths under load, and after each the first sync of the log at the next start.
async fn fail_in_turn(patterns: &[&str], settings: &[(&str, &str)]) {
    let disk = FailingDisk::build();
    let settings = settings.iter().map(|&(key, value)| (key.into(), value.into())).collect();
    let mut cluster = TestCluster::start_as(Spec { env: disk.env(), settings, ..Spec::new(1) }).await;
    let mut acked = Vec::new();
    for pattern in patterns {
        acked.extend(pay(&cluster, 10).await);
        disk.fail_next_sync_of(pattern);
        acked.extend(tokio::time::timeout(PATIENCE, pay(&cluster, usize::MAX)).await.expect(pattern));
        assert_stops_clearly(&mut cluster, pattern).await;

        disk.fail_next_sync_of("*/log/*");
        cluster.local.node_mut(0).start().unwrap();
        assert_stops_clearly(&mut cluster, "*/log/*").await;

        cluster.local.start().await.unwrap();
        assert_saved(&cluster, &acked).await;
        cluster.audit().await;
    }
}

/// Each payer mints a coin and passes it on, this many times or until the node is gone.
/// Returns the acked payments.
async fn pay(cluster: &TestCluster, times: usize) -> Vec<SignedPayment> {
    let acked = RefCell::new(Vec::new());
    let payer = async |_| {
        let mut payment = cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 10)]));
        for _ in 0..times {
            let asked = cluster.via(0).ask_once(ClientRequest::Submit(payment.bytes().clone()));
            let Ok(answer) = asked.await else { return };
            if !matches!(answer, ClientResponse::Submit(Verdict::Retry(_))) {
                assert_eq!(answer, ClientResponse::Submit(Verdict::Accepted));
                let next = cluster.spend(&[payment.payment().spend(0)]);
                acked.borrow_mut().push(std::mem::replace(&mut payment, next));
            }
        }
    };
    join_all((0..PAYERS).map(payer)).await;
    acked.into_inner()
}

async fn assert_stops_clearly(cluster: &mut TestCluster, pattern: &str) {
    let node = cluster.local.node_mut(0);
    let exit = node.wait_for_exit(PATIENCE).await.expect(pattern);
    let last_words = node.log_tail(1);
    assert_eq!(exit.code(), Some(1), "{pattern}");
    let folder = node.data_dir().join(pattern.split('/').nth(1).unwrap().trim_end_matches('*'));
    assert!(last_words.contains(&format!("the disk failed: {}", folder.display())), "{last_words}");
}

async fn assert_saved(cluster: &TestCluster, acked: &[SignedPayment]) {
    let client = cluster.via(0);
    let check = async |payment: &SignedPayment| {
        assert_eq!(client.is_accepted(payment.id()).await, Ok(true));
        for input in payment.payment().inputs() {
            assert_eq!(client.coin(input).await, Ok(CoinState::SpentOrMissing));
        }
    };
    stream::iter(acked).for_each_concurrent(1024, check).await;
}

/// `failed_sync.c`, built.
struct FailingDisk(TempDir);

impl FailingDisk {
    fn build() -> Self {
        let disk = Self(TempDir::new().unwrap());
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/failed_sync.c");
        let built = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(disk.library()).status();
        assert!(built.unwrap().success());
        disk
    }

    fn env(&self) -> Vec<(String, String)> {
        let variables = [("LD_PRELOAD", self.library()), ("FAIL_SYNC", self.order())];
        variables.map(|(name, path)| (name.into(), path.display().to_string())).into()
    }

    fn fail_next_sync_of(&self, pattern: &str) {
        std::os::unix::fs::symlink(pattern, self.order()).unwrap();
    }

    fn library(&self) -> PathBuf {
        self.0.path().join("failed_sync.so")
    }

    fn order(&self) -> PathBuf {
        self.0.path().join("order")
    }
}
