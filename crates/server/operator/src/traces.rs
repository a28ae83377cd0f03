//! The node's recent spans, and their export to an OpenTelemetry collector.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use opentelemetry::trace::{self as otel, SpanContext, TraceFlags, TraceId, TraceState};
use opentelemetry::{InstrumentationScope, KeyValue};
use opentelemetry_otlp::WithExportConfig;
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::trace::{SpanData, SpanExporter};
use parking_lot::Mutex;
use tollgate_payment::PaymentId;
use tollgate_trace::{Span, SpanKind, trace_id};

/// About 6 MB. It holds some minutes of a busy node's spans at the usual sampling.
const MAX_RECENT_SPANS: usize = 1 << 16;
const EXPORT_EVERY: Duration = Duration::from_secs(1);
/// Bounds the cost of exporting, whatever IDs clients choose. If there are more, only the newest are sent.
const MAX_SPANS_PER_EXPORT: usize = 4096;

#[derive(Default)]
pub struct RecentSpans(Mutex<SpanRing>);

#[derive(Default)]
struct SpanRing {
    spans: VecDeque<Span>,
    /// How many have been added since the last export.
    unexported: usize,
}

impl RecentSpans {
    pub fn add(&self, spans: impl ExactSizeIterator<Item = Span>) {
        if spans.len() > 0 {
            let mut ring = self.0.lock();
            for span in spans {
                if ring.spans.len() == MAX_RECENT_SPANS {
                    ring.spans.pop_front();
                }
                ring.spans.push_back(span);
                ring.unexported += 1;
            }
        }
    }

    pub fn of(&self, payments: &HashSet<PaymentId>) -> Vec<Span> {
        // Copying is quicker than searching, and the lanes wait for this lock.
        let mut spans = Vec::from(self.0.lock().spans.clone());
        spans.retain(|span| payments.contains(&span.payment));
        spans
    }

    fn take_unexported(&self) -> Vec<Span> {
        let mut ring = self.0.lock();
        let count = std::mem::take(&mut ring.unexported).min(MAX_SPANS_PER_EXPORT);
        ring.spans.range(ring.spans.len() - count..).copied().collect()
    }
}

/// Starts to export the spans of the node `name` over OTLP/HTTP. Those that the collector does not take are dropped.
/// `started` is the zero of their clock.
pub fn start_export(
    spans: Arc<RecentSpans>,
    started: Instant,
    url: &str,
    name: String,
    zone: String,
    runtime: &tokio::runtime::Handle,
) -> Result<()> {
    let _already_installed = Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
    let exporter = opentelemetry_otlp::SpanExporter::builder().with_http().with_endpoint(url).build();
    let mut exporter = exporter.context("bad setting `otlp_traces_url`")?;
    let resource = Resource::builder().with_service_name("tollgate").with_attributes([
        KeyValue::new("service.instance.id", name),
        KeyValue::new("cloud.availability_zone", zone),
    ]);
    exporter.set_resource(&resource.build());
    runtime.spawn(export(spans, started, exporter));
    Ok(())
}

async fn export(recent: Arc<RecentSpans>, started: Instant, exporter: impl SpanExporter) {
    let mut is_failing = false;
    loop {
        tokio::time::sleep(EXPORT_EVERY).await;
        let started = SystemTime::now() - started.elapsed();
        let spans = Vec::from_iter(recent.take_unexported().iter().map(|span| convert(span, started)));
        if !spans.is_empty() {
            let outcome = exporter.export(spans).await;
            if let (Err(error), false) = (&outcome, is_failing) {
                tracing::warn!(%error, "cannot export traces; dropping them until the collector is back");
            }
            is_failing = outcome.is_err();
        }
    }
}

/// `started` is the zero of the span's clock.
fn convert(span: &Span, started: SystemTime) -> SpanData {
    let (trace, id) = (TraceId::from_bytes(trace_id(&span.payment)), otel::SpanId::from(span.id.0));
    let mut attributes = vec![KeyValue::new("tollgate.payment", span.payment.to_string())];
    attributes.extend(span.shard.map(|shard| KeyValue::new("tollgate.shard", shard.to_string())));
    if let SpanKind::Submission { accepted } = span.kind {
        attributes.push(KeyValue::new("tollgate.accepted", accepted));
    }
    let start_time = started + Duration::from_micros(span.start_us);
    SpanData {
        span_context: SpanContext::new(trace, id, TraceFlags::SAMPLED, false, TraceState::NONE),
        parent_span_id: span.parent.map_or(otel::SpanId::INVALID, |parent| parent.0.into()),
        parent_span_is_remote: matches!(
            span.kind,
            SpanKind::Serve | SpanKind::Grant | SpanKind::LeaderSync | SpanKind::FollowerSync
        ),
        span_kind: match span.kind {
            SpanKind::Submission { .. } | SpanKind::Serve => otel::SpanKind::Server,
            kind if kind.is_call() => otel::SpanKind::Client,
            _ => otel::SpanKind::Internal,
        },
        name: span.kind.name().into(),
        start_time,
        end_time: start_time + Duration::from_micros(span.duration_us()),
        attributes,
        dropped_attributes_count: 0,
        events: Default::default(),
        links: Default::default(),
        status: otel::Status::Unset,
        instrumentation_scope: InstrumentationScope::builder("tollgate").build(),
    }
}
