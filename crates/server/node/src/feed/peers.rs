//! Reading the feed from a replica on another node.
//!
//! It travels on connections of its own, so that it never queues in front of a payment or a Raft message.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tollgate_mesh::CallSession;
use tollgate_topology::NodeId;

use super::pace::{PacedRead, RecordSource};
use super::spool::{SpoolAnswer, SpoolQuery};
use crate::node::{Node, PeerCall};

pub(super) const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const MAX_IDLE_SESSIONS: usize = 1024;

/// Connections that are not in use, each with the time of its last answer, oldest first.
#[derive(Default)]
pub(super) struct PeerSessions(Mutex<VecDeque<(NodeId, Instant, CallSession)>>);

impl PeerSessions {
    fn take(&self, peer: NodeId) -> Option<CallSession> {
        let mut idle = self.0.lock();
        while idle.pop_front_if(|(_, since, _)| since.elapsed() > CallSession::KEPT_FOR / 2).is_some() {}
        let newest = idle.iter().rposition(|(to, ..)| *to == peer)?;
        idle.remove(newest).map(|(.., session)| session)
    }

    fn put(&self, peer: NodeId, session: CallSession) {
        let mut idle = self.0.lock();
        if idle.len() == MAX_IDLE_SESSIONS {
            idle.pop_front();
        }
        idle.push_back((peer, Instant::now(), session));
    }
}

/// `None` if the peer does not answer in time.
pub(super) async fn read_at(
    node: &Node,
    peer: NodeId,
    query: SpoolQuery,
    read: &mut PacedRead<'_>,
) -> Option<SpoolAnswer> {
    let request = borsh::to_vec(&PeerCall::ReadSpool(query)).expect("a vector takes any bytes");
    let call = async {
        let mut session = match node.feed.peers.take(peer) {
            Some(session) => session,
            None => {
                let address = node.view.borrow().node(peer)?.profile.peer_address.clone();
                CallSession::open(&node.identity, node.config.peer_ip(), &address).await.ok()?
            }
        };
        let answer = session.call(&request).await.ok()?;
        node.feed.peers.put(peer, session);
        Some(answer)
    };
    let answer = timeout(ANSWER_WITHIN, call).await.ok()??;
    read.count(RecordSource::Peer, answer.len());
    borsh::from_slice(&answer).ok()
}
