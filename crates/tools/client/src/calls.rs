//! The task that runs a [`Client`](crate::Client)'s dispatcher, and what callers leave with it.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tollgate_payment::{ClientRequest, ClientResponse, RetryReason};
use tollgate_proto::MAX_BATCH_REQUESTS;

use crate::dispatch::{Dispatcher, Purpose};
use crate::{ConnectionError, Endpoint, TryError};

type Outcome = Result<ClientResponse, ConnectionError>;

/// The way to the task, which ends when this is dropped.
#[derive(Debug)]
pub(crate) struct Calls(mpsc::Sender<(Caller, ClientRequest<Bytes>)>);

pub(crate) struct Caller {
    outcome: Option<oneshot::Sender<Outcome>>,
    /// `None` if the first failure ends the call.
    trouble: Option<Arc<Mutex<Trouble>>>,
}

/// Why a call has no final answer so far.
#[derive(Default)]
pub(crate) struct Trouble {
    last: Option<(String, TryError)>,
    pub last_retry: Option<RetryReason>,
}

impl Trouble {
    pub fn note(&mut self, endpoint: &Endpoint, why: &TryError) {
        if let TryError::Retry(retry) = why {
            self.last_retry = Some(retry.reason);
        }
        self.last = Some((endpoint.url().to_owned(), why.clone()));
    }

    pub fn describe(&self) -> String {
        match (&self.last, self.last_retry) {
            (None, _) => ConnectionError::silent().to_string(),
            (Some((url, TryError::Connection(why))), Some(reason)) => {
                format!("{url}: {why}; before that: {reason}")
            }
            (Some((url, why)), _) => format!("{url}: {why}"),
        }
    }
}

impl Purpose for Caller {
    fn set_back(&mut self, endpoint: &Endpoint, why: &TryError) {
        let outcome = match (why, &self.trouble) {
            (TryError::Connection(error @ ConnectionError::Denied(_)), _)
            | (TryError::Connection(error), None) => Err(error.clone()),
            // The caller knows its request, and puts this in the right form.
            (TryError::Retry(retry), None) => {
                Ok(ClientResponse::Submit(tollgate_payment::Verdict::Retry(*retry)))
            }
            (_, Some(trouble)) => return trouble.lock().note(endpoint, why),
        };
        self.outcome.take().map(|caller| caller.send(outcome));
    }

    fn is_abandoned(&self) -> bool {
        self.outcome.as_ref().is_none_or(oneshot::Sender::is_closed)
    }
}

impl Calls {
    pub fn spawn(mut dispatcher: Dispatcher<Caller>) -> Self {
        let (sender, mut receiver) = mpsc::channel(MAX_BATCH_REQUESTS);
        tokio::spawn(async move {
            let mut new = Vec::new();
            loop {
                tokio::select! {
                    count = receiver.recv_many(&mut new, MAX_BATCH_REQUESTS) => if count == 0 { return },
                    () = dispatcher.ready() => {}
                }
                // Old news of a broken link must not count against the new calls.
                for reply in dispatcher.collect() {
                    reply.purpose.outcome.map(|caller| caller.send(Ok(reply.response)));
                }
                new.drain(..).for_each(|(caller, request)| dispatcher.ask(caller, request));
                dispatcher.dispatch();
            }
        });
        Self(sender)
    }

    /// With somewhere to note its `trouble`, the call goes on until it has a final answer or is denied access.
    pub async fn ask(&self, request: ClientRequest<Bytes>, trouble: Option<Arc<Mutex<Trouble>>>) -> Outcome {
        let (sender, outcome) = oneshot::channel();
        let caller = Caller { outcome: Some(sender), trouble };
        self.0.send((caller, request.clone())).await.map_err(|_| ConnectionError::closed())?;
        let response = outcome.await.map_err(|_| ConnectionError::closed())??;
        Ok(response.retry().map_or(response, |retry| request.deferred(retry)))
    }
}
