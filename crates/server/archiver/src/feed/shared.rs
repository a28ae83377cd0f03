//! What all calls of the feed share.

use std::sync::Arc;
use std::time::Instant;

use tollgate_payment::LedgerId;

use super::{pace::ReadPace, sessions::PeerSessions};
use crate::archiver::Archiver;

pub struct Feed {
    pub(super) archiver: Arc<Archiver>,
    pub(super) ledger: LedgerId,
    pub epoch: u32,
    pub(super) started: Instant,
    pub(super) pace: ReadPace,
    pub(super) sessions: PeerSessions,
}

impl Feed {
    pub fn new(archiver: Arc<Archiver>, ledger: LedgerId, epoch: u32, bytes_per_s: u64) -> Self {
        let (pace, sessions) = (ReadPace::new(bytes_per_s), PeerSessions::default());
        Self { archiver, ledger, epoch, started: Instant::now(), pace, sessions }
    }

    /// The bytes that have been read from each source.
    pub fn read_bytes(&self) -> [(&'static str, u64); 3] {
        self.pace.read_bytes()
    }
}
