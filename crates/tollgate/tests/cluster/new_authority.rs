//! Replacing the certificate authority of a running cluster, as the manual says.

use std::cell::Cell;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tollgate_bench::endpoints_of;
use tollgate_client::Client;
use tollgate_local::{LocalCluster, Spec};
use tollgate_payment::{Draft, Input, Ledger, SecretKey};
use tollgate_pki::{Authority, Certificate};

use crate::support::{EXPIRY, PATIENCE, TestCluster, eventually, to};

const FILES: [&str; 5] = ["ca.pem", "node.key", "node.pem", "api.key", "api.pem"];
const PROCESSES: [&str; 6] = ["node-1", "node-2", "node-3", "witness-1", "witness-2", "witness-3"];

/// Has copies of the processes' folders, and installs their files by hand.
struct Operator<'a>(&'a mut LocalCluster);

impl Operator<'_> {
    fn copy_of(&self, name: &str) -> PathBuf {
        self.0.dir().join("copies").join(name)
    }

    fn copy(&self, from: &str, to: &str, files: &[&str]) {
        let (from, to) = (self.0.dir().join(from), self.0.dir().join(to));
        fs::create_dir_all(&to).unwrap();
        files.iter().for_each(|file| _ = fs::copy(from.join(file), to.join(file)).unwrap());
    }

    fn install(&self, names: &[&str]) {
        names.iter().for_each(|name| self.copy(&format!("copies/{name}"), name, &FILES));
    }

    fn command(&self, words: &str) -> Command {
        let mut command = self.0.command();
        command.current_dir(self.0.dir()).args(words.split(' '));
        command
    }

    fn step(&self, words: &str) -> Command {
        let mut command = self.command(&format!("authority {words}"));
        command.args(PROCESSES.map(|name| self.copy_of(name)));
        command
    }
}

/// Returns what a command that fails has said.
async fn run(command: Command) -> Result<(), String> {
    let output = tokio::process::Command::from(command).output().await.unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8_lossy(&output.stderr).into())
}

async fn refused(command: Command, complaint: &str) {
    let said = run(command).await.unwrap_err();
    assert!(said.contains(complaint), "{said}");
}

/// Spends a coin again and again, and returns the coins that it has spent.
async fn pay(
    client: &Client,
    ledger: Ledger,
    owner: &SecretKey,
    mut coin: Input,
    is_over: &Cell<bool>,
) -> Vec<Input> {
    let mut spent = Vec::new();
    while !is_over.get() {
        let draft = Draft { expiry: *EXPIRY, ..Draft::repeatable_transfer(vec![coin], vec![to(owner, 10)]) };
        let payment = draft.seal().unwrap().sign(&ledger, &[owner]).unwrap();
        client.submit(&payment).await.expect("a payment has failed");
        spent.push(std::mem::replace(&mut coin, payment.payment().spend(0)));
        sleep(Duration::from_millis(20)).await;
    }
    spent
}

