//! The closing checks, made once the faults are over. The checker judges the answers.
//!
//! Replies can all look right while the ledger is wrong: for example, the release of a losing payment may have freed
//! the winner's coins. So the recording client also tries to spend the coins.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use hashbrown::HashMap;
use tokio::task::JoinSet;
use tollgate_payment::{ClientRequest, CoinId, Expiry, Input, Payment};

use super::{RecordingClient, outputs, seen_payments::SeenPayments};
use crate::check::Promise;
use crate::record::{RecordEntry, RecordedReply};

/// How many inputs, and how many outputs, of a sampled payment are tried. A payment in doubt has all of them tried.
const MOST_SAMPLED_COINS: usize = 4;
const TASKS: usize = 4;

struct Closing {
    recording_client: Arc<RecordingClient>,
    open_per_task: usize,
    /// After one request has gone unanswered for a minute, the rest are not asked.
    stuck: AtomicBool,
}

impl RecordingClient {
    /// Looks for every ack. Then tries to spend the inputs and outputs of every payment in doubt, and of a
    /// sample of the others. `rate` is that of the load, and so what the cluster is known to bear.
    pub async fn close(self: &Arc<Self>, rate: u64) {
        self.record.write(&RecordEntry::Closing(self.record.now()));
        let SeenPayments {
            acked,
            in_doubt,
            rejected_or_retried,
            accepted_at_once,
            misstated,
            old_parents,
            ..
        } = mem::take(&mut *self.seen_payments.lock());
        let mut coins = HashMap::new();
        coins.extend(in_doubt.values().flat_map(|payment| coins_of(payment, usize::MAX)));
        let sampled = rejected_or_retried.payments.iter().chain(&accepted_at_once.payments);
        coins.extend(sampled.flat_map(|payment| coins_of(payment, MOST_SAMPLED_COINS)));
        coins.extend(misstated.into_iter().map(|truth| (truth.coin, truth)));

        let open_per_task = (rate as usize / 2 / TASKS).clamp(64, 4096);
        let closing =
            Arc::new(Closing { recording_client: self.clone(), open_per_task, stuck: false.into() });
        let doubts: Vec<_> = in_doubt.into_keys().collect();
        let look_for =
            |closing: Arc<Closing>, id| async move { _ = closing.ask(ClientRequest::Status(id)).await };
        closing.for_each(doubts.clone(), look_for).await;
        // Such a parent may never have been sent, and only its status can show the checker that it expired.
        closing.for_each(old_parents.into_iter().collect(), look_for).await;
        closing.for_each(acked.into_iter().flatten().collect(), look_for).await;
        closing.for_each(coins.into_values().collect(), Closing::try_to_spend).await;
        // "Not found" is final only now, when their inputs have been spent by other payments.
        closing.for_each(doubts, look_for).await;
    }
}

fn coins_of(payment: &Payment, most: usize) -> impl Iterator<Item = (CoinId, Input)> {
    payment.inputs().take(most).chain(outputs(payment).take(most)).map(|input| (input.coin, input))
}

impl Closing {
    async fn try_to_spend(self: Arc<Self>, input: Input) {
        let (found, parent) = (self.ask(ClientRequest::Coin(input)).await, input.coin.payment);
        // Below the horizon, the outputs of a payment that was never accepted get this answer too.
        if found == RecordedReply::Spent && parent.expiry() < Expiry::after(Duration::ZERO) {
            self.ask(ClientRequest::Status(parent)).await;
        }
        if matches!(found, RecordedReply::Spent | RecordedReply::Unspent) {
            let (_, reply) =
                self.recording_client.submit_signing_again(|| self.recording_client.take([input])).await;
            self.fail_if_stuck(reply, reply.is_open() || reply == RecordedReply::Expired);
        }
    }

    async fn ask(&self, request: ClientRequest<Bytes>) -> RecordedReply {
        if self.stuck.load(Relaxed) {
            return RecordedReply::Lost;
        }
        let reply = self.recording_client.ask_until_final(request).await;
        self.fail_if_stuck(reply, reply.is_open());
        reply
    }

    fn fail_if_stuck(&self, reply: RecordedReply, is_stuck: bool) {
        if is_stuck && !self.stuck.swap(true, Relaxed) {
            let description = format!("a closing check was still answered {reply:?} after a minute");
            self.recording_client.fail(Promise::Recovers, description);
        }
    }

    async fn for_each<T, F>(self: &Arc<Self>, items: Vec<T>, work: fn(Arc<Self>, T) -> F)
    where
        T: Copy + Send + Sync + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        let (items, mut tasks) = (Arc::new(items), JoinSet::new());
        for task in 0..TASKS {
            let (closing, items) = (self.clone(), items.clone());
            let share = (task..items.len()).step_by(TASKS);
            let ask = move |place| work(closing.clone(), items[place]);
            tasks.spawn(futures::stream::iter(share).for_each_concurrent(self.open_per_task, ask));
        }
        tasks.join_all().await;
    }
}
