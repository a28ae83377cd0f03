//! Random schedules that strike just after a vote, an append or a mark, where the windows are a single hop wide.

use std::collections::BTreeSet;
use std::panic::catch_unwind;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use tollgate_sim::DiskImage;
use tollgate_topology::{ChangeKind, GroupId};
use tollgate_witness_rules::{Mark, Roster, Witness};

use crate::cluster::{Cluster, Name, node, short_logs};
use crate::process::{Input, Memory, SHARD};

/// Who may forget. In every case anybody may also crash, pause or be cut off.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Forgetful {
    /// The groups must then recover without any one node.
    Nobody,
    /// Beside it, one witness has old disks.
    OneNode,
    /// The same, and any witness may lose its disk, and any node be told to go on alone. The groups need not recover.
    AllNodes,
    /// They are reverted with their memory.
    AllWitnesses,
}

struct Search {
    cluster: Cluster,
    random: StdRng,
    forgetful: Forgetful,
    founders: u8,
    nodes: Vec<Name>,
    weak_node: Name,
    pasts: Vec<(Name, Memory, DiskImage)>,
    witness_pasts: Vec<(Name, Witness)>,
    /// How likely each kind of action is in this run.
    weights: [u32; 16],
    words: u32,
}

impl Search {
    fn new(seed: u64, has_short_logs: bool) -> Self {
        use Forgetful::*;
        let mut random = StdRng::seed_from_u64(seed);
        let forgetful = *[Nobody, OneNode, OneNode, OneNode, AllNodes, AllNodes, AllWitnesses]
            .choose(&mut random)
            .unwrap();
        let founders = *[1, 3, 3, 3, 3, 3, 3, 3, 3, 5].choose(&mut random).unwrap();
        let tuning =
            if random.random_ratio(1, 3) || has_short_logs { short_logs() } else { Default::default() };
        let cluster = Cluster::form_with(founders, tuning);
        let nodes = Vec::from_iter(cluster.processes.keys().copied());
        let mut weights = [0; 16].map(|_| *[0, 0, 1, 3].choose(&mut random).unwrap());
        weights[..2].fill(5);
        let weak_node = nodes[random.random_range(0..founders.min(3)) as usize];
        Self {
            cluster,
            random,
            forgetful,
            founders,
            nodes,
            weak_node,
            pasts: Vec::new(),
            witness_pasts: Vec::new(),
            weights,
            words: 0,
        }
    }

