//! Keeping a superseded process from coming back while its successor runs.
//!
//! The later start wins, and some supervisors restart whatever exits. The two would then oust each other in turn.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::timeout;
use tollgate_pki::Identity;
use tollgate_process::exit_superseded;

use crate::{config::NodeConfig, life::listen, peer_call::PeerCall};

const NOTE: &str = "superseded";
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

pub fn exit(data_dir: &Path, evidence: &str) -> ! {
    // Without the note, the next start costs the other process its place, and nothing more.
    _ = std::fs::write(data_dir.join(NOTE), evidence);
    exit_superseded(evidence)
}

/// Exits if the last process on this disk was superseded, and another answers at its address. Call it before listening there.
pub async fn check(config: &NodeConfig, identity: &Identity) -> Result<()> {
    let (note, address) = (config.data_dir.join(NOTE), config.peer_address());
    if !note.exists() {
        return Ok(());
    }
    let (from, request) =
        (listen("peer_listen", config.peer_listen()).await?.local_addr()?.ip(), PeerCall::Identify.encode());
    if let Ok(Ok(_)) = timeout(ANSWER_WITHIN, tollgate_mesh::call(identity, from, &address, &request)).await {
        exit_superseded(format_args!("it still answers at {address}"));
    }
    std::fs::remove_file(&note).with_context(|| format!("cannot delete {}", note.display()))
}
