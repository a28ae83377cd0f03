//! A lane's input queue.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tollgate_admission::CheckedBatch;
use tollgate_lane::LaneEvent;
use tollgate_witness_rules::{MarkReply, MarkRequest, WitnessId};

use super::mark_replies::AwaitedReplies;
use super::{bell::Bell, input::LaneInput};

/// The signature threads block while this many client requests are waiting for the lane. A lane that is busy
/// finishing payments empties its mailbox less often, and so starts fewer. This is what paces an overloaded
/// node. It must exceed what a busy lane starts in one round, or the signature threads sit idle.
const MAX_WAITING_REQUESTS: usize = 512;
/// Replication gets no turn of its own if the round is due within this time, unless the node keeps to a timetable or is in haste.
const ROUND_IS_NEAR: Duration = Duration::from_millis(1);
/// A round waits for at most this long for the batch that is [read for it](super::reading). The leader's own stop is later still.
const BATCH_GRACE: Duration = Duration::from_micros(1_500);
/// Two readings of the time of one stop differ by less than this.
const SAME_STOP: Duration = Duration::from_millis(1);

/// Only client requests need a bound here. The mesh bounds its messages, and replicas bound their disk jobs.
#[derive(Default)]
pub struct Mailbox {
    mail: Mutex<Mail>,
    has_room: Condvar,
    awaited: Mutex<AwaitedReplies>,
}

#[derive(Default)]
struct Mail {
    is_open: bool,
    /// For how long the input has been [seen waiting](Mailbox::age).
    waited: Duration,
    inputs: Vec<LaneInput>,
    /// Input that causes no turn, and goes with the next one.
    unhurried: Vec<LaneInput>,
    has_replication: bool,
    has_remainder: bool,
    hurries_replication: bool,
    requests: usize,
    is_blocking_signatures: bool,
    /// The thread that waits for this lane to need a turn, and when the round is due if the lane has joined one.
    waiter: Option<(&'static Bell, Option<Instant>)>,
    /// While clients are read for each round.
    batches: Option<Batches>,
}

struct Batches {
    /// The last stop whose batch has come, and how long that took.
    served: (Instant, Duration),
    /// The stop whose batch is under way, and since when.
    awaited: Option<(Instant, Instant)>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Turn {
    Round,
    /// One before the round, which takes only the input of replication, so that nothing delays its next step.
    Replication,
    /// It follows one for replication and takes the other input, so that the round's turn is short.
    Remainder,
    /// One at the timetable's stop for entries. It takes all input.
    Entries,
}

impl Mail {
    /// A lane that blocks a signature thread has no time to spare, so it does not wait for the round.
    fn turn_wanted(&self, round: Instant) -> Option<Turn> {
        let (now, round) = (Instant::now(), self.latest_start(round));
        let near = if self.hurries_replication { Duration::ZERO } else { ROUND_IS_NEAR };
        if (self.has_replication || self.has_remainder) && now + near < round {
            return Some(if self.has_remainder { Turn::Remainder } else { Turn::Replication });
        }
        (round <= now || self.is_blocking_signatures).then_some(Turn::Round)
    }

    fn latest_start(&self, round: Instant) -> Instant {
        let lacks_batch = self.batches.as_ref().is_some_and(|it| it.served.0 + SAME_STOP < round);
        if lacks_batch { round + BATCH_GRACE } else { round }
    }

    /// The bell to ring, if the waiter's wait is over.
    fn take_bell(&mut self) -> Option<&'static Bell> {
        let (_, round) = self.waiter?;
        let is_over = round.is_none_or(|round| self.turn_wanted(round).is_some());
        self.waiter.take_if(|_| is_over).map(|(bell, _)| bell)
    }
}

impl Mailbox {
    /// The lane has loaded its replicas, and takes its input from now on.
    pub fn open(&self) {
        self.mail.lock().is_open = true;
    }

    pub fn is_open(&self) -> bool {
        self.mail.lock().is_open
    }

    pub fn hurry_replication(&self, hurries_replication: bool) {
        self.mail.lock().hurries_replication = hurries_replication;
    }

    /// Notes that the process has run for `time`. A clock would also count a pause of the whole process.
    pub fn age(&self, time: Duration) {
        let mut mail = self.mail.lock();
        if mail.is_open && !mail.inputs.is_empty() {
            mail.waited += time;
        }
    }

    pub fn waited(&self) -> Duration {
        self.mail.lock().waited
    }

    pub fn post(&self, inputs: impl IntoIterator<Item = LaneInput>) {
        let (mut mail, mut has_replication) = (self.mail.lock(), false);
        mail.inputs.extend(inputs.into_iter().inspect(|input| has_replication |= input.is_replication()));
        mail.has_replication |= has_replication;
        unlock_and_ring(mail);
    }

    pub fn tell(&self, event: LaneEvent) {
        self.post([LaneInput::Event(event)]);
    }

    pub fn expect_mark_replies(&self, requests: &[(WitnessId, MarkRequest)]) {
        self.awaited.lock().expect(requests);
    }

    pub fn post_mark_reply(&self, reply: MarkReply) {
        if self.awaited.lock().count(&reply) {
            self.tell(LaneEvent::MarkReply(reply));
        } else {
            self.mail.lock().unhurried.push(LaneInput::Event(LaneEvent::MarkReply(reply)));
        }
    }

