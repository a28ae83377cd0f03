//! One lane, joined to the rest of the node. It takes a turn for each of the node's rounds of packets: it empties the mailbox,
//! polls the lane, and passes the effects on.
//!
//! A request or a reply must wait for a round anyway, so the lane does not wake for each one: a batch is what has arrived
//! since the last round. Replication has only a few links, and does not wait. An entry, an acknowledgement, a finished
//! sync or a witness's reply gets a turn between the rounds, which sends only replication, marks and responses to clients.
//!
//! On a timetable a beat has one or two rounds, and a team's leader makes its entries in a turn of their own.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use borsh::BorshSerialize;
use tollgate_admission::Closures;
use tollgate_admission::{CheckedBatch, CheckedRequest, LaneQueues, StreamRun};
use tollgate_archiver as archive;
use tollgate_directory::{CommandOutcome, Genesis, Origin};
use tollgate_lane::{
    GroupReplay, Inspection, Lane, LaneConfig, LaneEffect, LaneEvent, LaneMessage, LaneOutput, RecordPlace,
    ShardReply, Superseded,
};
use tollgate_mesh::{Round, SendOptions};
use tollgate_multiraft::disk::Corrupt;
use tollgate_process as process;
use tollgate_storage::LaneDisk;
use tollgate_topology::Now;
use tollgate_witness_rules::{MarkRequest, WitnessId};

use super::mailbox::{Mailbox, Turn};
use super::{
    applying::Applying, bell::Bell, callers::Callers, crowding::CROWDED, input::LaneInput,
    open_requests::OpenRequests, shared::LaneShared,
};
use crate::data_dir::die_of;

/// Each entry costs every replica a sync. So a leader makes one between two rounds only if it is this far from both, and
/// the lanes are not crowded.
const ENTRY_GAP: Duration = Duration::from_millis(4);

pub struct LaneRunner<'a> {
    shared: &'a LaneShared,
    index: usize,
    lane: Lane<LaneDisk>,
    /// The round that it has joined, and when that is due.
    round: Option<(Round<'a>, Instant)>,
    /// Empty between turns, and kept for its memory.
    inputs: Vec<LaneInput>,
    output: LaneOutput,
    open_requests: OpenRequests,
    commands: Callers<CommandOutcome>,
    inspections: Callers<Option<Inspection>>,
    locations: Callers<RecordPlace>,
    abandonments: Callers<()>,
    shard_replies: Callers<Option<ShardReply>>,
    /// When the leaders here were last allowed to make entries.
    last_entries: Instant,
    applying: Applying,
    earlier_polls: EarlierPolls,
    /// What the signature threads were last told of the validator's limits.
    closed: Closures,
    has_credit: bool,
}

/// A reply may have waited in a socket through a pause of this process, and be taken only some turns after it. So a reply is dated to a
/// poll that is at least 100 ms old.
struct EarlierPolls([Instant; 2]);

impl EarlierPolls {
    fn date(&mut self, poll: Instant) -> Instant {
        if poll >= self.0[1] + Duration::from_millis(100) {
            self.0 = [self.0[1], poll];
        }
        self.0[0]
    }
}

fn load(shared: &LaneShared, index: usize, genesis: &Genesis) -> Result<Lane<LaneDisk>, Corrupt> {
    let (lanes, count) = (shared.lanes.clone(), shared.lanes.count());
    let disk = shared.storage.lane(index, count, move |done| lanes.0[index].tell(LaneEvent::Disk(done)));
    let config = LaneConfig {
        origin: Origin {
            node: shared.id,
            incarnation: shared.incarnation,
            lane: index as u8,
            lanes: count as u8,
        },
        seed: rand::random(),
        wall_clock: process::wall_clock(),
        tuning: shared.tuning.clone(),
    };
    let known = shared.view.current();
    // More threads than cores, or the third of three shards would begin only when another had ended.
    let threads = (2 * shared.cores).div_ceil(count);
    let mut lane =
        Lane::start(config, &known, genesis, disk, shared.started.elapsed(), |it| run_replays(it, threads))?;
    lane.handle(shared.started.elapsed(), LaneEvent::Build(process::Build::of_process().to_string()));
    tracing::info!(lane = index, "loaded its replicas");
    Ok(lane)
}

/// A starting node has nothing else to do, so every core helps to restore its shards.
fn run_replays(replays: &mut [GroupReplay<LaneDisk>], threads: usize) -> Result<(), Corrupt> {
    let mut replays = Vec::from_iter(replays);
    // The longest must not be the last to begin.
    replays.sort_by_key(|it| Reverse(it.entries_left()));
    process::map_in_parallel(replays, threads, GroupReplay::run).into_iter().collect()
}

