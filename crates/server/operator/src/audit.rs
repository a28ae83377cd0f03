//! The audit: collects the totals of every replica of every shard, and checks that they agree and add up.
//!
//! It needs each shard's leader and a majority in that leader's term, and no leader of the directory. Replicas without a leader can
//! agree on a state that lacks the last accepted payments. The voters that it could not count are named in its result.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use tokio::time::timeout;
use tollgate_admin_api::Audit;
use tollgate_directory::View;
use tollgate_lane::Inspection;
use tollgate_payment::Supply;
use tollgate_topology::{GroupId, IdRange, NodeId, Route};

use crate::handles::AdminLanes;

/// A node that takes longer to show that it is there is asked nothing more.
const PRESENT_WITHIN: Duration = Duration::from_secs(2);
const ANSWER_WITHIN: Duration = Duration::from_secs(4);
/// Every claim is promised to end within this time.
const CLAIMS_END_WITHIN_S: u64 = 10;

/// What each of a shard's voters said, if anything.
type VoterReports = Vec<(NodeId, Option<Inspection>)>;

pub async fn audit(lanes: &dyn AdminLanes, view: &View, replication: u8) -> Audit {
    let shards = view.shards.routes();
    let voters = BTreeSet::from_iter(shards.iter().flat_map(|it| it.membership.voters()).map(|it| it.node));
    // Without this, each shard would wait for a dead node anew.
    let is_present = async |&node| is_present(lanes, node).await.then_some(node);
    let present = BTreeSet::from_iter(join_all(voters.iter().map(is_present)).await.into_iter().flatten());

    // A lane does nothing else while it counts, so no node is given many shards at once.
    let at_once = voters.len().div_ceil(replication.into());
    let reports = stream::iter(shards.to_vec()).map(|shard| ask(lanes, shard, &present)).buffered(at_once);
    judge(reports.collect().await, |node| crate::alarms::names(view, [node].into_iter()))
}

/// Whether a process with this ID answers. The directory has no totals, so asking for them costs the node nothing.
pub async fn is_present(lanes: &dyn AdminLanes, node: NodeId) -> bool {
    timeout(PRESENT_WITHIN, lanes.inspect(node, GroupId::DIRECTORY)).await.is_ok()
}

async fn ask(lanes: &dyn AdminLanes, shard: Route, present: &BTreeSet<NodeId>) -> (Route, VoterReports) {
    let ask = async |node| {
        if !present.contains(&node) {
            return (node, None);
        }
        let inspection = timeout(ANSWER_WITHIN, lanes.inspect(node, shard.group)).await;
        (node, inspection.ok().flatten())
    };
    let voters = Vec::from_iter(shard.membership.voters().map(|voter| voter.node));
    let reports = join_all(voters.into_iter().map(ask)).await;
    (shard, reports)
}

