//! Asking through the HTTP API, by the protocol document alone.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use reqwest::header::RETRY_AFTER;
use serde_json::{Value, from_value, json};
use tokio::sync::Semaphore;
use tollgate_client::Endpoint;
use tollgate_payment::{
    ClientRequest, ClientResponse, CoinStatus, Input, PaymentStatus, Rejection, Retry, Verdict,
};

/// Bounds the requests in flight, since each takes a connection and the process may be limited to 1,024 files.
const REQUESTS_PER_ENDPOINT: usize = 64;
/// Longer than a pause, so that what a node says on waking is heard.
const PATIENCE: Duration = Duration::from_secs(25);

pub struct Http {
    client: reqwest::Client,
    endpoints: Vec<(Endpoint, Semaphore)>,
}

impl Http {
    /// For endpoints without TLS or credentials.
    pub fn new(endpoints: &[Endpoint]) -> Result<Self> {
        let _already_installed = Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
        let client = reqwest::Client::builder().timeout(PATIENCE).tls_certs_only([]).no_proxy().build()?;
        let endpoints = endpoints.iter().map(|it| (it.clone(), Semaphore::new(REQUESTS_PER_ENDPOINT)));
        Ok(Self { client, endpoints: endpoints.collect() })
    }

    /// `None` if no response came, and an error if one came that the protocol does not allow.
    pub async fn ask(
        &self,
        endpoint: usize,
        request: &ClientRequest<Bytes>,
    ) -> Result<Option<ClientResponse>> {
        let (endpoint, room) = &self.endpoints[endpoint];
        let (_room, url) = (room.acquire().await?, endpoint.url());
        let in_batch = matches!(request, ClientRequest::Submit(_)) && rand::random();
        let encoded = |bytes| json!({ "encoded": hex::encode(bytes) });
        let http_request = match request {
            ClientRequest::Submit(bytes) if in_batch => {
                self.client.post(format!("{url}/v1/batches")).json(&json!({ "payments": [encoded(bytes)] }))
            }
            ClientRequest::Submit(bytes) => {
                self.client.post(format!("{url}/v1/payments")).json(&encoded(bytes))
            }
            ClientRequest::Status(payment) => self.client.get(format!("{url}/v1/payments/{payment}")),
            ClientRequest::Coin(Input { coin, owner, amount, asset }) => {
                self.client.get(format!("{url}/v1/coins/{coin}?owner={owner}&amount={amount}&asset={asset}"))
            }
        };
        let Ok(http_response) = http_request.send().await else { return Ok(None) };
        let (code, names_delay) =
            (http_response.status().as_u16(), http_response.headers().contains_key(RETRY_AFTER));
        let Ok(body) = http_response.bytes().await else { return Ok(None) };
        let body: Value = serde_json::from_slice(&body)?;
        let response = match code {
            200 if in_batch => outcome(request, &body["outcomes"][0]),
            200 => success(request, &body),
            422 if !in_batch => rejection(&body),
            503 if !in_batch && names_delay => deferral(request, &body),
            _ => bail!("an HTTP response was {code} {body}"),
        };
        response.map(Some).with_context(|| format!("an HTTP response was {code} {body}"))
    }
}

fn outcome(request: &ClientRequest<Bytes>, outcome: &Value) -> Result<ClientResponse> {
    match outcome["status"].as_str() {
        Some("rejected") => rejection(&outcome["error"]),
        Some("retry") => deferral(request, &outcome["error"]),
        _ => success(request, outcome),
    }
}

fn success(request: &ClientRequest<Bytes>, body: &Value) -> Result<ClientResponse> {
    Ok(match (request, body["status"].as_str()) {
        (ClientRequest::Submit(_), Some("accepted")) => ClientResponse::Submit(Verdict::Accepted),
        (ClientRequest::Status(_), Some("accepted")) => ClientResponse::Status(PaymentStatus::Accepted),
        (ClientRequest::Status(_), Some("not_found")) => ClientResponse::Status(PaymentStatus::NotFound),
        (ClientRequest::Status(_), Some("expired")) => ClientResponse::Status(PaymentStatus::Expired),
        (ClientRequest::Coin(_), Some("spent_or_missing")) => {
            ClientResponse::Coin(CoinStatus::SpentOrMissing)
        }
        (ClientRequest::Coin(_), Some("not_found")) => ClientResponse::Coin(CoinStatus::NotFound),
        (ClientRequest::Coin(_), Some("unspent")) => {
            ClientResponse::Coin(CoinStatus::Unspent(from_value(body.clone())?))
        }
        _ => bail!("it does not answer the request"),
    })
}

fn rejection(error: &Value) -> Result<ClientResponse> {
    ensure!(error["retry"] == false, "a rejection is final");
    let (reason, input) = (from_value(error["code"].clone())?, from_value(error["input"].clone())?);
    Ok(ClientResponse::Submit(Verdict::Rejected(Rejection { reason, input })))
}

fn deferral(request: &ClientRequest<Bytes>, error: &Value) -> Result<ClientResponse> {
    ensure!(error["retry"] == true, "the outcome is open");
    let (reason, after_ms) =
        (from_value(error["code"].clone())?, from_value(error["retry_after_ms"].clone())?);
    let elsewhere = error["retry_elsewhere"] == true;
    Ok(request.deferred(Retry { reason, after_ms, elsewhere }))
}
