//! The recording client uses the HTTP API while nodes are killed, paused and cut off. The load stays on gRPC, so each
//! API must also show what the other has acked.

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use tollgate_payment::{ClientRequest, DEFAULT_LIFETIME, Expiry, Input, PaymentId};
use tollgate_topology::IdRange;

use super::{Scenario, mixed::MixedFault};
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::{Http, RecordingClient, submit};

pub const SCENARIO: Scenario =
    Scenario::new("http", "Use the HTTP API while nodes are killed, paused and cut off", |harness| {
        Box::pin(play(harness))
    });

async fn play(harness: &mut Harness) -> Result<()> {
    harness.recording_client.use_http(Some(Http::new(&harness.traffic.endpoints)?));
    loop {
        for fault in [MixedFault::Kill, MixedFault::Pause] {
            let node = harness.any_node();
            fault.strike(harness, node)?;
            harness.wait(3.0).await;
            harness.recover().await?;
        }
        cut_off_one(harness).await?;
        part_the_zones(harness).await?;
        if !harness.goes_on() {
            break;
        }
    }
    // The closing checks are too many to have a connection each.
    harness.recording_client.use_http(None);
    Ok(())
}

/// A payment is acked while one node is cut off. That node must answer `unavailable`, and show the payment once it is
/// back.
async fn cut_off_one(harness: &mut Harness) -> Result<()> {
    let (node, recording_client) = (harness.any_node(), harness.recording_client.clone());
    let coins = recording_client.mint(RecordingClient::SCATTERED_INPUTS, 1).await?;
    let (payment, rival) = (recording_client.scatter(&coins), recording_client.take(coins.clone()));
    harness.isolate(&[node]);
    let reply = recording_client.ask_until_final(submit(&payment)).await;
    ensure!(reply == RecordedReply::Accepted, "a payment was answered {reply:?}");

    // It must not have expired, since answers below the horizon are final and need no majority.
    let unknown = PaymentId([0x55; 32]).with_expiry(Expiry::after(DEFAULT_LIFETIME));
    let requests = [
        ClientRequest::Status(payment.id()),
        ClientRequest::Status(unknown),
        ClientRequest::Coin(coins[0]),
        ClientRequest::Coin(payment.payment().spend(0)),
        ClientRequest::Coin(Input { coin: unknown.coin(0), ..coins[0] }),
        submit(&payment),
        submit(&rival),
    ];
    let replies = ask_all(&recording_client, node, &requests).await;
    let is_unavailable = |reply: &RecordedReply| matches!(reply, RecordedReply::NotNow(_));
    ensure!(replies.iter().all(is_unavailable), "a node that was cut off answered {replies:?}");

    harness.recover().await?;
    for node in harness.running() {
        let has_no_answer = async |_: &Harness| {
            let replies = ask_all(&recording_client, node, &requests).await;
            replies.iter().any(|reply| reply.is_open()).then(|| format!("a node answers {replies:?}"))
        };
        harness.wait_until(has_no_answer).await?;
    }
    Ok(())
}

async fn part_the_zones(harness: &mut Harness) -> Result<()> {
    [0, 1].into_iter().for_each(|node| harness.isolate(&harness.zone_of(node)));
    let cut = harness.now();
    harness.wait(3.0).await;
    harness.outage_since(cut, &[IdRange::ALL]);
    harness.recover().await.map(drop)
}

async fn ask_all(
    recording_client: &RecordingClient,
    node: usize,
    requests: &[ClientRequest<Bytes>],
) -> Vec<RecordedReply> {
    join_all(requests.iter().map(|request| recording_client.ask(node, request.clone()))).await
}
