//! Connections: accepting them, bounding what they may hold, and shutting them down gracefully.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{future::poll_fn, io, net::IpAddr, pin::pin, sync::Arc, time::Duration};

use axum::body::Body;
use axum::http::{HeaderValue, Request, StatusCode, Version, header::CONNECTION};
use axum::middleware::from_fn_with_state;
use axum::{Extension, Router, response::IntoResponse};
use futures::{StreamExt, stream::FuturesUnordered};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::{io::InspectReader, sync::CancellationToken};
use tollgate_topology::Scope;
use tower::ServiceExt;

use crate::account::{Account, ClientQuotas, Refused};
use crate::anonymous::{Allowance, AllowanceSpent, AnonymousConnection, AnonymousPool, MeteredSocket};
use crate::backlog::{Backlog, STREAM_WINDOW_BYTES};
use crate::linger::{Linger, UnreadBody};
use crate::malformed::charge_bad_requests;
use crate::memory::{ConnectionMemory, MemoryPool};
use crate::paced::{ClientSocket, PacedSockets, StreamReader};
use crate::quota::{Quota, Share, keep_until_end_of};
use crate::{ApiError, Service, grpc, http};

const MAX_HEADER_BYTES: u32 = 16 << 10;
const MAX_REQUESTS_PER_CONNECTION: u32 = 256;
/// Every connection may have a buffer of this size, which is not counted.
const FRAME_BYTES: u32 = 64 << 10;
/// The windows of several streams, so that one stalled stream does not block the others on its connection.
const CONNECTION_WINDOW_BYTES: u32 = 16 * STREAM_WINDOW_BYTES;
const PING_PERIOD: Duration = Duration::from_secs(20);
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// Accepting fails when file descriptors run out, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Limits {
    /// Clients may own all of these but the room for anonymous ones. Beyond that, the client with the most loses its oldest.
    pub connections: usize,
    /// The same holds for these.
    pub connections_per_address: usize,
    /// A connection counts against the first credential with the `pay` or `feed` scope that it shows.
    pub connections_per_client: usize,
    /// The most connections that have not yet shown such a credential. Beyond this, they
    /// displace each other.
    pub anonymous_connections: usize,
    /// For this long, an anonymous connection gives way only to one from a less crowded address.
    pub anonymous_grace: Duration,
    /// gRPC health needs no credential, so its calls are counted by address. A watch holds little.
    pub health_calls_per_address: usize,
    /// The same for gRPC reflection, whose streams may each hold a window of unread requests.
    pub reflections_per_address: usize,
    /// The most requests in progress on all of a client's connections, counted from their headers until their
    /// responses have been sent.
    pub requests_per_client: usize,
    pub streams_per_client: usize,
    /// Calls that read the feed, in each of its shares. Each may hold a few megabytes.
    pub feeds: usize,
    pub feeds_per_client: usize,
    /// A stream is not read while this many of its requests are unanswered.
    pub stream_requests: usize,
    /// The same for look-ups alone, which the node does not refuse for being too many.
    pub stream_look_ups: usize,
    /// A stream's look-ups wait while its client's unanswered ones, and those of all streams, would add up to more.
    pub look_ups: usize,
    /// A stream is also not read while the node holds this many bytes of its payments.
    pub stream_bytes: usize,
    /// For what one client's streams keep between batches: their buffers, and the answers that they owe.
    pub stream_buffer_bytes_per_client: usize,
    /// For the requests of one client that are being read or answered, on every route.
    pub body_bytes_per_client: usize,
    /// For the responses that one client has yet to read, on every route.
    pub response_bytes_per_client: usize,
    /// For all that the open connections hold together. Beyond it, the client with the most loses a connection.
    pub memory_bytes: usize,
    /// A connection is closed after this long with no request in progress. Incomplete headers do not count as
    /// a request.
    pub idle_timeout: Duration,
    /// From a request's headers to its response's, so it covers reading the body.
    pub request_timeout: Duration,
    /// How long work in flight may take to finish once a connection is to be closed.
    pub stop_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 4096,
            connections_per_address: 1536,
            connections_per_client: 512,
            anonymous_connections: 512,
            anonymous_grace: Duration::from_secs(3),
            health_calls_per_address: 1024,
            reflections_per_address: 8,
            requests_per_client: 16_384,
            streams_per_client: 256,
            feeds: 128,
            feeds_per_client: 32,
            stream_requests: 1 << 17,
            stream_look_ups: 1 << 14,
            look_ups: 1 << 17,
            stream_bytes: 64 << 20,
            stream_buffer_bytes_per_client: 128 << 20,
            body_bytes_per_client: 256 << 20,
            response_bytes_per_client: 64 << 20,
            memory_bytes: 1 << 30,
            idle_timeout: Duration::from_secs(10),
            request_timeout: Duration::from_secs(20),
            stop_timeout: Duration::from_secs(5),
        }
    }
}

