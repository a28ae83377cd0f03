//! `kill -9` at the worst moment.

use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use tollgate_admin::ShardStatus;
use tollgate_client::CoinState;
use tollgate_local::Spec;
use tollgate_payment::{ClientRequest, Input, SignedPayment};

use crate::support::{TestCluster, eventually, with_home};

const PROMISED: Duration = Duration::from_secs(10);
const NODES: usize = 6;

/// How a shard goes without its majority while the validator lives.
#[derive(Clone, Copy, PartialEq)]
enum Outage {
    /// What is sent to the shard meanwhile may still be applied afterwards.
    Paused,
    /// The shard has no leader by the time of the payment, so what is sent to it is lost.
    Killed,
}

#[tokio::test]
async fn a_validator_dies_with_three_of_its_five_claims() {
    let (mut cluster, [open, closed, home], voters) = cluster_with_a_shard_to_close().await;
    let inputs = three_and_two(&cluster, &open, &closed).await;
    let payment = cluster.sign(&with_home(&home, cluster.draft(&inputs)));

    let was_accepted = crash_the_validator(&mut cluster, &payment, voters, Outage::Killed).await;

    assert!(!was_accepted, "two of its inputs were never claimed");
}

/// The home has the Offer, so the late grants may commit the payment without its validator.
#[tokio::test]
async fn a_validator_dies_while_two_of_its_five_claims_are_held_up() {
    let (mut cluster, [open, closed, home], voters) = cluster_with_a_shard_to_close().await;
    let inputs = three_and_two(&cluster, &open, &closed).await;
    let payment = cluster.sign(&with_home(&home, cluster.draft(&inputs)));

    crash_the_validator(&mut cluster, &payment, voters, Outage::Paused).await;
}

/// The other two inputs are at home, so the Commit is on its way, and may land or not.
#[tokio::test]
async fn a_validator_dies_between_its_claims_and_the_decision() {
    let (mut cluster, [open, closed, _], voters) = cluster_with_a_shard_to_close().await;
    let inputs = three_and_two(&cluster, &open, &closed).await;
    let payment = cluster.sign(&with_home(&closed, cluster.draft(&inputs)));

    crash_the_validator(&mut cluster, &payment, voters, Outage::Paused).await;
}

/// Starts six nodes and a validator. Returns a shard that keeps its majority, one that loses it with the first two of
/// its voters, and a third shard. Then come those voters.
async fn cluster_with_a_shard_to_close() -> (TestCluster, [ShardStatus; 3], [usize; 3]) {
    let cluster = TestCluster::start_as(Spec { validators: 1, ..Spec::new(NODES) }).await;
    let status = eventually("the cluster's status", async || cluster.admin(0).status().await.ok()).await;
    let mut shards = status.shards;
    let closed = shards.remove(0);
    let voters = [0, 1, 2].map(|place| closed.voters[place]);
    shards.sort_by_key(|shard| shard.voters.iter().filter(|voter| voters[..2].contains(voter)).count());
    let number = |id| {
        let name = &status.nodes.iter().find(|node| node.id == id).unwrap().name;
        cluster.local.nodes().iter().position(|node| node.name == *name).unwrap()
    };
    let voters = voters.map(number);
    (cluster, [shards.remove(0), closed, shards.remove(0)], voters)
}

async fn three_and_two(cluster: &TestCluster, three: &ShardStatus, two: &ShardStatus) -> Vec<Input> {
    join_all([three, three, three, two, two].map(|shard| cluster.coin_on(shard, &cluster.alice))).await
}

