//! One question to a group's witnesses, with their answers so far.

use tollgate_probe::{Bug, planted};
use tollgate_topology::{GroupId, Now};
use tollgate_witness_rules::{Mark, Overlap, Roster, Slot, Standing, WitnessId, WitnessStart};

use super::Contacts;
use crate::timeouts::ASK_WITNESSES_AGAIN_AFTER;

/// What one witness has said of one group.
pub(crate) struct Answer {
    pub from: WitnessStart,
    pub standing: Standing,
    pub token: u64,
    pub mark: Option<Mark>,
    /// Whether the log lacked the marked entry when this came.
    pub is_lacked: bool,
}

pub(super) struct Canvass {
    group: GroupId,
    token: u64,
    overlap: Overlap,
    asked: Vec<WitnessId>,
    /// Starts that had answered before the token was drawn. Only they count, beside those that a roster names. So a quorum's
    /// starts all ran at one moment, and witnesses that forget one after another cannot add up to one.
    known: Vec<WitnessStart>,
    answers: Vec<Answer>,
    last_sent: Now,
}

impl Canvass {
    /// The `offer` goes to the witnesses of its roster. Any others that are `asked` are only read.
    pub fn begin(
        (contacts, now): (&mut Contacts, Now),
        group: GroupId,
        mut asked: Vec<WitnessId>,
        offer: Option<(&Mark, Overlap)>,
    ) -> Self {
        let (offer, overlap) = (offer.map(|it| it.0), offer.map(|it| it.1).unwrap_or_default());
        asked.extend(offer.into_iter().flat_map(|mark| mark.roster.ids()));
        asked.sort_unstable();
        asked.dedup();
        let known = asked.iter().filter_map(|&id| contacts.last_start(id)).collect();
        let canvass = Self {
            group,
            token: contacts.token(),
            overlap,
            asked,
            known,
            answers: Vec::new(),
            last_sent: now,
        };
        canvass.asked.iter().for_each(|&id| canvass.send((contacts, now), id, offer));
        canvass
    }

    fn send(&self, (contacts, now): (&mut Contacts, Now), to: WitnessId, offer: Option<&Mark>) {
        let mark = offer.filter(|mark| mark.roster.ids().any(|id| id == to)).cloned();
        contacts.ask(now, to, Slot { group: self.group, token: self.token, mark, overlap: self.overlap });
    }

    fn is_due_again(&mut self, now: Now) -> bool {
        let is_due = now >= self.last_sent + ASK_WITNESSES_AGAIN_AFTER;
        if is_due {
            self.last_sent = now;
        }
        is_due
    }

    /// Asks everybody again from time to time. If a new start has been heard of, the answers so far are dropped, so that it can count.
    pub fn repeat(&mut self, (contacts, now): (&mut Contacts, Now), offer: Option<&Mark>) {
        if !self.is_due_again(now) {
            return;
        }
        for &id in &self.asked {
            if let Some(start) = contacts.last_start(id).filter(|start| !self.known.contains(start)) {
                self.known.push(start);
                if !planted(Bug::CountUnknownStart) {
                    self.token = contacts.token();
                    self.answers.clear();
                }
            }
        }
        self.asked.iter().for_each(|&id| self.send((contacts, now), id, offer));
    }

    /// Goes on offering a chosen mark to those that have missed it, since an idle group may make no other for long.
    pub fn spread(&mut self, (contacts, now): (&mut Contacts, Now), chosen: &Mark) {
        if self.is_due_again(now) {
            self.silent().for_each(|id| self.send((contacts, now), id, Some(chosen)));
        }
    }

    pub fn overlap(&self) -> Overlap {
        self.overlap
    }

    pub fn is_answered_by(&self, answer: &Answer) -> bool {
        answer.token == self.token
    }

    /// Returns whether it answers this question.
    pub fn take(&mut self, answer: Answer) -> bool {
        let is_ours = self.is_answered_by(&answer);
        if is_ours {
            self.answers.retain(|earlier| earlier.from != answer.from);
            self.answers.push(answer);
        }
        is_ours
    }

    pub fn asks(&self, witness: WitnessId) -> bool {
        self.asked.contains(&witness)
    }

    fn silent(&self) -> impl Iterator<Item = WitnessId> {
        self.asked.iter().copied().filter(|&id| self.answers.iter().all(|answer| answer.from.id != id))
    }

    pub fn is_complete(&self) -> bool {
        self.silent().next().is_none()
    }

    pub fn marks(&self) -> impl Iterator<Item = &Mark> + Clone {
        self.answers.iter().filter_map(|answer| answer.mark.as_ref())
    }

    pub fn has_quorum(
        &self,
        contacts: &Contacts,
        roster: &Roster,
        counts: impl Fn(Option<&Mark>) -> bool,
    ) -> bool {
        let eligible =
            self.answers.iter().filter(|it| roster.names(it.from) || self.known.contains(&it.from));
        let quorum = contacts.quorum(self.group);
        // No rank buries such a mark, since abandoned witnesses that have come back may have taken a leader's seals without it.
        let is_veto = |answer: &Answer| {
            let lacked = answer.mark.iter().filter(|_| answer.is_lacked);
            lacked.flat_map(|mark| quorum.sole_keepers(&mark.roster)).any(|it| it.id == answer.from.id)
        };
        let counted = eligible.filter(|it| !is_veto(it) && counts(it.mark.as_ref()));
        quorum.is_met(roster, counted.map(|it| (it.from, it.standing)))
    }
}
