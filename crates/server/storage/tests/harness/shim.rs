//! Runs the test named `child` in a process of its own, with `calls.c` preloaded.

use std::{
    env, fs,
    path::Path,
    process::Command,
    sync::{Mutex, MutexGuard, PoisonError},
};

use tempfile::{TempDir, tempdir};

/// The compiled library. Tests take turns, since a child that is being started holds the file locks of every other test.
pub struct Shim {
    dir: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Shim {
    pub fn build() -> Self {
        static TURN: Mutex<()> = Mutex::new(());
        let (_turn, dir) = (TURN.lock().unwrap_or_else(PoisonError::into_inner), tempdir().unwrap());
        fs::write(dir.path().join("calls.c"), include_str!("calls.c")).unwrap();
        let arguments = ["-shared", "-fPIC", "-o", "calls.so", "calls.c"];
        assert!(Command::new("cc").current_dir(&dir).args(arguments).status().unwrap().success());
        Self { dir, _turn }
    }

    /// Runs one of the child's tasks on `data`, and returns what it printed. It may be killed, but must not fail.
    pub fn run(&self, task: &str, data: &Path, (setting, value): (&str, usize)) -> String {
        let child = Command::new(env::current_exe().unwrap())
            .args(["--ignored", "--nocapture", "child"])
            .env("LD_PRELOAD", self.dir.path().join("calls.so"))
            .env("DATA", data.canonicalize().unwrap())
            .env("TASK", task)
            .env(setting, value.to_string())
            .output()
            .unwrap();
        let printed = String::from_utf8_lossy(&[child.stdout, child.stderr].concat()).into_owned();
        assert!(matches!(child.status.code(), Some(0) | None), "{printed}");
        printed
    }
}
