//! Describes in words what the cluster of the tests in `witnessed` does.

use std::collections::{BTreeMap, BTreeSet};
use std::{mem, time::Duration};

use tollgate_multiraft::{Phase, ReplicaTuning, WitnessWait};
use tollgate_sim::DiskImage;
use tollgate_topology::{ChangeKind, GroupId, IdRange, Membership, NodeId, Route};
use tollgate_witness_rules::Record;

use crate::cluster::{Cluster, Name, node};
use crate::process::{Layout, SHARD};

/// Far longer than any timeout, so that whatever has not happened by then never will.
const SETTLE_SECONDS: f32 = 120.0;

pub struct Narrator {
    pub cluster: Cluster,
    layout: Layout,
    seed: u64,
    /// The disks of the nodes and witnesses that do not run.
    stopped: BTreeMap<Name, DiskImage>,
    stopped_witnesses: BTreeMap<Name, Vec<Record>>,
    backups: BTreeMap<Name, DiskImage>,
    isolated: BTreeSet<Name>,
    events: Events,
}

/// What has happened since the last output.
#[derive(Default)]
struct Events {
    /// The newest range and members that any replica of each shard has applied.
    shards: BTreeMap<GroupId, Route>,
    of_shards: Vec<String>,
    /// These are sorted, since their order depends on timing.
    of_nodes: BTreeSet<String>,
}

impl Narrator {
    pub fn new(seed: u64, tick_ms: u64) -> Self {
        let tuning = ReplicaTuning { tick: Duration::from_millis(tick_ms), ..ReplicaTuning::default() };
        let (stopped, stopped_witnesses, backups, isolated, events) = Default::default();
        let layout = Layout { founders: 3, nodes: 3, tuning, format: tollgate_topology::FORMAT };
        let cluster = Cluster::form_as(layout.clone(), seed);
        Self { cluster, layout, seed, stopped, stopped_witnesses, backups, isolated, events }
    }

    pub fn form(&mut self, nodes: u32) {
        self.cluster = Cluster::form_as(Layout { nodes, ..self.layout.clone() }, self.seed);
        self.events.shards.insert(SHARD, self.cluster.at('a').host.route(SHARD).unwrap());
    }

    pub fn stop(&mut self, name: Name) {
        if let Some(witness) = self.cluster.witnesses.remove(&name) {
            self.stopped_witnesses.insert(name, witness.records().collect());
        } else {
            self.stopped.insert(name, self.cluster.image(name));
            self.cluster.processes.remove(&name);
        }
    }

    pub fn start(&mut self, name: Name) {
        if let Some(stored) = self.stopped_witnesses.remove(&name) {
            return self.cluster.start_witness(name, stored);
        }
        self.cluster.start(name, self.stopped.remove(&name).expect("the node is stopped"));
        // Loading its own checkpoint is not worth an event.
        self.cluster.at(name).host.machines_mut().for_each(|(_, tape)| tape.was_loaded = false);
    }

    pub fn back_up(&mut self, name: Name) {
        self.backups.insert(name, self.cluster.image(name));
    }

    pub fn restore(&mut self, name: Name) {
        self.stopped.insert(name, self.backups[&name].clone());
    }

    /// The hung process is kept as a paused twin.
    pub fn swap_with_hung(&mut self, name: Name) {
        let (twin, processes) = (name.to_ascii_uppercase(), &mut self.cluster.processes);
        for (to, process) in [(twin, processes.remove(&name)), (name, processes.remove(&twin))] {
            processes.extend(process.map(|it| (to, it)));
            processes.entry(to).and_modify(|it| it.is_paused = to == twin);
        }
    }

    pub fn set_isolated(&mut self, name: Name, is_isolated: bool) {
        _ = if is_isolated { self.isolated.insert(name) } else { self.isolated.remove(&name) };
        self.cluster.link(&String::from_iter("abcde123".chars().filter(|it| !self.isolated.contains(it))));
    }

    pub fn order(&mut self, step: ChangeKind) {
        self.cluster.order(self.cluster.leaders(SHARD)[0], SHARD, step);
    }

    pub fn write(&mut self, word: &str) -> String {
        let shard = self.events.shards.values().find(|shard| is_in(shard.range, word));
        let group = shard.expect("the shards cover every letter").group;
        let Some(leader) = self.cluster.leaders(group).pop() else {
            return format!("{word} is refused, since its shard has no leader");
        };
        self.cluster.write(leader, group, word);
        let is_committed = self.run_until(|cluster, _| cluster.history[&group].iter().any(|it| it == word));
        format!("{word} is {}", if is_committed { "committed" } else { "not committed" })
    }

