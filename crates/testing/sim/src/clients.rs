//! Clients: each asks one question at any node, and unless it quits, again until the answer is final.

use std::{collections::BTreeMap, time::Duration};

use tollgate_payment::{Answer, CoinStatus, Payment, Question, RetryReason, Status, Verdict};

use crate::books::Moment;
use crate::server::Input;
use crate::workload::Planned;
use crate::world::{Event, World};

const LONGEST_BACKOFF: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Clients {
    /// Clients that are neither done nor dormant.
    pub busy: usize,
    /// While it is set, nobody asks anything: clients become dormant instead.
    pub hushed: bool,
    /// Also those who were told to retry a payment whose parent has not come, and may never.
    pub dormant: Vec<Question<Payment>>,
    pub calls: BTreeMap<u64, Call>,
    /// How many answers have blamed a missing majority.
    pub told_no_majority: u64,
    last_tag: u64,
}

#[derive(Debug)]
pub struct Call {
    question: Question<Payment>,
    server: usize,
    asked: Moment,
}

impl World {
    pub fn engage(&mut self, plan: Vec<Planned>) {
        for (delay, question) in plan {
            self.clients.busy += 1;
            self.agenda.plan(delay, Event::Ask(question));
        }
    }

    /// Has the dormant clients ask again, but for those whose parents have not come.
    pub fn wake_clients(&mut self) {
        self.clients.hushed = false;
        let is_orphan =
            |question: &Question<_>| matches!(question, Question::Submit(it) if self.books.is_orphan(it));
        let woken = self.clients.dormant.extract_if(.., |question| !is_orphan(question));
        let plan = woken.map(|question| (self.dice.up_to(Duration::from_millis(100)), question)).collect();
        self.engage(plan);
    }

    pub fn ask(&mut self, question: Question<Payment>) {
        self.clients.busy -= 1;
        if self.clients.hushed {
            return self.clients.dormant.push(question);
        }
        match self.any_running() {
            Some(server) => _ = self.call(server, question),
            None => self.ask_again(question, Duration::ZERO),
        }
    }

    /// Returns the key of the call.
    pub fn call(&mut self, server: usize, question: Question<Payment>) -> u64 {
        if let Question::Submit(payment) = &question {
            self.books.note_submission(payment);
        }
        self.clients.last_tag += 1;
        let (tag, lane_key) = (self.clients.last_tag, self.dice.bits() as u8);
        tracing::debug!(tag, node = ?self.servers[server].node, ?question, "asking");
        self.clients.busy += 1;
        self.clients
            .calls
            .insert(tag, Call { question: question.clone(), server, asked: self.books.moment() });
        self.feed(server, lane_key, Input::Question(tag, question));
        tag
    }

    pub fn answered(&mut self, tag: u64, answer: Answer) {
        let Call { question, asked, .. } =
            self.clients.calls.remove(&tag).expect("a question gets one answer");
        self.clients.busy -= 1;
        tracing::debug!(tag, ?question, ?answer, "answered");
        assert!(self.books.allow(&question, asked, answer), "{answer:?} is a wrong answer to {question:?}");
        self.fingerprint.update(&borsh::to_vec(&(tag, answer)).expect("writing to memory cannot fail"));
        self.clients.told_no_majority +=
            u64::from(answer.retry().is_some_and(|it| it.reason == RetryReason::NoMajority));

        match (answer, &question) {
            (Answer::Submit(Verdict::Accepted), Question::Submit(payment)) if self.is_stormy => {
                let plan = self.workload.acknowledged(payment);
                self.engage(plan);
            }
            // An orphan must be told why it waits, unless a full parking turns it away.
            (Answer::Submit(Verdict::Retry(retry)), Question::Submit(payment))
                if matches!(retry.reason, RetryReason::ParentUnseen | RetryReason::Overloaded)
                    && self.books.is_orphan(payment) =>
            {
                self.clients.dormant.push(question);
            }
            (
                Answer::Submit(Verdict::Retry(retry))
                | Answer::Status(Status::Unavailable(retry))
                | Answer::Coin(CoinStatus::Unavailable(retry)),
                _,
            ) => self.ask_again(question, retry.after()),
            _ => {}
        }
    }

    /// Fails the calls to a node that has crashed.
    pub fn hang_up(&mut self, server: usize) {
        let failed: Vec<_> = self.clients.calls.extract_if(.., |_, call| call.server == server).collect();
        self.clients.busy -= failed.len();
        failed.into_iter().for_each(|(_, call)| self.ask_again(call.question, Duration::ZERO));
    }

    fn ask_again(&mut self, question: Question<Payment>, after: Duration) {
        if !self.is_stormy {
            let backoff = self.dice.up_to(after);
            self.engage(vec![(after + backoff, question)]);
        } else if !self.dice.chance(self.mix.quitter_share) {
            let backoff = self.dice.up_to(LONGEST_BACKOFF);
            self.engage(vec![(after + backoff, question)]);
        }
    }
}