impl Limits {
    /// The usual limits, with those on bytes scaled down so that clients hold an eighth of a small node's memory. They
    /// shrink to an eighth at most, which still has room for the largest batch. Zero means that the memory is unknown.
    pub fn for_memory(node_bytes: u64) -> Self {
        let usual = Self::default();
        let eight_pools = 8 * usual.memory_bytes as u64;
        let share =
            if node_bytes == 0 { 1.0 } else { (node_bytes as f64 / eight_pools as f64).clamp(0.125, 1.0) };
        let scaled = |bytes: usize| (bytes as f64 * share) as usize;
        Self {
            memory_bytes: scaled(usual.memory_bytes),
            stream_bytes: scaled(usual.stream_bytes),
            stream_buffer_bytes_per_client: scaled(usual.stream_buffer_bytes_per_client),
            body_bytes_per_client: scaled(usual.body_bytes_per_client),
            response_bytes_per_client: scaled(usual.response_bytes_per_client),
            ..usual
        }
    }

    /// These limits, with those on connections scaled down to this many in all.
    pub fn with_connections(self, most: usize) -> Self {
        let connections = most.min(self.connections);
        let scaled = |count: usize| (count * connections).div_ceil(self.connections);
        Self {
            connections,
            anonymous_connections: scaled(self.anonymous_connections),
            connections_per_client: self.connections_per_client.min(connections * 3 / 4),
            ..self
        }
    }

    /// How many of this many connections clients may own.
    pub(crate) fn owned_of(&self, connections: usize) -> usize {
        // Every connection begins as an anonymous one, and there must be room for one more than those to displace them.
        connections.saturating_sub(self.anonymous_connections + 1).max(self.connections_per_client)
    }
}

pub struct ApiServer {
    service: Arc<dyn Service>,
    routes: Router,
    tls: Option<TlsAcceptor>,
    limits: Limits,
    review: Option<Box<dyn FnMut(usize) -> Limits + Send>>,
    serves_payments: bool,
    paced: Option<Arc<PacedSockets>>,
}

impl ApiServer {
    pub fn new(service: Arc<dyn Service>) -> Self {
        Self {
            service,
            routes: Router::new(),
            tls: None,
            limits: Limits::default(),
            review: None,
            serves_payments: true,
            paced: None,
        }
    }

    /// Serves these too. They are open to all, unless they [`require`](crate::require) a scope.
    pub fn routes(self, routes: Router) -> Self {
        Self { routes: self.routes.merge(routes), ..self }
    }

    /// The certificate can be replaced while serving, through the configuration's resolver.
    pub fn tls(self, config: impl Into<Arc<rustls::ServerConfig>>) -> Self {
        let mut config = Arc::unwrap_or_clone(config.into());
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Self { tls: Some(Arc::new(config).into()), ..self }
    }

    /// Serves only the [`routes`](Self::routes) that it is given, and asks the service only about credentials.
    pub fn without_payments(self) -> Self {
        Self { serves_payments: false, ..self }
    }

    /// Lets `reader` say when the connections that have a stream are read.
    pub fn streams_read_by(self, reader: &StreamReader) -> Self {
        Self { paced: Some(reader.sockets()), ..self }
    }

    pub fn limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    /// Takes its limits from `review`, which is told how many connections are open. The limits on all connections
    /// together, in number and in bytes, then follow it while the server runs.
    pub fn changing_limits(self, mut review: impl FnMut(usize) -> Limits + Send + 'static) -> Self {
        Self { limits: review(0), review: Some(Box::new(review)), ..self }
    }

