//! The calls that await a reply.
//!
//! A call begins **in a batch**, where it has only its purpose and a spot. Nearly all end there. One that is parked, turned away or
//! slow is **singled out**: it gets its own copy of the request and its own timers, as if it had had them from the start. Only such a
//! call is ever sent again.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use hashbrown::HashMap;
use slab::Slab;
use tollgate_ledger::{Op, ShardRequest, Waiting, Write, prefetch};
use tollgate_probe::{Bug, planted};
use tollgate_topology::timeouts::{RESEND_AFTER, SUSPECT_AFTER};
use tollgate_topology::{Now, Timestamp};

use super::batches::{Batches, Destination, Spot};
use super::shrink_after_burst;

/// The high bits of a call's number are a counter, and the low bits a hash of the whole request, the clock and the kernel's
/// randomness. A machine that is reverted or cloned with its memory repeats its counter, and would otherwise take the replies to
/// requests that it has forgotten for those to its new ones.
const HASH_BITS: u32 = 44;

pub(super) struct Calls<T> {
    open: Slab<OpenCall<T>>,
    /// Each open call's index in that slab, by its number.
    places: HashMap<u64, usize, FixedState>,
    pub singles: Slab<SingleCall<T>>,
    issued: u64,
    pub entropy: u64,
}

struct OpenCall<T> {
    purpose: T,
    standing: Standing,
}

#[derive(Clone, Copy)]
pub(super) enum Standing {
    InBatch(BatchedCall),
    /// Its index among the singles.
    Single(usize),
}

#[derive(Clone, Copy)]
pub(super) struct BatchedCall {
    pub request: Spot,
    pub kind: RequestKind,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum RequestKind {
    /// A read or a dry run, which does not go through the log.
    Unlogged,
    Write,
    /// An offered Commit. It is owed no reply until its claims are granted, so a slow input does not make the home look slow.
    Offer,
    /// They are granted, and its `CommitOffer` lies here.
    GrantedOffer(Spot),
}

pub(super) struct SingleCall<T> {
    pub purpose: T,
    pub request: ShardRequest,
    /// `None` if it has to be sent again.
    pub sent_to: Option<Destination>,
    pub began: Now,
    pub resend_at: Now,
    /// When to ask the members too, if this is a status query.
    pub recall_at: Now,
    /// The members that cannot tell that status, as a bit for each place in the membership.
    pub denied_by: u16,
    pub sent: Now,
    /// Since when the shard has owed a reply. It owes none to an [Offer](RequestKind::Offer) or to an abandoned Claim.
    pub owed_since: Option<Now>,
    /// True if the call was sent more than once, so that a reply may be to an earlier copy.
    pub copied: bool,
    /// How many copies in a row have seemed lost. One that is sent for another reason, such as a new leader, begins the count again.
    pub losses: u32,
    /// True if its last copy was a [scout](super::tail), so that a reply counts as one to that copy.
    pub is_scout: bool,
    /// True if the leader has parked the call, so that its delay says nothing about the shard's health.
    pub parked: bool,
}

impl RequestKind {
    #[inline]
    pub fn of(op: &Op) -> Self {
        match op {
            Op::Offer(Write::Commit { .. }) => Self::Offer,
            Op::Write(_) | Op::Offer(_) => Self::Write,
            _ => Self::Unlogged,
        }
    }
}

impl BatchedCall {
    /// Returns when it was sent, and since when it has been owed a reply.
    #[inline]
    pub fn leave(self, batches: &mut Batches) -> (Now, Option<Now>) {
        let is_owed_itself = matches!(self.kind, RequestKind::Unlogged | RequestKind::Write);
        let sent = batches.let_go(self.request, is_owed_itself);
        match self.kind {
            RequestKind::GrantedOffer(completion) => (sent, Some(batches.let_go(completion, true))),
            _ => (sent, is_owed_itself.then_some(sent)),
        }
    }
}

impl<T> SingleCall<T> {
    pub fn new(sent: Now, sent_to: Option<Destination>, purpose: T, request: ShardRequest) -> Self {
        Self {
            purpose,
            sent_to,
            began: sent,
            resend_at: sent + RESEND_AFTER,
            recall_at: sent + SUSPECT_AFTER,
            denied_by: 0,
            sent,
            owed_since: (RequestKind::of(&request.op) != RequestKind::Offer).then_some(sent),
            copied: false,
            losses: 0,
            is_scout: false,
            parked: false,
            request,
        }
    }

