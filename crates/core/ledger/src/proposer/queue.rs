//! The writes that have passed screening and are not yet applied.
//!
//! Each is packed into its entry at once, while it is in the CPU's cache. Beside the entries, the queue keeps only who
//! waits for each write.

use std::collections::VecDeque;

use tollgate_coins::prefetch_at;
use tollgate_multiraft::Proposal;
use tollgate_payment::{Asset, Checksum, Input, PublicKey};
use tollgate_topology::{ClientId, IdRange, Now, Timestamp};

use super::turn::ScreeningProgress;
use super::{PendingWrite, ReplyTo};
use crate::bounds::Rise;
use crate::entry::EntryWriter;
use crate::step::{ClaimStep, CommitStep, Step};
use crate::{Waiting, Write, prefetch};

/// A new entry has room for this much more than the last one's bytes and a quarter.
const SPARE_BYTES: usize = 1024;
const USUAL_STEP_BYTES: usize = 192;
/// Senders have left the cache while their entry was replicated, and are fetched this far ahead.
const FETCH_AHEAD: usize = 6;

#[derive(Default)]
pub(super) struct Queue {
    /// The unapplied entries, in log order: those in the log, those that are full, and the one that still grows.
    proposed: VecDeque<(EntrySummary, Rise)>,
    full: VecDeque<Box<Draft>>,
    open: Option<Box<Draft>>,
    /// One for each step of those entries, but for Settles and Releases.
    senders: VecDeque<Sender>,
    bytes: usize,
    last_entry_bytes: usize,
}

struct Draft {
    summary: EntrySummary,
    writer: EntryWriter,
    /// The sum of the checksums that its payments came with.
    payments: Checksum,
}

#[derive(Clone, Copy)]
pub(super) struct EntrySummary {
    pub steps: usize,
    /// The writes' [sizes before packing](Write::size_bytes).
    pub bytes: usize,
    /// The shard's range when the first write was queued. A split may have narrowed it since.
    pub range: IdRange,
}

/// What an entry does not say of a [`PendingWrite`].
pub(super) struct Sender {
    pub caller: ReplyTo,
    pub client: ClientId,
    pub waiting: Waiting,
    pub is_offered: bool,
    pub arrived: Now,
    /// Of a Claim's coin.
    pub owner: PublicKey,
    pub asset: Asset,
}

impl Sender {
    #[inline]
    pub fn of(
        &PendingWrite { caller, client, waiting, is_offered, arrived, ref write, .. }: &PendingWrite,
    ) -> Self {
        let sender = Self::new(caller, client, waiting, is_offered, arrived);
        match write {
            Write::Claim { input, .. } => Self { owner: input.owner, asset: input.asset, ..sender },
            _ => sender,
        }
    }

    #[inline(always)]
    pub fn new(caller: ReplyTo, client: ClientId, waiting: Waiting, is_offered: bool, arrived: Now) -> Self {
        Self {
            caller,
            client,
            waiting,
            is_offered,
            arrived,
            owner: PublicKey([0; 32]),
            asset: Asset::FOUNDING,
        }
    }

    /// Puts a Claim or a Commit together again, to be screened once more.
    pub fn into_pending(self, step: Step) -> PendingWrite {
        let write = match step {
            Step::Claim(&ClaimStep { payment, ticket, coin, amount, .. }) => Write::Claim {
                payment,
                ticket,
                input: Input { coin, owner: self.owner, amount, asset: self.asset },
            },
            Step::Commit(commit) => commit.to_write(),
            _ => unreachable!("only a Claim or a Commit waits"),
        };
        let pending = PendingWrite::new(self.caller, self.client, self.waiting, self.arrived, write);
        PendingWrite { is_offered: self.is_offered, progress: ScreeningProgress::Waited, ..pending }
    }
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn has_unproposed(&self) -> bool {
        self.open.is_some() || !self.full.is_empty()
    }

    /// Starts to fetch into the cache what pushing so many writes will touch.
    pub fn prefetch(&self, writes: usize) {
        if let Some(draft) = self.open.as_ref().filter(|_| writes > 2) {
            draft.writer.prefetch(writes * USUAL_STEP_BYTES);
        }
        if let Some(last) = self.senders.back() {
            prefetch_at(std::ptr::from_ref(last).addr(), (writes + 1) * size_of::<Sender>());
        }
    }

    /// Appends a step that counts as so many `bytes`. Unless it is a Settle or a Release, [its sender](Self::push_sender) must follow.
    #[inline]
    pub fn push(&mut self, step: Step, bytes: usize, range: IdRange, max_entry_bytes: usize) {
        let room = self.last_entry_bytes + self.last_entry_bytes / 4 + SPARE_BYTES;
        let Draft { summary, writer, payments } =
            &mut **self.open.get_or_insert_with(|| Draft::new(range, room));
        if let Step::Commit(CommitStep { payment, .. }) = step {
            *payments += payment.checksum().unwrap_or_else(|| payment.compute_checksum());
        }
        writer.push(step);
        (summary.steps, summary.bytes, self.bytes) =
            (summary.steps + 1, summary.bytes + bytes, self.bytes + bytes);
        if summary.bytes >= max_entry_bytes {
            self.full.extend(self.open.take());
        }
    }

