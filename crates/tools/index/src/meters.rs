//! What one process counts as it works, for Prometheus.

use std::time::Duration;

use axum::http::StatusCode;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{counter::Counter, family::Family};
use prometheus_client::registry::Registry;

pub(crate) type Label = [(&'static str, String); 1];

/// Work in the background, which tries again when it fails.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Task {
    Read,
    Settle,
    Webhooks,
    WebhookLog,
}

impl Task {
    const ALL: [Self; 4] = [Self::Read, Self::Settle, Self::Webhooks, Self::WebhookLog];

    fn label(self) -> Label {
        let name = match self {
            Self::Read => "read",
            Self::Settle => "settle",
            Self::Webhooks => "webhooks",
            Self::WebhookLog => "webhook_log",
        };
        [("task", name.into())]
    }
}

pub(crate) struct Meters {
    pub payments_read: Counter,
    responses: Family<Label, Counter>,
    request_seconds: Histogram,
    deliveries: Family<Label, Counter>,
    failures: Family<Label, Counter>,
}

impl Meters {
    pub fn new() -> Self {
        let meters = Self {
            payments_read: Counter::default(),
            responses: Family::default(),
            request_seconds: Histogram::new(exponential_buckets(0.001, 2.0, 16)),
            deliveries: Family::default(),
            failures: Family::default(),
        };
        // Prometheus sees no rise in a counter that appears with its first events.
        for label in [StatusCode::OK, StatusCode::SERVICE_UNAVAILABLE].map(status_label) {
            meters.responses.get_or_create(&label).inc_by(0);
        }
        for label in [true, false].map(outcome_label) {
            meters.deliveries.get_or_create(&label).inc_by(0);
        }
        for label in Task::ALL.map(Task::label) {
            meters.failures.get_or_create(&label).inc_by(0);
        }
        meters
    }

    /// A request that has asked to wait has no duration, since that would say little about the index.
    pub fn note_response(&self, status: StatusCode, took: Option<Duration>) {
        self.responses.get_or_create(&status_label(status)).inc();
        if let Some(took) = took {
            self.request_seconds.observe(took.as_secs_f64());
        }
    }

    pub fn note_delivery(&self, is_accepted: bool) {
        self.deliveries.get_or_create(&outcome_label(is_accepted)).inc();
    }

    pub fn note_failure(&self, task: Task) {
        self.failures.get_or_create(&task.label()).inc();
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register(
            "payments_read",
            "Payments from the feed, with those read again",
            self.payments_read.clone(),
        );
        registry.register("responses", "Answers of the API", self.responses.clone());
        registry.register(
            "request_seconds",
            "Time to answer, without `wait_for`",
            self.request_seconds.clone(),
        );
        registry.register("deliveries", "Tries to send a webhook", self.deliveries.clone());
        registry.register("failures", "Failures of work that is then tried again", self.failures.clone());
    }
}

fn status_label(status: StatusCode) -> Label {
    [("status", status.as_str().into())]
}

fn outcome_label(is_accepted: bool) -> Label {
    [("outcome", if is_accepted { "accepted" } else { "failed" }.into())]
}
