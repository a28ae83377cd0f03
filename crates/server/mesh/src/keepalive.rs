//! Detects dead links.
//!
//! A machine that loses power closes no connection, and TCP takes minutes to notice. So a node that receives
//! messages soon writes something back, and a node that writes messages and receives nothing closes the link.
//! A busy link needs no extra packet for that, and an idle one sends none. Time is counted in ticks, so that
//! a node that was itself paused does not blame its peers.

use std::time::Duration;

pub const TICK: Duration = Duration::from_millis(250);
const ANSWER_TICKS: u32 = 2;
const SILENT_TICKS: u32 = 7;
const IDLE_TICKS: u32 = 240;
/// For a link that this side no longer writes messages to, because the pair has another.
const SPARE_IDLE_TICKS: u32 = 8;
/// A spare link that stays busy may be of a second process of the peer, which hears nothing until it dials again.
const SPARE_TICKS: u32 = 20;

#[derive(Default)]
pub struct Keepalive {
    /// Ticks since the oldest write after which nothing has been received.
    awaiting: Option<u32>,
    /// Ticks since the oldest read after which nothing has been written.
    owing: Option<u32>,
    /// Ticks since the last message either way.
    idle: u32,
    /// Ticks since this side last wrote its messages here.
    spare: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeepaliveVerdict {
    Fine,
    /// Send a keepalive frame.
    Answer,
    Silent,
    Idle,
}

impl Keepalive {
    pub fn wrote_messages(&mut self) {
        self.owing = None;
        self.still_writing();
    }

    /// A write is stuck.
    pub fn still_writing(&mut self) {
        self.awaiting.get_or_insert(0);
        self.idle = 0;
    }

    /// Also for a part of a message, or while messages wait for room.
    pub fn heard_messages(&mut self) {
        self.heard_answer();
        self.owing.get_or_insert(0);
        self.idle = 0;
    }

    pub fn heard_answer(&mut self) {
        self.awaiting = None;
    }

    /// Advances time by one tick. `timeout` replaces the usual limit on silence if it is longer.
    pub fn tick(&mut self, spare: bool, timeout: Duration) -> KeepaliveVerdict {
        for ticks in self.awaiting.iter_mut().chain(&mut self.owing).chain([&mut self.idle]) {
            *ticks += 1;
        }
        self.spare = if spare { self.spare + 1 } else { 0 };
        if self.awaiting >= Some(SILENT_TICKS.max(timeout.div_duration_f32(TICK) as u32)) {
            KeepaliveVerdict::Silent
        } else if self.spare >= SPARE_TICKS || self.idle >= if spare { SPARE_IDLE_TICKS } else { IDLE_TICKS }
        {
            KeepaliveVerdict::Idle
        } else if self.owing.take_if(|ticks| *ticks >= ANSWER_TICKS).is_some() {
            KeepaliveVerdict::Answer
        } else {
            KeepaliveVerdict::Fine
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next_finding(keepalive: &mut Keepalive) -> (u32, KeepaliveVerdict) {
        (1..)
            .map(|ticks| (ticks, keepalive.tick(false, Duration::ZERO)))
            .find(|(_, finding)| *finding != KeepaliveVerdict::Fine)
            .unwrap()
    }

    #[test]
    fn messages_are_answered_once_and_then_the_link_idles() {
        let mut keepalive = Keepalive::default();
        keepalive.heard_messages();
        assert_eq!(next_finding(&mut keepalive), (ANSWER_TICKS, KeepaliveVerdict::Answer));
        assert_eq!(next_finding(&mut keepalive), (IDLE_TICKS - ANSWER_TICKS, KeepaliveVerdict::Idle));
    }

    #[test]
    fn only_an_unanswered_write_condemns_the_link() {
        let mut keepalive = Keepalive::default();
        keepalive.wrote_messages();
        keepalive.heard_answer();
        assert_eq!(next_finding(&mut keepalive), (IDLE_TICKS, KeepaliveVerdict::Idle));
        keepalive.wrote_messages();
        assert_eq!(next_finding(&mut keepalive), (SILENT_TICKS, KeepaliveVerdict::Silent));
    }
}
