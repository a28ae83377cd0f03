//! Room for one wide payment beyond the node's own.
//!
//! Parked payments of several clients can leave less memory free than a very wide payment needs, for as long as they are resent.
//! So one payment at a time may overdraw the room, and the clients that need to do so take turns.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tollgate_topology::ClientId;
use tollgate_topology::timeouts::REQUEST_DEADLINE;

use crate::stream::AdmittedStream;

/// A turn lasts this long at most, and a client keeps its place in line for this long after it has asked.
const TURN: Duration = REQUEST_DEADLINE.saturating_mul(2);

#[derive(Default)]
pub(super) struct Overdraft {
    holder: Weak<AdmittedStream>,
    cost: u64,
    until: Duration,
    /// A client is in it at most once, with the time at which it loses its place.
    line: VecDeque<(ClientId, Duration)>,
}

impl Overdraft {
    /// How much of what the node holds does not count against its room.
    pub fn drawn(&self, now: Duration) -> u64 {
        let is_held = now < self.until && self.holder.upgrade().is_some_and(|it| it.own.held() >= self.cost);
        if is_held { self.cost } else { 0 }
    }

    /// Returns whether it is the client's turn. If so, the stream must hold the cost before the next call.
    pub fn draw(&mut self, now: Duration, client: ClientId, stream: &Arc<AdmittedStream>, cost: u64) -> bool {
        self.line.retain(|&(_, until)| now < until);
        match self.line.iter_mut().find(|(waiting, _)| *waiting == client) {
            Some((_, until)) => *until = now + TURN,
            None => self.line.push_back((client, now + TURN)),
        }
        let is_its_turn =
            self.drawn(now) == 0 && self.line.pop_front_if(|(first, _)| *first == client).is_some();
        if is_its_turn {
            (self.holder, self.cost, self.until) = (Arc::downgrade(stream), cost, now + TURN);
        }
        is_its_turn
    }
}
