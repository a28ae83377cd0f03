//! The Rust example of docs/guide.md.

use tollgate_client::{Client, Endpoint};
use tollgate_payment::{Draft, Output, SecretKey};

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
async fn the_example_is_that_of_the_guide_and_works() {
    let example = include_str!("../../../../docs/guide.md").split("```rust\n").nth(1).unwrap();
    assert!(include_str!("guide.rs").contains(example.split("```").next().unwrap()));

    let cluster = crate::support::TestCluster::start().await;
    let (issuer, merchant) = (cluster.issuer.clone(), cluster.alice.clone());
    gather(cluster.endpoints[0].url(), issuer, merchant).await.unwrap();
}