    /// Blocks while the lane is behind.
    pub fn post_requests(&self, batch: CheckedBatch) {
        let mut mail = self.mail.lock();
        while mail.requests >= MAX_WAITING_REQUESTS {
            mail.is_blocking_signatures = true;
            mail.take_bell().into_iter().for_each(Bell::ring);
            self.has_room.wait(&mut mail);
        }
        mail.requests += batch.requests.len();
        mail.inputs.push(LaneInput::Requests(batch));
        unlock_and_ring(mail);
    }

    /// Says that clients are being read for the round at `stop`. Returns how long the last such batch took.
    pub fn expect_batch(&self, stop: Instant) -> Duration {
        let (now, mut mail) = (Instant::now(), self.mail.lock());
        let batches = mail.batches.get_or_insert(Batches { served: (now, Duration::ZERO), awaited: None });
        batches.awaited.replace((stop, now)).map_or(batches.served.1, |(_, began)| now - began)
    }

    /// Says that the expected batch has been posted, if it had any requests.
    pub fn note_batch(&self) {
        let mut mail = self.mail.lock();
        if let Some(batches) = &mut mail.batches
            && let Some((stop, began)) = batches.awaited.take()
        {
            batches.served = (stop, began.elapsed());
        }
        unlock_and_ring(mail);
    }

    pub fn expect_no_batches(&self) {
        self.mail.lock().batches = None;
    }

    /// If there is none, the first rings `bell`.
    pub fn has_input(&self, bell: &'static Bell) -> bool {
        let mut mail = self.mail.lock();
        mail.waiter = mail.inputs.is_empty().then_some((bell, None));
        mail.waiter.is_none()
    }

    /// The turn that a lane needs now, whose next is due at `round`. Otherwise it says when to ask again, and input that calls for a turn rings `bell`.
    pub fn turn_wanted(&self, round: Instant, bell: &'static Bell) -> Result<Turn, Instant> {
        let (mut mail, now) = (self.mail.lock(), Instant::now());
        let turn = mail.turn_wanted(round);
        mail.waiter = turn.is_none().then_some((bell, Some(round)));
        turn.ok_or_else(|| if now < round { round } else { mail.latest_start(round) })
    }

    /// Moves the input of replication to `inputs`.
    pub fn take_replication(&self, inputs: &mut Vec<LaneInput>) {
        let mail = &mut *self.mail.lock();
        inputs.extend(
            mail.inputs.extract_if(.., |input| input.is_replication()).chain(mail.unhurried.drain(..)),
        );
        (mail.has_replication, mail.has_remainder) = (false, !mail.inputs.is_empty());
    }

    /// Has a [`Turn::Remainder`] follow, though there may be no input for it.
    pub fn want_remainder(&self) {
        self.mail.lock().has_remainder = true;
    }

    /// Swaps all input into the `empty` vector.
    pub fn take(&self, empty: &mut Vec<LaneInput>) {
        let mut mail = self.mail.lock();
        std::mem::swap(&mut mail.inputs, empty);
        empty.append(&mut mail.unhurried);
        mail.requests = 0;
        mail.waited = Duration::ZERO;
        (mail.has_replication, mail.has_remainder) = (false, false);
        mail.is_blocking_signatures = false;
        drop(mail);
        self.has_room.notify_all();
    }
}

fn unlock_and_ring(mut mail: MutexGuard<Mail>) {
    let bell = mail.take_bell();
    drop(mail);
    bell.into_iter().for_each(Bell::ring);
}

#[cfg(test)]
mod tests {
    use tollgate_multiraft::disk::DiskDone;

    use super::*;

    #[test]
    fn replication_goes_first_but_cannot_keep_the_other_input_waiting() {
        let (mailbox, bell) = (Mailbox::default(), &*Box::leak(Box::default()));
        let (round, mut inputs) = (Instant::now() + Duration::from_secs(3_600), Vec::new());
        let synced = || mailbox.tell(LaneEvent::Disk(DiskDone::Logged { sequence: 1 }));
        mailbox.tell(LaneEvent::HandOver);
        assert_eq!(mailbox.turn_wanted(round, bell), Err(round));
        synced();
        assert_eq!(mailbox.turn_wanted(round, bell), Ok(Turn::Replication));
        mailbox.take_replication(&mut inputs);
        assert!(matches!(inputs[..], [LaneInput::Event(LaneEvent::Disk(_))]));
        synced();
        assert_eq!(mailbox.turn_wanted(round, bell), Ok(Turn::Remainder));
        assert_eq!(mailbox.turn_wanted(Instant::now(), bell), Ok(Turn::Round));
    }

    #[test]
    fn a_round_waits_for_its_own_batch_but_only_briefly() {
        let (mailbox, stop) = (Mailbox::default(), Instant::now() + Duration::from_secs(3_600));
        let starts = || [stop, stop + 7 * SAME_STOP].map(|it| mailbox.mail.lock().latest_start(it) - it);
        mailbox.expect_batch(stop);
        assert_eq!(starts(), [BATCH_GRACE; 2]);
        mailbox.note_batch();
        assert_eq!(starts(), [Duration::ZERO, BATCH_GRACE]);
        mailbox.expect_no_batches();
        assert_eq!(starts(), [Duration::ZERO; 2]);
    }
}
