//! The SDK against real API servers. Behind them is a ledger in memory, whose faults each test scripts.

mod balance;
mod calls;
mod lagging_time;
mod narrow_link;
mod old_folders;
mod outage;
mod restore;
mod routing;
mod stub_index;
mod sweep;
mod transfer_scripts;
mod wallet;

use std::collections::{HashMap, HashSet};
use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tollgate_api::{ApiServer, Caller, Denied, Replier, Scope, Service, Tag};
use tollgate_client::{Client, Endpoint, Error, Timeouts};
use tollgate_payment::*;
use tollgate_topology::ClientId;

const PATIENCE: Duration = Duration::from_secs(1);

fn key(who: u8) -> SecretKey {
    SecretKey::from_seed(&[who; 32])
}

fn issuer() -> SecretKey {
    key(0)
}

fn ledger() -> Ledger {
    Ledger { id: LedgerId([1; 16]), issuer: issuer().public() }
}

fn output(owner: PublicKey, amount: u64) -> Output {
    Output::new(owner, Amount::new(amount).unwrap())
}

fn mint(nonce: u64, outputs: Vec<Output>) -> SignedPayment {
    Draft::mint(nonce, outputs).seal().unwrap().sign(&ledger(), &[&issuer()]).unwrap()
}

fn client(endpoints: &[Endpoint]) -> Client {
    Client::in_order(endpoints.to_vec(), Timeouts { deadline: Duration::from_secs(120), patience: PATIENCE })
        .unwrap()
}

#[derive(Default)]
struct StubLedger {
    accepted: HashSet<PaymentId>,
    /// In the order of their acceptance.
    records: Vec<SignedPayment>,
    epoch: u32,
    /// The payments that a restore has dropped.
    lost: HashSet<PaymentId>,
    unspent: HashMap<CoinId, Output>,
    /// The ledger's time, in Unix seconds.
    time: u32,
    /// The shard's watermark is at least this.
    idle_until_us: u64,
    /// How many payments the last restore kept.
    cut: u64,
    /// An earlier release made the last restore, with a cover.
    is_covered: bool,
    is_index_down: bool,
    /// The index began from an export at this timestamp.
    index_start_us: u64,
    /// By the wall clock, it began this much later.
    index_lag_us: u64,
    /// Payments have the timestamps that follow this one.
    offset_us: u64,
    /// How many entries the index has given out.
    entries_read: usize,
    /// A restore may have lost any ID.
    is_all_a_hole: bool,
    /// The URL of the leader for each first byte of an ID.
    leaders: tollgate_api::Leaders,
    /// Gives the verdict on each submission, in place of the ledger.
    judge: Option<Box<dyn FnMut(PaymentId) -> Verdict + Send>>,
}

impl StubLedger {
    fn answer(&mut self, request: &ClientRequest<Bytes>) -> ClientResponse {
        match request {
            ClientRequest::Submit(bytes) => {
                ClientResponse::Submit(self.submit(SignedPayment::decode(bytes.clone()).unwrap()))
            }
            ClientRequest::Status(id) if self.accepted.contains(id) => {
                ClientResponse::Status(PaymentStatus::Accepted)
            }
            ClientRequest::Status(id) if self.is_all_a_hole || self.lost.contains(id) => {
                ClientResponse::Status(PaymentStatus::MaybeLost { for_good: id.expiry().0 < self.time })
            }
            ClientRequest::Status(id) if id.expiry().0 < self.time => {
                ClientResponse::Status(PaymentStatus::Expired)
            }
            ClientRequest::Status(_) => ClientResponse::Status(PaymentStatus::NotFound),
            ClientRequest::Coin(coin) => ClientResponse::Coin(self.coin(*coin)),
        }
    }

    fn coin(&self, Input { coin, owner, amount, .. }: Input) -> CoinStatus {
        match self.unspent.get(&coin).filter(|it| **it == Output::new(owner, amount)) {
            Some(output) => CoinStatus::Unspent(*output),
            None if self.accepted.contains(&coin.payment) => CoinStatus::SpentOrMissing,
            None if self.lost.contains(&coin.payment) => {
                CoinStatus::MaybeLost { for_good: coin.payment.expiry().0 < self.time }
            }
            None => CoinStatus::NotFound,
        }
    }

    fn watermark_us(&self) -> u64 {
        self.idle_until_us.max(self.records.len() as u64)
    }

    fn submit(&mut self, signed: SignedPayment) -> Verdict {
        let payment = signed.payment();
        if let Some(judge) = &mut self.judge {
            return judge(payment.id());
        }
        if self.accepted.contains(&payment.id()) {
            return Verdict::Accepted;
        }
        if payment.expiry().0 < self.time {
            return if self.is_all_a_hole || self.lost.contains(&payment.id()) {
                Verdict::MAYBE_LOST
            } else {
                Verdict::EXPIRED
            };
        }
        for (position, input) in (0..).zip(payment.inputs()) {
            match self.coin(input) {
                CoinStatus::SpentOrMissing => {
                    return Verdict::Rejected(Rejection {
                        reason: RejectReason::SpentOrMissing,
                        input: Some(position),
                    });
                }
                CoinStatus::NotFound | CoinStatus::MaybeLost { .. } => {
                    return Verdict::Retry(Retry::new(RetryReason::ParentUnseen, 5));
                }
                _ => {}
            }
        }
        for input in payment.inputs() {
            self.unspent.remove(&input.coin);
        }
        self.unspent
            .extend((0..).zip(payment.outputs()).map(|(index, output)| (payment.id().coin(index), output)));
        self.accepted.insert(payment.id());
        self.records.push(signed.clone());
        Verdict::Accepted
    }
}

