//! `tollgate restore`, as an operator uses it.

mod assets;
mod before_moves;
mod chains;
mod counted;
mod disks;
mod following;
mod freezes;
mod given_up;
mod going_back;
mod issuers;
mod losses;
mod mishaps;
mod mistaken_start;
mod old_archives;
mod one_history;
mod powers;
mod recovery_owner;
mod stores;
mod transfers;
mod under_load;
mod wallets;
mod whole_life;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::UNIX_EPOCH;

use serde_json::Value;
use tollgate_archive::Store;
use tollgate_bench::endpoints_of;
use tollgate_client::Client;
use tollgate_export::Source;
use tollgate_local::{LocalCluster, Spec};
use tollgate_payment::SecretKey;

use crate::support::{PATIENCE, TestCluster, eventually};

const BINARY: &str = env!("CARGO_BIN_EXE_tollgate");

struct Plan {
    file: PathBuf,
    hash: String,
    json: Value,
}

fn spec(nodes: usize) -> Spec {
    let settings = vec![("archive_interval_s".into(), "0.5".into())];
    Spec {
        witnesses: 3,
        binary: BINARY.into(),
        shards: Some(4),
        cores_per_node: Some(2),
        settings,
        ..Spec::new(nodes)
    }
}

/// Runs `restore plan` for the cluster in `folder`. Returns what it printed, or its error.
fn try_plan(folder: &Path, flags: &str) -> Result<String, String> {
    try_restore(folder, &format!("plan --admin-dir admin {flags}"))
}

fn try_restore(folder: &Path, words: &str) -> Result<String, String> {
    let mut command = Command::new(BINARY);
    let output = command.current_dir(folder).arg("restore").args(words.split_whitespace()).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

impl Plan {
    fn make(folder: &Path, flags: &str) -> Self {
        let name = format!("plan-{}.json", rand::random::<u32>());
        let printed = try_plan(folder, &format!("--plan {name} {flags}")).unwrap();
        Self::printed(folder, &name, &printed)
    }

    fn printed(folder: &Path, name: &str, printed: &str) -> Self {
        let hash = printed.split_whitespace().skip_while(|word| *word != "--approve").nth(1).unwrap().into();
        let json: Value = serde_json::from_slice(&std::fs::read(folder.join(name)).unwrap()).unwrap();
        Self { file: folder.join(name), hash, json: json["plan"].clone() }
    }

    fn command(&self) -> [&str; 6] {
        ["restore", "found", "--plan", self.file.to_str().unwrap(), "--approve", &self.hash]
    }

    fn found(&self, spec: Spec, flags: &[&str]) -> anyhow::Result<LocalCluster> {
        let command = [&self.command(), flags].concat();
        LocalCluster::temporary_by(spec, |folder, spec| LocalCluster::create_by(folder, spec, &command))
    }

    fn refusal(&self, flags: &[&str]) -> String {
        self.found(spec(1), flags).err().expect("the restore is refused").to_string()
    }
}

async fn start(mut local: LocalCluster, issuer: &SecretKey, alice: &SecretKey) -> TestCluster {
    local.start().await.unwrap();
    let (endpoints, ledger) = (endpoints_of(&local).unwrap(), local.ledger().unwrap());
    let clients = vec![Client::new(endpoints.clone()).unwrap().with_deadline(PATIENCE)];
    let (issuer, alice) = (issuer.clone(), alice.clone());
    TestCluster { index: None, local, network: Default::default(), endpoints, clients, ledger, issuer, alice }
}

/// Until each store has every payment so far.
pub async fn wait_until_archived(stores: &[PathBuf]) {
    let now = UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    for store in stores {
        let source = Source::open(vec![Store::directory(store).unwrap()], None).await.unwrap();
        eventually("the uploads", async || (source.lowest_watermark().await.unwrap() > now).then_some(()))
            .await;
    }
}

/// The name and contents of every file of the ledger.
fn fingerprint(store: &Path) -> Vec<u8> {
    let list = "find . -type f ! -path './probes/*' ! -path '*/witnesses/*' | sort | xargs cksum";
    Command::new("sh").current_dir(store).args(["-c", list]).output().unwrap().stdout
}

#[track_caller]
fn assert_says(text: impl AsRef<str>, words: &str) {
    assert!(text.as_ref().contains(words), "{words:?} is not in: {}", text.as_ref());
}