    /// Serves until `stop`. Then it takes no new work, and returns once the work in flight is answered.
    pub async fn serve(self, listener: TcpListener, stop: impl Future<Output = ()>) {
        let Self { service, routes, tls, mut limits, mut review, serves_payments, paced } = self;
        let stopping = CancellationToken::new();
        let _stop_if_dropped = stopping.drop_guard_ref();
        let with_payments = |routes: Router| {
            let charged = from_fn_with_state(service.clone(), charge_bad_requests);
            routes
                .merge(http::routes(service.clone()).route_layer(charged.clone()))
                .method_not_allowed_fallback(http::wrong_method)
                .merge(grpc::routes(service.clone(), limits, stopping.clone()).route_layer(charged))
                .fallback(http::no_such_route)
                .layer(Extension(service.clone()))
        };
        let routes = if serves_payments { with_payments(routes) } else { routes };
        let context = ConnectionContext {
            service,
            routes,
            tls,
            limits,
            quotas: ClientQuotas::new(limits),
            memory: MemoryPool::new(limits.memory_bytes),
            stopping: stopping.clone(),
            paced,
        };

        let addresses = Quota::new(limits.connections_per_address);
        let anonymous = AnonymousPool::new(limits.anonymous_connections, limits.anonymous_grace);
        let mut connections = JoinSet::new();
        context.memory.set_limits(limits.memory_bytes, limits.owned_of(limits.connections));
        let (mut stop, mut reviews) = (pin!(stop), interval(REVIEW_PERIOD));
        reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                () = &mut stop => break,
                Some(_) = connections.join_next() => {}
                _ = reviews.tick() => if let Some(review) = &mut review {
                    limits = review(connections.len());
                    anonymous.set_limit(limits.anonymous_connections);
                    context.memory.set_limits(limits.memory_bytes, limits.owned_of(limits.connections));
                },
                accepted = listener.accept(), if connections.len() < limits.connections => match accepted {
                    Ok((socket, peer)) => if let Some(share) = addresses.take(peer.ip(), 1)
                        && let Some(allowance) = anonymous.admit(peer.ip())
                    {
                        // If the node requires no credential, no connection is treated as anonymous.
                        if context.service.authorize(None, Scope::Pay).is_ok() {
                            allowance.lift();
                        }
                        connections.spawn(context.clone().serve(socket, peer.ip(), allowance, share));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a client's connection");
                        sleep(ACCEPT_PAUSE).await;
                    }
                },
            }
        }
        drop(listener);
        stopping.cancel();
        while connections.join_next().await.is_some() {}
    }
}

/// What every connection needs.
#[derive(Clone)]
struct ConnectionContext {
    service: Arc<dyn Service>,
    routes: Router,
    tls: Option<TlsAcceptor>,
    limits: Limits,
    quotas: ClientQuotas,
    memory: MemoryPool,
    stopping: CancellationToken,
    paced: Option<Arc<PacedSockets>>,
}

impl ConnectionContext {
    async fn serve(self, socket: TcpStream, from: IpAddr, allowance: Arc<Allowance>, _share: Share<IpAddr>) {
        let _ = socket.set_nodelay(true);
        let (unread, member) = (UnreadBody::default(), self.memory.open());
        let has_stream = Arc::<AtomicBool>::default();
        let socket = MeteredSocket {
            socket: ClientSocket::new(socket, self.paced.clone(), has_stream.clone()),
            allowance: allowance.clone(),
            linger: Linger::new(unread.clone()),
            drained: member.memory.drained.clone(),
        };
        let connection = async {
            let Some(tls) = &self.tls else {
                return self.serve_http(socket, from, &allowance, &unread, &has_stream, &member.memory).await;
            };
            let handshake = timeout(self.limits.idle_timeout, tls.accept(socket));
            if let Some(Ok(Ok(socket))) = self.stopping.run_until_cancelled(handshake).await {
                self.serve_http(socket, from, &allowance, &unread, &has_stream, &member.memory).await;
            }
        };
        tokio::select! {
            biased;
            () = when_woken(member.evicted.cancelled()) => {}
            () = allowance.run(connection) => {}
        }
    }

