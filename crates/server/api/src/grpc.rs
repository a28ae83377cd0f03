//! The gRPC services: ours, the feed, health and reflection.

use std::{net::IpAddr, sync::Arc};

use axum::middleware::{Next, from_fn_with_state};
use axum::{Extension, Router, extract, extract::State};
use futures::stream::BoxStream;
use tokio_util::sync::CancellationToken;
use tollgate_payment::{ClientRequest, ClientResponse, CoinStatus, MAX_SIGNED_BYTES, PublicKey};
use tollgate_proto::v1::feed_server::FeedServer;
use tollgate_proto::v1::locker_request::Action;
use tollgate_proto::v1::tollgate_server::{Tollgate, TollgateServer};
use tollgate_proto::{MAX_BATCH_BYTES, coin, coin_id, payment_id, v1};
use tollgate_topology::{ClientId, Scope};
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Response, Status, Streaming, server::NamedService};
use tonic_health::{ServingStatus, server::HealthReporter};

use crate::feed::FeedService;
use crate::look_up_room::LookUpRoom;
use crate::lookup::OF_ANOTHER_ASSET;
use crate::meter::Meter;
use crate::quota::{Quota, keep_until_end_of};
use crate::{Caller, Denied, Limits, LockerCall, Service, auth::bearer_token, stream::StreamSetup};

pub(crate) const STREAM_PATH: &str = "/tollgate.v1.Tollgate/Ask";
/// Each may cost a read of every store.
const MOST_LOG_MARKS: usize = 32;

const HEALTH_PERIOD: std::time::Duration = std::time::Duration::from_secs(1);
/// The largest payment, and its framing.
const MAX_UNARY_BYTES: usize = MAX_SIGNED_BYTES + 16;
/// Enough for the most owners, and a cursor of 20,000 shards.
const MAX_FEED_REQUEST_BYTES: usize = 1 << 20;
/// Health checks and reflection need no credential, so their messages must be small.
const MAX_OPEN_MESSAGE_BYTES: usize = 4096;

struct Grpc {
    service: Arc<dyn Service>,
    limits: Limits,
    streams: Quota<ClientId>,
    stream_buffers: Quota<ClientId>,
    look_ups: LookUpRoom,
    stopping: CancellationToken,
}

