//! Teams of three lanes that take their turns on one beat, as busy two-core machines do.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::BorshSerialize;
use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use tollgate_directory::{Genesis, NodeProfile, NodeRole, Origin, Settings, WitnessProfile};
use tollgate_lane::{GroupReplay, Lane, LaneConfig, LaneEvent, LaneMessage, LaneOutput, LaneTuning};
use tollgate_ledger::TagKey;
use tollgate_payment::{
    ClientRequest, ClientResponse, Ledger, LedgerId, Payment, PaymentId, PublicKey, Verdict,
};
use tollgate_topology::{ClientId, GroupId, Incarnation, NodeId, Now, RangeMap, Timestamp};
use tollgate_witness_rules::{DiskId, MarkReply, Witness, WitnessId, WitnessStart};

use crate::disk::QuickDisk;

pub const FOUNDED_S: u32 = 1_800_000_000;
const STEP: Duration = Duration::from_millis(1);
/// In the first step of a beat followers take their clients' requests. Leaders have their round in the second, and make entries in the third.
const BEAT_STEPS: u32 = 6;
pub const BEATS_PER_S: usize = 1000 / BEAT_STEPS as usize;
const FRAME_HEADER_BYTES: usize = 14;

struct Node {
    lane: Lane<QuickDisk>,
    disk: QuickDisk,
    output: LaneOutput,
    /// The leader of its team.
    leader: NodeId,
    requests: Vec<ClientRequest<Payment>>,
    mail: Vec<Letter>,
    /// The witnesses reply by its next turn.
    replies: Vec<MarkReply>,
}

struct Letter {
    from: NodeId,
    due: u32,
    is_hurried: bool,
    bytes: Bytes,
}

#[derive(Default)]
pub struct Costs {
    pub accepted: u64,
    pub leaders: Duration,
    pub followers: Duration,
    /// For each kind of message, how many were sent, and their bytes on all the links that they crossed.
    pub traffic: BTreeMap<&'static str, (u64, u64)>,
}

pub struct Cluster {
    nodes: Vec<Node>,
    witnesses: Vec<Witness>,
    map: RangeMap,
    step: u32,
    is_measuring: bool,
    /// Requests and replies take so many more steps.
    pub delay: u32,
    pub clients_route: bool,
    pub costs: Costs,
}

impl Cluster {
    pub fn new(nodes: usize, shards_of_a_team: usize) -> Self {
        let profile = |number: usize| NodeProfile {
            name: number.to_string(),
            zone: (number % 3).to_string(),
            peer_address: format!("{number}:1"),
            api_address: format!("{number}:2"),
            role: NodeRole::Both,
        };
        let ledger = Ledger { id: LedgerId([0; 16]), issuer: PublicKey([0; 32]) };
        let (profiles, replicas_per_node) = ((0..nodes).map(profile).collect(), Some(shards_of_a_team as u32));
        let settings = Settings { balancing: false, replicas_per_node, ..Settings::default() };
        let genesis = Genesis::lay_out(ledger, TagKey([1; 16]), profiles, 3, Vec::new(), settings).unwrap();
        let founder = |NodeProfile { name, zone, peer_address, .. }| {
            (WitnessProfile { name, zone, peer_address }, DiskId(0))
        };
        let genesis = genesis.with_witnesses((nodes..nodes + 9).map(profile).map(founder).collect()).unwrap();
        let start = |id| WitnessStart { id: WitnessId(id), disk: DiskId(0), incarnation: Incarnation(1) };
        let mut witnesses = Vec::from_iter((1..=9).map(|id| Witness::start(start(id), Vec::new())));
        witnesses.iter_mut().for_each(|witness| witness.take_archived([]));
        let mut tuning = LaneTuning::default();
        tuning.replica.proposal_gap = Duration::ZERO;
        tuning.ledger.sampling = tollgate_trace::Sampling::one_in(1024);
        let node = |id: u32| {
            let origin = Origin { node: NodeId(id), incarnation: Incarnation(id.into()), lane: 0, lanes: 1 };
            let wall_clock = wall_clock(Now::ZERO);
            let config = LaneConfig { origin, seed: id.into(), wall_clock, tuning: tuning.clone() };
            let (disk, view) = (QuickDisk::with_room_for(5_400_000 / nodes.max(54)), genesis.view());
            let lane =
                Lane::start(config, &view, &genesis, disk.clone(), Now::ZERO, GroupReplay::run_in_turn)
                    .unwrap();
            let routes = genesis.first_routes(origin.node, 1);
            let leader =
                routes.iter().find(|it| it.group != GroupId::DIRECTORY).and_then(|it| it.leader).unwrap();
            let (output, requests, mail, replies) = Default::default();
            Node { lane, disk, output, leader, requests, mail, replies }
        };
        let nodes = (1..=nodes as u32).map(node).collect();
        Self {
            nodes,
            witnesses,
            map: genesis.view().shards,
            step: 0,
            is_measuring: false,
            delay: 0,
            clients_route: true,
            costs: Costs::default(),
        }
    }

    /// Gives the request to the first or the second follower of the payment's home, or of any shard if clients do not route.
    pub fn ask(&mut self, payment: PaymentId, request: ClientRequest<Payment>) {
        let any = u32::from_le_bytes(*payment.0[24..].first_chunk().expect("an ID is longer"));
        let members = self.map.route(if self.clients_route { payment.prefix() } else { any }).membership.nodes();
        let mut followers = members.filter(|&it| self.nodes[index(it)].leader != it);
        let follower = followers.nth(usize::from(payment.0[20] % 2)).expect("a team has one leader");
        drop(followers);
        self.nodes[index(follower)].requests.push(request);
    }

