//! A receiver of webhooks, which checks each with the Standard Webhooks project's own library.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use axum::{Router, body::Bytes, extract::State};
use parking_lot::Mutex;
use serde_json::Value;
use standardwebhooks::Webhook;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

#[derive(Clone, Default)]
pub enum Behaviour {
    #[default]
    Accept,
    Fail,
    Hang,
    RedirectTo(String),
}

pub struct Receiver {
    pub url: String,
    record: Arc<Mutex<Record>>,
    server: JoinHandle<()>,
}

#[derive(Default)]
struct Record {
    behaviour: Behaviour,
    requests: usize,
    badly_signed: usize,
    accepted: Vec<(Instant, Value)>,
}

impl Receiver {
    pub const SECRET: &str = "whsec_b25seSBmb3IgdGhlIHRlc3RzIG9mIFRvbGxnYXRl";

    pub async fn start(behaviour: Behaviour) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}/hook", listener.local_addr()?);
        let record = Arc::new(Mutex::new(Record { behaviour, ..Record::default() }));
        let routes = Router::new().fallback(receive).with_state(record.clone());
        Ok(Self { url, record, server: tokio::spawn(async { _ = axum::serve(listener, routes).await }) })
    }

    pub fn behave(&self, behaviour: Behaviour) {
        self.record.lock().behaviour = behaviour;
    }

    /// Forgets every request so far, and accepts from now on.
    pub fn reset(&self) {
        *self.record.lock() = Record::default();
    }

    pub fn requests(&self) -> usize {
        self.record.lock().requests
    }

    /// When each body was accepted. Its `webhook-id` has been added to it as `id`.
    pub fn accepted(&self) -> Vec<(Instant, Value)> {
        let record = self.record.lock();
        assert_eq!(record.badly_signed, 0, "some webhooks were badly signed");
        record.accepted.clone()
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.server.abort();
    }
}

async fn receive(State(record): State<Arc<Mutex<Record>>>, headers: HeaderMap, body: Bytes) -> Response {
    let is_sound = Webhook::new(Receiver::SECRET).and_then(|it| it.verify(&body, &headers)).is_ok();
    let behaviour = {
        let mut record = record.lock();
        record.requests += 1;
        record.badly_signed += usize::from(!is_sound);
        record.behaviour.clone()
    };
    match behaviour {
        Behaviour::Accept => {
            let mut event: Value = serde_json::from_slice(&body).unwrap_or_default();
            event["id"] = headers.get("webhook-id").and_then(|it| it.to_str().ok()).into();
            record.lock().accepted.push((Instant::now(), event));
            StatusCode::NO_CONTENT.into_response()
        }
        Behaviour::Fail => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
        Behaviour::Hang => std::future::pending().await,
        Behaviour::RedirectTo(url) => Redirect::temporary(&url).into_response(),
    }
}