    pub fn is_claim(&self) -> bool {
        matches!(self.request.op, Op::Write(Write::Claim { .. }) | Op::Offer(Write::Claim { .. }))
    }

    /// Makes any later copy of this Offer an ordinary Commit.
    pub fn note_granted(&mut self, now: Now, after: Timestamp, waiting: Waiting) {
        let Op::Offer(Write::Commit { payment, ticket, claimed, .. }) = self.request.op.clone() else {
            panic!("only an Offer can be committed, and only once")
        };
        (self.request.op, self.request.waiting) =
            (Op::Write(Write::Commit { payment, ticket, claimed, after }), waiting);
        (self.owed_since, self.resend_at) = (Some(now), self.resend_at.max(now + RESEND_AFTER));
    }
}

impl<T: Copy> Calls<T> {
    pub fn new() -> Self {
        Self { open: Slab::new(), places: HashMap::default(), singles: Slab::new(), issued: 0, entropy: 0 }
    }

    /// The number that the next call must have.
    #[inline]
    pub fn next_number(&self, now: Now, op: &Op) -> u64 {
        let hash = FixedState::default().hash_one((self.entropy, now, op));
        let hash = if planted(Bug::CountCalls) { 0 } else { hash % (1 << HASH_BITS) };
        // A call may stay open while the counter goes round.
        let mut numbers = (self.issued + 1..).map(|count| count << HASH_BITS | hash);
        numbers.find(|number| !self.places.contains_key(number)).expect("few open calls share a hash")
    }

    #[inline]
    pub fn add(&mut self, number: u64, purpose: T, standing: Standing) {
        self.issued += 1;
        self.places.insert(number, self.open.insert(OpenCall { purpose, standing }));
    }

    /// The call must be open. A call in a batch must also [leave](BatchedCall::leave) it.
    #[inline]
    pub fn remove(&mut self, number: u64) -> T {
        let place = self.places.remove(&number).expect("the call is open");
        let OpenCall { purpose, standing } = self.open.remove(place);
        if let Standing::Single(index) = standing {
            self.singles.remove(index);
        }
        purpose
    }

    #[inline]
    pub fn prefetch(&self, number: u64) {
        self.places.get(&number).into_iter().for_each(|&place| prefetch(&self.open[place]));
    }

    #[inline]
    pub fn purpose(&self, number: u64) -> Option<&T> {
        Some(&self.open[*self.places.get(&number)?].purpose)
    }

    #[inline]
    pub fn standing(&mut self, number: u64) -> Option<&mut Standing> {
        Some(&mut self.open[*self.places.get(&number)?].standing)
    }

    /// Each call's purpose, with a prefix of the shard that it is for.
    pub fn prefixes(&self, batches: &Batches) -> impl Iterator<Item = (&T, u32)> {
        self.open.iter().map(|(_, call)| match call.standing {
            Standing::InBatch(batched) => (&call.purpose, batches.sent(batched.request).1.1.first()),
            Standing::Single(index) => (&call.purpose, self.singles[index].request.op.prefix()),
        })
    }

    /// The call's index among the singles, if it is open.
    pub fn single_out(&mut self, number: u64, batches: &mut Batches) -> Option<usize> {
        let call = &mut self.open[*self.places.get(&number)?];
        let batched = match call.standing {
            Standing::InBatch(batched) => batched,
            Standing::Single(index) => return Some(index),
        };
        let decode = |spot| batches.request(spot).decode().expect("it was written here");
        let (sent, sent_to) = batches.sent(batched.request);
        let mut single = SingleCall::new(sent, Some(sent_to), call.purpose, decode(batched.request));
        if let RequestKind::GrantedOffer(completion) = batched.kind {
            let ShardRequest { op: Op::CommitOffer { after, .. }, waiting, .. } = decode(completion) else {
                unreachable!("only that completes an Offer")
            };
            single.note_granted(batches.sent(completion).0, after, waiting);
        }
        batched.leave(batches);
        let index = self.singles.insert(single);
        call.standing = Standing::Single(index);
        Some(index)
    }

    pub fn single_out_sent_by(&mut self, time: Now, batches: &mut Batches) {
        batches.calls_sent_by(time).into_iter().for_each(|number| _ = self.single_out(number, batches));
    }

    pub fn shrink(&mut self) {
        shrink_after_burst(&mut self.open);
        self.places.shrink_to(2 * self.open.capacity());
        shrink_after_burst(&mut self.singles);
    }
}
