//! The lowest layer: one gRPC connection to one node. It sends tagged requests, returns their responses, and never
//! retries.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;
use tollgate_payment::{ClientRequest, ClientResponse, Ledger, PaymentId, PaymentLookup, PaymentStatus};
use tollgate_proto::v1::{self, feed_client::FeedClient, tollgate_client::TollgateClient};
use tollgate_proto::{MAX_BATCH_BYTES, Tag};
use tonic::transport::{Certificate, Channel, ClientTlsConfig};
use tonic::{Request, Streaming, metadata::AsciiMetadataValue};

use crate::{ConnectionError, Endpoint};

/// Connecting takes one round trip. A machine that has lost power does not refuse connections, so only this timeout
/// ends the wait.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const TLS_TIMEOUT: Duration = Duration::from_secs(5);
const PING_PERIOD: Duration = Duration::from_secs(10);
const FRAME_BYTES: u32 = 256 << 10;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 4 * STREAM_WINDOW_BYTES;
/// How many batches may wait for the network before sending waits too.
const QUEUED_BATCHES: usize = 64;

/// Clones share the socket. A node that hangs is noticed only after half a minute: set your own timeouts.
#[derive(Debug, Clone)]
pub struct Connection {
    grpc: TollgateClient<Channel>,
    feed: FeedClient<Channel>,
    authorization: Option<AsciiMetadataValue>,
}

impl Connection {
    pub async fn open(endpoint: &Endpoint) -> Result<Self, ConnectionError> {
        let channel = connect_to(endpoint.url().into(), tls_of(endpoint))
            .await
            .map_err(|error| ConnectionError::root_cause(&error))?;
        let authorization = endpoint.token().map(|token| {
            let mut value: AsciiMetadataValue = format!("Bearer {token}").parse().expect("a token is ASCII");
            value.set_sensitive(true);
            value
        });
        Ok(Self {
            feed: FeedClient::new(channel.clone()),
            grpc: TollgateClient::new(channel).max_decoding_message_size(4 * MAX_BATCH_BYTES),
            authorization,
        })
    }

    pub async fn ledger(&self) -> Result<Ledger, ConnectionError> {
        Ok(self.ledger_info().await?.try_into()?)
    }

    /// Who mints the founding asset now.
    pub async fn issuer(&self) -> Result<tollgate_payment::PublicKey, ConnectionError> {
        Ok(self.assets().await?[0].issuer)
    }

    /// The founding asset, and then the registered ones.
    pub async fn assets(&self) -> Result<Vec<tollgate_payment::AssetInfo>, ConnectionError> {
        Ok(self.ledger_info().await?.assets()?)
    }

    /// The node's clock, in Unix seconds.
    pub async fn time(&self) -> Result<u32, ConnectionError> {
        Ok(self.ledger_info().await?.time)
    }

    async fn ledger_info(&self) -> Result<v1::LedgerInfo, ConnectionError> {
        Ok(self.grpc.clone().get_ledger(self.request(v1::Empty {})).await?.into_inner())
    }

    /// Each range of IDs, with the endpoint that leads it as far as this node knows.
    pub async fn leaders(&self) -> Result<Vec<v1::RangeLeader>, ConnectionError> {
        Ok(self.leaders_and_grid().await?.ranges)
    }

    pub(crate) async fn leaders_and_grid(&self) -> Result<v1::Leaders, ConnectionError> {
        Ok(self.grpc.clone().get_leaders(self.request(v1::Empty {})).await?.into_inner())
    }

    pub async fn payment(&self, id: PaymentId) -> Result<PaymentLookup, ConnectionError> {
        let request = self.request(v1::StatusRequest { payment_id: id.0.to_vec().into(), wait_ms: 0 });
        Ok(self.grpc.clone().get_payment(request).await?.into_inner().try_into()?)
    }

    pub(crate) async fn await_status(
        &self,
        id: PaymentId,
        wait: Duration,
    ) -> Result<PaymentStatus, ConnectionError> {
        let wait_ms = wait.as_millis().try_into().unwrap_or(u32::MAX);
        let request = self.request(v1::StatusRequest { payment_id: id.0.to_vec().into(), wait_ms });
        Ok(self.grpc.clone().get_status(request).await?.into_inner().try_into()?)
    }

    pub(crate) async fn watermark(&self, id: PaymentId) -> Result<v1::Watermark, ConnectionError> {
        let request = self.request(v1::StatusRequest { payment_id: id.0.to_vec().into(), wait_ms: 0 });
        Ok(self.grpc.clone().get_watermark(request).await?.into_inner())
    }

    pub(crate) async fn access(&self, request: v1::AccessRequest) -> Result<v1::Access, ConnectionError> {
        Ok(self.grpc.clone().get_access(self.request(request)).await?.into_inner())
    }

    pub(crate) async fn use_locker(
        &self,
        request: v1::LockerRequest,
    ) -> Result<v1::LockerReply, ConnectionError> {
        match self.grpc.clone().use_locker(self.request(request)).await {
            Err(status) if status.code() == tonic::Code::Unimplemented => {
                Err(ConnectionError::Denied("the node's release has no lockers".into()))
            }
            reply => Ok(reply?.into_inner()),
        }
    }

