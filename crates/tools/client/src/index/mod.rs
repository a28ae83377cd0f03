//! A client of `tollgate index`, which knows each owner's money. docs/balances.md describes its API.
//!
//! A balance or a list counts every payment that was acked before the call. Every request is safe to repeat, so it is made
//! again until the deadline. An answer is about one asset: the founding one, or that of [`Index::of`].

mod replies;
mod times;
mod webhook;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{Stream, TryStreamExt, stream};
use reqwest::{RequestBuilder, Response, Url};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::json;
use thiserror::Error;
use tokio::time::{Instant, sleep};
use tollgate_payment::{Address, Amount, Asset, Input, LedgerId, PaymentId, PaymentRequest};

pub(crate) use self::replies::Extent;
pub use self::replies::{Balance, Entry, ListedWebhook, OwnCoin, Webhook, Whole};
use self::replies::{BalanceList, CoinPage, EntryPage, InAsset, Paged, WebhookList};
pub use self::times::read_time;
pub use self::webhook::{BadWebhook, Event};
use crate::{ConnectionError, Endpoint, Timeouts};

/// The index of `tollgate up`.
pub const LOCAL_INDEX: &str = "http://127.0.0.1:11400";

/// The longest that one request asks the index to wait.
const POLL: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(250);

type Query = Vec<(&'static str, String)>;

#[derive(Debug, Error)]
pub enum IndexError {
    #[error("cannot use these settings for the index")]
    Settings(#[from] reqwest::Error),
    /// The deadline passed.
    #[error("the index at {0} is unavailable: {1}")]
    Unavailable(String, String),
    #[error("the index refused: {message} ({code})")]
    Refused { code: String, message: String },
    #[error("the index is of another ledger, {0}")]
    OtherLedger(LedgerId),
    #[error("the index knows no assets, so upgrade it")]
    NoAssets,
    #[error("the index began after that payment, so it may lack its refunds")]
    BeganLater,
    /// Only the caller knows whether its request is newer than this timestamp, and so is unpaid.
    #[error(
        "the index began from an export at timestamp {0}, and the invoice may have been paid before that"
    )]
    MaybePaidEarlier(u128),
}

/// Why one attempt has failed, in the form of the index's errors.
#[derive(Debug, Clone, Deserialize)]
pub(crate) struct Failure {
    pub code: String,
    pub message: String,
    pub retry: bool,
}

impl Failure {
    pub fn passing(why: impl ToString) -> Self {
        Self { code: String::new(), message: why.to_string(), retry: true }
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        Self::passing(ConnectionError::root_cause(&error))
    }
}

/// Clones share their connections.
#[derive(Debug, Clone)]
pub struct Index {
    endpoint: Endpoint,
    http: reqwest::Client,
    deadline: Duration,
    pub(crate) asset: Asset,
}

/// The reference that marks a refund of this payment. A whole ID would not fit.
pub fn refund_reference(payment: PaymentId) -> String {
    format!("{}{}", tollgate_payment::REFUND_PREFIX, hex::encode(&payment.0[..28]))
}

impl Index {
    /// The token needs the `feed` scope for the owners that it asks about.
    pub fn new(endpoint: Endpoint) -> Result<Self, IndexError> {
        let http = endpoint.http()?.redirect(reqwest::redirect::Policy::none()).build()?;
        Ok(Self { endpoint, http, deadline: Timeouts::default().deadline, asset: Asset::FOUNDING })
    }

    /// The same index, for balances, coins and histories in this asset.
    pub fn of(&self, asset: Asset) -> Self {
        Self { asset, ..self.clone() }
    }

    /// The time limit for one request, with all its retries.
    pub fn with_deadline(self, deadline: Duration) -> Self {
        Self { deadline: crate::client::bounded(deadline), ..self }
    }

