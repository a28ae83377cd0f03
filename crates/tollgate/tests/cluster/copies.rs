//! Polls and resends cost the shards' leaders next to nothing.

use futures::future::join_all;
use tollgate_payment::{ClientRequest, ClientResponse, Draft, RejectReason, SignedPayment, Verdict};

use crate::support::{TestCluster, eventually, rejection, to};

async fn requests_at_leaders(cluster: &TestCluster) -> u64 {
    let pages =
        join_all((0..3).map(async |node| cluster.admin(node).metrics().await.unwrap())).await.concat();
    let counters = pages.lines().filter(|line| line.starts_with("tollgate_shard_requests"));
    counters.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

fn mints(cluster: &TestCluster, count: u64) -> Vec<SignedPayment> {
    (0..count).map(|nonce| cluster.sign(&Draft::mint(nonce, vec![to(&cluster.alice, 1)]))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn any_replica_answers_polls_and_resends_of_an_accepted_payment_but_no_forged_copy() {
    let cluster = TestCluster::start().await;
    let paid = mints(&cluster, 900);
    cluster.accept_all(&paid).await;
    assert!(requests_at_leaders(&cluster).await >= 900);

    // A follower may have yet to apply the last of them.
    eventually("polls and resends to need no leader", async || {
        let before = requests_at_leaders(&cluster).await;
        let polls = paid.iter().enumerate().map(|(n, it)| cluster.via(n).is_accepted(it.id()));
        assert!(join_all(polls).await.iter().all(|it| *it == Ok(true)));
        cluster.accept_all(&paid).await;
        (requests_at_leaders(&cluster).await.saturating_sub(before) < 90).then_some(())
    })
    .await;

    let forge = |it: &SignedPayment| it.payment().with_signatures(paid[0].signatures()).unwrap();
    for answer in cluster.submit_all(&Vec::from_iter(paid[1..].iter().map(forge))).await {
        assert_eq!(rejection(answer).0, RejectReason::BadSignature);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_that_come_together_make_one_attempt() {
    let cluster = TestCluster::start().await;
    let (payments, before) = (mints(&cluster, 2000), requests_at_leaders(&cluster).await);
    let (requests, mut responses) =
        tollgate_client::Connection::open(&cluster.endpoints[0]).await.unwrap().stream().await.unwrap();
    for some in payments.chunks(50) {
        let copies =
            some.iter().flat_map(|it| std::iter::repeat_n(ClientRequest::Submit(it.bytes().clone()), 4));
        requests.send((0..).zip(copies)).await.unwrap();
        let mut answers = Vec::new();
        while answers.len() < 4 * some.len() {
            answers.extend(responses.next().await.unwrap());
        }
        answers.sort_by_key(|(tag, _)| *tag);
        for ((tag, answer), expected) in answers.into_iter().zip(0..) {
            assert!(
                tag == expected
                    && (answer == ClientResponse::Submit(Verdict::Accepted) || answer.retry().is_some())
            );
        }
    }
    let asked = requests_at_leaders(&cluster).await - before;
    assert!(asked < 4000, "8,000 submissions of 2,000 payments made {asked} requests");
}
