//! What the replicas of one host share of the witnesses: the next batch for each, and who last answered.

use std::collections::BTreeMap;

use tollgate_topology::Now;
use tollgate_witness_rules::{Slot, Standing, WitnessId, WitnessStart};

use super::WitnessContact;

#[derive(Default)]
pub(crate) struct Contacts(BTreeMap<WitnessId, Contact>);

#[derive(Default)]
struct Contact {
    batch: Vec<Slot>,
    last: Option<(WitnessStart, Standing)>,
    unanswered_since: Option<Now>,
}

impl Contacts {
    pub fn hear(&mut self, from: WitnessStart, standing: Standing) {
        let contact = self.0.entry(from.id).or_default();
        (contact.last, contact.unanswered_since) = (Some((from, standing)), None);
    }

    pub fn take_batches(&mut self) -> impl Iterator<Item = (WitnessId, Vec<Slot>)> {
        let due = self.0.iter_mut().filter(|(_, contact)| !contact.batch.is_empty());
        due.map(|(&id, contact)| (id, std::mem::take(&mut contact.batch)))
    }

    pub fn statuses(&self, now: Now) -> impl Iterator<Item = WitnessContact> {
        self.0.iter().map(move |(&id, contact)| WitnessContact {
            id,
            last: contact.last,
            silent_for: now - contact.unanswered_since.unwrap_or(now),
        })
    }
}
