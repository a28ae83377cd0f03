//! An index of the ledger in memory, with the routes that a wallet uses. Its pages have two payments.

use std::path::Path as Folder;

use axum::extract::{Path, Query, State};
use axum::{Json, Router, http::StatusCode, routing::get, routing::post};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tollgate_client::index::{Index, refund_reference};
use tollgate_client::wallet::{Wallet, WalletError};

use super::*;

impl StubCluster {
    pub async fn open(&self, folder: &Folder, client: Client) -> Result<Wallet, WalletError> {
        let (endpoint, listener) = listen().await;
        let routes = Router::new()
            .route("/v1/index", get(async || Json(json!({ "ledger": ledger().id }))))
            .route("/v1/owners/{owner}/{route}", get(answer))
            .route("/v1/transfers", post(refund));
        tokio::spawn(axum::serve(listener, routes.with_state(self.0.clone())).into_future());
        Wallet::open(folder, client, Some(Index::new(endpoint).unwrap())).await
    }
}

/// It allows every refund, from the owner's largest coins.
async fn refund(State(ledger): State<Arc<Mutex<StubLedger>>>, Json(request): Json<Value>) -> Json<Value> {
    let (ledger, item) = (ledger.lock(), &request["transfers"][0]);
    let text = |field| item.pointer(field).unwrap().as_str().unwrap();
    let [Address(owner), Address(payee)] = ["/from", "/refund/address"].map(|it| text(it).parse().unwrap());
    let mut inputs =
        Vec::from_iter(ledger.unspent.iter().filter(|it| it.1.owner == owner).map(|(id, it)| it.at(*id)));
    let amount: u64 = text("/refund/amount").parse().unwrap();
    inputs.sort_by_key(|it| std::cmp::Reverse((it.amount, it.coin)));
    let mut taken = 0;
    inputs.retain(|it| {
        let is_needed = taken < amount;
        taken += it.amount.get();
        is_needed
    });
    let kept = Amount::new(inputs.iter().map(|it| it.amount.get()).sum::<u64>() - amount);
    let outputs = [output(payee, amount)].into_iter().chain(kept.map(|it| Output::new(owner, it))).collect();
    let key = Sha256::digest(["tollgate/transfer/v1\0\0\0\0", text("/key")].concat());
    let draft = Draft {
        reference: refund_reference(text("/refund/payment").parse().unwrap()).into(),
        key: TransferKey::new(key[..16].try_into().unwrap()),
        ..Draft::transfer(inputs, outputs)
    };
    let body = json!({ "body": hex::encode(draft.encode().unwrap()), "first": 0, "count": 1 });
    Json(json!({ "results": [{ "state": "sign", "bodies": [body] }] }))
}

async fn answer(
    State(ledger): State<Arc<Mutex<StubLedger>>>,
    Path((Address(owner), route)): Path<(Address, String)>,
    Query(query): Query<HashMap<String, String>>,
) -> Result<Json<Value>, (StatusCode, Json<Value>)> {
    let mut ledger = ledger.lock();
    let number = |name| query.get(name).map(|it: &String| it.parse::<u64>().unwrap());
    let refusal =
        |code| (StatusCode::BAD_REQUEST, Json(json!({ "code": code, "message": code, "retry": false })));
    if ledger.is_index_down {
        return Err(refusal("down"));
    }
    if number("from").or(number("at")).is_some_and(|it| it < ledger.index_start_us) {
        return Err(refusal("before_start"));
    }
    if route == "coins" {
        let own = ledger.unspent.iter().filter(|(_, it)| it.owner == owner);
        let coins = Vec::from_iter(own.map(|(coin, it)| json!({ "coin": coin, "amount": it.amount })));
        return Ok(Json(json!({ "coins": coins })));
    }
    let offset_us = ledger.offset_us;
    if route == "balance" {
        let count = number("at").unwrap().saturating_sub(offset_us) as usize;
        let past = || ledger.records.iter().take(count).map(SignedPayment::payment);
        let spent = HashSet::<Input>::from_iter(past().flat_map(Payment::inputs));
        let own = past().flat_map(Payment::coins).filter(|it| it.owner == owner && !spent.contains(it));
        let (balance, coins) = own.fold((0, 0), |(sum, coins), it| (sum + it.amount.get(), coins + 1));
        return Ok(Json(json!({ "balance": balance.to_string(), "coins": coins, "complete_until_us": "0" })));
    }
    let from_us = number("cursor").or(number("from")).unwrap_or(ledger.index_start_us + 1);
    let all = (offset_us + 1..).zip(&ledger.records).filter(|(timestamp_us, _)| *timestamp_us >= from_us);
    let mut own = all.filter_map(|(timestamp_us, it)| entry(owner, timestamp_us, it.payment()));
    let (payments, next) = (Vec::from_iter(own.by_ref().take(2)), own.next());
    ledger.entries_read += payments.len();
    let lost_until = ledger.lost.iter().map(|it| u64::from(it.expiry().0) + 1).max();
    Ok(Json(json!({
        "payments": payments,
        "next_cursor": next.map(|it| it["timestamp_us"].clone()),
        "epoch": ledger.epoch,
        "start_us": ledger.index_start_us.to_string(),
        "start_clock_us": (ledger.index_start_us + ledger.index_lag_us).to_string(),
        "complete_until_us": (offset_us + ledger.watermark_us()).to_string(),
        "lost_until_us": (lost_until.unwrap_or(0) * 1_000_000).to_string(),
        "covered_until_us": (lost_until.filter(|_| ledger.is_covered).unwrap_or(0) * 1_000_000).to_string(),
        "last_loss_us": lost_until.map_or(0, |_| ledger.cut).to_string(),
    })))
}

fn entry(owner: PublicKey, timestamp_us: u64, payment: &Payment) -> Option<Value> {
    let (spent, payers): (Vec<_>, Vec<_>) = payment.inputs().partition(|it| it.owner == owner);
    let (coins, payees): (Vec<_>, Vec<_>) = payment.coins().partition(|it| it.owner == owner);
    let [taken, given] = [&spent, &coins].map(|it| it.iter().map(|coin| coin.amount.get()).sum::<u64>());
    let (change, others) = (taken.min(given), if given > taken { payers } else { payees });
    (taken + given > 0).then(|| {
        json!({
            "id": payment.id(), "kind": payment.kind(), "time": "", "timestamp_us": timestamp_us.to_string(),
            "received": (given - change).to_string(), "sent": (taken - change).to_string(), "change": change.to_string(),
            "reference_hex": hex::encode(payment.reference()), "coins": coins, "spent": spent,
            "counterparties": Vec::from_iter(others.iter().map(|it| Address(it.owner))),
        })
    })
}
