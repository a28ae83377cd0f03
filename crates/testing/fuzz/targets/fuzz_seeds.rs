//! Writes each target's seeds into a folder of its own, under the folder given.

use std::{env, fs, io, path::PathBuf};

// The build is instrumented, and libFuzzer has the functions that the instrumentation calls.
use libfuzzer_sys as _;

fn main() -> io::Result<()> {
    let corpus = PathBuf::from(env::args_os().nth(1).expect("name the folder to write to"));
    for target in tollgate_fuzz::TARGETS {
        let dir = corpus.join(target.name);
        fs::create_dir_all(&dir)?;
        for (number, seed) in (target.seeds)().iter().enumerate() {
            fs::write(dir.join(format!("seed-{number}")), seed)?;
        }
    }
    Ok(())
}
