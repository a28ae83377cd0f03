//! Replicas that forget an acked word, and are then left with others that never had it.
//!
//! Each script stages a fault. The survivors are then [tempted](Cluster::tempt) to commit a rival or to answer a read, which the
//! cluster's checks would notice. At last every fault ends, and the groups must recover with no operator.

mod contradicted;
mod fates;
mod former_members;
mod limits;
mod lost_marks;
mod old_disks;
mod reverted;
mod twins;

use std::collections::BTreeSet;

use tollgate_sim::DiskImage;
use tollgate_topology::GroupId;
use tollgate_witness_rules::Record;

use crate::cluster::{Cluster, Name, node, witness};
use crate::process::Input;

/// What a leader is offered first. Either may depose it, and so hide what the other would have shown.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Lure {
    Write,
    Read,
}

/// The script is played once for each lure. The `sides` are as in [`Cluster::only`].
#[track_caller]
fn withstands(sides: &str, script: impl Fn() -> Cluster) {
    for lure in [Lure::Write, Lure::Read] {
        let mut cluster = script();
        cluster.tempt(sides, lure, 8);
        cluster.recover();
    }
}

impl Cluster {
    fn images(&self, names: &str) -> Vec<(Name, DiskImage)> {
        names.chars().map(|name| (name, self.image(name))).collect()
    }

    fn restore(&mut self, images: Vec<(Name, DiskImage)>) {
        images.into_iter().for_each(|(name, image)| self.start(name, image));
    }

    fn disk_of_witness(&self, name: Name) -> Vec<Record> {
        self.witnesses[&name].records().collect()
    }

    /// Each of these processes shows the witness its last reply, as on a new channel. A witness that has forgotten one restarts.
    fn remind(&mut self, processes: &str, name: Name) {
        for process in processes.chars() {
            let last = self.memory(process).inputs.iter().rev().find_map(|input| match input {
                Input::Reply(reply) if reply.from.id == witness(name) => Some(reply.into()),
                _ => None,
            });
            if last.is_some_and(|receipt| self.witnesses[&name].has_forgotten(receipt)) {
                self.restart_witness(name);
            }
        }
    }

    /// Offers writes and reads in turn to whoever leads.
    fn tempt(&mut self, sides: &str, first: Lure, seconds: usize) {
        self.only(sides, "123456");
        for half_second in 0..2 * seconds {
            let mut offered = BTreeSet::new();
            let mut offer = |cluster: &mut Self| {
                for group in Vec::from_iter(cluster.history.keys().copied()) {
                    for name in cluster.leaders(group).into_iter().filter(|&it| offered.insert((it, group))) {
                        match (first == Lure::Write) == half_second.is_multiple_of(2) {
                            true => cluster.write(name, group, &format!("rival {name}{half_second}")),
                            false => cluster.read(name, group),
                        }
                    }
                }
                false
            };
            offer(self);
            self.reaches(0.5, offer);
        }
    }

    /// Ends every fault. Each group must commit again, and have all its words on every member and on no other node.
    #[track_caller]
    pub fn recover(&mut self) {
        self.heal();
        self.processes.values_mut().for_each(|it| _ = it.take(Input::Hang([false; 2])));
        for group in Vec::from_iter(self.history.keys().copied()) {
            assert!(
                self.commits_within(10.0, group, "last"),
                "{group} does not recover\n{}",
                self.describe()
            );
            assert!(self.reaches(15.0, |it| it.is_level(group)), "{group} is not level\n{}", self.describe());
        }
    }

    fn is_level(&self, group: GroupId) -> bool {
        let Some(leader) = self.leaders(group).pop() else { return false };
        let members = self.processes[&leader].host.membership(group);
        self.processes.iter().all(|(&name, process)| {
            process.host.machine(group).map(|tape| &tape.words)
                == members.on(node(name)).map(|_| &self.history[&group])
        })
    }
}
