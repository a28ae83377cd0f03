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
mod order;
mod pace;
mod pool;
mod round;

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::sync::{mpsc, oneshot};
use tollgate_client::Client;
use tollgate_index_store::Layout;

use self::lane::{Lane, Request};
pub(crate) use self::order::{MOST_PARTS, Obstacle, Order, PART_PAYEES, Part, Refund, Verdict, payees_in};
use self::pace::Pace;
use crate::Index;

const QUEUED_REQUESTS: usize = 4_096;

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
                Verdict::wait("the index cannot use its database, or cannot reach the cluster");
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