    pub fn begin_measuring(&mut self) {
        (self.costs, self.is_measuring) = (Costs::default(), true);
    }

    pub fn beat(&mut self) {
        for _ in 0..BEAT_STEPS {
            self.step += 1;
            for (leads, name) in [(true, "leaders"), (false, "followers")] {
                // A profile can then be sorted by the thread's name.
                if self.is_measuring {
                    _ = std::fs::write("/proc/thread-self/comm", name);
                }
                for id in (1..=self.nodes.len() as u32).map(NodeId) {
                    if (self.nodes[index(id)].leader == id) == leads {
                        self.take_turn(id, leads);
                    }
                }
            }
        }
        _ = std::fs::write("/proc/thread-self/comm", "lane_cost");
    }

    fn take_turn(&mut self, id: NodeId, leads: bool) {
        let (node, step, phase) = (&mut self.nodes[index(id)], self.step, (self.step - 1) % BEAT_STEPS);
        let is_round = if leads { matches!(phase, 1 | 2) } else { phase == 0 };
        let mail =
            Vec::from_iter(node.mail.extract_if(.., |it| it.due <= step && (is_round || it.is_hurried)));
        if !is_round && mail.is_empty() && node.replies.is_empty() && !node.disk.has_done() {
            return;
        }
        // What arrives has just been written, by the thread that decrypts it.
        let packet = Bytes::from(Vec::from_iter(mail.iter().map(|it| &it.bytes[..])).concat());
        let (mut buffer, mut sent) = (Vec::with_capacity(256 << 10), Vec::with_capacity(1024));
        let began = cpu_time();
        node.lane.hold_proposals(phase != 2);
        node.lane.hold_bundles(!is_round && node.replies.is_empty());
        node.turn(STEP * step, &mail, packet, &mut buffer, &mut sent);
        *(if leads { &mut self.costs.leaders } else { &mut self.costs.followers }) += cpu_time() - began;

        let accepted = ClientResponse::Submit(Verdict::Accepted);
        self.costs.accepted += node.output.responses.drain(..).filter(|it| it.1 == accepted).count() as u64;
        for (id, request) in node.output.mark_requests.drain(..) {
            let witness = &mut self.witnesses[id.0 as usize - 1];
            node.replies.push(MarkReply { wall_clock: wall_clock(STEP * step), ..witness.answer(request) });
            witness.take_unsynced();
        }
        let (mut bytes, own_leader) = (Bytes::copy_from_slice(&buffer), node.leader);
        for Sent { to, kind, may_relay, length } in sent {
            let recipient = &mut self.nodes[index(to)];
            let is_relayed = may_relay && recipient.leader != own_leader;
            let links =
                1 + if is_relayed { u32::from(!leads) + u32::from(recipient.leader != to) } else { 0 };
            let (count, size) = self.costs.traffic.entry(kind).or_default();
            (*count, *size) = (*count + 1, *size + u64::from(links) * (FRAME_HEADER_BYTES + length) as u64);
            let is_hurried = !may_relay || recipient.leader != to;
            recipient.mail.push(Letter {
                from: id,
                due: step + links + if may_relay { self.delay } else { 0 },
                is_hurried,
                bytes: bytes.split_to(length),
            });
        }
    }
}

struct Sent {
    to: NodeId,
    kind: &'static str,
    may_relay: bool,
    length: usize,
}

impl Node {
    #[inline(never)]
    fn turn(
        &mut self,
        now: Now,
        mail: &[Letter],
        mut packet: Bytes,
        buffer: &mut Vec<u8>,
        sent: &mut Vec<Sent>,
    ) {
        let Self { lane, disk, output, requests, replies, .. } = self;
        disk.take_done().into_iter().for_each(|done| lane.handle(now, LaneEvent::Disk(done)));
        replies.drain(..).for_each(|reply| lane.handle(now, LaneEvent::MarkReply(reply)));
        requests.iter().for_each(|request| lane.prefetch(request));
        for letter in mail {
            let payload = packet.split_to(letter.bytes.len());
            lane.receive(now, letter.from, LaneMessage::decode(&payload).unwrap());
        }
        for (tag, request) in (now.as_micros() as u64 * 1000..).zip(requests.drain(..)) {
            lane.ask(now, tag, ClientId(1), request);
        }
        lane.poll(now, wall_clock(now), output);
        output.spans.clear();
        output.effects.clear();
        for (to, message) in output.messages.drain(..) {
            let start = buffer.len();
            message.serialize(buffer).unwrap();
            let kind = match message {
                LaneMessage::Requests { .. } | LaneMessage::Bundle { .. } => "requests",
                LaneMessage::Replies { .. } | LaneMessage::ReplyBundle { .. } => "replies",
                _ => "replication and others",
            };
            sent.push(Sent { to, kind, may_relay: message.may_relay(), length: buffer.len() - start });
        }
    }
}

fn index(node: NodeId) -> usize {
    node.0 as usize - 1
}

fn wall_clock(now: Now) -> Timestamp {
    Timestamp((Duration::from_secs(FOUNDED_S.into()) + now).as_micros() as u64)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