/// Checks that the payment happens wholly or not at all within the time limit, and returns whether it was accepted.
async fn crash_the_validator(
    cluster: &mut TestCluster,
    payment: &SignedPayment,
    [one, other, survivor]: [usize; 3],
    outage: Outage,
) -> bool {
    let claims = async |cluster: &TestCluster, node| cluster.admin(node).stats().await.unwrap().claims;
    let absent = [one, other];
    if outage == Outage::Paused {
        absent.iter().for_each(|&node| cluster.local.node_mut(node).pause());
    } else {
        absent.iter().for_each(|&node| cluster.local.node_mut(node).kill());
        // If the survivor leads, this query waits until it has stepped down, so no Claim can reach its log.
        let last_input = payment.payment().inputs().last().unwrap();
        let answer = cluster.via(survivor).ask_once(ClientRequest::Coin(last_input)).await.unwrap();
        assert!(answer.retry().is_some(), "a shard without a majority gave {answer:?}");
    }
    let three_claims = eventually("three claims", async || {
        let running = (0..NODES).filter(|node| !absent.contains(node));
        join_all(running.map(|node| claims(cluster, node))).await.contains(&3).then_some(())
    });
    tokio::select! {
        answer = cluster.via(NODES).submit(payment) => panic!("a shard without a majority gave {answer:?}"),
        () = three_claims => {}
    }
    cluster.local.node_mut(NODES).kill();
    cluster.clients.truncate(NODES);
    if outage == Outage::Paused {
        absent.iter().for_each(|&node| cluster.local.node_mut(node).resume());
    } else {
        absent.iter().for_each(|&node| cluster.local.node_mut(node).start().unwrap());
        for node in absent {
            eventually("the node to answer", async || cluster.admin(node).stats().await.ok()).await;
        }
    }
    let resumed = Instant::now();

    // No client asks anything until the shards have cleared up by themselves.
    eventually("the claims to end", async || {
        join_all((0..NODES).map(|node| claims(cluster, node)))
            .await
            .iter()
            .all(|&count| count == 0)
            .then_some(())
    })
    .await;
    let inputs: Vec<Input> = payment.payment().inputs().collect();
    let was_accepted = cluster.via(0).is_accepted(payment.id()).await.unwrap();
    if was_accepted {
        cluster.assert_spent(&inputs).await;
    } else {
        cluster.assert_spendable(&inputs).await;
    }
    assert!(resumed.elapsed() <= PROMISED, "it took {:?}", resumed.elapsed());

    cluster.local.start().await.unwrap();
    assert_eq!(cluster.audit().await.unspent, 50);
    was_accepted
}

#[tokio::test]
async fn no_ack_is_lost_when_every_node_is_killed() {
    let mut cluster = TestCluster::start().await;
    let coins = cluster.coins(9000).await;
    let payments: Vec<_> = coins.chunks(3).map(|inputs| cluster.spend(inputs)).collect();
    let clients = cluster.clients.clone();
    let submit = async |n: usize| clients[n % clients.len()].submit(&payments[n]).await.map(|()| n).unwrap();
    let mut acks = stream::iter(0..payments.len()).map(submit).buffer_unordered(500);

    let acked: Vec<usize> = acks.by_ref().take(1500).collect().await;
    cluster.local.kill_all();
    drop(acks);
    cluster.local.start().await.unwrap();

    // The audit waits for the claims that the crash left behind.
    assert_eq!(cluster.audit().await.unspent, 90_000);
    let is_accepted = payments.iter().map(|payment| cluster.via(1).is_accepted(payment.id()));
    let is_accepted: Vec<bool> = join_all(is_accepted).await.into_iter().map(Result::unwrap).collect();
    for n in acked {
        let payment = payments[n].payment();
        assert!(is_accepted[n], "the ack of {} was lost", payment.id());
        assert_eq!(
            cluster.via(n).coin(payment.spend(0)).await.unwrap(),
            CoinState::Unspent(payment.output(0))
        );
    }
    let inputs_of = |accepted: bool| {
        let payments = payments.iter().zip(&is_accepted).filter(move |(_, is)| **is == accepted);
        Vec::from_iter(payments.flat_map(|(payment, _)| payment.payment().inputs()))
    };
    cluster.assert_spent(&inputs_of(true)).await;
    cluster.assert_spendable(&inputs_of(false)).await;
}
