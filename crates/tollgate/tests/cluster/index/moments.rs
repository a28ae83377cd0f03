//! An answer, with all its pages, is about one moment, and "no" counts every earlier ack.

use std::time::Duration;

use futures::TryStreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tollgate_client::{Endpoint, index::Index};
use tollgate_index_rig::Disk;
use tollgate_payment::{Address, Amount, PaymentRequest};

use super::*;
use crate::feed::mint_to;

#[tokio::test(flavor = "multi_thread")]
async fn an_invoice_is_paid_from_the_moment_of_its_ack() {
    let (cluster, shop) = (small_cluster().await, new_key());
    let index = index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]);
    let sdk = Index::new(Endpoint::new(&index.api.url).unwrap()).unwrap().with_deadline(PATIENCE);
    let ledger = cluster.via(0).ledger().await.unwrap().id;
    for order in ["a", "b", "c"] {
        let request = PaymentRequest::new(ledger, Address(shop.public()), Amount::new(5), order).unwrap();
        mint(&cluster, &shop, &[4], order.as_bytes()).await;
        let poll = format!("payments?reference={order}&wait_for_match=true&timeout_s=0");
        assert_eq!(index.api.get(shop.public(), &poll).await.unwrap()["payments"][0]["received"], "4");
        assert_eq!(sdk.wait_for_invoice(&request, Duration::ZERO).await.unwrap(), None);
        let paid = mint(&cluster, &shop, &[5], order.as_bytes()).await;
        let found = sdk.wait_for_invoice(&request, Duration::ZERO).await.unwrap();
        assert_eq!(found.map(|it| it.id), Some(paid.id()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn later_pages_have_the_first_ones_moment_and_an_index_that_is_behind_refuses_them() {
    let cluster = small_cluster().await;
    let (alice, old) = (cluster.alice.public(), sqlite(&cluster, "old"));
    mint_to(&cluster, &cluster.alice, 3).await;
    assert_eq!(balance(&index_on(&cluster, 0, &old, &[]), alice).await, 30);
    let behind = index_on(&cluster, 0, &old, &["--api-only"]);
    let index = index_on(&cluster, 1, &sqlite(&cluster, "index"), &[]);
    let questions = ["payments?", "payments?order=oldest&", "statement?", "coins?"];
    mint_to(&cluster, &cluster.alice, 3).await;
    for (question, count) in questions.into_iter().zip(6..) {
        let first = index.api.get(alice, &format!("{question}limit=2&wait_for=now")).await.unwrap();
        mint_to(&cluster, &cluster.alice, 1).await;
        assert_eq!(balance(&index, alice).await, 10 * (count as i128 + 1));
        let rest = format!("{question}timeout_s=0&cursor={}", first["next_cursor"].as_str().unwrap());
        let last = index.api.get(alice, &rest).await.unwrap();
        if let Some(payments) = last["payments"].as_array() {
            assert_eq!(
                (payments.len(), &last["complete_until_us"]),
                (count - 2, &first["complete_until_us"])
            );
        }
        behind.api.get(alice, "balance").await.unwrap();
        assert_eq!(behind.api.about(Method::GET, alice, &rest).send().await.unwrap().status(), 503, "{rest}");
    }
}

/// nginx speaks HTTP/1.0 to the index, in which a broken connection is otherwise a normal end.
#[tokio::test(flavor = "multi_thread")]
async fn a_long_statement_states_its_length_to_a_proxy() {
    let cluster = small_cluster().await;
    let (index, alice) = (index_on(&cluster, 0, &sqlite(&cluster, "index"), &[]), cluster.alice.public());
    mint_to(&cluster, &cluster.alice, 1100).await;
    assert_eq!(balance(&index, alice).await, 11_000);
    let download = async || {
        let mut socket = tokio::net::TcpStream::connect(&index.api.url["http://".len()..]).await.unwrap();
        let request = format!("GET /v1/owners/{}/statement.csv HTTP/1.0\r\n\r\n", Address(alice));
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await.unwrap();
        answer.contains("closing").then_some(answer)
    };
    let answer = eventually("a statement", download).await;
    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    assert!(head.lines().any(|it| it == format!("content-length: {}", body.len())), "{head}");
    assert_eq!(body.lines().count(), 1103);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_pages_of_coins_are_those_of_the_first_ones_moment() {
    let cluster = small_cluster().await;
    for is_postgres in [false, true] {
        let (disk, shop) = (Disk::empty(is_postgres).await.unwrap(), new_key());
        let index = index_on(&cluster, 0, &[disk.location()], &[]);
        let takings = mint(&cluster, &shop, &[50, 40, 30, 20, 10], b"").await.into_payment();
        let first = index.api.get(shop.public(), "coins?limit=2&wait_for=now").await.unwrap();

        // Coins of the first page and of a later one are spent, and their change would lie on later pages.
        let mut inputs = vec![takings.spend(0), takings.spend(3)];
        for amounts in [[35, 34, 1], [33, 1, 1]] {
            let payment = Draft { outputs: amounts.map(|it| to(&shop, it)).into(), ..cluster.draft(&inputs) };
            let payment = payment.seal().unwrap().sign(&cluster.ledger, &[&shop]).unwrap();
            cluster.via(0).submit(&payment).await.unwrap();
            inputs = vec![payment.payment().spend(0)];
        }
        assert_eq!(balance(&index, shop.public()).await, 150);
        let (mut page, mut amounts) = (first.clone(), Vec::new());
        while let Some(cursor) = page["next_cursor"].as_str() {
            page = index.api.get(shop.public(), &format!("coins?limit=2&cursor={cursor}")).await.unwrap();
            amounts.extend(page["coins"].as_array().unwrap().iter().map(|it| number(&it["amount"])));
        }
        assert_eq!((amounts, &page["complete_until_us"]), (vec![30, 20, 10], &first["complete_until_us"]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_history_never_begins_at_an_export_unasked() {
    let settings = vec![("archive_interval_s".into(), "0.5".into())];
    let cluster = TestCluster::start_as(Spec { settings, ..Spec::new(1) }).await;
    mint_to(&cluster, &cluster.alice, 2).await;
    let export = async || {
        let printed = cluster.local.command().args(["export", "--once"]).output().unwrap().stdout;
        String::from_utf8(printed).unwrap().find("20 in 2 coins")
    };
    eventually("an export", export).await;
    let (index, alice) =
        (index_on(&cluster, 0, &sqlite(&cluster, "index"), &["--from-export"]), cluster.alice.public());
    let first_us = (number(&index.api.get(alice, "payments").await.unwrap()["start_us"]) + 1).to_string();
    let later = mint_to(&cluster, &cluster.alice, 1).await;

    let sdk = Index::new(Endpoint::new(&index.api.url).unwrap()).unwrap().with_deadline(PATIENCE);
    let history = |from| sdk.history(Address(alice), from).map_ok(|it| it.id).try_collect::<Vec<_>>();
    let refusal = history(None).await.unwrap_err().to_string();
    assert!(refusal.contains("before_start") && refusal.contains(&first_us), "{refusal}");
    assert_eq!(history(Some(&first_us)).await.unwrap(), Vec::from_iter(later));
}