    /// Returns the events since the last call, and then the state. A run that stops early prints no state, since
    /// that would depend on timing.
    pub fn settle(&mut self, until: Option<&str>) -> String {
        let has_stopped_early = self.run_until(|_, events| {
            until.is_some_and(|text| events.of_shards.iter().any(|it| it.contains(text)))
        });
        let events = self.events.of_shards.drain(..).chain(mem::take(&mut self.events.of_nodes));
        let mut lines = Vec::from_iter(events.map(|event| format!("* {event}")));
        if !has_stopped_early {
            lines.extend(self.events.shards.values().flat_map(|shard| self.describe(shard)));
        }
        lines.join("\n")
    }

    fn describe(&self, shard: &Route) -> Vec<String> {
        let leader =
            if self.cluster.leaders(shard.group).is_empty() { "has no leader" } else { "has a leader" };
        let mut lines =
            vec![format!("shard {} {leader}, with {}", letters(shard.range), members(&shard.membership))];
        for name in 'a'..='e' {
            let state = match self
                .cluster
                .processes
                .contains_key(&name)
                .then(|| self.describe_replica(name, shard.group))
            {
                Some(Some(state)) => state,
                _ if shard.membership.on(node(name)).is_none() => continue,
                Some(None) => "no replica".into(),
                None => "stopped".into(),
            };
            let isolated = if self.isolated.contains(&name) { " (isolated)" } else { "" };
            lines.push(format!("  {}: {state}{isolated}", node(name)));
        }
        lines
    }

    fn describe_replica(&self, name: Name, group: GroupId) -> Option<String> {
        let status = self.cluster.status(name, group)?;
        let words =
            self.cluster.processes[&name].host.machine(group).zip(status.route).map(|(tape, route)| {
                Vec::from_iter(tape.words.iter().map(String::as_str).filter(|it| is_in(route.range, it)))
                    .join(" ")
            });
        let note = match (status.phase, status.witnessing.and_then(|it| it.wait)) {
            (Phase::Receiving { .. }, _) => ", waits for a snapshot",
            (_, Some(WitnessWait::Lacks(_))) => ", lacks a marked entry",
            (_, Some(_)) if !self.isolated.contains(&name) => ", waits for witnesses",
            _ => "",
        };
        Some(words.map_or("uninitialized".into(), |it| format!("[{it}]")) + note)
    }

    fn run_until(&mut self, is_done: impl Fn(&Cluster, &Events) -> bool) -> bool {
        self.cluster.reaches(SETTLE_SECONDS, |cluster| {
            self.events.watch(cluster);
            is_done(cluster, &self.events)
        })
    }
}

impl Events {
    fn watch(&mut self, cluster: &mut Cluster) {
        for (name, _) in cluster.exited.drain(..) {
            self.of_nodes.insert(format!("{} learns that it is superseded, and exits", node(name)));
        }
        for (&name, process) in &mut cluster.processes {
            for route in Vec::from_iter(process.host.statuses().filter_map(|status| status.route)) {
                if process.host.machine_mut(route.group).is_some_and(|tape| mem::take(&mut tape.was_loaded)) {
                    self.of_nodes.insert(format!(
                        "{} installs a snapshot of {}",
                        node(name),
                        letters(route.range)
                    ));
                }
                self.note_route(route);
            }
        }
    }

    fn note_route(&mut self, route: Route) {
        let name = letters(route.range);
        self.of_shards.push(match self.shards.get(&route.group) {
            None => format!("shard {name} is created"),
            Some(known) if route.range.last < known.range.last => {
                format!("shard {} shrinks to {name}", letters(known.range))
            }
            Some(known) if route.membership.version > known.membership.version => {
                format!("shard {name} now has {}", members(&route.membership))
            }
            Some(_) => return,
        });
        self.shards.insert(route.group, route);
    }
}

/// Where the words that begin with this letter lie among the IDs.
pub fn prefix(letter: char) -> u32 {
    u32::from(letter) << 24
}

fn is_in(range: IdRange, word: &str) -> bool {
    word.starts_with(|letter| range.contains_prefix(prefix(letter)))
}

/// Names a range by its first and last letters, such as `a-m`.
fn letters(range: IdRange) -> String {
    let letter = |prefix: u32| char::from((prefix >> 24) as u8).clamp('a', 'z');
    format!("{}-{}", letter(range.first), letter(range.last))
}

fn members(membership: &Membership) -> String {
    let old = names(membership.old_voters().map(|id| id.node));
    match membership.learner() {
        Some(learner) => format!("voters {old} and learner {}", learner.id.node),
        None if membership.is_joint() => {
            format!("joint voters {old} and {}", names(membership.new_voters().map(|id| id.node)))
        }
        None => format!("voters {old}"),
    }
}

fn names(nodes: impl Iterator<Item = NodeId>) -> String {
    let names = BTreeSet::from_iter(nodes.map(|node| node.to_string()));
    format!("{{{}}}", Vec::from_iter(names).join(" "))
}
