//! Probes, which check that an ack is visible at once at every endpoint.
//!
//! The load's clients avoid an endpoint that is failing, but the probes do not. While no new acks arrive, they keep
//! probing the last one, which is the likeliest to have been lost.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use tokio::time::MissedTickBehavior;
use tollgate_payment::{ClientRequest, Payment};

use super::{RecordingClient, submit};

/// In a larger cluster the probes take turns among the endpoints.
const MOST_ENDPOINTS: usize = 12;

impl RecordingClient {
    /// Probes the latest ack and an earlier one, once in each `period`, until it is dropped.
    pub async fn probe_acks(self: Arc<Self>, period: Duration) {
        let mut ticks = tokio::time::interval(period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        // The probes are not spawned as tasks, which could outlive this one and leave payments in doubt after the
        // closing checks have begun.
        let ticks = stream::poll_fn(|context| ticks.poll_tick(context).map(Some));
        let acks = ticks.enumerate().flat_map(|(tick, _)| {
            let recent = &self.seen_payments.lock().recent;
            let earlier = recent.get(rand::random_range(0..recent.len().max(1)));
            let chosen = [recent.back().cloned(), earlier.cloned()];
            stream::iter(chosen.into_iter().flatten().map(move |payment| (payment, tick)))
        });
        acks.for_each_concurrent(None, |(payment, tick)| self.probe(payment, tick)).await;
    }

    /// Asks the endpoints about the payment, an input and an output, and tries to spend that input again.
    async fn probe(&self, payment: Payment, tick: usize) {
        let input = payment.inputs().last();
        let coins = input.into_iter().chain((payment.output_count() > 0).then(|| payment.spend(0)));
        let requests: Vec<_> =
            coins.map(ClientRequest::Coin).chain([ClientRequest::Status(payment.id())]).collect();
        let mut asking = Vec::new();
        for step in 0..self.endpoints().min(MOST_ENDPOINTS) {
            let endpoint = (tick + step) % self.endpoints();
            asking.extend(requests.iter().map(|request| self.ask(endpoint, request.clone())));
        }
        asking.extend(input.map(|input| self.ask(tick % self.endpoints(), submit(&self.take([input])))));
        join_all(asking).await;
    }
}
