//! Finding out who may mint.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_payment::PublicKey;

use crate::{Client, Connection, Error};

/// Nodes hear of a rotation well within this.
const NEWS_WITHIN: Duration = Duration::from_secs(2);

impl Client {
    /// Who signs mints and redemptions now, as far as one node has heard.
    pub async fn issuer(&self) -> Result<PublicKey, Error> {
        self.persist(|at| async move { Ok(Connection::open(self.endpoint(at)).await?.issuer().await?) }).await
    }

    /// The same, but a node that names another than `expected` is given time to hear of a rotation.
    pub async fn issuer_expecting(&self, expected: PublicKey) -> Result<PublicKey, Error> {
        let deadline = Instant::now() + NEWS_WITHIN;
        loop {
            let issuer = self.issuer().await?;
            if issuer == expected || Instant::now() >= deadline {
                return Ok(issuer);
            }
            sleep(NEWS_WITHIN / 10).await;
        }
    }
}