fn judge(shards: Vec<(Route, VoterReports)>, name: impl Fn(NodeId) -> String) -> Audit {
    let mut audit = Audit { shards: shards.len(), ..Audit::default() };
    let (mut ranges, mut unsettled, mut digest) = (Vec::new(), Vec::new(), 0u64);
    let (mut supply, mut unspent, mut has_split) = (Supply::default(), 0, false);
    for (Route { group: shard, membership, range, .. }, reports) in &shards {
        let earlier_problems = audit.problems.len();
        let leaders = reports.iter().filter_map(|(_, it)| it.as_ref().filter(|it| it.leads));
        let term = leaders.map(|leader| leader.term).max();
        if term.is_none() {
            let trouble = "has no leader, so the totals may lack its payments; see `tollgate status`";
            audit.problems.push(format!("shard {shard} {trouble}"));
        }
        let counts = |it: &&Inspection| it.has_caught_up && term.is_none_or(|term| it.term == term);
        let reports = Vec::from_iter(reports.iter().map(|(node, it)| (*node, it.as_ref().filter(counts))));
        let silent = Vec::from_iter(reports.iter().filter(|(_, books)| books.is_none()).map(|it| it.0));
        audit.absent.extend(silent.iter().copied().map(&name));
        if !membership.has_quorum(|node| !silent.contains(&node)) {
            let names = Vec::from_iter(silent.into_iter().map(&name)).join(", ");
            audit.problems.push(format!("shard {shard} has no majority: no totals came from {names}"));
        }
        audit.unheard.extend((audit.problems.len() > earlier_problems).then(|| shard.to_string()));
        audit.unheard_problems += audit.problems.len() - earlier_problems;
        let mut reports = Vec::from_iter(reports.into_iter().filter_map(|(node, it)| Some((node, it?))));
        reports.sort_by_key(|(_, it)| it.applied);
        audit.replicas += reports.len();
        for [(first, earlier), (node, later)] in
            reports.array_windows().filter(|[a, b]| a.1.audit != b.1.audit)
        {
            let (first, expected, node, books) = (name(*first), &earlier.audit, name(*node), &later.audit);
            let list = if earlier.applied < later.applied { &mut unsettled } else { &mut audit.problems };
            list.push(format!("shard {shard}: {first} has {expected:?}, but {node} has {books:?}"));
            audit.replicas_differ |= earlier.applied == later.applied;
        }
        if let Some((_, leader)) = reports.iter().find(|(_, it)| it.leads && it.audit.claims > 0)
            && leader.oldest_claim_s >= CLAIMS_END_WITHIN_S
        {
            audit.problems.push(format!("shard {shard} has held a claim for {} s", leader.oldest_claim_s));
        }
        let Some((_, Inspection { audit: books, .. })) = reports.last() else { continue };
        digest = digest.wrapping_add(books.digest);
        ranges.push(books.range);
        has_split |= books.range.first == range.first && books.range.last < range.last;
        supply += books.supply.clone();
        unspent += books.unspent;
        audit.coins += books.coins;
        audit.claims += books.claims;
    }

    audit.digest = format!("{digest:016x}");
    audit.set_supply(&supply);
    let is_covered = cover_every_id_once(&ranges);
    // A shard that has split since the view was made answers for its lower part only, and the new one is not asked.
    let sums_differ =
        !has_split && supply.outstanding().map(|it| it.iter().map(|(_, sum)| sum).sum()) != Some(unspent);
    audit.is_unbalanced = sums_differ && is_covered;
    let Audit { minted, redeemed, claims, .. } = audit;
    let uncovered = "the shards that answered do not cover every ID exactly once";
    if has_split {
        unsettled.push(format!("{uncovered}, since one has just split"));
    } else if !is_covered {
        audit.problems.push(uncovered.into());
        audit.unheard_problems += usize::from(ranges.len() < shards.len());
    }
    if claims > 0 {
        unsettled.push(format!("{claims} claims are left"));
    }
    if sums_differ && audit.assets.is_empty() {
        audit.unspent = unspent;
        unsettled.push(format!("minted {minted} less redeemed {redeemed} is not unspent {unspent}"));
    } else if sums_differ {
        unsettled.push(
            "in some asset, minted less redeemed is not unspent; `tollgate audit --offline` checks each"
                .into(),
        );
    }
    audit.unsettled = unsettled.len();
    audit.problems.extend(unsettled);
    audit
}

fn cover_every_id_once(ascending: &[IdRange]) -> bool {
    let follows =
        |next: u64, range: &IdRange| (next == u64::from(range.first)).then(|| u64::from(range.last) + 1);
    ascending.iter().try_fold(0, follows) == Some(1 << 32)
}

#[cfg(test)]
mod tests {
    use tollgate_lane::ShardAudit as Books;
    use tollgate_payment::{Asset, Issued};
    use tollgate_topology::Membership;

    use super::*;

    fn problems(spoil: impl FnOnce(&mut Vec<(Route, VoterReports)>)) -> String {
        audit_after(spoil).problems.join("; ")
    }

    fn audit_after(spoil: impl FnOnce(&mut Vec<(Route, VoterReports)>)) -> Audit {
        let (lower, upper) = IdRange::ALL.split(1 << 31).unwrap();
        let shard = |range: IdRange, minted, redeemed, unspent| {
            let supply = Supply::from_iter([(Asset::FOUNDING, Issued { minted, redeemed })]);
            let books = Books { range, coins: 1, claims: 0, unspent, supply, digest: 7 };
            let (group, nodes) = (GroupId::shard(range.first, 0), [1, 2, 3].map(NodeId));
            let route =
                Route { group, range, membership: Membership::founding(nodes), term: 1, leader: None };
            let report = |leads| Inspection {
                applied: 9,
                audit: books.clone(),
                has_caught_up: true,
                term: 1,
                leads,
                oldest_claim_s: 0,
            };
            (route, nodes.map(|node| (node, Some(report(node == nodes[0])))).to_vec())
        };
        let mut shards = vec![shard(lower, 100, 0, 30), shard(upper, 0, 10, 60)];
        spoil(&mut shards);
        judge(shards, |node| node.to_string())
    }

