//! Connections: accepting them, bounding what they may hold, and shutting them down gracefully.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{future::poll_fn, io, net::IpAddr, pin::pin, sync::Arc, time::Duration};

use axum::body::Body;
use axum::http::{HeaderValue, Request, StatusCode, Version, header::CONNECTION};
use axum::middleware::from_fn_with_state;
use axum::{Extension, Router, response::IntoResponse};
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
use crate::rare::when_woken;
use crate::{ApiError, Limits, Service, grpc, http};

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
