//! Rivals, early children and a chain, all waiting on one slot as its shard loses its leader or splits.
//!
//! The script stalls the shard's log, submits the payments, and checks on the wire that each waits where it should.
//! Only then does it inject the fault. The ledger checker ensures that no two rivals win, and that the accepted links
//! of the chain form a prefix, since it refuses a payment whose parent it lacks.

use std::{iter::repeat_with, ops::RangeInclusive, time::Duration};

use tollgate_lane::{LaneMessage, LedgerTuning};
use tollgate_ledger::{Op, ShardReply, Write};
use tollgate_payment::{ClientRequest, Draft, Input, Payment, PaymentId};
use tollgate_topology::{ChangeKind, NodeId};

use super::resolver::{merge, output};
use super::script::{AttackScript, MOMENT, SHARD};
use crate::mix::Mix;
use crate::network::{Cut, Tap};

const RIVALS: usize = 8;
const CHILDREN: usize = 4;
/// The chain is sent in three parts of this many links: before the log stalls, while it is stalled, and at the fault.
const STRETCH: usize = 6;
const SLOT_WIDTH: u32 = 1 << 16;

#[derive(Clone, Copy, PartialEq)]
pub enum LeaderEvent {
    Crash,
    StepDown,
    Split,
}

/// Tunes the run so that no payment is refused for lack of room, and each node has only one validator.
pub fn make_room(mix: &mut Mix) {
    mix.tuning.ledger = LedgerTuning::default();
    mix.max_lanes = 1;
}

pub fn play(script: &mut AttackScript, event: LeaderEvent) {
    let ([leader, followers @ ..], validators) = (script.members::<3>(), script.outsiders::<3>());
    // Clients ask again only when the script does, or once it is over.
    script.world.clients.paused = true;
    let WaitingPayments { rivals, family, chain } = WaitingPayments::gather(script);
    let (parent, children) = family.split_at(1);
    let [before, meanwhile, after] = [0, 1, 2].map(|n| &chain[n * STRETCH..][..STRETCH]);
    submit(script, &validators[..1], before);
    wait_for_answers(script);

    // Either the followers never get the entries of the waiting payments, or the leader never hears that they did.
    let ways = [(vec![leader], followers.to_vec()), (followers.to_vec(), vec![leader])];
    let (from, to) = script.world.rng.pick(&ways);
    script.world.cuts.push(Cut { from, to, only: Some(SHARD) });
    if event == LeaderEvent::Split {
        // The slot moves to the new shard, is divided between the two, or stays in the source shard.
        let offset = script.world.rng.pick(&[0, SLOT_WIDTH / 2, SLOT_WIDTH]);
        script.world.order(SHARD, ChangeKind::Split(u32::from(chain[0].id().slot()) * SLOT_WIDTH + offset));
    }
    let ends = [&validators[..], &[leader]].concat();
    script.world.tap =
        Some(Tap { way: Cut { from: ends.clone(), to: ends, only: None }, copies: Vec::new() });
    submit(script, &validators, &rivals);
    submit(script, &validators, children);
    submit(script, &validators[..1], meanwhile);
    script.wait(MOMENT);

    let parked = |payments, for_parent| {
        requests(script, payments)
            .iter()
            .filter(|it| it.reply == Some(ShardReply::Parked { for_parent }))
            .count()
    };
    assert_eq!(parked(&rivals, false), RIVALS - 1, "all rivals but one must wait behind it");
    assert_eq!(parked(children, true), CHILDREN, "the children must wait for their parents");
    let sent = requests(script, meanwhile).into_iter().map(|request| request.payment);
    assert!(sent.eq(meanwhile.iter().map(Payment::id)), "the links must have gone in order");
    assert_eq!(unaccepted(script, meanwhile), meanwhile, "the log must be held up");

    strike(script, event, leader);
    submit(script, &validators[..1], after);
    submit(script, &followers, parent);
    wait_for_answers(script);
    // A leader that still sends heartbeats is replaced only after two timeouts, which is close to a call's deadline.
    if event != LeaderEvent::StepDown {
        let left = [&rivals, &family, meanwhile].map(|payments| unaccepted(script, payments).len());
        assert_eq!(left, [RIVALS - 1, 0, 0], "those who waited must not have to ask again");
    }

    let everyone = [rivals.clone(), family, chain].concat();
    script.repeat(
        "one winner, all children and the whole chain",
        |script| submit(script, &validators[..1], &unaccepted(script, &everyone)),
        |script| unaccepted(script, &everyone).len() == RIVALS - 1,
    );
    script.wait(script.world.mix.tuning.ledger.patience + Duration::from_secs(1));
    let is_forgotten = |request: &TappedRequest| request.reply.is_some_and(|it| it.is_parked());
    let forgotten = requests(script, &everyone).into_iter().filter(is_forgotten).count();
    assert!(forgotten == 0 || event == LeaderEvent::Crash, "{forgotten} parked requests were never answered");
    script.untap();
}

