//! What the holder of a cluster's authority may ask of a witness, with no node running.

use std::{collections::BTreeSet, io, net::Ipv4Addr, time::Duration};

use tollgate_mesh::{Channel, ChannelReader, Messages};
use tollgate_pki::{Authority, Role};
use tollgate_topology::GroupId;
use tollgate_witness_rules::Mark;

use crate::wire::{ClusterId, Reply, Request, WitnessStatus};

const ANSWER_WITHIN: Duration = Duration::from_secs(10);
const MISFIT: &str = "the reply does not fit the request";

type AllMarks = (WitnessStatus, Vec<(GroupId, Mark)>);

/// Every mark that the witness at `address` has synced. It tries once.
pub async fn read_marks(authority: &Authority, cluster: ClusterId, address: &str) -> io::Result<AllMarks> {
    all_marks(call(authority, cluster, address, Request::AllMarks { retires: false }).await?)
}

/// Retires the witness for good, and returns its last marks. It may be repeated. After an error it may have retired or not.
pub async fn retire(authority: &Authority, cluster: ClusterId, address: &str) -> io::Result<AllMarks> {
    all_marks(call(authority, cluster, address, Request::AllMarks { retires: true }).await?)
}

/// Has the witness note that a restore is planned from `stores`, unless an earlier one has none of them. It then returns that
/// one's stores.
pub async fn admit_restore(
    authority: &Authority,
    cluster: ClusterId,
    address: &str,
    stores: BTreeSet<String>,
) -> io::Result<Option<BTreeSet<String>>> {
    match call(authority, cluster, address, Request::AdmitRestore(stores)).await? {
        Reply::RivalRestore(rival) => Ok(rival),
        _ => Err(io::Error::other(MISFIT)),
    }
}

/// The number of the issuer's last rotation that the witness has heard of.
pub async fn last_rotation(authority: &Authority, cluster: ClusterId, address: &str) -> io::Result<u32> {
    match call(authority, cluster, address, Request::NoteRotation(0)).await? {
        Reply::LastRotation(number) => Ok(number),
        _ => Err(io::Error::other(MISFIT)),
    }
}

fn all_marks(reply: Reply) -> io::Result<AllMarks> {
    match reply {
        Reply::AllMarks(status, marks) => Ok((status, marks)),
        _ => Err(io::Error::other(MISFIT)),
    }
}

async fn call(
    authority: &Authority,
    cluster: ClusterId,
    address: &str,
    request: Request,
) -> io::Result<Reply> {
    let identity = authority.operator().map_err(io::Error::other)?;
    let reader =
        Channel::dial(&identity, Ipv4Addr::UNSPECIFIED.into(), address, Role::Witness, cluster).await?;
    exchange(reader, request, ANSWER_WITHIN).await
}

/// Uses a channel for one request.
pub(crate) async fn exchange(
    reader: ChannelReader,
    request: Request,
    patience: Duration,
) -> io::Result<Reply> {
    reader.channel.ask(&Messages::of(&request));
    let mut answer = None;
    let take = |reply| {
        answer = Some(reply);
        Err(io::Error::other("one reply is enough"))
    };
    let ending = reader.run(patience, take).await;
    answer.ok_or(ending)
}
