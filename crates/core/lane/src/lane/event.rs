//! What a lane can be told, besides clients' requests and other lanes' messages.

use std::ops::Range;

use tollgate_archive_rules::{StreamCursor, Written};
use tollgate_directory::{Alarm, DirectoryCommand, DiskUsage, MemoryUsage, Traffic};
use tollgate_ledger::{Op, UploadOutcome};
use tollgate_multiraft::disk::{Disk, DiskDone, History};
use tollgate_payment::PaymentId;
use tollgate_probe::{Bug, planted};
use tollgate_topology::{ClientId, GroupChange, GroupId, NodeId, Now, OwnSlowness};
use tollgate_validator::ArchiveAnswer;
use tollgate_witness_rules::{Abandonment, LastResort, MarkReply};

use super::Lane;
use crate::clocks::Machine;
use crate::witnesses::{HeldOutcome, WitnessRequest};
use crate::{HomeReplica, LaneMessage, LocateCaller, RecordPlace, SealOutcome, SearchPurpose};

/// A `u64` that comes first is a tag, which pairs a question with its answer.
pub enum LaneEvent {
    Disk(DiskDone),
    /// The caller must have checked that the reply comes from the witness that it names.
    MarkReply(MarkReply),

    /// Ends in exactly one outcome.
    Command(u64, Box<DirectoryCommand>),
    /// See [`tollgate_validator::Validator::ask_shard`].
    AskShard(u64, ClientId, Box<Op>),
    /// Asks a node for an audit of its replica. The request or its response may be lost or duplicated, as may those of the next two.
    Inspect(u64, NodeId, GroupId),
    /// Passes an operator's statement to a node.
    Abandon(u64, NodeId, LastResort),
    /// The lost nodes, and every abandonment that the archive has a note of.
    Rebuild(Vec<NodeId>, Vec<Abandonment>),
    /// Asks the payment's home where its record is.
    Locate(u64, PaymentId, HomeReplica),
    /// It is ignored unless this lane leads the group. The directory's orders are handled the same way.
    Order(GroupChange),
    /// Gives away every leadership, and takes none from now on.
    HandOver,

    Uploaded(GroupId, UploadOutcome),
    Sealed(SealOutcome),
    Witnessed(WitnessRequest),
    ArchiveAnswer(u64, ArchiveAnswer),
    SpoolRead(LocateCaller, RecordPlace),
    /// `None` if the search has failed.
    CursorFound(Box<(SearchPurpose, Option<StreamCursor>)>),

    /// The memory use of the whole node, not of this lane alone.
    Memory(MemoryUsage),
    /// No shard may grow on a disk that is nearly full, and none be copied to it. This lane's snapshots may write `snapshot_room`
    /// bytes until it is next told, and its checkpoints that make room `checkpoint_room`.
    DiskSpace {
        is_full: bool,
        checkpoint_room: u64,
        snapshot_room: Option<u64>,
    },
    /// Whether the disk cannot take the pages of the spools quickly enough.
    DiskSlow(bool),
    /// Leaders hand over to followers on nodes that are clearly quicker.
    Slowness(OwnSlowness),
    /// While this is set, the node's replicas count as slower than any others, and so lead only if no other can.
    UnfitToLead(bool),
    /// The directory gives a group new witnesses only once its nodes have saved their addresses.
    SavedViewVersion(u64),
    /// The node's version and commit. The lane only passes this and the next three on to the directory.
    Build(String),
    Traffic(Box<Traffic>),
    Alarms(Vec<Alarm>),
    DiskUsage(DiskUsage),
}

