//! Sends the orders of concurrent calls to the index in one request. It never retries.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use serde::Deserialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::sleep;

use super::order::{Answer, MAX_PAYEES, Order};
use crate::index::{Failure, Index};

const MAX_ORDERS: usize = 1000;
/// While this many requests are young, further orders gather.
const YOUNG_REQUESTS: usize = 4;
/// The index holds a request whose orders must all wait, and that must not hold up others.
const YOUNG_FOR: Duration = Duration::from_millis(100);
/// Half of what the index allows one token.
const OPEN_REQUESTS: usize = 128;

struct Question {
    json: String,
    payees: usize,
    reply: oneshot::Sender<Result<Answer, Failure>>,
}

/// Its task ends with its last clone.
#[derive(Debug, Clone)]
pub(super) struct Gatherer(mpsc::Sender<Question>);

impl Gatherer {
    pub fn spawn(index: Index) -> Self {
        let (sender, questions) = mpsc::channel(YOUNG_REQUESTS * MAX_ORDERS);
        tokio::spawn(gather(index, questions));
        Self(sender)
    }

    pub async fn ask(&self, order: &Order) -> Result<Answer, Failure> {
        let (reply, answer) = oneshot::channel();
        let json = serde_json::to_string(order).expect("an order is JSON");
        _ = self.0.send(Question { json, payees: order.payees(), reply }).await;
        answer.await.unwrap_or_else(|_| Err(Failure::passing("the index left an order unanswered")))
    }
}

async fn gather(index: Index, mut questions: mpsc::Receiver<Question>) {
    let [young, open] = [YOUNG_REQUESTS, OPEN_REQUESTS].map(|count| Arc::new(Semaphore::new(count)));
    let mut left_over = None;
    while let (Ok(open), Ok(young)) =
        (open.clone().acquire_owned().await, young.clone().acquire_owned().await)
    {
        let mut next = match left_over.take() {
            None => questions.recv().await,
            left_over => left_over,
        };
        if next.is_none() {
            return;
        }
        let (mut batch, mut payees) = (Vec::new(), 0);
        while let Some(question) = next {
            if batch.len() == MAX_ORDERS || payees + question.payees > MAX_PAYEES {
                left_over = Some(question);
                break;
            }
            payees += question.payees;
            batch.push(question);
            next = questions.try_recv().ok();
        }
        batch.retain(|it| !it.reply.is_closed());
        if !batch.is_empty() {
            tokio::spawn(send(index.clone(), batch, young, open));
        }
    }
}

async fn send(index: Index, batch: Vec<Question>, young: OwnedSemaphorePermit, _open: OwnedSemaphorePermit) {
    #[derive(Deserialize)]
    struct Reply {
        results: Vec<Answer>,
    }
    let orders = Vec::from_iter(batch.iter().map(|it| it.json.as_str())).join(",");
    let request = Box::pin(index.post::<Reply>("transfers", format!(r#"{{"transfers":[{orders}]}}"#)));
    let first = select(request, Box::pin(sleep(YOUNG_FOR))).await;
    drop(young);
    let reply = match first {
        Either::Left((reply, _)) => reply,
        Either::Right((_, request)) => request.await,
    };
    match reply {
        Ok(Reply { results }) if results.len() == batch.len() => {
            batch.into_iter().zip(results).for_each(|(question, answer)| _ = question.reply.send(Ok(answer)))
        }
        Ok(_) => {}
        Err(failure) => batch.into_iter().for_each(|question| _ = question.reply.send(Err(failure.clone()))),
    }
}
