//! Saving the payments that a surviving disk has, and the archive may lack. It reads a copy, and leaves the disk as it is.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::mpsc;

use anyhow::{Context, Result, bail, ensure};
use tollgate_archive::{Accepted, LogEnd, Record, Tail, compute};
use tollgate_directory::Genesis;
use tollgate_ledger::{LedgerTuning, Shard, SpoolStart};
use tollgate_multiraft::disk::Disk;
use tollgate_multiraft::{
    AnnexPiece, FoundingGroup, LastMarks, Salvage, SalvageExtent, SalvagedAnnexes, SalvagedShard, Vote,
};
use tollgate_storage::{LaneDisk, Storage, StorageOptions};
use tollgate_topology::{GroupId, IdRange, NodeId};

use crate::OldEpoch;
use crate::ballot::Ballot;
use crate::progress::step;
use crate::readings::Reading;

/// What a disk had of one shard.
pub struct Salvaged {
    pub group: GroupId,
    /// The shard's spool, up to its end.
    tails: Vec<Tail>,
    range: IdRange,
    /// Where that was in its log, with no tails of its own. `None` if the log may not stand for election.
    end: Option<LogEnd>,
}

impl Salvaged {
    pub fn payments(&self) -> usize {
        self.tails.iter().map(|it| it.payments.len()).sum()
    }

    /// Whether no other disk can have more.
    pub fn is_complete(&self) -> bool {
        self.tails.last().is_some_and(|it| it.is_last)
    }
}

pub struct SalvagedDisk {
    pub shards: Vec<Salvaged>,
    /// The shards that it held, of which nothing can be read.
    pub damaged: Vec<GroupId>,
    /// Empty unless there are no marks.
    ballots: Vec<Ballot>,
    vote: Vote,
    annexes: Vec<AnnexPiece>,
}

impl SalvagedDisk {
    /// The shards of which it has entries ahead of its log, which only the salvage of another disk can use.
    pub fn annexed(&self) -> BTreeSet<GroupId> {
        self.annexes.iter().map(|it| it.group).collect()
    }

    /// How many further payments the shard's log has, which only its other disks can prove.
    pub fn unproved(&self, group: GroupId) -> usize {
        let ends = self.ballots.iter().filter_map(Ballot::end).filter(|it| it.range.first == group.first());
        ends.map(|end| end.tails.iter().map(|it| it.payments.len()).sum()).max().unwrap_or(0)
    }

    /// Takes its `whole` logs as candidates, unless they are already.
    fn stand(&mut self, whole: Self) {
        for shard in whole.shards {
            let Some(end) = self.log_end(shard) else { continue };
            let is_same = |it: &LogEnd| (it.range, it.hash) == (end.range, end.hash);
            if !self.ballots.iter().filter_map(Ballot::end).any(is_same) {
                self.ballots.push(Ballot::Candidate(end));
            }
        }
    }

    /// What the `whole` log of a shard adds to its proved part.
    fn log_end(&self, whole: Salvaged) -> Option<LogEnd> {
        let proved = self.shards.iter().find(|it| it.group == whole.group).and_then(|it| it.tails.last());
        let serial = proved.map_or(0, |it| it.after + it.payments.len() as u64);
        let rest = |mut tail: Tail| {
            tail.payments.retain(|it| it.serial > serial);
            Some(Tail { after: tail.payments.first()?.serial - 1, ..tail })
        };
        Some(LogEnd { tails: whole.tails.into_iter().filter_map(rest).collect(), ..whole.end? })
    }
}