/// Causes the event, and returns as soon as it has happened.
fn strike(script: &mut AttackScript, event: LeaderEvent, leader: NodeId) {
    match event {
        LeaderEvent::Crash => script.world.crash(script.world.server_of(leader).expect("the node exists")),
        LeaderEvent::StepDown => script.wait_for("the leader to step down", |script| {
            script.has_reached("proposer: parked requests sent on to the next leader")
        }),
        LeaderEvent::Split => {
            script.world.cuts.clear();
            script.wait_for("the split", |script| script.has_reached("split: applied"));
        }
    }
}

struct WaitingPayments {
    /// All spend one contested coin, and each a coin of its own on the other shard. Half have their home there, and so
    /// must claim the contested coin.
    rivals: Vec<Payment>,
    /// A parent that arrives late, and a chain of its descendants.
    family: Vec<Payment>,
    chain: Vec<Payment>,
}

impl WaitingPayments {
    fn gather(script: &mut AttackScript) -> Self {
        let last = script.world.raft_checker.groups[&SHARD].range.last;
        // Not in the shard's first or last slot, so that it can split on either side.
        let hot = mint(script, SLOT_WIDTH..=last - SLOT_WIDTH, 3);
        let far = mint(script, last + 1..=u32::MAX, RIVALS + CHILDREN + 3 * STRETCH);
        let mut far_coins = (0..).map(|index| far.spend(index));
        let rival = |(number, own)| {
            let mut inputs = vec![hot.spend(0), own];
            inputs.rotate_left(number % 2);
            merge(inputs)
        };
        let mut rivals: Vec<_> = (0..RIVALS).zip(&mut far_coins).map(rival).collect();
        script.world.rng.shuffle(&mut rivals);
        let family = chain(hot.spend(1), 1 + CHILDREN, &mut far_coins);
        Self { rivals, family, chain: chain(hot.spend(2), 3 * STRETCH, &mut far_coins) }
    }
}

fn mint(script: &mut AttackScript, prefixes: RangeInclusive<u32>, coins: usize) -> Payment {
    let draft = || Draft::mint(script.world.rng.bits(), vec![output(1); coins]);
    let mut mints = repeat_with(draft).map(|draft| draft.seal().expect("a mint is valid"));
    let mint = mints.find(|mint| prefixes.contains(&mint.id().prefix())).expect("the iterator is endless");
    script.ask(script.members::<3>()[0], ClientRequest::Submit(mint.clone()));
    wait_for_answers(script);
    mint
}

/// Builds a chain in which every other link must claim a coin on another shard. Only the validator's commit order keeps
/// the next link from overtaking it.
fn chain(mut tip: Input, links: usize, receipts: &mut impl Iterator<Item = Input>) -> Vec<Payment> {
    let link = |number: usize| {
        let link = merge([tip].into_iter().chain(receipts.take(number % 2)).collect());
        tip = link.spend(0);
        link
    };
    (0..links).map(link).collect()
}

/// Submits all the payments at once, to the nodes in turn.
fn submit(script: &mut AttackScript, nodes: &[NodeId], payments: &[Payment]) {
    for (payment, &node) in payments.iter().zip(nodes.iter().cycle()) {
        script.ask(node, ClientRequest::Submit(payment.clone()));
    }
}

fn wait_for_answers(script: &mut AttackScript) {
    script.wait_for("the answers", |script| script.world.clients.calls.is_empty());
}

fn unaccepted(script: &AttackScript, payments: &[Payment]) -> Vec<Payment> {
    let ledger_checker = &script.world.ledger_checker;
    payments
        .iter()
        .filter(|payment| !ledger_checker.was_accepted(payment.id(), ledger_checker.moment()))
        .cloned()
        .collect()
}

/// A Claim or a Commit that the tap saw go to the shard's first leader, with the last reply from there.
struct TappedRequest {
    call: (NodeId, u64),
    payment: PaymentId,
    reply: Option<ShardReply>,
}

/// Returns the recorded requests for these payments, in the order in which they were first sent.
fn requests(script: &AttackScript, payments: &[Payment]) -> Vec<TappedRequest> {
    let mut seen: Vec<TappedRequest> = Vec::new();
    for packet in &script.world.tap.as_ref().expect("a tap was set").copies {
        match &packet.message {
            LaneMessage::Requests { group: SHARD, from, requests } => {
                for request in requests.iter() {
                    let (Op::Write(write) | Op::Offer(write)) = &request.op else { continue };
                    let payment = match write {
                        Write::Claim { payment, .. } => *payment,
                        Write::Commit { payment, .. } => payment.id(),
                        _ => continue,
                    };
                    let call = (from.node, request.call);
                    if payments.iter().any(|it| it.id() == payment) && seen.iter().all(|it| it.call != call) {
                        seen.push(TappedRequest { call, payment, reply: None });
                    }
                }
            }
            LaneMessage::Replies { group: SHARD, to, replies, .. } => {
                for &(call, reply) in replies {
                    if let Some(request) = seen.iter_mut().find(|it| it.call == (to.node, call)) {
                        request.reply = Some(reply);
                    }
                }
            }
            _ => {}
        }
    }
    seen
}