    fn pick<T: Clone>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        Vec::from_iter(items).choose(&mut self.random).cloned()
    }

    fn some_of(&mut self, names: impl IntoIterator<Item = Name>, count: usize) -> String {
        let mut names = Vec::from_iter(names);
        names.shuffle(&mut self.random);
        names.into_iter().take(count).collect()
    }

    /// Links a bare majority of the processes, or more, and each process to some of the witnesses.
    fn relink(&mut self) {
        let names = Vec::from_iter(self.cluster.processes.keys().copied());
        let left_out = self.random.random_range(0..=usize::from(self.founders) / 2 + 1).min(names.len());
        let mut sides = self.some_of(names.clone(), names.len() - left_out);
        for name in names {
            let count = self.pick([2, 4, 5, 6, 6]).unwrap();
            sides += &format!(" {name}{}", self.some_of('1'..='6', count));
        }
        let count = self.pick([0, 0, 0, 3, 4, 6]).unwrap();
        self.cluster.unmarkable = self.some_of('1'..='6', count);
        tracing::info!(sides, unmarkable = self.cluster.unmarkable, "link");
        self.cluster.link(&sides);
    }

    fn act(&mut self) -> Option<()> {
        let kinds = Vec::from_iter(0..self.weights.len());
        let kind = *kinds.choose_weighted(&mut self.random, |&it| self.weights[it]).unwrap();
        let name = self.pick(Vec::from_iter(self.cluster.processes.keys().copied()))?;
        let group = self.pick(Vec::from_iter(self.cluster.history.keys().copied()))?;
        let (leader, witness) = (self.pick(self.cluster.leaders(group)), self.pick('1'..='6')?);
        tracing::info!(kind, %name, %group, ?leader, %witness, "act");
        match kind {
            0 => self.relink(),
            1 => {
                self.words += 1;
                self.cluster.write(leader?, group, &self.words.to_string());
            }
            2 => self.cluster.read(leader?, group),
            3 => self.cluster.restart(name),
            4 => self
                .cluster
                .processes
                .iter_mut()
                .for_each(|(it, process)| process.is_paused = *it == name && !process.is_paused),
            5 => self.cluster.restart_witness(witness),
            6 => {
                let late = self.cluster.stopped.extract_if(.., |_| self.random.random_ratio(1, 2));
                self.cluster.in_flight.extend(late);
            }
            7 => {
                let to = self.some_of('1'..='6', Roster::size_for(self.founders));
                self.cluster.order_witnesses(leader?, group, &to);
            }
            8 => {
                let members = self.cluster.at(leader?).host.membership(group);
                let to = self.nodes.iter().map(|&it| node(it)).find(|&it| members.on(it).is_none())?;
                let moving = ChangeKind::Move { from: Some(node(name)), to };
                let step =
                    self.pick([moving, moving, ChangeKind::Lead(node(name)), ChangeKind::Split(1 << 31)])?;
                self.cluster.order(leader?, group, step);
            }
            9 => self.take_a_witness_back()?,
            10 | 11 => self.take_a_node_back(kind == 10)?,
            12 if self.forgetful == Forgetful::AllNodes && self.random.random_ratio(1, 2) => {
                let others = self.nodes.iter().map(|&it| node(it)).collect();
                let abandonments = self.cluster.abandonments.clone();
                self.cluster.at(name).take(Input::Rebuild(others, abandonments));
            }
            12 => {
                let hangs = [0; 2].map(|_| self.random.random_ratio(1, 4));
                self.cluster.at(name).take(Input::Hang(hangs));
            }
            13 => {
                let spares = self.some_of('1'..='6', 2);
                self.cluster.offer_spares(&spares);
            }
            14 => self.damage(name, group)?,
            _ => {
                self.cluster.heal();
                self.cluster.run(1.0);
            }
        }
        Some(())
    }

    fn damage(&mut self, name: Name, group: GroupId) -> Option<()> {
        self.pasts.iter().find(|(forgetful, ..)| *forgetful == name)?;
        let drive = &self.cluster.at(name).disk.drive;
        (drive.borrow().durable_index(group) > 0).then_some(())?;
        drive.borrow_mut().drop_replica(group, false);
        self.cluster.restart(name);
        Some(())
    }

    fn take_a_witness_back(&mut self) -> Option<()> {
        let (name, past) = self.witness_pasts.choose(&mut self.random)?.clone();
        match self.forgetful {
            Forgetful::AllNodes if self.random.random_ratio(1, 3) => {
                let any = self.pick('1'..='6')?;
                self.cluster.empty_witness(any)
            }
            Forgetful::AllWitnesses => _ = self.cluster.witnesses.insert(name, past),
            _ => self.cluster.start_witness(name, past.records().collect()),
        }
        Some(())
    }

    fn take_a_node_back(&mut self, with_memory: bool) -> Option<()> {
        let recent = self.pick([3, 10, 100])?;
        let pasts = &self.pasts[self.pasts.len().saturating_sub(recent)..];
        let (name, memory, image) = pasts.choose(&mut self.random)?.clone();
        let name = if self.random.random_ratio(1, 5) { name.to_ascii_uppercase() } else { name };
        tracing::info!(%name, with_memory, "back");
        if with_memory {
            self.cluster.revert(name, memory)
        } else {
            self.cluster.start(name, image)
        }
        Some(())
    }

    fn remember(&mut self) {
        let (any_node, any_witness) = (self.pick(self.nodes.clone()), self.pick('1'..='6'));
        let (name, witness) = match self.forgetful {
            Forgetful::Nobody => (None, None),
            Forgetful::OneNode => (Some(self.weak_node), Some('1')),
            Forgetful::AllNodes => (any_node, Some('1')),
            Forgetful::AllWitnesses => (None, any_witness),
        };
        let name = name.filter(|name| self.cluster.processes.contains_key(name));
        self.pasts.extend(name.map(|it| (it, self.cluster.memory(it), self.cluster.image(it))));
        self.witness_pasts.extend(witness.map(|it| (it, self.cluster.witnesses[&it].clone())));
    }

    /// The last founder waits for a snapshot, and a majority needs it.
    fn leave_one_behind(mut self) -> Self {
        let founders = self.nodes[..self.founders.into()].to_vec();
        if let [_, .., laggard] = founders[..] {
            self.remember();
            self.cluster.leave_behind(laggard);
            self.remember();
            let absent =
                self.some_of(founders.iter().copied().filter(|&it| it != laggard), founders.len() / 2);
            let present = String::from_iter(founders.into_iter().filter(|&it| !absent.contains(it)));
            self.cluster.link(&format!("{present}123456"));
            self.cluster.commit("annexed");
        }
        self
    }

    fn run(mut self) {
        self.wander(|_| {});
        self.recover();
    }

    /// Calls `look` after each action.
    fn wander(&mut self, mut look: impl FnMut(&Cluster)) {
        for _ in 0..self.random.random_range(10..120) {
            self.remember();
            self.act();
            for _ in 0..self.pick([0, 1, 1, 1, 2, 3, 8]).unwrap() {
                let before = progress(&self.cluster);
                let patience = self.pick([0.1, 1.2]).unwrap();
                if !self.cluster.reaches(patience, |cluster| progress(cluster) != before) {
                    break;
                }
            }
            self.restart_the_exited();
            tracing::info!("\n{}", self.cluster.describe());
            look(&self.cluster);
        }
    }

    fn restart_the_exited(&mut self) {
        while let Some((name, image)) = self.cluster.exited.pop() {
            assert!(matches!(self.forgetful, Forgetful::OneNode | Forgetful::AllNodes), "{name} has exited");
            if self.cluster.processes.keys().all(|&other| node(other) != node(name)) {
                self.cluster.start(name.to_ascii_lowercase(), image);
            }
        }
    }

    /// The group may then wait for good, since two voters may each hold entries that the other lacks.
    fn abandon_all_but_one(&mut self) {
        self.cluster.kill("13456");
        self.cluster.run(0.05);
        self.cluster.abandon();
        for word in ["p", "q", "r"] {
            self.relink();
            self.cluster.commits_within(2.0, SHARD, word);
        }
        self.cluster.heal();
    }

    fn recover(mut self) {
        self.cluster.heal();
        self.cluster.processes.values_mut().for_each(|it| _ = it.take(Input::Hang([false; 2])));
        // Nothing tells a twin with the same memory from its original, so an operator ends it.
        for name in &self.nodes {
            if self.cluster.processes.contains_key(name) {
                self.cluster.processes.remove(&name.to_ascii_uppercase());
            }
        }
        if self.forgetful == Forgetful::Nobody && self.founders > 1 {
            self.cluster.processes.remove(&self.weak_node);
        }
        // A muster needs a second holder.
        let abandons =
            self.forgetful == Forgetful::OneNode && self.founders > 1 && self.random.random_ratio(1, 4);
        if abandons {
            self.abandon_all_but_one();
        }
        self.cluster.run(3.0);
        self.restart_the_exited();
        for group in Vec::from_iter(self.cluster.history.keys().copied()) {
            let patience = if self.forgetful == Forgetful::AllNodes { 2.0 } else { 15.0 };
            let has_recovered = self.cluster.commits_within(patience, group, "last");
            let may_wait = match self.forgetful {
                Forgetful::AllNodes => true,
                Forgetful::OneNode => abandons || self.founders == 1 || has_tie(&self.cluster, group),
                Forgetful::Nobody | Forgetful::AllWitnesses => false,
            };
            assert!(
                has_recovered || may_wait,
                "{group} waits after {:?}\n{}",
                self.forgetful,
                self.cluster.describe()
            );
            assert!(
                !has_recovered || self.cluster.reaches(15.0, |cluster| has_spread(cluster, group)),
                "a replica of {group} stays behind after {:?}\n{}",
                self.forgetful,
                self.cluster.describe()
            );
        }
        let mut statuses = self.cluster.processes.values().flat_map(|it| it.host.statuses());
        assert!(
            statuses.all(|it| !it.has_forked),
            "a replica has stopped after {:?}\n{}",
            self.forgetful,
            self.cluster.describe()
        );
    }
}

