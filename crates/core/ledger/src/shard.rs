//! A shard as its Raft group sees it, and the chores that it does by the clock.

use std::{collections::BTreeMap, time::Duration};

use tollgate_multiraft::{Machine, disk::History};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{IdRange, Now};

use crate::desk::{Desk, Replies};
use crate::{Book, Op, Reply, Request, Requester, Stale, Stats, Ticket, Tuning, Write, entry};

const LOOK_AT_CLAIMS_EVERY: Duration = Duration::from_millis(100);
/// One request in this many is sampled, to find where the load lies.
const SAMPLE_EVERY: u64 = 8;
const SAMPLES: usize = 256;
/// As many as leave their coins in the nearest caches until they are applied.
const WARM_WRITES: usize = 128;

/// A claim that is being resolved, with a prefix in each of the two shards that it needs.
#[derive(Debug, Clone, Copy)]
pub struct OldClaim {
    pub coin: u32,
    pub home: u32,
    pub age: Duration,
}

pub struct Shard<H> {
    book: Book<H>,
    tuning: Tuning,
    /// Only while this replica leads.
    desk: Option<Desk>,
    /// Replies that did not come from the present desk.
    redirects: Replies,
    stats: Stats,
    /// The oldest for each first byte of a home, so that those whose home is down do not hide the rest.
    old_claims: BTreeMap<u8, OldClaim>,
    sampled_prefixes: Vec<u32>,
    next_look_at_claims: Now,
    /// Whether the book has come from a checkpoint since the last look.
    restored: bool,
    /// When to raise the floor, and to where.
    next_floor: (Now, Option<Ticket>),
}

impl<H: History> Shard<H> {
    pub fn new(range: IdRange, history: H, tuning: Tuning) -> Self {
        Self::of(Book::new(range, history), tuning)
    }

    fn of(book: Book<H>, tuning: Tuning) -> Self {
        Self {
            book,
            tuning,
            desk: None,
            redirects: Replies::new(),
            stats: Stats::default(),
            old_claims: BTreeMap::new(),
            sampled_prefixes: Vec::new(),
            next_look_at_claims: Now::ZERO,
            restored: false,
            next_floor: (Now::ZERO, None),
        }
    }

    pub fn book(&self) -> &Book<H> {
        &self.book
    }

    /// Gives the requests back if this replica does not lead.
    pub fn take(&mut self, now: Now, from: Requester, requests: Vec<Request>) -> Result<(), Vec<Request>> {
        let Some(desk) = &mut self.desk else { return Err(requests) };
        self.book.warm_inputs(requests.iter().filter_map(|request| match &request.op {
            Op::Write(write) | Op::DryRun(write) => Some(write),
            Op::Read(_) => None,
        }));
        for request in requests {
            self.stats.requests += 1;
            if self.stats.requests.is_multiple_of(SAMPLE_EVERY) {
                let place = (self.stats.requests / SAMPLE_EVERY) as usize % SAMPLES;
                match self.sampled_prefixes.get_mut(place) {
                    Some(sample) => *sample = request.op.prefix(),
                    None => self.sampled_prefixes.push(request.op.prefix()),
                }
            }
            desk.take(now, &self.book, from, request);
        }
        Ok(())
    }

    /// Call it once in each turn of the lane. Between two calls a leader screens only so much.
    pub fn begin_turn(&mut self) {
        self.desk.iter_mut().for_each(|desk| desk.begin_turn(&self.book));
    }

    /// Whether it has work left for the next turn, which should then come at once.
    pub fn has_backlog(&self) -> bool {
        self.desk.as_ref().is_some_and(Desk::has_backlog)
    }

    pub fn take_replies(&mut self) -> impl Iterator<Item = (Requester, Vec<(u64, Reply)>)> + use<H> {
        let from_desk = self.desk.as_mut().map(|desk| std::mem::take(&mut desk.replies));
        std::mem::take(&mut self.redirects).into_iter().chain(from_desk.into_iter().flatten())
    }

    /// Call it every few tens of milliseconds. A leader returns the tickets that it wants resolved, again
    /// and again until they are. While it is `full`, the shard does not grow.
    pub fn tick(&mut self, now: Now, full: bool) -> Vec<Stale> {
        if let Some(desk) = &mut self.desk {
            desk.capacity.set_full(full, self.book.coin_count());
            desk.expire(now);
            if now >= self.next_floor.0 {
                let next = (now + self.tuning.floor_interval, self.book.highest_aborted_ticket());
                if let (_, Some(floor)) = std::mem::replace(&mut self.next_floor, next) {
                    desk.write(now, &self.book, Write::RaiseFloor(floor));
                }
            }
        }
        if now < self.next_look_at_claims {
            return Vec::new();
        }
        self.next_look_at_claims = now + LOOK_AT_CLAIMS_EVERY;
        self.book.shrink();
        self.desk.iter_mut().for_each(Desk::shrink);
        self.look_at_claims(now)
    }

