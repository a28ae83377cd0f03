//! The calls that await a reply.
//!
//! A call begins **in a batch**, where it has only its purpose and a spot. Nearly all end there. One that is parked, turned away or
//! slow is **singled out**: it gets its own copy of the request and its own timers, as if it had had them from the start. Only such a
//! call is ever sent again.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use hashbrown::HashMap;
use slab::Slab;
use tollgate_ledger::{Op, Read, ShardRequest, Waiting, Write, prefetch};
use tollgate_probe::{Bug, planted};
use tollgate_topology::timeouts::{QUIET_FOR, RESEND_AFTER, SUSPECT_AFTER};
use tollgate_topology::{GroupId, Now, Timestamp};

use super::batches::{Batches, Destination, Spot};
use super::shrink_after_burst;

/// The high bits of a call's number are a counter, and the low bits a hash of the whole request, the clock and the kernel's
/// randomness. A machine that is reverted or cloned with its memory repeats its counter, and would otherwise take the replies to
/// requests that it has forgotten for those to its new ones.
const HASH_BITS: u32 = 44;
/// The counter tells so many calls apart.
const MOST_BATCHED: usize = 1 << (u64::BITS - HASH_BITS);

pub(super) struct Calls<T> {
    /// The latest calls in the order of their counts, so that a number says where its call is. Those that have left are `None`.
    batched: VecDeque<Option<BatchedCall<T>>>,
    pub singles: Slab<SingleCall<T>>,
    /// Each single call's index in that slab, by its number.
    places: HashMap<u64, usize, FixedState>,
    issued: u64,
    pub entropy: u64,
}

#[derive(Clone, Copy)]
pub(super) struct BatchedCall<T> {
    pub number: u64,
    pub purpose: T,
    pub request: Spot,
    pub prefix: u32,
    pub to: Destination,
    pub kind: RequestKind,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum RequestKind {
    /// A read or a dry run, which does not go through the log.
    Unlogged,
    Write,
    /// A Claim whose grant its leader keeps to itself for [a while](QUIET_FOR).
    QuietClaim,
    /// An offered Commit. It is owed no reply until its claims are granted, so a slow input does not make the home look slow.
    Offer,
    /// They are granted, and its `CommitOffer` lies here.
    GrantedOffer(Spot),
}

/// Each tick looks at all of them, and an overloaded validator has tens of thousands. So the request lies apart.
pub(super) struct SingleCall<T> {
    pub purpose: T,
    pub request: Box<ShardRequest>,
    /// The request's own two.
    pub number: u64,
    pub prefix: u32,
    /// `None` if it has to be sent again.
    pub sent_to: Option<Destination>,
    pub began: Now,
    pub resend_at: Now,
    /// When to ask the members too. That is never, unless this is a status query.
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

