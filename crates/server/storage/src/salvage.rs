//! Makes damage cost only the replicas that it hits.
//!
//! A checkpoint, a page and an entry each belong to one group, and a block of history to the shards that its IDs fall
//! in. At a start, a replica with a damaged part is *dropped*: its files and entries are set aside with the history, and the log keeps only
//! its state and the position that it had reached. Its group then sends it a snapshot.
//!
//! Every start checks the log, the checkpoints, their pages' names and the runs' indexes. Reading the rest could take long, so that is done only
//! after a process has met damage and has left the file `SUSPECT`, or once those checks have found some.

use std::{collections::BTreeMap, fs, path::Path};

use tollgate_multiraft::disk::{Entry, StoredGroup};
use tollgate_process::map_in_parallel;
use tollgate_topology::GroupId;

use crate::{
    START_THREADS, aside, checkpoints, dir,
    failure::{At, Failure, Result, unless_damaged},
    history,
    layout::{FORMAT_VERSION, HISTORY, SPOOL},
    log::{LogReader, LogWriter},
    pages::Pages,
    sealed::{Writer, encode},
};

const SUSPECT: &str = "SUSPECT";

/// Makes the next start read everything.
pub fn mark_suspect(data_dir: &Path, reason: &str) -> Result<()> {
    let marker = data_dir.join(SUSPECT);
    fs::write(&marker, reason).at(&marker)?;
    dir::sync(data_dir)
}

/// A crash at any step leaves the damage to be found again.
pub fn drop_damaged_replicas(data_dir: &Path, log: &LogReader, writer: &mut LogWriter) -> Result<()> {
    let (marker, pages, stored) = (data_dir.join(SUSPECT), Pages::at(&data_dir.join(SPOOL)), log.stored());
    let (mut headers, mut damaged) = (BTreeMap::new(), BTreeMap::new());
    let listed = checkpoints::listed(data_dir)?;
    let check = |group| {
        let header = checkpoints::verify(data_dir, group, listed.contains(&group))?;
        header.iter().try_for_each(|(header, set)| pages.check_present(*set, header.pages.clone()))?;
        Ok(header)
    };
    let whole = stored.iter().filter(|it| it.dropped_at.is_none()).map(|it| it.group).collect();
    for (group, checked) in map_in_parallel(whole, START_THREADS, |group| (group, check(group))) {
        match unless_damaged(checked)? {
            Ok(header) => headers.extend(header.map(|header| (group, header))),
            Err(damage) => drop(damaged.insert(group, damage)),
        }
    }
    if damaged.is_empty() && !dir::exists(&marker)? && history::can_open_runs(&data_dir.join(HISTORY))? {
        return Ok(());
    }

    mark_suspect(data_dir, "the data was being checked")?;
    let history = history::find_damage(&data_dir.join(HISTORY))?;
    for &StoredGroup { group, .. } in &stored {
        let check = || {
            log.check_entries(group)?;
            // A replica without a checkpoint gets all its rows again when the logs are replayed.
            let Some((header, set)) = headers.get(&group) else { return Ok(()) };
            if group != GroupId::DIRECTORY && history.ranges.iter().any(|it| it.overlaps(&header.range)) {
                return Err(Failure::corrupt("a part of its history is missing or fails its checksum"));
            }
            header.pages.clone().try_for_each(|number| pages.read_needed(*set, number).map(drop))
        };
        if let Err(damage) = unless_damaged(check())? {
            damaged.entry(group).or_insert(damage);
        }
    }

    for (&group, damage) in &damaged {
        let folder = aside::new_folder(data_dir, &format!("replica-{group}"))?;
        tracing::error!(%group, aside = %folder.display(), "{damage}. Setting this replica aside, and copying it anew");
        let state = &stored.iter().find(|it| it.group == group).expect("it is stored").state;
        save_log(log, group, state, &folder.join("log"))?;
        // Once the log says that the replica is dropped, the files that are still in place count as left over.
        aside::link(&checkpoints::path_in(data_dir, group), &folder.join("checkpoint"))?;
        aside::link(&pages.folder(group), &folder.join("spool"))?;
        // Its lane will free the shard's history, and clear any shard that only this one's log could have rebuilt.
        if group != GroupId::DIRECTORY {
            aside::link(&data_dir.join(HISTORY), &folder.join(HISTORY))?;
            for other in stored.iter().filter(|it| may_depend_on(it, group) && !listed.contains(&it.group)) {
                save_log(log, other.group, &other.state, &folder.join(format!("log-of-{}", other.group)))?;
            }
        }
        writer.drop_replica(log, group)?;
    }
    history.remove()?;
    fs::remove_file(&marker).at(&marker)?;
    dir::sync(data_dir)
}

/// Whether `other` has entries, and may have been split off from `source`.
fn may_depend_on(other: &StoredGroup, source: GroupId) -> bool {
    let StoredGroup { group, last_index, .. } = *other;
    last_index.is_some() && group.lane_key() == source.lane_key() && group.first() > source.first()
}

/// Writes a sealed file with a frame for each entry that can still be read. Its summary has the group's state.
fn save_log(log: &LogReader, group: GroupId, state: &[u8], path: &Path) -> Result<()> {
    let (mut file, mut frames) = (Writer::create(path, FORMAT_VERSION)?, Vec::new());
    for index in log.indexes(group) {
        if let Ok(Entry { term, entry_type, context, data, .. }) = unless_damaged(log.entry(group, index))? {
            frames.push(file.append(&encode(&(index, term, entry_type as u8, context, data)))?);
        }
    }
    file.seal(&(state, frames)).map(drop)
}
