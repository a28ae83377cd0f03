//! A lane's way in.

use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use tollgate_lane::Strain;

use super::{Asks, Input};
use crate::strain::Hold;

/// New questions wait outside while the lane has yet to take this many. A lane that is busy finishing
/// payments takes its mail less often, and so starts fewer: this is what paces an overloaded node.
const MOST_QUESTIONS: usize = 128;

/// Only questions need a bound here. The mesh bounds its messages, and replicas their disk jobs.
#[derive(Default)]
pub struct Mailbox {
    mail: Mutex<Mail>,
    has_mail: Condvar,
    has_room: Condvar,
    is_wanted: Condvar,
}

#[derive(Default)]
struct Mail {
    inputs: Vec<Input>,
    questions: usize,
    /// More questions wait outside.
    hold: Option<Hold>,
}

impl Mailbox {
    pub fn post(&self, inputs: impl IntoIterator<Item = Input>) {
        self.mail.lock().inputs.extend(inputs);
        self.has_mail.notify_one();
    }

    /// Blocks while the lane is behind.
    pub fn post_questions(&self, questions: Vec<Asks>, short_rounds: bool) {
        let most = if short_rounds { MOST_QUESTIONS / 2 } else { MOST_QUESTIONS };
        let mut mail = self.mail.lock();
        while mail.questions >= most {
            let hold = mail.hold.get_or_insert_with(|| Hold::new(Instant::now()));
            questions.iter().filter(|it| !it.is_flood).for_each(|it| hold.include_modest(it.arrived));
            self.is_wanted.notify_one();
            self.has_room.wait(&mut mail);
        }
        mail.questions += questions.iter().map(|it| it.asks.len()).sum::<usize>();
        mail.inputs.extend(questions.into_iter().map(Input::Asks));
        drop(mail);
        self.has_mail.notify_one();
    }

    /// Lets mail gather until `deadline`, unless that holds questions back: the lane of a hot shard has no
    /// time to spare.
    pub fn gather(&self, deadline: Instant) {
        if Instant::now() < deadline {
            self.is_wanted.wait_while_until(&mut self.mail.lock(), |mail| mail.hold.is_none(), deadline);
        }
    }

    /// Waits for mail until `deadline`, and exchanges all there is for the empty vector. Says how long that has kept
    /// questions outside, if too long.
    pub fn take(&self, deadline: Instant, empty: &mut Vec<Input>) -> Option<Strain> {
        let mut mail = self.mail.lock();
        if mail.inputs.is_empty() && Instant::now() < deadline {
            self.has_mail.wait_until(&mut mail, deadline);
        }
        std::mem::swap(&mut mail.inputs, empty);
        mail.questions = 0;
        let hold = mail.hold.take();
        drop(mail);
        self.has_room.notify_all();
        hold?.strain(Instant::now())
    }
}
