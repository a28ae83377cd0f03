//! Another node: its address, its outbox, and the link that the outbox is flushed to.

use std::{mem, sync::Arc, time::Duration};

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use parking_lot::Mutex;
use tollgate_flow::{LinkQueue, LinkTraffic};
use tollgate_topology::{NodeId, Now};

use crate::{
    condition::Condition, frame::FrameHeader, handshake::STEP_WITHIN, link::Link, load::DirectRound,
    pacer::Class, relay::Hop, round_trips::RoundTrips,
};

/// An outbox takes no further message once it holds this much.
const MAX_OUTBOX_BYTES: usize = 16 << 20;
/// A congested link is written in parts of about this size, since nothing can overtake what has been written.
const SLICE_BYTES: usize = 16 << 10;
/// The most room that an empty outbox starts with.
const MAX_RESERVED_BYTES: usize = 64 << 10;
/// The pauses between failed dials.
const BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(10))
    .with_max_delay(Duration::from_millis(250))
    .without_max_times();

pub struct Peer {
    pub node: NodeId,
    pub hop: Mutex<Hop>,
    pub direct_round: DirectRound,
    pub round_trips: Mutex<RoundTrips>,
    /// What the peer said of itself in its last packet, and when that came.
    condition: Mutex<(Condition, Now)>,
    state: Mutex<PeerState>,
}

#[derive(Default)]
struct PeerState {
    address: String,
    outbox: Vec<u8>,
    messages: u64,
    /// The frames that came while the link was congested. They go after the outbox.
    backlog: LinkQueue<Vec<u8>>,
    /// The strongest reason to flush that the pacer has been told of.
    listed: Option<Class>,
    chosen: Option<ChosenLink>,
    /// It has been sent something urgent that no relay may carry.
    is_partner: bool,
    /// Includes the backoff after a failure.
    dialling: bool,
    /// Why the last dial failed and the pauses to come, until there is a link again.
    failure: Option<(String, ExponentialBackoff)>,
}

impl PeerState {
    fn is_congested(&self) -> bool {
        self.backlog.is_needed() || self.chosen.as_ref().is_some_and(|chosen| chosen.link.is_congested())
    }
}

struct ChosenLink {
    link: Arc<Link>,
    dialler: NodeId,
    since: Now,
}

pub enum PushOutcome {
    /// The caller must tell the pacer.
    List(Class),
    AlreadyListed,
    Dropped,
}

/// What the flusher must do.
pub enum Flush {
    Write(Arc<Link>, Vec<u8>),
    /// A part of the backlog. The flusher must come back for the rest.
    WritePart(Arc<Link>, Vec<u8>),
    Dial(String),
    Nothing,
}

