//! The stores under test, and made-up records.

use std::path::PathBuf;

use tempfile::TempDir;
use tollgate_archive::*;
use tollgate_payment::{LedgerId, PaymentId};
use tollgate_topology::IdRange;

pub use crate::programs::*;

pub const LEDGER: LedgerId = LedgerId([7; 16]);
pub const PERIOD: u32 = 600;
/// An expiry at the start of a period.
pub const EXPIRY: u32 = 1_800_000_000;
pub const HALF: u32 = 1 << 31;

/// Makes a test of each function for each kind of store.
macro_rules! on_both_stores {
    ($($test:ident),* $(,)?) => {
        $(mod $test {
            #[tokio::test]
            async fn directory() {
                super::$test(&crate::support::TestArchive::directory().await).await;
            }

            #[tokio::test]
            async fn s3() {
                super::$test(&crate::support::TestArchive::s3().await).await;
            }
        })*
    };
}
pub(crate) use on_both_stores;

/// A new archive with one shard. Both kinds of store keep objects as files under `root`, so a test can
/// damage them.
pub struct TestArchive {
    pub store: Store,
    pub root: PathBuf,
    pub server: Option<S3Server>,
    _folder: TempDir,
}

impl TestArchive {
    pub async fn directory() -> Self {
        let folder = TempDir::new().unwrap();
        let (store, root) = (Store::directory(folder.path()).unwrap(), folder.path().into());
        Self { store, root, server: None, _folder: folder }.founded().await
    }

    pub async fn s3() -> Self {
        let folder = TempDir::new().unwrap();
        let (server, endpoint) = start_s3(folder.path());
        let options = [
            ("endpoint", &*endpoint),
            ("allow_http", "true"),
            ("access_key_id", "test"),
            ("secret_access_key", "secret"),
        ];
        let (store, root) =
            (Store::s3("s3://bucket/ledger", options).unwrap(), folder.path().join("bucket/ledger"));
        Self { store, root, server: Some(server), _folder: folder }.founded().await
    }

    async fn founded(self) -> Self {
        let manifest = ArchiveManifest { ledger: LEDGER, period_seconds: PERIOD };
        Archive::create(&self.store, manifest, &[IdRange::ALL]).await.unwrap();
        self
    }

    /// With empty caches.
    pub async fn open(&self) -> Archive {
        Archive::open(self.store.clone(), LEDGER, 0, ArchiveLimits::default()).await.unwrap()
    }
}

/// A bucket whose requests the test answers itself.
pub fn bucket_at(listener: &tokio::net::TcpListener) -> Store {
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let keys = [("access_key_id", "test"), ("secret_access_key", "secret")];
    Store::s3(
        "s3://bucket/ledger",
        [("endpoint", &*endpoint), ("allow_http", "true")].into_iter().chain(keys),
    )
    .unwrap()
}

pub fn origin() -> StreamCursor {
    StreamCursor::origin(LEDGER, 0, IdRange::ALL, 0)
}

pub fn id(prefix: u32, number: u64, expiry: u32) -> PaymentId {
    let bytes = [&prefix.to_be_bytes()[..], &number.to_be_bytes(), &[0; 16], &expiry.to_be_bytes()].concat();
    PaymentId(bytes.try_into().unwrap())
}

pub fn payment(prefix: u32, serial: u64, timestamp: u64) -> Accepted {
    let signed = serial.to_be_bytes().repeat(1 + serial as usize % 9).into();
    Accepted { id: id(prefix, serial, EXPIRY), serial, timestamp, signed }
}

/// Payments whose timestamps are their serials.
pub fn payments(prefix: u32, serials: std::ops::RangeInclusive<u64>) -> Vec<Record> {
    serials.map(|serial| Record::Payment(payment(prefix, serial, serial))).collect()
}

/// What an uploader does with a spool. Returns the cursor to which it is trimmed.
pub async fn upload(
    archive: &Archive,
    mut from: StreamCursor,
    mut spool: &[Record],
    watermark: u64,
) -> StreamCursor {
    while !spool.is_empty() {
        let appended = archive.append(from, spool.to_vec(), watermark).await.unwrap();
        let Appended::TrimTo(end) = appended else { panic!("{appended:?}") };
        (spool, from) = (&spool[(end.position - from.position) as usize..], end);
    }
    from
}
