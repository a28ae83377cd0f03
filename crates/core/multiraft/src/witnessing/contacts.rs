//! What the replicas of one host share of the witnesses: the next batch for each, and who last answered.

use std::collections::BTreeMap;

use tollgate_topology::Now;
use tollgate_witness_rules::{Roster, Seat, Slot, Standing, WitnessId, WitnessStart};

use super::{WitnessContact, WitnessWait};
use crate::timeouts::{FORGET_WITNESS_AFTER, PROBE_WITNESS_EVERY, WITNESS_SILENT_AFTER};

#[derive(Default)]
pub(crate) struct Contacts {
    by_id: BTreeMap<WitnessId, Contact>,
    last_token: u64,
}

#[derive(Default)]
struct Contact {
    /// The next request, if one is due. An empty one is a probe.
    batch: Option<Vec<Slot>>,
    last: Option<(WitnessStart, Standing)>,
    next_probe: Now,
    unanswered_since: Option<Now>,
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
        self.last_token += 1;
        self.last_token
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

    pub fn hear(&mut self, from: WitnessStart, standing: Standing) {
        if let Some(contact) = self.by_id.get_mut(&from.id) {
            (contact.last, contact.unanswered_since) = (Some((from, standing)), None);
        }
    }

    pub fn take_batches(&mut self) -> impl Iterator<Item = (WitnessId, Vec<Slot>)> {
        self.by_id.iter_mut().filter_map(|(&id, contact)| Some((id, contact.batch.take()?)))
    }

    pub fn last_start(&self, witness: WitnessId) -> Option<WitnessStart> {
        Some(self.by_id.get(&witness)?.last?.0)
    }

    fn answering(&self, now: Now, witness: WitnessId) -> Option<(WitnessStart, Standing)> {
        let contact = self.by_id.get(&witness)?;
        contact
            .last
            .filter(|_| contact.unanswered_since.is_none_or(|since| now < since + WITNESS_SILENT_AFTER))
    }

    /// Whether those that answer are a quorum.
    pub fn reach(&self, now: Now, roster: &Roster) -> bool {
        roster.is_quorum(roster.seats.iter().filter_map(|seat| self.answering(now, seat.id)))
    }

    /// Seats for these witnesses, which name the starts that answer. One that is silent keeps the seat that it has in `roster`.
    /// `None` if it has none.
    pub fn seats(
        &self,
        now: Now,
        roster: &Roster,
        witnesses: impl Iterator<Item = WitnessId>,
    ) -> Option<Vec<Seat>> {
        let seat = |id| match self.answering(now, id) {
            Some((start, standing)) if standing != Standing::Retired => Some(start.into()),
            _ => roster.seats.iter().find(|seat| seat.id == id).copied(),
        };
        witnesses.map(seat).collect()
    }

    pub fn why_no_quorum(&self, now: Now, roster: &Roster) -> WitnessWait {
        if roster.ids().any(|id| matches!(self.answering(now, id), Some((_, Standing::Retired)))) {
            return WitnessWait::Retired;
        }
        WitnessWait::NoQuorum {
            silent: roster.ids().filter(|&id| self.answering(now, id).is_none()).collect(),
        }
    }

    pub fn statuses(&self, now: Now) -> impl Iterator<Item = WitnessContact> {
        self.by_id.iter().map(move |(&id, contact)| WitnessContact {
            id,
            last: contact.last,
            silent_for: now.saturating_sub(contact.unanswered_since.unwrap_or(now)),
        })
    }
}
