//! Shows that the load engine's checks can fail, by running it against a ledger in memory that has one fault at a time.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tollgate_api::{ApiServer, Caller, Denied, Replier, Scope, Service, Tag};
use tollgate_bench::{
    Load, LoadPart, NEVER_MS, Plan, ProgressBar, Signing, Stock, Tally, Workload, mint_stock,
};
use tollgate_client::Endpoint;
use tollgate_payment::{
    Backend, ClientRequest, ClientResponse, CoinId, Expiry, Ledger, LedgerId, PaymentId, PaymentKind,
    PaymentStatus, RejectReason, Rejection, Retry, RetryReason, SecretKey, SignedPayment, Verdict, Verifier,
};
use tollgate_topology::ClientId;

const RETRY: Retry = Retry::new(RetryReason::Overloaded, 300);
const SHAPES: &str = "shapes = [{ inputs = 1, outputs = 2, share = 1 }]";
const CHAINS: &str = "chains = { share = 0.7, children_first = 0.2, late_ms = 100 }";

#[derive(Clone, Copy, PartialEq)]
enum PlantedFault {
    None,
    SkipsSignatures,
    SpendsTwice,
    RejectsResubmissions,
    DeniesAcks,
    DefersEachPaymentOnce,
    NeverDecidesSome,
    NeverDecidesTheFirst,
    /// No fault: it stalls some payments until they expire.
    LetsSomeExpire,
    /// The same, but it accepts their children.
    AcceptsOrphans,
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
            PlantedFault::NeverDecidesTheFirst if self.deferred.is_empty() || self.deferred.contains(&id) => {
                self.deferred.insert(id);
                return Verdict::Retry(RETRY);
            }
            PlantedFault::ExpiresSomeEarly if id.0[16] < 64 => return Verdict::EXPIRED,
            PlantedFault::LetsSomeExpire | PlantedFault::AcceptsOrphans if !self.accepted.contains(&id) => {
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
        let Some(is_spent) = is_spent.or((self.fault == PlantedFault::AcceptsOrphans).then(Vec::new)) else {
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
    let mut workload = Workload::retail();
    (workload.extra.rivals, workload.extra.forgeries, workload.extra.resubmissions) = (0.05, 0.05, 0.05);
    run_part(workload, LoadPart::WHOLE, fault, with_a_hung_node).await
}

/// A thousand payments of one input and two outputs, with these further keys.
async fn run_keys(keys: &str, fault: PlantedFault) -> Tally {
    let workload = Workload::parse(&format!("{SHAPES}\n{keys}")).unwrap();
    run_part(workload, LoadPart::WHOLE, fault, false).await
}

/// No other part is imported.
async fn start_ledger(
    workload: &Workload,
    coins: u64,
    part: LoadPart,
    fault: PlantedFault,
) -> (Arc<Stock>, Vec<Endpoint>) {
    let issuer = SecretKey::from_seed(&[1; 32]);
    let ledger = Ledger { id: LedgerId([2; 16]), issuer: issuer.public() };
    let verifier = Verifier::new(ledger, Backend::fastest(), [3; 32]);
    let (accepted, deferred, is_spent) = Default::default();
    let ledger_state = Arc::new(Mutex::new(FaultyLedger { fault, verifier, accepted, deferred, is_spent }));
    let endpoints = vec![serve(FaultyNode(ledger, Some(ledger_state))).await];

    let stock = Arc::new(Stock::new(ledger, workload, coins, 4).unwrap());
    mint_stock(&endpoints, &issuer, &stock, part, &ProgressBar::hidden()).await.unwrap();
    (stock, endpoints)
}

async fn run_part(workload: Workload, part: LoadPart, fault: PlantedFault, with_a_hung_node: bool) -> Tally {
    let (stock, mut endpoints) = start_ledger(&workload, 10_000, part, fault).await;
    if with_a_hung_node {
        endpoints.push(serve(FaultyNode(*stock.ledger(), None)).await);
    }
    let mut plan = Plan::new(1000, 1);
    if fault == PlantedFault::NeverDecidesSome || part != LoadPart::WHOLE {
        plan.patience = Duration::from_secs(1);
    }
    // The children of a payment that was wrongly called expired are never decided, so the load waits all this time.
    if fault == PlantedFault::ExpiresSomeEarly {
        plan.patience = Duration::from_secs(10);
    }
    if matches!(fault, PlantedFault::LetsSomeExpire | PlantedFault::AcceptsOrphans) {
        (plan.seconds, plan.lifetime) = (5, Duration::from_secs(1));
    }
    Load::new(workload, stock, part, 2).unwrap().run(&endpoints, plan).await.unwrap().1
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

#[tokio::test]
async fn a_later_run_has_all_the_coins_of_the_payments_that_were_accepted_and_no_others() {
    let workload = Workload::parse("shapes = [{ inputs = 1, outputs = 1, share = 1 }]").unwrap();
    let plan = Plan { signing: Signing::Alongside, ..Plan::new(1500, 1) };
    for (fault, first) in [
        (PlantedFault::NeverDecidesTheFirst, Plan { patience: Duration::from_secs(2), ..plan.clone() }),
        (PlantedFault::LetsSomeExpire, Plan { lifetime: Duration::from_secs(1), ..plan.clone() }),
    ] {
        let (stock, endpoints) = start_ledger(&workload, 400, LoadPart::WHOLE, fault).await;
        let load = Load::new(workload.clone(), stock, LoadPart::WHOLE, 1).unwrap();
        let second = Plan { patience: plan.patience, ..first.clone() };
        let (load, tally) = load.run(&endpoints, first).await.unwrap();
        assert!(tally.window().unanswered() > 0);
        let (_, tally) = load.run(&endpoints, second).await.unwrap();
        assert_eq!((tally.left_open, tally.violations), (0, 0), "{:?}", tally.examples);
        assert!(tally.accepted > 0 && !tally.retries.contains_key(&RetryReason::ParentUnseen));
    }
}

#[tokio::test]
async fn a_load_machine_asks_only_about_the_mints_that_it_imported() {
    let tally = run_part(Workload::retail(), "1/2".parse().unwrap(), PlantedFault::None, false).await;
    assert!(tally.mix.status_queries > 400);
    assert_eq!(tally.violations, 0, "{:?}", tally.examples);
}

#[tokio::test]
async fn a_storm_has_one_winner_and_counts_once() {
    let storms = "extra = { rivals = 0.02, rivals_each = 100 }";
    let tally = run_keys(storms, PlantedFault::None).await;
    assert_eq!((tally.accepted, tally.left_open, tally.violations), (1000, 0, 0), "{:?}", tally.examples);
    assert!(tally.mix.rivals >= 500);
    let tally = run_keys(storms, PlantedFault::SpendsTwice).await;
    assert_eq!(tally.violations, tally.mix.rivals / 100);
    assert!(tally.examples[0].contains("101 were accepted"), "{:?}", tally.examples);
}

#[tokio::test]
async fn children_really_come_before_their_parents() {
    let tally = run_keys(CHAINS, PlantedFault::None).await;
    assert_eq!((tally.accepted, tally.left_open, tally.violations), (1000, 0, 0), "{:?}", tally.examples);
    assert!(tally.mix.late_parents > 100 && tally.retries[&RetryReason::ParentUnseen] > 100, "{tally:?}");
}

#[tokio::test]
async fn a_chain_goes_down_with_a_link_that_expires() {
    let tally = run_keys(CHAINS, PlantedFault::LetsSomeExpire).await;
    assert_eq!((tally.left_open, tally.violations), (0, 0), "{:?}", tally.examples);
    assert!(tally.expired > 0 && tally.accepted + tally.expired == 5000);
    let examples = run_keys(CHAINS, PlantedFault::AcceptsOrphans).await.examples;
    assert!(examples.iter().any(|example| example.contains("both expired and accepted")), "{examples:?}");
}

#[tokio::test]
async fn slow_answers_draw_polls_and_resends() {
    let impatience = "impatience = { poll_ms = 50, resend_ms = 150, for_ms = 150 }";
    let tally = run_keys(impatience, PlantedFault::NeverDecidesSome).await;
    let (slow, mix) = (tally.window().unanswered(), tally.mix);
    assert!(slow > 150 && mix.impatient_polls >= 3 * slow && mix.impatient_resends >= slow, "{mix:?}");
    assert_eq!(tally.violations, 0, "{:?}", tally.examples);
}

#[tokio::test]
async fn each_group_has_its_own_rate_mix_and_verdict() {
    let groups = format!(
        "[groups.forger]\nshare = 0.25\n{SHAPES}\nextra.forgeries = 4\n[groups.slow]\nper_s = 7\n{SHAPES}"
    );
    let tally = run_keys(&groups, PlantedFault::SkipsSignatures).await;
    let figures = |name: &str| (tally.groups[name].accepted, tally.groups[name].mix.forgeries);
    assert_eq!(["main", "forger", "slow"].map(figures), [(1000, 0), (250, 1000), (7, 0)]);
    assert_eq!((tally.accepted, tally.violations, tally.groups["forger"].violations), (1257, 1000, 1000));
}

#[tokio::test]
async fn a_status_that_denies_an_ack_is_caught_however_late_the_ack() {
    let tally = run_keys("extra.status_at_ack = 2", PlantedFault::DeniesAcks).await;
    assert_eq!((tally.mix.status_queries, tally.violations), (2000, 2000));
}
