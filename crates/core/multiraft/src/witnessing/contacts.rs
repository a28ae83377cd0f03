//! What the replicas of one host share of the witnesses: the next batch for each, who last answered, and who may stand in.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_probe::{Bug, planted};
use tollgate_topology::{GroupId, Incarnation, Now};
use tollgate_witness_rules::{
    Abandonment, Gathering, Quorum, Roster, Seat, Slot, StandIns, Standing, WitnessId, WitnessStart,
};

use super::{WitnessContact, WitnessWait};
use crate::timeouts::{FORGET_WITNESS_AFTER, PROBE_WITNESS_EVERY, TAKE_SPARE_AFTER, WITNESS_SILENT_AFTER};
use crate::tokens::Tokens;

#[derive(Default)]
pub(crate) struct Contacts {
    by_id: BTreeMap<WitnessId, Contact>,
    tokens: Tokens,
    /// The number of the last request.
    last_number: u64,
    spares: StandIns,
    abandonment: Abandonment,
    /// All that the archive showed when a rebuild was ordered.
    earlier_abandonments: Vec<Abandonment>,
    /// The groups whose replica here stands with the votes of lost nodes.
    rebuilding: BTreeSet<GroupId>,
    allows_overlap: bool,
}

#[derive(Default)]
struct Contact {
    /// The next request, if one is due. An empty one is a probe.
    batch: Option<Vec<Slot>>,
    last: Option<(WitnessStart, Standing)>,
    /// The number of the request that `last` answered.
    answered: u64,
    next_probe: Now,
    unanswered_since: Option<Now>,
    slowest: Slowest,
    /// A moving average of the time that it takes to answer.
    round_trip: Duration,
}

/// The longest that a witness has taken to answer, in this period and the last. A slow one answers in bursts, of which only
/// the first answer seems slow, so no single answer may replace the figure.
#[derive(Default)]
struct Slowest {
    periods: [Duration; 2],
    period_ends: Now,
}

impl Slowest {
    fn note(&mut self, now: Now, took: Duration) {
        if now > self.period_ends {
            (self.periods, self.period_ends) = ([self.periods[1], Duration::ZERO], now + TAKE_SPARE_AFTER);
        }
        self.periods[1] = self.periods[1].max(took);
    }

    fn lately(&self) -> Duration {
        self.periods[0].max(self.periods[1])
    }
}

impl Contact {
    fn batch(&mut self, now: Now) -> &mut Vec<Slot> {
        self.next_probe = now + PROBE_WITNESS_EVERY;
        self.unanswered_since.get_or_insert(now);
        self.batch.get_or_insert_default()
    }
}

impl Contacts {
    pub fn token(&mut self) -> u64 {
        self.tokens.draw()
    }

    pub fn stir(&mut self, entropy: u64) {
        self.tokens.stir(entropy);
    }

    pub fn ask(&mut self, now: Now, witness: WitnessId, slot: Slot) {
        self.by_id.entry(witness).or_default().batch(now).push(slot);
    }

    /// Probes those that have not lately been asked, so that even an idle host sees a witness restart or fall silent.
    pub fn watch(&mut self, now: Now, witnesses: impl Iterator<Item = WitnessId>) {
        for witness in witnesses {
            let contact = self.by_id.entry(witness).or_default();
            if now >= contact.next_probe {
                contact.batch(now);
            }
        }
    }

    pub fn forget_unwatched(&mut self, now: Now) {
        self.by_id.retain(|_, contact| now < contact.next_probe + FORGET_WITNESS_AFTER);
    }

    /// Takes the reply to the request with this `number`. One that another has overtaken may be from a start that has ended.
    pub fn hear(&mut self, now: Now, number: u64, from: WitnessStart, standing: Standing) {
        if self.abandonment.gone.contains(&from.id) {
            tracing::warn!(witness = %from.id, "an abandoned witness has answered, so the abandonment is void");
            self.abandonment = Abandonment::default();
        }
        if let Some(contact) = self.by_id.get_mut(&from.id)
            && (contact.answered + 1..=self.last_number).contains(&number)
        {
            let took = now.saturating_sub(contact.unanswered_since.unwrap_or(now));
            if took < TAKE_SPARE_AFTER {
                contact.slowest.note(now, took);
                // The later answers of a burst say nothing.
                contact.round_trip = contact
                    .unanswered_since
                    .map_or(contact.round_trip, |_| (3 * contact.round_trip + took) / 4);
            }
            (contact.last, contact.answered, contact.unanswered_since) =
                (Some((from, standing)), number, None);
        }
    }

    pub fn take_batches(&mut self) -> impl Iterator<Item = (WitnessId, u64, Vec<Slot>)> {
        self.last_number += 1;
        let number = self.last_number;
        self.by_id.iter_mut().filter_map(move |(&id, contact)| Some((id, number, contact.batch.take()?)))
    }

    pub fn last_start(&self, witness: WitnessId) -> Option<WitnessStart> {
        Some(self.by_id.get(&witness)?.last?.0)
    }

    fn answering(&self, now: Now, witness: WitnessId) -> Option<(WitnessStart, Standing)> {
        let contact = self.by_id.get(&witness)?;
        contact.last.filter(|_| {
            contact
                .unanswered_since
                .is_none_or(|since| now < since + WITNESS_SILENT_AFTER + contact.slowest.lately())
        })
    }

    /// The start that answers, unless it is retired.
    pub fn serving(&self, now: Now, witness: WitnessId) -> Option<WitnessStart> {
        Some(self.answering(now, witness).filter(|it| it.1 != Standing::Retired)?.0)
    }

