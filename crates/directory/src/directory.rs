//! The directory group's state machine.
#![allow(unused)]

use tollgate_replica::Machine;
use tollgate_topology::{Incarnation, NodeId, Now};

use crate::{Envelope, Genesis, Message, View};

pub struct Directory {
    view: View,
}

impl Directory {
    /// The state before the first entry; also the blank into which a capture is restored.
    pub fn new(genesis: &Genesis, incarnation: Incarnation) -> Self {
        Self { view: genesis.view() }
    }

    pub fn is_leading(&self) -> bool {
        false
    }

    /// Takes a message that [`Message::is_for_leader`]. Ignored unless it leads.
    pub fn receive(&mut self, now: Now, from: NodeId, message: Message) {}

    /// Plans, if it leads and it is time to.
    pub fn tick(&mut self, now: Now) {}

    /// When [`Directory::tick`] next has something to do.
    pub fn deadline(&self) -> Option<Now> {
        None
    }

    pub fn take_messages(&mut self) -> Vec<Envelope> {
        Vec::new()
    }
}

impl Machine for Directory {
    fn apply(&mut self, now: Now, entry: &[u8], ours: bool) {}
    fn split(&mut self, at: u32) -> Self {
        unreachable!("the directory is never split")
    }
    fn lead(&mut self, now: Now, leading: bool) {}
    fn has_proposal(&self) -> bool {
        false
    }
    fn take_proposal(&mut self) -> Vec<u8> {
        Vec::new()
    }
    fn close_reads(&mut self) -> bool {
        false
    }
    fn answer_reads(&mut self, now: Now) {}
    fn begin_capture(&mut self) {}
    fn capture_piece(&mut self, max_bytes: usize) -> Option<Vec<u8>> {
        None
    }
    fn abandon_capture(&mut self) {}
    fn restore_piece(&mut self, piece: &[u8]) {}
    fn size_bytes(&self) -> u64 {
        0
    }
}
