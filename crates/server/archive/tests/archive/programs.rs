//! The outside programs that the tests install: an S3 server, and DuckDB. The cluster's tests use this file too.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::LazyLock,
    thread,
    time::Duration,
};

/// The program that `variable` names, or else the one that `install` puts under `target/`. Call it once in a process,
/// or two tests may install into one folder at the same time.
fn tool(variable: &str, program: &str, install: impl FnOnce(&Path)) -> PathBuf {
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

pub static S3_SERVER: LazyLock<PathBuf> = LazyLock::new(|| {
    tool("TOLLGATE_S3S_FS", "bin/s3s-fs", |root| {
        run(Command::new(env!("CARGO"))
            .args(["install", "s3s-fs@0.14.1", "--features", "binary", "--root"])
            .arg(root));
    })
});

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
pub static DUCKDB_PYTHON: LazyLock<PathBuf> = LazyLock::new(|| {
    tool("TOLLGATE_DUCKDB_PYTHON", "bin/python", |root| {
        run(Command::new("python3").args(["-m", "venv"]).arg(root));
        run(Command::new(root.join("bin/pip")).args(["install", "duckdb"]));
    })
});
