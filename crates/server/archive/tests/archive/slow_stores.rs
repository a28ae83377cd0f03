//! A mount that hangs, and a store in which every request takes a while.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::time::{Instant, timeout};
use tollgate_archive::*;
use tollgate_topology::IdRange;

use crate::support::*;

/// Opening a named pipe that has no writer blocks, as opening any file does on a mount that hangs.
#[test]
fn calls_to_a_mount_that_hangs_leave_threads_for_other_work() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let is_served = runtime.block_on(async {
        let (hung, sound) = (TestArchive::directory().await, TestArchive::directory().await);
        let impatient = hung.store.clone().with_time_limit(Duration::from_secs(2));
        let (pipe, sound) = (hung.root.join(names::MANIFEST), (sound.open().await, sound));
        fs::remove_file(&pipe).unwrap();
        mkfifoat(CWD, &pipe, Mode::RUSR | Mode::WUSR).unwrap();
        let outcomes = join_all((0..600).map(|_| Archive::describe(&impatient))).await;
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Err(Error::Slow { .. }))));
        timeout(Duration::from_secs(20), sound.0.check_present()).await.is_ok()
    });
    runtime.shutdown_background();
    assert!(is_served, "the hung calls have taken every thread");
}

#[tokio::test(start_paused = true)]
async fn the_first_look_up_among_a_thousand_streams_takes_a_few_requests() {
    const REQUEST: Duration = Duration::from_millis(100);
    let objects = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    let store = Store::new(objects.clone());
    let ranges =
        Vec::from_iter((0..1024).map(|n: u32| IdRange { first: n << 22, last: n << 22 | 0x3f_ffff }));
    Archive::create(&store, ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD }, &ranges)
        .await
        .unwrap();
    let archive = Archive::open(store, LEDGER, 0, ArchiveLimits::default()).await.unwrap();
    for &range in &ranges {
        upload(&archive, StreamCursor::origin(LEDGER, 0, range, 0), &payments(range.first, 1..=1), 0).await;
    }

    objects.config_mut(|config| (config.wait_get_per_call, config.wait_list_per_call) = (REQUEST, REQUEST));
    for shard in [1023, 0, 500, 501].map(|number| ranges[number].first) {
        let began = Instant::now();
        assert_eq!(archive.fetch(&id(shard, 1, EXPIRY), 1).await.unwrap(), Some(payment(shard, 1, 1)));
        assert!(began.elapsed() <= 8 * REQUEST, "it took {:?}", began.elapsed());
    }
}
