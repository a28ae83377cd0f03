//! One call for each route.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use reqwest::{Method, RequestBuilder, Response};
use serde::{Deserialize, de::DeserializeOwned};
use tollgate_admin_api::{CHALLENGE_HEADER, OwnerState, PROOF_HEADER, Statement, request_statement};
use tollgate_client::Endpoint;
use tollgate_payment::{
    Appointment, Asset, Charter, Issuer, OrderRecord, PaymentId, PublicKey, Rotation, SignedOrder,
};
use tollgate_pki::Authority;
use tollgate_trace::Span;

use crate::{
    Abandoned, AddWitness, Alarm, Audit, Authorities, ClusterStatus, CredentialInfo, Doubts, FormatRaise,
    FreezeSummary, Issued, Issuers, NodeStats, RaiseSchedule, Removed, RollCall, Settings, Signer,
    WitnessList,
};

const CONNECT_WITHIN: Duration = Duration::from_secs(3);
const AUDIT_EVERY: Duration = Duration::from_millis(250);
/// A short timeout is enough, since a node lists its own alarms without asking others. A hung node must not delay the
/// report on the rest.
const ALARMS_WITHIN: Duration = Duration::from_secs(5);
const ANSWER_WITHIN: Duration = Duration::from_secs(25);
/// A node closes a connection that has been idle for 10 s, and a request that crosses that close is lost.
const REUSE_WITHIN: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot reach the node")]
    Unreachable(#[from] reqwest::Error),
    #[error("{message}")]
    Refused { code: String, message: String, retry: bool },
}

impl Error {
    /// Whether the request may have been carried out all the same.
    pub fn leaves_doubt(&self) -> bool {
        match self {
            Self::Unreachable(error) => !error.is_connect(),
            Self::Refused { code, retry, .. } => *retry && code != "starting" && code != "orders_busy",
        }
    }
}

#[derive(Clone)]
pub struct Admin {
    endpoint: Endpoint,
    http: reqwest::Client,
    authority: Option<Arc<Authority>>,
}

impl Admin {
    pub fn new(endpoint: Endpoint) -> Result<Self, Error> {
        let http = endpoint.http()?.connect_timeout(CONNECT_WITHIN).timeout(ANSWER_WITHIN);
        Ok(Self { endpoint, http: http.pool_idle_timeout(REUSE_WITHIN).build()?, authority: None })
    }

    /// If this folder has `ca.key`, that signs the requests whose token no node can confirm, as after a restart in an outage.
    pub fn with_key_in(self, admin_dir: &Path) -> Self {
        Self { authority: Authority::load(admin_dir).ok().map(Arc::new), ..self }
    }

    pub fn url(&self) -> &str {
        self.endpoint.url()
    }

    /// Returns once the node knows all that the directory had decided before the call. Any route that answers from the directory
    /// sees to that, and this is the smallest.
    pub async fn catch_up(&self) -> Result<(), Error> {
        self.freezes().await.map(drop)
    }

    pub async fn is_alive(&self) -> bool {
        self.send(self.request(Method::GET, "/livez")).await.is_ok()
    }

    pub async fn is_ready(&self) -> bool {
        self.send(self.request(Method::GET, "/readyz")).await.is_ok()
    }

    /// Succeeds only if every replica of every group has just said that it has caught up, and no zone holds a majority.
    pub async fn check_restartable(&self) -> Result<(), Error> {
        self.act(self.request(Method::GET, "/v1/restartable")).await
    }

    /// Like [`Self::check_restartable`], for a restart of one node and not of a zone.
    pub async fn check_node_restartable(&self) -> Result<(), Error> {
        self.act(self.request(Method::GET, "/v1/restartable/node")).await
    }

    pub async fn stats(&self) -> Result<NodeStats, Error> {
        self.fetch(self.request(Method::GET, "/v1/node")).await
    }

