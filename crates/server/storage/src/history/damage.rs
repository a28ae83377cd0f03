//! Finds the blocks of history that fail their checksums, and takes them out of their runs.

use std::path::{Path, PathBuf};

use tollgate_topology::IdRange;

use super::{MANIFEST, Manifest, run::Run};
use crate::{failure::Result, small_file};

pub struct HistoryDamage {
    dir: PathBuf,
    /// The IDs of which rows may be lost.
    pub ranges: Vec<IdRange>,
    /// The numbers of the runs that have such blocks.
    runs: Vec<u64>,
}

/// Reads every run. Call it before the history is opened.
pub fn find_damage(dir: &Path) -> Result<HistoryDamage> {
    let mut damage = HistoryDamage { dir: dir.to_owned(), ranges: Vec::new(), runs: Vec::new() };
    for number in small_file::load_record::<Manifest>(&dir.join(MANIFEST))?.runs {
        let (_, lost) = Run::open(dir, number)?.salvage()?;
        damage.runs.extend((!lost.is_empty()).then_some(number));
        damage.ranges.extend(lost);
    }
    Ok(damage)
}

impl HistoryDamage {
    /// Writes the runs again without those blocks, so no replica may need their rows any more. Each keeps its number, and
    /// with it its place among the ranges that have been forgotten.
    pub fn remove(self) -> Result<()> {
        for number in self.runs {
            let (rows, _) = Run::open(&self.dir, number)?.salvage()?;
            if rows.is_empty() {
                let mut manifest: Manifest = small_file::load_record(&self.dir.join(MANIFEST))?;
                manifest.runs.retain(|&it| it != number);
                manifest.save(&self.dir)?;
            } else {
                Run::write(&self.dir, number, &rows)?;
            }
        }
        Ok(())
    }
}
