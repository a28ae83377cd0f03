//! The commands for assets: registering, rotating, importing and auditing them, and what a restore keeps of them.

use std::{fs, time::Duration};

use tollgate_payment::{
    Address, Asset, Draft, Issuer, MAX_INPUTS, MAX_REFERENCE_BYTES, MAX_SIGNED_BYTES, RejectReason,
};

use super::issuers::{key, run};
use super::*;
use crate::support::{EXPIRY, new_key, rejection, to};

fn address(who: u8) -> Address {
    Address(key(who).public())
}

/// Writes the key into the cluster's folder, and returns the file's name.
fn key_file(cluster: &TestCluster, who: u8) -> String {
    fs::write(cluster.local.dir().join(format!("{who}.key")), hex::encode([who; 32])).unwrap();
    format!("{who}.key")
}

/// Drafts, signs and submits a proposal.
fn carry_out(cluster: &TestCluster, words: &str, signers: &[&str]) -> Result<String, String> {
    let file = format!("{}.json", rand::random::<u32>());
    run(cluster, &format!("proposal {words} --out {file}"), &[])?;
    for signer in signers {
        run(cluster, &format!("proposal sign {file} --key {signer}"), &[])?;
    }
    run(cluster, &format!("proposal submit {file} --deadline {}", PATIENCE.as_secs()), &[])
}

