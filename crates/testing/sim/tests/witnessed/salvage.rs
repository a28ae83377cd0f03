//! Salvage of every set of the disks that a cluster has at some moment, with its witnesses and without.

use std::collections::BTreeMap;

use tollgate_multiraft::disk::Disk;
use tollgate_multiraft::{
    AnnexPiece, Candidate, Election, FoundingGroup, LastMarks, Salvage, SalvageExtent, SalvagedAnnexes,
    SalvagedShard, Vote,
};
use tollgate_sim::{DiskImage, SimDisk};
use tollgate_topology::{GroupId, IdRange, Membership, NodeId, Route};

use crate::cluster::{Cluster, node, short_logs};
use crate::process::SHARD;
use crate::staging::UPPER;
use crate::tape::Tape;

type Words = BTreeMap<GroupId, Vec<String>>;

struct Disks {
    founders: u8,
    images: Vec<(NodeId, DiskImage)>,
}

struct Elected {
    won: Words,
    /// The winners that are said to have all that was committed.
    complete: Words,
}

impl Cluster {
    /// Whatever salvage calls a shard's end has all that was committed, and it finds one unless too many disks are missing.
    pub fn check_salvage(&self) {
        let (all, founders) = (Vec::from_iter(self.processes.keys().copied()), self.layout.founders);
        for set in 1..1 << all.len() {
            let names = String::from_iter((0..all.len()).filter(|it| set >> it & 1 == 1).map(|it| all[it]));
            let mut disks = self.disks(&names);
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
            let Elected { won, complete } = disks.elect();
            assert_eq!(won, complete, "no disk of {names} is damaged");
            check("by their votes", won, &|_| missing > minority);
            let marks = self.last_marks();
            let mut marked = disks.follow(&marks);
            // A new shard has committed nothing of its own before its first mark.
            marked.extend(self.history.clone().into_iter().filter(|(group, _)| !marks.contains_key(group)));
            check("by the marks", marked, &|_| missing > minority);
            disks.damage_the_last();
            check("beside damage", disks.elect().won, &|_| true);
        }
    }

    fn disks(&self, names: &str) -> Disks {
        let images = names.chars().map(|it| (node(it), self.image(it))).collect();
        Disks { founders: self.layout.founders, images }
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
    fn elect(&self) -> Elected {
        let (mut candidates, mut votes) = (Vec::new(), Vec::new());
        let loans = [SalvagedAnnexes::default(), self.annexes()];
        for (node, image) in &self.images {
            let vote = Vote::of_disk(*node, &mount(image).stored().unwrap()).unwrap();
            let logs = loans.iter().flat_map(|it| self.salvage(*node, image, SalvageExtent::WholeLog(it)));
            candidates.extend(logs.filter(|it| vote.candidate_for(it).is_some()).map(candidate));
            votes.push(vote);
        }
        let Election { won, complete, .. } = Election::among(candidates, &votes);
        let words = |it: &SalvagedShard<Tape>| (it.group, it.machine.words.clone());
        Elected {
            complete: won.iter().filter(|it| complete.contains(&it.range)).map(words).collect(),
            won: won.iter().map(words).collect(),
        }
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
    Candidate { range: shard.range, last, hash, memberships, content: shard }
}

/// `c` is away while the shard splits. It then fetches the source's snapshot, and hears nothing of the new shard.
fn skip_a_split() -> Cluster {
    let mut cluster = Cluster::form_with(3, short_logs());
    cluster.only("ab123", "123");
    cluster.split();
    cluster.leave_behind('c');
    cluster.unhang();
    assert!(cluster.commits_within(2.0, UPPER, "x"));
    cluster.heal();
    cluster.until(|cluster| {
        cluster.hold_back(&format!("{UPPER:?}"));
        cluster.at('c').host.route(SHARD).is_some_and(|it| it.range != IdRange::ALL)
    });
    assert!(!cluster.at('c').disk.drive.borrow().groups().contains(&UPPER));
    cluster
}

#[test]
fn a_disk_that_has_skipped_a_split_counts_for_the_new_shard() {
    skip_a_split().check_salvage();
}

/// `c` then votes for `b`, whose disk is lost before it has sent an entry.
#[test]
fn a_disk_that_has_only_a_later_term_counts_for_the_new_shard() {
    let mut cluster = skip_a_split();
    let term = cluster.at('b').host.route(UPPER).unwrap().term;
    cluster.only("bc b123", "");
    cluster.until(|cluster| {
        let route = cluster.at('b').host.route(UPPER).unwrap();
        route.term > term && route.leader == Some(node('b'))
    });
    let disks = cluster.disks("ac");
    assert!(mount(&disks.images[1].1).drive.borrow().groups().contains(&UPPER));
    assert_eq!(disks.elect().complete.get(&UPPER), cluster.history.get(&UPPER));
}

#[test]
fn a_disk_whose_annex_was_damaged_vouches_for_no_end_until_it_has_caught_up() {
    let mut cluster = crate::annexes::annexed("x");
    cluster.at('c').disk.drive.borrow_mut().drop_replica(SHARD.annex(), false);
    cluster.only("a123 c", "123");
    for _ in 0..3 {
        assert_eq!(cluster.disks("bc").elect().complete, Words::new());
        cluster.restart('c');
        cluster.run(2.0);
    }
    cluster.expect_recovery();
    cluster.check_salvage();
}
