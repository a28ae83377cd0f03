//! How many requests a client may have open at one endpoint.
//!
//! The window grows while it is in use and answers come, and is cut when the node refuses, much as TCP's is. Each
//! endpoint has its own, so one slow node does not hold back what goes to the others.
//!
//! A request that waits for a silent shard, or for its parent, costs the node no work. It would fill the window all the
//! same, so a request stops counting once a much later one has been answered.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const FIRST_SIZE: usize = 1024;
const SMALLEST_SIZE: usize = 32;
const LARGEST_SIZE: usize = 32_768;
/// The refusals within this time count as one. They keep their places for as long, or else a node that refuses at once
/// would be offered the whole backlog, a window at a time.
const CUT_GAP: Duration = Duration::from_millis(100);
/// Until the first cut, each answer adds a place. After it, so many answers do.
const ANSWERS_PER_PLACE: usize = 16;
/// An answer that took this much longer than the quickest adds no place. A node queues for a second before it refuses,
/// and a backlog is better kept in the client, from where it can still go to another node.
const QUEUEING: Duration = Duration::from_millis(150);
const OVERTAKEN_BY: Duration = Duration::from_millis(200);
/// A window that has let nothing pass for so long lets so many requests pass, to find out whether they overtake.
const TRICKLE: (Duration, usize) = (Duration::from_millis(200), 16);
const BYTES_THAT_FILL_NO_LINK: usize = 16 << 10;

/// Names the batch in which a request was sent.
pub(super) type BatchNumber = u64;

pub(super) struct Window {
    size: usize,
    /// When each batch was sent, and how many of its requests are open. The first has some.
    batches: VecDeque<(Instant, usize)>,
    first: BatchNumber,
    /// The first batch that has not been overtaken, and the open requests from there on.
    first_counted: BatchNumber,
    counted: usize,
    cut_at: Option<Instant>,
    refused_since_cut: usize,
    answers: usize,
    /// The quickest answer since the last cut.
    quickest: Duration,
    /// When the latest batch was sent, and its size.
    latest: Option<(Instant, usize)>,
    may_trickle: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: FIRST_SIZE,
            batches: VecDeque::new(),
            first: 0,
            first_counted: 0,
            counted: 0,
            cut_at: None,
            refused_since_cut: 0,
            answers: 0,
            quickest: Duration::MAX,
            latest: None,
            may_trickle: false,
        }
    }
}

impl Window {
    /// The open requests that count against the window.
    pub fn load(&self) -> usize {
        self.counted
    }

    /// When the oldest open request was sent.
    pub fn oldest(&self) -> Option<Instant> {
        self.batches.front().map(|&(sent, _)| sent)
    }

    pub fn has_room(&self, now: Instant) -> bool {
        let refused = if self.was_just_cut(now) { self.refused_since_cut } else { 0 };
        let trickles = |(sent, count)| match now == sent {
            true => self.may_trickle && count < TRICKLE.1.min(self.size),
            false => now >= sent + TRICKLE.0,
        };
        self.counted + refused < self.size || self.latest.is_some_and(trickles)
    }

    /// Requests that are sent at the same instant form a batch.
    pub fn send(&mut self, now: Instant) -> BatchNumber {
        match (self.batches.back_mut(), &mut self.latest) {
            (Some((sent, open)), Some((_, count))) if *sent == now => {
                (*open, *count) = (*open + 1, *count + 1)
            }
            _ => {
                self.may_trickle = self.latest.is_some_and(|(sent, _)| now >= sent + TRICKLE.0);
                self.batches.push_back((now, 1));
                self.latest = Some((now, 1));
            }
        }
        self.counted += 1;
        self.first + self.batches.len() as u64 - 1
    }

    /// Notes a final answer.
    pub fn succeed(&mut self, now: Instant, batch: BatchNumber) {
        let sent = self.batch(batch).0;
        self.quickest = self.quickest.min(now - sent);
        if 2 * self.counted >= self.size && now - sent < self.quickest + QUEUEING && !self.was_just_cut(now) {
            self.answers += 1;
            let grows = self.cut_at.is_none() || self.answers.is_multiple_of(ANSWERS_PER_PLACE);
            self.size = LARGEST_SIZE.min(self.size + usize::from(grows));
        }
        while self.first_counted < batch && self.batch(self.first_counted).0 + OVERTAKEN_BY < sent {
            self.counted -= self.batch(self.first_counted).1;
            self.first_counted += 1;
        }
        self.release(batch);
    }

