//! When a restore last lost payments. An order that is newer cannot have a lost receipt.

use tollgate_archive::Opening;

/// No lost payment is later than this, by ledger time or by a clock. The newest opening comes first, and each has the earlier ones' holes too.
pub fn last_loss_us<'a>(openings: impl IntoIterator<Item = &'a Opening>) -> u64 {
    let mut openings = openings.into_iter().peekable();
    let holes = openings.peek().map_or(0, |it| it.losses.holes.len());
    openings.take_while(|it| holes > 0 && it.losses.holes.len() == holes).last().map_or(0, ended_by)
}

/// Ledger time lags after an outage, so it says nothing of a shop's clock. An expiry does, but is often much later.
fn ended_by(opening: &Opening) -> u64 {
    let last_expiry_us = || opening.losses.last_expiry().map_or(0, |it| u64::from(it.0) * 1_000_000);
    opening.time.max(opening.begun_at.unwrap_or_else(last_expiry_us))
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
            Opening { time, begun_at: Some(time), losses, ..Opening::default() }
        });
        assert_eq!(last_loss_us([&fourth, &third, &second, &first]), 3);
        assert_eq!(last_loss_us([&second, &first]), 2);
        assert_eq!(last_loss_us([&first]), 0);
        let [lagging, released] = [Some(9), None].map(|begun_at| Opening { begun_at, ..second.clone() });
        assert_eq!([last_loss_us([&lagging]), last_loss_us([&released])], [9, 1_000_000]);
    }
}
