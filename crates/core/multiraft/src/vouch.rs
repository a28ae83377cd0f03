//! A vouch is the operator's statement that this disk has forgotten nothing. It lets a replica rejoin without hearing
//! from every voter.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tollgate_topology::{GroupId, Now};

/// Counts how often any lane of a process has heard that its node has run on another disk. The lanes share it, since
/// that news is about the whole disk, and a message from lane to lane could be late or lost.
#[derive(Debug, Clone, Default)]
pub struct TwinSightings(Arc<AtomicU64>);

/// When each vouch ends. The key `None` stands for every group on the disk.
///
/// A disk that was once restored is current only in the groups that have caught up since. If a vouch always covered
/// the whole disk, two such nodes could each stall the groups that need the other.
#[derive(Default)]
pub(crate) struct Vouches {
    ends: BTreeMap<Option<GroupId>, Now>,
    sightings: TwinSightings,
    /// The count of sightings when these vouches were given. They are void once it has changed.
    given_at: u64,
}

impl Vouches {
    pub fn new(sightings: TwinSightings) -> Self {
        Self { sightings, ..Self::default() }
    }

    pub fn add(&mut self, group: Option<GroupId>, until: Now) {
        let count = self.sightings.0.load(SeqCst);
        if std::mem::replace(&mut self.given_at, count) != count {
            self.ends.clear();
        }
        let end = self.ends.entry(group).or_insert(until);
        *end = until.max(*end);
    }

    /// Voids every vouch that any lane of this process has been given so far.
    pub fn void(&self) {
        self.sightings.0.fetch_add(1, SeqCst);
    }

    pub fn covers(&self, group: GroupId, now: Now) -> bool {
        self.given_at == self.sightings.0.load(SeqCst)
            && [None, Some(group)].iter().filter_map(|key| self.ends.get(key)).any(|&until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reported_twin_voids_the_vouches_of_every_lane_and_a_later_vouch_revives_none() {
        let (sightings, shard, end) = (TwinSightings::default(), GroupId::shard(0, 0), Now::from_secs(9));
        let [hearing, mut other] = [(); 2].map(|()| Vouches::new(sightings.clone()));
        other.add(None, end);
        assert!(other.covers(shard, Now::ZERO));
        hearing.void();
        assert!(!other.covers(shard, Now::ZERO));
        other.add(Some(GroupId::DIRECTORY), end);
        assert!(other.covers(GroupId::DIRECTORY, Now::ZERO) && !other.covers(shard, Now::ZERO));
    }
}