impl<'a> LaneRunner<'a> {
    /// Loads the lane's replicas, or ends the process.
    pub fn load(shared: &'a LaneShared, index: usize, genesis: &Genesis) -> Self {
        let lane = load(shared, index, genesis).unwrap_or_else(|corrupt| {
            let _ = tollgate_storage::mark_damaged(&shared.data_dir, &corrupt.0);
            die_of(corrupt.into())
        });
        Self {
            shared,
            index,
            lane,
            round: None,
            inputs: Vec::new(),
            output: LaneOutput::default(),
            open_requests: OpenRequests::default(),
            commands: Callers::default(),
            inspections: Callers::default(),
            locations: Callers::default(),
            abandonments: Callers::default(),
            shard_replies: Callers::default(),
            last_entries: Instant::now(),
            applying: Applying::default(),
            earlier_polls: EarlierPolls([Instant::now(); 2]),
            closed: Closures::default(),
            has_credit: true,
        }
    }

    /// The turn that the lane needs now. Otherwise it says when to ask again, and has `bell` rung if that should be sooner.
    pub fn next_turn(&mut self, bell: &'static Bell) -> Result<Turn, Instant> {
        let LaneShared { started, lanes, mesh, responses, .. } = self.shared;
        let (mailbox, now) = (&lanes.0[self.index], Instant::now());
        // A busy node's lane joins the round without waiting for input, which would wake it only to do so.
        if self.round.is_none() && mesh.round_due(self.index) <= now {
            let deadline = *started + self.lane.deadline();
            let deadline = responses.deadline().map_or(deadline, |it| it.min(deadline));
            if now < deadline && !mailbox.has_input(bell) {
                return Err(deadline);
            }
        }
        let (_, due) = *self.round.get_or_insert_with(|| {
            responses.send_overdue();
            (mesh.join_round(self.index), mesh.round_due(self.index))
        });
        let entries = mesh.next_entries(self.last_entries).filter(|&stop| stop.max(now) < due);
        let due = entries.unwrap_or(due);
        let turn = mailbox.turn_wanted(due, bell)?;
        Ok(if turn == Turn::Round && entries.is_some() { Turn::Entries } else { turn })
    }

    pub fn set_busy(&mut self, is_busy: bool) {
        self.lane.set_busy(is_busy);
    }

