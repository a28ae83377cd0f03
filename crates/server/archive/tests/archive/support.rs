//! The stores under test, the outside programs that the tests install, and made-up records.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::LazyLock,
    thread,
    time::Duration,
};

use tempfile::TempDir;
use tollgate_archive::*;
use tollgate_payment::{LedgerId, PaymentId};
use tollgate_topology::IdRange;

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
                super::$test(&crate::support::Site::directory().await).await;
            }

            #[tokio::test]
            async fn s3() {
                super::$test(&crate::support::Site::s3().await).await;
            }
        })*
    };
}
pub(crate) use on_both_stores;

/// The program that `variable` names, or else the one that `install` puts under `target/`.
pub fn tool(variable: &str, program: &str, install: impl FnOnce(&Path)) -> PathBuf {
    env::var_os(variable).map(PathBuf::from).unwrap_or_else(|| {
        let root = Path::new(env!("CARGO_TARGET_TMPDIR")).join(variable.to_lowercase());
        if !root.join("installed").exists() {
            install(&root);
            fs::write(root.join("installed"), "").unwrap();
        }
        root.join(program)
    })
}

pub fn run(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

static S3_SERVER: LazyLock<PathBuf> = LazyLock::new(|| {
    tool("TOLLGATE_S3S_FS", "bin/s3s-fs", |root| {
        run(Command::new(env!("CARGO"))
            .args(["install", "s3s-fs@0.14.1", "--features", "binary", "--root"])
            .arg(root));
    })
});

pub struct Server(pub Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A new archive with one shard. Both kinds of store keep objects as files under `root`, so a test can
/// damage them.
pub struct Site {
    pub store: Store,
    pub root: PathBuf,
    pub server: Option<Server>,
    _folder: TempDir,
}

impl Site {
    pub async fn directory() -> Self {
        let folder = TempDir::new().unwrap();
        let (store, root) = (Store::directory(folder.path()).unwrap(), folder.path().into());
        Self { store, root, server: None, _folder: folder }.founded().await
    }

    pub async fn s3() -> Self {
        let (program, folder) = (&*S3_SERVER, TempDir::new().unwrap());
        fs::create_dir(folder.path().join("bucket")).unwrap();
        // The server chooses its port. One that we reserved could linger in another test's child process.
        let log = folder.path().join("log");
        let mut command = Command::new(program);
        command.args([
            "--host",
            "127.0.0.1",
            "--port",
            "0",
            "--access-key",
            "test",
            "--secret-key",
            "secret",
        ]);
        command.arg(folder.path()).env("RUST_LOG", "s3s_fs=info").stdout(fs::File::create(&log).unwrap());
        let mut server = Server(command.spawn().unwrap());
        let endpoint = loop {
            let text = fs::read_to_string(&log).unwrap();
            if let Some((url, _)) = text.split_once("running at ").and_then(|(_, rest)| rest.split_once('\n'))
            {
                break url.to_owned();
            }
            assert_eq!(server.0.try_wait().unwrap(), None, "the S3 server has stopped");
            thread::sleep(Duration::from_millis(20));
        };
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
