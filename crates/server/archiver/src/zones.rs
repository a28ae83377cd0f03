//! An order of machines in which the loss of a zone leaves some of the first few.

use std::collections::BTreeMap;

/// Puts the first of each zone first, then the second of each, and so on. Returns the zones.
pub(crate) fn take_zones_in_turn<'a, T>(
    machines: &mut [&'a T],
    zone: impl Fn(&'a T) -> &'a str,
) -> Vec<&'a str> {
    let mut earlier_in_zone = BTreeMap::new();
    machines.sort_by_cached_key(|it| *earlier_in_zone.entry(zone(it)).and_modify(|n| *n += 1).or_insert(0));
    earlier_in_zone.into_keys().collect()
}
