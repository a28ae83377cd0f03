//! The rules for clients in docs/protocol.md: balancing, windows and failover.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::{join_all, try_join_all};
use tokio::time::Instant;

use super::*;

fn asked(node: &StubNode) -> usize {
    node.batch_sizes.lock().iter().sum()
}

fn unknown(number: u16) -> PaymentId {
    let mut id = [0xff; 32];
    id[..2].copy_from_slice(&number.to_be_bytes());
    PaymentId(id)
}

#[tokio::test]
async fn a_node_that_refuses_at_once_gets_little_and_its_delay_does_not_apply_to_others() {
    let cluster = StubCluster::default();
    let (full, full_node) = cluster.node(|_| StubAction::Full(60_000)).await;
    let client = Client::new([full, cluster.healthy().await]).unwrap();
    for round in 0..100 {
        try_join_all((0..100).map(|number| client.status(unknown(100 * round + number)))).await.unwrap();
    }
    assert!(asked(&full_node) < 5000, "{}", asked(&full_node));
}

/// It has three links, so that node may not be among them.
#[tokio::test]
async fn a_light_client_finds_the_one_node_that_is_not_slow_and_keeps_to_it() {
    let cluster = StubCluster::default();
    let (endpoints, nodes): (Vec<_>, Vec<_>) =
        join_all((0..4).map(|_| cluster.node(|_| StubAction::Answer))).await.into_iter().unzip();
    let (client, began) = (Client::new(endpoints).unwrap(), Instant::now());
    for quick in [0, 1] {
        (0..nodes.len()).for_each(|it| *nodes[it].slowness_us.lock() = if it == quick { 0 } else { 400_000 });
        let mut rounds_there = 0;
        while rounds_there < 20 {
            assert!(began.elapsed() < Duration::from_secs(120));
            let before = asked(&nodes[quick]);
            try_join_all((0..30).map(|number| client.status(unknown(number)))).await.unwrap();
            rounds_there = if asked(&nodes[quick]) == before + 30 { rounds_there + 1 } else { 0 };
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test]
async fn a_backlog_is_held_in_the_client_while_the_cluster_refuses() {
    let is_full = Arc::new(AtomicBool::new(true));
    let flag = is_full.clone();
    let script = move |_| if flag.load(Relaxed) { StubAction::Full(10) } else { StubAction::Answer };
    let (endpoint, node) = StubCluster::default().node(script).await;
    let client = client(&[endpoint]);
    let calls = (0..20_000).map(|number| {
        let client = client.clone();
        tokio::spawn(async move { client.status(unknown(number)).await })
    });
    let (calls, began) = (Vec::from_iter(calls), Instant::now());
    tokio::time::sleep(Duration::from_secs(1)).await;
    // A window's worth at first, a fifth less each 100 ms, and never less than 32.
    let bound = 6000 + 400 * began.elapsed().as_secs() as usize;
    assert!(asked(&node) < bound, "{}", asked(&node));
    is_full.store(false, Relaxed);
    assert!(join_all(calls).await.into_iter().all(|call| call.unwrap().is_ok()));
}

#[tokio::test]
async fn calls_that_are_never_answered_do_not_hold_up_later_ones() {
    let script = |asked| if asked < 1024 { StubAction::Ignore } else { StubAction::Answer };
    let timeouts = Timeouts { deadline: Duration::from_secs(60), patience: Duration::from_secs(600) };
    let (endpoint, node) = StubCluster::default().node(script).await;
    let client = Client::in_order([endpoint], timeouts).unwrap();
    for number in 0..1024 {
        let client = client.clone();
        tokio::spawn(async move { client.status(unknown(number)).await });
    }
    while asked(&node) < 1024 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    try_join_all((2000..7000).map(|number| client.status(unknown(number)))).await.unwrap();
}

#[tokio::test]
async fn a_client_whose_links_all_lead_to_nodes_that_are_cut_off_finds_another() {
    let (cluster, mut endpoints) = (StubCluster::default(), Vec::new());
    for _ in 0..8 {
        endpoints.push(cluster.endpoint(|_| StubAction::Defer(RetryReason::NoMajority, 1)).await);
    }
    endpoints.push(cluster.healthy().await);
    Client::new(endpoints).unwrap().status(unknown(0)).await.unwrap();
}

#[tokio::test]
async fn a_look_up_does_not_wait_behind_payments() {
    let script = |asked| if asked < 1024 { StubAction::Ignore } else { StubAction::Answer };
    let timeouts = Timeouts { deadline: Duration::from_secs(60), patience: Duration::from_secs(600) };
    let (endpoint, node) = StubCluster::default().node(script).await;
    let (client, payment) =
        (Client::in_order([endpoint], timeouts).unwrap(), mint(0, vec![output(key(1).public(), 1)]));
    let submit = || {
        let (client, payment) = (client.clone(), payment.clone());
        tokio::spawn(async move { client.submit(&payment).await })
    };
    let calls = Vec::from_iter((0..10_000).map(|_| submit()));
    while asked(&node) < 1024 {
        tokio::task::yield_now().await;
    }
    client.status(unknown(0)).await.unwrap();
    assert!(!calls[9999].is_finished());
}
