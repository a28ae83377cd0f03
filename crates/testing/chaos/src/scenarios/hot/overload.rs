//! More work than the cluster can do: first three times its capacity, and then each way in which one client can take
//! more than its share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::join;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tollgate_bench::{Load, Observer, Plan, Second, Tally};
use tollgate_payment::{ClientRequest, ClientResponse, Input, PaymentId, Verdict};

use super::background::{BackgroundClients, FigureNames};
use super::clients::{HotClients, TimedResponse};
use super::coins::{HotSlot, scattered};
use super::sampler::StatsSampler;
use super::{HELD, HotPace, Scenario, scenario, shard_of};
use crate::check::Promise;
use crate::harness::Harness;
use crate::recording_client::submit;
use crate::report::Limit;

/// The nodes are small, so that the rest of one machine can offer three times their capacity.
pub const SCENARIO: Scenario = Scenario {
    nodes: 3,
    adjust: |spec| spec.cores_per_node = Some(2),
    ..scenario(
        "overload",
        "Offer three times the capacity, then floods, slow readers and a slow shard",
        |harness| Box::pin(play(harness)),
    )
};

const SURGE: FigureNames = [Some("bystanders_p99_ms"), None];
const GREEDY: FigureNames = [Some("greedy_client_bystanders_p99_ms"), None];
const FULL_WINDOW: FigureNames = [Some("full_window_bystanders_p99_ms"), None];
const SLOW_READER: FigureNames = [Some("slow_reader_bystanders_p99_ms"), None];
const STATUSES: FigureNames = [Some("status_flood_bystanders_p99_ms"), None];
const FORGERIES: FigureNames = [Some("forgery_flood_bystanders_p99_ms"), None];
/// Many of the workload's payments need a slow shard, so they are expected to suffer. The neighbours' do not.
const SLOW_SHARD: FigureNames = [None, Some("slow_shard_bystanders_p99_ms")];

const NORMAL_WITHIN_S: usize = 2;
/// A flood repeats this many requests.
const FLOOD_REQUESTS: usize = 4096;
/// A client that keeps its window full has this many batches open at each endpoint, of so many requests each.
const WINDOW: (usize, usize) = (32, 256);
/// A slow node is stopped for this long at a time, which is too short for an election.
const STOPPED: Duration = Duration::from_millis(350);
const RUNNING: Duration = Duration::from_millis(150);

async fn play(harness: &mut Harness) -> Result<()> {
    // If the planner moved a leader, that would be mistaken for a leader lost to overload.
    harness.operator.configure(|settings| settings.balancing = false).await?;
    harness.traffic.stop().await?;
    let (excess, half) = (harness.traffic.lend()?, harness.report.rate);
    harness.traffic.start(half, None).await?;
    let (capacity, seconds) = (2 * half, HotPace::of(harness).seconds);
    let briefly = |per_s| HotPace { per_s, seconds }.briefly();

    let mut slot = HotSlot::choose(&harness.recording_client).await?;
    let (_, leader) = shard_of(harness, &slot.source_coin).await?;
    let slow_node = harness.any_of(&harness.all_but(&[leader]));
    let mut background =
        BackgroundClients::watch_at(harness, &mut slot, &harness.all_but(&[slow_node])).await?;
    let sampler = StatsSampler::watch(harness).await;

    harness.attack("three times the capacity");
    let pace = HotPace { per_s: 3 * capacity - half, seconds };
    let (excess, surge) =
        background.during(SURGE, push(harness, excess, harness.running().len(), pace)).await?;
    let surge_began = background.second_of(surge.began);
    harness.wait(NORMAL_WITHIN_S as f64 + 2.0).await;

    harness.attack("a greedy client at one endpoint");
    background.during(GREEDY, push(harness, excess, 1, briefly(capacity))).await?;

    let mut clients = HotClients::connect(harness).await?;
    let unknown =
        Vec::from_iter((0..FLOOD_REQUESTS).map(|_| ClientRequest::Status(PaymentId(rand::random()))));
    harness.attack("a flood of status queries");
    background.during(STATUSES, flood(&clients, &unknown, briefly(3 * capacity))).await;

    let payer = HotClients::connect(harness).await?;
    let (coins, pace) = (scattered(&payer, capacity.div_ceil(30) as usize).await?, briefly(0));
    harness.attack("a client that keeps its window full, beside one that pays in bursts");
    let both =
        join(keep_asking(&clients, &unknown, pace.seconds), pay_in_bursts(&payer, coins, pace.seconds));
    let ((), slowest) = background.during(FULL_WINDOW, both).await;
    harness.report.at_most(Limit::Aim, "slowest_burst_ms", slowest.as_secs_f64() * 1e3, 1000.0);

    harness.attack("a client that does not read");
    background.during(SLOW_READER, flood_unread(&clients, &unknown, briefly(capacity))).await;

    let forgeries = forge(&clients, &mut slot).await?;
    clients.forges = true;
    harness.attack("a flood of forgeries");
    background.during(FORGERIES, flood(&clients, &forgeries, briefly(2 * capacity))).await;
    sampler.report_memory(harness);
    sampler.report_leaders(harness);

    harness.fault(format_args!("the shards that {} leads are slow", harness.names(&[slow_node])));
    background.during(SLOW_SHARD, pause_repeatedly(harness, slow_node, briefly(0).seconds)).await;

    let (tally, normal_ms) = background.report(harness).await?;
    let (during, after) = tally.seconds[surge_began..].split_at(seconds as usize);
    let share = |payments: u64| payments as f64 / (capacity * seconds) as f64;
    let (background, report) = (Second::sum(during), &mut harness.report);
    report.at_least(
        Limit::Aim,
        "offered_to_capacity",
        share(background.planned + surge.submissions),
        3.0 * HELD,
    );
    let accepted = share(background.accepted + surge.tally.window().accepted);
    report.at_least(Limit::Aim, "accepted_to_capacity", accepted, 0.9);
    report.at_least(Limit::PromiseInLongRuns, "accepted_to_capacity", accepted, 0.5);
    report.at_most(Limit::Aim, "retry_p99_ms", surge.refusals.quantile_ms(0.99), 100.0);
    report.at_most(Limit::Aim, "afterwards_p99_ms", after[NORMAL_WITHIN_S].quantile_ms(0.99), normal_ms);
    Ok(())
}

