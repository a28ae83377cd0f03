//! The wallet's commands that only ask the index.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use serde_json::json;
use tollgate_payment::{Address, PaymentKind, PaymentRequest, show_reference};

use super::commands::WalletReport;
use crate::index::{Entry, Index};

pub(super) async fn statement(index: &Index, owner: Address, from: Option<&str>) -> Result<WalletReport> {
    let entries: Vec<_> = index.history(owner, from).try_collect().await?;
    let text = match entries.is_empty() {
        true => "no payments".into(),
        false => Vec::from_iter(entries.iter().map(line)).join("\n"),
    };
    Ok(WalletReport { text, json: json!({ "address": owner, "payments": entries }) })
}

pub(super) async fn wait(index: &Index, request: &PaymentRequest, timeout: Duration) -> Result<WalletReport> {
    let entry = index.wait_for_invoice(request, timeout).await?.context("the invoice is not paid, so far")?;
    let mut lines = vec![format!("paid by {}", entry.id)];
    lines.extend(entry.coins.iter().map(|it| format!("  {}  {}", it.coin, entry.asset.show(it.amount))));
    Ok(WalletReport { text: lines.join("\n"), json: json!(entry) })
}

fn line(entry: &Entry) -> String {
    let amount = match entry.received.0 {
        0 if entry.sent.0 == 0 => "0".into(),
        0 => format!("-{}", entry.sent.0),
        received => format!("+{received}"),
    };
    let (balance, reference) = (entry.balance.map(String::from), show_reference(&entry.reference));
    let Entry { time, id, .. } = entry;
    let seized = if entry.kind == PaymentKind::Seize { "(seizure) " } else { "" };
    let line = format!(
        "{time}  {id}  {amount:>8}  balance {}  {seized}{reference}",
        entry.asset.show(balance.unwrap_or_default())
    );
    line.trim_end().into()
}