impl OldEpoch {
    /// Reads the `data_dir` of `node`, and stores what it finds in every store. It stores nothing if it refuses the disk. Without
    /// `marks`, what the disk does not know to be committed is stored apart, for the plan to judge.
    pub async fn salvage(
        &self,
        (genesis, node, name): (&Genesis, NodeId, &str),
        marks: LastMarks,
        data_dir: &Path,
        scratch: &Path,
    ) -> Result<SalvagedDisk> {
        self.check_own(genesis)?;
        let copy = tempfile::Builder::new().prefix("tollgate-salvage-").tempdir_in(scratch);
        let copy = copy.with_context(|| format!("cannot write in {}", scratch.display()))?;
        let inputs = || (genesis.clone(), marks.clone(), copy.path().to_owned());
        let label = format!("{name}'s {}", data_dir.display());
        let (data_dir, first, second) = (data_dir.to_owned(), inputs(), inputs());
        let disk = compute(move || {
            let (genesis, marks, path) = first;
            drop(step("Copying the disk", ""));
            for failure in tollgate_storage::copy(&data_dir, &path)? {
                eprintln!("{failure}. Going on with what can be read");
            }
            let none = &SalvagedAnnexes::default();
            let mut disk = read_copy(&genesis, node, SalvageExtent::Proved(&marks, none), &path)?;
            if marks.is_empty() {
                disk.stand(read_copy(&genesis, node, SalvageExtent::WholeLog(none), &path)?);
                disk.ballots.push(Ballot::OfDisk(disk.vote.clone()));
            }
            anyhow::Ok(disk)
        });
        let mut disk = disk.await?;
        let stored_annexes = self.stored_annexes().await?;
        let annexes = self.annexes_for(&disk, &stored_annexes).await?;
        let mut reading = Reading {
            disk: label,
            vote: disk.vote.clone(),
            logs: disk.shards.iter().map(|it| it.range).collect(),
            had_marks: !marks.is_empty(),
            annexes: stored_annexes.into_keys().collect(),
        };
        if !annexes.is_empty() {
            let (genesis, marks, path) = second;
            let again = compute(move || {
                if marks.is_empty() {
                    disk.stand(read_copy(&genesis, node, SalvageExtent::WholeLog(&annexes), &path)?);
                    return Ok(disk);
                }
                read_copy(&genesis, node, SalvageExtent::Proved(&marks, &annexes), &path)
            });
            disk = again.await?;
        }
        // A shard that is whole needs no annex, and one that its witnesses never marked has committed nothing.
        let is_whole = |group| disk.shards.iter().any(|it| it.group == group && it.is_complete());
        disk.annexes.retain(|it| (marks.is_empty() || marks.contains_key(&it.group)) && !is_whole(it.group));
        let progress = step("Storing its payments", "files");
        for piece in &disk.annexes {
            for (name, tails) in self.names.iter().zip(self.tails()) {
                let write = tails.write_annex(piece.group.first(), piece);
                reading.annexes.insert(write.await.with_context(|| format!("cannot write to {name}"))?);
            }
            progress.inc(1);
        }
        for tail in disk.shards.iter().flat_map(|it| &it.tails) {
            for (name, tails) in self.names.iter().zip(self.tails()) {
                let write = tails.write(std::slice::from_ref(tail), u64::MAX);
                write.await.with_context(|| format!("cannot write to {name}"))?;
            }
            progress.inc(1);
        }
        for ballot in &disk.ballots {
            for (name, tails) in self.names.iter().zip(self.tails()) {
                ballot.write(&tails).await.with_context(|| format!("cannot write to {name}"))?;
            }
            progress.inc(1);
        }
        for (name, tails) in self.names.iter().zip(self.tails()) {
            tails.write_reading(&reading).await.with_context(|| format!("cannot write to {name}"))?;
        }
        Ok(disk)
    }

    /// The disk's own annexes and those in the stores, for the shards whose last entries its logs lack. Those entries may split.
    async fn annexes_for(
        &self,
        disk: &SalvagedDisk,
        stored: &BTreeMap<String, u32>,
    ) -> Result<SalvagedAnnexes> {
        let is_short =
            |first| disk.shards.iter().any(|it| !it.is_complete() && it.range.contains_prefix(first));
        let names = stored.iter().filter(|&(_, &first)| is_short(first));
        let stored = self.read_salvaged::<AnnexPiece>(names.map(|(name, _)| name.clone()).collect()).await?;
        let mut annexes = SalvagedAnnexes::default();
        for piece in disk.annexes.iter().filter(|it| is_short(it.group.first())) {
            annexes.add(piece)?;
        }
        stored.into_iter().try_for_each(|piece| annexes.add(&piece))?;
        Ok(annexes)
    }

    /// The name of each piece of an annex that salvage has stored, with the first prefix of its shard.
    pub(crate) async fn stored_annexes(&self) -> Result<BTreeMap<String, u32>> {
        let mut names = BTreeMap::new();
        for store in self.tails() {
            names.extend(store.list_annexes().await?);
        }
        Ok(names)
    }

    /// Fails unless a disk with this genesis can be salvaged.
    pub fn check_own(&self, genesis: &Genesis) -> Result<()> {
        let (ledger, epoch) = (genesis.ledger.id, genesis.epoch);
        ensure!(ledger == self.ledger(), "it is of ledger {ledger}, and the archive of {}", self.ledger());
        let opening = self.source.epoch().opening.as_ref().map(|it| (&it.losses, it.drill));
        ensure!(
            epoch == self.number() && opening == genesis.restored.as_ref().map(|it| (&it.losses, it.drill)),
            "it is of another cluster than that of the archive's latest epoch, {}. Nothing can be added to an epoch that \
             a restore has ended",
            self.number()
        );
        ensure!(
            !genesis.witnesses.all.is_empty(),
            "its cluster had no witnesses, so nothing proves its logs"
        );
        Ok(())
    }
}

