//! A node that was paused with its clocks still holds its lease, though a token may have been revoked meanwhile.

use futures::{StreamExt, future::BoxFuture, stream, stream::BoxStream};
use tollgate_feed::{FeedBatch, FeedError, FeedRequest};
use tollgate_proto::v1::{self, feed_client::FeedClient};

use super::*;

const LEASE_END_US: u64 = 5_000_000;

/// A shard answers it only once. Its feed has a payment from within its lease, and one from a minute after.
#[derive(Default)]
struct Paused {
    has_asked: AtomicBool,
}

impl Service for Paused {
    fn ledger(&self) -> Ledger {
        LEDGER
    }

    fn authenticate(&self, _: Option<&str>) -> Result<Caller, Denied> {
        Ok(Caller { client: ClientId(1), scopes: Scope::Feed.into() })
    }

    fn confirm_credentials(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { !self.has_asked.swap(true, SeqCst) })
    }

    fn lease_end_us(&self) -> u64 {
        LEASE_END_US
    }

    fn feed(
        self: Arc<Self>,
        _: ClientId,
        _: FeedRequest,
    ) -> BoxStream<'static, Result<FeedBatch, FeedError>> {
        let batch = |timestamp| {
            let payments =
                vec![v1::FeedPayment { id: ID.0.to_vec().into(), timestamp, ..Default::default() }];
            let batch = v1::FeedBatch { before: Some(Default::default()), payments, ..Default::default() };
            Ok(FeedBatch::from_message(batch).unwrap().unwrap())
        };
        stream::iter([LEASE_END_US, LEASE_END_US + 60_000_000].map(batch)).boxed()
    }

    fn ask(&self, _: Caller, _: Vec<(Tag, ClientRequest<Bytes>)>, _: Replier) {}
}

#[tokio::test]
async fn an_open_call_of_the_feed_gets_no_payment_from_after_the_lease_without_a_shards_word() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(ApiServer::new(Arc::new(Paused::default())).serve(listener, std::future::pending()));
    let mut feed = FeedClient::new(tonic::transport::Endpoint::new(url).unwrap().connect_lazy());
    let mut batches = feed.read(v1::FeedRequest::default()).await.unwrap().into_inner();
    assert_eq!(batches.message().await.unwrap().unwrap().payments[0].timestamp, LEASE_END_US);
    assert_eq!(batches.message().await.unwrap_err().code(), tonic::Code::Unavailable);
}
