//! The receive path: reads frames from a link, and delivers them to the handler or relays them.

use std::{convert::Infallible, io, mem, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::{
    net::tcp::OwnedReadHalf,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};
use tollgate_topology::NodeId;

use crate::{
    MeshMessage, SendBatch,
    batch::HOP_PROBE,
    frame::{self, Frame, FrameKind},
    handshake::invalid,
    hub::Hub,
    keepalive::TICK,
    link::Link,
    trailer::Trailer,
};

const INBOX_BYTES: usize = 64 << 20;

/// Room for messages that the node has not finished with. Without room a link is not read, so TCP holds
/// the sender back, and in the end the sender's outbox drops.
pub struct Inbox(Arc<Semaphore>);

/// The whole frames of one read. Their room is free again when the last of their payloads is dropped.
struct Burst {
    bytes: Vec<u8>,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Burst {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Inbox {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(INBOX_BYTES)))
    }

    async fn take_in(&self, bytes: Vec<u8>, link: &Link) -> Bytes {
        let mut room = pin!(self.0.clone().acquire_many_owned(bytes.capacity() as u32));
        loop {
            match timeout(TICK, &mut room).await {
                Ok(room) => return Bytes::from_owner(Burst { bytes, _room: room.expect("never closed") }),
                // The node is slow, but the link is not dead, and neither end should think so.
                Err(_) => link.keepalive.lock().heard_messages(),
            }
        }
    }
}

/// Reads the link to `peer` until it fails.
pub async fn receive(
    hub: &Hub,
    peer: NodeId,
    link: &Link,
    mut socket: OwnedReadHalf,
) -> io::Result<Infallible> {
    let (mut pending, mut frames, mut messages) = (Vec::new(), Vec::new(), Vec::new());
    link.decrypt(&[], &mut pending)?;
    loop {
        let end = frame::parse(&pending, &mut frames).map_err(invalid)?;
        if pending.len() > end || frames.iter().any(|frame| frame.header.kind != FrameKind::Heard) {
            link.keepalive.lock().heard_messages();
        }
        if end > 0 {
            let rest = pending.split_off(end);
            let burst = hub.inbox.take_in(mem::replace(&mut pending, rest), link).await;
            sort(hub, peer, &burst, frames.drain(..), &mut messages);
            {
                let mut stats = hub.stats.lock();
                stats.bytes_received += end as u64;
                stats.messages_received += messages.len() as u64;
            }
            if !messages.is_empty() {
                hub.handler.deliver(messages.drain(..));
            }
        }
        link.read(&mut socket, &mut pending).await?;
        link.keepalive.lock().heard_answer();
    }
}

/// Picks out the messages for this node, and deals with the other frames.
fn sort(
    hub: &Hub,
    peer: NodeId,
    burst: &Bytes,
    frames: impl Iterator<Item = Frame>,
    messages: &mut Vec<MeshMessage>,
) {
    let mut batch = SendBatch::new(hub);
    // A follower on the beat has only one round in it, and its clients should not wait for that.
    let hurries_replies = hub.pacer.lock().is_follower_on_beat();
    for Frame { header, payload } in frames {
        let (from, lane_key) = (header.from, header.lane_key);
        // Passing on a frame in this node's own name would make it look as if it had come directly.
        if from == hub.config.node {
            continue;
        }
        if batch.peer(from).is_none() {
            hub.note_way_back(from, peer);
        }
        if header.to != hub.config.node {
            batch.relay(peer, header, &burst[payload]);
            continue;
        }
        if header.kind == FrameKind::Urgent {
            hub.load.count_bytes(payload.len());
        }
        match (header.kind, batch.peer(from)) {
            (FrameKind::Urgent | FrameKind::Lazy | FrameKind::Replication, _) => {
                messages.push(MeshMessage {
                    from,
                    relayed: from != peer,
                    is_hurried: header.kind == FrameKind::Replication
                        || hurries_replies && header.kind == FrameKind::Urgent,
                    lane_key,
                    payload: burst.slice(payload),
                });
            }
            (FrameKind::Probe, Some(writer)) if from == peer => {
                if !payload.is_empty() {
                    writer.round_trips.lock().hear_complaint(hub.now());
                }
                batch.echo(peer, header)
            }
            (FrameKind::Echo, Some(writer)) if from == peer => {
                let silence = writer.hop.lock().echoed(hub.now());
                silence.into_iter().for_each(|it| hub.echo_timeout.note(it));
                if lane_key != HOP_PROBE {
                    let own = Duration::from(hub.condition.lock().lateness);
                    let lateness = own + Duration::from(writer.condition().lateness);
                    writer.round_trips.lock().echoed(hub.now(), lateness);
                }
            }
            (FrameKind::NoWay, Some(writer)) if from == peer => {
                if let Some(to) = borsh::from_slice(&burst[payload]).ok().and_then(|it| batch.peer(it)) {
                    writer.hop.lock().note_refusal(hub.now(), to.node);
                }
            }
            (FrameKind::Heard, Some(writer)) if from == peer => {
                let (trailer, now) = (Trailer::parse(&burst[payload]).unwrap_or_default(), hub.now());
                writer.hear(now, trailer.condition);
                hub.clock.hear(now, trailer.clock_us);
                trailer.team.into_iter().for_each(|word| hub.hear_of_team(now, peer, word));
            }
            (FrameKind::Probe | FrameKind::Echo | FrameKind::NoWay | FrameKind::Heard, _) => {}
        }
    }
}
