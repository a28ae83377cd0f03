//! Transfers that pay once for each key, however many callers repeat them.
//!
//! Two copies of one body are one payment. So the index fixes one body for each key, and the caller signs and submits it.
//! **A key gets another body only once the feed shows that the last one can never be accepted:** it is complete beyond that
//! body's expiry, or has one of its coins spent. The body carries the key, so the feed also says which keys have paid.
//!
//! That needs every live body to be known, which the [`fence`] makes sure of. Each partition of a database has a [`lane`],
//! which decides requests in batches, by one [`round`] for each. `journal/decisions/transfers.md` has the argument.

mod book;
pub(crate) mod earlier;
mod fence;
mod lane;
mod pace;
mod pool;
mod round;

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::sync::{mpsc, oneshot};
use tollgate_client::Client;
use tollgate_index_store::{Account, Layout};
use tollgate_payment::{Output, Payment, PaymentId, TransferKey};

use self::lane::{Lane, Request};
use self::pace::Pace;
use crate::Index;
use crate::present::Moment;

const QUEUED_REQUESTS: usize = 4_096;

/// One payment that a caller wants: a transfer, a refund, or a part of a payout.
#[derive(Clone)]
pub(crate) struct Order {
    pub account: Account,
    pub key: TransferKey,
    pub nonce: u64,
    pub reference: Vec<u8>,
    /// They add up to less than 2^63, and none is the owner. An order without any only asks which payment has its key.
    pub payees: Vec<Output>,
    pub refund: Option<Refund>,
    /// How much the later parts of its payout will take, and how many they are.
    pub later: (u64, usize),
    /// It gets no new body from a database that has not reached this.
    pub needed: Moment,
    /// The ledger's time when its epoch began.
    pub opened_us: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Refund {
    /// What the sale paid the owner.
    pub sale: u64,
    /// The payee gets all that is left, whatever its amount says.
    pub is_rest: bool,
}

#[derive(Debug, Clone)]
pub(crate) enum Verdict {
    Paid(PaymentId),
    New(Payment),
    /// The key has had this body before, and it may have been accepted.
    Repeat(Payment),
    /// The coins are too many for one payment, so these must gather them first.
    Merge(Vec<Payment>),
    Wait(&'static str),
    /// It would begin a payout, by a balance that may lack earlier payments.
    NeedsPresent,
    Short {
        balance: u128,
    },
    KeyReused,
    /// The order has no payees, and its key has neither a payment nor a live body.
    Unused,
    ExceedsSale {
        left: u64,
    },
}

/// The lanes of one process.
pub(crate) struct Lanes {
    index: Arc<Index>,
    /// For each database and partition.
    queues: Vec<Vec<mpsc::Sender<Request>>>,
}

impl Lanes {
    pub fn start(index: Arc<Index>, client: &Client) -> Self {
        let pace = Arc::new(Pace::default());
        let start = |database: usize, partition: u32| {
            let (queue, requests) = mpsc::channel(QUEUED_REQUESTS);
            tokio::spawn(
                Lane::new(index.clone(), client.clone(), database, partition).run(requests, pace.clone()),
            );
            queue
        };
        let queues = index.databases.iter().enumerate();
        let queues = queues
            .map(|(number, it)| (0..it.partitions()).map(|part| start(number, part)).collect())
            .collect();
        Self { index, queues }
    }

    /// The verdicts are in the order of the orders.
    pub async fn decide(&self, orders: Vec<Order>) -> Vec<Verdict> {
        let mut verdicts =
            vec![
                Verdict::Wait("the index cannot use its database, or cannot reach the cluster");
                orders.len()
            ];
        let mut shares = std::collections::HashMap::<_, (Vec<usize>, Vec<Order>)>::new();
        for (position, order) in orders.into_iter().enumerate() {
            let database = Layout::database_of(&order.account.owner, self.queues.len());
            let partition = self.index.databases[database].partition_of(&order.account.owner);
            let share = shares.entry((database, partition as usize)).or_default();
            share.0.push(position);
            share.1.push(order);
        }
        let asks = shares.into_iter().map(async |((database, partition), (positions, orders))| {
            (positions, ask(&self.queues[database][partition], orders).await.unwrap_or_default())
        });
        for (positions, found) in join_all(asks).await {
            positions.into_iter().zip(found).for_each(|(position, it)| verdicts[position] = it);
        }
        verdicts
    }
}

/// A lane whose database hangs delays the request's other owners no longer than the cluster may.
async fn ask(queue: &mpsc::Sender<Request>, orders: Vec<Order>) -> Result<Vec<Verdict>> {
    let (reply, verdicts) = oneshot::channel();
    queue.try_send(Request { orders, reply }).ok().context("the lane is full")?;
    Ok(tokio::time::timeout(crate::ASK_WITHIN, verdicts).await??)
}
