//! Which start of each other node is the current one.
//!
//! Messages from an earlier start must not count, since its disk may since have forgotten what it acknowledged.
//! Incarnations are random and have no order, so we find the current one by sending a hello with a nonce.
//!
//! The nonce is drawn after the last reply arrived, so a process that echoes it was alive later than the start that we
//! knew until then. We therefore never go back to a start that has ended, however late its messages are. We can go back
//! to a start that was only paused, which [`crate::starts`] deals with.

use std::collections::BTreeMap;

use rand::{Rng, rngs::StdRng};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{GroupId, Incarnation, NodeId, Now};

use crate::timeouts::HELLO_INTERVAL;

#[derive(Default)]
pub(crate) struct Incarnations(BTreeMap<NodeId, PeerIncarnation>);

#[derive(Default)]
struct PeerIncarnation {
    /// The peer's current incarnation, and the time of the last reply that confirmed it.
    current: Option<(Incarnation, Now)>,
    nonce: Option<u64>,
    /// When each group may next send a hello. A hello takes the same route as its group's messages, so one group whose
    /// hellos are lost must not hold back those of the others.
    next_hello: BTreeMap<GroupId, Now>,
}

impl Incarnations {
    pub fn current(&self, node: NodeId) -> Option<Incarnation> {
        self.confirmed_since(node, Now::ZERO)
    }

    pub fn confirmed_since(&self, node: NodeId, since: Now) -> Option<Incarnation> {
        let (incarnation, confirmed) = self.0.get(&node)?.current?;
        (confirmed >= since).then_some(incarnation)
    }

    /// The nonce for a hello, unless one went out just now.
    pub fn hello(&mut self, now: Now, node: NodeId, group: GroupId, random: &mut StdRng) -> Option<u64> {
        let peer = self.0.entry(node).or_default();
        let group = if planted(Bug::PaceHellosByNode) { GroupId::DIRECTORY } else { group };
        peer.next_hello.retain(|_, due| now < *due);
        (!peer.next_hello.contains_key(&group)).then(|| {
            peer.next_hello.insert(group, now + HELLO_INTERVAL);
            *peer.nonce.get_or_insert_with(|| random.next_u64())
        })
    }

    /// Returns whether the reply showed a start that is new to us.
    pub fn take_hello_reply(&mut self, now: Now, node: NodeId, sender: Incarnation, nonce: u64) -> bool {
        let Some(peer) = self.0.get_mut(&node).filter(|peer| peer.nonce == Some(nonce)) else { return false };
        peer.nonce = None;
        peer.current.replace((sender, now)).is_none_or(|(earlier, _)| earlier != sender)
    }
}
