//! An index that has read the lost payments follows the restore.

use tollgate_index_rig::{Behaviour, Disk, Postgres, Receiver, number};

use serde_json::json;
use tollgate_known_bug::known_bug;
use tollgate_payment::Address;

use super::*;
use crate::index::transfers::{bodies_in, finish, result_of, submit, transfer};
use crate::index::{LOOPBACK, assert_statement_adds_up, balance, copy_webhooks, index_on};

#[tokio::test(flavor = "multi_thread")]
async fn lost_payments_leave_the_index_and_count_once_when_they_are_sent_again() {
    // A payment that the old cluster never saw may live this long.
    let in_doubt = Expiry::after(Duration::from_secs(3599));
    let (server, receiver) =
        (Postgres::new(&[]).await.unwrap(), Receiver::start(Behaviour::Accept).await.unwrap());
    let folder = tempfile::tempdir().unwrap();
    let both = [server.url(), folder.path().join("index").display().to_string()];
    let flags = [&LOOPBACK[..], &["--readers", "3"]].concat();
    let disaster = Disaster::strike_after(async |old, _| {
        let (index, alice) = (index_on(old, 0, &both, &flags), old.alice.public());
        assert_eq!(balance(&index, alice).await, 1120);
        index.api.set_webhook(alice, &receiver.url, Receiver::SECRET).await.unwrap();
    })
    .await;
    let new = disaster.restore(&disaster.plan("--retire"), &[]).await;
    // No reader has met the cut, so the databases still have the lost payments.
    let early = index_on(&new, 1, &both, &["--api-only"]);
    early.api.status().await.unwrap();
    for question in ["balance", "payments", "coins", "statement"] {
        let answer =
            early.api.about(reqwest::Method::GET, new.alice.public(), question).send().await.unwrap();
        assert_eq!(answer.status(), 503, "{question}");
    }
    let (index, alice) = (index_on(&new, 0, &both, &flags), new.alice.public());
    assert_eq!(balance(&index, alice).await, 20);
    assert!(!index.log().contains("back to timestamp 0,"), "it has undone only what lay beyond the cut");
    let coins = index.api.pages(alice, "coins?limit=1", "coins").await.unwrap();
    let kept = [disaster.early, disaster.late].map(|it| it.coin.to_string());
    assert!(coins.len() == 2 && kept.iter().all(|id| coins.iter().any(|it| it["coin"] == *id)), "{coins:?}");
    let told = async || receiver.accepted().into_iter().find(|(_, it)| it["type"] == "ledger.restored");
    eventually("word of the restore", told).await;
    let lost_until_us = number(&index.api.get(alice, "payments").await.unwrap()["lost_until_us"]);
    assert!(lost_until_us > i128::from(disaster.parent.id().expiry().0) * 1_000_000);
    assert!(lost_until_us > i128::from(in_doubt.0) * 1_000_000);
    assert_eq!(number(&index.api.get(alice, "payments").await.unwrap()["covered_until_us"]), 0);

    new.accept_all(&[disaster.parent.clone(), disaster.orphan.clone()]).await;
    assert_eq!(balance(&index, alice).await, 1120);
    assert_eq!(assert_statement_adds_up(&index, alice, "").await.len(), 4);
    assert_eq!(index.api.status().await.unwrap()["epoch"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn webhooks_outlast_a_restore_that_loses_their_database() {
    let receiver = Receiver::start(Behaviour::Accept).await.unwrap();
    let start = async |cluster: &TestCluster, flags: &[&str]| {
        let disk = Disk::empty(false).await.unwrap();
        (index_on(cluster, 0, &[disk.location()], &[&LOOPBACK, flags].concat()), disk)
    };
    let disaster = Disaster::strike_after(async |old, _| {
        let (index, _disk) = start(old, &["--token", "old"]).await;
        index.api.set_webhook(old.alice.public(), &receiver.url, Receiver::SECRET).await.unwrap();
    })
    .await;
    let new = disaster.restore(&disaster.plan("--retire"), &[]).await;
    let (index, _disk) = start(&new, &["--token", "new"]).await;
    let is_listed = async || {
        let list = index.api.get(new.alice.public(), "webhooks").await.unwrap();
        matches!(&list["webhooks"].as_array().unwrap()[..], [hook] if hook["url"] == receiver.url)
    };
    let is_kept = is_listed().await;
    known_bug("webhooks-need-their-old-token", "is gone", || assert!(is_kept, "the webhook is gone"));

    let output = copy_webhooks(&new, "old").args(["--token", "new"]).output().unwrap();
    assert!(output.status.success() && is_listed().await, "{output:?}");
    let is_told =
        async || receiver.accepted().iter().any(|(_, it)| it["type"] == "ledger.restored").then_some(());
    eventually("the news of the restore", is_told).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_from_before_the_restore_is_rewound_alone() {
    let owners = [0, 1].map(|half| {
        std::iter::repeat_with(|| crate::support::new_key().public())
            .find(|it| it.0[0] / 128 == half)
            .unwrap()
    });
    let read_all = async |cluster: &TestCluster, databases: &[String]| {
        let index = index_on(cluster, 0, databases, &[]);
        for owner in owners {
            assert_eq!(balance(&index, owner).await, 0);
        }
        index.log()
    };
    let (sound, folder) = (Disk::empty(false).await.unwrap(), tempfile::tempdir().unwrap());
    let beside = |name: &str| [sound.location(), folder.path().join(name).display().to_string()];
    let disaster = Disaster::strike_after(async |old, _| _ = read_all(old, &beside("old")).await).await;
    let new = disaster.restore(&disaster.plan("--retire"), &[]).await;
    read_all(&new, &beside("other")).await;
    sound
        .run("CREATE TRIGGER guard BEFORE DELETE ON readers BEGIN SELECT raise(FAIL, 'rewound'); END")
        .unwrap();
    let log = read_all(&new, &beside("old")).await;
    assert!(!log.contains("rewound"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_that_was_lost_or_stalled_pays_once_whoever_sends_it_again() {
    let (disk, payee) = (Disk::empty(false).await.unwrap(), crate::support::new_key().public());
    let mut old_bodies = Vec::new();
    let disaster = Disaster::strike_after(async |old, _| {
        let index = index_on(old, 0, &[disk.location()], &[]);
        for key in ["lost", "stalled"] {
            old_bodies
                .extend(bodies_in(&result_of(&index.api, &transfer(&old.alice, key, &[(payee, 3)])).await));
        }
        submit(old, &old.alice, &old_bodies[0]).await;
    })
    .await;
    let new = disaster.restore(&disaster.plan("--retire"), &[]).await;
    let index = index_on(&new, 0, &[disk.location()], &[]);
    // New bodies would choose these, and so conflict with no old one.
    new.accept_all(&[new.sign(&Draft::mint(1, vec![to(&new.alice, 3); 2]))]).await;
    assert!(balance(&index, new.alice.public()).await > 6);
    for (key, old_body) in ["lost", "stalled"].into_iter().zip(&old_bodies) {
        let transfer = transfer(&new.alice, key, &[(payee, 3)]);
        let first = index.api.transfer(&transfer).await.unwrap();
        let new_bodies = if first["state"] == "sign" { bodies_in(&first) } else { Vec::new() };
        for body in new_bodies.iter().chain([old_body]) {
            submit(&new, &new.alice, body).await;
        }
        assert_eq!(finish(&new, &index.api, &new.alice, &transfer).await["state"], "paid");
    }
    assert_eq!(balance(&index, payee).await, 6);

    // Transfers go on, but a lost payment that can still be sent again may be a refund.
    let sale = finish(&new, &index.api, &new.alice, &transfer(&new.alice, "lost", &[(payee, 3)])).await;
    let refund =
        json!({ "from": Address(payee), "key": "back", "refund": { "payment": sale["payments"][0] } });
    assert_eq!(index.api.transfer(&refund).await.unwrap()["state"], "wait");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refund_stays_paid_if_only_its_sale_is_lost() {
    let (disk, shop) = (Disk::empty(false).await.unwrap(), crate::support::new_key());
    let (mut refund, mut paid) = (json!(null), json!(null));
    let disaster = Disaster::strike_after(async |old, parent| {
        let (index, shards) = (index_on(old, 0, &[disk.location()], &[]), old.shards().await);
        let float = Draft::mint(0, vec![to(&shop, 10); 100]);
        let sale = Draft { outputs: vec![to(&shop, 1000)], ..old.draft(&[parent.payment().spend(1)]) };
        let [float, sale] = [float, sale].map(|it| old.sign(&with_home(&shards[1], it)));
        old.accept_all(&[float, sale.clone()]).await;
        // The index chooses the body, which must neither be on the shard that loses its end nor spend the sale's coin.
        for key in 0.. {
            let terms = json!({ "payment": sale.id(), "amount": "5" });
            refund = json!({ "from": Address(shop.public()), "key": key.to_string(), "refund": terms });
            let body = bodies_in(&result_of(&index.api, &refund).await).remove(0);
            if !shards[0].range.contains(&body.id()) && body.inputs().all(|it| it.amount.get() == 10) {
                assert!(submit(old, &shop, &body).await);
                paid = json!({ "state": "paid", "payments": [body.id()] });
                break;
            }
        }
        wait_until_archived(&old.local.archive_dirs()).await;
    })
    .await;
    let new = disaster.restore(&disaster.plan("--retire"), &[]).await;
    let index = index_on(&new, 0, &[disk.location()], &[]);
    assert_eq!(balance(&index, shop.public()).await, 995);
    assert_eq!(result_of(&index.api, &refund).await, paid);

    let ask_with = async |field: &str, value: serde_json::Value| {
        let mut other = refund.clone();
        other["refund"][field] = value;
        result_of(&index.api, &other).await
    };
    assert_eq!(ask_with("address", json!(Address(new.alice.public()))).await, paid);
    for (field, value) in [
        ("address", json!(Address(new.issuer.public()))),
        ("amount", json!("6")),
        ("amount", json!(null)),
        ("payment", json!("07".repeat(32))),
    ] {
        assert_eq!(ask_with(field, value).await["error"]["code"], "key_reused", "{field}");
    }
    refund["key"] = "unused".into();
    assert_eq!(result_of(&index.api, &refund).await["error"]["code"], "no_such_sale");
}