    fn on_every_replica(shard: &mut (Route, VoterReports), change: impl Fn(&mut Books)) {
        shard.1.iter_mut().flat_map(|(_, report)| report).for_each(|report| change(&mut report.audit));
    }

    #[test]
    fn replicas_that_agree_prove_nothing_without_a_leader_whom_they_follow() {
        let spoil_followers = |change: fn(&mut Inspection)| {
            problems(|it| it[0].1[1..].iter_mut().flat_map(|(_, report)| report).for_each(change))
        };
        assert!(problems(|it| it[0].1[0].1 = None).contains("has no leader"));
        assert!(spoil_followers(|it| it.has_caught_up = false).contains("has no majority"));
        assert!(spoil_followers(|it| it.term = 2).contains("has no majority"));
    }

    #[test]
    fn a_load_explains_a_lagging_replica_and_a_young_claim_but_nothing_worse() {
        let judged = |applied, oldest_claim_s| {
            let audit = audit_after(|shards| {
                let leader = shards[0].1[0].1.as_mut().unwrap();
                *leader = Inspection {
                    applied,
                    oldest_claim_s,
                    audit: Books { claims: 1, ..leader.audit.clone() },
                    ..*leader
                };
            });
            (audit.problems.len(), audit.unsettled, audit.replicas_differ)
        };
        assert_eq!(judged(10, 9), (2, 2, false));
        assert_eq!(judged(10, 10), (3, 2, false));
        assert_eq!(judged(9, 0), (1, 0, true));
    }

    #[test]
    fn what_a_load_explains_comes_last() {
        let audit = audit_after(|shards| {
            let lagging = shards[0].1[1].1.as_mut().unwrap();
            (lagging.applied, lagging.audit.coins) = (8, 2);
            shards[1].1[0].1 = None;
        });
        assert_eq!((audit.problems.len(), audit.unsettled), (2, 1));
        assert!(audit.problems[0].contains("has no leader"), "{audit:?}");
    }

    #[test]
    fn each_asset_has_totals_of_its_own() {
        let euro = "EUR".parse().unwrap();
        let with_euros = |minted, redeemed, coins| {
            audit_after(|it| {
                on_every_replica(&mut it[0], |it| it.supply.add(euro, Issued { minted, redeemed }));
                on_every_replica(&mut it[1], |it| it.unspent = it.unspent.strict_add_signed(coins));
            })
        };
        let audit = with_euros(7, 2, 5);
        assert_eq!((audit.balances(), audit.unspent, audit.assets[&euro].unspent), (true, 90, 5));
        for audit in [with_euros(7, 2, 6), with_euros(0, 2, -2)] {
            assert_eq!((audit.balances(), audit.unspent, audit.problems.len()), (false, 90, 1));
        }
    }

    #[test]
    fn each_kind_of_fault_is_named() {
        assert_eq!(problems(|_| {}), "");
        assert_eq!(problems(|it| it[0].1[1].1 = None), "");
        assert!(problems(|it| (it[0].1[1].1, it[0].1[2].1) = (None, None)).contains("came from n2, n3"));
        assert!(problems(|it| it[0].1[1].1.as_mut().unwrap().audit.digest = 8).contains("but n2 has"));
        assert!(problems(|it| on_every_replica(&mut it[1], |it| it.unspent += 1)).contains("is not unspent"));
        assert!(problems(|it| on_every_replica(&mut it[1], |it| it.claims = 2)).contains("2 claims"));
        assert!(
            problems(|it| on_every_replica(&mut it[1], |it| it.range.last -= 1)).contains("cover every ID")
        );
    }

    #[test]
    fn a_shard_that_has_just_split_leaves_the_audit_unsettled_and_not_unbalanced() {
        let keep_a_half = |it: &mut Books| (it.range.last, it.unspent) = (1 << 30, 12);
        let audit = audit_after(|it| on_every_replica(&mut it[0], keep_a_half));
        assert_eq!((audit.problems.len(), audit.unsettled), (1, 1), "{:?}", audit.problems);
        assert!(audit.balances());
    }
}