    pub async fn check_ledger(&self, expected: LedgerId) -> Result<(), IndexError> {
        #[derive(Deserialize)]
        struct Status {
            ledger: LedgerId,
        }
        let Status { ledger } =
            self.ask(|| self.http.get(format!("{}/v1/index?any_database=true", self.endpoint))).await?;
        if ledger == expected { Ok(()) } else { Err(IndexError::OtherLedger(ledger)) }
    }

    pub async fn balance(&self, owner: Address) -> Result<Balance, IndexError> {
        self.get(owner, "balance", &fresh()).await
    }

    /// The balance in each asset that the owner has ever held.
    pub async fn balances(&self, owner: Address) -> Result<BTreeMap<Asset, u128>, IndexError> {
        let list: BalanceList = self.ask(|| self.http.get(self.url(owner, "balances?wait_for=now"))).await?;
        Ok(list.balances.into_iter().map(|it| (it.asset, it.reply.balance.0)).collect())
    }

    /// Few of the owner's coins that cover `amount`, or else its largest. Asking reserves nothing.
    pub async fn coins_for(&self, owner: Address, amount: Amount) -> Result<Vec<Input>, IndexError> {
        let query = [fresh(), vec![("amount", amount.to_string())]].concat();
        Ok(self.get::<CoinPage>(owner, "coins", &query).await?.inputs(owner, self.asset))
    }

    /// All the owner's coins, largest first.
    pub async fn coins(&self, owner: Address) -> Result<Vec<Input>, IndexError> {
        self.pages_of::<CoinPage>(owner, "coins", first_page())
            .map_ok(|it| it.inputs(owner, self.asset))
            .try_concat()
            .await
    }

    pub(crate) async fn balance_at(&self, owner: Address, time_us: u64) -> Result<Balance, IndexError> {
        self.get(owner, "balance", &vec![("at", time_us.to_string())]).await
    }

    /// The timestamp of the export from which the index began, or zero. It is `None` if the index may lack payments that were
    /// made since this time of the wall clock. No timestamp shows that, since ledger time lags after an outage.
    pub async fn start_before(&self, owner: Address, clock_us: u64) -> Result<Option<u64>, IndexError> {
        let page = self.get::<EntryPage>(owner, "payments", &vec![("limit", "1".into())]).await?;
        let has_all = page.start_us.0 == 0 || page.start_clock_us.is_some_and(|it| it.0 < clock_us.into());
        Ok(has_all.then_some(page.start_us.0 as u64))
    }

    /// The owner's payments from this timestamp to the present, with the coins that they spent.
    pub(crate) fn pages_with_spent(
        &self,
        owner: Address,
        from_us: u64,
    ) -> impl Stream<Item = Result<EntryPage, IndexError>> {
        self.pages(
            owner,
            [first_page(), vec![("from", from_us.to_string()), ("with_spent", "true".into())]].concat(),
        )
    }

    /// The owner's payments, oldest first. `from` is a date, an RFC 3339 time or Unix microseconds. It fails with
    /// `before_start` if the index began from an export, unless `from` is later than that.
    pub fn history(
        &self,
        owner: Address,
        from: Option<&str>,
    ) -> impl Stream<Item = Result<Entry, IndexError>> {
        self.entries(owner, from, None)
    }

    /// Those of [`Self::history`] that have exactly this reference. An empty one takes a reading of them all.
    pub fn history_with(
        &self,
        owner: Address,
        from: Option<&str>,
        reference: &str,
    ) -> impl Stream<Item = Result<Entry, IndexError>> {
        let entries = self.entries(owner, from, Some(reference).filter(|it| !it.is_empty()));
        entries.try_filter(move |it| std::future::ready(it.reference == reference.as_bytes()))
    }

    fn entries(
        &self,
        owner: Address,
        from: Option<&str>,
        reference: Option<&str>,
    ) -> impl Stream<Item = Result<Entry, IndexError>> {
        let mut query = [first_page(), vec![("from", from.unwrap_or("0").into())]].concat();
        query.extend(reference.map(|it| ("reference", it.into())));
        self.pages(owner, query).map_ok(|page| stream::iter(page.payments.into_iter().map(Ok))).try_flatten()
    }

