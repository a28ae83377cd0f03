//! Nodes that floods must keep off for a moment.
//!
//! A lane does its shards' work first and takes new questions with the time that is left. So the floods that
//! quick nodes let in could leave a slower one no time for its own modest clients. Such a node is *strained*.
//! It says so with its replies, and those who hear it turn away whatever a flood asks of that node's shards.

use std::time::{Duration, Instant};

use tollgate_payment::{PaymentId, Question, SignedPayment};
use tollgate_topology::{NodeId, RangeMap};

/// A node is believed for this long after it last said so.
const BELIEVED_FOR: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Strained(Vec<(NodeId, Instant)>);

impl Strained {
    pub fn hear(&mut self, now: Instant, node: NodeId) {
        self.0.retain(|&(other, until)| other != node && now < until);
        self.0.push((node, now + BELIEVED_FOR));
    }

    /// Whether a shard that the question needs has a replica on a strained node.
    pub fn would_burden(&self, now: Instant, shards: &RangeMap, question: &Question<SignedPayment>) -> bool {
        let burdens = |id: PaymentId| {
            let membership = &shards.route(id.prefix()).membership;
            self.0.iter().any(|&(node, until)| now < until && membership.on(node).is_some())
        };
        match question {
            Question::Submit(signed) => {
                burdens(signed.id()) || signed.payment().inputs().any(|input| burdens(input.coin.payment))
            }
            Question::Status(id) => burdens(*id),
            Question::Coin(coin) => burdens(coin.payment),
        }
    }
}
