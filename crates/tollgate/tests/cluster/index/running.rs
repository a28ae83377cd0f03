//! Starting, killing and rearranging an index.

use std::time::Duration;

use tollgate_client::Endpoint;
use tollgate_client::index::{Index, IndexError};
use tollgate_payment::{Address, PaymentRequest};

use super::*;

/// Alice's first coin is paid on many times, so a payment that counted twice or not at all would show.
async fn pay_on(cluster: &TestCluster, head: &mut tollgate_payment::Input, payee: &SecretKey, times: usize) {
    let link = |_| {
        let outputs = vec![to(&cluster.alice, head.amount.get() - 1), to(payee, 1)];
        let draft = Draft {
            placement: tollgate_payment::Placement::Scatter,
            ..Draft::repeatable_transfer(vec![*head], outputs)
        };
        let payment = cluster.sign(&draft);
        *head = payment.payment().spend(0);
        payment
    };
    cluster.accept_all(&Vec::from_iter((0..times).map(link))).await;
}

/// Keys that two databases divide between them.
pub fn keys_apart(cluster: &TestCluster) -> SecretKey {
    std::iter::repeat_with(new_key)
        .find(|it| (it.public().0[0] ^ cluster.alice.public().0[0]) >= 128)
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn kills_other_readers_an_old_disk_and_an_empty_one_change_no_balance() {
    let cluster = small_cluster().await;
    let (shop, both) = (keys_apart(&cluster), [sqlite(&cluster, "a"), sqlite(&cluster, "b")].concat());
    let mut head = mint(&cluster, &cluster.alice, &[1000], b"").await.payment().spend(0);
    let (files, backup) =
        (|name: &str| ["", "-wal"].map(|it| format!("{name}{it}")), format!("{}.old", both[0]));
    for round in 1..=9 {
        let index = index_on(&cluster, 0, &both, &["--readers", ["1", "1", "4"][round % 3]]);
        index.api.status().await.unwrap();
        pay_on(&cluster, &mut head, &shop, 10).await;
        if round % 3 == 0 {
            assert_eq!(balance(&index, shop.public()).await, 10 * round as i128);
            assert_eq!(balance(&index, cluster.alice.public()).await, 1000 - 10 * round as i128);
        }
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..150))).await;
        drop(index);
        let copy = |from, to| {
            files(from).into_iter().zip(files(to)).for_each(|(a, b)| _ = std::fs::copy(a, b).unwrap())
        };
        match round {
            2 => copy(&both[0], &backup),
            5 => copy(&backup, &both[0]),
            7 => files(&both[1]).into_iter().for_each(|it| std::fs::remove_file(it).unwrap()),
            _ => {}
        }
    }
    let index = index_on(&cluster, 0, &both, &["--api-only"]);
    assert_eq!(assert_statement_adds_up(&index, shop.public(), "").await.len(), 90);

    let other = small_cluster().await;
    for (cluster, databases, why) in
        [(&cluster, &both[1..], "in the same order"), (&other, &both[..], "index of ledger")]
    {
        let mut wrong = index_on(cluster, 1, databases, &[]);
        while !wrong.has_exited() {
            assert!(wrong.log().lines().count() < 5, "{}", wrong.log());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        assert!(wrong.log().contains(why), "{}", wrong.log());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_starts_from_an_export_and_knows_nothing_before_it() {
    let settings = vec![("archive_interval_s".into(), "0.5".into())];
    let (cluster, server) = tokio::join!(
        TestCluster::start_as(Spec { settings, ..Spec::new(1) }),
        tollgate_index_rig::Postgres::new(&[])
    );
    let (shop, alice) = (keys_apart(&cluster), cluster.alice.public());
    let mut head = mint(&cluster, &cluster.alice, &[1000, 5], b"order").await.payment().spend(0);
    pay_on(&cluster, &mut head, &shop, 10).await;
    let export = async || {
        let printed = cluster.local.command().args(["export", "--once"]).output().unwrap().stdout;
        String::from_utf8(printed).unwrap().find("1005 in 12 coins")
    };
    eventually("an export", export).await;
    let databases = [sqlite(&cluster, "index"), vec![server.as_ref().unwrap().url()]].concat();
    let index = index_on(&cluster, 0, &databases, &["--from-export"]);
    index.api.status().await.unwrap();
    pay_on(&cluster, &mut head, &shop, 5).await;
    for (owner, opening, closing, coins) in [(shop.public(), "10", 15, 15), (alice, "995", 990, 2)] {
        assert_eq!(balance(&index, owner).await, closing);
        assert_eq!(index.api.get(owner, "statement").await.unwrap()["opening"], opening);
        assert_eq!(assert_statement_adds_up(&index, owner, "").await.len(), 5);
        assert_eq!(index.api.pages(owner, "coins?", "coins").await.unwrap().len(), coins);
        assert_eq!(refusal(&index.api, owner, "balance?at=2020-01-01").await, "400 before_start at");
        assert_eq!(refusal(&index.api, owner, "payments?from=2020-01-01").await, "400 before_start from");
    }
    let (sdk, ledger) = (Index::new(Endpoint::new(&index.api.url).unwrap()), cluster.via(0).ledger().await);
    let request = PaymentRequest::new(ledger.unwrap().id, Address(alice), None, "order").unwrap();
    let found = sdk.unwrap().with_deadline(PATIENCE).wait_for_invoice(&request, Duration::ZERO).await;
    assert!(matches!(found, Err(IndexError::MaybePaidEarlier(_))), "{found:?}");
}
