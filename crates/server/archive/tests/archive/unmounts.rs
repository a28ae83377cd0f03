//! A directory that is unmounted in the middle of a call, and perhaps mounted again before its end.
//!
//! Whatever is written meanwhile lands in the empty mount point, where no other machine sees it. So a write may
//! report success only if the real directory has it.

use std::{cell::Cell, fs, path::Path, pin::pin, sync::mpsc, task::Poll};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use tempfile::TempDir;
use tokio::task::spawn_blocking;
use tollgate_archive::*;
use tollgate_topology::IdRange;

use crate::support::*;

/// More polls than any of these calls takes. On a crowded machine, one file operation may take several.
const STEPS: usize = 400;

/// Runs `test` for each step at which the directory may go, and each at which it may come back.
fn for_each_outage(test: impl AsyncFn(&Unmount)) {
    // The runtime has only one thread for file operations, so the test can hold a call up after each of them.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build();
    let runtime = runtime.unwrap();
    for from in 0..STEPS {
        for until in from + 1..=STEPS {
            let outage =
                Unmount { from, until, mount_point: TempDir::new().unwrap(), last_step: Cell::new(0) };
            runtime.block_on(test(&outage));
            match outage.last_step.get() {
                last if last < from => return,
                last if last < until => break,
                _ => {}
            }
        }
    }
}

#[derive(Debug)]
struct Unmount {
    from: usize,
    until: usize,
    mount_point: TempDir,
    /// The step at which the call ended.
    last_step: Cell<usize>,
}

impl Unmount {
    fn exchange(&self, root: &Path) {
        renameat_with(CWD, root, CWD, self.mount_point.path(), RenameFlags::EXCHANGE).unwrap();
    }

    /// The directory is back when this returns.
    async fn during<T>(&self, root: &Path, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        for step in 0..STEPS {
            if step == self.from || step == self.until {
                self.exchange(root);
            }
            let (open, gate) = mpsc::channel::<()>();
            spawn_blocking(move || gate.recv());
            let polled = futures::poll!(&mut call);
            drop(open);
            spawn_blocking(|| ()).await.unwrap();
            if let Poll::Ready(outcome) = polled {
                if (self.from..self.until).contains(&step) {
                    self.exchange(root);
                }
                self.last_step.set(step);
                return outcome;
            }
        }
        panic!("the call takes more than {STEPS} steps")
    }
}

#[test]
fn a_spool_is_trimmed_only_to_a_segment_in_the_real_directory() {
    for_each_outage(async |outage| {
        let site = TestArchive::directory().await;
        let archive = site.open().await;
        let appended = outage.during(&site.root, archive.append(origin(), payments(1, 1..=2), 2)).await;
        if let Ok(Appended::TrimTo(end)) = appended {
            let stored = archive.segment_at(&origin()).await.unwrap();
            assert_eq!(stored.map(|segment| segment.header.end), Some(end), "{outage:?}");
            assert!(site.root.join(names::origin(0, 0)).exists(), "the origin is lost in {outage:?}");
        }
    });
}

#[test]
fn a_segment_that_was_left_in_the_mount_point_is_not_taken_for_the_real_one() {
    for_each_outage(async |outage| {
        let (site, hidden) = (TestArchive::directory().await, TestArchive::directory().await);
        let archive = site.open().await;
        // An earlier outage caught an upload of two payments, and then another leader stored one.
        upload(&hidden.open().await, origin(), &payments(1, 1..=2), 2).await;
        fs::rename(hidden.root.join(names::EPOCHS), outage.mount_point.path().join(names::EPOCHS)).unwrap();
        let real_end = upload(&archive, origin(), &payments(1, 1..=1), 1).await;

        let appended = outage.during(&site.root, archive.append(origin(), payments(1, 1..=2), 2)).await;
        assert!(appended.is_err() || appended.unwrap() == Appended::TrimTo(real_end), "{outage:?}");
    });
}

#[test]
fn ids_count_as_sealed_only_in_the_real_directory() {
    for_each_outage(async |outage| {
        let site = TestArchive::directory().await;
        let (archive, row) = (site.open().await, AcceptedId { id: id(1, 1, EXPIRY), serial: 1, outputs: 2 });
        let sealing = archive.seal(IdRange::ALL, EXPIRY..EXPIRY + PERIOD, vec![row]);
        if outage.during(&site.root, sealing).await.is_ok() {
            assert_eq!(site.open().await.lookup(&row.id).await.unwrap(), Lookup::Accepted(row), "{outage:?}");
        }
    });
}

#[test]
fn an_accepted_payment_is_never_denied_whatever_is_cached_and_whenever_the_directory_goes() {
    #[derive(Debug, Clone, Copy, PartialEq)]
    enum Cached {
        Nothing,
        /// A listing from before the payment's file was sealed, and a neighbouring file's index.
        HalfListing,
        Listing,
        ListingAndIndex,
    }
    let (low, high) = IdRange::ALL.split(HALF).unwrap();
    // The first row of its file, since an ID before that is in no row group.
    let row = AcceptedId { id: id(HALF, 0, EXPIRY), serial: 1, outputs: 2 };
    for cached in [Cached::Nothing, Cached::HalfListing, Cached::Listing, Cached::ListingAndIndex] {
        for_each_outage(async |outage| {
            let site = TestArchive::directory().await;
            let (writer, reader) = (site.open().await, site.open().await);
            let neighbour = async || reader.lookup(&id(1, 1, EXPIRY)).await.unwrap();
            writer.seal(low, EXPIRY..EXPIRY + PERIOD, Vec::new()).await.unwrap();
            if cached == Cached::HalfListing {
                neighbour().await;
            }
            writer.seal(high, EXPIRY..EXPIRY + PERIOD, vec![row]).await.unwrap();
            match cached {
                Cached::Nothing | Cached::HalfListing => {}
                Cached::Listing => _ = neighbour().await,
                Cached::ListingAndIndex => _ = reader.lookup(&row.id).await.unwrap(),
            }
            let answer = outage.during(&site.root, reader.lookup(&row.id)).await;
            assert!(!matches!(answer, Ok(Lookup::NeverAccepted)), "{cached:?}, {outage:?}");
            assert_eq!(
                reader.lookup(&row.id).await.unwrap(),
                Lookup::Accepted(row),
                "{cached:?}, {outage:?}"
            );
        });
    }
}