    /// The first payment that settles the request, or `None` if none was acked before `timeout` had passed.
    pub async fn wait_for_invoice(
        &self,
        request: &PaymentRequest,
        timeout: Duration,
    ) -> Result<Option<Entry>, IndexError> {
        let (started, mut from, mut start_us) = (Instant::now(), None, 0);
        self.check_ledger(request.ledger()).await?;
        let index = self.of(request.asset());
        loop {
            let wait_s = timeout.saturating_sub(started.elapsed()).min(POLL).as_secs_f64().ceil();
            let is_last = wait_s == 0.0;
            let mut query = vec![("reference", request.reference().into())];
            if is_last {
                // The index may be behind, so "no" needs an answer that counts every ack.
                query.extend(fresh());
            } else {
                query.extend([("wait_for_match", "true".into()), ("timeout_s", wait_s.to_string())]);
                query.extend(from.take());
            }
            let mut pages = std::pin::pin!(index.pages(request.address(), query));
            while let Some(page) = pages.try_next().await? {
                if let Some(entry) = page.payments.into_iter().find(|it| it.settles(request)) {
                    return Ok(Some(entry));
                }
                start_us = page.start_us.0;
                // A payment that falls short would match again at once.
                from = Some(("from", (page.extent.complete_until_us.0 + 1).to_string()));
            }
            if is_last {
                return if start_us == 0 { Ok(None) } else { Err(IndexError::MaybePaidEarlier(start_us)) };
            }
        }
    }

    /// How much the owner has refunded of the payment with this ID and timestamp.
    pub async fn refunded(
        &self,
        owner: Address,
        id: PaymentId,
        timestamp_us: u64,
    ) -> Result<u128, IndexError> {
        Ok(self.refunds(owner, id, timestamp_us).await?.iter().map(|it| it.sent.0).sum())
    }

    /// A sale that a restore lost, and that was sent again, is later than the refunds which were kept.
    pub(crate) async fn refunds(
        &self,
        owner: Address,
        id: PaymentId,
        timestamp_us: u64,
    ) -> Result<Vec<Entry>, IndexError> {
        let query = [first_page(), vec![("reference", refund_reference(id))]].concat();
        let refunds_in = async |page: EntryPage| {
            let earliest_us = if page.extent.may_have_lost(id) { 0 } else { timestamp_us };
            match page.start_us.0 > 0 && page.start_us.0 >= earliest_us.into() {
                true => Err(IndexError::BeganLater),
                false => Ok(Vec::from_iter(page.payments.into_iter().filter(|it| it.sent.0 > 0))),
            }
        };
        self.pages(owner, query).and_then(refunds_in).try_concat().await
    }

    /// Has the owner's later payments sent to `url`. Keep the secret, for [`Event::verify`].
    pub async fn set_webhook(&self, owner: Address, url: &str) -> Result<Webhook, IndexError> {
        let request = |query: &str| {
            self.http.post(self.url(owner, &format!("webhooks?{query}"))).json(&json!({ "url": url }))
        };
        self.change_webhooks(owner, request, Response::json).await
    }

    pub async fn webhooks(&self, owner: Address) -> Result<Vec<ListedWebhook>, IndexError> {
        Ok(self.ask::<WebhookList>(|| self.http.get(self.url(owner, "webhooks"))).await?.webhooks)
    }

    /// Removes a webhook, with all that it has yet to be sent. It succeeds if the webhook is gone already.
    pub async fn delete_webhook(&self, owner: Address, webhook: &ListedWebhook) -> Result<(), IndexError> {
        let request =
            |query: &str| self.http.delete(self.url(owner, &format!("webhooks/{}?{query}", webhook.id)));
        match self.change_webhooks(owner, request, |_| async { Ok(()) }).await {
            Err(IndexError::Refused { code, .. }) if code == "no_such_webhook" => Ok(()),
            outcome => outcome,
        }
    }

