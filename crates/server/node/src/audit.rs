//! The audit: collects the totals of every replica of every shard, and checks that they agree and add up.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use tokio::time::timeout;
use tollgate_admin_api::Audit;
use tollgate_directory::{ClusterStatus, ShardStatus};
use tollgate_lane::ShardAudit as Books;
use tollgate_topology::{IdRange, NodeId};

use crate::lanes::Lanes;

const ANSWER_WITHIN: Duration = Duration::from_secs(4);

/// What each of a shard's voters said, if anything.
type VoterReports = Vec<(NodeId, Option<Books>)>;

pub async fn audit(lanes: &Lanes, status: ClusterStatus) -> Audit {
    // A lane does nothing else while it counts, so no node is given many shards at once.
    let at_once = status.nodes.len().div_ceil(status.replication.into());
    let all_reports = stream::iter(status.shards).map(|shard| ask(lanes, shard)).buffered(at_once);
    judge(all_reports.collect().await)
}

async fn ask(lanes: &Lanes, shard: ShardStatus) -> (IdRange, VoterReports) {
    let ask = async |&node| {
        let inspection = timeout(ANSWER_WITHIN, lanes.inspect(node, shard.group)).await;
        (node, inspection.ok().flatten().map(|inspection| inspection.audit))
    };
    (shard.range, join_all(shard.voters.iter().map(ask)).await)
}

fn judge(shards: Vec<(IdRange, VoterReports)>) -> Audit {
    let mut audit = Audit { shards: shards.len(), ..Audit::default() };
    let mut ranges = Vec::new();
    for (shard, reports) in &shards {
        let mut agreed: Option<(NodeId, &Books)> = None;
        for (node, books) in reports {
            let Some(books) = books else {
                audit.problems.push(format!("shard {shard}: {node} did not report its totals"));
                continue;
            };
            audit.replicas += 1;
            let (first, expected) = *agreed.get_or_insert((*node, books));
            if books != expected {
                audit
                    .problems
                    .push(format!("shard {shard}: {first} has {expected:?}, but {node} has {books:?}"));
            }
        }
        let Some((_, books)) = agreed else { continue };
        ranges.push(books.range);
        audit.minted += books.minted;
        audit.redeemed += books.redeemed;
        audit.unspent += books.unspent;
        audit.coins += books.coins;
        audit.claims += books.claims;
    }

    let Audit { minted, redeemed, unspent, claims, .. } = audit;
    if !cover_every_id_once(&ranges) {
        audit.problems.push("the shards that answered do not cover every ID exactly once".into());
    }
    if claims > 0 {
        audit.problems.push(format!("{claims} claims are left"));
    }
    if minted != redeemed + unspent {
        audit.problems.push(format!("minted {minted} less redeemed {redeemed} is not unspent {unspent}"));
    }
    audit
}

fn cover_every_id_once(ascending: &[IdRange]) -> bool {
    let follows =
        |next: u64, range: &IdRange| (next == u64::from(range.first)).then(|| u64::from(range.last) + 1);
    ascending.iter().try_fold(0, follows) == Some(1 << 32)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn problems(spoil: impl FnOnce(&mut Vec<(IdRange, VoterReports)>)) -> String {
        let (lower, upper) = IdRange::ALL.split(1 << 31).unwrap();
        let shard = |range, minted, redeemed, unspent| {
            let books = Books { range, coins: 1, claims: 0, unspent, minted, redeemed, digest: 7 };
            (range, vec![(NodeId(1), Some(books)), (NodeId(2), Some(books))])
        };
        let mut shards = vec![shard(lower, 100, 0, 30), shard(upper, 0, 10, 60)];
        spoil(&mut shards);
        judge(shards).problems.join("; ")
    }

    fn on_every_replica(shard: &mut (IdRange, VoterReports), change: impl Fn(&mut Books)) {
        shard.1.iter_mut().flat_map(|(_, books)| books).for_each(change);
    }

    #[test]
    fn each_kind_of_fault_is_named() {
        assert_eq!(problems(|_| {}), "");
        assert!(problems(|it| it[0].1[1].1 = None).contains("n2 did not report"));
        assert!(problems(|it| it[0].1[1].1.as_mut().unwrap().digest = 8).contains("but n2 has"));
        assert!(problems(|it| on_every_replica(&mut it[1], |it| it.unspent += 1)).contains("is not unspent"));
        assert!(problems(|it| on_every_replica(&mut it[1], |it| it.claims = 2)).contains("2 claims"));
        assert!(
            problems(|it| on_every_replica(&mut it[1], |it| it.range.last -= 1)).contains("cover every ID")
        );
    }
}