/// What a client saw that asked for too much.
struct OverloadResult {
    began: Instant,
    tally: Tally,
    submissions: u64,
    /// How long it waited for each `retry`.
    refusals: Second,
}

/// Sends more of the workload to the first few `endpoints`. Retries count towards the rate, so they do not raise it.
async fn push(
    harness: &Harness,
    load: Load,
    endpoints: usize,
    pace: HotPace,
) -> Result<(Load, OverloadResult)> {
    let (recording_client, seen) =
        (harness.recording_client.clone(), Arc::new(Mutex::new((0, Second::default()))));
    let (began, counts) = (Instant::now(), seen.clone());
    let observer: Observer = Arc::new(move |exchanges| {
        recording_client.observe(exchanges);
        let (submissions, refusals) = &mut *counts.lock();
        for exchange in exchanges {
            let Some(ClientResponse::Submit(verdict)) = exchange.response else { continue };
            *submissions += u64::from((exchange.asked - began).as_secs() < pace.seconds);
            if let Verdict::Retry(retry) = verdict {
                refusals.planned += 1;
                refusals.latencies.record(exchange.ended - exchange.asked);
                if retry.after_ms == 0 {
                    recording_client.fail(Promise::Scenario, "a retry came without a delay");
                }
            }
        }
    });
    let plan =
        Plan { retries_take_turns: true, observer: Some(observer), ..Plan::new(pace.per_s, pace.seconds) };
    let (load, tally) = load.run(&harness.traffic.endpoints[..endpoints], plan).await?;
    harness.recording_client.record_violations(&tally);
    // Such a load no longer knows which coins it has, so it cannot be run again.
    ensure!(
        tally.left_open == 0,
        "the cluster could not finish the surge; is --capacity too high for this machine?"
    );
    let (submissions, refusals) = seen.lock().clone();
    Ok((load, OverloadResult { began, tally, submissions, refusals }))
}

async fn flood(clients: &HotClients, requests: &[ClientRequest<Bytes>], pace: HotPace) {
    let ask = |turn| {
        let batch = requests.iter().cycle().skip(turn % requests.len()).take(pace.batch_size());
        let (clients, batch) = (clients.clone(), batch.cloned().collect());
        async move { _ = clients.ask(turn, batch).await }
    };
    pace.spread(pace.batches(), ask).await;
}

/// Asks again as soon as it is answered, so it is greedy without ever being refused.
async fn keep_asking(clients: &HotClients, requests: &[ClientRequest<Bytes>], seconds: u64) {
    let (began, mut askers) = (Instant::now(), JoinSet::new());
    for endpoint in 0..clients.endpoints() {
        for batch in requests.chunks(WINDOW.1).cycle().take(WINDOW.0) {
            let (clients, batch) = (clients.clone(), batch.to_vec());
            askers.spawn(async move {
                while began.elapsed().as_secs() < seconds {
                    clients.ask(endpoint, batch.clone()).await;
                }
            });
        }
    }
    askers.join_all().await;
}

/// Spends all the coins at once, every second. Returns how long the slowest payment took, with all its retries.
async fn pay_in_bursts(clients: &HotClients, mut coins: Vec<Input>, seconds: u64) -> Duration {
    let (began, mut slowest) = (Instant::now(), Duration::ZERO);
    while began.elapsed().as_secs() < seconds {
        let payments = Vec::from_iter(coins.iter().map(|&coin| clients.recording_client.take([coin])));
        coins = payments.iter().map(|payment| payment.payment().spend(0)).collect();
        let (results, ()) =
            join(clients.submit_until_final(&payments), tokio::time::sleep(Duration::from_secs(1))).await;
        slowest = results.iter().map(TimedResponse::latency).fold(slowest, Duration::max);
    }
    slowest
}

async fn flood_unread(clients: &HotClients, requests: &[ClientRequest<Bytes>], pace: HotPace) {
    let read_pause = clients.stop_reading().await;
    let resume_reading = async move {
        tokio::time::sleep(Duration::from_secs(pace.seconds)).await;
        drop(read_pause);
    };
    tokio::join!(flood(clients, requests, pace), resume_reading);
}

/// Payments of real coins, each with a good signature of something else.
async fn forge(clients: &HotClients, slot: &mut HotSlot) -> Result<Vec<ClientRequest<Bytes>>> {
    let forge = |coin| {
        let [payment, other] = [(); 2].map(|()| clients.recording_client.take([coin]));
        Ok(submit(&payment.payment().with_signatures(other.signatures())?))
    };
    slot.coins(clients, FLOOD_REQUESTS, 1).await?.into_iter().map(forge).collect()
}

async fn pause_repeatedly(harness: &mut Harness, node: usize, seconds: u64) {
    let (node, began) = (harness.cluster.node_mut(node), Instant::now());
    while began.elapsed().as_secs() < seconds {
        node.pause();
        tokio::time::sleep(STOPPED).await;
        node.resume();
        tokio::time::sleep(RUNNING).await;
    }
}
