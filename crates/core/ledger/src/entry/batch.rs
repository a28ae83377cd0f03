//! Some steps of an entry, unpacked into a few flat lists.
//!
//! A thread uses one batch for all its shards' entries. So it stays in the CPU's cache, and applying allocates nothing.

use std::cell::Cell;
use std::ops::Range;

use tollgate_coins::{CoinTag, TagKey, Tagger};
use tollgate_payment::{Payment, PaymentId};
use tollgate_topology::{IdRange, Timestamp};

use crate::step::{ClaimStep, CommitStep, Step, inputs_in};
use crate::{Ticket, Write};

/// A batch ends at either limit, so that its coins stay in the cache from when they are fetched until they are used.
const MAX_STEPS: usize = 64;
const MAX_SUBMISSION_BYTES: usize = 16 << 10;

thread_local! {
    static SPARE: Cell<Option<Box<Batch>>> = const { Cell::new(None) };
}

#[derive(Default)]
pub(crate) struct Batch {
    rows: Vec<Row>,
    submissions: Vec<u8>,
    claimed: Vec<u16>,
    plain: Vec<Write>,
    sought: Vec<CoinTag>,
    created: Vec<CoinTag>,
    settled: Vec<CoinTag>,
    inputs: Tagger,
    outputs: Tagger,
}

/// The numbers are places in the batch's lists.
enum Row {
    Claim(ClaimStep),
    Commit(CommitRow),
    Settle(CoinTag),
    Release(CoinTag, Ticket),
    Plain(usize),
}

struct CommitRow {
    id: PaymentId,
    ticket: Ticket,
    after: Timestamp,
    submission: Range<usize>,
    claimed: Range<usize>,
    inputs: Range<usize>,
    outputs: Range<usize>,
}

impl Batch {
    /// Lends this thread's batch.
    #[inline]
    pub fn lend<T>(work: impl FnOnce(&mut Self) -> T) -> T {
        let mut batch = SPARE.take().unwrap_or_default();
        let result = work(&mut batch);
        SPARE.set(Some(batch));
        result
    }

    /// Gives each Commit its tags, for a shard with this range.
    pub fn make_tags(&mut self, key: &TagKey, range: IdRange) {
        let Self { rows, submissions, sought, created, inputs, outputs, .. } = self;
        for row in rows {
            let Row::Commit(commit) = row else { continue };
            let payment = Payment::of_parts(commit.id, &submissions[commit.submission.clone()]);
            let (first_input, first_output) = (inputs.count(), outputs.count());
            for input in inputs_in(&payment, range) {
                inputs.push(input.parent(), input.index(), input.spent().owner(), input.spent().asset());
            }
            for (index, output) in payment.outputs_in_place().enumerate() {
                outputs.push(&commit.id.0, index as u16, output.owner(), output.asset());
            }
            commit.inputs = sought.len() + first_input..sought.len() + inputs.count();
            commit.outputs = first_output..outputs.count();
        }
        inputs.finish(key, sought);
        outputs.finish(key, created);
    }

    /// The tags of the Claims, and then those of the Commits' inputs once they are made.
    pub fn sought(&self) -> &[CoinTag] {
        &self.sought
    }

    pub fn settled(&self) -> &[CoinTag] {
        &self.settled
    }

    pub fn created(&self) -> &[CoinTag] {
        &self.created
    }

    /// A Commit has no tags unless they [have been made](Self::make_tags).
    #[inline(always)]
    pub fn for_each(&self, mut visit: impl FnMut(Step)) {
        for row in &self.rows {
            let commit;
            visit(match row {
                Row::Claim(claim) => Step::Claim(claim),
                Row::Commit(row) => {
                    commit = CommitStep {
                        payment: Payment::of_parts(row.id, &self.submissions[row.submission.clone()]),
                        ticket: row.ticket,
                        claimed: &self.claimed[row.claimed.clone()],
                        after: row.after,
                        inputs: &self.sought[row.inputs.clone()],
                        outputs: &self.created[row.outputs.clone()],
                    };
                    Step::Commit(&commit)
                }
                &Row::Settle(tag) => Step::Settle(tag),
                &Row::Release(tag, ticket) => Step::Release(tag, ticket),
                &Row::Plain(at) => Step::Plain(&self.plain[at]),
            });
        }
    }

    pub(super) fn clear(&mut self) {
        self.rows.clear();
        self.submissions.clear();
        self.claimed.clear();
        self.plain.clear();
        self.sought.clear();
        self.created.clear();
        self.settled.clear();
    }

    pub(super) fn is_full(&self) -> bool {
        self.rows.len() >= MAX_STEPS || self.submissions.len() >= MAX_SUBMISSION_BYTES
    }

    #[inline]
    pub(super) fn push_claim(&mut self, claim: ClaimStep) {
        self.sought.push(claim.tag);
        self.rows.push(Row::Claim(claim));
    }

    /// `unpack` appends the claimed positions and the submission, and returns the ID.
    #[inline]
    pub(super) fn push_commit(
        &mut self,
        ticket: Ticket,
        after: Timestamp,
        unpack: impl FnOnce(&mut Vec<u16>, &mut Vec<u8>) -> PaymentId,
    ) {
        let (claimed, submission) = (self.claimed.len(), self.submissions.len());
        let id = unpack(&mut self.claimed, &mut self.submissions);
        let (claimed, submission) = (claimed..self.claimed.len(), submission..self.submissions.len());
        self.rows.push(Row::Commit(CommitRow {
            id,
            ticket,
            after,
            submission,
            claimed,
            inputs: 0..0,
            outputs: 0..0,
        }));
    }

    #[inline]
    pub(super) fn push_settle(&mut self, tag: CoinTag) {
        self.settled.push(tag);
        self.rows.push(Row::Settle(tag));
    }

    pub(super) fn push_release(&mut self, tag: CoinTag, ticket: Ticket) {
        self.rows.push(Row::Release(tag, ticket));
    }

    pub(super) fn push_plain(&mut self, write: Write) {
        self.rows.push(Row::Plain(self.plain.len()));
        self.plain.push(write);
    }
}
