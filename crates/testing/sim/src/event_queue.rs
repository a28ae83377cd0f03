//! Simulated time: a queue of future events, ordered by when they happen.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use slab::Slab;

/// True time, since the run began. No node can read it.
pub type Time = Duration;

pub struct EventQueue<E> {
    now: Time,
    planned: u64,
    /// Events are ordered by time, and those at the same time by when they were scheduled.
    order: BinaryHeap<Reverse<(Time, u64, usize)>>,
    events: Slab<E>,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self { now: Time::ZERO, planned: 0, order: BinaryHeap::new(), events: Slab::new() }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn plan(&mut self, delay: Duration, event: E) {
        self.planned += 1;
        self.order.push(Reverse((self.now + delay, self.planned, self.events.insert(event))));
    }

    /// Moves time on to the next event, or to `end` if that comes first.
    pub fn next_before(&mut self, end: Time) -> Option<E> {
        match self.order.peek() {
            Some(&Reverse((time, _, key))) if time <= end => {
                self.order.pop();
                self.now = time;
                Some(self.events.remove(key))
            }
            _ => {
                self.now = end;
                None
            }
        }
    }
}
