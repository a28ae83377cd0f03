//! The scripted answers that all SDKs are given.

use std::collections::{BTreeMap, BTreeSet};

use axum::{Json, Router, routing::get, routing::post};
use serde::Deserialize;
use serde_json::{Value, json};
use tollgate_client::{Account, TransferError, Transfers, index::Index};

use super::*;

#[derive(Deserialize)]
struct File {
    payees: Vec<Payee>,
    scripts: Value,
    names: BTreeMap<String, Value>,
}

#[derive(Deserialize)]
struct Payee {
    address: Address,
    amount: Amount,
}

#[derive(Deserialize)]
struct Script {
    name: String,
    index: Vec<Value>,
    nodes: HashMap<PaymentId, Vec<String>>,
    sent: BTreeSet<PaymentId>,
    outcome: Vec<String>,
    #[serde(default)]
    says: String,
    #[serde(default)]
    after: Value,
}

fn verdict(answer: &str) -> Verdict {
    let rejected = |reason| Verdict::Rejected(Rejection { reason, input: None });
    match answer {
        "accepted" => Verdict::Accepted,
        "rejected expired" => Verdict::EXPIRED,
        "rejected maybe_lost" => Verdict::MAYBE_LOST,
        "rejected spent_or_missing" => rejected(RejectReason::SpentOrMissing),
        "rejected malformed" => rejected(RejectReason::Malformed),
        "retry parent_unseen" => Verdict::Retry(Retry::new(RetryReason::ParentUnseen, 50)),
        "retry frozen" => Verdict::Retry(Retry::new(RetryReason::Frozen, 50)),
        other => panic!("{other}"),
    }
}

fn turn<T>(answers: &[T], count: usize) -> &T {
    &answers[count.min(answers.len()) - 1]
}

async fn play(script: Script, payees: &[(Address, Amount)]) {
    let Script { name, index, nodes, sent: to_send, outcome: expected, says, after } = script;
    let (cluster, sent) = (StubCluster::default(), Arc::new(Mutex::new(BTreeMap::<_, usize>::new())));
    let counts = sent.clone();
    cluster.0.lock().judge = Some(Box::new(move |id| {
        let count = *counts.lock().entry(id).and_modify(|it| *it += 1).or_insert(1);
        nodes.get(&id).map_or(Verdict::Accepted, |answers| verdict(turn(answers, count).as_str()))
    }));
    let ((endpoint, listener), asked) = (listen().await, Arc::new(Mutex::new(Vec::new())));
    let items = asked.clone();
    let answer = move |Json(request): Json<Value>| {
        let mut items = items.lock();
        items.push(request["transfers"][0].clone());
        std::future::ready(Json(json!({ "results": [turn(&index, items.len())] })))
    };
    let routes = Router::new()
        .route("/v1/index", get(async || Json(json!({ "ledger": ledger().id }))))
        .route("/v1/transfers", post(answer));
    tokio::spawn(axum::serve(listener, routes).into_future());

    // A submission ends in doubt before the call does, so the index is asked again.
    let client = client(&[cluster.healthy().await]).with_deadline(Duration::from_secs(2));
    let deadline = if expected == ["in_doubt"] { Duration::from_secs(6) } else { Duration::MAX };
    let transfers = Transfers::new(client, Index::new(endpoint).unwrap()).with_deadline(deadline);
    let result = transfers.payout(&Account::from(key(1)), payees, "june").await;
    let outcome: Vec<String> = match &result {
        Ok(ids) => ["paid".into()].into_iter().chain(ids.iter().map(ToString::to_string)).collect(),
        Err(TransferError::Refused { code, payees_paid, .. }) => {
            vec!["refused".into(), code.clone(), payees_paid.to_string()]
        }
        Err(TransferError::InDoubt(_)) => vec!["in_doubt".into()],
        Err(TransferError::WrongBody) => vec!["wrong_body".into()],
        Err(TransferError::Cluster(Error::Rejected(_))) => vec!["rejected".into()],
        Err(other) => vec![other.to_string()],
    };
    assert_eq!((outcome, BTreeSet::from_iter(sent.lock().keys().copied())), (expected, to_send), "{name}");
    assert!(format!("{result:?}").contains(&says), "{name}: {result:?}");
    assert_eq!(asked.lock().last().unwrap()["after"], after, "{name}");
}

#[tokio::test]
async fn a_call_ends_as_its_script_says() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../sdk/transfer-scripts.json");
    let File { payees, scripts, names } = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let fill_in = |text: String, (name, value): (&String, &Value)| {
        text.replace(&format!("{name:?}"), &value.to_string())
    };
    let scripts: Vec<Script> =
        serde_json::from_str(&names.iter().fold(scripts.to_string(), fill_in)).unwrap();
    let payees = Vec::from_iter(payees.iter().map(|it| (it.address, it.amount)));
    let all = futures::future::join_all(scripts.into_iter().map(|it| play(it, &payees)));
    tokio::time::timeout(Duration::from_secs(120), all).await.unwrap();
}

#[tokio::test]
async fn an_order_that_cannot_be_meant_is_never_sent() {
    let (endpoint, _silent) = listen().await;
    let (client, index) = (client(std::slice::from_ref(&endpoint)), Index::new(endpoint).unwrap());
    for (index, payee) in [(index.of("EUR".parse().unwrap()), key(2).public()), (index, PublicKey([0; 32]))] {
        let transfers = Transfers::new(client.clone(), index).with_deadline(PATIENCE);
        let outcome = transfers.transfer(&key(1).into(), Address(payee), Amount::new(5).unwrap(), "a").await;
        assert!(matches!(outcome, Err(TransferError::Invalid(_))), "{outcome:?}");
    }
}