    /// About how long the shard took, if the call took this long. A quiet Claim's time includes its payment's Commit, or a wait for that.
    #[inline]
    pub fn write_time(self, call: Duration) -> Duration {
        if self == Self::QuietClaim { call / 2 } else { call }
    }
}

impl<T> BatchedCall<T> {
    #[inline]
    pub fn owed_since(&self, batches: &Batches) -> Option<Now> {
        match self.kind {
            RequestKind::Offer => None,
            RequestKind::GrantedOffer(completion) => Some(batches.sent(completion)),
            RequestKind::Unlogged | RequestKind::Write | RequestKind::QuietClaim => {
                Some(batches.sent(self.request))
            }
        }
    }
}

impl<T> SingleCall<T> {
    pub fn new(sent: Now, sent_to: Option<Destination>, purpose: T, mut request: ShardRequest) -> Self {
        // A copy is sent only after a fault.
        request.waiting.is_quiet = false;
        Self {
            purpose,
            sent_to,
            began: sent,
            resend_at: sent + RESEND_AFTER,
            recall_at: if matches!(request.op, Op::Read(Read::Status(_))) {
                sent + SUSPECT_AFTER
            } else {
                Now::MAX
            },
            denied_by: 0,
            sent,
            owed_since: (RequestKind::of(&request.op) != RequestKind::Offer).then_some(sent),
            copied: false,
            losses: 0,
            is_scout: false,
            parked: false,
            number: request.call,
            prefix: request.op.prefix(),
            request: Box::new(request),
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
        let (batched, singles, places) = Default::default();
        Self { batched, singles, places, issued: 0, entropy: 0 }
    }

    /// The number that the next call must have.
    #[inline]
    pub fn next_number(&self, now: Now, op: &Op) -> u64 {
        let hash = FixedState::default().hash_one((self.entropy, now, op));
        let hash = if planted(Bug::CountCalls) { 0 } else { hash % (1 << HASH_BITS) };
        // A single call may stay open while the counter goes round.
        let mut numbers = (hash..).map(|hash| ((self.issued + 1) << HASH_BITS) | (hash % (1 << HASH_BITS)));
        numbers.find(|number| !self.places.contains_key(number)).expect("few open calls share a count")
    }

    /// Singles out the call whose count is about to be used again, if there is one. Call it before [`Self::next_number`].
    #[inline]
    pub fn make_room(&mut self, batches: &Batches) {
        if self.batched.len() == MOST_BATCHED {
            self.batched.pop_front().flatten().into_iter().for_each(|it| _ = self.make_single(it, batches));
        }
    }

    #[inline]
    pub fn add_batched(&mut self, call: BatchedCall<T>) {
        self.issued += 1;
        self.batched.push_back(Some(call));
    }

    pub fn add_single(&mut self, call: SingleCall<T>) {
        self.issued += 1;
        self.batched.push_back(None);
        self.places.insert(call.number, self.singles.insert(call));
    }

    /// Where the call would be in the ring. That is out of bounds if it is older than them all.
    #[inline]
    fn slot(&self, number: u64) -> usize {
        let later_calls = self.issued.wrapping_sub(number >> HASH_BITS) as usize % MOST_BATCHED;
        self.batched.len().wrapping_sub(later_calls + 1)
    }

    /// The call, if it is still in its batch.
    #[inline]
    pub fn batched(&mut self, number: u64) -> Option<&mut BatchedCall<T>> {
        self.batched.get_mut(self.slot(number))?.as_mut().filter(|it| it.number == number)
    }

    #[inline]
    pub fn take_batched(&mut self, number: u64) -> Option<BatchedCall<T>> {
        self.batched.get_mut(self.slot(number))?.take_if(|it| it.number == number)
    }

    pub fn remove_single(&mut self, number: u64) -> T {
        self.singles.remove(self.places.remove(&number).expect("the call is single")).purpose
    }

    #[inline]
    pub fn prefetch(&self, number: u64) {
        self.batched.get(self.slot(number)).into_iter().for_each(prefetch);
    }

    #[inline]
    pub fn purpose(&self, number: u64) -> Option<&T> {
        match self.batched.get(self.slot(number)) {
            Some(Some(call)) if call.number == number => Some(&call.purpose),
            _ => Some(&self.singles[*self.places.get(&number)?].purpose),
        }
    }

    /// Each call's purpose, with a prefix of the shard that it is for.
    pub fn prefixes(&self) -> impl Iterator<Item = (&T, u32)> {
        let batched = self.batched.iter().flatten().map(|call| (&call.purpose, call.to.1.first()));
        batched.chain(self.singles.iter().map(|(_, call)| (&call.purpose, call.prefix)))
    }

    /// The shard of each call in a batch that is owed a reply.
    pub fn owed_in_batches(&self, now: Now, batches: &Batches) -> impl Iterator<Item = GroupId> {
        let is_owed = move |call: &&BatchedCall<T>| match call.kind {
            RequestKind::QuietClaim => now >= batches.sent(call.request) + QUIET_FOR,
            kind => kind != RequestKind::Offer,
        };
        self.batched.iter().flatten().filter(is_owed).map(|call| call.to.1)
    }

    /// The request of the oldest call that is still in its batch.
    pub fn oldest_in_batch(&mut self) -> Option<Spot> {
        while self.batched.pop_front_if(|call| call.is_none()).is_some() {}
        Some(self.batched.front()?.as_ref()?.request)
    }

    /// The call's index among the singles, if it is open.
    pub fn single_out(&mut self, number: u64, batches: &Batches) -> Option<usize> {
        match self.take_batched(number) {
            Some(call) => Some(self.make_single(call, batches)),
            None => self.places.get(&number).copied(),
        }
    }

    pub fn single_out_sent_by(&mut self, time: Now, batches: &Batches) {
        let is_due =
            |call: &mut Option<BatchedCall<T>>| call.is_none_or(|it| batches.sent(it.request) <= time);
        while let Some(call) = self.batched.pop_front_if(is_due) {
            call.into_iter().for_each(|it| _ = self.make_single(it, batches));
        }
    }

    pub fn single_out_if(&mut self, is_meant: impl Fn(&BatchedCall<T>) -> bool, batches: &Batches) {
        for slot in 0..self.batched.len() {
            if let Some(call) = self.batched[slot].take_if(|it| is_meant(it)) {
                self.make_single(call, batches);
            }
        }
    }

    #[cold]
    fn make_single(&mut self, call: BatchedCall<T>, batches: &Batches) -> usize {
        let BatchedCall { number, purpose, request, to, kind, .. } = call;
        let decode = |spot| batches.request(spot).decode().expect("it was written here");
        let mut single = SingleCall::new(batches.sent(request), Some(to), purpose, decode(request));
        if let RequestKind::GrantedOffer(completion) = kind {
            let ShardRequest { op: Op::CommitOffer { after, .. }, waiting, .. } = decode(completion) else {
                unreachable!("only that completes an Offer")
            };
            single.note_granted(batches.sent(completion), after, waiting);
        }
        let index = self.singles.insert(single);
        self.places.insert(number, index);
        index
    }

    pub fn shrink(&mut self) {
        if self.batched.capacity() > 8 * self.batched.len() + 4096 {
            self.batched.shrink_to(2 * self.batched.len());
        }
        shrink_after_burst(&mut self.singles);
        self.places.shrink_to(2 * self.singles.capacity());
    }
}
