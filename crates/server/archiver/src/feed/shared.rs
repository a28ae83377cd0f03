//! What all calls of the feed share.

use std::sync::Arc;
use std::time::Instant;

use tollgate_archive::Epoch;
use tollgate_directory::Genesis;
use tollgate_payment::LedgerId;

use super::pace::{ReadPace, ShareOf};
use crate::archiver::Archiver;

pub struct Feed {
    pub(super) archiver: Arc<Archiver>,
    pub(super) ledger: LedgerId,
    pub epoch: u32,
    /// Unless the cluster was restored, its genesis says where the feed begins, and no store need answer for that.
    pub(super) only_epoch: Option<Epoch>,
    pub(super) started: Instant,
    pub(super) pace: ReadPace,
}

impl Feed {
    pub fn new(archiver: Arc<Archiver>, genesis: &Genesis, bytes_per_s: u64, share_of: ShareOf) -> Self {
        let (ledger, epoch) = (genesis.ledger.id, genesis.epoch);
        let only_epoch = (epoch == 0).then(|| Epoch::first(genesis.shards.iter().map(|it| it.range)));
        let pace = ReadPace::new(bytes_per_s, share_of);
        Self { archiver, ledger, epoch, only_epoch, started: Instant::now(), pace }
    }

    /// The bytes that have been read from each source.
    pub fn read_bytes(&self) -> [(&'static str, u64); 3] {
        self.pace.read_bytes()
    }
}
