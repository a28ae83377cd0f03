//! One stream to one node, without the SDK's retries, pacing and failover, which could hide what the node does.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::oneshot;
use tollgate_client::{Connection, Endpoint, RequestSender};
use tollgate_payment::{ClientRequest, ClientResponse};

use crate::support::PATIENCE;

/// With the time at which it came.
pub type Answer = (ClientResponse, Instant);

pub struct PlainStream {
    requests: RequestSender,
    next_tag: AtomicU64,
    waiting: Arc<Mutex<HashMap<u64, oneshot::Sender<Answer>>>>,
}

impl PlainStream {
    pub async fn open(endpoint: &Endpoint) -> Self {
        let (requests, mut responses) = Connection::open(endpoint).await.unwrap().stream().await.unwrap();
        let stream = Self { requests, next_tag: AtomicU64::new(0), waiting: Arc::default() };
        let waiting = stream.waiting.clone();
        tokio::spawn(async move {
            while let Ok(answers) = responses.next().await {
                for (tag, response) in answers {
                    _ = waiting.lock().unwrap().remove(&tag).unwrap().send((response, Instant::now()));
                }
            }
            waiting.lock().unwrap().clear();
        });
        stream
    }

    /// Sends the requests as one batch, and returns their answers in the same order.
    pub async fn ask(&self, requests: Vec<ClientRequest<Bytes>>) -> Vec<Answer> {
        let tag = |request| {
            let (tag, (tell, answer)) = (self.next_tag.fetch_add(1, Ordering::Relaxed), oneshot::channel());
            self.waiting.lock().unwrap().insert(tag, tell);
            ((tag, request), answer)
        };
        let (tagged, answers): (Vec<_>, Vec<_>) = requests.into_iter().map(tag).unzip();
        self.requests.send(tagged).await.unwrap();
        let answers = tokio::time::timeout(PATIENCE, try_join_all(answers)).await;
        answers.expect("the node answers").expect("the stream stays open")
    }
}
