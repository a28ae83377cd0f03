//! A sweep chain, made by the client's own call: once undisturbed, and once with its leader killed midway.
//!
//! The client treats the ack of one link as an ack of all earlier links, and records it so. If the accepted links were
//! ever not a prefix of the chain, the probes or the closing checks would find an acked link missing. That client reports
//! only its acks, so a short chain on the same shard runs beside it, and records every answer.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::iter::successors;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, future::try_join, stream};
use tollgate_bench::Exchange;
use tollgate_client::{Client, Endpoint, Timeouts};
use tollgate_payment::{ClientResponse, Expiry, Input, SignedPayment, Verdict};

use super::background::{BackgroundClients, USUAL};
use super::clients::{HotClients, TimedResponse};
use super::coins::{HotSlot, scattered};
use super::{HELD, HotPace, Scenario, quantile_ms, scenario, shard_of};
use crate::harness::Harness;
use crate::recording_client::{RecordingClient, submit};
use crate::report::Limit;

pub const SCENARIO: Scenario =
    scenario("sweep-chain", "Spend each payment's output in the next, without waiting", |harness| {
        Box::pin(play(harness))
    });

/// The recorded chain sends this many links at once, as soon as the last of them are acked.
const RECORDED_LINKS: usize = 8;

/// For each link, when its receipt came in and when it was accepted.
type Links = Vec<(Instant, Instant)>;

async fn play(harness: &mut Harness) -> Result<()> {
    let (clients, mut slot) =
        (HotClients::connect(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let (pace, heads) = (HotPace::of(harness), slot.coins(&clients, 4, 1).await?);
    let (recording_client, endpoints) = (harness.recording_client.clone(), harness.traffic.endpoints.clone());
    let receipts = scattered(&clients, pace.total() + pace.briefly().total()).await?;
    let (receipts, later_receipts) = receipts.split_at(pace.total());
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;

    harness.attack(format_args!("a chain of {} links a second", pace.per_s));
    let undisturbed = sweep(&recording_client, &endpoints, heads[0], receipts, pace);
    let both = try_join(undisturbed, recorded_chain(&clients, heads[2], pace.seconds));
    let (links, ()) = background.during(USUAL, both).await?;
    let per_s = links.len() as f64 / (links[links.len() - 1].1 - links[0].0).as_secs_f64();
    harness.report.at_least(
        Limit::PromiseInLongRuns,
        "chain_links_per_s",
        per_s.round(),
        HELD * pace.per_s as f64,
    );
    harness.report.figure("links_p99_ms", quantile_ms(links.iter().map(|&(due, done)| done - due), 0.99));

    let kill = async {
        harness.wait(pace.briefly().seconds as f64 / 2.0).await;
        let (_, leader) = shard_of(harness, &heads[1]).await?;
        harness.kill(&[leader]);
        Ok(())
    };
    let disturbed = sweep(&recording_client, &endpoints, heads[1], later_receipts, pace);
    let (links, (), ()) =
        tokio::try_join!(disturbed, recorded_chain(&clients, heads[3], pace.briefly().seconds), kill)?;
    let pauses = links.windows(2).map(|pair| pair[1].1 - pair[0].1);
    harness.report.figure("pause_after_kill_ms", quantile_ms(pauses, 1.0));
    background.report(harness).await.map(drop)
}

async fn sweep(
    recording_client: &RecordingClient,
    endpoints: &[Endpoint],
    head: Input,
    receipts: &[Input],
    pace: HotPace,
) -> Result<Links> {
    let (began, due_times, mut links) = (Instant::now(), RefCell::new(VecDeque::new()), Links::new());
    let arrivals = stream::iter(receipts.chunks(pace.batch_size()).zip(0..)).then(async |(some, turn)| {
        let due = began + Duration::from_secs(turn * pace.batch_size() as u64) / pace.per_s as u32;
        tokio::time::sleep_until(due.into()).await;
        due_times.borrow_mut().extend(some.iter().map(|_| due));
        stream::iter(some.iter().copied())
    });
    let accepted = |link: &SignedPayment| {
        let asked = due_times.borrow_mut().pop_front().expect("a link has a receipt");
        let (ended, response) = (Instant::now(), Some(ClientResponse::Submit(Verdict::Accepted)));
        recording_client.observe(&[Exchange {
            endpoint: 0,
            request: &submit(link),
            forged: false,
            asked,
            ended,
            response,
        }]);
        links.push((asked, ended));
    };
    let (client, keys) =
        (Client::in_order(endpoints.to_vec(), Timeouts::default())?, [recording_client.key().clone()]);
    let expiry = Expiry::after(Duration::from_secs(pace.seconds) + recording_client.lifetime);
    let swept = client.sweep(head, expiry, arrivals.flatten(), &keys, accepted).await?;
    ensure!(swept.links == receipts.len() as u64, "the chain ended after {} links", swept.links);
    Ok(links)
}

async fn recorded_chain(clients: &HotClients, mut head: Input, seconds: u64) -> Result<()> {
    let (began, link) = (Instant::now(), |coin| clients.recording_client.take([coin]));
    while began.elapsed().as_secs() < seconds {
        let links = successors(Some(link(head)), |last| Some(link(last.payment().spend(0))));
        let links = Vec::from_iter(links.take(RECORDED_LINKS));
        let answers = clients.submit_until_final(&links).await;
        ensure!(
            answers.iter().all(TimedResponse::is_accepted),
            "a link of the recorded chain was not accepted"
        );
        head = links[RECORDED_LINKS - 1].payment().spend(0);
    }
    Ok(())
}
