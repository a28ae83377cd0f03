//! The messages that a host is about to send, and the start of each node that they are for.

use tollgate_topology::{GroupId, Incarnation, Membership, NodeId, Now, ReplicaId};

use super::draws::Draws;
use crate::incarnations::Incarnations;
use crate::message::{Envelope, MessageBody, Payload, ReplicaMessage};
use crate::starts::ReplicaStarts;

pub(crate) struct Outbox {
    sender: Incarnation,
    peers: Incarnations,
    /// A few other nodes, to ask whether a group has moved on.
    non_members: Vec<NodeId>,
    messages: Vec<(NodeId, ReplicaMessage)>,
}

impl Outbox {
    pub fn new(sender: Incarnation) -> Self {
        Self { sender, peers: Incarnations::default(), non_members: Vec::new(), messages: Vec::new() }
    }

    pub fn peers(&self) -> &Incarnations {
        &self.peers
    }

    pub fn send(&mut self, now: Now, to: NodeId, group: GroupId, body: MessageBody) {
        let sent_ms = (now - Now::ZERO).as_millis() as u64;
        self.messages.push((to, ReplicaMessage { group, sender: self.sender, sent_ms, body }));
    }

    pub fn post(&mut self, now: Now, group: GroupId, envelope: Envelope) {
        self.send(now, envelope.to.node, group, MessageBody::Envelope(envelope));
    }

    pub fn send_hello(&mut self, now: Now, draws: &mut Draws, node: NodeId, group: GroupId) {
        if let Some(nonce) = self.peers.hello(now, node, group, draws.random()) {
            self.send(now, node, group, MessageBody::Hello { nonce });
        }
    }

    /// Returns whether the reply showed a start of another node that is new to us. A node may send a hello to itself, and a leader
    /// that then forgot its own progress could not commit.
    pub fn take_hello_reply(&mut self, now: Now, node: NodeId, sender: Incarnation, nonce: u64) -> bool {
        self.peers.take_hello_reply(now, node, sender, nonce) && sender != self.sender
    }

    /// Addresses an envelope to the current start of the recipient's node. If that is unknown, it sends a hello
    /// instead, and the payload is dropped.
    pub fn address(
        &mut self,
        now: Now,
        draws: &mut Draws,
        (group, from, to): (GroupId, ReplicaId, ReplicaId),
        payload: Payload,
    ) -> Option<Envelope> {
        let recipient = self.peers.current(to.node);
        if recipient.is_none() {
            self.send_hello(now, draws, to.node, group);
        }
        Some(Envelope {
            recipient: recipient?,
            from,
            to,
            is_new_member: false,
            starts: ReplicaStarts::default(),
            slowness: None,
            is_fit_to_lead: false,
            compared: None,
            payload,
        })
    }

    pub fn reply(&mut self, now: Now, draws: &mut Draws, group: GroupId, to: &Envelope, payload: Payload) {
        if let Some(reply) = self.address(now, draws, (group, to.to, to.from), payload) {
            self.post(now, group, reply);
        }
    }

    pub fn set_non_members(&mut self, nodes: Vec<NodeId>) {
        self.non_members = nodes;
    }

    /// Asks nodes outside the group whether it has moved on.
    pub fn ask_non_members(&mut self, now: Now, group: GroupId, members: &Membership) {
        for node in Vec::from_iter(self.non_members.iter().copied().filter(|&it| members.on(it).is_none())) {
            self.send(now, node, group, MessageBody::MembershipQuery);
        }
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (NodeId, ReplicaMessage)> {
        self.messages.drain(..)
    }
}

#[test]
fn an_envelope_is_addressed_only_to_a_start_that_has_answered_a_hello() {
    let (mut outbox, mut draws) = (Outbox::new(Incarnation(1)), Draws::new(Incarnation(1), 0));
    let [from, to] = [1, 2].map(|node| ReplicaId { serial: 0, node: NodeId(node) });
    let mut recipient = |outbox: &mut Outbox| {
        let envelope =
            outbox.address(Now::ZERO, &mut draws, (GroupId::DIRECTORY, from, to), Payload::Outranked);
        envelope.map(|it| it.recipient)
    };
    assert_eq!(recipient(&mut outbox), None);
    let Some(MessageBody::Hello { nonce }) = outbox.drain().next().map(|(_, it)| it.body) else {
        panic!("no hello is sent")
    };
    assert!(!outbox.take_hello_reply(Now::ZERO, to.node, Incarnation(8), !nonce));
    assert!(outbox.take_hello_reply(Now::ZERO, to.node, Incarnation(9), nonce));
    assert_eq!(recipient(&mut outbox), Some(Incarnation(9)));
}
