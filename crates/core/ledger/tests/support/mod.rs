//! A shard's leader, whose clock and log the test controls.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, rc::Rc, time::Duration};

use tollgate_ledger::{
    LedgerTuning, Op, Requester, Shard, ShardReply, ShardRequest, StaleTicket, TagKey, Ticket, VoterClocks,
    Waiting, Write,
};
use tollgate_multiraft::StateMachine;
use tollgate_multiraft::disk::{Author, Authors, History, HistoryRecord, NotAtHand};
use tollgate_payment::{Amount, Draft, Input, Output, Payment, PaymentId, PublicKey};
use tollgate_topology::{ClientId, IdRange, NodeId, Timestamp};

pub const TAG_KEY: TagKey = TagKey([7; 16]);

type Rows = BTreeMap<PaymentId, Vec<(Author, HistoryRecord)>>;

#[derive(Clone, Default)]
pub struct MemoryHistory(Rc<RefCell<Rows>>, Rc<Cell<usize>>, Rc<Cell<bool>>);

impl MemoryHistory {
    /// The number of look-ups since the last call. Judging an input whose coin is absent takes one look-up.
    pub fn take_lookups(&self) -> usize {
        self.1.take()
    }

    /// While it is cold, no row is at hand.
    pub fn set_cold(&self, is_cold: bool) {
        self.2.set(is_cold);
    }
}

impl History for MemoryHistory {
    fn get(&self, payment: &PaymentId, authors: &Authors) -> Option<HistoryRecord> {
        self.1.update(|lookups| lookups + 1);
        self.0
            .borrow()
            .get(payment)?
            .iter()
            .find(|(author, record)| authors.count(*author, *record))
            .map(|it| it.1)
    }

    fn get_at_once(
        &self,
        payment: &PaymentId,
        authors: &Authors,
    ) -> Result<Option<HistoryRecord>, NotAtHand> {
        if self.2.get() { Err(NotAtHand) } else { Ok(self.get(payment, authors)) }
    }

    fn insert(&self, author: Author, payment: PaymentId, record: HistoryRecord) {
        self.0.borrow_mut().entry(payment).or_default().push((author, record));
    }
}

pub struct TestLeader {
    pub shard: Shard<MemoryHistory>,
    pub history: MemoryHistory,
    /// Every entry so far.
    pub log: Vec<Vec<u8>>,
    pub client: ClientId,
    /// What the shard is told at its next tick.
    pub is_full: bool,
    now: Duration,
    replies: Vec<Option<ShardReply>>,
}

impl TestLeader {
    pub fn new() -> Self {
        Self::with(LedgerTuning::default())
    }

    pub fn with(tuning: LedgerTuning) -> Self {
        let history = MemoryHistory::default();
        let mut shard = Shard::new(IdRange::ALL, TAG_KEY, history.clone(), tuning);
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

    /// Returns the call, for [`TestLeader::reply`].
    pub fn send(&mut self, op: Op, empty_handed: bool) -> usize {
        self.send_with(op, Waiting { empty_handed, ..Waiting::default() })
    }

    pub fn send_with(&mut self, op: Op, waiting: Waiting) -> usize {
        let from = Requester { node: NodeId(1), lane: 0, validator: 1, via: None };
        let request = ShardRequest { call: self.replies.len() as u64, client: self.client, waiting, op };
        self.replies.push(None);
        assert!(self.shard.take(self.now, from, &[request].into_iter().collect()));
        self.shard.screen();
        self.replies.len() - 1
    }

    pub fn reply(&mut self, call: usize) -> Option<ShardReply> {
        let replies = self.shard.take_replies().flat_map(|(_, replies)| replies);
        for (call, reply) in replies.filter(|(_, reply)| !reply.is_parked()) {
            assert_eq!(self.replies[call as usize].replace(reply), None, "a request is answered once");
        }
        self.replies[call]
    }

    /// What the shard says at once of this request, even if only that it is parked. Replies to others are dropped.
    pub fn first_reply(&mut self, op: Op) -> Option<ShardReply> {
        let call = self.send(op, true) as u64;
        let mut replies = self.shard.take_replies().flat_map(|(_, replies)| replies);
        replies.find(|(to, _)| *to == call).map(|(_, reply)| reply)
    }

    /// One turn of the lane and one round of Raft: an entry is committed, and a batch of reads confirmed.
    pub fn round(&mut self) {
        self.shard.begin_turn();
        if self.shard.has_proposal() {
            self.log.push(self.shard.take_proposal().data);
            self.shard.apply(self.now, self.log.last().unwrap(), true);
        }
        if self.shard.close_reads() {
            self.shard.answer_reads(self.now);
        }
    }

    pub fn call(&mut self, op: Op) -> Option<ShardReply> {
        let call = self.send(op, true);
        self.round();
        self.reply(call)
    }

    pub fn wait(&mut self, ms: u64) -> Vec<StaleTicket> {
        self.now += Duration::from_millis(ms);
        self.shard.tick(self.now, self.is_full)
    }

    /// Tells the shard that all its voters' clocks read this Unix time, and that expiries may be an hour ahead.
    pub fn read_clocks(&mut self, seconds: u64) {
        self.read_two_clocks(seconds, seconds);
    }

    /// The same when one of three voters is silent.
    pub fn read_two_clocks(&mut self, earlier_s: u64, later_s: u64) {
        self.read_voter_clocks([earlier_s, earlier_s, later_s]);
    }

    /// The same when all three voters are heard, and two agree on the later time.
    pub fn read_three_clocks(&mut self, earlier_s: u64, later_s: u64) {
        self.read_voter_clocks([earlier_s, later_s, later_s]);
    }

    fn read_voter_clocks(&mut self, seconds: [u64; 3]) {
        let [slowest, earliest, latest] = seconds.map(|seconds| Timestamp(seconds * 1_000_000));
        self.shard.read_clocks(
            self.now,
            VoterClocks { slowest, earliest, latest, of_cluster: Timestamp::ZERO, fastest: latest },
            Duration::from_secs(3600),
        );
    }

    pub fn mint(&mut self, nonce: u64) -> Input {
        let mint = mint(nonce);
        assert_eq!(self.call(commit(&mint, 1)), Some(ShardReply::Accepted));
        mint.spend(0)
    }
}

pub fn mint(nonce: u64) -> Payment {
    Draft::mint(nonce, vec![Output::new(PublicKey([1; 32]), Amount::new(10).unwrap())]).seal().unwrap()
}

/// Payments of one coin with different nonces are rivals.
pub fn pay(input: Input, nonce: u64) -> Payment {
    let output = Output { owner: PublicKey([2; 32]), ..input.output() };
    Draft { nonce, ..Draft::repeatable_transfer(vec![input], vec![output]) }.seal().unwrap()
}

pub fn ticket(time_us: u64) -> Ticket {
    Ticket { time_us, validator: 1 }
}

pub fn commit(payment: &Payment, time_us: u64) -> Op {
    Op::Write(Write::Commit {
        payment: payment.clone(),
        ticket: ticket(time_us),
        claimed: Vec::new(),
        after: Default::default(),
    })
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

pub fn is_claimed(reply: Option<ShardReply>) -> bool {
    matches!(reply, Some(ShardReply::Claimed { .. }))
}
