//! A busy client sends each request to the leader of its home, and depends on no leader.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use tollgate_client::dispatch::{Dispatcher, Policy, Purpose, USUAL_LINKS};

use super::*;

const NODES: usize = 4;
/// It fits in the windows.
const BURST: usize = 3000;

struct LedBy(usize);

impl Purpose for LedBy {}

/// Returns the share of a burst that was answered by the leaders.
async fn burst(dispatcher: &mut Dispatcher<LedBy>) -> f64 {
    let at_leaders = Arc::new(Mutex::new(0));
    let count = at_leaders.clone();
    dispatcher.observe(move |tries| {
        let finals = tries.iter().filter(|it| it.response.is_some_and(|it| it.retry().is_none()));
        *count.lock() += finals.filter(|it| it.endpoint == it.purpose.0).count();
    });
    for leader in (0..NODES).cycle().take(BURST) {
        dispatcher.ask(LedBy(leader), ClientRequest::Status(PaymentId([leader as u8; 32])));
    }
    while dispatcher.open() > 0 {
        dispatcher.dispatch();
        dispatcher.ready().await;
        dispatcher.collect();
    }
    *at_leaders.lock() as f64 / BURST as f64
}

#[tokio::test]
async fn a_busy_client_finds_the_leaders_and_does_without_one_that_refuses() {
    let (cluster, is_closed) = (StubCluster::default(), Arc::new(AtomicBool::new(false)));
    let flag = is_closed.clone();
    let closing = move |_| if flag.load(Relaxed) { StubAction::Full(60_000) } else { StubAction::Answer };
    let mut endpoints = vec![cluster.endpoint(closing).await];
    while endpoints.len() < NODES {
        endpoints.push(cluster.healthy().await);
    }
    cluster.0.lock().leaders = endpoints.iter().map(|it| Some(it.url().into())).collect();

    let policy = Policy::balanced(&endpoints, USUAL_LINKS);
    let (mut dispatcher, began) = (Dispatcher::new(endpoints, policy, 10 * PATIENCE), Instant::now());
    while burst(&mut dispatcher).await < 0.9 {
        assert!(began.elapsed() < Duration::from_secs(60));
    }
    is_closed.store(true, Relaxed);
    assert!(burst(&mut dispatcher).await <= 0.75);
}

#[test]
fn a_submissions_slot_is_that_of_its_id() {
    let parent = mint(0, vec![output(key(1).public(), 1)]);
    let coin = parent.payment().spend(0);
    for placement in [Placement::Follow, Placement::Scatter] {
        let draft =
            Draft { placement, ..Draft::repeatable_transfer(vec![coin], vec![output(coin.owner, 1)]) };
        let signed = draft.seal().unwrap().sign(&ledger(), &[&key(1)]).unwrap();
        assert_eq!(slot_of(signed.bytes()), Some(signed.id().slot()));
        assert_eq!(slot_of(&signed.bytes()[..30]), None);
    }
}
