//! The operator's word that this disk has forgotten nothing, which lets a replica rejoin without every voter.

use std::collections::BTreeMap;

use tollgate_topology::{GroupId, Now};

/// When each vouch ends. The key `None` stands for every group on the disk.
///
/// A disk that was once restored is current only in the groups that have caught up since. If a vouch always covered
/// the whole disk, two such nodes could each stall the groups that need the other.
#[derive(Default)]
pub(crate) struct Vouches(BTreeMap<Option<GroupId>, Now>);

impl Vouches {
    pub fn add(&mut self, group: Option<GroupId>, until: Now) {
        let end = self.0.entry(group).or_insert(until);
        *end = until.max(*end);
    }

    pub fn covers(&self, group: GroupId, now: Now) -> bool {
        [None, Some(group)].iter().filter_map(|key| self.0.get(key)).any(|&until| now < until)
    }
}
