//! The Rust examples of docs/guide.md.

use tollgate_client::{Account, Client, Endpoint, Transfers, index::Index};
use tollgate_payment::{Address, Draft, Output, SecretKey};

pub async fn pay_rent(node: &str, index: &str, tenant: SecretKey, landlord: Address) -> anyhow::Result<()> {
    let transfers = Transfers::new(Client::new([Endpoint::new(node)?])?, Index::new(Endpoint::new(index)?)?);
    transfers.transfer(&Account::from(tenant), landlord, "250".parse()?, "rent 2030-01").await?;
    Ok(())
}

pub async fn gather(url: &str, issuer: SecretKey, merchant: SecretKey) -> anyhow::Result<()> {
    let client = Client::new([Endpoint::new(url)?])?;

    let five = Output::new(merchant.public(), "5".parse()?);
    let expiry = client.expiry().await?;
    let takings = Draft::mint(rand::random(), vec![five; 1000]).expiring(expiry).seal()?;
    client.submit(&takings.sign(&client.ledger().await?, &[&issuer])?).await?;

    let receipts = futures::stream::iter((1..1000).map(|index| takings.spend(index)));
    let swept = client.sweep(takings.spend(0), expiry, receipts, &[merchant], |_accepted_link| {}).await?;
    assert_eq!(swept.head.amount.get(), 5000);
    Ok(())
}

#[tokio::test]
async fn the_examples_are_those_of_the_guide_and_work() {
    for example in include_str!("../../../../docs/guide.md").split("```rust\n").skip(1) {
        assert!(include_str!("guide.rs").contains(example.split("```").next().unwrap()));
    }

    let cluster = crate::support::TestCluster::start().await.with_index();
    let (node, issuer, merchant) =
        (cluster.endpoints[0].url(), cluster.issuer.clone(), cluster.alice.clone());
    gather(node, issuer.clone(), merchant.clone()).await.unwrap();
    pay_rent(node, &cluster.local.index_url(), merchant, Address(issuer.public())).await.unwrap();
}
