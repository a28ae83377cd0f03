//! Attacks in which an operator wrongly vouches for a disk, and the node has reason to know better.

use std::time::Duration;

use super::script::AttackScript;

/// Only the first start on the old disk is told that it is old. Later ones have a generation that nobody contradicts.
pub fn old_disk(script: &mut AttackScript) {
    let [leader, holder, laggard] = script.members();
    let (server, backup) = (script.server(holder), script.back_up(holder));
    script.world.crash(server);
    script.world.start(server);
    script.wait(Duration::from_secs(3));
    script.link_only(&[(leader, holder)]);
    let payment = script.pay(leader);

    script.link_only(&[(holder, laggard)]);
    script.roll_back(holder, backup);
    script.wait(Duration::from_secs(2));
    script.vouch_for(holder);
    script.keep_asking_status(&[holder, laggard], payment);
    script.restart_vouched_for(holder);
    script.keep_asking_status(&[holder, laggard], payment);

    // Once it has caught up, the disk can be vouched for again.
    script.world.cuts.clear();
    script.wait(Duration::from_secs(8));
    script.link_only(&[(holder, laggard)]);
    script.restart_vouched_for(holder);
    script.pay(laggard);
}
