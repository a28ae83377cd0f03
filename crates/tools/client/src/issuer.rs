//! Finding out who may mint and redeem.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_payment::{Asset, AssetInfo, PaymentKind, PublicKey};

use crate::{Client, Connection, Error};

/// Nodes hear of a rotation well within this.
const NEWS_WITHIN: Duration = Duration::from_secs(2);

impl Client {
    /// The founding asset and then the registered ones, as far as one node has heard.
    pub async fn assets(&self) -> Result<Vec<AssetInfo>, Error> {
        self.persist(|at| async move { Ok(Connection::open(self.endpoint(at)).await?.assets().await?) }).await
    }

    /// Who signs mints of the founding asset now, as far as one node has heard.
    pub async fn issuer(&self) -> Result<PublicKey, Error> {
        Ok(self.assets().await?[0].issuer)
    }

    /// The same, but a node that names another than `expected` is given time to hear of a rotation.
    pub async fn issuer_expecting(&self, expected: PublicKey) -> Result<PublicKey, Error> {
        let issuer = self.authority_expecting(Asset::FOUNDING, PaymentKind::Mint, expected).await?;
        issuer.ok_or_else(|| Error::Unavailable("the node lists no founding asset".into()))
    }

    /// Who signs this asset's mints, redemptions or seizures, or `None` if nobody can. A node that does not name `expected`
    /// is given time to hear of a rotation.
    pub async fn authority_expecting(
        &self,
        asset: Asset,
        kind: PaymentKind,
        expected: PublicKey,
    ) -> Result<Option<PublicKey>, Error> {
        let listed = self.asset_expecting(asset, |it| it.signer(kind) == Some(expected)).await?;
        Ok(listed.and_then(|it| it.signer(kind)))
    }

    /// Whether it is the founding asset or a registered one. A node that lacks it is given time to hear of it.
    pub async fn has_asset(&self, asset: Asset) -> Result<bool, Error> {
        Ok(asset.is_founding() || self.asset_expecting(asset, |_| true).await?.is_some())
    }

    async fn asset_expecting(
        &self,
        asset: Asset,
        is_expected: impl Fn(&AssetInfo) -> bool,
    ) -> Result<Option<AssetInfo>, Error> {
        let deadline = Instant::now() + NEWS_WITHIN;
        loop {
            let listed = self.assets().await?.into_iter().find(|it| it.asset == asset);
            if listed.as_ref().is_some_and(&is_expected) || Instant::now() >= deadline {
                return Ok(listed);
            }
            sleep(NEWS_WITHIN / 10).await;
        }
    }
}
