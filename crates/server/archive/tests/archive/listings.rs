//! A listing never passes off a failure as absence.

use std::fs;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tollgate_archive::{Store, Tails};

use crate::support::*;

/// A path of over 4,095 bytes makes `stat` fail as a bad inode does, even for root.
#[tokio::test]
async fn a_file_that_cannot_be_looked_at_is_listed_and_fails_when_it_is_read() {
    let folder = tempfile::tempdir().unwrap();
    let (shallow, mut deep) = (folder.path().join("shallow"), folder.path().canonicalize().unwrap());
    fs::create_dir(&shallow).unwrap();
    Tails::of(Store::directory(&shallow).unwrap(), LEDGER, 0).write(&[], 1).await.unwrap();
    while deep.as_os_str().len() < 4000 {
        deep.push("nineteen-letters-in");
    }
    fs::create_dir_all(&deep).unwrap();
    fs::rename(&shallow, &deep).unwrap();

    let tails = Tails::of(Store::directory(&deep).unwrap(), LEDGER, 0);
    let listed = tails.list().await.unwrap();
    assert_eq!(listed.len(), 1);
    assert!(tails.read(&listed[0].0).await.unwrap_err().is_transient());
}

#[tokio::test]
async fn a_listing_that_is_not_found_has_failed() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tails = Tails::of(bucket_at(&listener), LEDGER, 0);
    tokio::spawn(async move {
        loop {
            let mut connection = listener.accept().await.unwrap().0;
            _ = connection.read(&mut [0; 4096]).await;
            _ = connection.write_all(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n").await;
        }
    });
    assert!(tails.list().await.unwrap_err().is_transient());
}