pub(crate) fn routes(service: Arc<dyn Service>, limits: Limits, stopping: CancellationToken) -> Router {
    let (reporter, health) = tonic_health::server::health_reporter();
    tokio::spawn(report_health(reporter, service.clone(), stopping.clone()));

    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(v1::DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let current = reflection().build_v1().expect("the descriptors were compiled in");
    let alpha = reflection().build_v1alpha().expect("the descriptors were compiled in");

    let feed = FeedServer::new(FeedService::new(service.clone(), limits, stopping.clone()));
    let streams = Quota::new(limits.streams_per_client);
    let stream_buffers = Quota::new(limits.stream_buffer_bytes_per_client);
    let look_ups = LookUpRoom::new(limits.look_ups);
    let ours = TollgateServer::new(Grpc {
        service: service.clone(),
        limits,
        streams,
        stream_buffers,
        look_ups,
        stopping,
    });
    // This is an interceptor, so that a caller without a credential is refused before any message is read.
    let authenticate = |scope, or_else| {
        let service = service.clone();
        move |mut request: Request<()>| {
            let token = bearer_token(request.metadata().as_ref());
            let caller = service.authorize(token, or_else).or_else(|_| service.authorize(token, scope))?;
            request.extensions_mut().insert(caller);
            Ok(request)
        }
    };
    let open_to = |scope, bytes| {
        InterceptedService::new(
            ours.clone().max_decoding_message_size(bytes),
            authenticate(Scope::Pay, scope),
        )
    };
    let taking = |bytes| open_to(Scope::Pay, bytes);
    let method = |name| path(&ours).replace("{method}", name);
    let feed = feed.max_decoding_message_size(MAX_FEED_REQUEST_BYTES);
    let feed = InterceptedService::new(feed, authenticate(Scope::Feed, Scope::Feed));

    let limited = |limit| from_fn_with_state(Quota::new(limit), limit_open_calls);
    let health = Router::new()
        .route_service(&path(&health), health.max_decoding_message_size(MAX_OPEN_MESSAGE_BYTES))
        .route_layer(limited(limits.health_calls_per_address));
    let reflection = Router::new()
        .route_service(&path(&current), current.max_decoding_message_size(MAX_OPEN_MESSAGE_BYTES))
        .route_service(&path(&alpha), alpha.max_decoding_message_size(MAX_OPEN_MESSAGE_BYTES))
        .route_layer(limited(limits.reflections_per_address));
    Router::new()
        .route_service(&path(&ours), taking(MAX_UNARY_BYTES))
        .route_service(&method("GetLedger"), open_to(Scope::Feed, MAX_UNARY_BYTES))
        .route_service(&method("GetLeaders"), open_to(Scope::Feed, MAX_UNARY_BYTES))
        .route_service(&method("GetWatermark"), open_to(Scope::Feed, MAX_UNARY_BYTES))
        .route_service(&path(&feed), feed)
        .route_service(STREAM_PATH, taking(MAX_BATCH_BYTES))
        .merge(health)
        .merge(reflection)
}

async fn report_health(reporter: HealthReporter, service: Arc<dyn Service>, stopping: CancellationToken) {
    let mut reported = None;
    loop {
        let is_stopping = stopping.is_cancelled();
        let status = if !is_stopping && service.is_alive() {
            ServingStatus::Serving
        } else {
            ServingStatus::NotServing
        };
        if reported.replace(status) != Some(status) {
            for name in [TollgateServer::<Grpc>::NAME, ""] {
                reporter.set_service_status(name, status).await;
            }
        }
        if is_stopping {
            return;
        }
        stopping.run_until_cancelled(tokio::time::sleep(HEALTH_PERIOD)).await;
    }
}

/// Bounds the calls that one address has open.
async fn limit_open_calls(
    State(quota): State<Quota<IpAddr>>,
    Extension(from): Extension<IpAddr>,
    request: extract::Request,
    next: Next,
) -> axum::response::Response {
    match quota.take(from, 1) {
        Some(share) => next.run(request).await.map(|body| keep_until_end_of(body, share)),
        None => Status::resource_exhausted("this address has too many such calls open").into_http(),
    }
}

fn path<S: NamedService>(_: &S) -> String {
    format!("/{}/{{method}}", S::NAME)
}

fn caller<T>(request: &Request<T>) -> Caller {
    *request.extensions().get().expect("the interceptor added it")
}

fn token<T>(request: &Request<T>) -> Option<&str> {
    bearer_token(request.metadata().as_ref())
}

impl Grpc {
    /// Judges the token again, since its holder may have held the message back until it had expired or been revoked.
    fn payer<T>(&self, request: &Request<T>) -> Result<Caller, Status> {
        Ok(self.service.authorize(token(request), Scope::Pay)?)
    }

    /// The same, for a call that is also open to readers of the feed. No shard need see it, so the node must be sure itself.
    fn payer_or_reader<T>(&self, request: &Request<T>) -> Result<Caller, Status> {
        let authorize = |scope| self.service.authorize_reader(token(request), scope);
        match authorize(Scope::Feed) {
            Err(Denied::ScopeMissing(_)) => Ok(authorize(Scope::Pay)?),
            judged => Ok(judged?),
        }
    }
}

type GrpcResult<T> = Result<Response<T>, Status>;

fn or_retry<T>(answer: Option<T>) -> GrpcResult<T> {
    answer.map(Response::new).ok_or_else(|| Status::unavailable("the shard cannot be asked now; try again"))
}

#[tonic::async_trait]
impl Tollgate for Grpc {
    async fn get_ledger(&self, request: Request<v1::Empty>) -> GrpcResult<v1::LedgerInfo> {
        self.payer_or_reader(&request)?;
        let assets = Vec::from_iter(self.service.assets().into_iter().map(v1::AssetInfo::from));
        let (current_issuer, max_version) = (assets[0].issuer.clone(), tollgate_payment::MAX_VERSION.into());
        Ok(Response::new(v1::LedgerInfo {
            current_issuer,
            assets,
            max_version,
            ..self.service.ledger().into()
        }))
    }

    async fn get_leaders(&self, request: Request<v1::Empty>) -> GrpcResult<v1::Leaders> {
        self.payer_or_reader(&request)?;
        Ok(Response::new(self.service.leaders()))
    }

    async fn submit(&self, request: Request<v1::SubmitRequest>) -> GrpcResult<v1::Verdict> {
        let client_request = ClientRequest::Submit(request.get_ref().payment.clone());
        match self.service.ask_one(self.payer(&request)?, client_request).await {
            ClientResponse::Submit(verdict) => Ok(Response::new(verdict.into())),
            other => unreachable!("{other:?} answers another request"),
        }
    }

    async fn get_status(&self, request: Request<v1::StatusRequest>) -> GrpcResult<v1::PaymentStatus> {
        let v1::StatusRequest { payment_id: id, wait_ms } = request.get_ref();
        Ok(Response::new(self.service.await_status(token(&request), payment_id(id)?, *wait_ms).await?.into()))
    }

    async fn get_coin(&self, request: Request<v1::CoinRequest>) -> GrpcResult<v1::CoinStatus> {
        let (caller, v1::CoinRequest { coin: bytes, any_asset }) = (self.payer(&request)?, request.get_ref());
        let status = match coin_id(bytes) {
            Some(id) => match self.service.look_up_coin(token(&request), id).await? {
                CoinStatus::Unspent(output) if !(output.asset.is_founding() || *any_asset) => {
                    return Err(Status::failed_precondition(OF_ANOTHER_ASSET));
                }
                status => status,
            },
            None => self.service.ask_coin(caller, coin(bytes)?).await,
        };
        Ok(Response::new(status.into()))
    }

    async fn get_payment(&self, request: Request<v1::StatusRequest>) -> GrpcResult<v1::PaymentLookup> {
        let id = payment_id(&request.get_ref().payment_id)?;
        Ok(Response::new(self.service.look_up_payment(token(&request), id).await?.into()))
    }

    async fn get_watermark(&self, request: Request<v1::StatusRequest>) -> GrpcResult<v1::Watermark> {
        let id = payment_id(&request.get_ref().payment_id)?;
        or_retry(self.service.watermark(self.payer_or_reader(&request)?, id).await)
    }

    async fn reserve(&self, request: Request<v1::ReserveRequest>) -> GrpcResult<v1::Reservation> {
        let v1::ReserveRequest { key, value } = request.get_ref();
        let value = value[..].try_into().map_err(|_| Status::invalid_argument("a value is 32 bytes"))?;
        let caller = self.payer(&request)?;
        // Some keys are no secret, so they are only for tokens that could keep others waiting anyway.
        if self.service.has_rate_limit(caller) {
            return Err(Status::permission_denied("a reservation needs a credential that has no rate limit"));
        }
        or_retry(self.service.reserve(caller, payment_id(key)?, value).await)
    }

    async fn get_access(&self, request: Request<v1::AccessRequest>) -> GrpcResult<v1::Access> {
        let v1::AccessRequest { token_sha256, owner } = request.get_ref();
        let wrong_length = |_| Status::invalid_argument("a hash and an owner are 32 bytes each");
        let hash = (!token_sha256.is_empty()).then(|| token_sha256[..].try_into()).transpose();
        let (hash, owner) = (hash.map_err(wrong_length)?, owner[..].try_into().map_err(wrong_length)?);
        Ok(Response::new(self.service.access(token(&request), hash, PublicKey(owner)).await?))
    }

    async fn use_locker(&self, request: Request<v1::LockerRequest>) -> GrpcResult<v1::LockerReply> {
        let (token, asked) = (token(&request), request.get_ref());
        // A locker has no quota, so it is only for tokens that may fill the archive with payments anyway.
        if self.service.has_rate_limit(self.service.authorize_reader(token, Scope::Feed)?) {
            return Err(Status::permission_denied("a locker needs a credential that has no rate limit"));
        }
        if !self.service.visible_owners(token)?.is_empty() {
            return Err(Denied::OtherOwner.into());
        }
        let key = asked.key[..].try_into().map(u128::from_be_bytes);
        let key = key.map_err(|_| Status::invalid_argument("a key is 16 bytes"));
        let marks = asked.marks.iter().map(|it| it[..].try_into().ok()).collect::<Option<Vec<_>>>();
        let marks = marks.filter(|it| it.len() <= MOST_LOG_MARKS);
        let marks =
            marks.ok_or_else(|| Status::invalid_argument("the marks are too many, or are not a log's"))?;
        let waits_for_all = asked.waits_for_all;
        let call = match asked.action() {
            Action::List => LockerCall::List { from: key? },
            Action::Get => LockerCall::Get { key: key? },
            Action::Put => {
                LockerCall::Put { key: key?, value: asked.value.clone(), seen: asked.seen.clone() }
            }
            Action::Read => LockerCall::Read { marks, waits_for_all },
            Action::Append => LockerCall::Append { marks, value: asked.value.clone(), waits_for_all },
        };
        or_retry(self.service.use_locker(token, call).await)
    }

    type AskStream = BoxStream<'static, Result<v1::Answers, Status>>;

    async fn ask(&self, request: Request<Streaming<v1::Questions>>) -> GrpcResult<Self::AskStream> {
        // A client takes an open stream for a working one. It would drop the link that has stood in for this node, and
        // could have its whole backlog refused here in a moment.
        if self.service.is_starting() {
            return Err(Status::unavailable("this node is still starting; use another endpoint"));
        }
        let caller = caller(&request);
        let memory = request.extensions().get().expect("the server adds it to every request");
        let too_many = || Status::resource_exhausted("this client has too many streams open");
        let opening = StreamSetup {
            _share: self.streams.take(caller.client, 1).ok_or_else(too_many)?,
            service: self.service.clone(),
            limits: self.limits,
            stopping: self.stopping.clone(),
            caller,
            token: token(&request).map(String::from),
            meter: Meter::of(&request),
            buffers: self.stream_buffers.no_bytes_for(caller.client, memory),
            look_ups: self.look_ups.for_stream(caller.client),
            requests: request.into_inner(),
        };
        Ok(Response::new(opening.into_answers()))
    }
}