    async fn serve_http(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        from: IpAddr,
        allowance: &Arc<Allowance>,
        unread: &UnreadBody,
        has_stream: &AtomicBool,
        memory: &ConnectionMemory,
    ) {
        let (activity, backlog) = (Activity::new(), Backlog::new(memory.charge(0)));
        let account = Account::new(&self.service, &self.quotas, allowance, memory, &backlog);
        let respond = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(from);
            request.extensions_mut().insert(AllowanceSpent(allowance.spent.clone()));
            let (under_way, admitted) = (activity.begin(), account.admit(from, &request));
            AnonymousConnection::of(allowance).map(|it| request.extensions_mut().insert(it));
            if allowance.is_lifted() && request.uri().path() == grpc::STREAM_PATH {
                has_stream.store(true, Relaxed);
            }
            let is_http1 = request.version() < Version::HTTP_2;
            let request =
                request.map(|body| if is_http1 { Body::new(unread.watch(body)) } else { Body::new(body) });
            let (unread, spent) = (unread.clone(), allowance.spent.clone());
            let (routes, limit) = (self.routes.clone(), self.limits.request_timeout);
            let answer = async move |request| {
                timeout(limit, routes.oneshot(request))
                    .await
                    .map_or_else(|_| too_slow().into_response(), |Ok(ok)| ok)
            };
            async move {
                let mut response = match admitted {
                    Ok(admitted) => admitted.serve(request, answer).await,
                    Err(Refused::Answer(error)) => error.into_response(),
                    Err(Refused::Reset) => return Err(io::Error::from(io::ErrorKind::QuotaExceeded)),
                };
                if is_http1 && (unread.exists() || spent.is_cancelled()) {
                    // Otherwise the client would send its next request on a connection that is closing.
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                Ok(response.map(|body| keep_until_end_of(body, under_way)))
            }
        });
        let (http, receiver) = (http_settings(), backlog.clone());
        let socket = InspectReader::new(socket, move |bytes| receiver.note_received(bytes));
        let mut connection = pin!(http.serve_connection(TokioIo::new(socket), respond));
        let served = poll_fn(|cx| {
            backlog.note_poll();
            connection.as_mut().poll(cx)
        });
        let must_close = async {
            tokio::select! {
                () = activity.idle_for(self.limits.idle_timeout) => {}
                () = allowance.spent.cancelled() => {}
                () = memory.drained.cancelled() => {}
                () = account.until_lapsed() => {}
                () = self.stopping.cancelled() => {}
            }
        };
        tokio::select! {
            _ = served => return,
            () = when_woken(must_close) => {}
        }
        connection.as_mut().graceful_shutdown();
        let _ = timeout(self.limits.stop_timeout, connection).await;
    }
}

/// Polls a future only when it has been woken itself, and not whenever its task runs. A connection's task runs for every packet, and
/// would miss the cache at each of the rare events that it also waits for.
pub(crate) async fn when_woken<T>(rare: impl Future<Output = T>) -> T {
    FuturesUnordered::from_iter([rare]).next().await.expect("it has one future")
}

fn http_settings() -> auto::Builder<TokioExecutor> {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(4 * MAX_HEADER_BYTES as usize);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_PERIOD)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(MAX_REQUESTS_PER_CONNECTION)
        .max_frame_size(FRAME_BYTES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    builder
}

fn too_slow() -> ApiError {
    ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout", "the request was not sent and answered in time")
        .retry_after(Duration::ZERO)
}

/// When a connection's last request ended. Each request that is under way holds a reference. Nothing here wakes the connection,
/// which would cost each request two more polls.
struct Activity(Arc<Mutex<Instant>>);

struct UnderWay(Arc<Mutex<Instant>>);

impl Activity {
    fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    fn begin(&self) -> UnderWay {
        UnderWay(self.0.clone())
    }

    async fn idle_for(&self, duration: Duration) {
        loop {
            let is_busy = Arc::strong_count(&self.0) > 1;
            let idle = if is_busy { Duration::ZERO } else { self.0.lock().elapsed() };
            if !is_busy && idle >= duration {
                return;
            }
            sleep(duration - idle).await;
        }
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        *self.0.lock() = Instant::now();
    }
}
