//! Requests between teams. Nodes 1 to 3 are the first team, 4 to 6 the second, and so on.

use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tollgate_mesh::MeshRouting;
use tollgate_topology::{NodeId, Slowness, Team, Teams};

use crate::cluster::{MeshTestNode, REQUEST, cluster, until};

/// The first of every three leads.
fn teams_of(nodes: &[NodeId]) -> Teams {
    Teams::of(nodes.chunks(3).map(|it| Team { leader: it[0], followers: it[1..].to_vec() }).collect())
}

/// Four teams in a grid of two by two.
async fn four_teams() -> [MeshTestNode; 12] {
    let (_, nodes) = cluster::<12>(MeshRouting::Grid).await;
    let teams = teams_of(&nodes.each_ref().map(|it| it.id));
    nodes.iter().for_each(|it| it.mesh.set_teams(teams.clone()));
    nodes
}

/// Sends one request, and returns the nodes that relayed it.
async fn relays_between(nodes: &[MeshTestNode], from: usize, to: usize) -> Vec<u32> {
    let relayed = || nodes.iter().map(|it| it.mesh.stats().messages_relayed);
    let before = Vec::from_iter(relayed());
    nodes[from - 1].send(&nodes[to - 1], REQUEST, b"request");
    assert_eq!(nodes[to - 1].receive(1).await[0].from, nodes[from - 1].id);
    (1..).zip(relayed().zip(before)).filter(|(_, (now, before))| now > before).map(|(id, _)| id).collect()
}

#[tokio::test]
async fn a_request_passes_only_hubs_and_none_within_a_team() {
    let nodes = four_teams().await;
    for (from, to, relays) in
        [(2, 10, vec![1, 4]), (10, 2, vec![1, 7]), (2, 12, vec![1, 4, 10]), (2, 4, vec![1]), (2, 3, vec![])]
    {
        assert_eq!(relays_between(&nodes, from, to).await, relays, "from {from} to {to}");
    }
}

#[tokio::test]
async fn a_follower_goes_round_a_leader_that_is_dead_or_cut_off() {
    for cut_off_from in [1..12, 3..12] {
        let nodes = four_teams().await;
        let (leader, follower, far) = (&nodes[0], &nodes[1], &nodes[9]);
        follower.cut_from(far);
        follower.reach(far, REQUEST).await;
        nodes[cut_off_from].iter().for_each(|it| leader.cut_from(it));
        follower.reach(far, REQUEST).await;
        far.reach(follower, REQUEST).await;
    }
}

#[tokio::test]
async fn a_follower_returns_to_a_leader_that_has_its_links_again() {
    let nodes = four_teams().await;
    let (leader, follower, far) = (&nodes[0], &nodes[1], &nodes[3]);
    leader.cut_from(far);
    follower.reach(far, REQUEST).await;
    [leader, far].iter().for_each(|it| it.proxy.heal());
    follower.cut_from(far);
    follower.reach(far, REQUEST).await;
}

/// No node waits long for a processor, so only the lanes tell the teams apart.
#[tokio::test]
async fn a_team_is_spared_while_its_leaders_lane_is_full_unless_most_are() {
    let nodes = four_teams().await;
    let (leader, follower) = (&nodes[0], &nodes[1]);
    for (own_us, others_us, added_us) in
        [(30_000, 2000, 30_000), (30_000, 20_000, 0), (9000, 0, 9000), (3000, 0, 0)]
    {
        leader.mesh.set_lane_wait(Slowness(own_us));
        [3, 6, 9].into_iter().for_each(|hub| nodes[hub].mesh.set_lane_wait(Slowness(others_us)));
        until("the follower states its leader's wait only if that stands out", || {
            [3, 6].into_iter().for_each(|hub| nodes[hub].send(leader, REQUEST, b"request"));
            leader.mesh.set_lateness(Slowness(500));
            leader.send(follower, REQUEST, b"request");
            follower.mesh.delay_of_starved_hub() == Slowness(added_us)
        })
        .await;
    }
}

#[tokio::test]
async fn two_new_hubs_find_each_other_and_a_stale_view_does_not_part_them() {
    let nodes = four_teams().await;
    for old in [0, 3] {
        nodes.iter().filter(|it| it.id != nodes[old].id).for_each(|it| nodes[old].cut_from(it));
        nodes[old + 1..old + 3].iter().for_each(|it| it.mesh.set_own_hub(Some(nodes[old + 1].id)));
    }
    [(2, 5), (2, 4), (1, 5)].into_iter().for_each(|(from, to)| nodes[from].cut_from(&nodes[to]));
    nodes[2].reach(&nodes[5], REQUEST).await;

    let mut view = nodes.each_ref().map(|it| it.id);
    view.swap(9, 10);
    nodes[1].mesh.set_teams(teams_of(&view));
    assert_eq!(nodes[1].mesh.teams().hub_of(NodeId(6)), Some(NodeId(5)));
    assert_eq!(nodes[1].mesh.teams().hub_of(NodeId(12)), Some(NodeId(11)));
}

#[tokio::test]
async fn hubs_that_each_take_the_next_for_the_last_hub_make_no_loop() {
    let (_, nodes) = cluster::<5>(MeshRouting::Grid).await;
    for (node, next) in nodes.iter().zip([2, 3, 4, 2].map(NodeId)) {
        let own = Team { leader: node.id, followers: Vec::new() };
        let teams = Teams::of(vec![own, Team { leader: next, followers: vec![NodeId(5)] }]);
        node.mesh.set_teams(teams);
    }
    assert_eq!(relays_between(&nodes, 1, 5).await, [2, 3, 4]);
}

/// Every node has teams of its own imagining, and a quarter of the links are cut.
async fn amid_faults_and_disagreeing_views(seed: u64) {
    let (mut random, nodes) = (StdRng::seed_from_u64(seed), four_teams().await);
    for node in &nodes {
        let mut view = nodes.each_ref().map(|it| it.id);
        match seed % 3 {
            0 => view.shuffle(&mut random),
            1 => view.chunks_mut(3).for_each(|team| team.shuffle(&mut random)),
            _ => {}
        }
        node.mesh.set_teams(teams_of(&view[..random.random_range(10..=12)]));
    }
    let mut unheard = Vec::new();
    for (from, to) in (0..12).flat_map(|from| (0..from).map(move |to| (from, to))) {
        match random.random_ratio(1, 4) {
            true => nodes[from].cut_from(&nodes[to]),
            false => unheard.extend([(from, to), (to, from)]),
        }
    }
    until("all pairs that have a direct link hear each other", || {
        unheard.iter().for_each(|&(from, to)| nodes[from].send(&nodes[to], REQUEST, &[from as u8, to as u8]));
        for (at, node) in nodes.iter().enumerate() {
            for message in node.take_messages() {
                let from = message.from.0 as usize - 1;
                assert_eq!(message.payload[..], [from as u8, at as u8], "seed {seed}");
                unheard.retain(|&pair| pair != (from, at));
            }
        }
        let stats = || nodes.iter().map(|it| it.mesh.stats());
        let sent: u64 = stats().map(|it| it.messages_sent).sum();
        assert!(stats().map(|it| it.messages_relayed).sum::<u64>() <= 3 * sent, "seed {seed} has a loop");
        unheard.is_empty()
    })
    .await;
}

#[tokio::test]
async fn relays_make_no_loop_and_lose_no_pair_that_could_talk_directly() {
    for seeds in [0..3, 3..6] {
        join_all(seeds.map(amid_faults_and_disagreeing_views)).await;
    }
}
