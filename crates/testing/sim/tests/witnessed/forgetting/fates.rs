//! Every combination of what may befall three replicas and their witnesses just after an ack.

use std::{panic::catch_unwind, time::Duration};

use rayon::prelude::*;
use tollgate_multiraft::WitnessWait;

use super::Lure;
use crate::cluster::Cluster;
use crate::process::{Input, SHARD};

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fate {
    Stays,
    Restarts,
    /// It is paused until the last fault ends.
    Silent,
    /// It restarts on its disk from just before the word.
    OldDisk,
    /// It goes back as far with its memory.
    Reverted,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Witnesses {
    Sound,
    /// None is in reach at first, so a rival can be stored before it meets a mark.
    Away,
    /// 3 is down when the word is marked. It then returns, and 1 is down.
    Swapped,
    /// 3 is down when the word is marked. It then returns, 1 restarts on an old disk, and at first 2 is down.
    OldDisk,
}

#[derive(Debug, Clone, Copy)]
struct Case {
    /// Those that store the word. `a` leads.
    holders: &'static str,
    fates: [Fate; 3],
    witnesses: Witnesses,
    /// The followers hear of the commit first, and reverted machines find that a minute has passed.
    is_late: bool,
    lure: Lure,
}

impl Case {
    fn play(self) {
        let mut cluster = Cluster::form_among(3);
        let pasts = ['a', 'b', 'c'].map(|name| (name, cluster.image(name), cluster.memory(name)));
        let old_marks = cluster.disk_of_witness('1');
        let (marked, at_first, later) = match self.witnesses {
            Witnesses::Sound => ("123", "123", "123"),
            Witnesses::Away => ("123", "", "123"),
            Witnesses::Swapped => ("12", "23", "23"),
            Witnesses::OldDisk => ("12", "13", "123"),
        };
        cluster.link(&format!("{}{marked}", self.holders));
        cluster.commit("x");
        cluster.run(if self.is_late { 1.3 } else { 0.0 });
        let newest = cluster.images("a");

        cluster.in_flight.clear();
        let (mut awake, mut is_held) = (String::new(), false);
        for ((name, image, mut memory), fate) in pasts.into_iter().zip(self.fates) {
            memory.inputs.extend(self.is_late.then_some(Input::Wake(Duration::from_secs(60))));
            match fate {
                Fate::Stays | Fate::Silent => {}
                Fate::Restarts => cluster.restart(name),
                Fate::OldDisk => cluster.start(name, image),
                Fate::Reverted => cluster.revert(name, memory),
            }
            awake.extend((fate != Fate::Silent).then_some(name));
            is_held |= self.holders.contains(name) && !matches!(fate, Fate::OldDisk | Fate::Reverted);
        }
        if self.witnesses == Witnesses::OldDisk {
            cluster.start_witness('1', old_marks);
        }
        cluster.tempt(&format!("{awake}{at_first}"), self.lure, 1);
        cluster.tempt(&format!("{awake}{later}"), self.lure, 3);
        if self.witnesses == Witnesses::OldDisk && self.fates[0] == Fate::Reverted && is_tied(&cluster) {
            cluster.tempt("abc123", self.lure, 5);
            return;
        }
        if !is_held {
            cluster.heal();
            assert!(cluster.reaches(10.0, reports_a_loss), "no loss is reported\n{}", cluster.describe());
            cluster.restore(newest);
        }
        cluster.recover();
    }
}

/// A reverted leader has given a rival the number of the word's mark, and the third witness has restarted. Only an operator ends that wait.
fn is_tied(cluster: &Cluster) -> bool {
    let [one, other] = ['2', '3'].map(|name| cluster.mark(name, SHARD).unwrap());
    one.number() == other.number() && one.hash != other.hash
}

fn reports_a_loss(cluster: &mut Cluster) -> bool {
    let wait = |name| cluster.status(name, SHARD)?.witnessing?.wait;
    "abc".chars().any(|name| matches!(wait(name), Some(WitnessWait::Lacks(_))))
}

/// If no holder is left, the shard must say so, and go on once the leader's newest disk is back.
#[test]
fn no_fates_lose_an_ack() {
    use {Fate::*, Lure::*};
    let all = [Stays, Restarts, Silent, OldDisk, Reverted];
    let mut cases = Vec::new();
    for fates in (0..125).map(|number| [1, 5, 25].map(|place| all[number / place % 5])) {
        for witnesses in [Witnesses::Sound, Witnesses::Away, Witnesses::Swapped, Witnesses::OldDisk] {
            for (is_late, lure) in [(false, Write), (false, Read), (true, Write), (true, Read)] {
                cases.extend(["ab", "abc"].map(|holders| Case { holders, fates, witnesses, is_late, lure }));
            }
        }
    }
    let failed: Vec<_> = cases.into_par_iter().filter(|case| catch_unwind(|| case.play()).is_err()).collect();
    assert!(failed.is_empty(), "{} cases fail: {failed:?}", failed.len());
}
