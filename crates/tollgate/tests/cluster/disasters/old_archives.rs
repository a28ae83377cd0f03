//! Archives that earlier builds have really written.

use std::fs;

use tempfile::TempDir;
use tollgate_client::{FoundPayment, PaymentState};
use tollgate_topology::IdRange;

use super::*;
use crate::support::new_key;

fn unpack(tarball: &str) -> TempDir {
    let (folder, tarball) = (TempDir::new().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")).join(tarball));
    assert!(Command::new("tar").arg("-xzf").arg(tarball).current_dir(&folder).status().unwrap().success());
    folder
}

#[tokio::test]
async fn the_archive_of_a_crashed_cluster_of_the_release_is_restored() {
    let folder = unpack("tests/releases/657d967a.tar.gz");
    let mut archived = Vec::new();
    let store = Store::directory(&folder.path().join("archive")).unwrap();
    let source = Source::open(vec![store], None).await.unwrap();
    source.visit_payments(IdRange::ALL, 1..=u64::MAX, |it| archived.push(it.id)).await.unwrap();
    let stores = "--archive archive --archive archive-mirror";
    assert_says(try_plan(folder.path(), stores).unwrap_err(), "no witness has answered");
    let plan = Plan::make(folder.path(), &format!("--old-cluster-is-stopped {stores}"));
    let new = start(plan.found(spec(3), &[]).unwrap(), &new_key(), &new_key()).await;

    let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
    let (before_cursor, minted) = (read("before-cursor.jsonl"), new.audit().await.minted);
    assert!(archived.len() < read("feed.jsonl").lines().count(), "the crash has lost nothing");
    for line in read("feed.jsonl").lines() {
        let fed: Value = serde_json::from_str(line).unwrap();
        let id = fed["id"].as_str().unwrap().parse().unwrap();
        if !archived.contains(&id) && !before_cursor.contains(line) {
            let state = new.via(0).status(id).await.unwrap();
            assert!(matches!(state, PaymentState::MaybeLost { .. }), "{id} is {state:?}");
            continue;
        }
        let Ok(FoundPayment::Accepted { signed, timestamp_us }) = new.via(0).payment(id).await else {
            panic!("{id}")
        };
        assert_eq!(
            (fed["signed"].clone(), fed["timestamp"].clone()),
            (hex::encode(signed.bytes()).into(), timestamp_us.into())
        );
        new.via(0).submit(&signed).await.unwrap();
    }
    assert_eq!(new.audit().await.minted, minted);
}

#[tokio::test]
async fn an_archive_of_format_2_is_restored() {
    let folder = unpack("../server/archive/tests/data/archive-2.tar.gz");
    let ledger: Value =
        serde_json::from_slice(&fs::read(folder.path().join("ledger.json")).unwrap()).unwrap();
    let flags =
        format!("--old-cluster-is-stopped --archive archive --issuer {}", ledger["issuer"].as_str().unwrap());
    let local = Plan::make(folder.path(), &flags).found(spec(1), &["--archive-is-replicated"]).unwrap();
    let audit = start(local, &new_key(), &new_key()).await.audit().await;
    assert_eq!((audit.minted, audit.redeemed, audit.unspent, audit.coins), (7800, 333, 7467, 18));
}
