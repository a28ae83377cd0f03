//! How far the shards may raise their horizons.
//!
//! Each shard's leader reports the expiry below which it has finished with every payment. Such a report stays true for
//! good, so the directory logs nothing, and neither a late report nor a deposed leader can do harm. The target is the
//! lowest of them, less a grace. While the directory or any shard is down, it stands still.

use std::{collections::BTreeMap, time::Duration};

use tollgate_archive_rules::ExpirySpan;
use tollgate_payment::Expiry;
use tollgate_probe::{Bug, planted};
use tollgate_topology::{GroupId, IdRange, Now};

use crate::{Alarm, AlarmKind, ReplicaReport, ReplicaState};

/// The horizon moves in steps of at most this long. A step equals one span of the archive, so sealing it takes one
/// file. Longer steps would free history too seldom.
const LONGEST_STEP_S: u32 = 64;
const STUCK_AFTER: Duration = Duration::from_secs(3 * LONGEST_STEP_S as u64);

/// The highest step of the horizon that is at least the grace below `finished`.
pub fn horizon_behind(finished: Expiry, grace_s: u32, period_s: u32) -> Expiry {
    let limit = finished.0.saturating_sub(grace_s);
    let longest_step_s = grace_s.min(LONGEST_STEP_S).max(period_s);
    let step =
        ExpirySpan::containing(limit, period_s).take_while(|span| span.seconds <= longest_step_s).last();
    Expiry(step.expect("a period is short enough").start)
}

pub(crate) struct HorizonTracker {
    /// The last report from each shard's leader, by the shard's first prefix.
    shards: BTreeMap<u32, ShardProgress>,
    /// Zero until every range has reported.
    pub target: Expiry,
    /// The lowest of all shards, at the last tick.
    lowest_horizon: Expiry,
    finished_below: Expiry,
    /// When the lowest horizon last rose, or when only the grace period last held it back. The alarm counts from here.
    moved_at: Now,
}

#[derive(Clone, Copy)]
struct ShardProgress {
    group: GroupId,
    range: IdRange,
    finished_below: Expiry,
    horizon: Expiry,
}

impl HorizonTracker {
    pub fn new(now: Now) -> Self {
        Self {
            shards: BTreeMap::new(),
            target: Expiry::ZERO,
            lowest_horizon: Expiry::ZERO,
            finished_below: Expiry::ZERO,
            moved_at: now,
        }
    }

    pub fn record(&mut self, report: &ReplicaReport) {
        let ReplicaReport { ref route, finished_below, horizon, .. } = *report;
        if report.state == ReplicaState::Leading && route.group != GroupId::DIRECTORY {
            let progress = ShardProgress { group: route.group, range: route.range, finished_below, horizon };
            self.shards.insert(route.range.first, progress);
        }
    }

    pub fn tick(&mut self, now: Now, grace_s: u32, period_s: u32) {
        let Ok(shards) = self.cover() else { return };
        let finished = shards.iter().map(|shard| shard.finished_below);
        let finished =
            if planted(Bug::HorizonOfFastest) { finished.max() } else { finished.min() }.unwrap_or_default();
        self.target = self.target.max(horizon_behind(finished, grace_s, period_s));

        let lowest = shards.iter().map(|shard| shard.horizon).min().unwrap_or_default();
        if lowest > self.lowest_horizon || (lowest >= self.target && finished > self.finished_below) {
            self.moved_at = now;
        }
        (self.lowest_horizon, self.finished_below) = (lowest, finished);
    }

    /// A set of reports that together cover every ID, or else the first prefix that no report covers. A report from
    /// before a split covers both halves.
    fn cover(&self) -> Result<Vec<ShardProgress>, u32> {
        let (mut shards, mut next) = (Vec::new(), Some(0));
        while let Some(first) = next {
            let shard = self.shards.get(&first).ok_or(first)?;
            shards.push(*shard);
            next = shard.range.last.checked_add(1);
        }
        Ok(shards)
    }

    pub fn alarm(&self, now: Now) -> Option<Alarm> {
        let stuck_for = Some(now.saturating_sub(self.moved_at)).filter(|&time| time >= STUCK_AFTER)?;
        let (group, cause) = match self.cover() {
            Err(first) => (None, format!("the shard at {first:08x} has no leader")),
            Ok(shards) if self.lowest_horizon < self.target => {
                let group = shards.iter().min_by_key(|shard| shard.horizon)?.group;
                (Some(group), format!("shard {group} cannot seal its IDs; check the archive"))
            }
            Ok(shards) => {
                let group = shards.iter().min_by_key(|shard| shard.finished_below)?.group;
                (
                    Some(group),
                    format!("shard {group} holds it back; check its leader, clocks, claims and uploads"),
                )
            }
        };
        let message =
            format!("the horizon has not moved for {} s, so history grows: {cause}", stuck_for.as_secs());
        Some(Alarm { kind: AlarmKind::HorizonStuck, node: None, group, message })
    }
}

#[cfg(test)]
mod tests {
    use tollgate_topology::{Membership, Route, Timestamp};

    use super::*;

    fn report(first: u32, last: u32, finished_below: u32) -> ReplicaReport {
        let (group, range) = (GroupId::shard(first, 0), IdRange { first, last });
        ReplicaReport {
            roster: None,
            is_dependable: true,
            route: Route { group, range, membership: Membership::default(), term: 1, leader: None },
            state: ReplicaState::Leading,
            coins: 0,
            bytes: 0,
            load: 0,
            ledger_time: Timestamp::ZERO,
            finished_below: Expiry(finished_below),
            horizon: Expiry::ZERO,
            split_by_coins: None,
            split_by_load: None,
            slow_voters: Vec::new(),
        }
    }

    #[test]
    fn the_target_waits_for_the_new_shard_of_a_split_and_the_alarm_says_so() {
        let mut tracker = HorizonTracker::new(Now::ZERO);
        let mut target_after = |report| {
            tracker.record(&report);
            tracker.tick(Now::ZERO, 100, 4);
            (tracker.target.0, tracker.alarm(STUCK_AFTER).expect("no horizon has moved").message)
        };
        assert_eq!(target_after(report(0, u32::MAX, 1000)).0, 896);
        let (target, message) = target_after(report(0, 15, 5000));
        assert!(target == 896 && message.ends_with("the shard at 00000010 has no leader"), "{message}");
        assert_eq!(target_after(report(16, u32::MAX, 2000)).0, 1856);
    }
}
