//! One node's links to its peers carry little, while the other nodes and the witnesses are sound. It needs `unshare`, `ip`, `tc`
//! and `nft`.

use std::process::Command;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep;
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, ClientResponse, Draft, Input, Placement, SignedPayment, Verdict};

use crate::plain_stream::PlainStream;
use crate::programs::run;
use crate::support::{TestCluster, to};

const DECIDED_WITHIN: Duration = Duration::from_secs(10);
/// What is queued at the moment of each handover differs from one round to the next.
const ROUNDS: usize = 4;
const TEST: &str = "narrow_link::a_node_with_a_narrow_link_gives_way";
const IN_OWN_NETWORK: &str = "TOLLGATE_TEST_HAS_OWN_NETWORK";

fn shell(commands: &str) -> String {
    let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap());
    run(Command::new("sh").args(["-ec", commands]).env("PATH", path))
}

/// Runs the test again in a network namespace of its own, whose loopback device it may slow down.
fn run_in_own_network() {
    let mut unshare = Command::new("unshare");
    unshare.arg("--net").args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"));
    unshare.arg(std::env::current_exe().unwrap()).env(IN_OWN_NETWORK, "1");
    let output = unshare.args(["--exact", TEST, "--nocapture"]).output();
    let output = output.unwrap();
    let (said, complaints) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success() && said.contains(" 1 passed"), "{said}{complaints}");
    print!("{said}");
}

/// All that the first node exchanges with nodes and witnesses shares 6 Mbit/s, and a queue of 60 kB.
fn narrow_the_first_nodes_links(cluster: &TestCluster) {
    let node = cluster.local.node(0).peer_listen;
    // A node dials from its own address. The first witness has that address too, and dials nobody.
    let (host, own, witnesses) = (node.ip(), node.port(), cluster.local.witness(0).peer_listen.port());
    shell(&format!(
        "nft -f - <<END
        table ip narrow {{
            chain out {{
                type filter hook output priority 10
                ip daddr {host} tcp dport {own} meta priority set 1:10
                ip saddr {host} tcp sport {own} meta priority set 1:10
                ip saddr {host} tcp dport {{ {own}, {witnesses} }} meta priority set 1:10
                ip daddr {host} tcp sport {{ {own}, {witnesses} }} meta priority set 1:10
            }}
        }}\nEND
        ip link set lo mtu 1500
        tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:10 htb rate 6000kbit
        tc qdisc add dev lo parent 1:10 bfifo limit 60000"
    ));
}

/// 15,000 payments of four inputs, which lie on any shards. No two have an input in common.
async fn uncontested_payments(cluster: &TestCluster) -> Vec<SignedPayment> {
    let mint = |_| cluster.sign(&Draft::mint(rand::random(), vec![to(&cluster.alice, 1); 100]));
    let mints = Vec::from_iter((0..600).map(mint));
    cluster.accept_all(&mints).await;
    let mut coins = Vec::from_iter(mints.iter().flat_map(|mint| (0..100).map(|n| mint.payment().spend(n))));
    coins.shuffle(&mut rand::rng());
    let pay =
        |coins: &[Input]| cluster.sign(&Draft { placement: Placement::Scatter, ..cluster.draft(coins) });
    coins.chunks(4).map(pay).collect()
}

/// Sends whatever was not accepted again after 0.4 s, for up to 20 s. Returns how long the slowest payment took.
async fn time_to_accept(streams: &[PlainStream], batch: &[SignedPayment]) -> Duration {
    let (began, mut left) = (Instant::now(), Vec::from_iter(batch));
    while began.elapsed() < 2 * DECIDED_WITHIN {
        let requests = left.iter().map(|it| ClientRequest::Submit(it.bytes().clone())).collect();
        let answers = streams.choose(&mut rand::rng()).unwrap().ask(requests).await;
        let mut verdicts = answers.iter().map(|(response, _)| *response);
        left.retain(|_| verdicts.next() != Some(ClientResponse::Submit(Verdict::Accepted)));
        if left.is_empty() {
            return answers.iter().map(|&(_, came)| came - began).max().unwrap();
        }
        sleep(Duration::from_millis(400)).await;
    }
    began.elapsed()
}

/// The sound nodes get 500 payments a second, for half a minute.
#[tokio::test]
async fn a_node_with_a_narrow_link_gives_way() {
    if std::env::var_os(IN_OWN_NETWORK).is_none() {
        return (0..ROUNDS).for_each(|_| run_in_own_network());
    }
    shell("ip link set lo up");
    let cluster = TestCluster::start_with_shards(12, Spec { secure: true, ..Spec::new(3) }).await;
    let payments = uncontested_payments(&cluster).await;
    sleep(Duration::from_secs(3)).await;
    narrow_the_first_nodes_links(&cluster);

    let streams = &join_all(cluster.endpoints[1..].iter().map(PlainStream::open)).await;
    let batches = payments.chunks(50).zip(0..).map(|(batch, number)| async move {
        sleep(number * Duration::from_millis(100)).await;
        time_to_accept(streams, batch).await
    });
    let slowest = join_all(batches).await.into_iter().max().unwrap();
    println!("the slowest payment took {slowest:.1?}");
    assert!(slowest <= DECIDED_WITHIN, "a valid, uncontested payment was undecided for {slowest:.1?}");
    let queue = shell("tc -s class show dev lo");
    assert!(!queue.contains("overlimits 0 "), "the link was never full: {queue}");
}
