//! Shows that the load engine's checks can fail, by running it against a ledger in memory that has one fault at a time.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tollgate_api::{ApiServer, Caller, Denied, Replier, Scope, Service, Tag};
use tollgate_bench::{Load, LoadPart, NEVER_MS, Plan, ProgressBar, Stock, Tally, Workload, mint_stock};
use tollgate_client::Endpoint;
use tollgate_payment::{
    Backend, ClientRequest, ClientResponse, CoinId, Expiry, Ledger, LedgerId, PaymentId, PaymentKind,
    PaymentStatus, RejectReason, Rejection, Retry, RetryReason, SecretKey, SignedPayment, Verdict, Verifier,
};
use tollgate_topology::ClientId;

const RETRY: Retry = Retry::new(RetryReason::Overloaded, 300);

#[derive(Clone, Copy, PartialEq)]
enum PlantedFault {
    None,
    SkipsSignatures,
    SpendsTwice,
    RejectsResubmissions,
    DeniesAcks,
    DefersEachPaymentOnce,
    NeverDecidesSome,
    /// No fault: it stalls some payments until they expire.
    LetsSomeExpire,
    ExpiresSomeEarly,
    CallsAcceptedPaymentsExpired,
}

struct FaultyLedger {
    fault: PlantedFault,
    verifier: Verifier,
    accepted: HashSet<PaymentId>,
    deferred: HashSet<PaymentId>,
    is_spent: HashMap<CoinId, bool>,
}

/// A node without a ledger takes requests and never answers.
struct FaultyNode(Ledger, Option<Arc<Mutex<FaultyLedger>>>);

impl FaultyLedger {
    fn answer(&mut self, request: ClientRequest<Bytes>) -> ClientResponse {
        match request {
            ClientRequest::Submit(bytes) => {
                ClientResponse::Submit(self.decide(&SignedPayment::decode(bytes).unwrap()))
            }
            ClientRequest::Status(id)
                if self.accepted.contains(&id)
                    && self.fault == PlantedFault::CallsAcceptedPaymentsExpired =>
            {
                ClientResponse::Status(PaymentStatus::Expired)
            }
            ClientRequest::Status(id)
                if self.accepted.contains(&id) && self.fault != PlantedFault::DeniesAcks =>
            {
                ClientResponse::Status(PaymentStatus::Accepted)
            }
            _ => ClientResponse::Status(PaymentStatus::NotFound),
        }
    }

    fn decide(&mut self, signed: &SignedPayment) -> Verdict {
        let (payment, id) = (signed.payment(), signed.id());
        if let Err(rejection) = self.verifier.verify([signed])[0]
            && self.fault != PlantedFault::SkipsSignatures
        {
            return Verdict::Rejected(rejection);
        }
        match self.fault {
            _ if payment.kind() == PaymentKind::Mint => {}
            PlantedFault::DefersEachPaymentOnce if self.deferred.insert(id) => return Verdict::Retry(RETRY),
            PlantedFault::NeverDecidesSome if id.0[16] < 64 => return Verdict::Retry(RETRY),
            PlantedFault::ExpiresSomeEarly if id.0[16] < 64 => return Verdict::EXPIRED,
            PlantedFault::LetsSomeExpire if !self.accepted.contains(&id) => {
                if id.expiry() < Expiry::after(Duration::ZERO) {
                    return Verdict::EXPIRED;
                } else if id.0[16] < 16 {
                    return Verdict::Retry(RETRY);
                }
            }
            _ => {}
        }
        if self.accepted.contains(&id) && self.fault != PlantedFault::RejectsResubmissions {
            return Verdict::Accepted;
        }
        let is_spent: Option<Vec<_>> = payment.inputs().map(|input| self.is_spent.get(&input.coin)).collect();
        let Some(is_spent) = is_spent else {
            return Verdict::Retry(Retry { reason: RetryReason::ParentUnseen, ..RETRY });
        };
        if is_spent.contains(&&true) && self.fault != PlantedFault::SpendsTwice {
            return Verdict::Rejected(Rejection { reason: RejectReason::SpentOrMissing, input: Some(0) });
        }
        self.is_spent.extend(payment.inputs().map(|input| (input.coin, true)));
        self.is_spent.extend((0..payment.output_count()).map(|index| (id.coin(index), false)));
        self.accepted.insert(id);
        Verdict::Accepted
    }
}

impl Service for FaultyNode {
    fn ledger(&self) -> Ledger {
        self.0
    }

    fn authenticate(&self, _: Option<&str>) -> Result<Caller, Denied> {
        Ok(Caller { client: ClientId(1), scopes: Scope::Pay.into() })
    }