fn client_of(local: &LocalCluster) -> Client {
    Client::new(endpoints_of(local).unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_authority_is_replaced_under_load_and_the_old_key_then_has_no_power() {
    let mut cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await;
    let coins = cluster.coins(8).await;
    let mut operator = Operator(&mut cluster.local);
    for name in PROCESSES {
        operator.copy(name, &format!("copies/{name}"), &[&FILES[..], &["node.toml"]].concat());
    }
    operator.copy("admin", "kept", &["ca.pem", "ca.key", "ledger.json", "shared.toml", "witnesses.toml"]);
    let old = Authority::load(&operator.0.admin_dir()).unwrap();

    refused(operator.step("switch"), "no replacement is under way").await;
    refused(operator.command("authority add copies/node-1"), "node-2, node-3, witness-1").await;
    run(operator.step("add")).await.unwrap();
    let (client, is_over) = (client_of(operator.0), Cell::new(false));
    let load =
        join_all(coins.iter().map(|&coin| pay(&client, cluster.ledger, &cluster.alice, coin, &is_over)));
    let steps = async {
        replace(&mut operator).await;
        is_over.set(true);
    };
    let (spent, ()) = tokio::join!(load, steps);
    assert!(spent.iter().all(|it| it.len() >= 10));

    // Whoever has kept the old key can add the new certificate, which is no secret. Here they even have an admin's token.
    let new = fs::read_to_string(operator.0.ca_path()).unwrap();
    fs::write(operator.0.dir().join("kept/ca.pem"), new + old.certificate_pem()).unwrap();
    let with_old_key = |operator: &Operator, words: &str| {
        let mut command = operator.command(words);
        command.env("TOLLGATE_ADMIN_DIR", "kept");
        command
    };
    refused(with_old_key(&operator, "restore plan --retire"), "No answer from the witness").await;
    for words in ["witness abandon --yes", "node rebuild node-3"] {
        refused(with_old_key(&operator, words), "a fresh signature by the cluster's ca.key").await;
    }

    // A lone node can confirm no token, so it goes by the key alone.
    operator.0.kill_all();
    operator.0.node_mut(0).start().unwrap();
    let give_up = format!("give-up-store {}", operator.0.archive_dirs()[1].display());
    let is_heard =
        async || run(operator.command(&give_up)).await.unwrap_err().contains("answers here").then_some(());
    eventually("the new key to be heard", is_heard).await;
    refused(with_old_key(&operator, &give_up), "a command works with ca.key").await;

    cluster.local.kill_all();
    cluster.local.start().await.unwrap();
    cluster.endpoints = endpoints_of(&cluster.local).unwrap();
    cluster.clients = vec![client_of(&cluster.local).with_deadline(PATIENCE)];
    cluster.assert_spent(&Vec::from_iter(spent.iter().flat_map(|it| it.iter().step_by(10)).copied())).await;
    assert_eq!(cluster.audit().await.coins, coins.len() as u64);
}

/// From the first step on. A node and a witness are down for most of it.
async fn replace(operator: &mut Operator<'_>) {
    let (up, down) = (["node-1", "node-2", "witness-1", "witness-2"], ["node-3", "witness-3"]);
    let without = |step: &str| format!("{step} --without node-3 --without witness-3");
    refused(operator.step("drop"), "switch` first").await;
    refused(operator.step(&without("switch")), "node-3 is running").await;
    operator.0.node_mut(2).kill();
    operator.0.witness_mut(2).kill();
    operator.install(&up[..3]);
    refused(operator.step(&without("switch")), "witness-2 lacks the ca.pem").await;
    operator.install(&up);
    refused(operator.step("switch"), "node-3 does not answer").await;

    // It is killed as it writes the first folder.
    let first_key = || fs::read(operator.copy_of("node-1").join("node.key")).unwrap();
    let (old_key, mut switch) =
        (first_key(), operator.step(&without("switch")).stdout(Stdio::null()).spawn().unwrap());
    while first_key() == old_key && switch.try_wait().unwrap().is_none() {
        tokio::task::yield_now().await;
    }
    switch.kill().and_then(|()| switch.wait()).unwrap();
    run(operator.step(&without("switch"))).await.unwrap();
    operator.install(&up[1..]);
    refused(operator.step(&without("drop")), "node-1 lacks the certificates").await;
    operator.install(&up);
    run(operator.step(&without("drop"))).await.unwrap();
    operator.install(&up);
    refused(operator.step("finish"), "witness-3 does not answer").await;

    // One that comes back with its old files is shut out until it gets the new ones.
    operator.0.node_mut(2).start().unwrap();
    refused(operator.step("finish"), "node-3 does not answer").await;
    operator.install(&down);
    operator.0.witness_mut(2).start().unwrap();
    operator.0.wait_until_ready().await.unwrap();
    for _ in 0..2 {
        run(operator.step("finish")).await.unwrap();
    }
    let new = Authority::load(&operator.0.admin_dir()).unwrap();
    assert!(operator.0.processes().all(|it| Certificate::load(it.dir()).unwrap().authority == new.name()));
}
