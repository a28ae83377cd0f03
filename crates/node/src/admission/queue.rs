//! One stream's questions that wait their turn, and how long they may wait.
//!
//! A burst may wait a good while. But a queue that has not once been emptied in that time is a standing
//! one: waiting in it only adds delay, so its patience is cut short until the stream has caught up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tollgate_payment::{Retry, RetryReason};

use super::{Asked, Part, Stream, cost, defer};

const BURST_PATIENCE: Duration = Duration::from_millis(250);
const STANDING_PATIENCE: Duration = Duration::from_millis(20);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);
/// A suspect's signatures are checked one by one, at up to this many times the cost.
const SUSPECT_SURCHARGE: u64 = 4;

pub const OVERLOADED: Retry = Retry { reason: RetryReason::Overloaded, after_ms: 100 };

pub struct Queue {
    pub stream: Arc<Stream>,
    arrivals: VecDeque<(Instant, std::vec::IntoIter<Asked>)>,
    /// Since when it has had questions that did not get their turn.
    behind_since: Option<Instant>,
    last_arrival: Instant,
}

/// What has been taken out of queues, to be worked on or turned away.
#[derive(Default)]
pub struct Taken {
    pub parts: Vec<Part>,
    pub served_cost: u64,
    pub shed_cost: u64,
}

impl Queue {
    pub fn new(stream: Stream, now: Instant) -> Self {
        Self { stream: Arc::new(stream), arrivals: VecDeque::new(), behind_since: None, last_arrival: now }
    }

    pub fn push(&mut self, now: Instant, questions: Vec<Asked>) {
        if now > self.last_arrival + BURST_PATIENCE {
            self.behind_since = None;
        }
        self.behind_since.get_or_insert(now);
        self.last_arrival = now;
        self.arrivals.push_back((now, questions.into_iter()));
    }

    /// Moves the oldest question that is still worth answering, and returns what to charge for it.
    pub fn serve(&mut self, now: Instant, taken: &mut Taken) -> Option<u64> {
        taken.shed_cost += self.shed(now);
        let (arrived, questions) = self.arrivals.front_mut()?;
        let asked = questions.next().expect("an empty arrival is removed");
        let cost = cost(&asked.1);
        match taken.parts.last_mut() {
            Some(part) if part.stream.number == self.stream.number => part.questions.push(asked),
            _ => {
                let mut part = Vec::with_capacity(questions.len().min(64) + 1);
                part.push(asked);
                taken.parts.push(Part { stream: self.stream.clone(), arrived: *arrived, questions: part });
            }
        }
        if questions.len() == 0 {
            self.arrivals.pop_front();
            self.behind_since.take_if(|_| self.arrivals.is_empty());
        }
        taken.served_cost += cost;
        Some(if self.stream.is_suspect() { cost * SUSPECT_SURCHARGE } else { cost })
    }

    /// Turns away what has waited too long, and returns its cost.
    pub fn shed(&mut self, now: Instant) -> u64 {
        let standing = self.behind_since.is_some_and(|since| now > since + BURST_PATIENCE);
        let patience = if standing { STANDING_PATIENCE } else { BURST_PATIENCE };
        let mut shed = 0;
        while let Some((_, questions)) = self.arrivals.pop_front_if(|(arrived, _)| now > *arrived + patience)
        {
            let cost = questions.as_slice().iter().map(|(_, question)| cost(question)).sum();
            self.stream.answer(defer(questions, OVERLOADED), cost);
            shed += cost;
        }
        shed
    }

    pub fn is_in_use(&self, now: Instant) -> bool {
        self.stream.own.held() > 0 || now < self.last_arrival + FORGOTTEN_AFTER
    }
}
