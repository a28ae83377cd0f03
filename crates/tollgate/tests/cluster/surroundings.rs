//! A node in ordinary surroundings: a log that nobody reads, and a host that allows it little.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;

use futures::{StreamExt, stream};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::net::TcpStream;
use tollgate_admin::CredentialInfo;
use tollgate_local::{LocalNode, Spec};
use tollgate_proto::v1::tollgate_client::TollgateClient;
use tollgate_topology::Scope;
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};

use crate::support::{PATIENCE, TestCluster, eventually, with_token, write_script};

/// From its next start on, the node is run by a shell, with these words before and after its command.
fn wrap(node: &mut LocalNode, before: &str, after: &str) {
    node.binary = node.dir().join("wrapper");
    write_script(&node.binary, &format!("exec {before} {} \"$@\" {after}", env!("CARGO_BIN_EXE_tollgate")));
}

fn set_limit(node: &LocalNode, resource: Resource, limit: u64) {
    let pid = Pid::from_raw(node.pid().unwrap() as i32);
    prlimit(pid, resource, Rlimit { current: Some(limit), ..rustix::process::getrlimit(resource) }).unwrap();
}

async fn one_secure_node() -> TestCluster {
    TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await
}

async fn issue(cluster: &TestCluster, name: String) -> String {
    let (scopes, owners) = ([Scope::Pay].into(), Default::default());
    let wanted = CredentialInfo { name, scopes, expires_unix_s: None, rate_limit: None, owners };
    cluster.admin(0).issue(&wanted).await.unwrap().token
}

#[tokio::test]
async fn a_node_whose_log_is_not_read_starts_votes_and_stops() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(12).await;
    let path = cluster.local.node(0).dir().join("pipe");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let without_waiting = rustix::fs::OFlags::NONBLOCK.bits() as i32;
    let pipe = File::options().read(true).write(true).custom_flags(without_waiting).open(&path).unwrap();
    let fill = || while (&pipe).write(b"\n").is_ok() {};
    fill();
    wrap(cluster.local.node_mut(0), "", &format!(">{} 2>&1", path.display()));
    for node in [0, 1] {
        cluster.local.node_mut(node).restart().unwrap();
        cluster.local.wait_until_ready().await.unwrap();
    }
    cluster.assert_spendable(&coins).await;

    let has_kept_its_lines = async || {
        let mut text = Vec::new();
        _ = (&pipe).read_to_end(&mut text);
        String::from_utf8_lossy(&text).contains("loaded its replicas").then_some(())
    };
    eventually("the lines that have waited", has_kept_its_lines).await;
    fill();
    cluster.local.node_mut(0).terminate();
    assert!(cluster.local.node_mut(0).wait_for_exit(PATIENCE).await.unwrap().success());
}

#[tokio::test]
async fn every_probe_fails_while_a_lane_is_stuck() {
    let mut cluster = one_secure_node().await;
    let node = cluster.local.node_mut(0);
    let [library, stuck] = ["stuck_lane.so", "stuck"].map(|name| node.dir().join(name));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/stuck_lane.c");
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success()
    );
    wrap(node, &format!("env LD_PRELOAD={} STUCK_WHILE={}", library.display(), stuck.display()), "");
    node.set("lanes", 2);
    node.restart().unwrap();
    cluster.local.wait_until_ready().await.unwrap();

    let all_say = async |verdict| {
        let mut health = HealthClient::new(cluster.grpc(0).connect().await.ok()?);
        let status = health.check(HealthCheckRequest::default()).await.ok()?.get_ref().status();
        let admin = cluster.admin(0);
        ([admin.is_alive().await, admin.is_ready().await, status == ServingStatus::Serving] == [verdict; 3])
            .then_some(())
    };
    eventually("the probes to pass", async || all_say(true).await).await;
    fs::write(&stuck, "").unwrap();
    eventually("the probes to fail", async || all_say(false).await).await;
    fs::remove_file(&stuck).unwrap();
    eventually("the probes to pass again", async || all_say(true).await).await;
    cluster.coins(6).await;
}

#[tokio::test]
async fn clients_and_strangers_leave_a_node_files_for_its_disk() {
    tollgate_process::allow_many_files();
    let mut cluster = one_secure_node().await;
    set_limit(cluster.local.node(0), Resource::Nofile, 1024);
    let mut streams = Vec::new();
    for shop in 0..5 {
        let token = issue(&cluster, format!("shop-{shop}")).await;
        let open_stream = async || {
            let mut client = TollgateClient::new(cluster.grpc(0).connect().await.ok()?);
            client.ask(with_token(&token, stream::pending())).await.ok()
        };
        let opening = stream::iter(0..250).map(|_| eventually("a stream", open_stream));
        streams.extend(opening.buffer_unordered(4).collect::<Vec<_>>().await);
    }
    let strangers = stream::iter(0..1000).then(|_| TcpStream::connect(cluster.local.node(0).peer_listen));
    let _strangers: Vec<_> = strangers.map(Result::unwrap).collect().await;

    // A revocation is answered only once the node has saved it in a new file.
    issue(&cluster, "another".into()).await;
    cluster.admin(0).revoke("another").await.unwrap();
    cluster.assert_spendable(&cluster.coins(6).await).await;
    assert!(cluster.local.node_mut(0).is_running());
    assert!(!cluster.local.node(0).log_tail(usize::MAX).contains("Too many open files"));
}

#[tokio::test]
async fn the_memory_limit_follows_the_host_while_the_node_runs() {
    let settings = vec![("memory_limit".into(), "512MiB".into())];
    let cluster = TestCluster::start_as(Spec { settings, ..Spec::new(1) }).await;
    for (of_host, expected) in [(300 << 20, 300 << 20), (900 << 20, 512 << 20)] {
        set_limit(cluster.local.node(0), Resource::Rss, of_host);
        let is_followed = async || {
            (cluster.admin(0).status().await.ok()?.nodes[0].memory.limit_bytes == expected).then_some(())
        };
        eventually("the lanes to report the limit", is_followed).await;
    }
}

#[tokio::test]
async fn a_node_starts_fewer_threads_if_it_must_and_names_a_limit_that_is_too_low() {
    let mut cluster = TestCluster::start_as(Spec::new(1)).await;
    let node = cluster.local.node_mut(0);
    node.set("cores", 500);
    node.set("signature_backend", "fallback");
    wrap(node, "prlimit --nofile=256", "");
    node.restart().unwrap();
    assert!(!node.wait_for_exit(PATIENCE).await.unwrap().success());
    assert!(node.log_tail(1).contains("may have 256 open files"), "{}", node.log_tail(1));

    // For any other user, the kernel would count the threads of all other tests against the limit.
    if !rustix::process::geteuid().is_root() {
        return;
    }
    wrap(node, "prlimit --nproc=100", "");
    cluster.local.start().await.unwrap();
    cluster.coins(6).await;
    let process = procfs::process::Process::new(cluster.local.node(0).pid().unwrap() as i32).unwrap();
    assert!(process.stat().unwrap().num_threads < 100);
}
