//! A leader's series of [open marks](tollgate_witness_rules::Overlap) under one number.
//!
//! With one mark under way at a time, an entry waits for the mark before its own. That costs half a round trip to the witnesses
//! on average, once they are further away than the time between entries. So a leader that sees entries wait leaves its marks
//! open for a while, and extends each without waiting for its answers.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_topology::Now;
use tollgate_witness_rules::Mark;

use super::canvass::Canvass;
use super::{Answer, Contacts};

/// Marks stay open for this long after an entry has last gained from that.
const OPEN_FOR: Duration = Duration::from_secs(1);
/// A witness that has missed a mark can take no extension until the next number, so a series ends after this many.
const LONGEST_SERIES: u32 = 64;
const MOST_UNDER_WAY: usize = 16;

#[derive(Default)]
pub(super) struct Series {
    /// The marks before the last that are still under way, the oldest first.
    earlier: VecDeque<Flight>,
    length: u32,
    open_until: Now,
}

pub(super) struct Flight {
    pub mark: Mark,
    pub canvass: Canvass,
    /// It left after the present batch of reads was closed.
    pub confirms_read: bool,
}

impl Series {
    /// An entry was ready to be marked before the last mark was chosen.
    pub fn note_overlap(&mut self, now: Now) {
        self.open_until = now + OPEN_FOR;
    }

    pub fn goes_on(&self, now: Now) -> bool {
        now < self.open_until && self.length < LONGEST_SERIES
    }

    pub fn has_room(&self) -> bool {
        self.earlier.len() + 1 < MOST_UNDER_WAY
    }

    pub fn begin(&mut self) {
        self.earlier.clear();
        self.length = 0;
    }

    pub fn note_extension(&mut self) {
        self.length += 1;
    }

    /// Keeps a mark that another follows before it is chosen.
    pub fn keep(&mut self, flight: Flight) {
        self.earlier.truncate(MOST_UNDER_WAY - 1);
        self.earlier.push_back(flight);
    }

    pub fn forget_earlier(&mut self) {
        self.earlier.clear();
    }

    pub fn begin_read(&mut self) {
        self.earlier.iter_mut().for_each(|it| it.confirms_read = false);
    }

    /// Takes the answer to an earlier mark, and returns that mark if it is now chosen.
    pub fn take(&mut self, contacts: &Contacts, answer: Answer) -> Option<Flight> {
        let place = self.earlier.iter().position(|it| it.canvass.is_answered_by(&answer))?;
        let Flight { mark, canvass, .. } = &mut self.earlier[place];
        canvass.take(answer);
        let is_chosen = canvass.has_quorum(contacts, &mark.roster, |it| it == Some(mark));
        is_chosen.then(|| self.earlier.drain(..=place).next_back())?
    }
}
