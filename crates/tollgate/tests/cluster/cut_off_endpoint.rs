//! An operator's first endpoint is cut off from its peers, and keeps the view that it had.

use std::fs;

use futures::future::join_all;
use tollgate_local::Spec;
use tollgate_payment::{Address, SecretKey};

use crate::support::{TestCluster, eventually};

fn address(who: u8) -> Address {
    Address(SecretKey::from_seed(&[who; 32]).public())
}

/// The key in `office.key` is the ledger's freeze authority and its recovery owner.
async fn start_and_cut_off_the_first(secure: bool) -> TestCluster {
    let office = address(7).to_string();
    let init = ["init", "--freeze-authority", &office, "--recovery", &office];
    let cluster = TestCluster::start_by(&init, 4, Spec { secure, proxied: true, ..Spec::new(3) }).await;
    fs::write(cluster.local.dir().join("office.key"), hex::encode([7; 32])).unwrap();
    let is_archived = async || (!cluster.admin(0).issuers().await.ok()?.is_unfinished).then_some(());
    eventually("the first rotation to be archived", is_archived).await;
    let hosts = Vec::from_iter(cluster.local.nodes().iter().map(|it| it.peer_listen.ip()));
    for &other in &hosts[1..] {
        cluster.network.cut(other, hosts[0]);
        cluster.network.cut(hosts[0], other);
    }
    let is_noticed = async || {
        let status = cluster.admin(1).status().await.ok()?;
        let up = Vec::from_iter(status.nodes.iter().filter(|it| it.up).map(|it| it.id));
        (up.len() == 2 && status.groups().all(|it| it.leader.is_some_and(|id| up.contains(&id))))
            .then_some(())
    };
    eventually("the others to lead", is_noticed).await;
    cluster
}

async fn run(cluster: &TestCluster, nodes: &[usize], words: &str) -> Result<String, String> {
    let endpoints = Vec::from_iter(nodes.iter().map(|&it| cluster.endpoints[it].url())).join(",");
    let mut command = tokio::process::Command::from(cluster.local.command());
    command.current_dir(cluster.local.dir()).env("TOLLGATE_ENDPOINTS", endpoints).args(words.split(' '));
    let (output, text) = (command.output().await.unwrap(), |bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

async fn rotate(cluster: &TestCluster, draft_at: &[usize], file: &str, issuer: u8) -> String {
    run(cluster, draft_at, &format!("proposal rotate --issuer {} --out {file}", address(issuer)))
        .await
        .unwrap();
    run(cluster, &[1], &format!("proposal sign {file} --key office.key")).await.unwrap();
    run(cluster, &[1], &format!("proposal submit {file}")).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_decided_or_confirmed_by_an_old_view() {
    let cluster = start_and_cut_off_the_first(true).await;
    rotate(&cluster, &[1], "spare", 1).await;
    rotate(&cluster, &[1], "stolen", 2).await;

    let (rotation, order) = (
        format!("proposal rotate --issuer {} --out a", address(1)),
        format!("proposal freeze {} --out b", address(3)),
    );
    let commands =
        ["issuers", "freezes", "freezes --orders", "authority add", "configure", &rotation, &order];
    let is_refused = async |words: &str| {
        // They sign the node's challenge with ca.key, and each challenge serves only one.
        let has_signed = |it: &Result<_, String>| !it.as_ref().is_err_and(|it| it.contains("ca.key in"));
        let answer =
            eventually(words, async || Some(run(&cluster, &[0], words).await).filter(has_signed)).await;
        assert!(
            answer.as_ref().is_err_and(|it| it.contains("the directory does not answer")),
            "{words}: {answer:?}"
        );
    };
    join_all(commands.map(is_refused)).await;
    let replay = run(&cluster, &[1], "proposal submit spare").await.unwrap_err();
    assert!(replay.contains("replaced it"), "{replay}");
    assert!(rotate(&cluster, &[0, 1], "spare-again", 1).await.starts_with("rotation 4 has finished"));
}

async fn every_command_goes_on_to_the_next_endpoint(secure: bool) {
    let cluster = start_and_cut_off_the_first(secure).await;
    let (owner, run) = (address(3), async |words: &str| run(&cluster, &[0, 1, 2], words).await.unwrap());
    let freezing = async {
        run(&format!("freeze {owner} --key office.key")).await;
        assert!(cluster.admin(1).is_frozen(owner.0, Default::default()).await.unwrap());
    };
    let revoking = async {
        run("credential issue stolen").await;
        run("credential revoke stolen").await;
        assert!(cluster.admin(1).credentials().await.unwrap().iter().all(|it| it.name != "stolen"));
    };
    let configuring = async {
        run("configure grace_s=1234").await;
        assert_eq!(cluster.admin(1).status().await.unwrap().settings.grace_s, 1234);
    };
    let rotating = async {
        self::run(&cluster, &[1], &format!("proposal rotate --issuer {} --out it", address(1)))
            .await
            .unwrap();
        run("proposal sign it --key office.key").await;
        assert!(run("proposal submit it").await.starts_with("rotation 2 has finished"));
    };
    tokio::join!(freezing, revoking, configuring, rotating);
}

/// The node has no lease, and says that it is not ready.
#[tokio::test(flavor = "multi_thread")]
async fn commands_pass_over_a_node_that_is_cut_off() {
    every_command_goes_on_to_the_next_endpoint(true).await;
}

/// With no tokens it needs no lease, so only a request shows that it is cut off.
#[tokio::test(flavor = "multi_thread")]
async fn commands_go_on_from_a_node_that_is_cut_off_and_seems_ready() {
    every_command_goes_on_to_the_next_endpoint(false).await;
}
