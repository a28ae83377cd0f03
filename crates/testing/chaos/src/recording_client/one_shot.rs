//! One-shot clients, which send a payment once and never retry it, unlike the load's clients.
//!
//! They leave claims that only the cluster can end, and payments in doubt for the closing checks.

use std::sync::Arc;
use std::time::Duration;

use tollgate_payment::{Draft, Input, Placement, SignedPayment};

use super::{RecordingClient, outputs, submit};
use crate::record::RecordedReply;

impl RecordingClient {
    /// Enough inputs that some nearly always lie on shards other than the home.
    pub const SCATTERED_INPUTS: usize = 5;

    /// Passes coins on to itself with a `pause` between payments, until it is dropped.
    pub async fn send_one_shot_payments(self: Arc<Self>, pause: Duration) {
        loop {
            let Ok(mut coins) = self.mint(Self::SCATTERED_INPUTS, 1).await else { continue };
            loop {
                let payment = self.scatter(&coins);
                if self.ask(self.next_endpoint(), submit(&payment)).await != RecordedReply::Accepted {
                    break;
                }
                coins = outputs(payment.payment()).collect();
                tokio::time::sleep(pause.mul_f64(rand::random_range(0.0..2.0))).await;
            }
            // Sometimes try to spend the abandoned coins. The refusals show how long their claims last.
            if rand::random() {
                self.ask_until_final(submit(&self.take(coins))).await;
            }
        }
    }

    /// A payment with an output for each input, whose home is any shard.
    pub fn scatter(&self, inputs: &[Input]) -> SignedPayment {
        let outputs = inputs.iter().map(|input| self.output(input.amount.get())).collect();
        self.sign(&Draft {
            placement: Placement::Scatter,
            ..Draft::repeatable_transfer(inputs.to_vec(), outputs)
        })
    }
}
