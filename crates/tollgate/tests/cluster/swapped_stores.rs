//! The name of the stores' server comes to lead to a clone of it, under running nodes.

use std::process::Command;

use tempfile::TempDir;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tollgate_local::Spec;

use crate::archive::{in_buckets, spec};
use crate::programs::start_s3;
use crate::support::*;

/// An endpoint that leads to whichever one the sender names. A change breaks its connections.
async fn movable(endpoint: &str) -> (String, watch::Sender<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, (mover, target)) =
        (format!("http://{}", listener.local_addr().unwrap()), watch::channel(endpoint.to_owned()));
    tokio::spawn(async move {
        while let Ok((mut front, _)) = listener.accept().await {
            let mut target = target.clone();
            let address = target.borrow_and_update().replace("http://", "");
            tokio::spawn(async move {
                let Ok(mut back) = TcpStream::connect(address).await else { return };
                tokio::select! {
                    _ = copy_bidirectional(&mut front, &mut back) => {}
                    _ = target.changed() => {}
                }
            });
        }
    });
    (url, mover)
}

#[tokio::test]
async fn nothing_is_dropped_into_clones_that_are_swapped_in_between_two_checks() {
    let folders = [(); 2].map(|()| TempDir::new().unwrap());
    let [(_true_server, original), (_other_server, clone)] = folders.each_ref().map(|it| start_s3(it.path()));
    let mut cluster = TestCluster::start_as(in_buckets(&original, Spec { witnesses: 3, ..spec(&[]) })).await;
    cluster.wait_until_stores_are_known().await;
    let (endpoint, mover) = movable(&original).await;
    cluster.local.kill_all();
    (0..3).for_each(|node| cluster.local.node_mut(node).env.push(("AWS_ENDPOINT".into(), endpoint.clone())));
    cluster.local.start().await.unwrap();
    cluster.coins(1).await;
    cluster.wait_until_archived().await;

    // It fails for the server's log, and for any draft that is renamed meanwhile, but goes on.
    Command::new("cp").arg("-alT").args(folders.each_ref().map(TempDir::path)).output().unwrap();
    mover.send_replace(clone);
    cluster.coins(1).await;
    for node in 0..3 {
        cluster.own_alarm(node, "does not share its archive with the witnesses").await;
    }
    assert_eq!(cluster.spool_records().await, Some(3), "only the clones have it");

    mover.send_replace(original);
    cluster.wait_until_archived().await;
    assert_eq!(cluster.payments_in(&folders[0].path().join("bucket/ledger")).await, Some(2));
}
