//! A node restarts with a view from before the cluster grew, and every other node in that view is dead.
//!
//! Only its own replicas and tombstones name nodes that are still alive. The last attack has a view that is too new instead.

use std::time::Duration;

use tollgate_directory::DirectoryCommand;
use tollgate_payment::{ClientRequest, Payment};
use tollgate_topology::{ChangeKind, GroupId, NodeId, RangeMap, Route};

use super::script::{AttackScript, MOMENT, SHARD};

const SEARCH_LIMIT: Duration = Duration::from_secs(10);

/// The node still holds a replica of the shard, whose other members know where the directory is.
pub fn old_view(script: &mut AttackScript) {
    script.world.has_live_seeds = false;
    let survivor = outlive_the_founders(script, false);
    expect_newer_view(script, survivor);
}

/// Like [`old_view`], but every node that its tombstone of the directory names is dead too.
pub fn old_tombstone(script: &mut AttackScript) {
    script.world.has_live_seeds = false;
    let survivor = outlive_the_founders(script, false);
    let (named, unnamed) = (script.world.servers[5].node.expect("it has joined"), add_node(script, 6));
    let replace = ChangeKind::Move { from: Some(named), to: unnamed };
    script.order(GroupId::DIRECTORY, replace, |it| it.on(named).is_none());
    script.wait(Duration::from_secs(5));
    script.destroy(named);
    expect_newer_view(script, survivor);
}

/// The node holds no replica, but its tombstone of the directory names the node that took its place. Only a seed has
/// that node's address.
pub fn departed_directory(script: &mut AttackScript) {
    let survivor = outlive_the_founders(script, true);
    // Otherwise the planner could give it a replica again, whose members would lead it to the directory.
    script.world.command(0, DirectoryCommand::Drain(survivor));
    script.wait(Duration::from_secs(1));
    expect_newer_view(script, survivor);
}

fn expect_newer_view(script: &mut AttackScript, survivor: NodeId) {
    restart_with_first_view(script, survivor);
    let server = script.server(survivor);
    script.expect_within(SEARCH_LIMIT, "finding the directory", |script| {
        script.world.servers[server].lanes().all(|lane| lane.view().nodes.len() > 3)
    });
}

/// The node's tombstone of the shard names the new members.
pub fn departed_shard(script: &mut AttackScript) {
    let survivor = outlive_the_founders(script, true);
    script.silence_directory();
    script.wait(Duration::from_secs(3));
    restart_with_first_view(script, survivor);
    let mint = script.new_mint();
    expect_acceptance(script, &mint, |script| script.ask(survivor, ClientRequest::Submit(mint.clone())));
}

/// The second lane hears from the first that the shard has moved and split, and guesses that the new shard has the
/// old members. Nobody that it asks can correct that, unless it also asks the members of the source shard.
pub fn guessed_members(script: &mut AttackScript) {
    let survivor = outlive_the_founders(script, true);
    script.split();
    script.silence_directory();
    script.wait(Duration::from_secs(3));
    let server = script.server(survivor);
    // Each start draws its number of lanes.
    script.world.mix.max_lanes = 2;
    restart_with_first_view(script, survivor);
    while script.world.servers[server].lanes().count() < 2 {
        restart_with_first_view(script, survivor);
    }

    let range = script.world.raft_checker.groups[&SHARD].range;
    let on_source = script.new_mint();
    let mut mints = std::iter::repeat_with(|| script.world.workload.new_mint());
    let on_new_shard = mints.find(|mint| !range.contains(&mint.id())).expect("the iterator is endless");
    for (lane_key, mint) in [(0, on_source), (1, on_new_shard)] {
        expect_acceptance(script, &mint, |script| {
            script.world.call_lane(server, lane_key, ClientRequest::Submit(mint.clone()));
        });
    }
}

/// A shard that is restored from backups goes through its terms again, with other leaders. A node that remembers the
/// first time must find the leader, and in less than an election timeout.
pub fn reused_term(script: &mut AttackScript) {
    let [leader, misled, named] = script.members();
    let server = script.server(misled);
    let term = script.term_on(leader) + script.world.rng.pick(&[0, 1, 5]);
    script.world.crash(server);
    let map = &mut script.world.servers[server].view.shards;
    let routes = map.routes().iter().map(|route| match route.group {
        SHARD => Route { term, leader: Some(named), ..route.clone() },
        _ => route.clone(),
    });
    *map = RangeMap::new(routes);
    script.world.start(server);
    script.wait(Duration::from_secs(2));

    script.world.clients.paused = true;
    let mint = script.new_mint();
    script.ask(misled, ClientRequest::Submit(mint.clone()));
    script.expect_within(4 * MOMENT, "the payment", |script| script.is_accepted(mint.id()));
}

/// Adds three nodes, moves the groups to them, and destroys two of the three founders. Returns the third, which keeps
/// its replica of the shard unless `shard_leaves`.
fn outlive_the_founders(script: &mut AttackScript, shard_leaves: bool) -> NodeId {
    let [one, other, survivor] = script.members();
    let [first, second, third] = [3, 4, 5].map(|server| add_node(script, server));
    // The survivor leaves the directory first, so that its tombstone of that names no other newcomer.
    let mut moves = vec![(GroupId::DIRECTORY, survivor, third)];
    for group in [SHARD, GroupId::DIRECTORY] {
        moves.extend([(group, one, first), (group, other, second)]);
    }
    moves.extend(shard_leaves.then_some((SHARD, survivor, third)));
    for (group, from, to) in moves {
        script.order(group, ChangeKind::Move { from: Some(from), to }, |it| it.on(from).is_none());
    }
    script.wait(Duration::from_secs(5));
    script.destroy(one);
    script.destroy(other);
    survivor
}

fn add_node(script: &mut AttackScript, server: usize) -> NodeId {
    script.world.add_server("0".to_owned());
    script.repeat(
        "a join",
        |script| script.world.join(server),
        |script| script.world.servers[server].node.is_some(),
    );
    script.world.servers[server].node.expect("it has joined")
}

fn restart_with_first_view(script: &mut AttackScript, node: NodeId) {
    let server = script.server(node);
    script.world.crash(server);
    script.world.servers[server].view = script.world.genesis.view();
    script.world.start(server);
}

/// Only `submit` sends the payment: its client does not take it to another node.
fn expect_acceptance(script: &mut AttackScript, payment: &Payment, submit: impl Fn(&mut AttackScript)) {
    script.world.clients.paused = true;
    let began = script.world.event_queue.now();
    script.repeat("the payment", |script| submit(script), |script| script.is_accepted(payment.id()));
    let took = script.world.event_queue.now() - began;
    assert!(took <= SEARCH_LIMIT, "finding the shard took {took:?}");
}
