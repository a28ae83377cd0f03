use futures::future::try_join_all;
use tokio::time::Instant;
use tollgate_client::CoinState;

use super::*;

fn payment(nonce: u64) -> SignedPayment {
    mint(nonce, vec![output(key(1).public(), 5)])
}

#[tokio::test]
async fn a_payment_is_found_once_it_is_accepted() {
    let client = client(&[StubCluster::default().healthy().await]);
    let (payment, coin) = (payment(1), payment(1).payment().spend(0));
    assert_eq!(client.ledger().await, Ok(ledger()));
    assert_eq!(
        (client.is_accepted(payment.id()).await, client.coin(coin).await),
        (Ok(false), Ok(CoinState::NotFound))
    );
    client.submit(&payment).await.unwrap();
    assert_eq!(client.is_accepted(payment.id()).await, Ok(true));
    assert_eq!(client.coin(coin).await, Ok(CoinState::Unspent(payment.payment().output(0))));
}

#[tokio::test]
async fn a_status_query_can_wait_for_the_decision() {
    use tollgate_client::PaymentState;

    let (endpoint, node) = StubCluster::default().node(|_| StubAction::Answer).await;
    let (client, payment, began) = (client(&[endpoint]), payment(1), Instant::now());
    let briefly = Duration::from_millis(100);
    assert_eq!(client.await_status(payment.id(), briefly).await, Ok(PaymentState::NotFound));
    assert!(began.elapsed() >= briefly);

    let asked = node.batch_sizes.lock().len();
    let pay_later = async {
        while node.batch_sizes.lock().len() < asked + 3 {
            tokio::time::sleep(briefly / 10).await;
        }
        client.submit(&payment).await.unwrap();
    };
    let (state, ()) = tokio::join!(client.await_status(payment.id(), Duration::MAX), pay_later);
    assert_eq!(state, Ok(PaymentState::Accepted));
}

#[tokio::test]
async fn concurrent_calls_share_batches() {
    let (endpoint, node) = StubCluster::default().node(|_| StubAction::Answer).await;
    let (client, payments) = (client(&[endpoint]), Vec::from_iter((0..500).map(payment)));
    try_join_all(payments.iter().map(|payment| client.submit(payment))).await.unwrap();
    assert!(node.batch_sizes.lock().len() < 50);
}

#[tokio::test]
async fn clients_with_one_list_spread_over_its_nodes() {
    let cluster = StubCluster::default();
    let (first, second) =
        (cluster.node(|_| StubAction::Answer).await, cluster.node(|_| StubAction::Answer).await);
    for nonce in 0..40 {
        Client::new([first.0.clone(), second.0.clone()]).unwrap().submit(&payment(nonce)).await.unwrap();
    }
    assert!(!first.1.batch_sizes.lock().is_empty() && !second.1.batch_sizes.lock().is_empty());
}

#[tokio::test]
async fn a_retry_waits_as_long_as_it_was_told_to() {
    let script =
        |asked| if asked < 2 { StubAction::Defer(RetryReason::Overloaded, 200) } else { StubAction::Answer };
    let client = client(&[StubCluster::default().endpoint(script).await]);
    let start = Instant::now();
    client.submit(&payment(1)).await.unwrap();
    assert!(start.elapsed() >= Duration::from_millis(400));
}

#[tokio::test]
async fn an_endpoint_that_freezes_is_left_before_patience_runs_out() {
    let (started, freezing) = tokio::sync::oneshot::channel();
    std::thread::spawn(|| {
        let freeze = |_| loop {
            std::thread::park()
        };
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            started.send(StubCluster::default().endpoint(freeze).await).unwrap();
            std::future::pending::<()>().await
        })
    });
    let timeouts = Timeouts { deadline: Duration::from_secs(60), patience: Duration::from_secs(600) };
    let endpoints = [freezing.await.unwrap(), StubCluster::default().healthy().await];
    Client::in_order(endpoints, timeouts).unwrap().submit(&payment(1)).await.unwrap();
}

