//! The audit: collects the totals of every replica of every shard, and checks that they agree and add up.
//!
//! It needs a majority of each shard, and no directory. The voters that it could not hear are named in its result.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use tokio::time::timeout;
use tollgate_admin_api::Audit;
use tollgate_directory::View;
use tollgate_lane::ShardAudit as Books;
use tollgate_topology::{GroupId, IdRange, NodeId, Route};

use crate::lanes::Lanes;

/// A node that takes longer to show that it is there is asked nothing more.
const PRESENT_WITHIN: Duration = Duration::from_secs(2);
const ANSWER_WITHIN: Duration = Duration::from_secs(4);

/// What each of a shard's voters said, if anything.
type VoterReports = Vec<(NodeId, Option<Books>)>;

pub async fn audit(lanes: &Lanes, view: &View, replication: u8) -> Audit {
    let shards = view.shards.routes();
    let voters = BTreeSet::from_iter(shards.iter().flat_map(|it| it.membership.voters()).map(|it| it.node));
    // The directory has no totals, so this costs a node nothing. Without it, each shard would wait for a dead node anew.
    let is_present = async |&node| {
        timeout(PRESENT_WITHIN, lanes.inspect(node, GroupId::DIRECTORY)).await.is_ok().then_some(node)
    };
    let present = BTreeSet::from_iter(join_all(voters.iter().map(is_present)).await.into_iter().flatten());

    // A lane does nothing else while it counts, so no node is given many shards at once.
    let at_once = voters.len().div_ceil(replication.into());
    let reports = stream::iter(shards.to_vec()).map(|shard| ask(lanes, shard, &present)).buffered(at_once);
    judge(reports.collect().await, |node| crate::alarms::names(view, [node].into_iter()))
}

async fn ask(lanes: &Lanes, shard: Route, present: &BTreeSet<NodeId>) -> (Route, VoterReports) {
    let ask = async |node| {
        if !present.contains(&node) {
            return (node, None);
        }
        let inspection = timeout(ANSWER_WITHIN, lanes.inspect(node, shard.group)).await;
        (node, inspection.ok().flatten().map(|inspection| inspection.audit))
    };
    let voters = Vec::from_iter(shard.membership.voters().map(|voter| voter.node));
    let reports = join_all(voters.into_iter().map(ask)).await;
    (shard, reports)
}

fn judge(shards: Vec<(Route, VoterReports)>, name: impl Fn(NodeId) -> String) -> Audit {
    let mut audit = Audit { shards: shards.len(), ..Audit::default() };
    let mut ranges = Vec::new();
    for (Route { group: shard, membership, .. }, reports) in &shards {
        let silent = Vec::from_iter(reports.iter().filter(|(_, books)| books.is_none()).map(|it| it.0));
        audit.absent.extend(silent.iter().copied().map(&name));
        if !membership.has_quorum(|node| !silent.contains(&node)) {
            let names = Vec::from_iter(silent.into_iter().map(&name)).join(", ");
            audit.problems.push(format!("shard {shard} has no majority: no totals came from {names}"));
        }
        let mut agreed: Option<(NodeId, &Books)> = None;
        for (node, books) in reports.iter().filter_map(|(node, books)| Some((*node, books.as_ref()?))) {
            audit.replicas += 1;
            let (first, expected) = *agreed.get_or_insert((node, books));
            if books != expected {
                let (first, node) = (name(first), name(node));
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
    use tollgate_topology::Membership;

    use super::*;

    fn problems(spoil: impl FnOnce(&mut Vec<(Route, VoterReports)>)) -> String {
        let (lower, upper) = IdRange::ALL.split(1 << 31).unwrap();
        let shard = |range: IdRange, minted, redeemed, unspent| {
            let books = Books { range, coins: 1, claims: 0, unspent, minted, redeemed, digest: 7 };
            let (group, nodes) = (GroupId::shard(range.first, 0), [1, 2, 3].map(NodeId));
            let route =
                Route { group, range, membership: Membership::founding(nodes), term: 1, leader: None };
            (route, nodes.map(|node| (node, Some(books))).to_vec())
        };
        let mut shards = vec![shard(lower, 100, 0, 30), shard(upper, 0, 10, 60)];
        spoil(&mut shards);
        judge(shards, |node| node.to_string()).problems.join("; ")
    }

    fn on_every_replica(shard: &mut (Route, VoterReports), change: impl Fn(&mut Books)) {
        shard.1.iter_mut().flat_map(|(_, books)| books).for_each(change);
    }

    #[test]
    fn each_kind_of_fault_is_named() {
        assert_eq!(problems(|_| {}), "");
        assert_eq!(problems(|it| it[0].1[1].1 = None), "");
        assert!(problems(|it| (it[0].1[1].1, it[0].1[2].1) = (None, None)).contains("came from n2, n3"));
        assert!(problems(|it| it[0].1[1].1.as_mut().unwrap().digest = 8).contains("but n2 has"));
        assert!(problems(|it| on_every_replica(&mut it[1], |it| it.unspent += 1)).contains("is not unspent"));
        assert!(problems(|it| on_every_replica(&mut it[1], |it| it.claims = 2)).contains("2 claims"));
        assert!(
            problems(|it| on_every_replica(&mut it[1], |it| it.range.last -= 1)).contains("cover every ID")
        );
    }
}
