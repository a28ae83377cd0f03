//! Which witnesses a leader wants in its next roster. Any choice is safe, since the present roster must commit it.

use tollgate_probe::{Bug, planted};
use tollgate_topology::Now;
use tollgate_witness_rules::{Roster, Seat, WitnessId, WitnessSet};

use super::Contacts;
use crate::timeouts::ALIVE_FOR;

#[derive(Default)]
pub(crate) struct Seating {
    /// The directory's last order: the number of the roster to replace, the witnesses to take, and when it came.
    order: Option<(u64, WitnessSet, Now)>,
}

impl Seating {
    pub fn take_order(&mut self, now: Now, from: u64, to: WitnessSet) {
        self.order = Some((from, to, now));
    }

    /// The seats to log, if they should change. They are the ordered ones once each newcomer answers. Until then they are the present
    /// ones, with the starts that now answer, and with a spare in place of any witness that has long been silent.
    pub fn next_seats(
        &self,
        (contacts, now): (&mut Contacts, Now),
        roster: &Roster,
        hears_every_voter: bool,
    ) -> Option<Vec<Seat>> {
        // The entry would wait for a quorum, and its witnesses may be dead or removed by then.
        if !contacts.reach(now, roster) {
            return None;
        }
        let order = self.order.filter(|&(from, _, since)| from == roster.number && now <= since + ALIVE_FOR);
        order.and_then(|(_, to, _)| seats_for((contacts, now), roster, to.iter().collect())).or_else(|| {
            let mut wanted = Vec::from_iter(roster.ids());
            for place in 0..wanted.len() {
                let spares = contacts.spares_for(now, wanted[place]).unwrap_or_default();
                // No zone may gain a quorum, since the silent witness may be silent only here. And while a whole zone is out, the
                // group must stay able to go on with that zone if it then loses another.
                let is_fit = |&spare: &WitnessId| {
                    let neighbours = wanted.iter().filter(|&&it| contacts.share_zone(it, spare)).count();
                    let may_change_zone = hears_every_voter && neighbours < wanted.len() / 2;
                    !wanted.contains(&spare) && (contacts.share_zone(wanted[place], spare) || may_change_zone)
                };
                wanted[place] = spares.into_iter().find(is_fit).unwrap_or(wanted[place]);
            }
            seats_for((contacts, now), roster, wanted).filter(|_| !planted(Bug::NoRenewal))
        })
    }
}

/// A silent witness keeps the seat that it has. `None` if it has none, if no quorum of the seats answers, or if nothing would change.
fn seats_for(
    (contacts, now): (&mut Contacts, Now),
    roster: &Roster,
    wanted: Vec<WitnessId>,
) -> Option<Vec<Seat>> {
    contacts.watch(now, wanted.iter().copied());
    let seat = |id| {
        contacts.serving(now, id).map(Seat::from).or(roster.seats.iter().copied().find(|it| it.id == id))
    };
    let next = Roster { seats: wanted.into_iter().map(seat).collect::<Option<_>>()?, ..*roster };
    (next != *roster && next.seats.len() == roster.seats.len() && contacts.reach(now, &next))
        .then_some(next.seats)
}