    /// Followers look too, so that a new leader need not start the clock again.
    fn look_at_claims(&mut self, now: Now) -> Vec<Stale> {
        let (mut stale, mut oldest) = (Vec::new(), Duration::ZERO);
        // A snapshot does not say how old its claims are, and a move must not start their clock again.
        let since = if std::mem::take(&mut self.restored) {
            now.saturating_sub(self.tuning.resolve_after)
        } else {
            now
        };
        self.old_claims.clear();
        for (coin, payment, ticket, age) in self.book.ticket_ages(now, since) {
            oldest = oldest.max(age);
            if self.desk.as_ref().is_some_and(|desk| desk.is_stale(coin, age)) {
                stale.push(Stale { coin, payment, ticket });
                if self.old_claims.get(&payment.0[0]).is_none_or(|other| other.age < age) {
                    let claim = OldClaim { coin: coin.payment.prefix(), home: payment.prefix(), age };
                    self.old_claims.insert(payment.0[0], claim);
                }
            }
        }
        // A follower may be looking at a claim that its group got rid of long ago.
        self.stats.oldest_claim =
            self.desk.as_mut().map_or(Duration::ZERO, |desk| oldest.max(desk.longest_wait(now)));
        self.stats.longest_claim = self.stats.longest_claim.max(self.stats.oldest_claim);
        self.desk.iter().for_each(|desk| desk.omit_resolved(&mut stale));
        stale.sort_unstable();
        if let Some(desk) = self.desk.as_mut().filter(|_| planted(Bug::Timer)) {
            stale.drain(..).for_each(|it| {
                desk.write(now, &self.book, Write::Release { coin: it.coin, ticket: it.ticket })
            });
        }
        stale
    }

    pub fn old_claims(&self) -> Vec<OldClaim> {
        self.old_claims.values().copied().collect()
    }

    pub fn stats(&self) -> Stats {
        let (queued_bytes, parked_bytes) = self.desk.as_ref().map_or((0, 0), Desk::bytes_queued_and_parked);
        Stats { queued_bytes, parked_bytes, ..self.stats }
    }

    /// The start of a slot at which a split would leave each side a quarter or more of the recent requests.
    pub fn median_of_load(&self) -> Option<u32> {
        let range = self.book.range();
        let mut prefixes = self.sampled_prefixes.clone();
        prefixes.retain(|&prefix| range.contains_prefix(prefix));
        prefixes.sort_unstable();
        let slot_start = prefixes.get(prefixes.len() / 2)? & 0xffff_0000;
        let fair = prefixes.len() / 4..=prefixes.len() * 3 / 4;
        let is_fair = |&at: &u32| fair.contains(&prefixes.partition_point(|&prefix| prefix < at));
        [slot_start, slot_start.wrapping_add(0x1_0000)]
            .into_iter()
            .filter(is_fair)
            .find(|&at| range.split(at).is_some())
    }
}

impl<H: History> Machine for Shard<H> {
    fn apply(&mut self, _: Now, entry: &[u8], ours: bool) {
        if ours {
            return self.desk.as_mut().expect("only a leader has entries of its own").apply(&mut self.book);
        }
        let (mut rest, mut writes) =
            (entry::decode(entry).peekable(), Vec::with_capacity(WARM_WRITES.min(entry.len() / 64)));
        while rest.peek().is_some() {
            writes.extend(rest.by_ref().take(WARM_WRITES));
            self.book.warm(&writes);
            writes.iter().for_each(|write| _ = self.book.apply(write));
            writes.clear();
        }
    }

    fn split(&mut self, at: u32) -> Self {
        let child = Self::of(self.book.split(at), self.tuning.clone());
        if child.book.claim_count() > 0 {
            reached("split: claims went with the child");
        }
        if let Some(desk) = &mut self.desk {
            desk.screen_parked(&self.book);
        }
        child
    }

    fn lead(&mut self, now: Now, leading: bool) {
        if leading {
            // Claims may have lain in the log for long before this replica applied them.
            let since = now.saturating_sub(self.tuning.resolve_after * 2 / 3);
            self.book.ticket_ages(now, since).for_each(drop);
        }
        let closed = std::mem::replace(&mut self.desk, leading.then(|| Desk::new(self.tuning.clone())));
        for (requester, replies) in closed.into_iter().flat_map(Desk::close) {
            self.redirects.entry(requester).or_default().extend(replies);
        }
    }

    fn has_proposal(&self) -> bool {
        self.desk.as_ref().is_some_and(Desk::has_proposal)
    }

    fn take_proposal(&mut self) -> Vec<u8> {
        let (entry, writes) = self.desk.as_mut().expect("only a leader proposes").take_proposal();
        self.stats.writes += writes as u64;
        entry
    }

    fn close_reads(&mut self) -> bool {
        self.desk.as_mut().is_some_and(Desk::close_reads)
    }

    fn answer_reads(&mut self, _: Now) {
        self.desk.as_mut().expect("only a leader reads").answer_reads(&self.book);
    }

    fn begin_capture(&mut self) {
        self.book.begin_capture();
    }

    fn capture_piece(&mut self, max_bytes: usize) -> Option<Vec<u8>> {
        self.book.capture_piece(max_bytes)
    }

    fn abandon_capture(&mut self) {
        self.book.abandon_capture();
    }

    fn restore_piece(&mut self, piece: &[u8]) {
        self.book.restore_piece(piece);
        self.restored = true;
    }

    fn size_bytes(&self) -> u64 {
        self.book.size_bytes()
    }
}
