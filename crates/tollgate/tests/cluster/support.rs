//! A cluster for one test, and short ways to make coins and payments on it.

use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tollgate_admin::{Admin, Audit, ShardStatus};
use tollgate_bench::{audit_when_quiet, endpoints_of, is_premature};
use tollgate_chaos::Network;
use tollgate_client::{Client, Endpoint, Error};
use tollgate_index_rig::IndexProcess;
use tollgate_local::{LocalCluster, Spec};
use tollgate_payment::{
    Amount, Asset, Draft, Expiry, Input, Ledger, Output, RejectReason, SecretKey, SignedPayment,
};
use tonic::transport::{Certificate, Channel, ClientTlsConfig};

/// The timeout for anything that has no promised time limit. It is long, since the machine may be small and busy.
pub const PATIENCE: Duration = Duration::from_secs(90);
/// One expiry for all tests, so that signing a draft twice gives the same payment.
pub static EXPIRY: LazyLock<Expiry> = LazyLock::new(|| Expiry::after(Duration::from_secs(55 * 60)));

pub struct TestCluster {
    pub index: Option<IndexProcess>,
    pub local: LocalCluster,
    /// It carries nothing unless the cluster is proxied.
    pub network: Network,
    pub endpoints: Vec<Endpoint>,
    /// One for each node, which talks to no other.
    pub clients: Vec<Client>,
    pub ledger: Ledger,
    pub issuer: SecretKey,
    /// Owns every coin, unless a test says otherwise.
    pub alice: SecretKey,
}

impl TestCluster {
    /// Three nodes, three witnesses and six shards.
    pub async fn start() -> Self {
        Self::start_as(Spec::new(3)).await
    }

    pub async fn start_as(spec: Spec) -> Self {
        Self::start_with_shards(6, spec).await
    }

    pub async fn start_with_shards(shards: usize, spec: Spec) -> Self {
        Self::start_by(&["init"], shards, spec).await
    }

    pub async fn start_by(init: &[&str], shards: usize, spec: Spec) -> Self {
        let binary = env!("CARGO_BIN_EXE_tollgate").into();
        let local = LocalCluster::temporary_by(
            Spec { binary, shards: Some(shards), cores_per_node: Some(2), ..spec },
            |dir, spec| LocalCluster::create_by(dir, spec, init),
        )
        .unwrap();
        Self::start_formed(local).await
    }

    pub async fn start_formed(mut local: LocalCluster) -> Self {
        let mut network = Network::default();
        for node in local.nodes().iter().chain(local.witnesses()).filter(|_| local.spec().proxied) {
            network.proxy(node.peer_address, node.peer_listen).await.unwrap();
        }
        local.start().await.unwrap();
        let endpoints = endpoints_of(&local).unwrap();
        let client = |endpoint: &Endpoint| Client::new([endpoint.clone()]).unwrap().with_deadline(PATIENCE);
        let clients = endpoints.iter().map(client).collect();
        let (ledger, issuer) = (local.ledger().unwrap(), local.issuer().unwrap());
        Self { index: None, local, network, endpoints, clients, ledger, issuer, alice: new_key() }
    }

    /// Starts the index that wallets ask.
    pub fn with_index(mut self) -> Self {
        self.index = Some(IndexProcess::for_wallets(self.local.command(), &self.local).unwrap());
        self
    }

    /// Any number picks some node.
    pub fn via(&self, node: usize) -> &Client {
        &self.clients[node % self.clients.len()]
    }

    pub fn admin(&self, node: usize) -> Admin {
        Admin::new(self.endpoints[node].clone()).unwrap().with_key_in(&self.local.admin_dir())
    }

    /// For a bare gRPC client of a secure cluster.
    pub fn grpc(&self, node: usize) -> tonic::transport::Endpoint {
        let ca = Certificate::from_pem(std::fs::read(self.local.ca_path()).unwrap());
        let node = Channel::from_shared(self.local.node(node).endpoint()).unwrap();
        node.tls_config(ClientTlsConfig::new().ca_certificate(ca)).unwrap()
    }

    pub async fn shards(&self) -> Vec<ShardStatus> {
        eventually("the cluster's status", async || self.admin(0).status().await.ok()).await.shards
    }

    /// With Alice's key and the issuer's, as needed. A draft that has not been given an expiry gets [`EXPIRY`].
    pub fn sign(&self, draft: &Draft) -> SignedPayment {
        let draft = draft.clone().expiring(draft.expiry.min(*EXPIRY));
        draft.seal().unwrap().sign(&self.ledger, &[&self.alice, &self.issuer]).unwrap()
    }

    /// A new payment from Alice to herself.
    pub fn spend(&self, inputs: &[Input]) -> SignedPayment {
        self.sign(&self.draft(inputs))
    }

    pub fn draft(&self, inputs: &[Input]) -> Draft {
        let sum = inputs.iter().map(|input| input.amount.get()).sum();
        Draft {
            nonce: rand::random(),
            expiry: *EXPIRY,
            ..Draft::repeatable_transfer(inputs.to_vec(), vec![to(&self.alice, sum)])
        }
    }

