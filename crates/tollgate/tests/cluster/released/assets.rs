//! A cluster of deabbc1e takes assets, and its stored coins are of the founding one.

use tollgate_payment::{Address, TransferKey};

use super::*;
use crate::support::new_key;

#[tokio::test]
async fn a_cluster_of_format_26_takes_assets() {
    let mut old = Released::unpack("format-26").await;
    old.start_in_place().await;
    let before = old.audit().await;
    let (ledger, issuer, alice) = (old.local.ledger().unwrap(), old.local.issuer().unwrap(), new_key());
    let client =
        Client::new(tollgate_bench::endpoints_of(&old.local).unwrap()).unwrap().with_deadline(PATIENCE);
    let expiry = Expiry(old.made_at as u32 + 1800);
    let sign =
        |draft: Draft| draft.expiring(expiry).seal().unwrap().sign(&ledger, &[&issuer, &alice]).unwrap();

    let keyed = sign(Draft { key: TransferKey::new([7; 16]), ..Draft::mint(0, vec![to(&alice, 5)]) });
    let (address, signer) = (Address(issuer.public()), "--key admin/issuer.key");
    succeed(&mut old.command(&format!(
        "proposal register EUR --decimals 2 --issuer {address} --recovery {address} --out eur.json"
    )));
    succeed(&mut old.command(&format!("proposal sign eur.json {signer}")));
    client.submit(&keyed).await.unwrap();
    eventually("the registration", async || {
        old.command("proposal submit eur.json").output().unwrap().status.success().then_some(())
    })
    .await;
    let euros = sign(Draft::mint(0, vec![to(&alice, 9).of("EUR".parse().unwrap())]));
    client.submit(&euros).await.unwrap();
    let inputs = vec![keyed.payment().spend(0), euros.payment().spend(0)];
    client
        .submit(&sign(Draft::transfer(inputs.clone(), inputs.iter().map(Input::output).collect())))
        .await
        .unwrap();

    old.local.kill_all();
    old.local.start().await.unwrap();
    let (after, unspent) =
        (old.audit().await, |audit: &Value| audit["unspent"].as_str().unwrap().parse::<u64>().unwrap());
    assert_eq!((unspent(&after), &after["assets"]["EUR"]["unspent"]), (unspent(&before) + 5, &json!("9")));
}