fn read_copy(genesis: &Genesis, node: NodeId, extent: SalvageExtent, copy: &Path) -> Result<SalvagedDisk> {
    ensure!(tollgate_storage::has_been_opened(copy)?, "no node has ever run on it");
    // Some damage shows only when it is read. The next opening then checks everything, and drops the replicas that it has hit.
    for _ in 0..2 {
        let (report, failure) = mpsc::channel();
        // A replay must not wait for pages to be written, since the thread that writes them may have failed.
        let options = StorageOptions { page_backlog_bytes: usize::MAX, ..StorageOptions::default() };
        let storage = Storage::open(copy, options, move |it| _ = report.send(it))?;
        let read = std::thread::scope(|it| it.spawn(|| read_shards(genesis, node, extent, &storage)).join());
        // This waits for its threads, one of which may have yet to report why a read has failed.
        drop(storage);
        match (failure.try_recv(), read) {
            (Ok(failure), _) => eprintln!("{failure}"),
            (_, Ok(read)) => return read,
            (_, Err(panic)) => std::panic::resume_unwind(panic),
        }
    }
    bail!("its copy cannot be read")
}

fn read_shards(
    genesis: &Genesis,
    node: NodeId,
    extent: SalvageExtent,
    storage: &Storage,
) -> Result<SalvagedDisk> {
    let (disk, progress) = (storage.lane(0, 1, drop), step("Replaying its logs", "shards"));
    let mut stored = disk.stored()?;
    let vote = Vote::of_disk(node, &stored)?;
    stored.retain(|it| !it.group.is_annex());
    let damaged = stored.iter().filter(|it| it.dropped_at.is_some() && it.group != GroupId::DIRECTORY);
    let damaged = damaged.map(|it| it.group).collect();
    let new_shard = |range| Shard::new(range, genesis.tag_key, disk.clone(), LedgerTuning::default());
    // The first state of a restored shard is a checkpoint.
    let routes =
        genesis.shards.iter().filter(|it| genesis.restored.is_none() && it.membership.on(node).is_some());
    let founding =
        routes.map(|it| FoundingGroup { route: it.clone(), machine: new_shard(it.range) }).collect();
    let (mut salvage, mut shards) =
        (Salvage::begin(disk.clone(), (founding, new_shard), extent, rand::random())?, Vec::new());
    while let Some(shard) = salvage.next_shard()? {
        let tails = read_spool(genesis, &shard, storage)?;
        let replica = vote.candidate_for(&shard);
        let SalvagedShard { group, range, last: (last, hash), memberships, .. } = shard;
        let end =
            replica.map(|replica| LogEnd { replica, range, last, hash, memberships, tails: Vec::new() });
        shards.push(Salvaged { group, tails, range, end });
        progress.inc(1);
    }
    let annexes = AnnexPiece::read_all(&disk, Tail::FILE_BYTES)?;
    Ok(SalvagedDisk { shards, damaged, ballots: Vec::new(), vote, annexes })
}

fn read_spool(
    genesis: &Genesis,
    shard: &SalvagedShard<Shard<LaneDisk>>,
    storage: &Storage,
) -> Result<Vec<Tail>> {
    let state = shard.machine.state();
    let front = state.spool().front().cursor(genesis.ledger.id, genesis.epoch);
    let empty = |range, after| Tail { range, after, payments: Vec::<Accepted>::new(), is_last: false };
    let (mut tails, mut tail, mut position) = (Vec::new(), empty(front.range, front.serial), front.position);
    while position < state.spool().end().position {
        let slice = state.read_spool(SpoolStart::Position(position), Tail::FILE_BYTES as u64);
        let mut slice = slice.expect("it lies beyond the front");
        for (number, page) in slice.pages_on_disk() {
            let (send, read) = mpsc::channel();
            storage.read_page(shard.group, number, move |it| _ = send.send(it));
            *page = read.recv()?;
        }
        position = slice.end.position;
        for record in slice.records().with_context(|| format!("a page of {} is missing", shard.group))? {
            match record {
                Record::Payment(payment) => tail.payments.push(payment),
                Record::Split(split) => {
                    let (lower, _) = tail.range.split(split.at).expect("the leader checked the split");
                    let next = empty(lower, tail.after + tail.payments.len() as u64);
                    tails.push(std::mem::replace(&mut tail, next));
                }
            }
        }
        if position < state.spool().end().position {
            let next = empty(tail.range, slice.end.serial);
            tails.push(std::mem::replace(&mut tail, next));
        }
    }
    tails.push(Tail { is_last: shard.is_complete, ..tail });
    Ok(tails)
}
