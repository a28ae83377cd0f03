//! Which witnesses a leader wants in its next roster. Any choice is safe, since the present roster must commit it.

use tollgate_probe::{Bug, planted};
use tollgate_topology::Now;
use tollgate_witness_rules::{Roster, Seat, WitnessId, WitnessSet, WitnessStart};

use super::Contacts;
use crate::timeouts::ALIVE_FOR;

#[derive(Default)]
pub(crate) struct Seating {
    /// The directory's last order: the number of the roster to replace, the witnesses to take, and when it came.
    order: Option<(u64, WitnessSet, Now)>,
    /// The starts that a follower last said answer it, and when.
    hearsay: (Vec<WitnessStart>, Now),
}

impl Seating {
    pub fn take_order(&mut self, now: Now, from: u64, to: WitnessSet) {
        self.order = Some((from, to, now));
    }

    pub fn hear_of_starts(&mut self, now: Now, starts: Vec<WitnessStart>) {
        self.hearsay = (starts, now);
    }

    /// The starts to name for witnesses that are silent here. A start that anybody has seen began before the next roster, which
    /// is all that a name says. But only this leader's own contacts can show that most have not restarted or been abandoned.
    fn heard_starts(&self, (contacts, now): (&Contacts, Now), roster: &Roster) -> &[WitnessStart] {
        let named = roster.ids().filter_map(|id| contacts.serving(now, id)).filter(|&it| roster.names(it));
        let (starts, at) = &self.hearsay;
        if now <= *at + ALIVE_FOR && named.count() > roster.seats.len() / 2 { starts } else { &[] }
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
        let heard = self.heard_starts((contacts, now), roster);
        let order = self.order.filter(|&(from, _, since)| from == roster.number && now <= since + ALIVE_FOR);
        order.and_then(|(_, to, _)| seats_for((contacts, now), roster, to.iter().collect(), heard)).or_else(
            || {
                let mut wanted = Vec::from_iter(roster.ids());
                for place in 0..wanted.len() {
                    let spares = contacts.spares_for(now, wanted[place]).unwrap_or_default();
                    // No zone may gain a quorum, since the silent witness may be silent only here. And while a whole zone is out, the
                    // group must stay able to go on with that zone if it then loses another.
                    let is_fit = |&spare: &WitnessId| {
                        let neighbours = wanted.iter().filter(|&&it| contacts.share_zone(it, spare)).count();
                        let may_change_zone = hears_every_voter && neighbours < wanted.len() / 2;
                        !wanted.contains(&spare)
                            && (contacts.share_zone(wanted[place], spare) || may_change_zone)
                    };
                    wanted[place] = spares.into_iter().find(is_fit).unwrap_or(wanted[place]);
                }
                seats_for((contacts, now), roster, wanted, heard).filter(|_| !planted(Bug::NoRenewal))
            },
        )
    }
}

/// A silent witness keeps the seat that it has. `None` if it has none, if no quorum of the seats answers, or if nothing would change.
fn seats_for(
    (contacts, now): (&mut Contacts, Now),
    roster: &Roster,
    wanted: Vec<WitnessId>,
    heard: &[WitnessStart],
) -> Option<Vec<Seat>> {
    contacts.watch(now, wanted.iter().copied());
    let seat = |id| {
        let renew = |seat| heard.iter().find(|it| it.id == id).map_or(seat, |&it| it.into());
        let kept = roster.seats.iter().copied().find(|it| it.id == id).map(renew);
        contacts.serving(now, id).map(Seat::from).or(kept)
    };
    let next = Roster { seats: wanted.into_iter().map(seat).collect::<Option<_>>()?, ..*roster };
    (next != *roster && next.seats.len() == roster.seats.len() && contacts.reach(now, &next))
        .then_some(next.seats)
}
