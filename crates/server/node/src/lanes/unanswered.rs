//! The questions that a lane is working on, and where their answers go.

use std::sync::Arc;

use hashbrown::HashMap;
use slab::Slab;
use tollgate_api::Tag;
use tollgate_payment::{Answer, Verdict};
use tollgate_topology::Now;

use crate::{admission::Stream, meters::Meters};

#[derive(Default)]
pub struct Unanswered {
    /// The keys are the tags that the lane sees.
    questions: Slab<Asked>,
    streams: HashMap<u64, Waiting>,
    /// The streams that have answers to send.
    answered: Vec<u64>,
}

struct Asked {
    stream: u64,
    tag: Tag,
    cost: u64,
    /// At the node.
    arrived: Now,
    /// When the lane got it.
    at: Now,
}

struct Waiting {
    stream: Arc<Stream>,
    questions: usize,
    answers: Vec<(Tag, Answer)>,
    answered_cost: u64,
}

impl Unanswered {
    /// Expects this many of the stream's questions to be [added](Self::add).
    pub fn expect(&mut self, stream: Arc<Stream>, questions: usize) {
        let number = stream.number;
        let new = || Waiting { stream, questions: 0, answers: Vec::new(), answered_cost: 0 };
        self.streams.entry(number).or_insert_with(new).questions += questions;
    }

    pub fn add(&mut self, now: Now, arrived: Now, stream: u64, tag: Tag, cost: u64) -> u64 {
        self.questions.insert(Asked { stream, tag, cost, arrived, at: now }) as u64
    }

    /// Sends each stream its answers, all at once.
    pub fn answer(&mut self, now: Now, answers: &mut Vec<(u64, Answer)>, meters: &Meters) {
        if answers.is_empty() {
            return;
        }
        let (mut times, mut accepted) = (meters.ledger.lock(), meters.accepted.lock());
        for (key, answer) in answers.drain(..) {
            let asked = self.questions.remove(key as usize);
            times.record(now - asked.at, 1);
            if answer == Answer::Submit(Verdict::Accepted) {
                accepted.record(now.saturating_sub(asked.arrived), 1);
            }
            let waiting = self.streams.get_mut(&asked.stream).expect("a stream stays while it has questions");
            if waiting.answers.is_empty() {
                self.answered.push(asked.stream);
            }
            waiting.answers.push((asked.tag, answer));
            waiting.answered_cost += asked.cost;
        }
        drop((times, accepted));

        for number in self.answered.drain(..) {
            let mut waiting = self.streams.remove(&number).expect("it was just answered");
            waiting.questions -= waiting.answers.len();
            waiting
                .stream
                .answer(std::mem::take(&mut waiting.answers), std::mem::take(&mut waiting.answered_cost));
            if waiting.questions > 0 {
                self.streams.insert(number, waiting);
            }
        }
    }
}
