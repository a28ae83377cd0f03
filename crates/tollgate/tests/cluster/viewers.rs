//! What a viewer's token sees of an incident, and what the log says of admins.

use tollgate_admin::{Admin, CredentialInfo, Error, Scope};
use tollgate_local::Spec;

use crate::support::{TestCluster, eventually};

async fn secure_cluster() -> TestCluster {
    TestCluster::start_as(Spec { secure: true, ..Spec::new(3) }).await
}

/// A new token, and a client of the first node that presents it.
async fn issue(cluster: &TestCluster, name: &str, scope: Scope) -> (String, Admin) {
    let (name, scopes) = (name.into(), [scope].into());
    let wanted = CredentialInfo { name, scopes, expires_unix_s: None, rate_limit: None, owners: [].into() };
    let token = cluster.admin(0).issue(&wanted).await.unwrap().token;
    let admin = Admin::new(cluster.endpoints[0].clone().with_token(&token).unwrap()).unwrap();
    eventually("the token to work", async || admin.status().await.ok()).await;
    (token, admin)
}

#[tokio::test]
async fn a_viewer_changes_nothing_and_the_log_names_the_admin_who_does() {
    let cluster = secure_cluster().await;
    let (_, viewer) = issue(&cluster, "wall", Scope::View).await;
    let (settings, coin) = (viewer.status().await.unwrap().settings, cluster.coins(1).await[0].coin);
    viewer.metrics().await.unwrap();
    for refusal in [
        viewer.drain("node-1").await,
        viewer.undrain("node-1").await,
        viewer.remove("node-1").await.map(drop),
        viewer.remove_witness("witness-1").await,
        viewer.configure(&settings).await,
        viewer.revoke("client").await,
        viewer.hold_format().await,
        viewer.release_format().await,
        viewer.raise_format().await.map(drop),
        viewer.challenge().await.map(drop),
        viewer.credentials().await.map(drop),
        viewer.audit().await.map(drop),
        viewer.spans(&[]).await.map(drop),
        viewer.get(&format!("/v1/coins/{coin}")).await,
    ] {
        assert!(
            matches!(&refusal, Err(Error::Refused { code, .. }) if code == "scope_missing"),
            "{refusal:?}"
        );
    }

    let (token, admin) = issue(&cluster, "night-shift", Scope::Admin).await;
    admin.configure(&settings).await.unwrap();
    admin.drain("node-1").await.unwrap_err();
    let log = || cluster.local.node(0).log_tail(usize::MAX);
    for words in [["night-shift", "Configure", "carried out"], ["night-shift", "Drain", "has failed"]] {
        let find = async || log().lines().any(|line| words.iter().all(|it| line.contains(it))).then_some(());
        eventually("the command in the log", find).await;
    }
    assert!(!log().contains(&token));
}

#[tokio::test]
async fn one_endpoint_tells_a_viewer_all_that_is_down_without_the_directory() {
    let mut cluster = secure_cluster().await;
    let (token, _) = issue(&cluster, "wall", Scope::View).await;
    // Each node must have heard of the token, and have held a lease, which the list of credentials needs.
    for (node, endpoint) in cluster.endpoints.iter().enumerate() {
        let viewer = Admin::new(endpoint.clone().with_token(&token).unwrap()).unwrap();
        eventually("the token to spread", async || viewer.status().await.ok()).await;
        eventually("a lease", async || cluster.admin(node).credentials().await.ok()).await;
    }
    let leader = eventually("a leader", async || cluster.admin(0).status().await.ok()?.directory.leader)
        .await
        .0 as usize;
    let asked = leader % 3 + 1;
    [1, 2].into_iter().for_each(|witness| cluster.local.witness_mut(witness).kill());
    cluster.local.node_mut(leader - 1).kill();
    let lines = [
        "ALARM directory_unavailable",
        &format!("nodes    2 of 3 answer node-{asked}"),
        "witness  1 of 3 up",
        &format!("ALARM node_down: node-{leader} in zone zone-{leader} does not answer node-{asked}"),
        "Start witness-2, witness-3 with the disks that they had",
    ];
    let says_it_all = async || {
        let mut status = cluster.local.command();
        status.args(["status", "--endpoints", cluster.endpoints[asked - 1].url(), "--token", &token]);
        let text =
            String::from_utf8(status.env_remove("TOLLGATE_ADMIN_DIR").output().unwrap().stdout).unwrap();
        lines.iter().all(|line| text.contains(line)).then_some(text)
    };
    println!("{}", eventually("the whole incident", says_it_all).await);
}
