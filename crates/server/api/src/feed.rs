//! The gRPC service of the feed. It checks the credential, bounds the calls, and passes on the node's batches as fast as
//! the reader takes them.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::BoxStream};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tollgate_feed::{FeedBatch, FeedRequest};
use tollgate_proto::v1::{self, feed_server::Feed};
use tollgate_topology::{ClientId, FeedShare, Scope};
use tonic::{Request, Response, Status};

use crate::{Limits, Service, auth::bearer_token, meter::Meter, quota::Quota};

/// A keepalive is sent after this much silence, so that a reader can tell an idle ledger from a node that hangs.
const SIGN_OF_LIFE_EVERY: Duration = Duration::from_secs(1);
/// About what a node needs to follow one place of a cursor, which takes only 14 bytes to ask for.
const BYTES_PER_PLACE: usize = 2 << 10;
/// A shard's word covers the payments that are this much later than one which the node had before it asked. It is well below
/// the time that `revoke` waits.
const CONFIRMED_AHEAD_US: u64 = 1_000_000;

pub(crate) struct FeedService {
    service: Arc<dyn Service>,
    calls: Quota<FeedShare>,
    calls_of_client: Quota<ClientId>,
    stopping: CancellationToken,
}

impl FeedService {
    pub fn new(service: Arc<dyn Service>, limits: Limits, stopping: CancellationToken) -> Self {
        let (calls, calls_of_client) = (Quota::new(limits.feeds), Quota::new(limits.feeds_per_client));
        Self { service, calls, calls_of_client, stopping }
    }
}

#[tonic::async_trait]
impl Feed for FeedService {
    type ReadStream = BoxStream<'static, Result<v1::FeedBatch, Status>>;

    async fn read(&self, request: Request<v1::FeedRequest>) -> Result<Response<Self::ReadStream>, Status> {
        let token = bearer_token(request.metadata().as_ref()).map(String::from);
        let caller = self.service.confirm_reader(token.as_deref(), Scope::Feed).await?;
        let places = request.get_ref().cursor.as_ref().map_or(0, |cursor| cursor.places.len());
        Meter::of(&request).charge(places * BYTES_PER_PLACE)?;
        let (wants_token_owners, visible) =
            (request.get_ref().token_owners, self.service.visible_owners(token.as_deref())?);
        let max_version = request.get_ref().max_version.max(1);
        let mut request = FeedRequest::try_from(request.into_inner())?;
        if wants_token_owners && request.owners.keys.is_empty() {
            request.owners.keys.clone_from(&visible);
        }
        request.owners.check_within(&visible)?;
        let shares = self
            .calls
            .take(self.service.feed_share(caller.client), 1)
            .zip(self.calls_of_client.take(caller.client, 1));
        let shares =
            shares.ok_or_else(|| Status::resource_exhausted("this node has too many readers of the feed"))?;

        let (service, stopping) = (self.service.clone(), self.stopping.clone());
        let call = (service.clone().feed(caller.client, request), service, stopping, token, 0, shares);
        let batches = futures::stream::try_unfold(call, move |mut call| async move {
            let (batches, service, stopping, token, confirmed_until_us, _) = &mut call;
            let next = stopping.run_until_cancelled(timeout(SIGN_OF_LIFE_EVERY, batches.next())).await;
            // A payment from after the lease's end shows that this node's clocks have stood still, or are behind.
            if let Some(Ok(Some(Ok(FeedBatch::Stream { payments, .. })))) = &next
                && let Some(newest) = payments.last()
                && newest.timestamp > service.lease_end_us().max(*confirmed_until_us)
            {
                // It queues with the node's other requests, and a body is polled only while its reader takes data.
                let (service, token) = (service.clone(), token.clone());
                let confirm = async move { service.confirm_reader(token.as_deref(), Scope::Feed).await };
                tokio::spawn(confirm).await.map_err(|error| Status::unavailable(error.to_string()))??;
                *confirmed_until_us = newest.timestamp + CONFIRMED_AHEAD_US;
            }
            // Checked after the wait, so that a revoked credential is sent nothing more.
            service.authorize_reader(token.as_deref(), Scope::Feed)?;
            Ok(
                match next
                    .ok_or_else(|| Status::unavailable("this node is stopping; use another endpoint"))?
                {
                    Ok(Some(batch)) => Some((understood(batch?.into(), max_version)?, call)),
                    Ok(None) => None,
                    Err(_) => Some((v1::FeedBatch::default(), call)),
                },
            )
        });
        Ok(Response::new(batches.boxed()))
    }
}

/// Refuses a batch with a payment that its reader might misread.
fn understood(batch: v1::FeedBatch, max_version: u32) -> Result<v1::FeedBatch, Status> {
    let versions = batch.payments.iter().filter_map(|it| it.signed.first());
    match versions.max().filter(|&&version| u32::from(version) > max_version) {
        Some(version) => Err(Status::invalid_argument(format!(
            "the ledger has payments of version {version}. Upgrade this reader, which must say so in `max_version`"
        ))),
        None => Ok(batch),
    }
}
