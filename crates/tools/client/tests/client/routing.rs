//! A busy client sends each request to its home's team, and depends on no node.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{ops::RangeInclusive, time::Instant};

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

/// Two teams of two, whose leaders are the even endpoints. The followers act by the script.
async fn two_teams(script: fn(usize) -> StubAction) -> (Vec<Arc<StubNode>>, Dispatcher<LedBy>) {
    let (cluster, mut endpoints, mut nodes) = (StubCluster::default(), Vec::new(), Vec::new());
    for script in [|_| StubAction::Answer, script].repeat(2) {
        let (endpoint, node) = cluster.node(script).await;
        endpoints.push(endpoint);
        nodes.push(node);
    }
    cluster.0.lock().leaders = leaders(&endpoints, &[&[0, 1], &[2, 3]]);
    let policy = Policy::balanced(&endpoints, USUAL_LINKS);
    (nodes, Dispatcher::new(endpoints, policy, 10 * PATIENCE))
}

/// Sends bursts until this share of one is answered at `doors`, while the leaders and the followers state so much.
async fn until_shared(
    (nodes, dispatcher): &mut (Vec<Arc<StubNode>>, Dispatcher<LedBy>),
    stated_us: [u32; 2],
    doors: &'static [usize],
    share: RangeInclusive<f64>,
) {
    let began = Instant::now();
    (0..NODES).for_each(|it| *nodes[it].slowness_us.lock() = stated_us[it % 2]);
    while !share.contains(&burst(dispatcher, doors).await) {
        assert!(began.elapsed() < Duration::from_secs(60), "{stated_us:?}");
    }
}

#[tokio::test]
async fn a_busy_client_gives_the_leaders_a_share_while_they_have_room() {
    let mut teams = two_teams(|_| StubAction::Answer).await;
    until_shared(&mut teams, [LAST_RESORT_SLOWNESS_US, 0], &[1, 3], 0.9..=1.0).await;
    until_shared(&mut teams, [0, 0], &[0, 2], 0.35..=0.65).await;
}

#[tokio::test]
async fn a_busy_client_waits_for_full_followers_rather_than_use_full_leaders() {
    let mut teams =
        two_teams(|nth| if nth % 200 == 0 { StubAction::Full(1) } else { StubAction::Answer }).await;
    until_shared(&mut teams, [0, 0], &[0, 2], 0.6..=1.0).await;
    until_shared(&mut teams, [LAST_RESORT_SLOWNESS_US, 0], &[0, 2], 0.0..=0.0).await;
}

/// As when a zone returns and another dies. The leaders are then so busy that they ask to be a last resort.
#[tokio::test]
async fn a_busy_client_goes_to_the_leaders_while_their_followers_catch_up() {
    let mut teams = two_teams(|_| StubAction::Answer).await;
    for (of_followers_us, doors) in [(0, &[1, 3]), (CATCHING_UP_SLOWNESS_US, &[0, 2]), (0, &[1, 3])] {
        until_shared(&mut teams, [LAST_RESORT_SLOWNESS_US, of_followers_us], doors, 0.9..=1.0).await;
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
