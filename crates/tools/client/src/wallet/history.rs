//! `tollgate wallet history`. The folder says what happened, and the ledger whether a restore has lost it.

use futures::future::join_all;
use serde_json::json;
use tollgate_payment::{Input, Output};

use super::commands::{WalletReport, doubt, made};
use super::{LOOKUPS_AT_ONCE, Wallet, WalletError, WalletEvent};
use crate::PaymentState;

pub(super) async fn report(wallet: &Wallet) -> WalletReport {
    let ask = |event: &WalletEvent| match event {
        WalletEvent::Sent { id, .. } => wallet.client.status(*id),
        WalletEvent::Received { coin, .. } => wallet.client.status(coin.coin.payment),
    };
    // Newest first, since those are the ones that a restore loses.
    let mut states = Vec::new();
    for events in wallet.history().rchunks(LOOKUPS_AT_ONCE) {
        states.extend(join_all(events.iter().rev().map(ask)).await.into_iter().map(Result::ok));
        if states.iter().rev().take(events.len()).any(Option::is_none) {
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
        let cover = if for_good == Some(true) { cover_of(wallet, event).await } else { None };
        let prefix = cover.map_or(prefix, |(prefix, _)| prefix);
        match event {
            WalletEvent::Sent { id, reference, coins } => {
                lines.push(format!("{prefix}sent {id}  {}", reference.escape_debug()));
                lines.extend(coins.iter().filter(|_| for_good.is_none()).map(|coin| made(coin, wallet)));
            }
            WalletEvent::Received { coin: Input { coin, amount, .. }, invoice } => {
                let invoice = invoice.as_deref().unwrap_or_default();
                lines.push(format!("{prefix}received {coin}  {amount}  {invoice}"));
            }
        }
        let mut event = json!(event);
        event["status"] = status.into();
        if let Some(for_good) = for_good {
            event["for_good"] = for_good.into();
        }
        if let Some((_, cover)) = cover {
            event["cover"] = cover.into();
        }
        events.push(event);
    }
    lines.extend(doubt(wallet));
    let json = json!({ "history": events, "in_doubt": wallet.in_doubt().map(|it| it.id()) });
    WalletReport { text: Vec::from_iter(lines.iter().map(|line| line.trim_end())).join("\n"), json }
}

/// For a payment that is lost for good. Gives the line's prefix and the field's value, unless no cover can have paid it.
async fn cover_of(wallet: &Wallet, event: &WalletEvent) -> Option<(&'static str, &'static str)> {
    let output = |it: &Input| Output { owner: it.owner, amount: it.amount };
    let (id, outputs) = match event {
        WalletEvent::Sent { id, coins, .. } => {
            (*id, coins.iter().filter(|it| it.owner != wallet.owner()).map(output).collect())
        }
        WalletEvent::Received { coin, .. } => (coin.coin.payment, vec![output(coin)]),
    };
    match wallet.refusal_for_cover(id, outputs).await {
        Ok(None) => None,
        Ok(Some(WalletError::Covered(_))) => Some(("lost in a restore, but covered: ", "covered")),
        Ok(Some(_)) | Err(_) => Some(("lost in a restore, and perhaps covered: ", "possible")),
    }
}