    pub fn quorum(&self, group: GroupId) -> Quorum<'_> {
        let earlier = if self.rebuilding.contains(&group) { &self.earlier_abandonments[..] } else { &[] };
        Quorum { in_force: Some(&self.abandonment), earlier }
    }

    pub fn note_earlier_abandonments(&mut self, mut abandonments: Vec<Abandonment>) {
        abandonments.retain(|it| !self.earlier_abandonments.contains(it));
        self.earlier_abandonments.extend(abandonments);
    }

    pub fn set_rebuilding(&mut self, group: GroupId, is_rebuilding: bool) {
        _ = if is_rebuilding { self.rebuilding.insert(group) } else { self.rebuilding.remove(&group) };
    }

    /// Whether those that answer are a quorum.
    pub fn reach(&self, now: Now, roster: &Roster) -> bool {
        let answering = roster.seats.iter().filter_map(|seat| self.answering(now, seat.id));
        Quorum { in_force: Some(&self.abandonment), earlier: &[] }.is_met(roster, answering)
    }

    /// Whether a quorum must now rest on disks, since most of the named starts have ended. A founding roster has hidden no payment.
    pub fn have_most_restarted(&self, roster: &Roster) -> bool {
        let may_run = |seat: &&Seat| {
            !self.abandonment.gone.contains(&seat.id)
                && self.last_start(seat.id).is_some_and(|it| roster.names(it))
        };
        roster.seats.iter().any(|seat| seat.incarnation.is_some())
            && roster.seats.iter().filter(may_run).count() <= roster.seats.len() / 2
    }

    /// Of the roster's witnesses that are not abandoned.
    pub fn last_incarnations(&self, roster: &Roster) -> Vec<Incarnation> {
        let left = roster.ids().filter(|id| !self.abandonment.gone.contains(id));
        left.filter_map(|id| Some(self.last_start(id)?.incarnation)).collect()
    }

    /// Returns whether it is news.
    pub fn abandon(&mut self, abandonment: Abandonment) -> bool {
        std::mem::replace(&mut self.abandonment, abandonment) != self.abandonment
    }

    /// Whether a quorum of one of these rosters may have missed a chosen mark.
    pub fn may_miss_marks<I: Iterator<Item = Roster>>(&self, rosters: impl FnOnce() -> I) -> bool {
        !self.abandonment.gone.is_empty() && rosters().any(|roster| self.abandonment.may_miss_marks(&roster))
    }

    pub fn set_spares(&mut self, spares: StandIns) {
        self.spares = spares;
    }

    pub fn share_zone(&self, one: WitnessId, other: WitnessId) -> bool {
        self.spares.share_zone(one, other)
    }

    /// The spares that answer, if the witness has long been silent. Spares are probed only while one is silent.
    pub fn spares_for(&mut self, now: Now, witness: WitnessId) -> Option<Vec<WitnessId>> {
        let silent_for = now.saturating_sub(self.by_id.get(&witness)?.unanswered_since?);
        let mut spares = self.spares.of.get(&witness).filter(|_| silent_for >= WITNESS_SILENT_AFTER)?.clone();
        self.watch(now, spares.iter().copied());
        spares.retain(|&spare| self.serving(now, spare).is_some());
        (silent_for >= TAKE_SPARE_AFTER && !planted(Bug::NoSpares)).then_some(spares)
    }

    pub fn why_no_quorum(&self, now: Now, roster: &Roster) -> WitnessWait {
        if roster.ids().any(|id| matches!(self.answering(now, id), Some((_, Standing::Retired)))) {
            return WitnessWait::Retired;
        }
        let silent = Vec::from_iter(roster.ids().filter(|&id| self.answering(now, id).is_none()));
        let has_new_disk = |seat: &&Seat| self.last_start(seat.id).is_some_and(|it| it.disk != seat.disk);
        let emptied = Vec::from_iter(roster.seats.iter().filter(has_new_disk).map(|seat| seat.id));
        match silent.is_empty() {
            true if self.reach(now, roster) => WitnessWait::Slow,
            true if !emptied.is_empty() => WitnessWait::NewDisks(emptied),
            _ => WitnessWait::NoQuorum { silent },
        }
    }

    /// Call it at each tick. Marks that overlap would keep a slow disk syncing all the time, and each would wait for two syncs.
    pub fn judge_overlap(&mut self) {
        self.allows_overlap = self.usual_delay() < Gathering::SLOW_SYNC;
    }

    pub fn allows_overlap(&self) -> bool {
        self.allows_overlap
    }

    /// The median, over the witnesses, of the longest that each has lately taken to answer.
    pub fn usual_delay(&self) -> Duration {
        self.median(|contact| contact.slowest.lately())
    }

    /// The median, over the witnesses, of their last few answers' mean time.
    pub fn round_trip(&self) -> Duration {
        self.median(|contact| contact.round_trip)
    }

    fn median(&self, time: impl Fn(&Contact) -> Duration) -> Duration {
        let mut delays = Vec::from_iter(self.by_id.values().map(time));
        delays.sort_unstable();
        delays.get(delays.len() / 2).copied().unwrap_or_default()
    }

    pub fn statuses(&self, now: Now) -> impl Iterator<Item = WitnessContact> {
        self.by_id.iter().map(move |(&id, contact)| WitnessContact {
            id,
            last: contact.last,
            silent_for: now.saturating_sub(contact.unanswered_since.unwrap_or(now)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_that_answers_in_bursts_seems_slow_until_it_no_longer_does() {
        let (mut slowest, sync) = (Slowest::default(), Duration::from_millis(700));
        for burst in 1..=20 {
            let first = if burst <= 10 { sync } else { Duration::ZERO };
            [Duration::ZERO, first, Duration::ZERO].into_iter().for_each(|it| slowest.note(burst * sync, it));
            assert!(burst > 10 || slowest.lately() == sync);
        }
        assert_eq!(slowest.lately(), Duration::ZERO);
    }
}
