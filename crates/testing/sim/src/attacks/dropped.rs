//! Attacks on replicas that storage has dropped for damage. They have forgotten entries that they had acknowledged.

use super::script::{AttackScript, SHARD};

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
        script.restart_vouched_for(holder);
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

    script.world.crash(servers[0]);
    script.world.copied.insert(servers[0]);
    script.world.servers[servers[0]].drive.borrow_mut().restore(sound);
    script.world.start(servers[0]);
}
