//! What a write leaves in a store that is a directory.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use tollgate_archive::*;
use tollgate_topology::IdRange;

use crate::support::*;

/// The write has passed every check when the store goes, since each call first waits.
#[tokio::test]
async fn a_write_leaves_nothing_in_place_of_a_store_that_has_gone() {
    for has_mount_point in [false, true] {
        let (site, delay) = (TestArchive::directory().await, std::time::Duration::from_millis(200));
        let store = site.store.clone().with_delay(delay);
        let archive = Archive::open(store, LEDGER, 0, ArchiveLimits::default()).await.unwrap();
        let mut write = Box::pin(archive.seal(IdRange::ALL, EXPIRY..EXPIRY + PERIOD, Vec::new()));
        while archive.traffic().writes == 0 {
            assert!(futures::poll!(&mut write).is_pending());
            tokio::task::yield_now().await;
        }
        fs::remove_dir_all(&site.root).unwrap();
        if has_mount_point {
            fs::create_dir(&site.root).unwrap();
        }
        assert!(write.await.is_err());
        assert_eq!(fs::read_dir(&site.root).ok().map(Iterator::count), has_mount_point.then_some(0));
    }
}

#[tokio::test]
async fn whoever_may_write_in_a_store_may_write_in_all_that_is_added_to_it() {
    let site = TestArchive::directory().await;
    fs::set_permissions(&site.root, Permissions::from_mode(0o770)).unwrap();
    // Only root can, and only root has to hand anything over.
    _ = chown(&site.root, Some(740), Some(741));
    let (archive, root) = (site.open().await, site.root.metadata().unwrap());
    upload(&archive, origin(), &payments(1, 1..=1), 1).await;
    archive.check_writable().await.unwrap();
    for folder in [names::streams(0), names::PROBES.into()] {
        for made in walkdir::WalkDir::new(site.root.join(folder)).into_iter().map(Result::unwrap) {
            let (own, bits) =
                (made.metadata().unwrap(), if made.file_type().is_dir() { 0o070 } else { 0o060 });
            assert_eq!((own.uid(), own.gid(), own.mode() & bits), (root.uid(), root.gid(), bits), "{made:?}");
        }
    }
}
