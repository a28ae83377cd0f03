//! What the index tells a supervisor, a load balancer and Prometheus.
//!
//! A process is ready while the cluster and any database answer it. All processes share the databases, so one that is down or
//! behind is no reason to send the other owners elsewhere. The metrics tell of that.

use std::sync::{Arc, atomic::AtomicU64};
use std::time::Duration;

use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::{Router, extract::State, response::IntoResponse, routing::get};
use futures::future::{join_all, select_ok};
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::{counter::ConstCounter, family::Family, info::Info};
use prometheus_client::{encoding::text, registry::Registry};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tollgate_payment::PublicKey;

use super::Api;
use crate::meters::Label;
use crate::{POLL_EVERY, now_us};

/// However many ask, the cluster and the databases are asked no more often than this.
const LOOK_EVERY: Duration = Duration::from_millis(500);
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// A client's usual patience outlasts a look, so it would never leave a node that hangs.
const NEXT_NODE_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Probes {
    api: Arc<Api>,
    readings: watch::Sender<Reading>,
    started: Instant,
}

#[derive(Clone, Default)]
struct Reading {
    is_cluster_up: bool,
    /// How far each database is behind this machine's clock, if it answers.
    lags_us: Vec<Option<u64>>,
}

impl Reading {
    async fn of(api: &Api) -> Self {
        // Every request depends on this question, whoever it is about. The patient client is for a cluster that is only slow.
        let clients = [&api.client, &api.client.with_patience(NEXT_NODE_AFTER)];
        let asks = clients.map(|it| Box::pin(it.lasting_access(None, PublicKey([0; 32]))));
        let cluster = timeout(ANSWER_WITHIN, select_ok(asks));
        let lags = api.progress.iter().map(|progress| async {
            let (_, until_us) = timeout(ANSWER_WITHIN, progress.next()).await.ok()?.ok()?;
            Some(now_us().saturating_sub(until_us))
        });
        let (access, lags_us) = tokio::join!(cluster, join_all(lags));
        Self { is_cluster_up: matches!(access, Ok(Ok(_))), lags_us }
    }

    fn problem(&self) -> Option<&'static str> {
        if !self.is_cluster_up {
            return Some("no node answers it, or they refuse its token");
        }
        self.lags_us.iter().all(Option::is_none).then_some("no database answers")
    }
}

impl Probes {
    /// It looks only while somebody asks. A task does that, so a caller that gives up wastes no look.
    pub fn start(api: Arc<Api>) -> Arc<Self> {
        let probes = Arc::new(Self { api, readings: watch::Sender::default(), started: Instant::now() });
        let own = probes.clone();
        tokio::spawn(async move {
            loop {
                if own.readings.receiver_count() == 0 {
                    sleep(POLL_EVERY).await;
                    continue;
                }
                own.readings.send_replace(Reading::of(&own.api).await);
                sleep(LOOK_EVERY).await;
            }
        });
        probes
    }

    pub fn routes(self: &Arc<Self>) -> Router {
        Router::new().route("/livez", get("alive\n")).route("/readyz", get(ready)).with_state(self.clone())
    }

    /// They show the ledger's volume, so they do not belong on the merchants' port.
    pub fn metrics(self: &Arc<Self>) -> Router {
        Router::new().route("/metrics", get(metrics)).with_state(self.clone())
    }

    async fn next(&self) -> Reading {
        let mut readings = self.readings.subscribe();
        _ = readings.changed().await;
        readings.borrow().clone()
    }
}

async fn ready(State(probes): State<Arc<Probes>>) -> (StatusCode, String) {
    match probes.next().await.problem() {
        Some(problem) => (StatusCode::SERVICE_UNAVAILABLE, format!("this index is not ready: {problem}\n")),
        None => (StatusCode::OK, "ready\n".into()),
    }
}

async fn metrics(State(probes): State<Arc<Probes>>) -> impl IntoResponse {
    let (reading, mut registry) = (probes.next().await, Registry::with_prefix("tollgate_index"));
    for (name, help, value) in [
        ("ready", "Whether the cluster and any database answer", reading.problem().is_none().into()),
        ("cluster_up", "Whether a node judges tokens for it", reading.is_cluster_up.into()),
        ("uptime_seconds", "Time since it began to serve", probes.started.elapsed().as_secs_f64()),
        ("resident_bytes", "Memory in use", tollgate_process::resident_bytes() as f64),
    ] {
        registry.register(name, help, ConstGauge::<f64>::new(value));
    }
    let (up, lags) = <(Family<Label, Gauge>, Family<Label, Gauge<f64, AtomicU64>>)>::default();
    for (lag_us, number) in reading.lags_us.iter().zip(1u32..) {
        let label = [("database", number.to_string())];
        up.get_or_create(&label).set(lag_us.is_some().into());
        if let Some(lag_us) = lag_us {
            lags.get_or_create(&label).set(*lag_us as f64 / 1e6);
        }
    }
    registry.register("database_up", "Whether the database answers", up);
    registry.register("lag_seconds", "Age of the time until which the database is complete", lags);
    registry.register(
        "cpu_seconds",
        "Processor time",
        ConstCounter::new(tollgate_process::cpu_time().as_secs_f64()),
    );
    let build = Info::new(Vec::from(tollgate_process::Build::of_process().labels()));
    registry.register("build", "The build that the process runs", build);
    probes.api.index.meters.register(&mut registry);
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a string takes any text");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], page)
}
