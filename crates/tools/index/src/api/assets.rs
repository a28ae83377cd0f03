//! Which assets the ledger has. A mistyped code must be refused, and not pass for an asset of which the owner has nothing.

use std::collections::HashSet;
use std::time::Duration;

use axum::http::StatusCode;
use parking_lot::RwLock;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use tollgate_api::ApiError;
use tollgate_client::{Client, Error};
use tollgate_payment::Asset;

use super::caller::{Caller, cluster_failed};

/// A node hears of a registration within this.
const NEWS_WITHIN: Duration = Duration::from_secs(1);

/// No asset is ever removed, so only one that is not known yet costs a question.
#[derive(Default)]
pub(super) struct Assets {
    known: RwLock<HashSet<Asset>>,
    /// When the last answer was asked for. Calls at the same time share one.
    asked: Mutex<Option<Instant>>,
}

impl Assets {
    fn knows(&self, asset: Asset) -> bool {
        asset.is_founding() || self.known.read().contains(&asset)
    }

    pub async fn has(&self, client: &Client, asset: Asset) -> Result<bool, Error> {
        for pause in [Duration::ZERO, NEWS_WITHIN] {
            if self.knows(asset) {
                break;
            }
            sleep(pause).await;
            let called = Instant::now();
            let mut asked = self.asked.lock().await;
            if *asked < Some(called) {
                let (now, listed) = (Instant::now(), client.assets().await?);
                self.known.write().extend(listed.iter().map(|it| it.asset));
                *asked = Some(now);
            }
        }
        Ok(self.knows(asset))
    }
}

pub(super) fn unknown(asset: Asset) -> ApiError {
    let why = format!(
        "the ledger has no asset {asset}; leave the asset out for the founding one, which has no code"
    );
    ApiError::new(StatusCode::BAD_REQUEST, "unknown_asset", why).at_field("asset")
}

impl Caller {
    pub async fn check_asset(&self, asset: Asset) -> Result<(), ApiError> {
        if self.api.assets.knows(asset) {
            return Ok(());
        }
        let exists = self.api.assets.has(&self.api.client, asset).await.map_err(cluster_failed)?;
        self.judge().await?;
        if exists { Ok(()) } else { Err(unknown(asset)) }
    }
}
