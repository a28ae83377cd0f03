//! One machine of a witness: its disk, and the process that runs on it. This stands in for `tollgate-witness`.

use std::{mem, time::Duration};

use tollgate_topology::Incarnation;
use tollgate_witness_rules::{
    DiskId, Gathering, MarkReply, MarkRequest, Record, Witness, WitnessId, WitnessStart,
};

use crate::rng::SimRng;
use crate::server::LaneAddress;

/// A reply, and the lane on whose connection it goes back.
pub type Reply = (LaneAddress, MarkReply);

/// A clone is a snapshot of its disk and its memory.
#[derive(Clone)]
pub struct WitnessMachine {
    disk: DiskId,
    synced: Vec<Record>,
    process: Option<WitnessProcess>,
}

#[derive(Clone)]
struct WitnessProcess {
    witness: Witness,
    /// The records of the sync that is under way, and the replies that wait for it.
    syncing: Option<(Vec<Record>, Vec<Reply>)>,
    /// The replies that have been made since that sync began.
    waiting: Vec<Reply>,
    gathering: Gathering,
    is_gathering: bool,
}

pub enum Work {
    Send(Vec<Reply>),
    /// Call [`WitnessMachine::finish_sync`] later.
    Sync,
    /// Call [`WitnessMachine::begin_sync`] after this time.
    Gather(Duration),
}

impl WitnessMachine {
    pub fn new(disk: DiskId) -> Self {
        Self { disk, synced: Vec::new(), process: None }
    }

    pub fn running(&self) -> Option<&Witness> {
        self.process.as_ref().map(|it| &it.witness)
    }

    pub fn running_mut(&mut self) -> Option<&mut Witness> {
        self.process.as_mut().map(|it| &mut it.witness)
    }

    pub fn start(&mut self, id: WitnessId, incarnation: Incarnation) {
        let witness = Witness::start(WitnessStart { id, disk: self.disk, incarnation }, self.synced.clone());
        let (syncing, waiting, gathering, is_gathering) = Default::default();
        self.process = Some(WitnessProcess { witness, syncing, waiting, gathering, is_gathering });
    }

    /// Returns the part of the unfinished sync that has reached the disk.
    pub fn crash(&mut self, rng: &mut SimRng) -> Vec<Record> {
        let (mut records, _) = self.process.take().and_then(|it| it.syncing).unwrap_or_default();
        records.truncate(rng.number(0..=records.len()));
        self.store(&records);
        records
    }

    pub fn answer(&mut self, from: LaneAddress, request: MarkRequest) {
        if let Some(process) = &mut self.process {
            process.waiting.push((from, process.witness.answer(request)));
        }
    }

    pub fn work(&mut self) -> Option<Work> {
        let process = self.process.as_mut().filter(|it| it.syncing.is_none() && !it.is_gathering)?;
        if !process.witness.has_unsynced() {
            return Some(Work::Send(mem::take(&mut process.waiting)));
        }
        process.is_gathering = true;
        process.gathering.pause().map(Work::Gather).or_else(|| self.begin_sync())
    }

    pub fn begin_sync(&mut self) -> Option<Work> {
        let process = self.process.as_mut().filter(|it| it.is_gathering)?;
        process.is_gathering = false;
        process.syncing = Some((process.witness.take_unsynced(), mem::take(&mut process.waiting)));
        Some(Work::Sync)
    }

    pub fn finish_sync(&mut self, took: Duration) -> (Vec<Record>, Vec<Reply>) {
        if let Some(process) = &mut self.process {
            process.gathering.note_sync(took);
            // A machine may have been reverted into a pause.
            process.is_gathering = false;
        }
        let done = self.process.as_mut().and_then(|it| it.syncing.take()).unwrap_or_default();
        self.store(&done.0);
        done
    }

    pub fn synced(&self) -> &[Record] {
        &self.synced
    }

    fn store(&mut self, records: &[Record]) {
        for record in records {
            self.synced
                .retain(|old| !matches!((old, record), (Record::Mark(a, _), Record::Mark(b, _)) if a == b));
            self.synced.push(record.clone());
        }
    }
}
