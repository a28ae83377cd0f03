//! What the holder of a cluster's authority may ask of a witness, with no node running.

use std::{io, net::Ipv4Addr, time::Duration};

use tollgate_mesh::{Channel, Messages};
use tollgate_pki::{Authority, Role};
use tollgate_topology::GroupId;
use tollgate_witness_rules::Mark;

use crate::wire::{ClusterId, Reply, Request, WitnessStatus};

const ANSWER_WITHIN: Duration = Duration::from_secs(10);

type AllMarks = (WitnessStatus, Vec<(GroupId, Mark)>);

/// Every mark that the witness at `address` has synced. It tries once.
pub async fn read_marks(authority: &Authority, cluster: ClusterId, address: &str) -> io::Result<AllMarks> {
    call(authority, cluster, address, false).await
}

/// Retires the witness for good, and returns its last marks. It may be repeated. After an error it may have retired or not.
pub async fn retire(authority: &Authority, cluster: ClusterId, address: &str) -> io::Result<AllMarks> {
    call(authority, cluster, address, true).await
}

async fn call(
    authority: &Authority,
    cluster: ClusterId,
    address: &str,
    retires: bool,
) -> io::Result<AllMarks> {
    let identity = authority.operator().map_err(io::Error::other)?;
    let reader =
        Channel::dial(&identity, Ipv4Addr::UNSPECIFIED.into(), address, Role::Witness, cluster).await?;
    reader.channel.ask(&Messages::of(&Request::AllMarks { retires }));
    let mut answer = None;
    let take = |reply| {
        if let Reply::AllMarks(status, marks) = reply {
            answer = Some((status, marks));
        }
        Err(io::Error::other("the reply does not fit the request"))
    };
    let ending = reader.run(ANSWER_WITHIN, take).await;
    answer.ok_or(ending)
}