/// Changes with every term, synced entry, applied entry and mark.
fn progress(cluster: &Cluster) -> Vec<u64> {
    let replicas = cluster.processes.values().flat_map(|process| {
        cluster.history.iter().flat_map(|(&group, words)| {
            let term = process.host.route(group).map_or(0, |route| route.term);
            [term, process.disk.drive.borrow().durable_index(group), words.len() as u64]
        })
    });
    replicas
        .chain(
            cluster
                .witnesses
                .values()
                .flat_map(|it| it.marks().flat_map(|(_, mark)| [mark.count, mark.position.index])),
        )
        .collect()
}

/// Whether every member that runs has caught up, so that the group could lose any one of them.
fn has_spread(cluster: &Cluster, group: GroupId) -> bool {
    let Some(leader) = cluster.leaders(group).pop() else { return false };
    let members = cluster.processes[&leader].host.membership(group);
    cluster.processes.iter().filter(|(name, _)| members.on(node(**name)).is_some()).all(|(&name, process)| {
        process.host.machine(group).is_some_and(|tape| tape.words == cluster.history[&group])
            && cluster.status(name, group).is_some_and(|it| it.has_caught_up)
    })
}

/// Whether two marks of one number and rank differ, and a witness that could have told which was chosen has restarted.
fn has_tie(cluster: &Cluster, group: GroupId) -> bool {
    let marks = Vec::from_iter(cluster.witnesses.keys().filter_map(|&name| cluster.mark(name, group)));
    let top: &Mark = marks.iter().max_by_key(|it| (it.number(), it.rank)).unwrap();
    let rivals = marks.iter().filter(|it| (it.number(), it.rank) == (top.number(), top.rank));
    let named = cluster.witnesses.values().filter(|it| top.roster.names(it.identity()));
    BTreeSet::from_iter(rivals.map(|it| it.hash)).len() > 1 && named.count() < top.roster.seats.len()
}

#[test]
fn no_schedule_gives_two_histories_a_stale_read_or_a_needless_wait() {
    search(|seed| Search::new(seed, false).run());
}

#[test]
fn nor_does_one_that_begins_with_an_annex() {
    search(|seed| Search::new(seed, true).leave_one_behind().run());
}

#[test]
fn at_any_moment_most_disks_give_all_that_was_committed_and_no_disks_give_anything_else() {
    search(|seed| {
        let mut search = Search { forgetful: Forgetful::Nobody, ..Search::new(seed, true) };
        if seed % 4 > 0 {
            search = search.leave_one_behind();
        }
        search.wander(Cluster::check_salvage);
    });
}

/// `SEEDS=FROM..TO` searches others, and logs what happens if there is only one.
fn search(run: fn(u64)) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..500".into());
    let (from, to) = seeds.split_once("..").unwrap();
    let seeds = from.parse::<u64>().unwrap()..to.parse().unwrap();
    if seeds.end - seeds.start == 1 {
        tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false).init();
    }
    let failures = seeds.into_par_iter().filter(|&seed| catch_unwind(|| run(seed)).is_err());
    let failed: Vec<u64> = failures.inspect(|seed| eprintln!("that was seed {seed}")).take_any(8).collect();
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}
