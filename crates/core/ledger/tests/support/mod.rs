//! A leader with the clock and the log in the test's hands.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, rc::Rc, time::Duration};

use tollgate_ledger::{Op, Reply, Request, Requester, Shard, Stale, Ticket, Tuning, Waiting, Write};
use tollgate_multiraft::Machine;
use tollgate_multiraft::disk::{History, Record};
use tollgate_payment::{Amount, Draft, Input, Output, Payment, PaymentId, PublicKey};
use tollgate_topology::{ClientId, IdRange, NodeId};

#[derive(Clone, Default)]
pub struct Rows(Rc<RefCell<BTreeMap<PaymentId, Record>>>, Rc<Cell<usize>>);

impl Rows {
    /// The look-ups since this was last asked. Judging an input whose coin is absent takes one.
    pub fn take_lookups(&self) -> usize {
        self.1.take()
    }
}

impl History for Rows {
    fn get(&self, payment: &PaymentId) -> Option<Record> {
        self.1.update(|lookups| lookups + 1);
        self.0.borrow().get(payment).copied()
    }

    fn insert(&self, payment: PaymentId, record: Record) {
        self.0.borrow_mut().insert(payment, record);
    }
}

pub struct Leader {
    pub shard: Shard<Rows>,
    pub history: Rows,
    /// Every entry so far.
    pub log: Vec<Vec<u8>>,
    pub client: ClientId,
    /// What the shard is told at its next tick.
    pub is_full: bool,
    now: Duration,
    replies: Vec<Option<Reply>>,
}

impl Leader {
    pub fn new() -> Self {
        Self::with(Tuning::default())
    }

    pub fn with(tuning: Tuning) -> Self {
        let history = Rows::default();
        let mut shard = Shard::new(IdRange::ALL, history.clone(), tuning);
        shard.lead(Duration::ZERO, true);
        Self {
            shard,
            history,
            log: Vec::new(),
            client: ClientId(1),
            is_full: false,
            now: Duration::ZERO,
            replies: Vec::new(),
        }
    }

    /// Returns the call, for [`Leader::reply`].
    pub fn send(&mut self, op: Op, empty_handed: bool) -> usize {
        self.send_with(op, Waiting { empty_handed, ..Waiting::default() })
    }

    pub fn send_with(&mut self, op: Op, waiting: Waiting) -> usize {
        let from = Requester { node: NodeId(1), lane: 0, validator: 1, via: None };
        let request = Request { call: self.replies.len() as u64, client: self.client, waiting, op };
        self.replies.push(None);
        self.shard.take(self.now, from, vec![request]).unwrap();
        self.replies.len() - 1
    }

    pub fn reply(&mut self, call: usize) -> Option<Reply> {
        let replies = self.shard.take_replies().flat_map(|(_, replies)| replies);
        for (call, reply) in replies.filter(|(_, reply)| !matches!(reply, Reply::Parked { .. })) {
            assert_eq!(self.replies[call as usize].replace(reply), None, "a request is answered once");
        }
        self.replies[call]
    }

    /// One turn of the lane and one round of Raft: an entry is committed, and a batch of reads confirmed.
    pub fn round(&mut self) {
        self.shard.begin_turn();
        if self.shard.has_proposal() {
            self.log.push(self.shard.take_proposal());
            self.shard.apply(self.now, self.log.last().unwrap(), true);
        }
        if self.shard.close_reads() {
            self.shard.answer_reads(self.now);
        }
    }

    pub fn call(&mut self, op: Op) -> Option<Reply> {
        let call = self.send(op, true);
        self.round();
        self.reply(call)
    }

    pub fn wait(&mut self, ms: u64) -> Vec<Stale> {
        self.now += Duration::from_millis(ms);
        self.shard.tick(self.now, self.is_full)
    }

    pub fn mint(&mut self, nonce: u64) -> Input {
        let mint = mint(nonce);
        assert_eq!(self.call(commit(&mint, 1)), Some(Reply::Accepted));
        mint.spend(0)
    }
}

pub fn mint(nonce: u64) -> Payment {
    Draft::mint(nonce, vec![Output { owner: PublicKey([1; 32]), amount: Amount::new(10).unwrap() }])
        .seal()
        .unwrap()
}

/// Payments of one coin with different nonces are rivals.
pub fn pay(input: Input, nonce: u64) -> Payment {
    let output = Output { owner: PublicKey([2; 32]), amount: input.amount };
    Draft { nonce, ..Draft::transfer(vec![input], vec![output]) }.seal().unwrap()
}

pub fn ticket(time_us: u64) -> Ticket {
    Ticket { time_us, validator: 1 }
}

pub fn commit(payment: &Payment, time_us: u64) -> Op {
    Op::Write(Write::Commit { payment: payment.clone(), ticket: ticket(time_us), claimed: Vec::new() })
}

pub fn claim(payment: &Payment, time_us: u64) -> Op {
    Op::Write(Write::Claim { payment: payment.id(), ticket: ticket(time_us), input: payment.input(0) })
}

pub fn abort(payment: &Payment, time_us: u64) -> Op {
    Op::Write(Write::Abort { payment: payment.id(), ticket: ticket(time_us) })
}

pub fn release(input: Input, time_us: u64) -> Op {
    Op::Write(Write::Release { coin: input.coin, ticket: ticket(time_us) })
}