    /// The request names the revision that it follows, so a copy of it that comes late undoes nothing.
    async fn change_webhooks<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        owner: Address,
        request: impl Fn(&str) -> RequestBuilder,
        read: fn(Response) -> F,
    ) -> Result<T, IndexError> {
        self.persist(|| async {
            let list: WebhookList =
                self.send(self.http.get(self.url(owner, "webhooks")), Response::json).await?;
            self.send(request(&format!("revision={}", list.revision)), read).await
        })
        .await
    }

    fn pages(&self, owner: Address, mut query: Query) -> impl Stream<Item = Result<EntryPage, IndexError>> {
        query.push(("order", "oldest".into()));
        self.pages_of(owner, "payments", query)
    }

    fn pages_of<T: DeserializeOwned>(
        &self,
        owner: Address,
        route: &'static str,
        query: Query,
    ) -> impl Stream<Item = Result<T, IndexError>> {
        stream::try_unfold(Some(query), move |query| async move {
            let Some(query) = query else { return Ok(None) };
            let Paged { page, next_cursor } = self.get(owner, route, &query).await?;
            Ok(Some((page, next_cursor.map(|cursor| next_page(query, cursor)))))
        })
    }

    fn url(&self, owner: Address, route: &str) -> String {
        format!("{}/v1/owners/{owner}/{route}", self.endpoint)
    }

    async fn get<T: DeserializeOwned>(
        &self,
        owner: Address,
        route: &str,
        query: &Query,
    ) -> Result<T, IndexError> {
        let asset = (!self.asset.is_founding()).then(|| ("asset", self.asset.to_string()));
        let url = Url::parse_with_params(&self.url(owner, route), query.iter().chain(&asset))
            .map_err(|error| IndexError::Unavailable(self.endpoint.to_string(), error.to_string()))?;
        let InAsset { asset, reply } = self.ask(|| self.http.get(url.clone())).await?;
        if asset == self.asset { Ok(reply) } else { Err(IndexError::NoAssets) }
    }

    /// One try.
    pub(crate) async fn post<T: DeserializeOwned>(&self, route: &str, json: String) -> Result<T, Failure> {
        let request = self.http.post(format!("{}/v1/{route}", self.endpoint));
        self.send(
            request.header(reqwest::header::CONTENT_TYPE, "application/json").body(json),
            Response::json,
        )
        .await
    }

    async fn ask<T: DeserializeOwned>(&self, request: impl Fn() -> RequestBuilder) -> Result<T, IndexError> {
        self.persist(|| self.send(request(), Response::json)).await
    }

    async fn send<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        request: RequestBuilder,
        read: fn(Response) -> F,
    ) -> Result<T, Failure> {
        let request = self.endpoint.token().into_iter().fold(request, RequestBuilder::bearer_auth);
        let response = request.timeout(POLL + Timeouts::default().patience).send().await?;
        if response.status().is_success() { Ok(read(response).await?) } else { Err(response.json().await?) }
    }

    async fn persist<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, IndexError> {
        let deadline = Instant::now() + self.deadline;
        loop {
            let why = match attempt().await {
                Ok(reply) => return Ok(reply),
                Err(Failure { retry: true, message, .. }) => message,
                Err(Failure { code, message, .. }) => return Err(IndexError::Refused { code, message }),
            };
            if Instant::now() + RETRY_AFTER >= deadline {
                return Err(IndexError::Unavailable(self.endpoint.to_string(), why));
            }
            sleep(RETRY_AFTER).await;
        }
    }
}

fn fresh() -> Query {
    vec![("wait_for", "now".into())]
}

fn first_page() -> Query {
    [fresh(), vec![("limit", "1000".into())]].concat()
}

fn next_page(mut query: Query, cursor: String) -> Query {
    query.retain(|(name, _)| !matches!(*name, "wait_for" | "wait_for_match" | "cursor"));
    query.push(("cursor", cursor));
    query
}
