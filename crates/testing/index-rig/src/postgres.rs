//! A PostgreSQL server in a temporary folder.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;
use tollgate_index_store::{Database, Layout};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;
const READY_WITHIN: Duration = Duration::from_secs(120);

/// Dropping it kills the server, and so does the end of the thread that started it.
pub struct Postgres {
    folder: TempDir,
    settings: Vec<String>,
    process: Option<Child>,
}

impl Postgres {
    /// Starts a new one. Each setting is `NAME=VALUE`.
    pub async fn new(settings: &[&str]) -> Result<Self> {
        let folder = TempDir::with_prefix("tollgate-postgres-")?;
        if geteuid().is_root() {
            std::os::unix::fs::chown(folder.path(), Some(NOBODY), Some(NOBODY))?;
        }
        let mut server =
            Self { folder, settings: settings.iter().map(|it| format!("--{it}")).collect(), process: None };
        let flags = ["--no-sync", "--auth=trust", "--username=postgres", "--locale=C", "data"];
        let status = server.command("initdb")?.args(flags).status().context("cannot run setpriv")?;
        ensure!(status.success(), "initdb has failed: {}", server.log());
        server.start().await.map(|()| server)
    }

    pub fn url(&self) -> String {
        format!("postgres://postgres@/postgres?host={}", self.folder.path().display())
    }

    /// Returns once it answers.
    pub async fn start(&mut self) -> Result<()> {
        let (began, probe) =
            (Instant::now(), Database::new(&self.url(), Layout { number: 0, databases: 1 })?);
        loop {
            // It exits at once while the children of a killed one still hold its memory.
            if self.process.as_mut().is_none_or(|it| !matches!(it.try_wait(), Ok(None))) {
                let mut command = self.command("postgres")?;
                command.args(["-D", "data", "--listen_addresses=", "-k"]).arg(self.folder.path());
                self.process = Some(command.args(&self.settings).spawn()?);
            }
            if probe.state().await.err().is_none_or(|it| it.is::<tollgate_index_store::Misfit>()) {
                return Ok(());
            }
            ensure!(began.elapsed() < READY_WITHIN, "PostgreSQL does not start: {}", self.log());
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// `kill -9` of the server and its children.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        self.process.take().into_iter().for_each(|mut it| _ = it.wait());
    }

    /// Takes a backup while it runs.
    pub fn back_up(&self) -> Result<()> {
        let flags = ["--pgdata=backup", "--checkpoint=fast", "--no-sync", "--dbname", &self.url()];
        ensure!(self.command("pg_basebackup")?.args(flags).status()?.success(), "no backup: {}", self.log());
        Ok(())
    }

    /// Kills it, and replaces its data with the backup.
    pub fn put_back(&mut self) -> Result<()> {
        self.kill();
        let folder = self.folder.path();
        fs::rename(folder.join("data"), folder.join("old"))?;
        fs::rename(folder.join("backup"), folder.join("data"))?;
        _ = fs::remove_dir_all(folder.join("old"));
        Ok(())
    }

    /// To the server and its children.
    pub fn signal(&self, signal: Signal) {
        let Some(process) = &self.process else { return };
        // While it is stopped, it neither starts children nor reaps them, so their IDs stay theirs.
        _ = kill_process(Pid::from_child(process), Signal::STOP);
        for child in crate::children(process.id()).into_iter().filter_map(|it| Pid::from_raw(it as i32)) {
            _ = kill_process(child, signal);
        }
        _ = kill_process(Pid::from_child(process), signal);
    }

    /// Since its last start, with its children's.
    pub fn cpu_time(&self) -> Duration {
        self.process.as_ref().map_or(Duration::ZERO, |it| crate::cpu_time(it.id()))
    }

    pub fn run(&self, sql: &str) -> Result<()> {
        fs::write(self.folder.path().join("script"), sql)?;
        self.client("psql", &["--set=ON_ERROR_STOP=1", "--file=script"]).map(drop)
    }

    /// What one of PostgreSQL's own clients prints.
    pub fn client(&self, program: &str, arguments: &[&str]) -> Result<String> {
        let output = Command::new(find(program)?)
            .args(arguments)
            .arg(self.url())
            .current_dir(&self.folder)
            .output()?;
        ensure!(output.status.success(), "{program} has failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.folder.path().join("log")).unwrap_or_default()
    }

    fn command(&self, program: &str) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.folder.path().join("log"))?;
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "QUIT"]).arg(find(program)?).current_dir(&self.folder);
        command.stdout(log.try_clone()?).stderr(log);
        if geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        Ok(command)
    }
}

impl Drop for Postgres {
    /// An immediate shutdown, which unlike a kill frees the shared memory.
    fn drop(&mut self) {
        if self.process.as_mut().is_some_and(|it| matches!(it.try_wait(), Ok(None))) {
            self.signal(Signal::CONT);
        }
        if let Some(process) = &mut self.process
            && matches!(process.try_wait(), Ok(None))
        {
            _ = kill_process(Pid::from_child(process), Signal::QUIT);
            _ = process.wait();
        }
    }
}

/// Debian keeps the server's programs off the path.
fn find(program: &str) -> Result<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let versions = Path::new("/usr/lib/postgresql").read_dir().into_iter().flatten().flatten();
    let mut folders = std::env::split_paths(&path).chain(versions.map(|it| it.path().join("bin")));
    folders
        .find_map(|it| Some(it.join(program)).filter(|it| it.exists()))
        .context("these tests need PostgreSQL's server")
}
