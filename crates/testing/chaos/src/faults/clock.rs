//! Shifting the wall clocks of single processes, by preloading `clock.c`. That needs Linux and a C compiler.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

pub struct ShiftedClocks {
    folder: PathBuf,
}

impl ShiftedClocks {
    /// Builds the library in `folder`, which will also hold each node's offset.
    pub fn build(folder: &Path) -> Result<Self> {
        let (clocks, source) = (Self { folder: folder.to_owned() }, folder.join("clock.c"));
        fs::write(&source, include_str!("clock.c"))?;
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-O2", "-o"]).arg(clocks.library()).arg(source).arg("-ldl");
        ensure!(compiler.status().context("cannot run `cc`")?.success(), "cannot compile clock.c");
        Ok(clocks)
    }

    /// The environment under which a process has this node's clock, which is right to begin with.
    pub fn environment(&self, node: usize) -> Result<[(String, String); 2]> {
        fs::write(self.offset_file(node), 0i64.to_ne_bytes())?;
        let variables = [("LD_PRELOAD", self.library()), ("CLOCK_OFFSET_FILE", self.offset_file(node))];
        Ok(variables.map(|(name, path)| (name.into(), path.display().to_string())))
    }

    pub fn set_offset(&self, node: usize, seconds: i64) -> Result<()> {
        // The file is mapped, so it must not be truncated even for a moment.
        let file = File::options().write(true).open(self.offset_file(node))?;
        Ok(file.write_all_at(&seconds.to_ne_bytes(), 0)?)
    }

    fn library(&self) -> PathBuf {
        self.folder.join("clock.so")
    }

    fn offset_file(&self, node: usize) -> PathBuf {
        self.folder.join(format!("clock-offset-{node}"))
    }
}
