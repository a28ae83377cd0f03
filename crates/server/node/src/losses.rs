//! When a restore last lost payments. An order that is newer cannot have a lost receipt.

use tollgate_archive::Opening;

/// No lost payment is later than this timestamp. The newest opening comes first, and each has the earlier ones' holes too.
pub fn last_loss_us<'a>(openings: impl IntoIterator<Item = &'a Opening>) -> u64 {
    let mut openings = openings.into_iter().peekable();
    let holes = openings.peek().map_or(0, |it| it.losses.holes.len());
    openings.take_while(|it| holes > 0 && it.losses.holes.len() == holes).last().map_or(0, |it| it.time)
}

#[cfg(test)]
mod tests {
    use tollgate_archive::{Hole, Losses};
    use tollgate_payment::Expiry;
    use tollgate_topology::IdRange;

    use super::*;

    #[test]
    fn a_restore_that_adds_no_hole_has_lost_nothing() {
        let hole = Hole { range: IdRange::ALL, first_expiry: Expiry(0), last_expiry: Expiry(1) };
        let [first, second, third, fourth] = [(1, 0), (2, 1), (3, 2), (4, 2)].map(|(time, holes)| {
            let losses = Losses { holes: vec![hole; holes], ..Losses::default() };
            Opening { time, losses, ..Opening::default() }
        });
        assert_eq!(last_loss_us([&fourth, &third, &second, &first]), 3);
        assert_eq!(last_loss_us([&second, &first]), 2);
        assert_eq!(last_loss_us([&first]), 0);
    }
}
