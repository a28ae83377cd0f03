//! `tollgate wallet history`. The folder says what happened, and the ledger whether a restore has lost it.

use futures::future::join_all;
use serde_json::json;

use super::commands::{WalletReport, doubt, in_asset, made};
use super::{LOOKUPS_AT_ONCE, Wallet, WalletEvent, in_time};
use crate::PaymentState;

pub(super) async fn report(wallet: &Wallet) -> WalletReport {
    let ask = |event: &WalletEvent| match event {
        WalletEvent::Sent { id, .. } => wallet.client.status(*id),
        WalletEvent::Received { coin, .. } => wallet.client.status(coin.coin.payment),
    };
    // Newest first, since those are the ones that a restore loses.
    let (mut states, deadline) = (Vec::new(), wallet.deadline());
    for events in wallet.history().rchunks(LOOKUPS_AT_ONCE) {
        states.extend(join_all(events.iter().rev().map(ask)).await.into_iter().map(Result::ok));
        if states.iter().rev().take(events.len()).any(Option::is_none) || in_time(deadline).is_err() {
            break;
        }
    }
    states.resize(wallet.history().len(), None);
    let (mut lines, mut events) = (Vec::new(), Vec::new());
    for (event, state) in wallet.history().iter().zip(states.into_iter().rev()) {
        let (prefix, status, for_good) = match state {
            Some(PaymentState::Accepted) => ("", "accepted", None),
            Some(PaymentState::MaybeLost { for_good: true } | PaymentState::Expired) => {
                ("lost in a restore, for good: ", "maybe_lost", Some(true))
            }
            Some(PaymentState::MaybeLost { for_good: false } | PaymentState::NotFound) => {
                ("lost in a restore, so far: ", "maybe_lost", Some(false))
            }
            None => ("not confirmed by the ledger: ", "unknown", None),
        };
        match event {
            WalletEvent::Sent { id, reference, coins } => {
                lines.push(format!("{prefix}sent {id}  {}", reference.escape_debug()));
                lines.extend(coins.iter().filter(|_| for_good.is_none()).map(|coin| made(coin, wallet)));
            }
            WalletEvent::Received { coin: received, invoice } => {
                let invoice = invoice.as_deref().unwrap_or_default();
                lines.push(format!("{prefix}received {}  {}  {invoice}", received.coin, received.money()));
            }
        }
        let mut event = json!(event);
        event["status"] = status.into();
        if let Some(for_good) = for_good {
            event["for_good"] = for_good.into();
        }
        events.push(event);
    }
    lines.extend(doubt(wallet));
    let json = json!({ "history": events, "in_doubt": wallet.in_doubt().map(|it| it.id()) });
    WalletReport {
        text: Vec::from_iter(lines.iter().map(|line| line.trim_end())).join("\n"),
        json: in_asset(wallet.asset, json),
    }
}
