//! `tollgate index` on real clusters and databases. `disasters/losses/indexed.rs` takes it through a restore.

mod access;
mod assets;
mod backups;
mod copies;
pub mod earlier_keys;
mod hook_faults;
mod listener;
mod moments;
mod money;
mod outages;
mod payouts;
mod probes;
mod running;
mod signed_tokens;
pub mod transfers;
mod webhooks;

use reqwest::Method;
use serde_json::Value;
use tollgate_index_rig::{IndexApi, IndexProcess, number};
use tollgate_local::Spec;
use tollgate_payment::{Draft, PublicKey, SecretKey, SignedPayment};

use crate::support::*;

pub const LOOPBACK: [&str; 2] = ["--allow-webhooks-to", "127.0.0.0/8"];

async fn small_cluster() -> TestCluster {
    TestCluster::start_as(Spec::new(1)).await
}

pub fn sqlite(cluster: &TestCluster, name: &str) -> Vec<String> {
    vec![cluster.local.dir().join(name).with_extension("sqlite").display().to_string()]
}

pub fn index_on(cluster: &TestCluster, number: u16, databases: &[String], flags: &[&str]) -> IndexProcess {
    IndexProcess::new(&cluster.local, number, databases, flags).unwrap()
}

pub fn copy_webhooks(cluster: &TestCluster, former_token: &str) -> std::process::Command {
    let (file, mut command) = (cluster.local.dir().join("former.token"), cluster.local.command());
    std::fs::write(&file, format!("{former_token}\r\n")).unwrap();
    command.args(["index", "--copy-webhooks-of"]).arg(file);
    command
}

pub async fn balance(index: &IndexProcess, owner: PublicKey) -> i128 {
    number(&index.api.get(owner, "balance?wait_for=now").await.unwrap()["balance"])
}

async fn mint(cluster: &TestCluster, owner: &SecretKey, amounts: &[u64], reference: &[u8]) -> SignedPayment {
    let draft = Draft::mint(rand::random(), amounts.iter().map(|it| to(owner, *it)).collect());
    let mint = cluster.sign(&Draft { reference: reference.into(), ..draft });
    cluster.via(0).submit(&mint).await.map(|()| mint).unwrap()
}

/// Waits for its end, and returns its log.
async fn exit_of(index: &mut IndexProcess) -> String {
    let index = std::cell::RefCell::new(index);
    eventually("the index to exit", async || index.borrow_mut().has_exited().then_some(())).await;
    index.into_inner().log()
}

/// The status, and the error's code and field.
async fn refusal(api: &IndexApi, owner: PublicKey, rest: &str) -> String {
    describe(IndexApi::answer(api.about(Method::GET, owner, rest)).await.unwrap())
}

fn describe((status, body): (u16, Value)) -> String {
    let words = [&body["code"], &body["field"]].into_iter().filter_map(Value::as_str);
    words.fold(status.to_string(), |all, word| format!("{all} {word}"))
}

async fn csv_of(index: &IndexProcess, owner: PublicKey, period: &str) -> Vec<csv::StringRecord> {
    let response =
        index.api.about(Method::GET, owner, &format!("statement.csv?{period}")).send().await.unwrap();
    let text = response.error_for_status().unwrap().bytes().await.unwrap();
    csv::Reader::from_reader(&text[..]).records().map(Result::unwrap).collect()
}

/// Adds up both forms of the statement line by line, and returns its payments.
pub async fn assert_statement_adds_up(index: &IndexProcess, owner: PublicKey, period: &str) -> Vec<Value> {
    let path = format!("statement?limit=250&{period}");
    let head = index.api.get(owner, &path).await.unwrap();
    let (lines, rows) =
        (index.api.pages(owner, &path, "payments").await.unwrap(), csv_of(index, owner, period).await);
    let [opening, received, sent, covered, closing] =
        ["opening", "received", "sent", "covered", "closing"].map(|it| number(&head[it]));
    assert_eq!(opening + received - sent + covered, closing);
    let sum = |field: &str| lines.iter().map(|it| number(&it[field])).sum::<i128>();
    assert_eq!((sum("received"), sum("sent"), rows.len()), (received, sent, lines.len() + 2));
    let cell = |row: &csv::StringRecord, column: usize| row[column].parse::<i128>().unwrap();
    let mut balance = cell(&rows[0], 7);
    assert_eq!((&rows[0][1], balance), ("opening", opening));
    for (row, line) in rows[1..].iter().zip(&lines) {
        balance += cell(row, 3) - cell(row, 4) + cell(row, 6);
        assert_eq!(
            (&row[2], cell(row, 7), number(&line["balance"])),
            (line["id"].as_str().unwrap(), balance, balance)
        );
    }
    let last = rows.last().unwrap();
    assert_eq!((&last[1], cell(last, 7), balance), ("closing", closing, closing));
    lines
}
