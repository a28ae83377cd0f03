//! What a witness tells a supervisor and Prometheus. It knows no tokens, so anybody who can connect may ask.

use std::{sync::Arc, time::Duration};

use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::{Router, extract::State, response::IntoResponse, routing::get};
use prometheus_client::metrics::info::Info;
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::{encoding::text, registry::Registry};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};
use tollgate_witness_rules::Standing;

use crate::{WitnessStatus, copies, desk::DeskQueue};

/// However many ask, the desk is visited no more often than this.
const FRESH_FOR: Duration = Duration::from_millis(20);
const HUNG_AFTER: Duration = Duration::from_secs(2);
const HUNG: &str = "its disk does not answer";

type Refusal = (StatusCode, String);

pub struct Probes {
    queue: DeskQueue,
    last: Arc<Mutex<Option<(Instant, Reading)>>>,
}

#[derive(Clone)]
struct Reading {
    status: WitnessStatus,
    /// Why its replies count nowhere.
    problem: Option<String>,
}

impl Probes {
    pub fn new(queue: DeskQueue) -> Arc<Self> {
        Arc::new(Self { queue, last: Arc::default() })
    }

    pub fn routes(self: Arc<Self>) -> Router {
        Router::new()
            .route("/livez", get("alive\n"))
            .route("/readyz", get(ready))
            .route("/metrics", get(metrics))
            .with_state(self)
    }

    pub async fn problem(&self) -> Option<String> {
        self.read().await.map_or(Some(HUNG.into()), |reading| reading.problem)
    }

    async fn read(&self) -> Option<Reading> {
        let read = async {
            let (mut last, queue) = (self.last.clone().lock_owned().await, self.queue.clone());
            // The task keeps the lock if its caller gives up, so visits do not pile up behind a disk that hangs.
            let refresh = tokio::spawn(async move {
                if last.as_ref().is_none_or(|(time, _)| time.elapsed() >= FRESH_FOR) {
                    *last = queue.visit(|desk| Reading::of(desk)).await.map(|it| (Instant::now(), it));
                }
                last.as_ref().map(|(_, reading)| reading.clone())
            });
            refresh.await.ok()?
        };
        timeout(HUNG_AFTER, read).await.ok()?
    }
}

impl Reading {
    fn of(desk: &crate::desk::Desk) -> Self {
        let problem = match desk.witness.standing() {
            Standing::Unchecked if !copies::is_named(&desk.witness) => Some(desk.copies.lack()),
            Standing::Retired => Some("a restore has retired it".into()),
            Standing::Unchecked | Standing::Checked => None,
        };
        Self { status: desk.status(), problem }
    }
}

fn refuse(problem: &str) -> Refusal {
    (StatusCode::SERVICE_UNAVAILABLE, format!("this witness is not ready: {problem}\n"))
}

async fn ready(State(probes): State<Arc<Probes>>) -> Result<&'static str, Refusal> {
    probes.problem().await.as_deref().map(refuse).map_or(Ok("ready\n"), Err)
}

async fn metrics(State(probes): State<Arc<Probes>>) -> Result<impl IntoResponse, Refusal> {
    let Reading { status, problem } = probes.read().await.ok_or_else(|| refuse(HUNG))?;
    let (mut registry, mut page) = (Registry::with_prefix("tollgate_witness"), String::new());
    let lag_s = status.archive_lag_ms.unwrap_or(0) as f64 / 1e3;
    for (name, help, value) in [
        ("ready", "Whether its replies count", problem.is_none().into()),
        ("retired", "Whether a restore has retired it", (status.standing == Standing::Retired).into()),
        ("groups", "Groups for which it has a mark", status.groups as f64),
        ("sync_seconds", "How long its recent syncs took", status.sync_us as f64 / 1e6),
        ("archive_lag_seconds", "Age of its copy in the store that lags most", lag_s),
        (
            "certificate_expiry_seconds",
            "Unix time at which its certificate expires",
            status.certificate_expires_s as f64,
        ),
        ("uptime_seconds", "Time since it started", status.uptime_s as f64),
        ("resident_bytes", "Memory in use", status.resident_bytes as f64),
    ] {
        registry.register(name, help, ConstGauge::<f64>::new(value));
    }
    for (name, help, value) in [
        ("syncs", "Synced writes of marks", status.syncs as f64),
        ("packets_sent", "Writes of replies", status.packets_sent as f64),
        ("written_bytes", "Bytes written to its disk and to the archive", status.disk_written_bytes as f64),
        ("cpu_seconds", "Processor time", status.cpu_us as f64 / 1e6),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let build = Info::new(Vec::from(tollgate_process::Build::of_process().labels()));
    registry.register("build", "The build that the process runs", build);
    text::encode(&mut page, &registry).expect("a string takes any text");
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], page))
}
