//! Carrying an operator's vouch to the processes that are running now.
//!
//! The directory takes no part, since it may be among the groups that wait for the vouch. The agent that got the
//! command asks each node which start is running, and then vouches for that start by name. So no later start, whose
//! disk the operator has not seen, can take the vouch, however late a message is.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_topology::{NodeId, Now};

use crate::timeouts::{VOUCH_RESEND_EVERY, VOUCH_WITHIN};
use crate::{AgentEvent, CommandError, CommandReply, DirectoryMessage, Origin, message::RequestId};

pub(crate) struct Vouching {
    id: RequestId,
    tag: u64,
    seconds: u32,
    /// `None` until the node has answered.
    nodes: BTreeMap<NodeId, Option<Running>>,
    /// The error to return if no node takes the vouch.
    refusal: CommandError,
    pub send_at: Now,
    deadline: Now,
}

/// The first start of a node that answered, and those of its lanes that have yet to accept the vouch.
struct Running {
    origin: Origin,
    lanes: BTreeSet<u8>,
}

impl Vouching {
    pub fn new(now: Now, id: RequestId, tag: u64, nodes: Vec<NodeId>, seconds: u32) -> Self {
        let nodes = nodes.into_iter().map(|node| (node, None)).collect();
        Self {
            id,
            tag,
            seconds,
            nodes,
            refusal: CommandError::NotRunning,
            send_at: now,
            deadline: now + VOUCH_WITHIN,
        }
    }

    pub fn record_reply(&mut self, now: Now, from: Origin, is_taken: bool) {
        match self.nodes.get_mut(&from.node) {
            Some(Some(running)) if is_taken => _ = running.lanes.remove(&from.lane),
            Some(unknown @ None) => {
                *unknown = Some(Running { origin: from, lanes: (0..from.lanes).collect() });
                self.send_at = now;
            }
            _ => {}
        }
    }

    /// Stops waiting for a node that has replicas in doubt, which the vouch does not cover.
    pub fn leave_out(&mut self, node: NodeId) {
        self.nodes.remove(&node);
        self.refusal = CommandError::InDoubt;
    }

    /// Sends the messages that are due, or the outcome. Returns whether the command is still under way.
    pub fn tick(&mut self, now: Now, events: &mut Vec<AgentEvent>) -> bool {
        let has_taken = |running: &Option<Running>| running.as_ref().is_some_and(|it| it.lanes.is_empty());
        if now >= self.deadline || self.nodes.values().all(has_taken) {
            let nodes =
                Vec::from_iter(self.nodes.iter().filter(|(_, it)| has_taken(it)).map(|(&node, _)| node));
            let outcome =
                if nodes.is_empty() { Err(self.refusal.clone()) } else { Ok(CommandReply::Vouched(nodes)) };
            events.push(AgentEvent::Outcome(self.tag, outcome));
            return false;
        }
        if now >= self.send_at {
            self.send_at = now + VOUCH_RESEND_EVERY;
            for (&node, running) in &self.nodes {
                let to = running.as_ref().map(|it| it.origin.incarnation);
                let vouch = DirectoryMessage::Vouch { id: self.id, to, seconds: self.seconds };
                let lanes = running.as_ref().map_or([0].into(), |it| it.lanes.clone());
                events.extend(lanes.into_iter().map(|lane| AgentEvent::Send((node, lane, vouch.clone()))));
            }
        }
        true
    }
}
