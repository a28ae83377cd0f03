//! The outside programs that the tests install: an S3 server, and DuckDB. The cluster's tests use this file too.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::LazyLock,
    thread,
    time::Duration,
};

/// Installs it, unless that has been done.
fn program(name: &str) -> PathBuf {
    let mut scripts =
        Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().map(|it| it.join("scripts/test-program"));
    let script = scripts.find(|it| it.exists()).expect("the crate is in the workspace");
    run(Command::new(script).arg(name)).trim_end().into()
}

pub fn run(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub static S3_SERVER: LazyLock<PathBuf> = LazyLock::new(|| program("s3s-fs"));

pub struct S3Server(pub Child);

impl Drop for S3Server {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Serves the bucket `bucket` from `folder`, to the key `test` with the secret `secret`. Also returns its URL.
pub fn start_s3(folder: &Path) -> (S3Server, String) {
    let program = &*S3_SERVER;
    fs::create_dir(folder.join("bucket")).unwrap();
    // The server chooses its port. One that we reserved could linger in another test's child process.
    let log = folder.join("log");
    let mut command = Command::new(program);
    command.args(["--host", "127.0.0.1", "--port", "0", "--access-key", "test", "--secret-key", "secret"]);
    command.arg(folder).env("RUST_LOG", "s3s_fs=info").stdout(fs::File::create(&log).unwrap());
    let mut server = S3Server(command.spawn().unwrap());
    let endpoint = loop {
        let text = fs::read_to_string(&log).unwrap();
        if let Some((url, _)) = text.split_once("running at ").and_then(|(_, rest)| rest.split_once('\n')) {
            break url.to_owned();
        }
        assert_eq!(server.0.try_wait().unwrap(), None, "the S3 server has stopped");
        thread::sleep(Duration::from_millis(20));
    };
    (server, endpoint)
}

/// A Python that has `duckdb`.
pub static DUCKDB_PYTHON: LazyLock<PathBuf> = LazyLock::new(|| program("duckdb"));
