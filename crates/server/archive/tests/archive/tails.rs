//! What a follower needs of its store.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tollgate_archive::Tails;

use crate::memory::in_memory;
use crate::support::*;

#[tokio::test]
async fn a_write_that_meets_a_silent_connection_is_made_again_on_a_new_one() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tails = Tails::of(bucket_at(&listener), LEDGER, 0);
    tokio::spawn(async move {
        let mut connections = vec![listener.accept().await.unwrap().0];
        loop {
            let mut connection = listener.accept().await.unwrap().0;
            _ = connection.read(&mut [0; 4096]).await;
            _ = connection.write_all(b"HTTP/1.1 200 OK\r\netag: 1\r\ncontent-length: 0\r\n\r\n").await;
            connections.push(connection);
        }
    });
    tails.write(&[], 1).await.unwrap();
}

#[tokio::test]
async fn deleting_finds_every_old_file_in_one_listing_and_keeps_what_was_just_written() {
    let store = in_memory();
    let (tails, hour) = (Tails::of(store.clone(), LEDGER, 0), Duration::from_secs(3600));
    for time in 0..10_000 {
        tails.write(&[], time).await.unwrap();
    }
    tails.delete_before(1500, SystemTime::now() + hour).await.unwrap();
    assert_eq!(store.traffic().listings, 11);
    // Most pages have no old file now.
    tails.delete_before(1503, SystemTime::now() + hour).await.unwrap();
    tails.delete_before(5000, SystemTime::now() - hour).await.unwrap();
    let left = BTreeSet::from_iter(tails.list().await.unwrap().into_iter().map(|(_, time)| time));
    assert!(left.into_iter().eq(1503..10_000));
}
