//! Loading a restored cluster's founding shards, before the node takes part in anything.

use std::time::Duration;

use tollgate_directory::JoinInfo;
use tollgate_export::Limits;
use tollgate_storage::Storage;

use crate::{config::NodeConfig, limits::MemoryLimit, starting::Starting};

const SCRATCH: &str = "restore-scratch";
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// It waits for as long as the archive cannot give what the plan has.
pub async fn load(config: &NodeConfig, cores: usize, own: &JoinInfo, storage: &Storage, starting: &Starting) {
    let stores = || {
        let mut stores = Vec::from_iter(config.required_archive()?.iter().map(|it| it.store()));
        let is_any_there = stores.iter().any(Result::is_ok);
        stores.retain(|store| store.is_ok() || !is_any_there);
        Ok(stores.into_iter().collect::<Result<_, _>>()?)
    };
    let usual = Limits::default();
    let tasks = cores.min(usual.tasks);
    // The coins need most of the memory.
    let buffer_bytes = usual.buffer_bytes.min(MemoryLimit::of(config).bytes() as usize / 8 / tasks);
    let (limits, scratch) = (Limits { tasks, buffer_bytes, ..usual }, config.data_dir.join(SCRATCH));
    starting.explain("loads the restored ledger from the archive".into());
    while let Err(error) =
        tollgate_restore::load((&own.genesis, own.node), storage, stores, &scratch, limits).await
    {
        tracing::error!("cannot load the restored ledger, and will try again: {error:#}");
        starting.explain("cannot load the restored ledger from the archive; its log says why".into());
        tokio::time::sleep(RETRY_AFTER).await;
    }
}