#[tokio::test]
async fn a_busy_endpoint_is_kept_while_no_other_link_is_up() {
    let (started, busy) = tokio::sync::oneshot::channel();
    std::thread::spawn(|| {
        let stall = |_| {
            std::thread::sleep(Duration::from_secs(1));
            StubAction::Answer
        };
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            assert!(started.send(StubCluster::default().node(stall).await).is_ok());
            std::future::pending::<()>().await
        })
    });
    let ((busy, node), (frozen, _never_accepts)) = (busy.await.unwrap(), listen().await);
    let timeouts = Timeouts { deadline: Duration::from_secs(30), patience: Duration::from_secs(600) };
    Client::in_order([busy, frozen], timeouts).unwrap().submit(&payment(1)).await.unwrap();
    assert_eq!(*node.batch_sizes.lock(), [1]);
}

#[tokio::test]
async fn a_call_finds_the_one_endpoint_that_works() {
    let cluster = StubCluster::default();
    let (dead, _) = listen().await;
    let (frozen, _never_accepts) = listen().await;
    let forgetful = cluster.endpoint(|_| StubAction::ActSilently).await;
    let cut_off = cluster.endpoint(|_| StubAction::Defer(RetryReason::NoMajority, 1)).await;
    let stopping = cluster.endpoint(|_| StubAction::Defer(RetryReason::ShuttingDown, 1)).await;
    let client = client(&[dead, frozen, forgetful, cut_off, stopping, cluster.healthy().await]);
    client.submit(&payment(1)).await.unwrap();
}

#[tokio::test]
async fn a_stream_that_falls_silent_is_replaced() {
    let script = |asked| if asked < 3 { StubAction::Ignore } else { StubAction::Answer };
    client(&[StubCluster::default().endpoint(script).await]).submit(&payment(1)).await.unwrap();
}

#[tokio::test]
async fn at_the_deadline_a_payment_is_in_doubt_and_a_look_up_has_no_answer() {
    let client = client(&[StubCluster::default().endpoint(|_| StubAction::ActSilently).await])
        .with_deadline(PATIENCE / 4);
    assert!(matches!(client.submit(&payment(1)).await, Err(Error::InDoubt(_))));
    assert!(matches!(client.is_accepted(payment(1).id()).await, Err(Error::Unavailable(_))));
}

#[tokio::test]
async fn a_refused_credential_is_not_tried_again() {
    let client = client(&[StubCluster::default().healthy().await.with_token("guess").unwrap()]);
    assert!(matches!(client.submit(&payment(1)).await, Err(Error::Denied(_))));
}

#[tokio::test]
async fn bytes_too_long_to_be_a_payment_are_rejected_without_breaking_the_stream_for_others() {
    let (endpoint, node) = StubCluster::default().node(|_| StubAction::Answer).await;
    assert!(matches!(
        client(&[endpoint]).submit_bytes(vec![1; 5 << 20].into()).await,
        Err(Error::Rejected(_))
    ));
    assert!(node.batch_sizes.lock().is_empty());
}

#[test]
fn an_endpoint_needs_a_scheme_and_never_shows_its_token() {
    for bad in ["", "127.0.0.1:7400", "ftp://host", "http://host/path", "http://"] {
        assert!(Endpoint::new(bad).is_err(), "{bad:?}");
    }
    let endpoint = Endpoint::new("https://host:7400/").unwrap().with_token("secret").unwrap();
    assert!(!format!("{endpoint} {endpoint:?}").contains("secret"));
}

#[tokio::test]
async fn a_payment_in_doubt_keeps_the_last_retry_reason_though_later_tries_timed_out() {
    let script =
        |asked| if asked == 0 { StubAction::Defer(RetryReason::LedgerFull, 1) } else { StubAction::Ignore };
    let client = client(&[StubCluster::default().endpoint(script).await]).with_deadline(3 * PATIENCE);
    let outcome = client.submit(&mint(0, vec![output(key(1).public(), 1)])).await;
    let Err(Error::InDoubt(why)) = outcome else { panic!("{outcome:?}") };
    assert!(why.contains(&RetryReason::LedgerFull.to_string()), "{why}");
}
