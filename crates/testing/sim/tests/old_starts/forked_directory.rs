//! The directory beside a vouched clone. These tests run whole lanes, since a lane decides whose answers are held.

use std::collections::BTreeMap;
use std::{mem, time::Duration};

use tollgate_directory::{
    Credential, DirectoryCommand, Genesis, NodeProfile, NodeRole, Origin, Settings, TagKey,
};
use tollgate_known_bug::known_bug;
use tollgate_lane::{GroupReplay, Lane, LaneConfig, LaneMessage, LaneOutput, RoundOutcome};
use tollgate_payment::{Ledger, LedgerId, PublicKey};
use tollgate_sim::{DiskImage, DiskQueue, SimDisk};
use tollgate_topology::{Incarnation, Marks, NodeId, Now, Scope, Timestamp};

use crate::cluster::{Name, VOUCH, node};

const STEP: Duration = Duration::from_millis(5);

struct Process {
    lane: Lane<SimDisk>,
    disk: SimDisk,
    /// It stands still while the process is paused.
    now: Now,
}

/// Three nodes with one lane each, and a sound archive that holds only their marks.
struct Lanes {
    genesis: Genesis,
    processes: BTreeMap<Name, Process>,
    starts: u64,
    in_flight: Vec<(Name, NodeId, LaneMessage)>,
    archive: BTreeMap<NodeId, Marks>,
    /// The tokens that were asked for. A command's tag is its place here.
    asked: Vec<Name>,
    issued: Vec<Name>,
}

impl Lanes {
    fn form() -> Self {
        let profile = |name: Name| NodeProfile {
            name: name.into(),
            zone: name.into(),
            peer_address: format!("{name}:1"),
            api_address: format!("{name}:2"),
            role: NodeRole::Both,
        };
        let ledger = Ledger { id: LedgerId([0; 16]), issuer: PublicKey([0; 32]) };
        let profiles = ["a", "b", "c"].map(profile).into();
        let genesis = Genesis::lay_out(ledger, TagKey([7; 16]), profiles, 3, Vec::new(), Settings::default());
        let (processes, starts, in_flight, archive, asked, issued) = Default::default();
        let mut lanes =
            Self { genesis: genesis.unwrap(), processes, starts, in_flight, archive, asked, issued };
        ["a", "b", "c"].into_iter().for_each(|name| lanes.start(name, DiskImage::default()));
        lanes.run(&["a", "b", "c"], 5);
        lanes
    }

    fn start(&mut self, name: Name, image: DiskImage) {
        self.starts += 1;
        let disk = SimDisk { drive: Default::default(), lane: 0, lanes: 1 };
        disk.drive.borrow_mut().restore(image);
        disk.drive.borrow_mut().run = self.starts << 32;
        let origin = Origin { node: node(name), incarnation: Incarnation(self.starts), lane: 0, lanes: 1 };
        let config =
            LaneConfig { origin, seed: self.starts, wall_clock: Timestamp::ZERO, tuning: Default::default() };
        let (view, now) = (self.genesis.view(), Now::ZERO);
        let lane = Lane::start(config, &view, &self.genesis, disk.clone(), now, GroupReplay::run_in_turn);
        self.processes.insert(name, Process { lane: lane.unwrap(), disk, now });
    }

    fn image(&self, name: Name) -> DiskImage {
        self.processes[name].disk.drive.borrow().backup()
    }

    /// The other processes are paused meanwhile, and what is sent to them is lost.
    fn run(&mut self, running: &[Name], seconds: u64) {
        self.in_flight.retain(|(from, ..)| running.contains(from));
        for _ in 0..Duration::from_secs(seconds).as_millis() / STEP.as_millis() {
            let arriving = mem::take(&mut self.in_flight);
            running.iter().for_each(|name| self.turn(name, &arriving));
        }
    }

