//! The ranges of the new cluster's shards.

use tollgate_topology::{FineRange, IdRange};

/// Halves the widest of the `old` ranges until there are `count`. None are merged: payments of two old shards may have one
/// timestamp, and those that a new stream carries must ascend.
pub(crate) fn divide(mut old: Vec<IdRange>, count: usize) -> Vec<IdRange> {
    while old.len() < count {
        let widest = (0..old.len()).max_by_key(|&it| old[it].last - old[it].first).expect("there is a range");
        let IdRange { first, last } = old[widest];
        // A payment shares a slot with its first input, so a shard begins with a slot if it can.
        let middle = first.midpoint(last) + 1;
        let halves = old[widest].split(middle & 0xffff_0000).or(old[widest].split(middle));
        old.splice(widest..=widest, <[IdRange; 2]>::from(halves.expect("there are more IDs than shards")));
    }
    old
}

/// Whether every ID lies in one of the ranges.
pub(crate) fn cover_all(ranges: Vec<FineRange>) -> bool {
    tollgate_archive::first_uncovered(ranges).is_none()
}

/// Whether every ID of `whole` lies in one of the `parts`, which are in the order of their first IDs.
pub(crate) fn covers(parts: &[IdRange], whole: IdRange) -> bool {
    let past = |next: u64, it: &IdRange| {
        if u64::from(it.first) <= next { next.max(u64::from(it.last) + 1) } else { next }
    };
    parts.iter().fold(whole.first.into(), past) > u64::from(whole.last)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_ranges_cover_every_id_and_each_lies_in_one_old_range() {
        let old = Vec::from(<[IdRange; 2]>::from(IdRange::ALL.split(0x1234_5678).unwrap()));
        for count in [1, 3, 100] {
            let new = divide(old.clone(), count);
            assert_eq!(new.len(), count.max(2));
            assert!(new.is_sorted_by(|a, b| a.last + 1 == b.first));
            assert!(new.iter().all(|new| old.iter().filter(|it| it.overlaps(new)).count() == 1));
            assert!(cover_all(new.iter().map(|&it| it.into()).collect()));
            assert!(old.iter().all(|&it| covers(&new, it)) && !covers(&new[1..], old[0]));
            assert!(!cover_all(new.iter().skip(1).map(|&it| it.into()).collect()));
        }
    }
}
