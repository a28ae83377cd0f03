//! Carrying an operator's vouch to the processes that it names.
//!
//! The directory takes no part, since it may be among the groups that wait for the vouch. It takes two commands. The
//! first asks each node which start is running, and has no effect. The second vouches for those starts by name. So no
//! later start, whose disk the operator has not seen, can take the vouch, however late a command or a message is.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_probe::{Bug, planted};
use tollgate_topology::{Incarnation, NodeId, Now};

use crate::timeouts::{VOUCH_RESEND_EVERY, VOUCH_WITHIN};
use crate::{AgentEvent, CommandError, CommandReply, DirectoryMessage, Origin, message::RequestId};

pub(crate) struct Vouching {
    id: RequestId,
    tag: u64,
    /// The starts that are vouched for. `None` if they are only being listed.
    named: Option<BTreeMap<NodeId, Incarnation>>,
    seconds: u32,
    /// `None` until the node has answered.
    nodes: BTreeMap<NodeId, Option<Running>>,
    /// The error to return if no node takes the vouch.
    refusal: CommandError,
    pub send_at: Now,
    deadline: Now,
}

/// The start of a node that has answered, and those of its lanes that have yet to accept the vouch.
struct Running {
    origin: Origin,
    lanes: BTreeSet<u8>,
}

impl Vouching {
    pub fn listing(now: Now, id: RequestId, tag: u64, nodes: Vec<NodeId>) -> Self {
        Self {
            id,
            tag,
            named: None,
            seconds: 0,
            nodes: nodes.into_iter().map(|node| (node, None)).collect(),
            refusal: CommandError::NotRunning,
            send_at: now,
            deadline: now + VOUCH_WITHIN,
        }
    }

    pub fn new(
        now: Now,
        id: RequestId,
        tag: u64,
        starts: BTreeMap<NodeId, Incarnation>,
        seconds: u32,
    ) -> Self {
        let listing = Self::listing(now, id, tag, starts.keys().copied().collect());
        Self { named: Some(starts), seconds, ..listing }
    }

    pub fn record_reply(&mut self, now: Now, from: Origin, is_taken: bool, is_in_doubt: bool) {
        let Some(running) = self.nodes.get_mut(&from.node) else { return };
        match (&self.named, running) {
            (None, running) => _ = running.get_or_insert(Running { origin: from, lanes: BTreeSet::new() }),
            (Some(named), _) if named[&from.node] != from.incarnation && !planted(Bug::VouchForAnyStart) => {}
            // The vouch does not cover replicas in doubt, so the node is not reported as vouched for.
            _ if is_in_doubt => {
                self.nodes.remove(&from.node);
                self.refusal = CommandError::InDoubt;
            }
            (_, Some(running)) if is_taken => _ = running.lanes.remove(&from.lane),
            (_, unknown @ None) => {
                *unknown = Some(Running { origin: from, lanes: (0..from.lanes).collect() });
                self.send_at = now;
            }
            _ => {}
        }
    }

    /// Sends the messages that are due, or the outcome. Returns whether the command is still under way.
    pub fn tick(&mut self, now: Now, events: &mut Vec<AgentEvent>) -> bool {
        let has_taken = |running: &Option<Running>| running.as_ref().is_some_and(|it| it.lanes.is_empty());
        if now >= self.deadline || self.nodes.values().all(has_taken) {
            let done = self.nodes.values().filter(|it| has_taken(it)).flatten();
            let starts = BTreeMap::from_iter(done.map(|it| (it.origin.node, it.origin.incarnation)));
            let outcome = match self.named {
                _ if starts.is_empty() => Err(self.refusal.clone()),
                None => Ok(CommandReply::Starts(starts)),
                Some(_) => Ok(CommandReply::Vouched(starts.into_keys().collect())),
            };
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
