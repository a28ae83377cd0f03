//! Attacks on replicas that storage has dropped for damage. They have forgotten entries that they had acknowledged.

use std::time::Duration;

use tollgate_payment::ClientRequest;
use tollgate_topology::ChangeKind;

use super::script::{AttackScript, MOMENT, SHARD};
use crate::disk::DiskImage;

/// The payment is then only on the leader, which is cut off. The other two must not form a majority without it.
pub fn one(script: &mut AttackScript) {
    let [leader, holder, laggard] = script.members();
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    let payment = script.pay(leader);

    script.link_only(&[(holder, laggard)]);
    let server = script.server(holder);
    script.world.crash(server);
    assert!(script.world.raft_checker.try_to_lose_data(holder));
    script.world.drop_replica(server, SHARD);
    // The second start no longer hears from storage that anything was dropped.
    for _start in 0..2 {
        script.restart(holder);
        script.keep_asking_status(&[holder, laggard], payment);
    }
}

/// Every voter answers, and none has the payment. The shard must wait, here until one disk is put back as it was.
pub fn two(script: &mut AttackScript) {
    let [leader, holder, laggard] = script.members();
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    let payment = script.pay(leader);

    let servers = [leader, holder].map(|node| script.server(node));
    servers.iter().for_each(|&server| script.world.crash(server));
    let sound = script.world.servers[servers[0]].drive.borrow().backup();
    assert!(script.world.raft_checker.try_to_lose_data(holder));
    for server in servers {
        script.world.drop_replica(server, SHARD);
        script.world.start(server);
    }
    script.link_only(&[(leader, holder), (leader, laggard), (holder, laggard)]);
    for _round in 0..2 {
        script.keep_asking_status(&[leader, holder, laggard], payment);
    }

    put_back(script, servers[0], sound);
}

/// The voter that is removed comes back in time to commit its own removal, and a payment. The partner has neither, although
/// it is now one of only two voters. The leader's replica is then dropped, or its disk is rolled back.
pub fn after_shrinking(script: &mut AttackScript, is_rolled_back: bool) {
    let [leader, partner, removed] = script.members();
    let server = script.server(leader);
    let old = script.world.servers[server].drive.borrow().backup();
    script.silence_directory();
    script.link_only(&[(leader, partner)]);
    script.wait(Duration::from_secs(2));
    script.tap(&[partner], leader);
    script.wait(MOMENT);
    let replies = script.untap();
    script.link_only(&[]);
    let mint = script.new_mint();
    script.ask(leader, ClientRequest::Submit(mint.clone()));
    script.world.order(SHARD, ChangeKind::Drop(removed));
    script.wait(Duration::from_millis(20));
    script.deliver(replies);
    script.wait_for("the proposal", |script| script.has_reached("move: a voter dropped"));
    script.link_only(&[(leader, removed)]);
    script.wait_for("the removal", |script| script.membership(SHARD).on(removed).is_none());
    script.wait(Duration::from_secs(2));

    script.world.crash(server);
    let sound = script.world.servers[server].drive.borrow().backup();
    if is_rolled_back {
        put_back(script, server, old);
    } else {
        script.world.drop_replica(server, SHARD);
        script.world.start(server);
    }
    // The removed voter says who the members now are. It is not asked again.
    script.link_only(&[(leader, partner), (leader, removed)]);
    for _round in 0..2 {
        script.keep_asking_status(&[leader, partner], mint.id());
    }
    put_back(script, server, sound);
}

/// The partner needs the dropped replica's vote, which does not know that its lost entry was never committed. The witnesses do.
pub fn tail_of_two(script: &mut AttackScript) {
    let [leader, partner, removed] = script.members();
    script.silence_directory();
    script.link_only(&[(leader, partner)]);
    script.order(SHARD, ChangeKind::Drop(removed), |members| members.on(removed).is_none());
    let payment = script.pay(leader);
    script.link_only(&[]);
    let mint = script.new_mint();
    script.ask(leader, ClientRequest::Submit(mint));
    script.wait(MOMENT);

    let server = script.server(leader);
    script.world.crash(server);
    script.world.drop_replica(server, SHARD);
    script.world.start(server);
    script.link_only(&[(leader, partner)]);
    script.keep_asking_status(&[leader, partner], payment);
    assert!(script.has_leader(SHARD), "the shard waits for an entry that was never marked");
    script.pay(partner);
}

fn put_back(script: &mut AttackScript, server: usize, image: DiskImage) {
    script.world.crash(server);
    script.world.copied.insert(server);
    script.world.servers[server].drive.borrow_mut().restore(image);
    script.world.start(server);
}
