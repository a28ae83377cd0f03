//! Clients choose expiries, and wrong clocks or a long outage widen their choice. Nodes must not run out of files.

use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::sleep;
use tollgate_local::LocalNode;
use tollgate_payment::{ClientRequest, Draft, Expiry, MAX_OUTPUTS, SignedPayment};

use crate::support::*;

/// Each node gets this limit. deploy/tollgate.service has 65,536, and a year has 492,750 groups of 64 s.
const OPEN_FILES: u32 = 16_384;

/// Stops the cluster. From their next start, its nodes have the limit on files, and clocks that [`shift_clock`] sets.
pub async fn prepare_machines(cluster: &mut TestCluster) {
    let folder = cluster.local.dir().to_owned();
    fs::write(folder.join("clock.c"), include_str!("../../../testing/chaos/src/faults/clock.c")).unwrap();
    let arguments = ["-shared", "-fPIC", "-o", "clock.so", "clock.c", "-ldl"];
    assert!(Command::new("cc").current_dir(&folder).args(arguments).status().unwrap().success());
    let program = env!("CARGO_BIN_EXE_tollgate");
    write_script(&folder.join("limited"), &format!("ulimit -n {OPEN_FILES}\nexec {program} \"$@\""));
    cluster.local.stop().await;
    for node in cluster.local.nodes_mut() {
        let offset = node.dir().join("offset");
        fs::write(&offset, 0i64.to_ne_bytes()).unwrap();
        let shifted = [("LD_PRELOAD", folder.join("clock.so")), ("FAULT_SIZE_FILE", offset)];
        node.env.extend(shifted.map(|(name, path)| (name.into(), path.display().to_string())));
        node.binary = folder.join("limited");
    }
}

pub fn shift_clock(cluster: &TestCluster, node: usize, seconds: impl Into<i64>) {
    let offset = fs::File::options().write(true).open(cluster.local.node(node).dir().join("offset"));
    offset.unwrap().write_all_at(&seconds.into().to_ne_bytes(), 0).unwrap();
}

/// Ordinary transfers, one for each of these expiries.
async fn transfers(cluster: &TestCluster, expiries: Vec<Expiry>) -> Vec<SignedPayment> {
    let mint = |_| cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1); MAX_OUTPUTS]));
    let mints = Vec::from_iter(expiries.chunks(MAX_OUTPUTS).map(mint));
    cluster.accept_all(&mints).await;
    let coins = mints.iter().flat_map(|mint| (0..2048).map(|index| mint.payment().spend(index)));
    let sign = |(coin, expiry)| {
        cluster
            .draft(&[coin])
            .expiring(expiry)
            .seal()
            .unwrap()
            .sign(&cluster.ledger, &[&cluster.alice])
            .unwrap()
    };
    coins.zip(expiries).map(sign).collect()
}

async fn count_accepted(cluster: &TestCluster, payments: &[SignedPayment]) -> usize {
    let (client, mut accepted) = (cluster.via(0).with_deadline(Duration::from_secs(1)), 0);
    for some in payments.chunks(2048) {
        accepted += join_all(some.iter().map(|it| client.submit(it))).await.into_iter().flatten().count();
    }
    accepted
}

/// Sends ordinary payments, and starts every node that stops, as systemd would. Returns how often one stopped.
async fn count_stops(cluster: &mut TestCluster) -> u32 {
    let (began, mut stops) = (Instant::now(), 0);
    while stops < 12 && began.elapsed() < Duration::from_secs(120) {
        sleep(Duration::from_secs(1)).await;
        for node in cluster.local.nodes_mut() {
            if !node.is_running() {
                stops += 1;
                let log = node.log_tail(50);
                let why = log.lines().rfind(|line| line.contains("ERROR")).unwrap_or_default();
                println!("{:.0?}: {} has stopped, and is started again: {why}", began.elapsed(), node.name);
                node.start().unwrap();
            }
        }
        let mint = |_| cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1)]));
        let accepted = count_accepted(cluster, &Vec::from_iter((0..2000).map(mint))).await;
        let files = |node: &LocalNode| fs::read_dir(node.data_dir().join("history")).unwrap().count();
        let files = Vec::from_iter(cluster.local.nodes().iter().map(files));
        println!(
            "{:.0?}: {accepted} of 2000 payments accepted; files of history: {files:?}",
            began.elapsed()
        );
    }
    stops
}

#[tokio::test(flavor = "multi_thread")]
async fn one_fast_clock_and_one_silent_node_do_not_let_a_client_stop_the_cluster() {
    let mut cluster = TestCluster::start().await;
    prepare_machines(&mut cluster).await;
    cluster.local.start().await.unwrap();
    let expiries = (0..OPEN_FILES + 2048).map(|group| Expiry(EXPIRY.0 + 3600 + 64 * group));
    let payments = transfers(&cluster, expiries.collect()).await;
    let last = ClientRequest::Submit(payments.last().unwrap().bytes().clone());

    shift_clock(&cluster, 1, 365 * 86_400);
    sleep(Duration::from_secs(1)).await;
    println!("node-2's clock is a year ahead: {:?}", cluster.via(0).ask_once(last.clone()).await);
    cluster.local.node_mut(2).kill();
    sleep(Duration::from_secs(5)).await;
    println!("and node-3 is down: {:?}", cluster.via(0).ask_once(last).await);
    let accepted = count_accepted(&cluster, &payments).await;
    assert!(accepted <= 2 * 3600 / 64, "{accepted} were accepted, so some expire over two hours ahead");

    // Both faults end.
    shift_clock(&cluster, 1, 0);
    cluster.local.node_mut(2).start().unwrap();
    assert_eq!(count_stops(&mut cluster).await, 0, "nodes stopped, though no disk failed");
}

/// No clock is wrong here. Ledger time lags, so the whole of the last week is open to a client.
#[tokio::test(flavor = "multi_thread")]
async fn a_week_switched_off_does_not_let_a_client_stop_the_cluster() {
    const WEEK_S: u32 = 7 * 86_400;
    let mut cluster = TestCluster::start().await;
    let week = (0..WEEK_S / 64).map(|group| Expiry(EXPIRY.0 + 64 * group));
    let payments = transfers(&cluster, week.cycle().take(70_000).collect()).await;
    prepare_machines(&mut cluster).await;
    (0..3).for_each(|node| shift_clock(&cluster, node, WEEK_S));
    cluster.local.start().await.unwrap();
    println!("{} payments were accepted", count_accepted(&cluster, &payments).await);
    assert_eq!(count_stops(&mut cluster).await, 0, "nodes stopped, though no disk failed");
}