    fn ask(&self, _: Caller, requests: Vec<(Tag, ClientRequest<Bytes>)>, replier: Replier) {
        if let Some(mut ledger_state) = self.1.as_ref().map(|ledger_state| ledger_state.lock()) {
            replier.send(
                requests.into_iter().map(|(tag, request)| (tag, ledger_state.answer(request))).collect(),
            );
        }
    }
}

async fn serve(node: FaultyNode) -> Endpoint {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Endpoint::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    tokio::spawn(ApiServer::new(Arc::new(node)).serve(listener, std::future::pending()));
    endpoint
}

/// A thousand retail payments, with many more extras than usual.
async fn run(fault: PlantedFault, with_a_hung_node: bool) -> Tally {
    let issuer = SecretKey::from_seed(&[1; 32]);
    let ledger = Ledger { id: LedgerId([2; 16]), issuer: issuer.public() };
    let verifier = Verifier::new(ledger, Backend::fastest(), [3; 32]);
    let (accepted, deferred, is_spent) = Default::default();
    let ledger_state = Arc::new(Mutex::new(FaultyLedger { fault, verifier, accepted, deferred, is_spent }));
    let mut endpoints = vec![serve(FaultyNode(ledger, Some(ledger_state))).await];

    let mut workload = Workload::retail();
    (workload.extra.rivals, workload.extra.forgeries, workload.extra.resubmissions) = (0.05, 0.05, 0.05);
    let stock = Arc::new(Stock::new(ledger, &workload, 10_000, 4).unwrap());
    mint_stock(&endpoints, &issuer, &stock, LoadPart::WHOLE, &ProgressBar::hidden()).await.unwrap();
    if with_a_hung_node {
        endpoints.push(serve(FaultyNode(ledger, None)).await);
    }
    let mut plan = Plan::new(1000, 1);
    if fault == PlantedFault::NeverDecidesSome {
        plan.patience = Duration::from_secs(1);
    }
    // The children of a payment that was wrongly called expired are never decided, so the load waits all this time.
    if fault == PlantedFault::ExpiresSomeEarly {
        plan.patience = Duration::from_secs(10);
    }
    if fault == PlantedFault::LetsSomeExpire {
        (plan.seconds, plan.lifetime) = (5, Duration::from_secs(1));
    }
    Load::new(workload, stock, LoadPart::WHOLE, 2).unwrap().run(&endpoints, plan).await.unwrap().1
}

#[tokio::test]
async fn a_sound_ledger_passes_even_beside_a_node_that_hangs() {
    let tally = run(PlantedFault::None, true).await;
    assert_eq!((tally.accepted, tally.left_open, tally.violations), (1000, 0, 0), "{:?}", tally.examples);
    assert!(tally.failovers > 0);
}

#[tokio::test]
async fn each_kind_of_wrong_answer_is_a_violation() {
    for (fault, complaint) in [
        (PlantedFault::SkipsSignatures, "Forgery"),
        (PlantedFault::SpendsTwice, "and its rival"),
        (PlantedFault::RejectsResubmissions, "Resubmission"),
        (PlantedFault::DeniesAcks, "StatusAfterAck"),
        (PlantedFault::ExpiresSomeEarly, "Expired"),
        (PlantedFault::CallsAcceptedPaymentsExpired, "Status(Expired)"),
    ] {
        let examples = run(fault, false).await.examples;
        assert!(examples.iter().any(|example| example.contains(complaint)), "{complaint}: {examples:?}");
    }
}

#[tokio::test]
async fn a_load_goes_on_past_payments_that_expire_and_counts_them_as_unanswered() {
    let tally = run(PlantedFault::LetsSomeExpire, false).await;
    assert_eq!((tally.left_open, tally.violations), (0, 0), "{:?}", tally.examples);
    assert!(tally.expired > 0);
    assert_eq!((tally.window().unanswered(), tally.accepted), (tally.expired, 5000 - tally.expired));
}

#[tokio::test]
async fn latency_runs_on_through_a_retry() {
    let tally = run(PlantedFault::DefersEachPaymentOnce, false).await;
    assert_eq!((tally.accepted, tally.violations), (1000, 0));
    assert!(tally.window().quantile_ms(0.01) >= RETRY.after_ms.into());
    assert!(tally.window().accepted <= 700, "the last 300 were accepted after the window");
}

#[tokio::test]
async fn a_payment_that_is_never_decided_is_infinitely_slow() {
    let tally = run(PlantedFault::NeverDecidesSome, false).await;
    assert_eq!(tally.window().quantile_ms(0.99), NEVER_MS);
    assert_eq!(tally.window().unanswered() + tally.accepted, 1000);
}
