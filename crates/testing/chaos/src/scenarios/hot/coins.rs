//! Coins for the hot clients to spend, placed in one slot or spread over all shards.

use anyhow::{Result, ensure};
use tollgate_payment::{Draft, Input, MAX_OUTPUTS, Placement, SignedPayment};

use super::crowd::{HotClients, TimedResponse};
use crate::recording_client::{RecordingClient, outputs};

/// As many coins as one payment can make.
pub const WIDE: usize = MAX_OUTPUTS;
/// How many mints are in flight at once.
const MINTS_AT_ONCE: usize = 64;
/// The coins are spread over up to this many mints, so that they lie on all shards.
const FEWEST_MINTS: usize = 256;

/// A slot of the IDs, and so a place on one shard whatever splits there are.
pub struct HotSlot {
    /// More coins are split off this one.
    pub purse: Input,
}

impl HotSlot {
    pub async fn choose(recording_client: &RecordingClient) -> Result<Self> {
        Ok(Self { purse: recording_client.mint(1, 1 << 50).await?[0] })
    }

    /// New coins of this amount, all in the slot.
    pub async fn coins(&mut self, crowd: &HotClients, count: usize, amount: u64) -> Result<Vec<Input>> {
        let mut coins = Vec::new();
        while coins.len() < count {
            let amounts = vec![amount; (count - coins.len()).min(WIDE - 1)];
            let change = self.purse.amount.get() - amounts.iter().sum::<u64>();
            let split = pay(
                &crowd.recording_client,
                Placement::Follow,
                &[self.purse],
                [change].into_iter().chain(amounts),
            );
            accept(crowd, std::slice::from_ref(&split)).await?;
            self.purse = split.payment().spend(0);
            coins.extend(outputs(split.payment()).skip(1));
        }
        Ok(coins)
    }
}

/// New coins of one unit each. Coins that are adjacent in the list lie on unrelated shards.
pub async fn scattered(crowd: &HotClients, count: usize) -> Result<Vec<Input>> {
    let (recording_client, width) = (&crowd.recording_client, count.div_ceil(FEWEST_MINTS).min(WIDE));
    let mint =
        |_| recording_client.sign(&Draft::mint(rand::random(), vec![recording_client.output(1); width]));
    let mints: Vec<_> = (0..count.div_ceil(width)).map(mint).collect();
    for some in mints.chunks(MINTS_AT_ONCE) {
        accept(crowd, some).await?;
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
        ..Draft::transfer(inputs.to_vec(), outputs)
    })
}

/// A new payment with one output, placed in either way.
pub fn pay_anywhere(recording_client: &RecordingClient, inputs: &[Input]) -> SignedPayment {
    let placement = if rand::random() { Placement::Follow } else { Placement::Scatter };
    pay(recording_client, placement, inputs, [inputs.iter().map(|input| input.amount.get()).sum()])
}

async fn accept(crowd: &HotClients, payments: &[SignedPayment]) -> Result<()> {
    ensure!(crowd.insist(payments).await.iter().all(TimedResponse::is_accepted), "making coins failed");
    Ok(())
}
