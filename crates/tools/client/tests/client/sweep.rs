use futures::{StreamExt, stream};
use tollgate_client::{SweepError, Swept};

use super::*;

const LINKS: usize = 2000;
const EXPIRY: Expiry = Expiry(1000);

/// A head of 1, and receipts of 2.
fn coins(cluster: &StubCluster) -> (Input, Vec<Input>) {
    (cluster.give(key(1).public(), &[1])[0], cluster.give(key(2).public(), &[2; LINKS]))
}

/// Also checks that the accepted links are reported once each, in order.
async fn sweep(client: &Client, head: Input, receipts: &[Input]) -> Result<Swept, SweepError> {
    let mut expected = head;
    let accepted = |link: &SignedPayment| {
        assert_eq!(link.payment().input(0), expected);
        assert_eq!(link.id().slot(), head.coin.payment.slot());
        expected = link.payment().spend(0);
    };
    client.sweep(head, EXPIRY, stream::iter(receipts.to_vec()), &[key(1), key(2)], accepted).await
}

fn assert_complete(cluster: &StubCluster, swept: Swept) {
    assert_eq!(swept.head.amount.get(), 1 + 2 * LINKS as u64);
    assert_eq!(Vec::from_iter(cluster.0.lock().unspent.keys()), [&swept.head.coin]);
}

#[tokio::test]
async fn links_are_sent_without_waiting_and_one_ack_covers_all_earlier_links() {
    let cluster = StubCluster::default();
    let (head, receipts) = coins(&cluster);
    let only_the_last = |asked| if asked < LINKS - 1 { StubAction::ActSilently } else { StubAction::Answer };
    let swept = sweep(&client(&[cluster.endpoint(only_the_last).await]), head, &receipts).await.unwrap();
    assert_eq!(swept.links, LINKS as u64);
    assert_complete(&cluster, swept);
}

#[tokio::test]
async fn a_chain_rides_out_retries_lost_acks_and_failing_endpoints() {
    let cluster = StubCluster::default();
    let (head, receipts) = coins(&cluster);
    let hangs = cluster.endpoint(|asked| match asked {
        ..300 => StubAction::Answer,
        300..400 => StubAction::ActSilently,
        _ => StubAction::Ignore,
    });
    let stops = cluster.endpoint(|asked| {
        if asked < 500 { StubAction::Answer } else { StubAction::Defer(RetryReason::ShuttingDown, 1) }
    });
    let sheds = cluster.endpoint(|asked| {
        if asked % 401 == 0 { StubAction::Defer(RetryReason::Overloaded, 10) } else { StubAction::Answer }
    });
    let client = client(&[listen().await.0, hangs.await, stops.await, sheds.await]);
    assert_complete(&cluster, sweep(&client, head, &receipts).await.unwrap());
}

#[tokio::test]
async fn a_spent_receipt_stops_the_chain_there_and_it_can_go_on_without_it() {
    let cluster = StubCluster::default();
    let (head, receipts) = coins(&cluster);
    cluster.spend_elsewhere(receipts[700]);
    let client = client(&[cluster.healthy().await]);
    let Err(SweepError::Stopped(swept, Error::Rejected(rejection))) = sweep(&client, head, &receipts).await
    else {
        panic!("link 700 must be rejected");
    };
    assert_eq!((swept.links, rejection.input), (700, Some(1)));
    assert_eq!(sweep(&client, swept.head, &receipts[701..]).await.unwrap().links, LINKS as u64 - 701);
}

#[tokio::test]
async fn a_chain_in_doubt_resumes_from_its_last_known_head() {
    let cluster = StubCluster::default();
    let (head, receipts) = coins(&cluster);
    let goes_quiet = cluster
        .endpoint(|asked| if asked < 100 { StubAction::Answer } else { StubAction::ActSilently })
        .await;
    let outcome = sweep(&client(&[goes_quiet]).with_deadline(2 * PATIENCE), head, &receipts).await;
    let Err(SweepError::Stopped(swept, Error::InDoubt(_))) = outcome else { panic!("{outcome:?}") };

    let client = client(&[cluster.healthy().await]);
    assert_complete(&cluster, sweep(&client, swept.head, &receipts[swept.links as usize..]).await.unwrap());
}

#[tokio::test]
async fn a_chain_that_is_resumed_after_its_expiry_finds_its_true_head() {
    let cluster = StubCluster::default();
    let (head, receipts) = coins(&cluster);
    // All links are signed and sent. The first 700 are accepted, but the client hears of only 100.
    let fails = cluster.endpoint(|asked| match asked {
        ..100 => StubAction::Answer,
        100..700 => StubAction::ActSilently,
        _ => StubAction::Ignore,
    });
    let outcome = sweep(&client(&[fails.await]).with_deadline(2 * PATIENCE), head, &receipts).await;
    let Err(SweepError::Stopped(saved, Error::InDoubt(_))) = outcome else { panic!("{outcome:?}") };
    cluster.0.lock().time = EXPIRY.0 + 1;

    // The answer to the first link comes after `expired` for the later ones.
    let reorders =
        |asked| if asked == 0 { StubAction::Defer(RetryReason::Overloaded, 10) } else { StubAction::Answer };
    let (client, rest) = (client(&[cluster.endpoint(reorders).await]), &receipts[saved.links as usize..]);
    let outcome = sweep(&client, saved.head, rest).await;
    let Err(SweepError::Expired(swept)) = outcome else { panic!("{outcome:?}") };
    assert_eq!(saved.links + swept.links, 700);

    let (rest, expiry) = (stream::iter(receipts[700..].to_vec()), client.expiry().await.unwrap());
    assert_complete(
        &cluster,
        client.sweep(swept.head, expiry, rest, &[key(1), key(2)], |_| {}).await.unwrap(),
    );
}

#[tokio::test]
async fn a_receipt_without_its_key_ends_the_chain_after_the_links_before_it() {
    let cluster = StubCluster::default();
    let (head, mut receipts) = coins(&cluster);
    receipts[5] = cluster.give(key(3).public(), &[2])[0];
    let outcome = sweep(&client(&[cluster.healthy().await]), head, &receipts).await;
    let Err(SweepError::MissingKey(swept, _)) = outcome else { panic!("{outcome:?}") };
    assert_eq!(swept.links, 5);
    assert!(cluster.0.lock().unspent.contains_key(&swept.head.coin));
}

#[tokio::test]
async fn waiting_for_receipts_does_not_use_up_the_deadline() {
    let cluster = StubCluster::default();
    let (head, receipts) = coins(&cluster);
    let slow = stream::iter(&receipts[..2]).then(async |receipt| {
        tokio::time::sleep(3 * PATIENCE).await;
        *receipt
    });
    let client = client(&[cluster.healthy().await]).with_deadline(2 * PATIENCE);
    assert_eq!(client.sweep(head, EXPIRY, slow, &[key(1), key(2)], |_| {}).await.unwrap().links, 2);
}