    /// The caller must send the `marks`, and then finish the round if it is returned, or else flush replication.
    pub fn take_turn(&mut self, turn: Turn, marks: &mut Vec<(WitnessId, MarkRequest)>) -> Option<Round<'a>> {
        let (mailbox, now) = (&self.shared.lanes.0[self.index], Instant::now());
        let is_far =
            |&(_, due): &(_, Instant)| self.last_entries + ENTRY_GAP <= now && now + ENTRY_GAP <= due;
        let has_time = Duration::from_micros(self.shared.meters.lane_wait_us.load(Relaxed).into()) < CROWDED;
        let stop = self.shared.mesh.next_entries(self.last_entries);
        let may_make_entries = match stop {
            Some(stop) => stop <= now,
            None => turn == Turn::Round || (has_time && self.round.as_ref().is_some_and(is_far)),
        };
        self.turn(mailbox, turn, may_make_entries, stop.is_some());
        mailbox.hurry_replication(stop.is_some() || self.shared.meters.is_in_haste.load(Relaxed));
        mailbox.expect_mark_replies(&self.output.mark_requests);
        marks.append(&mut self.output.mark_requests);
        self.round.take_if(|_| turn == Turn::Round).map(|(round, _)| round)
    }

    fn turn(&mut self, mailbox: &Mailbox, turn: Turn, may_make_entries: bool, is_on_beat: bool) {
        self.lane.hold_proposals(!may_make_entries);
        if may_make_entries {
            self.last_entries = Instant::now();
        }
        let mut inputs = std::mem::take(&mut self.inputs);
        match turn {
            Turn::Replication if !may_make_entries => mailbox.take_replication(&mut inputs),
            _ => mailbox.take(&mut inputs),
        }
        let now = self.shared.started.elapsed();
        // Client requests go last. Their payments reach the cache meanwhile, and they reuse the tasks that replies end.
        let is_from_client = |input: &LaneInput| matches!(input, LaneInput::Requests(_));
        for input in &inputs {
            if let LaneInput::Requests(batch) = input {
                batch.requests.iter().for_each(|request| self.lane.prefetch(&request.client_request));
            }
        }
        let may_commit =
            inputs.iter().any(|input| matches!(input, LaneInput::Event(LaneEvent::MarkReply(_))));
        self.lane.hold_bundles(is_on_beat && turn != Turn::Round && !may_commit);
        let is_follower_on_beat = self.shared.mesh.next_team_stop(Instant::now()).is_some();
        let acknowledges = inputs.iter().any(LaneInput::is_finished_sync);
        self.lane.hold_applying(self.applying.is_held(turn, is_follower_on_beat, acknowledges));
        if self.applying.wants_turn() {
            mailbox.want_remainder();
        }
        inputs.extract_if(.., |input| !is_from_client(input)).for_each(|input| self.take(now, input));
        inputs.drain(..).for_each(|input| self.take(now, input));
        self.inputs = inputs;
        self.poll();
        if may_commit {
            self.shared.mesh.note_commit();
        }
    }

    fn take(&mut self, now: Now, input: LaneInput) {
        let lane = &mut self.lane;
        match input {
            LaneInput::Requests(requests) => self.ask(now, requests),
            LaneInput::FromPeer(message) => match decode(&message) {
                Ok(decoded) => lane.receive(now, message.from, decoded),
                Err(error) => tracing::warn!(from = %message.from, %error, "dropping a message"),
            },
            LaneInput::FromLane(message) => lane.receive(now, self.shared.id, message),
            LaneInput::Event(event) => lane.handle(now, event),
            // It waited here while the lane was loading, and its caller has given up and may have acted on that.
            LaneInput::Command(_, reply) if reply.is_closed() => {}
            LaneInput::Command(command, reply) => {
                lane.handle(now, LaneEvent::Command(self.commands.add(reply), command))
            }
            LaneInput::Inspect(node, group, reply) => {
                lane.handle(now, LaneEvent::Inspect(self.inspections.add(reply), node, group))
            }
            LaneInput::Abandon(node, resort, reply) => {
                lane.handle(now, LaneEvent::Abandon(self.abandonments.add(reply), node, resort))
            }
            LaneInput::AskShard(client, op, reply) => {
                lane.handle(now, LaneEvent::AskShard(self.shard_replies.add(reply), client, op))
            }
            LaneInput::Locate(payment, whom, reply) => {
                lane.handle(now, LaneEvent::Locate(self.locations.add(reply), payment, whom))
            }
            LaneInput::ReadSpool { group, position, max_bytes, reply } => {
                _ = reply.send(lane.spool_tail(group, position, max_bytes));
            }
            LaneInput::Forgotten(group, payments, reply) => _ = reply.send(lane.forgotten(group, &payments)),
            LaneInput::Stats(reply) => _ = reply.send(lane.stats()),
        }
    }

    fn ask(&mut self, now: Now, CheckedBatch { started, runs, requests }: CheckedBatch) {
        let waited = (self.shared.started + now).saturating_duration_since(started);
        self.shared.meters.signatures.lock().record(waited, requests.len());
        let (dequeued, mut requests) =
            (started.saturating_duration_since(self.shared.started), requests.into_iter());
        for StreamRun { stream, arrived, length } in runs {
            let (number, party) = (stream.number, stream.party);
            let arrived = arrived.saturating_duration_since(self.shared.started);
            self.open_requests.expect(stream, &requests.as_slice()[..length]);
            for CheckedRequest { tag, cost, client_request } in requests.by_ref().take(length) {
                let key = self.open_requests.add(now, arrived, number, tag, cost);
                self.lane.ask(now, key, party, client_request);
                self.lane.note_admission(key, arrived..dequeued);
            }
        }
    }

    fn poll(&mut self) {
        let now = self.shared.started.elapsed();
        self.lane.stir(super::entropy::entropy());
        self.lane.poll(now, process::wall_clock(), &mut self.output);
        if let Some(Superseded { group, reported_by }) = self.output.superseded {
            let reported_by = tollgate_operator::names(self.lane.view(), [reported_by].into_iter());
            crate::superseded::exit(
                &self.shared.data_dir,
                &format!("{reported_by} has heard from it in group {group}"),
            );
        }
        self.send_messages();
        self.shared.spans.add(self.output.spans.drain(..));
        self.open_requests.answer(now, &mut self.output.responses, self.shared);
        let heard = self.earlier_polls.date(self.shared.started + now);
        if !self.output.contested.is_empty() {
            self.shared.screen.note_spent(heard, self.output.contested.drain(..));
        }
        // Only a node with one lane has team leaders.
        if self.index == 0 {
            self.shared.meters.is_catching_up.store(self.lane.is_catching_up(), Relaxed);
        }
        if self.lane.has_credit() != self.has_credit {
            self.has_credit = !self.has_credit;
            self.shared.screen.set_credit(self.index, self.has_credit);
        }
        if *self.lane.closures() != self.closed {
            self.closed = self.lane.closures().clone();
            self.shared.screen.close(self.index, self.closed.clone());
        }
        std::mem::take(&mut self.output.effects).into_iter().for_each(|effect| self.act_on(effect));
    }

    fn act_on(&mut self, effect: LaneEffect) {
        let archiver = &self.shared.archiver;
        match effect {
            LaneEffect::Upload(group, upload) => archive::start_upload(archiver, group, upload),
            LaneEffect::Seal(rows) => archive::start_seal(archiver, rows),
            LaneEffect::Witness(request) => archive::start_witnessing(archiver, request),
            LaneEffect::QueryArchive(tag, client, payment) => {
                archive::start_query(archiver, self.index, (tag, client, payment))
            }
            LaneEffect::ReadSpool(read) => archive::start_spool_read(archiver, read),
            LaneEffect::FindCursor(search) => archive::start_cursor_search(archiver, *search),
            LaneEffect::LackedWitnesses => archiver.doubt(),
            LaneEffect::ViewChanged => self.shared.view.publish(self.lane.view()),
            LaneEffect::Hub(node) => self.shared.mesh.set_own_hub(node),
            LaneEffect::Outcome(tag, outcome) => self.commands.reply(tag, *outcome),
            LaneEffect::ShardReply(tag, reply) => self.shard_replies.reply(tag, reply),
            LaneEffect::Inspected(tag, inspection) => self.inspections.reply(tag, inspection.map(|it| *it)),
            LaneEffect::Located(tag, place) => self.locations.reply(tag, place),
            LaneEffect::Abandoned(tag) => self.abandonments.reply(tag, ()),
            LaneEffect::PrepareRebuild(lost) => {
                let (visit, lanes, index) = (archiver.read_notes(), self.shared.lanes.clone(), self.index);
                archiver.spawn(async move {
                    match visit.await {
                        visit if visit.shows_every_abandonment() => {
                            lanes.0[index].tell(LaneEvent::Rebuild(lost, visit.notes.abandonments()))
                        }
                        visit => tracing::warn!(stores = ?visit.silent, "cannot rebuild without the archive"),
                    }
                });
            }
        }
    }

    fn send_messages(&mut self) {
        let LaneShared { id, lanes, mesh, .. } = self.shared;
        let mut batch = mesh.batch();
        for (to, message) in self.output.messages.drain(..) {
            if to == *id {
                lanes.0[lanes.index_of(message.lane_key())].post([LaneInput::FromLane(message)]);
            } else if batch.is_congested(to) || message.is_burst() && batch.fears_bursts() {
                for (traffic, part) in message.by_traffic() {
                    batch.send_as(traffic, to, part.lane_key(), options_for(&part), |it| encode(&part, it));
                }
            } else {
                batch.send(to, message.lane_key(), options_for(&message), |it| encode(&message, it));
            }
        }
    }
}