#[tokio::test]
async fn an_asset_is_registered_imported_rotated_and_restored() {
    let mut old = TestCluster::start_as(spec(3)).await;
    let (founder, stores) = (old.local.issuer_path().display().to_string(), old.local.archive_dirs());
    let [minter, redeemer, cold, next] = [1, 2, 3, 4].map(|who| key_file(&old, who));
    let offices = format!("--issuer {} --redeemer {} --recovery {}", address(1), address(2), address(3));
    let register = |code: &str, signer: &str| {
        carry_out(&old, &format!("register {code} --decimals 2 {offices}"), &[signer])
    };
    assert_says(register("eur", &founder).unwrap_err(), "capital letters");
    assert_says(register("EUR", &minter).unwrap_err(), "not among the proposal's signers");
    assert_says(register("EUR", &founder).unwrap(), "EUR, with 2 decimals");
    assert_says(register("EUR", &founder).unwrap_err(), "already registered");

    let import = |rows: &str, flags: &str| {
        fs::write(old.local.dir().join("rows.csv"), rows.replace("KEY", &address(9).to_string())).unwrap();
        run(&old, &format!("import rows.csv --set opening {flags}"), &[])
    };
    let (euros, as_issuer) =
        ("owner,currency,amount\nKEY,EUR,500\nKEY,eur,70\n", format!("--asset EUR --issuer-key {minter}"));
    assert_says(import(euros, "").unwrap_err(), "line 2 is in \"EUR\"");
    let mixed = "owner,amount,Currency Code\nKEY,100,USD\nKEY,50000,JPY";
    for flags in ["", "--check"] {
        assert_says(import(mixed, flags).unwrap_err(), "the column \"Currency Code\"");
    }
    assert_says(import(&euros.replace("eur", "USD"), &as_issuer).unwrap_err(), "line 3 is in \"USD\"");
    assert_says(
        import(&euros.replace("eur", ""), &as_issuer).unwrap_err(),
        "line 3 is in the founding asset",
    );
    assert_says(import(euros, &format!("{as_issuer} --decimals 3")).unwrap_err(), "EUR has 2 decimals");
    assert_says(import("KEY,5", "--asset GBP").unwrap_err(), "GBP is not registered");
    assert_says(
        import(euros, &format!("--asset EUR --issuer-key {redeemer}")).unwrap_err(),
        "not the issuer's",
    );
    // One name serves for a set of each asset, even with the same rows.
    import("KEY,500", "").unwrap();
    import(euros, &as_issuer).unwrap();
    assert_says(import(euros, &as_issuer).unwrap(), "had minted 2 of them");
    assert_says(import("owner,asset,amount\nKEY,,500", "").unwrap(), "had minted 1 of them");
    assert_says(run(&old, "audit", &[]).unwrap(), "minted    500 and 570 EUR");

    let feed = run(&old, "feed --until now --json", &[]).unwrap();
    assert_eq!(
        (feed.matches(r#""amount""#).count(), feed.matches(r#""asset":"EUR""#).count()),
        (3, 2),
        "{feed}"
    );

    let rotate = format!("rotate --asset EUR --issuer {}", address(4));
    assert_says(carry_out(&old, &rotate, &[&founder]).unwrap_err(), "not among the proposal's signers");
    assert_says(carry_out(&old, &rotate, &[&cold]).unwrap(), &format!("redeemer  {}", address(2)));
    let mint = format!("mint {} 30 --asset EUR", address(9));
    assert_says(carry_out(&old, &mint, &[&next]).unwrap(), "30 EUR");
    wait_until_archived(&stores).await;
    assert_says(run(&old, "export --once", &[]).unwrap(), "500 and 600 EUR in 4 coins");

    let new = going_back::restore(&mut old).await;
    let euro: Asset = "EUR".parse().unwrap();
    assert_eq!(new.via(0).assets().await.unwrap()[1].issuer, key(4).public());
    let by = |who: u8, draft: Draft| {
        let mut proposal =
            Issuer::from(&key(who)).propose(new.ledger, draft.expiring(*EXPIRY).seal().unwrap());
        proposal.sign(&new.alice).finish().unwrap()
    };
    let mint = by(4, Draft::mint(0, vec![to(&new.alice, 8).of(euro)]));
    new.via(0).submit(&mint).await.unwrap();
    let coin = mint.payment().spend(0);
    let impatient = new.via(0).with_deadline(Duration::from_secs(3));
    for stale in [by(1, Draft::mint(1, vec![coin.output()])), by(4, Draft::redeem(vec![coin], Vec::new()))] {
        assert!(!matches!(impatient.submit(&stale).await, Ok(()) | Err(tollgate_client::Error::Rejected(_))));
    }
    let as_founding = new.spend(&[coin.of(Asset::FOUNDING)]);
    assert_eq!(rejection(new.via(1).submit(&as_founding).await), (RejectReason::SpentOrMissing, Some(0)));
    new.via(2).submit(&by(2, Draft::redeem(vec![coin], Vec::new()))).await.unwrap();
    let audit = new.audit().await;
    assert_eq!((audit.unspent, audit.assets[&euro].minted, audit.assets[&euro].redeemed), (500, 608, 8));
    wait_until_archived(&stores).await;
    assert_says(run(&new, "audit --offline", &[]).unwrap(), "unspent   500 and 600 EUR");
}

#[tokio::test]
async fn the_founding_asset_can_have_a_redeemer_who_cannot_mint() {
    let cluster = TestCluster::start_as(spec(1)).await;
    let (founder, coin) = (cluster.local.issuer_path().display().to_string(), cluster.coins(1).await[0]);
    let cold = key_file(&cluster, 3);
    carry_out(&cluster, &format!("rotate --redeemer {} --recovery {}", address(2), address(3)), &[&founder])
        .unwrap();
    carry_out(&cluster, &format!("rotate --issuer {}", address(1)), &[&cold]).unwrap();
    let submit = async |who: u8, draft: Draft, seconds| {
        let mut proposal =
            Issuer::from(&key(who)).propose(cluster.ledger, draft.expiring(*EXPIRY).seal().unwrap());
        let signed = proposal.sign(&cluster.alice).finish().unwrap();
        cluster.via(0).with_deadline(Duration::from_secs(seconds)).submit(&signed).await.is_ok()
    };
    let (mint, redemption) = (Draft::mint(0, vec![coin.output()]), Draft::redeem(vec![coin], Vec::new()));
    assert!(!submit(2, mint.clone(), 2).await && !submit(1, redemption.clone(), 2).await);
    assert!(submit(1, mint, 90).await && submit(2, redemption, 90).await);
    wait_until_archived(&cluster.local.archive_dirs()).await;
    assert_says(run(&cluster, "audit --offline", &[]).unwrap(), "redeemed  10");
}

#[tokio::test]
async fn a_reader_that_knows_only_version_1_is_stopped_before_a_later_one() {
    use tollgate_proto::v1::{FeedRequest, feed_client::FeedClient};
    let cluster = TestCluster::start_as(spec(1)).await;
    let euro = cluster.register("EUR").await;
    let mint = cluster.sign(&Draft::mint(0, vec![to(&cluster.alice, 8).of(euro)]));
    cluster.via(0).submit(&mint).await.unwrap();
    for (max_version, expected) in [(0, Err(tonic::Code::InvalidArgument)), (2, Ok(mint.bytes().clone()))] {
        let first = async || {
            let mut feed = FeedClient::connect(cluster.local.node(0).endpoint()).await.unwrap();
            let request = FeedRequest { cursor: Some(Default::default()), max_version, ..Default::default() };
            let mut batches = feed.read(request).await?.into_inner();
            loop {
                if let Some(payment) = batches.message().await?.and_then(|mut it| it.payments.pop()) {
                    return Ok::<_, tonic::Status>(payment.signed);
                }
            }
        };
        let answer = async || {
            Some(first().await.map_err(|it| it.code())).filter(|it| *it != Err(tonic::Code::Unavailable))
        };
        assert_eq!(eventually("the feed's first payment", answer).await, expected);
    }
}

/// deabbc1e's `proposal rotate --recovery` would propose the last asset's issuer as the ledger's.
#[tokio::test]
async fn a_caller_that_knows_of_no_charters_is_not_told_the_issuers() {
    let cluster = TestCluster::start_as(spec(1)).await;
    let url = format!("{}/v1/admin/issuers", cluster.local.node(0).endpoint());
    let _already_installed = std::sync::Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let status = async || Some(http.get(&url).send().await.ok()?.status().as_u16()).filter(|it| *it != 503);
    assert_eq!(eventually("the issuers", status).await, 200);
    cluster.register("EUR").await;
    assert_eq!(eventually("the refusal", status).await, 409);
    assert_says(run(&cluster, "issuers", &[]).unwrap(), "EUR");
}

#[tokio::test]
async fn the_largest_exchange_is_accepted_and_archived() {
    let cluster = TestCluster::start_as(spec(3)).await;
    let (euro, half) = (cluster.register("EUR").await, MAX_INPUTS as u64 / 2);
    let owners = Vec::from_iter((0..2 * half).map(|_| new_key()));
    let mint = |(nonce, owners): (u64, &[SecretKey])| {
        let asset = [euro, Asset::FOUNDING][nonce as usize % 2];
        cluster.sign(&Draft::mint(nonce, owners.iter().map(|it| to(it, 1 + nonce % 2).of(asset)).collect()))
    };
    let mints = Vec::from_iter((0..).zip(owners.chunks(64)).map(mint));
    cluster.accept_all(&mints).await;
    let inputs = Vec::from_iter(mints.iter().flat_map(|it| it.payment().coins()));
    let outputs = inputs.iter().rev().map(|it| it.output()).collect();
    let draft = Draft { reference: vec![7; MAX_REFERENCE_BYTES], ..Draft::transfer(inputs, outputs) };
    let exchange =
        draft.expiring(*EXPIRY).seal().unwrap().sign(&cluster.ledger, &Vec::from_iter(&owners)).unwrap();
    assert_eq!(exchange.bytes().len() + 64, MAX_SIGNED_BYTES);
    cluster.via(1).submit(&exchange).await.unwrap();
    wait_until_archived(&cluster.local.archive_dirs()).await;
    let books = format!("payments  33\nminted    {} and {half} EUR", 2 * half);
    assert_says(run(&cluster, "audit --offline", &[]).unwrap(), &books);
}