impl Peer {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            hop: Mutex::default(),
            direct_round: DirectRound::default(),
            round_trips: Mutex::default(),
            condition: Mutex::default(),
            state: Mutex::default(),
        }
    }

    pub fn last_heard(&self) -> (Condition, Now) {
        *self.condition.lock()
    }

    pub fn condition(&self) -> Condition {
        self.last_heard().0
    }

    pub fn hear(&self, now: Now, condition: Condition) {
        *self.condition.lock() = (condition, now);
    }

    pub fn address(&self) -> String {
        self.state.lock().address.clone()
    }

    pub fn set_address(&self, address: String) {
        self.state.lock().address = address;
    }

    pub fn is_congested(&self) -> bool {
        self.state.lock().is_congested()
    }

    pub fn push(
        &self,
        now: Now,
        header: FrameHeader,
        (class, traffic): (Class, LinkTraffic),
        write: impl FnOnce(&mut Vec<u8>),
    ) -> PushOutcome {
        let state = &mut *self.state.lock();
        state.is_partner |= class == Class::Replication;
        let (is_congested, mut frame) = (state.is_congested() || traffic.is_request(), Vec::new());
        if !is_congested && state.outbox.len() >= MAX_OUTBOX_BYTES {
            return PushOutcome::Dropped;
        }
        if !header.append(if is_congested { &mut frame } else { &mut state.outbox }, write) {
            tracing::error!(to = %header.to, "dropped a message that is too long to send");
            return PushOutcome::Dropped;
        }
        frame.shrink_to_fit();
        if !is_congested {
            state.messages += u64::from(header.kind.is_message());
        } else if !state.backlog.push(now, traffic, frame.len(), frame) {
            return PushOutcome::Dropped;
        }
        if state.listed >= Some(class) {
            return PushOutcome::AlreadyListed;
        }
        state.listed = Some(class);
        PushOutcome::List(class)
    }

    /// Adds to `dropped` the messages that have gone stale.
    pub fn flush(&self, now: Now, dropped: &mut u64) -> Flush {
        let state = &mut *self.state.lock();
        state.listed = None;
        *dropped += state.backlog.drop_stale(now) as u64;
        if state.outbox.is_empty() && state.backlog.is_empty() {
            return Flush::Nothing;
        }
        if let Some(chosen) = state.chosen.as_ref().filter(|chosen| !chosen.link.is_congested()) {
            state.messages = 0;
            while state.outbox.len() < SLICE_BYTES
                && let Some(frame) = state.backlog.pop()
            {
                state.outbox.extend(frame);
            }
            // The next outbox is likely to be as large, and growing it step by step would copy it repeatedly.
            let next = Vec::with_capacity(state.outbox.len().min(MAX_RESERVED_BYTES).next_power_of_two());
            let write = if state.backlog.is_empty() { Flush::Write } else { Flush::WritePart };
            return write(chosen.link.clone(), mem::replace(&mut state.outbox, next));
        }
        // Senders need not list it again: whoever ends the congestion or the dial will.
        state.listed = Some(Class::Replication);
        if state.chosen.is_some() || mem::replace(&mut state.dialling, true) {
            return Flush::Nothing;
        }
        Flush::Dial(state.address.clone())
    }

    pub fn has_link(&self) -> bool {
        self.state.lock().chosen.is_some()
    }

    pub fn is_unreachable(&self) -> bool {
        self.state.lock().failure.is_some()
    }

    /// Whether it is being dialled again and again, though relays may carry all that it is sent.
    pub fn is_redialled_for_requests(&self) -> bool {
        let state = self.state.lock();
        state.dialling && state.failure.is_some() && !state.is_partner
    }

    /// Empties the outbox, whose messages are stale by now. Returns how many there were, and how long to
    /// wait before [`Peer::dial_ended`].
    pub fn dial_failed(&self, error: String) -> (u64, Duration) {
        let state = &mut *self.state.lock();
        if state.chosen.is_some() {
            return (0, Duration::ZERO);
        }
        let last = state.failure.take();
        if last.as_ref().is_none_or(|(known, _)| *known != error) {
            tracing::warn!(peer = %self.node, address = state.address, error, "cannot reach a peer");
        }
        let mut pauses = last.map_or_else(|| BACKOFF.build(), |(_, pauses)| pauses);
        let backoff = pauses.next().expect("the pauses never end");
        state.failure = Some((error, pauses));
        state.outbox = Vec::new();
        (mem::take(&mut state.messages) + mem::take(&mut state.backlog).len() as u64, backoff)
    }

    pub fn dial_ended(&self) {
        self.state.lock().dialling = false;
    }

    /// A new link replaces the old, whose other end has probably restarted. But when dials cross, both
    /// ends keep the one that the lower ID dialled. The other is still read until it falls idle, so
    /// nothing is lost, even if the ends choose differently.
    pub fn link_up(&self, now: Now, link: &Arc<Link>, dialler: NodeId) {
        let mut state = self.state.lock();
        if state.failure.take().is_some() {
            tracing::info!(peer = %self.node, "reached a peer again");
        }
        if !state.chosen.as_ref().is_some_and(|old| old.dialler < dialler && now < old.since + STEP_WITHIN) {
            state.chosen = Some(ChosenLink { link: link.clone(), dialler, since: now });
        }
    }

    pub fn link_down(&self, link: &Arc<Link>) {
        self.state.lock().chosen.take_if(|chosen| Arc::ptr_eq(&chosen.link, link));
    }

    pub fn has_chosen(&self, link: &Arc<Link>) -> bool {
        self.state.lock().chosen.as_ref().is_some_and(|chosen| Arc::ptr_eq(&chosen.link, link))
    }
}
