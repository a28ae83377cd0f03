//! A busy client sends each request to its home's team, and depends on no node.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use tollgate_api::{CATCHING_UP_SLOWNESS_US, LAST_RESORT_SLOWNESS_US, Leaders, RangeLeader};
use tollgate_client::dispatch::{Dispatcher, Policy, Purpose, USUAL_LINKS};

use super::*;

const NODES: usize = 4;
/// It fits in the windows.
const BURST: usize = 3000;

struct LedBy(usize);

impl Purpose for LedBy {}

/// The nth team leads the IDs whose first byte is n. A team is a list of endpoints, with its leader first.
fn leaders(endpoints: &[Endpoint], teams: &[&[usize]]) -> Leaders {
    let url = |&position: &usize| endpoints[position].url().to_owned();
    let range = |(n, team): (u32, &&[usize])| RangeLeader { first_prefix: n << 24, url: url(&team[0]) };
    Leaders {
        ranges: (0..).zip(teams).map(range).collect(),
        grid_urls: teams.concat().iter().map(url).collect(),
        grid_columns: 2,
        team_sizes: teams.iter().map(|it| it.len() as u32).collect(),
    }
}

/// Returns the share of a burst that was answered where it should be: at the endpoint that `doors` gives for its team.
async fn burst(dispatcher: &mut Dispatcher<LedBy>, doors: &'static [usize]) -> f64 {
    let at_leaders = Arc::new(Mutex::new(0));
    let count = at_leaders.clone();
    dispatcher.observe(move |tries| {
        let finals = tries.iter().filter(|it| it.response.is_some_and(|it| it.retry().is_none()));
        *count.lock() += finals.filter(|it| it.endpoint == doors[it.purpose.0]).count();
    });
    for leader in (0..doors.len()).cycle().take(BURST) {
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
    cluster.0.lock().leaders =
        Leaders { team_sizes: Vec::new(), ..leaders(&endpoints, &[&[0], &[1], &[2], &[3]]) };

    let policy = Policy::balanced(&endpoints, USUAL_LINKS);
    let (mut dispatcher, began) = (Dispatcher::new(endpoints, policy, 10 * PATIENCE), Instant::now());
    while burst(&mut dispatcher, &[0, 1, 2, 3]).await < 0.9 {
        assert!(began.elapsed() < Duration::from_secs(60));
    }
    is_closed.store(true, Relaxed);
    assert!(burst(&mut dispatcher, &[0, 1, 2, 3]).await <= 0.75);
}

#[tokio::test]
async fn a_busy_client_keeps_to_the_followers_through_a_handover() {
    let (cluster, mut endpoints) = (StubCluster::default(), Vec::new());
    while endpoints.len() < NODES {
        endpoints.push(cluster.healthy().await);
    }
    let policy = Policy::balanced(&endpoints, USUAL_LINKS);
    let (mut dispatcher, began) = (Dispatcher::new(endpoints.clone(), policy, 10 * PATIENCE), Instant::now());
    for (first_team, doors) in [([0, 1], &[1, 3]), ([1, 0], &[0, 3])] {
        cluster.0.lock().leaders = leaders(&endpoints, &[&first_team, &[2, 3]]);
        while burst(&mut dispatcher, doors).await < 0.9 {
            assert!(began.elapsed() < Duration::from_secs(60));
        }
    }
}

/// As when a zone returns and another dies. The leaders are then so busy that they ask to be a last resort.
#[tokio::test]
async fn a_busy_client_goes_to_the_leaders_while_their_followers_catch_up() {
    let (cluster, mut endpoints, mut nodes) = (StubCluster::default(), Vec::new(), Vec::new());
    while endpoints.len() < NODES {
        let (endpoint, node) = cluster.node(|_| StubAction::Answer).await;
        endpoints.push(endpoint);
        nodes.push(node);
    }
    cluster.0.lock().leaders = leaders(&endpoints, &[&[0, 1], &[2, 3]]);
    let policy = Policy::balanced(&endpoints, USUAL_LINKS);
    let (mut dispatcher, began) = (Dispatcher::new(endpoints, policy, 10 * PATIENCE), Instant::now());
    let behind = [LAST_RESORT_SLOWNESS_US, CATCHING_UP_SLOWNESS_US];
    for (stated_us, doors) in [([0, 0], &[1, 3]), (behind, &[0, 2]), ([0, 0], &[1, 3])] {
        (0..NODES).for_each(|it| *nodes[it].slowness_us.lock() = stated_us[it % 2]);
        while burst(&mut dispatcher, doors).await < 0.9 {
            assert!(began.elapsed() < Duration::from_secs(60));
        }
    }
}

#[tokio::test]
async fn nodes_that_are_catching_up_are_used_if_there_is_no_other() {
    let (endpoint, node) = StubCluster::default().node(|_| StubAction::Answer).await;
    *node.slowness_us.lock() = CATCHING_UP_SLOWNESS_US;
    let client = Client::new([endpoint.clone(), endpoint]).unwrap();
    for number in 0..20 {
        client.status(PaymentId([number; 32])).await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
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
