//! Faults that a preloaded library causes in single processes. They need Linux and a C compiler.
//!
//! The size of a node's fault is one number in a file that the library has mapped, so a change takes effect at once.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::harness::Harness;

/// Shifts the wall clock by a number of seconds.
pub const SHIFTED_CLOCK: &str = include_str!("clock.c");
/// Stops checkpoints and snapshots, unless its size is zero.
pub const HELD_FILES: &str = include_str!("held_files.c");
/// Lengthens every sync by a number of milliseconds.
pub const SLOW_SYNCS: &str = include_str!("slow_syncs.c");
/// Like [`SLOW_SYNCS`], but only for checkpoints and the pages of spools.
pub const SLOW_FILES: &str = concat!("#define THREAD \"files\"\n", include_str!("slow_syncs.c"));

pub struct PreloadedFault {
    folder: PathBuf,
}

impl PreloadedFault {
    /// Builds the library, and restarts each of these nodes with it. The fault's size is zero to begin with.
    pub async fn install(harness: &mut Harness, source: &str, nodes: &[usize]) -> Result<Self> {
        let fault = Self { folder: harness.cluster.dir().to_owned() };
        let library = fault.folder.join("fault.so");
        compile(source, &library)?;
        for &node in nodes {
            fs::write(fault.size_file(node), 0i64.to_ne_bytes())?;
            let variables = [("LD_PRELOAD", library.clone()), ("FAULT_SIZE_FILE", fault.size_file(node))];
            let variables = variables.map(|(name, path)| (name.into(), path.display().to_string()));
            harness.cluster.node_mut(node).env.extend(variables);
            harness.kill(&[node]);
            harness.recover().await?;
        }
        Ok(fault)
    }

    pub fn set(&self, node: usize, size: i64) -> Result<()> {
        // The file is mapped, so it must not be truncated even for a moment.
        let file = File::options().write(true).open(self.size_file(node))?;
        Ok(file.write_all_at(&size.to_ne_bytes(), 0)?)
    }

    fn size_file(&self, node: usize) -> PathBuf {
        self.folder.join(format!("fault-size-{node}"))
    }
}

fn compile(source: &str, library: &Path) -> Result<()> {
    let path = library.with_extension("c");
    fs::write(&path, source)?;
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-O2", "-o"]).arg(library).arg(&path).arg("-ldl");
    ensure!(compiler.status().context("cannot run `cc`")?.success(), "cannot compile {}", path.display());
    Ok(())
}