    /// In the text format of Prometheus.
    pub async fn metrics(&self) -> Result<String, Error> {
        Ok(self.send(self.request(Method::GET, "/metrics")).await?.text().await?)
    }

    /// For a node of another release, whose answers have other types.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.fetch(self.request(Method::GET, path)).await
    }

    pub async fn status(&self) -> Result<ClusterStatus, Error> {
        self.fetch(self.request(Method::GET, "/v1/admin/status")).await
    }

    /// What this node's own replicas are waiting for at this moment. It needs no directory.
    pub async fn own_alarms(&self) -> Result<Vec<Alarm>, Error> {
        self.fetch(self.request(Method::GET, "/v1/node/alarms").timeout(ALARMS_WITHIN)).await
    }

    /// A witness answers this too, and needs no token.
    pub async fn authorities(&self) -> Result<Authorities, Error> {
        self.fetch(self.request(Method::GET, Authorities::PATH).timeout(ALARMS_WITHIN)).await
    }

    /// Has the node ask every other node and every witness. It needs no directory.
    pub async fn roll_call(&self) -> Result<RollCall, Error> {
        self.fetch(self.request(Method::GET, "/v1/admin/roll-call").timeout(ALARMS_WITHIN)).await
    }

    /// Raises the cluster's format, if every node and witness has a newer one. That cannot be undone.
    pub async fn raise_format(&self) -> Result<FormatRaise, Error> {
        self.fetch(self.request(Method::POST, "/v1/admin/upgrade")).await
    }

    pub async fn raise_schedule(&self) -> Result<RaiseSchedule, Error> {
        self.fetch(self.request(Method::GET, "/v1/admin/upgrade/schedule")).await
    }

    /// Lets no raise of the format begin until it is released. Both may be repeated.
    pub async fn hold_format(&self) -> Result<(), Error> {
        self.act(self.request(Method::PUT, "/v1/admin/upgrade/hold")).await
    }

    pub async fn release_format(&self) -> Result<(), Error> {
        self.act(self.request(Method::DELETE, "/v1/admin/upgrade/hold")).await
    }

    /// The spans of these payments that this node still has.
    pub async fn spans(&self, payments: &[PaymentId]) -> Result<Vec<Span>, Error> {
        self.fetch(self.request(Method::POST, "/v1/node/spans").json(payments)).await
    }

    /// Audits the ledger once. Payments that are still settling show as problems.
    pub async fn audit(&self) -> Result<Audit, Error> {
        self.fetch(self.request(Method::GET, "/v1/admin/audit")).await
    }

    /// Repeats the audit until it finds no problem or `patience` runs out.
    pub async fn audit_when_quiet(&self, patience: Duration) -> Result<Audit, Error> {
        self.audit_until(patience, |audit| audit.problems.is_empty()).await
    }

    /// Repeats the audit until it `is_good` or `patience` runs out.
    pub async fn audit_until(
        &self,
        patience: Duration,
        is_good: impl Fn(&Audit) -> bool,
    ) -> Result<Audit, Error> {
        let deadline = Instant::now() + patience;
        loop {
            let audit = self.audit().await;
            let may_mend = match &audit {
                Ok(audit) => !is_good(audit),
                Err(error) => matches!(error, Error::Refused { retry: true, .. }),
            };
            if !may_mend || Instant::now() >= deadline {
                return audit;
            }
            tokio::time::sleep(AUDIT_EVERY).await;
        }
    }

    pub async fn issuers(&self) -> Result<Issuers, Error> {
        self.fetch(self.request(Method::GET, "/v1/admin/issuers?charters=true")).await
    }

    /// Returns once only the new issuer can mint, on every shard and after any restore. It may be repeated until the asset's next
    /// rotation has begun.
    pub async fn rotate(&self, rotation: &Rotation) -> Result<(), Error> {
        self.act(self.request(Method::POST, "/v1/admin/issuers").json(rotation)).await
    }

    /// Registers an asset that the ledger's present `issuer` also mints, redeems and recovers. That suits a test or a benchmark.
    pub async fn register_own(&self, issuer: &Issuer, asset: Asset, decimals: u8) -> Result<(), Error> {
        let (known, owner) = (self.issuers().await?, issuer.owner());
        let new = Appointment {
            charter: Some(Charter::new(asset, decimals, owner)),
            ..Appointment::new(known.rotations.len() as u32 + 1, owner, owner)
        };
        // An earlier call may have begun it.
        let begun = Appointment::latest_of(asset, &known.ledger, &known.rotations)
            .filter(|it| it.info() == new.info());
        self.rotate(&issuer.appoint(&known.ledger.id, begun.unwrap_or(new))).await
    }

    pub async fn freezes(&self) -> Result<FreezeSummary, Error> {
        self.fetch(self.request(Method::GET, "/v1/admin/freezes")).await
    }

    /// Returns once the order holds on every shard and after any restore. It may be repeated until a later order of the asset
    /// has finished, or one that undoes it has begun.
    pub async fn give_order(&self, signed: &SignedOrder) -> Result<(), Error> {
        self.act(self.request(Method::POST, "/v1/admin/freezes").json(signed)).await
    }

    /// Returns once the cluster has taken the order. It has finished when any later one has.
    pub async fn begin_order(&self, signed: &SignedOrder) -> Result<(), Error> {
        self.act(self.request(Method::POST, "/v1/admin/freezes?wait=false").json(signed)).await
    }

    pub async fn order(&self, number: u32) -> Result<OrderRecord, Error> {
        self.fetch(self.request(Method::GET, &format!("/v1/admin/freezes/orders/{number}"))).await
    }

    pub async fn is_frozen(&self, owner: PublicKey, asset: Asset) -> Result<bool, Error> {
        let path = format!("/v1/admin/freezes/owners/{owner}?asset={asset}");
        self.fetch(self.request(Method::GET, &path)).await.map(|it: OwnerState| it.is_frozen)
    }

    /// The assets that wait for an admin since a restore.
    pub async fn doubts(&self) -> Result<Doubts, Error> {
        self.fetch(self.request(Method::GET, "/v1/admin/doubts")).await
    }

    /// Every node learns of it within about a second. It may be repeated.
    pub async fn confirm(&self, asset: Asset) -> Result<(), Error> {
        self.act(self.request(Method::DELETE, &format!("/v1/admin/doubts?asset={asset}"))).await
    }

    /// Starts to empty the node with this name or ID.
    pub async fn drain(&self, node: &str) -> Result<(), Error> {
        self.act(self.request(Method::PUT, &format!("/v1/admin/nodes/{node}/drain"))).await
    }

    pub async fn undrain(&self, node: &str) -> Result<(), Error> {
        self.act(self.request(Method::DELETE, &format!("/v1/admin/nodes/{node}/drain"))).await
    }

    /// Refused with the code `data_needed` while some shard has no serving majority without the node.
    pub async fn remove(&self, node: &str) -> Result<Removed, Error> {
        self.fetch(self.request(Method::DELETE, &format!("/v1/admin/nodes/{node}"))).await
    }

    /// The node asks every witness. It needs no directory.
    pub async fn witnesses(&self) -> Result<WitnessList, Error> {
        self.fetch(self.request(Method::GET, "/v1/admin/witnesses")).await
    }

    pub async fn add_witness(&self, request: &AddWitness) -> Result<(), Error> {
        self.act(self.request(Method::POST, "/v1/admin/witnesses").json(request)).await
    }

    /// What this node wants signed with the next last resort. `None` in a cluster that is not secure.
    pub async fn challenge(&self) -> Result<Option<String>, Error> {
        let response = self.request(Method::GET, "/v1/admin/challenge").send().await?;
        // A node that cannot confirm the token gives the challenge with its refusal.
        match response.headers().get(CHALLENGE_HEADER).and_then(|it| it.to_str().ok()) {
            Some(challenge) => Ok(Some(challenge.into())),
            None => Ok(check(response).await?.json().await?),
        }
    }

    /// Abandons witnesses, or gives up lost nodes. It needs no directory, but a secure cluster needs its `authority`.
    pub async fn declare<T: Statement>(
        &self,
        statement: &T,
        authority: Option<&Authority>,
    ) -> Result<Abandoned, Error> {
        let mut request = self.request(Method::POST, T::PATH).json(statement);
        if let Some(authority) = authority
            && let Some(challenge) = self.challenge().await?
        {
            request = request.header(PROOF_HEADER, prove(authority, &challenge, &statement.text())?);
        }
        self.fetch(request).await
    }

    /// Makes a witness leave. It is removed once the status no longer lists it.
    pub async fn remove_witness(&self, name: &str) -> Result<(), Error> {
        self.act(self.request(Method::DELETE, &format!("/v1/admin/witnesses/{name}"))).await
    }

    /// Succeeds once no node or witness takes the certificate with this name, which the directory has revoked.
    pub async fn await_removal(&self, name: &str) -> Result<(), Error> {
        self.act(self.request(Method::GET, &format!("/v1/admin/removals/{name}"))).await
    }

    pub async fn credentials(&self) -> Result<Vec<CredentialInfo>, Error> {
        self.fetch(self.request(Method::GET, "/v1/admin/credentials")).await
    }

    /// Every node learns of it within about a second.
    pub async fn issue(&self, credential: &CredentialInfo) -> Result<Issued, Error> {
        self.fetch(self.request(Method::POST, "/v1/admin/credentials").json(credential)).await
    }

    /// Every node learns of it within about a second. It is listed and revoked like any credential.
    pub async fn register(&self, signer: &Signer) -> Result<(), Error> {
        self.act(self.request(Method::POST, "/v1/admin/signers").json(signer)).await
    }

    pub async fn revoke(&self, name: &str) -> Result<(), Error> {
        self.act(self.request(Method::DELETE, &format!("/v1/admin/credentials/{name}"))).await
    }

    pub async fn configure(&self, settings: &Settings) -> Result<(), Error> {
        self.act(self.request(Method::PUT, "/v1/admin/settings").json(settings)).await
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.endpoint.url()));
        match self.endpoint.token() {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }

    async fn fetch<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        Ok(self.send(request).await?.json().await?)
    }

    async fn act(&self, request: RequestBuilder) -> Result<(), Error> {
        self.send(request).await.map(drop)
    }

    /// A node that answers with a challenge has done nothing, so the request is signed and sent again.
    async fn send(&self, request: RequestBuilder) -> Result<Response, Error> {
        let request = request.build()?;
        let again = self.authority.as_ref().and_then(|authority| Some((authority, request.try_clone()?)));
        let mut response = self.http.execute(request).await?;
        let challenge = response.headers().get(CHALLENGE_HEADER).and_then(|it| it.to_str().ok());
        if let Some((challenge, (authority, request))) = challenge.zip(again) {
            let statement = request_statement(request.method().as_str(), request.url().path());
            let proof = prove(authority, challenge, &statement)?;
            let request = RequestBuilder::from_parts(self.http.clone(), request);
            response = request.header(PROOF_HEADER, proof).send().await?;
        }
        check(response).await
    }
}

fn prove(authority: &Authority, challenge: &str, statement: &str) -> Result<String, Error> {
    authority.prove(challenge, statement).map_err(|error| Error::Refused {
        code: "proof_needed".into(),
        message: error.to_string(),
        retry: false,
    })
}

async fn check(response: Response) -> Result<Response, Error> {
    #[derive(Deserialize)]
    struct Body {
        code: String,
        message: String,
        retry: bool,
    }

    let Err(failed) = response.error_for_status_ref() else { return Ok(response) };
    let Body { code, message, retry } = response.json().await.map_err(|_| failed)?;
    Err(Error::Refused { code, message, retry })
}