    pub(crate) async fn reserve(
        &self,
        key: PaymentId,
        value: [u8; 32],
    ) -> Result<Option<[u8; 32]>, ConnectionError> {
        let request =
            self.request(v1::ReserveRequest { key: key.0.to_vec().into(), value: value.to_vec().into() });
        Ok(self.grpc.clone().reserve(request).await?.into_inner().value[..].try_into().ok())
    }

    pub(crate) async fn feed(
        &self,
        request: v1::FeedRequest,
    ) -> Result<Streaming<v1::FeedBatch>, tonic::Status> {
        Ok(self.feed.clone().read(self.request(request)).await?.into_inner())
    }

    /// Opens a stream. Keep reading its answers, or the node stops taking its requests.
    pub async fn stream(&self) -> Result<(RequestSender, ResponseReceiver), ConnectionError> {
        let (sender, mut receiver) = mpsc::channel(QUEUED_BATCHES);
        let batches = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
        let responses = self.grpc.clone().ask(self.request(batches)).await?.into_inner();
        Ok((RequestSender(sender), ResponseReceiver(responses)))
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        if let Some(authorization) = &self.authorization {
            request.metadata_mut().insert("authorization", authorization.clone());
        }
        request
    }
}

pub(crate) fn tls_of(endpoint: &Endpoint) -> Option<ClientTlsConfig> {
    endpoint.url().starts_with("https:").then(|| match endpoint.ca_pem() {
        Some(pem) => ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem)),
        None => ClientTlsConfig::new().with_native_roots(),
    })
}

pub(crate) async fn connect_to(
    url: String,
    tls: Option<ClientTlsConfig>,
) -> Result<Channel, tonic::transport::Error> {
    let mut settings = tonic::transport::Endpoint::from_shared(url)?
        .connect_timeout(CONNECT_TIMEOUT)
        .tcp_nodelay(true)
        .http2_keep_alive_interval(PING_PERIOD)
        .max_frame_size(FRAME_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    if let Some(tls) = tls {
        crate::endpoint::choose_cryptography();
        settings = settings.tls_config(tls.timeout(TLS_TIMEOUT))?;
    }
    settings.connect().await
}

/// The sending half of a stream. Dropping every clone ends the stream, after the last answer.
#[derive(Debug, Clone)]
pub struct RequestSender(mpsc::Sender<v1::Questions>);

impl RequestSender {
    /// Sends any number of requests. It waits while the node is not reading.
    pub async fn send(
        &self,
        requests: impl IntoIterator<Item = (Tag, ClientRequest<Bytes>)>,
    ) -> Result<(), ConnectionError> {
        self.send_packed(requests.into_iter().collect()).await
    }

    pub async fn send_packed(&self, PackedRequests(batches): PackedRequests) -> Result<(), ConnectionError> {
        for batch in batches {
            self.0.send(batch).await.map_err(|_| ConnectionError::closed())?;
        }
        Ok(())
    }

    /// Has the node state its slowness, in a batch that may have no answers.
    pub(crate) async fn ask_slowness(&self) -> Result<(), ConnectionError> {
        self.send_packed(PackedRequests(vec![v1::Questions { asks_slowness: true, ..Default::default() }])).await
    }

    /// Waits until the connection has taken up all that was sent, or has ended.
    pub async fn drained(&self) {
        _ = self.0.reserve_many(QUEUED_BATCHES).await;
    }

    /// Like [`RequestSender::send`], for a thread outside the async runtime.
    pub fn blocking_send(
        &self,
        requests: impl IntoIterator<Item = (Tag, ClientRequest<Bytes>)>,
    ) -> Result<(), ConnectionError> {
        v1::Questions::pack(requests)
            .try_for_each(|batch| self.0.blocking_send(batch).map_err(|_| ConnectionError::closed()))
    }

    /// Whether one batch can be sent now without waiting.
    pub fn has_room(&self) -> bool {
        self.0.capacity() > 0
    }
}

/// Requests that were packed in advance, so that sending them takes almost no time.
#[derive(Debug, Default)]
pub struct PackedRequests(Vec<v1::Questions>);

impl FromIterator<(Tag, ClientRequest<Bytes>)> for PackedRequests {
    fn from_iter<I: IntoIterator<Item = (Tag, ClientRequest<Bytes>)>>(requests: I) -> Self {
        Self(v1::Questions::pack(requests).collect())
    }
}

/// What a node says of itself with each batch of answers.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Advice {
    /// How late it runs, by its own measure.
    pub slowness: Duration,
    /// For how long it wants a small batch to be gathered.
    pub gather: Duration,
}

/// The receiving half of a stream.
#[derive(Debug)]
pub struct ResponseReceiver(Streaming<v1::Answers>);

impl ResponseReceiver {
    /// The next answers, in any order, or why there will be no more. It is safe to cancel.
    pub async fn next(&mut self) -> Result<Vec<(Tag, ClientResponse)>, ConnectionError> {
        Ok(self.next_with_advice().await?.0)
    }

    pub(crate) async fn next_with_advice(&mut self) -> Result<(Vec<(Tag, ClientResponse)>, Advice), ConnectionError> {
        let answers = self.0.message().await?.ok_or_else(ConnectionError::closed)?;
        let [slowness, gather] = [answers.slowness_us, answers.gather_us].map(|us| Duration::from_micros(us.into()));
        Ok((answers.unpack()?, Advice { slowness, gather }))
    }
}