    fn turn(&mut self, name: Name, arriving: &[(Name, NodeId, LaneMessage)]) {
        let Process { lane, disk, now } = self.processes.get_mut(name).unwrap();
        *now += STEP;
        for (from, _, message) in arriving.iter().filter(|(_, to, _)| *to == node(name)) {
            lane.receive(*now, node(from), message.clone());
        }
        let jobs = mem::take(&mut disk.drive.borrow_mut().observations).len();
        for queue in [DiskQueue::Log, DiskQueue::Bulk].repeat(jobs) {
            let done = disk.drive.borrow_mut().work(0, queue);
            done.into_iter().for_each(|done| lane.disk_done(*now, done));
        }
        let mut output = LaneOutput::default();
        lane.poll(*now, &mut output);
        assert!(output.superseded.is_none(), "the script needs {name}, which has exited");
        self.in_flight.extend(output.messages.into_iter().map(|(to, message)| (name, to, message)));
        let confirmed = output.outcomes.iter().filter(|(_, outcome)| outcome.is_ok());
        self.issued.extend(confirmed.map(|(tag, _)| self.asked[*tag as usize]));

        if now.subsec_millis() == 0 {
            let marks = lane.statuses().filter_map(|it| Some((it.group, it.mark?)));
            self.archive.entry(node(name)).or_default().raise(marks);
        }
        for of in output.mark_reads {
            lane.take_marks(*now, of, Some(self.archive.get(&of).cloned().unwrap_or_default()));
        }
        if let Some(request) = output.round {
            self.archive.entry(node(name)).or_default().raise(request.marks.iter());
            let mut marks = Marks::default();
            request.nodes.iter().filter_map(|it| self.archive.get(it)).for_each(|it| marks.raise(it.iter()));
            let holders = request.search(&self.archive);
            lane.finish_round(*now, Some(RoundOutcome { marks, is_from_every_store: true, holders }));
        }
    }

    fn issue(&mut self, at: Name, token: Name) {
        let Process { lane, now, .. } = self.processes.get_mut(at).unwrap();
        let command = DirectoryCommand::Issue(Credential::new(token, [Scope::Pay], token));
        lane.command(*now, self.asked.len() as u64, command);
        self.asked.push(token);
    }

    fn assert_keeps_issued_tokens(&self) {
        let tokens = &self.processes["b"].lane.view().credentials;
        for token in &self.issued {
            assert!(tokens.iter().any(|it| it.name == *token), "the token `{token}` was issued, and is lost");
        }
    }

    fn assert_directory_serves(&mut self, running: &[Name]) {
        self.issue("b", "last");
        self.run(running, 10);
        assert!(self.issued.contains(&"last"), "the directory takes no command");
    }
}

/// While `c` is out of reach, `a` hangs, and its clone is vouched for and goes on with `b`.
fn go_on_with_a_clone() -> Lanes {
    let mut lanes = Lanes::form();
    lanes.start("a2", lanes.image("a"));
    lanes.processes.get_mut("a2").unwrap().lane.vouch(Now::ZERO, VOUCH);
    lanes.run(&["a2", "b"], 10);
    lanes.issue("b", "of the clone");
    lanes.run(&["a2", "b"], 5);
    assert_eq!(lanes.issued, ["of the clone"], "the script needs the clone's side to serve");
    lanes
}

/// The first `a` wakes, and reaches only `c`, which has never heard of the clone.
fn wake_beside_c(lanes: &mut Lanes) {
    lanes.run(&["a", "c"], 5);
    lanes.issue("c", "of the first");
    lanes.run(&["a", "c"], 5);
}

#[test]
fn a_token_is_kept_although_it_was_issued_beside_a_vouched_clone() {
    let mut lanes = go_on_with_a_clone();
    wake_beside_c(&mut lanes);
    lanes.run(&["a2", "b", "c"], 30);
    lanes.assert_directory_serves(&["a2", "b", "c"]);
    known_bug("vouched-clone-forks-the-directory", "`of the first` was issued, and is lost", || {
        lanes.assert_keeps_issued_tokens()
    });
}

#[test]
fn control_the_first_process_never_wakes() {
    let mut lanes = go_on_with_a_clone();
    lanes.run(&["a2", "b", "c"], 30);
    lanes.assert_directory_serves(&["a2", "b", "c"]);
    lanes.assert_keeps_issued_tokens();
}

/// The clone is switched off, and `a` restarts on its first disk. So two replicas of three lack the leader's history.
#[test]
fn the_directory_goes_on_after_its_vouched_clone_is_switched_off() {
    let mut lanes = go_on_with_a_clone();
    wake_beside_c(&mut lanes);
    lanes.start("a", lanes.image("a"));
    lanes.run(&["a", "b", "c"], 30);
    known_bug("vouched-clone-forks-the-directory", "the directory takes no command", || {
        lanes.assert_directory_serves(&["a", "b", "c"])
    });
}
