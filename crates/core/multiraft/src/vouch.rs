//! A vouch is the operator's statement that this disk has forgotten nothing. It lets a replica rejoin without hearing
//! from every voter.
//!
//! A node may know better than its operator. It has a **doubt** about its disk when a peer reports a start that the
//! disk does not know, or when it cuts a write off its log that may have been acknowledged. The disk counts these
//! events ([`crate::disk::Disk::doubts`]). A replica that has rejoined and caught up saves the count at which it
//! rejoined. Any other replica is **in doubt**, and a vouch does not cover it. That includes a replica that the disk
//! has forgotten altogether, since it is created again with a count of zero.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_topology::{GroupId, Now};

/// It ends early if the process exits, or has a new doubt about its disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Vouch {
    /// `None` stands for every group on the disk. A shard does not include those that are split off from it.
    ///
    /// A disk that was once restored is current only in the groups that have caught up since. If a vouch always
    /// covered the whole disk, two such nodes could each stall the groups that need the other.
    pub group: Option<GroupId>,
    pub duration: Duration,
    /// Covers replicas that are in doubt too. This is the last resort when the missing voter is gone for good.
    pub accepts_loss: bool,
}

impl Vouch {
    pub fn whole_disk(duration: Duration) -> Self {
        Self { group: None, duration, accepts_loss: false }
    }
}

#[derive(Default)]
pub(crate) struct Vouches {
    /// When each vouch ends, by its group and by whether it accepts a loss.
    ends: BTreeMap<(Option<GroupId>, bool), Now>,
    /// The disk's count of doubts when these vouches were given. They are void once it has changed.
    doubts: u64,
}

impl Vouches {
    pub fn add(&mut self, now: Now, doubts: u64, Vouch { group, duration, accepts_loss }: Vouch) {
        if std::mem::replace(&mut self.doubts, doubts) != doubts {
            self.ends.clear();
        }
        let end = self.ends.entry((group, accepts_loss)).or_insert(now);
        *end = (now + duration).max(*end);
    }

    /// Whether an operator has named this very group, and accepts a loss in it.
    pub fn chooses(&self, now: Now, doubts: u64, group: GroupId) -> bool {
        self.doubts == doubts && self.ends.get(&(Some(group), true)).is_some_and(|&end| now < end)
    }

    pub fn covers(&self, now: Now, doubts: u64, group: GroupId, is_in_doubt: bool) -> bool {
        self.doubts == doubts
            && self.ends.iter().any(|(&(named, accepts_loss), &end)| {
                now < end && named.is_none_or(|named| named == group) && (accepts_loss || !is_in_doubt)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_doubt_voids_even_a_last_resort_and_a_later_vouch_revives_none() {
        let (mut vouches, shard, now) = (Vouches::default(), GroupId::shard(0, 0), Now::ZERO);
        let plain = Vouch::whole_disk(Duration::from_secs(9));
        vouches.add(now, 1, plain);
        assert!(vouches.covers(now, 1, shard, false) && !vouches.covers(now, 1, shard, true));
        vouches.add(now, 1, Vouch { accepts_loss: true, ..plain });
        assert!(vouches.covers(now, 1, shard, true) && !vouches.covers(now, 2, shard, true));
        vouches.add(now, 2, Vouch { group: Some(GroupId::DIRECTORY), ..plain });
        assert!(vouches.covers(now, 2, GroupId::DIRECTORY, false) && !vouches.covers(now, 2, shard, false));
    }
}
