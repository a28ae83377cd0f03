//! Coins for the hot clients to spend, placed in one slot or spread over all shards.

use anyhow::{Result, ensure};
use tollgate_payment::{Draft, Input, MAX_OUTPUTS, Placement, SignedPayment};

use super::clients::{HotClients, TimedResponse};
use crate::recording_client::{RecordingClient, outputs};

/// As many coins as one payment can make.
pub const WIDE: usize = MAX_OUTPUTS;
/// How many mints are in flight at once.
const MINTS_AT_ONCE: usize = 64;
/// The coins are spread over up to this many mints, so that they lie on all shards.
const FEWEST_MINTS: usize = 256;

/// One slot of the IDs. Coins in it stay on one shard, unless a split divides the slot itself.
pub struct HotSlot {
    /// More coins are split off this one.
    pub source_coin: Input,
}

impl HotSlot {
    pub async fn choose(recording_client: &RecordingClient) -> Result<Self> {
        Ok(Self { source_coin: recording_client.mint(1, 1 << 50).await?[0] })
    }

    /// New coins of this amount, all in the slot.
    pub async fn coins(&mut self, clients: &HotClients, count: usize, amount: u64) -> Result<Vec<Input>> {
        let mut coins = Vec::new();
        while coins.len() < count {
            let amounts = vec![amount; (count - coins.len()).min(WIDE - 1)];
            let change = self.source_coin.amount.get() - amounts.iter().sum::<u64>();
            let split = pay(
                &clients.recording_client,
                Placement::Follow,
                &[self.source_coin],
                [change].into_iter().chain(amounts),
            );
            accept(clients, std::slice::from_ref(&split)).await?;
            self.source_coin = split.payment().spend(0);
            coins.extend(outputs(split.payment()).skip(1));
        }
        Ok(coins)
    }
}

/// New coins of one unit each. Coins that are adjacent in the list lie on unrelated shards.
pub async fn scattered(clients: &HotClients, count: usize) -> Result<Vec<Input>> {
    let (recording_client, width) = (&clients.recording_client, count.div_ceil(FEWEST_MINTS).min(WIDE));
    let mint =
        |_| recording_client.sign(&Draft::mint(rand::random(), vec![recording_client.output(1); width]));
    let mints: Vec<_> = (0..count.div_ceil(width)).map(mint).collect();
    for some in mints.chunks(MINTS_AT_ONCE) {
        accept(clients, some).await?;
    }
    let column = |index| mints.iter().map(move |mint| mint.payment().spend(index as u16));
    Ok((0..width).flat_map(column).take(count).collect())
}

/// A new payment, with outputs of these amounts.
pub fn pay(
    recording_client: &RecordingClient,
    placement: Placement,
    inputs: &[Input],
    amounts: impl IntoIterator<Item = u64>,
) -> SignedPayment {
    let outputs = amounts.into_iter().map(|amount| recording_client.output(amount)).collect();
    recording_client.sign(&Draft {
        placement,
        nonce: rand::random(),
        ..Draft::repeatable_transfer(inputs.to_vec(), outputs)
    })
}

/// A new payment with one output, placed in either way.
pub fn pay_anywhere(recording_client: &RecordingClient, inputs: &[Input]) -> SignedPayment {
    let placement = if rand::random() { Placement::Follow } else { Placement::Scatter };
    pay(recording_client, placement, inputs, [inputs.iter().map(|input| input.amount.get()).sum()])
}

async fn accept(clients: &HotClients, payments: &[SignedPayment]) -> Result<()> {
    ensure!(
        clients.submit_until_final(payments).await.iter().all(TimedResponse::is_accepted),
        "making coins failed"
    );
    Ok(())
}