    #[inline]
    pub fn push_sender(&mut self, sender: Sender) {
        self.senders.push_back(sender);
    }

    /// The next entry, which may hold only the `time`, and how many steps it has.
    pub fn propose(&mut self, time: Timestamp) -> (Proposal, usize) {
        let draft =
            self.full.pop_front().or_else(|| self.open.take()).unwrap_or_else(|| Draft::new(IdRange::ALL, 0));
        let (summary, entry) = (draft.summary, Proposal::new(draft.writer.finish(time)));
        // An entry that cannot be read would be committed, and would then stop every replica at every start. Reading it
        // here stops only the leader, before the entry is in any log.
        let mut payments = Checksum::default();
        let rise = Rise::with_payments(&entry.data, |payment| payments += payment.compute_checksum());
        assert_eq!(payments, draft.payments, "a payment has changed in memory; test this machine's RAM");
        assert_eq!(rise.steps, summary.steps, "an entry holds the writes that it was made of");
        self.last_entry_bytes = entry.data.len();
        self.proposed.push_back((summary, rise));
        (entry, summary.steps)
    }

    /// The rises of this many of the entries in the log, from the oldest on.
    pub fn rises(&self, entries: usize) -> impl Iterator<Item = Rise> {
        self.proposed.range(..entries).map(|&(_, rise)| rise)
    }

    /// Takes out the oldest entry, which is about to be applied. The caller must [take its senders](Self::pop_sender) too.
    pub fn pop_entry(&mut self) -> EntrySummary {
        self.senders.iter().take(FETCH_AHEAD).for_each(prefetch);
        let (summary, _) = self.proposed.pop_front().expect("the entry is ours");
        self.bytes -= summary.bytes;
        summary
    }

    #[inline]
    pub fn pop_sender(&mut self) -> Sender {
        self.senders.get(FETCH_AHEAD).into_iter().for_each(prefetch);
        self.senders.pop_front().expect("the step has a sender")
    }

    pub fn callers(&self) -> impl Iterator<Item = ReplyTo> {
        self.senders.iter().map(|sender| sender.caller)
    }

    pub fn shrink(&mut self) {
        let room = 2 * self.senders.len() + 256;
        if self.senders.capacity() > 4 * room {
            self.senders.shrink_to(room);
        }
    }
}

impl Draft {
    #[inline(never)]
    fn new(range: IdRange, room: usize) -> Box<Self> {
        let summary = EntrySummary { steps: 0, bytes: 0, range };
        Box::new(Self { summary, writer: EntryWriter::with_capacity(room), payments: Checksum::default() })
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use tollgate_payment::{Amount, Output, Payment};

    use super::*;

    /// The stray byte stands for a fault in the encoder. It is read back as another step.
    #[test]
    #[should_panic(expected = "an entry holds a step of unknown kind 99")]
    fn a_leader_proposes_no_entry_that_its_followers_could_not_decode() {
        let output = Output::new(PublicKey([1; 32]), Amount::new(300).unwrap());
        let mint = tollgate_payment::Draft::mint(0, vec![output]).seal().unwrap();
        let payment = Payment::of_valid_bytes([mint.submission(), &[99][..]].concat().into());
        let write = Write::Commit {
            payment,
            ticket: Default::default(),
            claimed: Vec::new(),
            after: Timestamp::ZERO,
        };
        let mut queue = Queue::default();
        Step::with(&write, &[], |step| queue.push(step, 1, IdRange::ALL, 100));
        queue.propose(Timestamp::ZERO);
    }

    #[test]
    fn a_payment_that_changes_after_its_screening_is_not_proposed() {
        let output = Output::new(PublicKey([1; 32]), Amount::new(300).unwrap());
        let signed = tollgate_payment::Draft::mint(0, vec![output])
            .seal()
            .unwrap()
            .with_signatures(&[[7; 64]])
            .unwrap();
        for flip in [0, 1] {
            let mut bytes = signed.bytes().to_vec();
            *bytes.last_mut().unwrap() ^= flip;
            let payment =
                Payment::of_parts(signed.id(), bytes.into()).with_checksum(signed.payment().checksum());
            let write = Write::Commit {
                payment,
                ticket: Default::default(),
                claimed: Vec::new(),
                after: Timestamp::ZERO,
            };
            let mut queue = Queue::default();
            Step::with(&write, &[], |step| queue.push(step, 1, IdRange::ALL, 100));
            assert_eq!(catch_unwind(AssertUnwindSafe(|| queue.propose(Timestamp::ZERO))).is_err(), flip == 1);
        }
    }
}
