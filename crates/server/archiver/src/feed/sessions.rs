//! The connections on which the feed is read from other nodes.
//!
//! The feed has its own, so that it never queues in front of a payment or a Raft message.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_mesh::CallSession;
use tollgate_topology::NodeId;

const MAX_IDLE_SESSIONS: usize = 1024;

/// Connections that are not in use, each with the time of its last answer, oldest first.
#[derive(Default)]
pub(super) struct PeerSessions(Mutex<VecDeque<(NodeId, Instant, CallSession)>>);

impl PeerSessions {
    pub fn take(&self, peer: NodeId) -> Option<CallSession> {
        let mut idle = self.0.lock();
        while idle.pop_front_if(|(_, since, _)| since.elapsed() > CallSession::KEPT_FOR / 2).is_some() {}
        let newest = idle.iter().rposition(|(to, ..)| *to == peer)?;
        idle.remove(newest).map(|(.., session)| session)
    }

    pub fn put(&self, peer: NodeId, session: CallSession) {
        let mut idle = self.0.lock();
        if idle.len() == MAX_IDLE_SESSIONS {
            idle.pop_front();
        }
        idle.push_back((peer, Instant::now(), session));
    }
}
