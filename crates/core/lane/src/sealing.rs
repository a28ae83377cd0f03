//! A lane's part in sealing: it reads the expired IDs of a shard that it leads, and hands them out for the archive.
//!
//! The read is queued on the disk while the shard's horizon is still below those IDs, and so ahead of any job that
//! could free them. If the list lacked an ID, the archive would report that accepted payment as expired.
//!
//! Shards seal up to the directory's target, which waits for all of them, so that claims end without the archive. If that
//! stands still for long, each goes by its own progress instead. Otherwise one stalled shard would fill every disk.

use std::time::Duration;

use tollgate_directory::horizon_behind;
use tollgate_ledger::SealPart;
use tollgate_multiraft::StateMachine;
use tollgate_multiraft::disk::{Disk, DiskJob, ExpiredRows, History};
use tollgate_payment::Expiry;
use tollgate_probe::reached;
use tollgate_topology::{GroupId, Now};

use crate::group::{GroupMachine, Host};

/// How long the directory's target may stand still. It is half an hour by default, and always over a step of idle shards' time.
fn patience(grace_s: u32) -> Duration {
    Duration::from_secs(6 + 15 * u64::from(grace_s))
}

/// One part is sealed at a time, which bounds the memory that its IDs take.
pub(crate) struct Sealing<D> {
    disk: D,
    max_ids: usize,
    period_s: u32,
    /// The directory's target, and since when this lane has known it.
    target: (Expiry, Now),
    is_under_way: bool,
    /// The shard that sealed last. Shards take turns, so that one which keeps failing does not hold up the rest.
    last: Option<GroupId>,
    /// Read from disk, and yet to be handed out.
    pub read: Option<ExpiredRows>,
}

impl<D: Disk + History> Sealing<D> {
    pub fn new(now: Now, disk: D, max_ids: usize, period_s: u32) -> Self {
        Self {
            disk,
            max_ids,
            period_s,
            target: (Expiry::ZERO, now),
            is_under_way: false,
            last: None,
            read: None,
        }
    }

    pub fn tick(&mut self, now: Now, host: &mut Host<D>, target: Expiry, grace_s: u32) {
        if target > self.target.0 {
            self.target = (target, now);
        }
        if self.is_under_way {
            return;
        }
        let has_waited = now > self.target.1 + patience(grace_s);
        let wanted = host.machines_mut().filter_map(|(group, machine)| match machine {
            GroupMachine::Shard(shard) => {
                let archived = has_waited.then(|| shard.state().archived_below()).flatten();
                let own = archived.map_or(target, |it| horizon_behind(it, grace_s, self.period_s));
                Some((group, shard.poll_seal(now, target.max(own))?, shard.authors()))
            }
            GroupMachine::Directory(_) => None,
        });
        let next = wanted.min_by_key(|&(group, ..)| (Some(group) <= self.last, group));
        if let Some((group, SealPart { range, expiries }, authors)) = next {
            if expiries.end > target {
                reached("horizon: stopped waiting for the others");
            }
            (self.is_under_way, self.last) = (true, Some(group));
            self.disk.submit(DiskJob::ReadExpired {
                group,
                range,
                expiries,
                authors,
                max_rows: self.max_ids,
            });
        }
    }

    pub fn finish(&mut self, now: Now, host: &mut Host<D>, outcome: SealOutcome) {
        assert!(std::mem::take(&mut self.is_under_way), "a seal ends once");
        if let Some(GroupMachine::Shard(shard)) = host.machine_mut(outcome.group) {
            shard.finish_seal(now, outcome.part, outcome.is_sealed);
        }
    }
}

#[derive(Debug, Clone)]
pub struct SealOutcome {
    pub(crate) group: GroupId,
    pub(crate) part: SealPart,
    pub(crate) is_sealed: bool,
}

impl SealOutcome {
    /// `is_sealed` says that the archive durably holds these rows. Otherwise they are tried again later.
    pub fn of(rows: &ExpiredRows, is_sealed: bool) -> Self {
        Self {
            group: rows.group,
            part: SealPart { range: rows.range, expiries: rows.expiries.clone() },
            is_sealed,
        }
    }
}