/// What a node does with one request.
enum StubAction {
    Answer,
    Defer(RetryReason, u32),
    /// Says that this node is overloaded, with this delay.
    Full(u32),
    Ignore,
    /// Carries it out, and loses the answer.
    ActSilently,
}

/// A script is given the number of requests that the node has had before.
type StubScript = Box<dyn Fn(usize) -> StubAction + Send + Sync>;

struct StubNode {
    ledger_state: Arc<Mutex<StubLedger>>,
    script: StubScript,
    batch_sizes: Mutex<Vec<usize>>,
    slowness_us: Mutex<u32>,
}

impl Service for StubNode {
    fn ledger(&self) -> Ledger {
        ledger()
    }

    fn leaders(&self) -> tollgate_api::Leaders {
        self.ledger_state.lock().leaders.clone()
    }

    fn slowness_us(&self) -> u32 {
        *self.slowness_us.lock()
    }

    fn authenticate(&self, token: Option<&str>) -> Result<Caller, Denied> {
        token
            .map_or(Ok(Caller { client: ClientId(0), scopes: Scope::Admin.into() }), |_| Err(Denied::Unknown))
    }

    fn watermark(&self, _: Caller, _: PaymentId) -> BoxFuture<'_, Option<tollgate_api::Watermark>> {
        let timestamp_us = self.ledger_state.lock().watermark_us();
        let epoch = self.ledger_state.lock().epoch;
        Box::pin(async move { Some(tollgate_api::Watermark { epoch, last_prefix: u32::MAX, timestamp_us }) })
    }

    fn record(self: Arc<Self>, _: ClientId, id: PaymentId) -> tollgate_api::RecordRead {
        let ledger = self.ledger_state.lock();
        let found = (ledger.offset_us + 1..).zip(&ledger.records).find(|(_, it)| it.id() == id);
        let record =
            found.map(|(timestamp_us, it)| PaymentRecord { signed: it.bytes().clone(), timestamp_us });
        Box::pin(async { record.ok_or(RetryReason::ArchiveUnavailable) })
    }

    fn ask(&self, _: Caller, requests: Vec<(Tag, ClientRequest<Bytes>)>, replier: Replier) {
        let (mut ledger_state, mut batch_sizes) = (self.ledger_state.lock(), self.batch_sizes.lock());
        let asked_before = batch_sizes.iter().sum();
        batch_sizes.push(requests.len());
        let mut responses = Vec::new();
        for (number, (tag, request)) in (asked_before..).zip(requests) {
            match (self.script)(number) {
                StubAction::Answer => responses.push((tag, ledger_state.answer(&request))),
                StubAction::Defer(reason, after_ms) => {
                    responses.push((tag, request.deferred(Retry::new(reason, after_ms))))
                }
                StubAction::Full(after_ms) => {
                    let retry = Retry { elsewhere: true, ..Retry::new(RetryReason::Overloaded, after_ms) };
                    responses.push((tag, request.deferred(retry)))
                }
                StubAction::Ignore => {}
                StubAction::ActSilently => _ = ledger_state.answer(&request),
            }
        }
        replier.send(responses);
    }
}

#[derive(Default)]
struct StubCluster(Arc<Mutex<StubLedger>>);

impl StubCluster {
    async fn node(
        &self,
        script: impl Fn(usize) -> StubAction + Send + Sync + 'static,
    ) -> (Endpoint, Arc<StubNode>) {
        let (endpoint, listener) = listen().await;
        let node = Arc::new(StubNode {
            ledger_state: self.0.clone(),
            script: Box::new(script),
            batch_sizes: Mutex::default(),
            slowness_us: Mutex::default(),
        });
        tokio::spawn(ApiServer::new(node.clone()).serve(listener, std::future::pending()));
        (endpoint, node)
    }

    async fn endpoint(&self, script: impl Fn(usize) -> StubAction + Send + Sync + 'static) -> Endpoint {
        self.node(script).await.0
    }

    async fn healthy(&self) -> Endpoint {
        self.endpoint(|_| StubAction::Answer).await
    }

    /// Puts coins on the ledger directly.
    fn give(&self, owner: PublicKey, amounts: &[u64]) -> Vec<Input> {
        let signed = mint(rand::random(), amounts.iter().map(|amount| output(owner, *amount)).collect());
        let coins = (0..amounts.len() as u16).map(|index| signed.payment().spend(index)).collect();
        self.0.lock().submit(signed);
        coins
    }

    /// Begins a new epoch, which keeps only the first so many payments.
    fn restore(&self, kept: usize) {
        let mut ledger = self.0.lock();
        let old = std::mem::take(&mut *ledger);
        (ledger.epoch, ledger.lost) =
            (old.epoch + 1, old.records[kept..].iter().map(SignedPayment::id).collect());
        ledger.cut = kept as u64;
        old.records.into_iter().take(kept).for_each(|signed| _ = ledger.submit(signed));
    }

    /// Moves the ledger's time and the shard's watermark beyond this expiry.
    fn pass(&self, expiry: Expiry) {
        let mut ledger = self.0.lock();
        ledger.time = expiry.0 + 1;
        ledger.idle_until_us = u64::from(ledger.time) * 1_000_000;
    }

    fn spend_elsewhere(&self, input: Input) {
        self.0.lock().unspent.remove(&input.coin);
    }
}

async fn listen() -> (Endpoint, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    (Endpoint::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap(), listener)
}
