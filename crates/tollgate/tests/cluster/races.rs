//! Payments that want the same coins at the same moment.

use tollgate_payment::{Draft, Placement, RejectReason};

use crate::support::{TestCluster, rejection};

/// Each pair shares two coins, named in opposite orders, and each side has a third coin of its own.
#[tokio::test]
async fn each_of_1000_racing_pairs_has_one_winner_whose_coins_stay_spent() {
    let cluster = TestCluster::start().await;
    let coins = cluster.coins(4000).await;
    let mut payments = Vec::new();
    for (pair, &[a, b, left, right]) in coins.as_chunks().0.iter().enumerate() {
        let placement = [Placement::Follow, Placement::Scatter][pair % 2];
        for inputs in [[a, b, left], [b, a, right]] {
            payments.push(cluster.sign(&Draft { placement, ..cluster.draft(&inputs) }));
        }
    }

    let answers = cluster.submit_all(&payments).await;

    let (mut spent, mut left_over) = (Vec::new(), Vec::new());
    for pair in 0..1000 {
        let winner = 2 * pair + usize::from(answers[2 * pair].is_err());
        let loser = winner ^ 1;
        assert_eq!(answers[winner], Ok(()));
        assert!(matches!(rejection(answers[loser].clone()), (RejectReason::SpentOrMissing, Some(0 | 1))));
        spent.extend(payments[winner].payment().inputs());
        left_over.push(payments[loser].payment().input(2));
    }
    cluster.assert_spent(&spent).await;
    cluster.assert_spendable(&left_over).await;
    assert_eq!(cluster.audit().await.coins, 2000);
    // Once more, now that every claim has been settled or released.
    cluster.assert_spent(&spent).await;
}

#[tokio::test]
async fn one_payment_sent_to_every_validator_at_once_happens_once() {
    let cluster = TestCluster::start().await;
    let coins = cluster.coins(1000).await;
    let copies = coins.chunks(5).flat_map(|inputs| vec![cluster.spend(inputs); 2 * cluster.clients.len()]);

    cluster.accept_all(&Vec::from_iter(copies)).await;

    cluster.assert_spent(&coins).await;
    let audit = cluster.audit().await;
    assert_eq!((audit.unspent, audit.coins), (10_000, 200));
}