    /// Notes that the node has too much to do, or that this client is over its rate limit there.
    pub fn refuse(&mut self, now: Instant, batch: BatchNumber) {
        if !self.was_just_cut(now) {
            // A window that was far from full is cut to what was in use, but by no more than half.
            let in_use = self.counted.clamp(self.size * 5 / 8, self.size);
            self.size = SMALLEST_SIZE.max(in_use * 4 / 5);
            (self.cut_at, self.refused_since_cut, self.quickest) = (Some(now), 0, Duration::MAX);
        }
        self.refused_since_cut += 1;
        self.release(batch);
    }

    /// Notes an answer that says nothing about the node's load.
    pub fn release(&mut self, batch: BatchNumber) {
        self.batches[(batch - self.first) as usize].1 -= 1;
        self.counted -= usize::from(batch >= self.first_counted);
        while self.batches.pop_front_if(|(_, open)| *open == 0).is_some() {
            self.first += 1;
        }
        self.first_counted = self.first_counted.max(self.first);
    }

    /// Notes that the open requests, whose payments have this size, got no answer in time. They may have filled a narrow link.
    pub fn time_out(&mut self, bytes: usize) {
        if bytes > BYTES_THAT_FILL_NO_LINK {
            self.size = (self.counted.min(self.size) / 4).max(1);
        }
    }

    /// Forgets the open requests, since their link is gone.
    pub fn clear(&mut self) {
        *self = Self { size: self.size.min(FIRST_SIZE), ..Self::default() };
    }

    fn batch(&self, number: BatchNumber) -> (Instant, usize) {
        self.batches[(number - self.first) as usize]
    }

    fn was_just_cut(&self, now: Instant) -> bool {
        self.cut_at.is_some_and(|at| now < at + CUT_GAP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(window: &mut Window, now: Instant) -> Vec<BatchNumber> {
        std::iter::from_fn(|| window.has_room(now).then(|| window.send(now))).collect()
    }

    #[test]
    fn a_node_that_refuses_everything_at_once_is_offered_less_and_less() {
        let (mut window, start, mut offered) = (Window::default(), Instant::now(), 0);
        for now in (0..2000).map(|ms| start + Duration::from_millis(ms)) {
            for batch in fill(&mut window, now) {
                window.refuse(now, batch);
                offered += 1;
            }
        }
        assert!(offered < 6 * FIRST_SIZE, "{offered}");
        assert_eq!(window.size, SMALLEST_SIZE);
    }

    #[test]
    fn prompt_answers_widen_a_window_that_is_in_use_and_late_ones_do_not() {
        for (took, grows) in [(QUEUEING / 2, true), (QUEUEING, false)] {
            let (mut window, now) = (Window::default(), Instant::now());
            let first = window.send(now - took);
            window.succeed(now - took, first);
            fill(&mut window, now).into_iter().for_each(|batch| window.succeed(now + took, batch));
            assert_eq!(window.size > FIRST_SIZE, grows);
        }
    }

    #[test]
    fn requests_that_wait_for_a_silent_shard_do_not_keep_the_window_shut() {
        let (mut window, start) = (Window::default(), Instant::now());
        let stuck = fill(&mut window, start);
        assert!(!window.has_room(start + TRICKLE.0 / 2));
        let later = start + OVERTAKEN_BY + TRICKLE.0;
        let trickle = fill(&mut window, later);
        assert_eq!(trickle.len(), TRICKLE.1);
        window.succeed(later, trickle[0]);
        assert_eq!(window.load(), TRICKLE.1 - 1);
        stuck.into_iter().chain(trickle.into_iter().skip(1)).for_each(|batch| window.release(batch));
        assert_eq!((window.load(), window.oldest()), (0, None));
    }
}
