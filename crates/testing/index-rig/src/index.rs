//! A process of `tollgate index`, and a client of its API.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use reqwest::{Certificate, Client, Method, RequestBuilder};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tollgate_local::LocalCluster;
use tollgate_payment::{Address, PublicKey};

const PATIENCE: Duration = Duration::from_secs(120);

/// Dropping it kills the process.
pub struct IndexProcess {
    command: Command,
    log: PathBuf,
    process: Option<Child>,
    /// With the admin's token.
    pub api: IndexApi,
}

#[derive(Clone)]
pub struct IndexApi {
    http: Client,
    pub url: String,
    token: Option<String>,
}

impl IndexProcess {
    /// Starts one. Those of one cluster need different numbers, which choose their ports.
    pub fn new(cluster: &LocalCluster, number: u16, databases: &[String], flags: &[&str]) -> Result<Self> {
        let address =
            SocketAddr::new(cluster.index_address().ip(), cluster.index_address().port() + 10 + number);
        Self::start_by(cluster.command(), cluster, address, databases, flags)
    }

    /// Starts one where the cluster's commands look for it. `command` names the program, and the cluster to it.
    pub fn for_wallets(command: Command, cluster: &LocalCluster) -> Result<Self> {
        let database = cluster.dir().join("wallets-index.sqlite").display().to_string();
        Self::start_by(command, cluster, cluster.index_address(), &[database], &[])
    }

    fn start_by(
        mut command: Command,
        cluster: &LocalCluster,
        address: SocketAddr,
        databases: &[String],
        flags: &[&str],
    ) -> Result<Self> {
        let log = cluster.dir().join(format!("index-{}.log", address.port()));
        command.args([
            "index",
            "--supervised",
            "--listen",
            &address.to_string(),
            "--database",
            &databases.join(","),
        ]);
        command
            .args(flags)
            .stdin(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(&log)?);
        let _already_installed = Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
        let (mut http, mut scheme) = (Client::builder().no_proxy(), "http");
        if cluster.spec().secure {
            command.arg("--tls-certificate").arg(cluster.node(0).dir().join(tollgate_pki::API_FILE));
            command.arg("--tls-key").arg(cluster.node(0).dir().join(tollgate_pki::API_KEY_FILE));
            (http, scheme) =
                (http.tls_certs_only([Certificate::from_pem(&fs::read(cluster.ca_path())?)?]), "https");
        }
        let api = IndexApi {
            http: http.build()?,
            url: format!("{scheme}://{address}"),
            token: cluster.admin_token().ok(),
        };
        let mut index = Self { command, log, process: None, api };
        index.start().map(|()| index)
    }

    /// Does nothing if it has been started and not killed.
    pub fn start(&mut self) -> Result<()> {
        if self.process.is_none() {
            self.process = Some(self.command.spawn()?);
        }
        Ok(())
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = process.kill();
            _ = process.wait();
        }
    }

    pub fn signal(&self, signal: Signal) {
        self.process.iter().for_each(|it| _ = kill_process(Pid::from_child(it), signal));
    }

    /// For its next start.
    pub fn command(&mut self) -> &mut Command {
        &mut self.command
    }

    /// Since its last start.
    pub fn cpu_time(&self) -> Duration {
        self.process.as_ref().map_or(Duration::ZERO, |it| crate::cpu_time(it.id()))
    }

    pub fn has_exited(&mut self) -> bool {
        self.process.as_mut().is_some_and(|it| !matches!(it.try_wait(), Ok(None)))
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }
}

impl Drop for IndexProcess {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            eprintln!("--- {}\n{}", self.log.display(), self.log());
        }
    }
}

impl IndexApi {
    pub fn with_token(&self, token: Option<&str>) -> Self {
        Self { token: token.map(String::from), ..self.clone() }
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.url));
        self.token.iter().fold(request, RequestBuilder::bearer_auth)
    }

    /// `rest` is what follows the address, such as `balance?wait_for=now`.
    pub fn about(&self, method: Method, owner: PublicKey, rest: &str) -> RequestBuilder {
        self.request(method, &format!("/v1/owners/{}/{rest}", Address(owner)))
    }

    /// The status and the body. It is sent again while the index is down, or asks for that.
    pub async fn answer(request: RequestBuilder) -> Result<(u16, Value)> {
        let began = Instant::now();
        loop {
            let attempt = async {
                let response = request.try_clone().expect("the body is in memory").send().await?;
                anyhow::Ok((
                    response.status().as_u16(),
                    serde_json::from_slice(&response.bytes().await?).unwrap_or_default(),
                ))
            };
            match attempt.await {
                Ok((status, body)) if !matches!(status, 429 | 503) => return Ok((status, body)),
                other if began.elapsed() > PATIENCE => bail!("the index does not answer: {other:?}"),
                _ => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    }

    pub async fn get(&self, owner: PublicKey, rest: &str) -> Result<Value> {
        Self::success(self.about(Method::GET, owner, rest)).await
    }

    /// Follows the cursors. `rest` must have a query.
    pub async fn pages(&self, owner: PublicKey, rest: &str, list: &str) -> Result<Vec<Value>> {
        let (mut page, mut items) = (self.get(owner, rest).await?, Vec::new());
        loop {
            items.extend(page[list].as_array().into_iter().flatten().cloned());
            let Some(cursor) = page["next_cursor"].as_str() else { return Ok(items) };
            page = self.get(owner, &format!("{rest}&cursor={cursor}")).await?;
        }
    }

    pub async fn set_webhook(&self, owner: PublicKey, url: &str, secret: &str) -> Result<Value> {
        Self::success(
            self.about(Method::POST, owner, "webhooks").json(&json!({ "url": url, "secret": secret })),
        )
        .await
    }

    /// Names the revision, as a URL that was removed needs.
    pub async fn set_webhook_again(&self, owner: PublicKey, url: &str, secret: &str) -> Result<Value> {
        let rest = format!("webhooks?revision={}", self.get(owner, "webhooks").await?["revision"]);
        Self::success(self.about(Method::POST, owner, &rest).json(&json!({ "url": url, "secret": secret })))
            .await
    }

    /// The result of a request with this one transfer.
    pub async fn transfer(&self, transfer: &Value) -> Result<Value> {
        let request = self.request(Method::POST, "/v1/transfers").json(&json!({ "transfers": [transfer] }));
        Ok(Self::success(request).await?["results"][0].take())
    }

    pub async fn status(&self) -> Result<Value> {
        Self::success(self.request(Method::GET, "/v1/index")).await
    }

    async fn success(request: RequestBuilder) -> Result<Value> {
        let (status, body) = Self::answer(request).await?;
        ensure!(status == 200, "the index has answered {status}: {body}");
        Ok(body)
    }
}

/// Reads one of the API's decimal strings.
#[track_caller]
pub fn number(value: &Value) -> i128 {
    value.as_str().and_then(|it| it.parse().ok()).unwrap_or_else(|| panic!("{value} is not a number"))
}