fn options_for(message: &LaneMessage) -> SendOptions {
    SendOptions { urgent: message.is_urgent(), may_relay: message.may_relay() }
}

fn encode(message: &LaneMessage, bytes: &mut Vec<u8>) {
    message.serialize(bytes).expect("a vector takes any bytes");
}

/// Only a direct link proves who sent a message, so votes and log entries must not come any other way.
fn decode(message: &tollgate_mesh::MeshMessage) -> anyhow::Result<LaneMessage> {
    let decoded = LaneMessage::decode(&message.payload)?;
    anyhow::ensure!(
        !message.relayed || decoded.may_relay(),
        "a message of this kind must not come through a relay"
    );
    Ok(decoded)
}

#[cfg(test)]
mod tests {
    use tollgate_topology::{GroupId, NodeId};

    use super::*;

    #[test]
    fn replies_in_the_first_turns_after_a_pause_are_dated_before_it() {
        let paused = Instant::now();
        let mut polls = EarlierPolls([paused; 2]);
        let after = |ms: u64| paused + Duration::from_millis(60_000 + ms);
        assert_eq!([0, 1, 99, 100].map(|ms| polls.date(after(ms))), [paused, paused, paused, after(0)]);
    }

    #[test]
    fn a_relay_cannot_pass_on_what_only_travels_directly() {
        let is_taken = |message: &LaneMessage, relayed| {
            let payload = borsh::to_vec(message).unwrap().into();
            decode(&tollgate_mesh::MeshMessage {
                from: NodeId(2),
                relayed,
                is_hurried: false,
                lane_key: 0,
                payload,
            })
            .is_ok()
        };
        let group = GroupId::shard(0, 0);
        assert!(is_taken(&LaneMessage::Probe { group, term: 1, lane: 0 }, true));
        assert!(is_taken(&LaneMessage::Full(group), false));
        assert!(!is_taken(&LaneMessage::Full(group), true));
    }
}
