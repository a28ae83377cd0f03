//! Injecting faults into nodes, and ending them.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;

use super::Harness;
use crate::faults::network::Party;

impl Harness {
    /// The nodes that have a process.
    pub fn running(&self) -> Vec<usize> {
        (0..self.cluster.nodes().len()).filter(|&node| self.cluster.node(node).pid().is_some()).collect()
    }

    pub fn any_node(&mut self) -> usize {
        self.any_of(&self.running())
    }

    pub fn any_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.random.random_range(0..choices.len())].clone()
    }

    /// The running nodes in the zone of `node`.
    pub fn zone_of(&self, node: usize) -> Vec<usize> {
        let zone = |node| &self.cluster.node(node).zone;
        self.running().into_iter().filter(|&other| zone(other) == zone(node)).collect()
    }

    /// The running nodes other than these.
    pub fn all_but(&self, nodes: &[usize]) -> Vec<usize> {
        self.running().into_iter().filter(|node| !nodes.contains(node)).collect()
    }

    /// `kill -9`. They are all stopped first, so that none outlives another.
    pub fn kill(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.cluster.node_mut(node).pause());
        nodes.iter().for_each(|&node| self.cluster.node_mut(node).kill());
        self.absent.extend(nodes);
        self.fault(format_args!("kill {}", self.names(nodes)));
    }

    /// Kills nodes for good, and deletes their data.
    pub fn destroy(&mut self, nodes: &[usize]) -> Result<()> {
        for &node in nodes {
            self.cluster.node_mut(node).kill();
            self.absent.remove(&node);
            std::fs::remove_dir_all(self.cluster.node(node).data_dir())?;
        }
        self.fault(format_args!("destroy {}", self.names(nodes)));
        Ok(())
    }

    pub fn pause(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.cluster.node_mut(node).pause());
        self.absent.extend(nodes);
        self.fault(format_args!("pause {}", self.names(nodes)));
    }

    /// Starts or resumes them, and does not wait until they are ready.
    pub fn bring_back(&mut self, nodes: &[usize]) -> Result<()> {
        self.note(format_args!("run {}", self.names(nodes)));
        for &node in nodes {
            self.absent.remove(&node);
            self.claims.forget_past_of(node, self.now());
            let node = self.cluster.node_mut(node);
            if node.is_running() { node.resume() } else { node.start()? }
        }
        Ok(())
    }

    /// Holds back what `from` send to `to`, but not the other way. Clients still reach everybody.
    pub fn cut_one_way(&mut self, from: &[usize], to: &[usize]) {
        self.hold_back(from, to);
        self.fault(format_args!("cut from {} to {}", self.names(from), self.names(to)));
    }

    pub fn cut(&mut self, one_side: &[usize], other_side: &[usize]) {
        self.hold_back(one_side, other_side);
        self.hold_back(other_side, one_side);
        self.fault(format_args!("cut between {} and {}", self.names(one_side), self.names(other_side)));
    }

    /// Cuts them off from all other nodes, running or not. They still reach the witnesses.
    pub fn isolate(&mut self, nodes: &[usize]) {
        let others: Vec<_> = (0..self.cluster.nodes().len()).filter(|node| !nodes.contains(node)).collect();
        self.cut(nodes, &others);
    }

    /// Delays all that passes between the nodes and witnesses of different zones, for good. Clients stay near to all.
    pub fn separate_zones(&mut self, round_trip: Duration) {
        let nodes = self.cluster.nodes().iter().map(|it| (Party::Node(it.peer_listen.ip()), it.zone.clone()));
        let witnesses =
            (0..).zip(self.cluster.witnesses()).map(|(n, it)| (Party::Witness(n), it.zone.clone()));
        self.network.separate(nodes.chain(witnesses).collect(), round_trip / 2);
        self.note(format_args!("a round trip between zones takes {round_trip:?}"));
    }

    /// Ends the cuts between these nodes.
    pub fn reconnect(&mut self, nodes: &[usize]) {
        let hosts: Vec<_> = nodes.iter().map(|&node| self.cluster.node(node).peer_listen.ip()).collect();
        self.network.heal(&hosts);
        self.note(format_args!("reconnect {}", self.names(nodes)));
    }

    /// Ends every cut, and brings back every node and witness that was killed or paused.
    pub fn end_faults(&mut self) -> Result<()> {
        if self.network.heal_all() {
            self.note("reconnect everybody");
        }
        self.run_witnesses()?;
        let absent = Vec::from_iter(self.absent.iter().copied());
        if absent.is_empty() { Ok(()) } else { self.bring_back(&absent) }
    }

    pub fn names(&self, nodes: &[usize]) -> String {
        nodes.iter().map(|&node| self.cluster.node(node).name.as_str()).collect::<Vec<_>>().join(", ")
    }

    fn hold_back(&self, from: &[usize], to: &[usize]) {
        let host = |node: &usize| self.cluster.node(*node).peer_listen.ip();
        for from in from.iter().map(host) {
            to.iter().for_each(|to| self.network.cut(from, host(to)));
        }
    }
}
