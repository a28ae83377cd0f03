//! A lane's way in.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use super::{CheckedBatch, LaneInput};

/// New questions wait outside while the lane has yet to take this many. A lane that is busy finishing
/// payments takes its mail less often, and so starts fewer: this is what paces an overloaded node.
const MOST_REQUESTS: usize = 128;
/// The lane is [strained](crate::strain) if it keeps them outside for this long,
const LONGEST_HOLD: Duration = Duration::from_millis(4);
/// or until one that is not a flood's has been at the node for this long.
const LONGEST_MODEST_WAIT: Duration = Duration::from_millis(10);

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
    inputs: Vec<LaneInput>,
    requests: usize,
    /// More questions wait outside, and should be in by then.
    awaited_by: Option<Instant>,
}

impl Mailbox {
    pub fn post(&self, inputs: impl IntoIterator<Item = LaneInput>) {
        self.mail.lock().inputs.extend(inputs);
        self.has_mail.notify_one();
    }

    /// Blocks while the lane is behind.
    pub fn post_requests(&self, requests: Vec<CheckedBatch>) {
        let mut mail = self.mail.lock();
        while mail.requests >= MOST_REQUESTS {
            let modest = requests.iter().filter(|it| !it.is_flood).map(|it| it.arrived + LONGEST_MODEST_WAIT);
            mail.awaited_by = modest.chain(mail.awaited_by).chain([Instant::now() + LONGEST_HOLD]).min();
            self.is_wanted.notify_one();
            self.has_room.wait(&mut mail);
        }
        mail.requests += requests.iter().map(|it| it.asks.len()).sum::<usize>();
        mail.inputs.extend(requests.into_iter().map(LaneInput::Asks));
        drop(mail);
        self.has_mail.notify_one();
    }

    /// Lets mail gather until `deadline`, unless that holds questions back: the lane of a hot shard has no
    /// time to spare.
    pub fn gather(&self, deadline: Instant) {
        if Instant::now() < deadline {
            let mut mail = self.mail.lock();
            self.is_wanted.wait_while_until(&mut mail, |mail| mail.awaited_by.is_none(), deadline);
        }
    }

    /// Waits for mail until `deadline`, and exchanges all there is for the empty vector. Returns whether the
    /// lane is strained.
    pub fn take(&self, deadline: Instant, empty: &mut Vec<LaneInput>) -> bool {
        let mut mail = self.mail.lock();
        if mail.inputs.is_empty() && Instant::now() < deadline {
            self.has_mail.wait_until(&mut mail, deadline);
        }
        std::mem::swap(&mut mail.inputs, empty);
        mail.requests = 0;
        let awaited_by = mail.awaited_by.take();
        drop(mail);
        self.has_room.notify_all();
        awaited_by.is_some_and(|time| time < Instant::now())
    }
}
