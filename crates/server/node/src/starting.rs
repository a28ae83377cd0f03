//! What the public port answers while the node waits to join, and so has no ID or ledger yet.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use axum::{Router, http::StatusCode, routing::get};
use parking_lot::Mutex;
use tokio::{net::TcpListener, runtime::Handle, sync::oneshot};
use tollgate_admission::TaggedRequest;
use tollgate_api::{ApiError, ApiServer, Caller, Denied, Replier, Service};
use tollgate_payment::Ledger;
use tollgate_pki::Identity;

use crate::config::NodeConfig;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Answers `/livez`, and refuses everything else with what the node is waiting for. It serves until it is dropped.
pub struct Starting {
    waiting_for: Arc<Mutex<String>>,
    _stop: oneshot::Sender<()>,
}

impl Starting {
    /// The caller keeps `listener` open, so no connection is refused when the real server takes over.
    pub fn serve(
        config: &NodeConfig,
        identity: &Identity,
        listener: &std::net::TcpListener,
        runtime: &Handle,
    ) -> Result<Self> {
        let waiting_for = Arc::new(Mutex::new("waits to join the cluster".to_owned()));
        let (name, reason) = (identity.certificate().name, waiting_for.clone());
        let refuse = async move || {
            let message = format!("{name} {}", reason.lock());
            ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "starting", message).retry_after(RETRY_AFTER)
        };
        let routes = Router::new().route("/livez", get("alive\n")).fallback(refuse);
        let server = server_without_ledger(config, identity, routes);
        let _api_context = runtime.enter();
        let (listener, (stop, stopped)) = (TcpListener::from_std(listener.try_clone()?)?, oneshot::channel());
        runtime.spawn(server.serve(listener, async { _ = stopped.await }));
        Ok(Self { waiting_for, _stop: stop })
    }

    /// `reason` continues a sentence that begins with the node's name. Anybody may read it.
    pub fn explain(&self, reason: String) {
        *self.waiting_for.lock() = reason;
    }
}

/// Serves only `routes`, to anybody.
pub fn server_without_ledger(config: &NodeConfig, identity: &Identity, routes: Router) -> ApiServer {
    let server = ApiServer::new(Arc::new(NoLedger))
        .routes(routes)
        .without_payments()
        .changing_limits(crate::limits::of_clients(config));
    if config.secure { server.tls(identity.api_server_config()) } else { server }
}

/// It knows no credential, so every connection gets the limits of an anonymous one.
struct NoLedger;

impl Service for NoLedger {
    fn authenticate(&self, _: Option<&str>) -> Result<Caller, Denied> {
        Err(Denied::Missing)
    }

    fn ledger(&self) -> Ledger {
        unreachable!("no route for payments is served")
    }

    fn ask(&self, _: Caller, _: Vec<TaggedRequest>, _: Replier) {
        unreachable!("no route for payments is served")
    }
}
