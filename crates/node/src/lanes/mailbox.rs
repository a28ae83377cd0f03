//! A lane's way in.

use std::time::Instant;

use parking_lot::{Condvar, Mutex};

use super::{Asks, Input};

/// New questions wait outside while the lane has yet to take this many. A lane that is busy finishing
/// payments takes its mail less often, and so starts fewer: this is what paces an overloaded node.
const MOST_QUESTIONS: usize = 128;

/// Only questions need a bound here. The mesh bounds its messages, and replicas their disk jobs.
#[derive(Default)]
pub struct Mailbox {
    mail: Mutex<Mail>,
    has_mail: Condvar,
    has_room: Condvar,
}

#[derive(Default)]
struct Mail {
    inputs: Vec<Input>,
    questions: usize,
}

impl Mailbox {
    pub fn post(&self, inputs: impl IntoIterator<Item = Input>) {
        self.mail.lock().inputs.extend(inputs);
        self.has_mail.notify_one();
    }

    /// Blocks while the lane is behind.
    pub fn post_questions(&self, questions: Vec<Asks>) {
        let mut mail = self.mail.lock();
        self.has_room.wait_while(&mut mail, |mail| mail.questions >= MOST_QUESTIONS);
        mail.questions += questions.iter().map(|it| it.asks.len()).sum::<usize>();
        mail.inputs.extend(questions.into_iter().map(Input::Asks));
        drop(mail);
        self.has_mail.notify_one();
    }

    /// Waits for mail until `deadline`, and exchanges all there is for the empty vector.
    pub fn take(&self, deadline: Instant, empty: &mut Vec<Input>) {
        let mut mail = self.mail.lock();
        if mail.inputs.is_empty() && Instant::now() < deadline {
            self.has_mail.wait_until(&mut mail, deadline);
        }
        std::mem::swap(&mut mail.inputs, empty);
        mail.questions = 0;
        drop(mail);
        self.has_room.notify_all();
    }
}
