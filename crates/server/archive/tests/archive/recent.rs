//! Reading the ends of all streams, as each shard does after most witnesses have restarted.

use futures::{TryStreamExt, future::try_join_all};
use tempfile::TempDir;
use tollgate_archive::*;
use tollgate_topology::IdRange;

use crate::support::*;

#[tokio::test]
async fn shards_that_read_one_directory_together_do_not_wait_for_each_others_calls() {
    let folder = TempDir::new().unwrap();
    let store = Store::directory(folder.path()).unwrap();
    let shards =
        Vec::from_iter((0..32).map(|it| IdRange { first: it << 27, last: it << 27 | ((1 << 27) - 1) }));
    Archive::create(&store, ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD }, &shards)
        .await
        .unwrap();
    let archive = Archive::open(store, LEDGER, 0, ArchiveLimits::default()).await.unwrap();
    for root in archive.roots() {
        _ = archive.append(root, payments(root.shard(), 1..=1), 0).await.unwrap();
    }
    let read = |_| Recent { archive: &archive, others: &[] }.payments_after(0).try_concat();
    for payments in try_join_all((0..24).map(read)).await.unwrap() {
        assert_eq!(payments.len(), shards.len());
    }
}