impl<D: Disk + History + 'static> Lane<D> {
    pub fn handle(&mut self, now: Now, event: LaneEvent) {
        let asker = self.me;
        match event {
            LaneEvent::Disk(DiskDone::ExpiredRead(rows)) => self.sealing.read = Some(rows),
            LaneEvent::Disk(done) => self.host.disk_done(now, done),
            LaneEvent::MarkReply(reply) if reply.asker.lane != self.me.lane => {}
            LaneEvent::MarkReply(reply) => {
                self.clocks.hear(now, Machine::Witness(reply.from.id), reply.wall_clock);
                self.host.take_mark_reply(now, reply)
            }
            LaneEvent::Command(tag, command) => self.agent.command(now, tag, *command),
            LaneEvent::AskShard(tag, client, op) => self.validator.ask_shard(now, tag, client, *op),
            LaneEvent::Inspect(tag, node, group) => {
                self.outbox.push((node, LaneMessage::Inspect { group, asker, tag }))
            }
            LaneEvent::Abandon(tag, node, resort) => {
                self.outbox.push((node, LaneMessage::Abandon { lane: 0, asker, tag, resort: resort.into() }))
            }
            LaneEvent::Rebuild(lost, abandonments) => self.host.rebuild_without(&lost, abandonments),
            LaneEvent::Locate(tag, payment, whom) => {
                self.locate(now, LocateCaller { asker, tag }, payment, whom)
            }
            LaneEvent::Order(order) => self.host.order(now, order),
            LaneEvent::HandOver => {
                self.report.stopping = true;
                self.host.hand_over();
                self.agent.hurry();
            }
            LaneEvent::Uploaded(group, outcome) => self.finish_upload(now, group, outcome),
            LaneEvent::Sealed(outcome) => self.finish_seal(now, outcome),
            LaneEvent::Witnessed(WitnessRequest { leader, group, written }) => {
                self.outbox.push((leader, LaneMessage::Witnessed(group, written)))
            }
            LaneEvent::ArchiveAnswer(tag, answer) => self.validator.take_archive_answer(tag, answer),
            LaneEvent::SpoolRead(caller, place) if caller.asker == asker => {
                self.receive(now, asker.node, LaneMessage::Located(caller, place))
            }
            LaneEvent::SpoolRead(caller, place) => {
                self.outbox.push((caller.asker.node, LaneMessage::Located(caller, place)))
            }
            LaneEvent::CursorFound(found) => self.outbox.extend(self.comparisons.finish(found.0, found.1)),
            LaneEvent::Memory(memory) => self.quotas.set_memory(memory),
            LaneEvent::DiskSpace { is_full, checkpoint_room, snapshot_room } => {
                self.spools.set_disk_full(is_full);
                self.host.set_disk_full(is_full, checkpoint_room, snapshot_room);
            }
            LaneEvent::DiskSlow(is_slow) => self.spools.set_disk_slow(is_slow),
            LaneEvent::Slowness(slowness) => self.slowness = Some(slowness),
            LaneEvent::UnfitToLead(is_unfit) => self.is_unfit_to_lead = is_unfit,
            LaneEvent::SavedViewVersion(version) => self.report.saved_view_version = version,
            LaneEvent::Build(build) => self.report.build = build,
            LaneEvent::Traffic(traffic) => self.report.traffic = traffic,
            LaneEvent::DiskUsage(disk) => self.report.disk = Some(disk),
            LaneEvent::Alarms(alarms) => self.report.alarms = alarms,
        }
    }

    fn locate(&mut self, now: Now, caller: LocateCaller, payment: PaymentId, whom: HomeReplica) {
        if let HomeReplica::Here(group) = whom {
            return self.receive(now, self.me.node, LaneMessage::Locate { group, payment, caller });
        }
        let route = self.validator.map().route(payment.prefix());
        let leader = route.serving_node().or_else(|| route.membership.nodes().next());
        let node = match whom {
            HomeReplica::Follower(turn) => {
                Vec::from_iter(route.membership.nodes().filter(|&it| Some(it) != leader))
                    .into_iter()
                    .cycle()
                    .nth(turn)
            }
            _ => None,
        }
        .or(leader);
        self.outbox
            .extend(node.map(|node| (node, LaneMessage::Locate { group: route.group, payment, caller })));
    }

    fn finish_seal(&mut self, now: Now, outcome: SealOutcome) {
        if !outcome.is_sealed || planted(Bug::SealUnwitnessed) {
            return self.release(now, outcome.group, HeldOutcome::Seal(outcome), true);
        }
        let (range, Range { start, end }) = (outcome.part.range, &outcome.part.expiries);
        let written = Written::Sealed { range, expiries: start.0..end.0 };
        self.witnesses.hold(now, self.me.node, outcome.group, written, HeldOutcome::Seal(outcome));
    }

    fn finish_upload(&mut self, now: Now, group: GroupId, outcome: UploadOutcome) {
        let held = HeldOutcome::Upload(outcome);
        match outcome {
            UploadOutcome::Stored { start, end } if !planted(Bug::TrimUnwitnessed) => {
                self.witnesses.hold(now, self.me.node, group, Written::Segment { start, end }, held)
            }
            _ => self.release(now, group, held, true),
        }
    }
}
