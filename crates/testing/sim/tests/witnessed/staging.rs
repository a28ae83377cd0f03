//! The moves from which the scripts are made.

use tollgate_topology::{ChangeKind, GroupId};
use tollgate_witness_rules::{Abandonment, StandIns};

use crate::cluster::{Cluster, Name, node, witness};
use crate::process::{Input, Layout, Packet, SHARD};

/// The new shard of [`Cluster::split`].
pub const UPPER: GroupId = GroupId::shard(1 << 31, 0);

impl Cluster {
    /// Like [`Self::form`], with this many nodes in all.
    pub fn form_among(nodes: u32) -> Self {
        Self::form_as(
            Layout { founders: 3, nodes, tuning: Default::default(), format: tollgate_topology::FORMAT },
            0,
        )
    }

    #[track_caller]
    pub fn leader(&mut self, group: GroupId) -> Name {
        self.until(|cluster| !cluster.leaders(group).is_empty());
        self.leaders(group)[0]
    }

    /// Gives an order to whoever leads, and the time to carry it out.
    #[track_caller]
    pub fn change(&mut self, group: GroupId, step: ChangeKind) {
        let leader = self.leader(group);
        self.order(leader, group, step);
        self.run(4.0);
    }

    #[track_caller]
    pub fn split(&mut self) {
        self.change(SHARD, ChangeKind::Split(UPPER.first()));
        self.leader(UPPER);
    }

    /// Each word moves a replica from its first node to its second: `"bd ce"`.
    #[track_caller]
    pub fn move_replicas(&mut self, group: GroupId, moves: &str) {
        for pair in moves.split_whitespace() {
            let [from, to] = [0, 1].map(|at| node(pair.as_bytes()[at].into()));
            self.change(group, ChangeKind::Move { from: Some(from), to });
            let leader = self.leader(group);
            assert!(
                self.at(leader).host.membership(group).on(from).is_none(),
                "the move {pair} has not ended"
            );
        }
    }

    pub fn holds(&self, name: Name, group: GroupId, word: &str) -> bool {
        self.processes[&name].host.machine(group).is_some_and(|tape| tape.words.iter().any(|it| it == word))
    }

    /// Links these sides and pauses every process that is on none. Marks reach only the witnesses in `markable`.
    pub fn only(&mut self, sides: &str, markable: &str) {
        self.link(sides);
        self.processes.iter_mut().for_each(|(&name, process)| process.is_paused = !sides.contains(name));
        self.unmarkable = ('1'..='6').filter(|&it| !markable.contains(it)).collect();
    }

    pub fn heal(&mut self) {
        (self.links, self.unmarkable, self.stops_reads) = (None, String::new(), false);
        self.processes.values_mut().for_each(|process| process.is_paused = false);
    }

    pub fn kill(&mut self, names: &str) {
        self.processes.retain(|&name, _| !names.contains(name));
        self.witnesses.retain(|&name, _| !names.contains(name));
    }

    /// Tells every process that the witnesses which do not run are gone for good.
    pub fn abandon(&mut self) {
        let gone = ('1'..='6').filter(|name| !self.witnesses.contains_key(name)).map(witness).collect();
        let survivors = self.witnesses.values().map(|it| it.identity()).collect();
        let abandonment = Abandonment { gone, survivors };
        self.abandonments.push(abandonment.clone());
        self.tell_all(Input::Abandon(abandonment));
    }

    /// Tells every process that these nodes are lost.
    pub fn rebuild(&mut self, lost: &str) {
        self.tell_all(Input::Rebuild(lost.chars().map(node).collect(), self.abandonments.clone()));
    }

    /// Only 3 and 6 share a zone.
    pub fn offer_spares(&mut self, names: &str) {
        let of = ('1'..='6').map(|name| (witness(name), names.chars().map(witness).collect())).collect();
        let zones = ('1'..='6').map(witness).zip("123453".chars().map(String::from)).collect();
        self.tell_all(Input::Spares(StandIns { of, zones }));
    }

    fn tell_all(&mut self, input: Input) {
        self.processes.values_mut().for_each(|process| _ = process.take(input.clone()));
    }

    #[track_caller]
    pub fn until(&mut self, is_done: impl FnMut(&mut Self) -> bool) {
        assert!(self.reaches(10.0, is_done), "the script has gone astray\n{}", self.describe());
    }

    /// Whether a packet whose description has this text is in flight.
    pub fn carries(&self, text: &str) -> bool {
        format!("{:?}", self.in_flight).contains(text)
    }

    pub fn hold_back(&mut self, text: &str) -> Vec<(Name, Name, Packet)> {
        self.in_flight.extract_if(.., |it| format!("{it:?}").contains(text)).collect()
    }

    pub fn has_won(&self, name: Name) -> bool {
        self.processes[&name].host.route(SHARD).unwrap().leader == Some(node(name))
    }

    pub fn term(&self, name: Name) -> u64 {
        self.processes[&name].host.route(SHARD).unwrap().term
    }

    pub fn count(&self, witness: Name) -> u64 {
        self.mark(witness, SHARD).unwrap().count
    }

    pub fn is_committed(&self, word: &str) -> bool {
        self.history[&SHARD].iter().any(|it| it == word)
    }

    /// The leader and one follower sync the word, and its mark reaches only `markable`.
    pub fn store(&mut self, word: &str, [leader, follower]: [Name; 2], markable: &str) {
        self.only(&format!("{leader}{follower}123"), "");
        self.write(leader, SHARD, word);
        self.run(0.1);
        self.only(&format!("{leader}123"), markable);
        self.run(0.2);
    }

    /// The candidate wins a new term, which it has yet to seal.
    #[track_caller]
    pub fn elect(&mut self, candidate: Name, voter: Name) {
        if self.has_won(candidate) {
            self.restart(candidate);
        }
        self.only(&format!("{candidate}{voter} {candidate}123"), "");
        self.until(|cluster| cluster.has_won(candidate));
        self.run(0.05);
    }

    /// Stops at the moment at which the leader first sends entries, which are lost.
    #[track_caller]
    pub fn seal(&mut self, leader: Name, witnesses: &str) {
        self.only(&format!("{leader}{witnesses}"), witnesses);
        self.until(|cluster| cluster.carries("entries {"));
    }
}
