//! Salvage of every set of the disks that a cluster has at some moment, with its witnesses and without.

use std::collections::BTreeMap;

use tollgate_multiraft::disk::Disk;
use tollgate_multiraft::{
    AnnexPiece, Candidate, Election, FoundingGroup, LastMarks, Salvage, SalvageExtent, SalvagedAnnexes,
    SalvagedShard, Voter,
};
use tollgate_sim::{DiskImage, SimDisk};
use tollgate_topology::{GroupId, IdRange, Membership, NodeId, Route};

use crate::cluster::{Cluster, node};
use crate::process::SHARD;
use crate::tape::Tape;

type Words = BTreeMap<GroupId, Vec<String>>;

struct Disks {
    founders: u8,
    images: Vec<(NodeId, DiskImage)>,
}

impl Cluster {
    /// Whatever salvage calls a shard's end has all that was committed, and it finds one unless too many disks are missing.
    pub fn check_salvage(&self) {
        let (all, founders) = (Vec::from_iter(self.processes.keys().copied()), self.layout.founders);
        for set in 1..1 << all.len() {
            let names = String::from_iter((0..all.len()).filter(|it| set >> it & 1 == 1).map(|it| all[it]));
            let mut disks =
                Disks { founders, images: names.chars().map(|it| (node(it), self.image(it))).collect() };
            let check = |how: &str, found: Words, may_lose: &dyn Fn(GroupId) -> bool| {
                for (&group, history) in &self.history {
                    let fault = match found.get(&group) {
                        Some(words) => (!words.starts_with(history)).then_some("a wrong end"),
                        None => (!may_lose(group)).then_some("no end"),
                    };
                    assert_eq!(fault, None, "of {group}, from {names} {how}\n{}", self.describe());
                }
            };
            let (missing, minority) = (all.len() - names.len(), usize::from(founders / 2));
            let (won, undecided) = disks.elect();
            check("by their votes", won, &|group| missing + disks.count_empty(group, &undecided) > minority);
            let marks = self.last_marks();
            let mut marked = disks.follow(&marks);
            // A new shard has committed nothing of its own before its first mark.
            marked.extend(self.history.clone().into_iter().filter(|(group, _)| !marks.contains_key(group)));
            check("by the marks", marked, &|_| missing > minority);
            disks.damage_the_last();
            check("beside damage", disks.elect().0, &|_| true);
        }
    }

    fn last_marks(&self) -> LastMarks {
        let mut last = LastMarks::new();
        for (group, mark) in self.witnesses.values().flat_map(|it| it.marks()) {
            last.entry(group).or_default().push(mark.clone());
        }
        for marks in last.values_mut() {
            let highest = marks.iter().map(|it| (it.roster.number, it.rank)).max();
            marks.retain(|it| Some((it.roster.number, it.rank)) == highest);
        }
        last
    }
}

impl Disks {
    /// Gives the winners' words, and the logs that have too few votes.
    fn elect(&self) -> (Words, Vec<SalvagedShard<Tape>>) {
        let (annexes, mut candidates, mut votes) = (self.annexes(), Vec::new(), Vec::new());
        for (node, image) in &self.images {
            let mut voter = Voter::new(*node, &mount(image).stored().unwrap()).unwrap();
            for shard in self.salvage(*node, image, SalvageExtent::WholeLog(&SalvagedAnnexes::default())) {
                if let Some(vote) = voter.of_shard(&shard) {
                    votes.push(vote);
                    candidates.push(candidate(shard));
                }
            }
            votes.extend(voter.of_stateless());
            let borrowed = self.salvage(*node, image, SalvageExtent::WholeLog(&annexes)).into_iter();
            candidates.extend(borrowed.filter(|it| voter.of_shard(it).is_some()).map(candidate));
        }
        let Election { won, undecided, .. } = Election::among(candidates, &votes);
        (won.into_iter().map(|it| (it.group, it.machine.words)).collect(), undecided)
    }

    /// The disks of the furthest log's members that have no log or annex of the shard, since they have left it or wait for its
    /// snapshot. They need not count.
    fn count_empty(&self, group: GroupId, undecided: &[SalvagedShard<Tape>]) -> usize {
        let furthest = undecided.iter().find(|it| it.group == group);
        let is_empty = |(node, image): &&(NodeId, DiskImage)| {
            let logs = self.salvage(*node, image, SalvageExtent::WholeLog(&SalvagedAnnexes::default()));
            furthest.is_none_or(|log| log.memberships.iter().any(|it| it.on(*node).is_some()))
                && !logs.iter().any(|it| it.range.contains_prefix(group.first()))
                && !mount(image).drive.borrow().groups().contains(&group.annex())
        };
        self.images.iter().filter(is_empty).count()
    }

    fn follow(&self, marks: &LastMarks) -> Words {
        let extent = SalvageExtent::Proved(marks, &self.annexes());
        let shards = self.images.iter().flat_map(|(node, image)| self.salvage(*node, image, extent));
        shards.filter(|it| it.is_complete).map(|it| (it.group, it.machine.words)).collect()
    }

    fn damage_the_last(&mut self) {
        let (_, image) = self.images.last_mut().unwrap();
        let disk = mount(image);
        let mut drive = disk.drive.borrow_mut();
        if let Some(&group) = drive.groups().last() {
            drive.drop_replica(group, false);
        }
        *image = drive.backup();
    }

    fn annexes(&self) -> SalvagedAnnexes {
        let mut annexes = SalvagedAnnexes::default();
        let pieces =
            self.images.iter().flat_map(|(_, image)| AnnexPiece::read_all(&mount(image), 100).unwrap());
        pieces.for_each(|piece| annexes.add(&piece).unwrap());
        annexes
    }

    fn salvage(&self, node: NodeId, image: &DiskImage, extent: SalvageExtent) -> Vec<SalvagedShard<Tape>> {
        let membership = Membership::founding((1..=self.founders.into()).map(NodeId));
        let is_founder = membership.on(node).is_some();
        let route = Route { group: SHARD, range: IdRange::ALL, membership, term: 1, leader: None };
        let founding = Vec::from_iter(is_founder.then(|| FoundingGroup { route, machine: Tape::default() }));
        let mut salvage = Salvage::begin(mount(image), (founding, |_| Tape::default()), extent, 0).unwrap();
        std::iter::from_fn(|| salvage.next_shard().unwrap()).collect()
    }
}

fn mount(image: &DiskImage) -> SimDisk {
    let disk = SimDisk { drive: Default::default(), lane: 0, lanes: 1 };
    disk.drive.borrow_mut().restore(image.clone());
    disk
}

fn candidate(shard: SalvagedShard<Tape>) -> Candidate<SalvagedShard<Tape>> {
    let ((last, hash), memberships) = (shard.last, shard.memberships.clone());
    Candidate { first: shard.group.first(), last, hash, memberships, content: shard }
}
