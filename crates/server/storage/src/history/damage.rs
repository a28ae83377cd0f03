//! Finds the runs and blocks of history that are missing or fail their checksums, and takes them out.

use std::path::{Path, PathBuf};

use tollgate_topology::IdRange;

use super::{HistoryRow, MANIFEST, Manifest, run::Run};
use crate::{
    failure::{Result, unless_damaged},
    small_file,
};

pub struct HistoryDamage {
    dir: PathBuf,
    /// The IDs of which rows may be lost.
    pub ranges: Vec<IdRange>,
    /// The numbers of the runs that have such blocks.
    runs: Vec<u64>,
}

/// Whether every run is there and has a sound index. It does not read the rows.
pub fn can_open_runs(dir: &Path) -> Result<bool> {
    for number in small_file::load_record::<Manifest>(&dir.join(MANIFEST))?.runs {
        if unless_damaged(Run::open(dir, number))?.is_err() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Reads every run. Call it before the history is opened.
pub fn find_damage(dir: &Path) -> Result<HistoryDamage> {
    let mut damage = HistoryDamage { dir: dir.to_owned(), ranges: Vec::new(), runs: Vec::new() };
    for number in small_file::load_record::<Manifest>(&dir.join(MANIFEST))?.runs {
        let (_, lost) = salvage(dir, number)?;
        damage.runs.extend((!lost.is_empty()).then_some(number));
        damage.ranges.extend(lost);
    }
    Ok(damage)
}

/// Without its index, a run may have held rows of any shard.
fn salvage(dir: &Path, number: u64) -> Result<(Vec<HistoryRow>, Vec<IdRange>)> {
    unless_damaged(Run::open(dir, number))?.map_or(Ok((Vec::new(), vec![IdRange::ALL])), |run| run.salvage())
}

impl HistoryDamage {
    /// Writes the runs again without those blocks, so no replica may need their rows any more. Each keeps its number, and
    /// with it its place among the ranges that have been forgotten.
    pub fn remove(self) -> Result<()> {
        for number in self.runs {
            let (rows, _) = salvage(&self.dir, number)?;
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
