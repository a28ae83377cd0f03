//! How a node with an empty data directory becomes a member: it requests a seed, which requests the directory.

use std::collections::BTreeSet;
use std::{net::IpAddr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use backon::{BackoffBuilder, ExponentialBuilder};
use borsh::BorshDeserialize;
use futures::future::join_all;
use tollgate_directory::{CommandError, CommandOutcome, CommandReply, DirectoryCommand, JoinInfo};
use tollgate_operator::AdminLanes;
use tollgate_pki::Identity;

use crate::{
    lanes::Lanes,
    peer_call::{JoinRequest, PeerCall},
    starting::Starting,
};

const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// Longer than the seed keeps retrying a command to the directory.
const SEED_TIMEOUT: Duration = Duration::from_secs(10);

/// Tries the seeds in turn until the cluster accepts or refuses this node. `reason` says why it has to join.
pub async fn join(
    identity: &Identity,
    revoked_in_archive: Option<BTreeSet<String>>,
    from: IpAddr,
    seeds: &[String],
    request: JoinRequest,
    starting: &Starting,
    reason: &str,
) -> Result<JoinInfo> {
    ensure!(
        !seeds.is_empty(),
        "this node {reason}, and there are no `seeds` to join through. \
         A new cluster is formed with `tollgate init`"
    );
    let request = borsh::to_vec(&PeerCall::Join(request))?;
    let backoff = ExponentialBuilder::new().with_min_delay(FIRST_PAUSE).with_max_delay(LONGEST_PAUSE);
    let explain = |why: &str| starting.explain(format!("{reason}, and waits to join the cluster: {why}"));
    explain("no seed has answered yet");
    for pause in backoff.without_max_times().build() {
        identity.revoke(match &revoked_in_archive {
            Some(names) => names.clone(),
            None => revoked_at_seeds(identity, from, seeds).await,
        });
        for seed in seeds {
            match ask::<CommandOutcome>(identity, from, seed, &request).await {
                Ok(Ok(CommandReply::Joined(join_info))) => return Ok(*join_info),
                Ok(Ok(reply)) => bail!("{seed} answered a request to join with {reply:?}"),
                Ok(Err(CommandError::Unavailable)) => {
                    explain("a seed answers, but the directory does not");
                    tracing::warn!(seed, "cannot join yet: the directory does not answer")
                }
                Ok(Err(needed)) if needed.awaits_evidence() => {
                    explain(&needed.to_string());
                    tracing::warn!("cannot join yet: {needed}");
                    break;
                }
                Ok(Err(refusal)) => bail!("the cluster refuses this node: {refusal}"),
                Err(error) => tracing::warn!(seed, "cannot join yet: {error:#}"),
            }
        }
        tokio::time::sleep(pause).await;
    }
    unreachable!("the back-off has no limit on attempts")
}

/// Every seed is believed. A removed one can thus keep this node from joining, but cannot have it join a false cluster.
async fn revoked_at_seeds(identity: &Identity, from: IpAddr, seeds: &[String]) -> BTreeSet<String> {
    let request = PeerCall::RemovedNames.encode();
    let lists = join_all(seeds.iter().map(|seed| ask::<Vec<String>>(identity, from, seed, &request))).await;
    lists.into_iter().flatten().flatten().collect()
}

async fn ask<T: BorshDeserialize>(
    identity: &Identity,
    from: IpAddr,
    seed: &str,
    request: &[u8],
) -> Result<T> {
    let reply =
        tokio::time::timeout(SEED_TIMEOUT, tollgate_mesh::call(identity, from, seed, request)).await??;
    borsh::from_slice(&reply).context("the seed's answer cannot be read")
}

/// Handles a request to join, at the seed. `caller` is the name in the joining node's certificate, to which
/// its new ID will be bound.
pub async fn answer(lanes: &Lanes, caller: &str, request: JoinRequest) -> Vec<u8> {
    let JoinRequest { profile, token, discards } = request;
    if profile.name != caller {
        tracing::warn!(
            caller,
            name = profile.name,
            "refused a join under another name than the certificate's"
        );
        return Vec::new();
    }
    let outcome = lanes.command(DirectoryCommand::Join { profile, token, discards }).await;
    borsh::to_vec(&outcome).expect("a vector takes any bytes")
}
