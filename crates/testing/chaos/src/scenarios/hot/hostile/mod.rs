//! Clients that try to stop the cluster: first with no token, and then with one.
//!
//! The cluster has TLS and credentials. The attacks come one after another, and grow with `--hot-rate`. Other clients
//! must lose no payment, and should hardly notice.

mod anonymous;
mod payer;
mod peer_port;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tollgate_client::{Client, Endpoint};

use self::anonymous::{AnonymousAttackers, PortAttack};
use super::background::{BackgroundClients, FigureNames};
use super::clients::HotClients;
use super::coins::HotSlot;
use super::sampler::StatsSampler;
use super::{HotPace, Scenario, scenario};
use crate::harness::Harness;

pub const SCENARIO: Scenario = Scenario {
    adjust: |spec| spec.secure = true,
    ..scenario("hostile-client", "Attack both ports with no token, and the ledger with one", |harness| {
        Box::pin(play(harness))
    })
};

const FLOOD: FigureNames = [Some("flood_bystanders_p99_ms"), Some("flood_hot_shard_bystanders_p99_ms")];
const UNREAD: FigureNames = [Some("unread_bystanders_p99_ms"), Some("unread_hot_shard_bystanders_p99_ms")];
const PEER_PORT: FigureNames =
    [Some("peer_port_bystanders_p99_ms"), Some("peer_port_hot_shard_bystanders_p99_ms")];
const CHILDREN: FigureNames =
    [Some("children_bystanders_p99_ms"), Some("children_hot_shard_bystanders_p99_ms")];
const DUST: FigureNames = [Some("dust_bystanders_p99_ms"), Some("dust_hot_shard_bystanders_p99_ms")];

/// So high that it never applies. The ledger must bear these attacks without a rate limit's help.
const NO_LIMIT: [&str; 2] = ["--rate-limit", "1000000000"];

async fn play(harness: &mut Harness) -> Result<()> {
    let (clients, mut slot) =
        (HotClients::connect(harness).await?, HotSlot::choose(&harness.recording_client).await?);
    let metrics_token = issue(harness, "monitor", &["--scope", "metrics"])?;
    let unread = PortAttack::unread(&issue(harness, "hoarder", &[])?);
    let (limited, unlimited) =
        (payer(harness, "limited", &[]).await?, payer(harness, "unlimited", &NO_LIMIT).await?);
    let time = Duration::from_secs(HotPace::of(harness).briefly().seconds);
    let (anonymous, nodes) = (AnonymousAttackers::new(harness)?, harness.running());
    let mut background = BackgroundClients::watch(harness, &mut slot).await?;

    let floods = PortAttack::floods(&metrics_token);
    let per_node = floods.len().max(harness.hot_rate as usize / 400);
    harness.fault(format_args!("floods on {per_node} connections to each node"));
    background.during(FLOOD, anonymous.attack(&nodes, &floods, per_node, time)).await?;

    let (connections, sampler) = (harness.hot_rate as usize / 50, StatsSampler::watch(harness).await);
    harness.fault(format_args!("{connections} connections to one node that read no responses"));
    background.during(UNREAD, anonymous.attack(&nodes[..1], &unread, connections, time)).await?;
    sampler.report_memory(harness);
    drop(sampler);

    let ((authority, ports), replayers) = (peer_port::targets(harness)?, 1 + harness.hot_rate as usize / 200);
    harness.fault(format_args!("forged chains, and replays on {replayers} connections, at each peer port"));
    background.during(PEER_PORT, peer_port::attack(authority, ports, replayers, time)).await?;

    let linked = payer::ChainWithChildren::prepare(harness, &clients, &mut slot).await?;
    harness.fault("children that each wait for 2,048 parents");
    background.during(CHILDREN, linked.send(&unlimited)).await?;

    let source_coins = slot.coins(&clients, 2, 1 << 40).await?;
    background.during(DUST, payer::outrun_rate_limit(harness, &limited, source_coins[0], time)).await;
    background.during(DUST, payer::crowd_one_slot(harness, &unlimited, source_coins[1])).await?;

    let (tally, _) = background.report(harness).await?;
    harness.demand_no_failed_payments(&tally);
    // A full node rightly refuses other clients too, so this comes after the load.
    payer::overfill_a_node(harness, &clients).await
}

/// Issues a token through the command line, as an operator would, so that it gets the defaults.
fn issue(harness: &Harness, name: &str, flags: &[&str]) -> Result<String> {
    let output = harness.cluster.command().args(["credential", "issue", name]).args(flags).output()?;
    ensure!(output.status.success(), "no token for {name}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().into())
}

/// A client with a new token of its own.
async fn payer(harness: &mut Harness, name: &str, flags: &[&str]) -> Result<HotClients> {
    let token = issue(harness, name, flags)?;
    let endpoints = harness.traffic.endpoints.iter().map(|endpoint| endpoint.clone().with_token(&token));
    let endpoints: Vec<Endpoint> = endpoints.collect::<Result<_, _>>()?;
    for endpoint in &endpoints {
        let is_unknown = async |_: &Harness| {
            let client = Client::new([endpoint.clone()]).expect("there is an endpoint");
            client.ledger().await.err().map(|error| format!("{endpoint} says to {name}: {error}"))
        };
        harness.wait_until(is_unknown).await?;
    }
    HotClients::connect_through(harness, endpoints.iter().enumerate())
        .await
        .context("opening the attacker's streams")
}
