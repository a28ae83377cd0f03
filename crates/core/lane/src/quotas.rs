//! What a lane tells its shards about quotas of coins.

use std::{collections::BTreeSet, sync::Arc};

use tollgate_directory::{MemoryUsage, View, client_of};
use tollgate_ledger::CoinQuota;
use tollgate_topology::ClientId;

/// The first format in which a shard can note who made a coin.
const MAKERS_FORMAT: u16 = 26;
/// This much does not count as free, since payments go on filling buffers until they are archived.
const BUFFER_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(crate) struct Quotas {
    view_version: Option<u64>,
    /// The clients that have a rate limit in that view.
    clients: Arc<BTreeSet<ClientId>>,
}

impl Quotas {
    pub fn current(&mut self, view: &View, memory: MemoryUsage) -> CoinQuota {
        if self.view_version.replace(view.version) != Some(view.version) {
            let limited = view.credentials.iter().filter(|it| it.rate_limit.is_some());
            self.clients = Arc::new(limited.map(|it| client_of(&it.token_sha256)).collect());
        }
        let free_bytes = memory.free_bytes().saturating_sub(BUFFER_BYTES);
        CoinQuota {
            clients: self.clients.clone(),
            notes_makers: view.format.uses(MAKERS_FORMAT),
            room_percent: free_bytes.saturating_mul(100) / memory.used_bytes.max(1),
        }
    }
}
