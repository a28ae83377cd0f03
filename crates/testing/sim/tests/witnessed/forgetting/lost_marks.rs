//! Every witness goes back to an old disk, which is beyond the fault model. The replicas' newest disks must then do.

use tollgate_topology::ChangeKind;
use tollgate_witness_rules::Record;

use crate::cluster::{Cluster, Name, node};
use crate::process::{Input, SHARD};

impl Cluster {
    pub(super) fn disks_of_witnesses(&self) -> Vec<(Name, Vec<Record>)> {
        self.witnesses.keys().map(|&name| (name, self.disk_of_witness(name))).collect()
    }

    pub(super) fn lose_marks(&mut self, old: Vec<(Name, Vec<Record>)>, restarted: &str) {
        self.in_flight.clear();
        old.into_iter().for_each(|(name, stored)| self.start_witness(name, stored));
        restarted.chars().for_each(|name| self.restart(name));
    }
}

/// No disk knows that x is committed, and only `a` has the entry after it. The other holder of x may be slow to start.
#[test]
fn the_newest_disks_keep_their_last_ack() {
    for (founders, restarted, awake) in [
        (1, "a", "a"),
        (2, "ab", "ab"),
        (3, "abc", "abc"),
        (3, "bc", "abc"),
        (3, "", "abc"),
        (3, "abc", "ac"),
    ] {
        let mut cluster = Cluster::form_with(founders, Default::default());
        for loss in ["first", "second"] {
            let old = cluster.disks_of_witnesses();
            cluster.only("ab123", "123");
            cluster.commit(&format!("x before the {loss}"));
            let leader = cluster.leader(SHARD);
            cluster.link("");
            cluster.write(leader, SHARD, "lone");
            cluster.run(0.1);
            cluster.lose_marks(old, restarted);
            cluster.only(&format!("{awake}123"), "123");
            cluster.commit(loss);
        }
        cluster.recover();
    }
}

/// The leader may also lose an entry that it has sent and not yet synced.
#[test]
fn the_newest_disks_keep_their_acks_at_every_step_of_a_sole_voters_move() {
    for steps in 0.. {
        let mut has_moved = false;
        for loses_a_write in [false, true] {
            let mut cluster = Cluster::form_with(1, Default::default());
            let old = cluster.disks_of_witnesses();
            cluster.order('a', SHARD, ChangeKind::Move { from: Some(node('a')), to: node('b') });
            for step in 0..steps + 3 {
                cluster.at('a').take(Input::Hang([loses_a_write && step >= steps, false]));
                cluster.leaders(SHARD).into_iter().for_each(|it| cluster.write(it, SHARD, &step.to_string()));
                cluster.step();
            }
            has_moved |= cluster.status('a', SHARD).is_none();
            cluster.lose_marks(old, "ab");
            cluster.recover();
        }
        if has_moved {
            break;
        }
        assert!(steps < 400, "the script needs the move to end");
    }
}