    /// Registers an asset with two decimals, which the cluster's issuer mints and redeems. So [`Self::sign`] serves for it.
    pub async fn register(&self, code: &str) -> Asset {
        let (asset, issuer) = (code.parse().unwrap(), (&self.issuer).into());
        eventually("the registration", async || self.admin(0).register_own(&issuer, asset, 2).await.ok())
            .await;
        asset
    }

    /// Coins of 10, each from a mint of its own, and so on any shards.
    pub async fn coins(&self, count: usize) -> Vec<Input> {
        let mints = (0..count).map(|_| self.sign(&Draft::mint(rand::random(), vec![to(&self.alice, 10)])));
        let mints: Vec<_> = mints.collect();
        self.accept_all(&mints).await;
        mints.iter().map(|mint| mint.payment().spend(0)).collect()
    }

    pub async fn coin_on(&self, shard: &ShardStatus, owner: &SecretKey) -> Input {
        let mint = self.sign(&with_home(shard, Draft::mint(0, vec![to(owner, 10)])));
        self.via(0).submit(&mint).await.unwrap();
        mint.payment().spend(0)
    }

    /// All at once, each through the next node.
    pub async fn submit_all(&self, payments: &[SignedPayment]) -> Vec<Result<(), Error>> {
        join_all(payments.iter().enumerate().map(|(n, payment)| self.via(n).submit(payment))).await
    }

    pub async fn accept_all(&self, payments: &[SignedPayment]) {
        self.submit_all(payments).await.into_iter().for_each(|answer| answer.unwrap());
    }

    /// An accepted mint with this lifetime. If the machine stalls for so long that it expires, it is signed again.
    pub async fn short_lived_mint(&self, node: usize, lifetime: Duration) -> SignedPayment {
        let attempt = async || {
            let draft = Draft::mint(rand::random(), vec![to(&self.alice, 1)]);
            let mint = self.sign(&draft.expiring(Expiry::after(lifetime)));
            match self.via(node).submit(&mint).await {
                Ok(()) => Some(mint),
                Err(error) if error.is_expired() && !is_premature(mint.id()) => None,
                Err(error) => panic!("{error}"),
            }
        };
        eventually("a mint to be accepted before its expiry", attempt).await
    }

    /// Tries to spend each coin again. Only this finds a coin that was wrongly set free.
    pub async fn assert_spent(&self, coins: &[Input]) {
        let again: Vec<_> = coins.iter().map(|coin| self.spend(&[*coin])).collect();
        for (answer, coin) in self.submit_all(&again).await.into_iter().zip(coins) {
            assert_eq!(rejection(answer), (RejectReason::SpentOrMissing, Some(0)), "{}", coin.coin);
        }
    }

    pub async fn assert_spendable(&self, coins: &[Input]) {
        self.accept_all(&Vec::from_iter(coins.iter().map(|coin| self.spend(&[*coin])))).await;
    }

    /// Audits the ledger, and panics unless the audit passes.
    pub async fn audit(&self) -> Audit {
        let audit = audit_when_quiet(&self.endpoints[0]).await.unwrap();
        assert_eq!(audit.problems, [""; 0]);
        audit
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.local.processes().for_each(|node| eprintln!("--- {}\n{}", node.name, node.log_tail(15)));
        }
    }
}

/// Another process writes the script. If this one did, a child of another test could inherit the open file, and Linux runs no
/// file that is open for writing.
pub fn write_script(path: &Path, commands: &str) {
    let mut write = Command::new("sh");
    write.args(["-c", r#"printf '#!/bin/sh\n%s\n' "$1" >"$0" && chmod +x "$0""#]).arg(path).arg(commands);
    assert!(write.status().unwrap().success());
}

pub fn with_token<T>(token: &str, message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    request
}

pub fn resident_mb(cluster: &TestCluster, node: usize) -> u64 {
    let process = procfs::process::Process::new(cluster.local.node(node).pid().unwrap() as i32);
    process.and_then(|it| it.statm()).map_or(0, |it| (it.resident * procfs::page_size()) >> 20)
}

pub fn new_key() -> SecretKey {
    SecretKey::from_seed(&rand::random())
}

pub fn to(owner: &SecretKey, amount: u64) -> Output {
    Output::new(owner.public(), Amount::new(amount).unwrap())
}

/// Scatters the payment, with a nonce that makes `shard` its home.
pub fn with_home(shard: &ShardStatus, mut draft: Draft) -> Draft {
    draft.placement = tollgate_payment::Placement::Scatter;
    draft.expiry = draft.expiry.min(*EXPIRY);
    loop {
        draft.nonce = rand::random();
        if shard.range.contains(&draft.seal().unwrap().id()) {
            return draft;
        }
    }
}

/// The reason, and the input at fault.
#[track_caller]
pub fn rejection(answer: Result<(), Error>) -> (RejectReason, Option<u16>) {
    match answer {
        Err(Error::Rejected(rejection)) => (rejection.reason, rejection.input),
        other => panic!("expected a rejection, not {other:?}"),
    }
}

pub async fn eventually<T>(what: &str, look: impl AsyncFn() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
