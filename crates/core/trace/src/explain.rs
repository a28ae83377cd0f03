//! Divides a payment's latency among the stages of its critical path.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Span, SpanKind};

/// In the order in which a payment passes them. A hop counts both directions, and includes the wait for a packet
/// to leave and for the receiving lane's next turn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Before and after the submission that was accepted: the client's batching, its network, the API, and retries.
    Client,
    Admission,
    Signatures,
    /// In the validator, with no call outstanding.
    Validator,
    /// Between the validator and the leader. With an Offer, it is the one hop that the claims add to the Commit's two.
    ClaimHop,
    /// At the leader, until the write is in a log entry. This includes any wait for a coin or a parent.
    ClaimQueue,
    /// The slower of the leader's sync and the quickest follower's.
    ClaimSync,
    /// The rest of the entry's time: between the leader and a follower, and behind earlier entries.
    ClaimReplication,
    CommitHop,
    CommitQueue,
    CommitSync,
    CommitReplication,
    /// Dry runs and Aborts.
    Contention,
    /// Calls of which no leader's span was found.
    Unexplained,
}

impl Stage {
    pub fn name(self) -> &'static str {
        match self {
            Self::Client => "client, API and retries",
            Self::Admission => "admission queue",
            Self::Signatures => "signatures",
            Self::Validator => "validator",
            Self::ClaimHop => "claim: hop and back",
            Self::ClaimQueue => "claim: leader's queue",
            Self::ClaimSync => "claim: sync",
            Self::ClaimReplication => "claim: replication",
            Self::CommitHop => "commit: hop and back",
            Self::CommitQueue => "commit: leader's queue",
            Self::CommitSync => "commit: sync",
            Self::CommitReplication => "commit: replication",
            Self::Contention => "dry runs and aborts",
            Self::Unexplained => "unexplained",
        }
    }
}

const CLAIM_STAGES: [Stage; 4] =
    [Stage::ClaimHop, Stage::ClaimQueue, Stage::ClaimSync, Stage::ClaimReplication];
const COMMIT_STAGES: [Stage; 4] =
    [Stage::CommitHop, Stage::CommitQueue, Stage::CommitSync, Stage::CommitReplication];

/// Microseconds in each stage.
pub type Breakdown = BTreeMap<Stage, u64>;

/// Explains the latency that a client saw, from all nodes' `spans` of that one payment. The stages add up to it.
///
/// `None` if no accepted submission is among the spans. A payment may be submitted many times, and the longest
/// submission that fits within the latency is taken to be the client's.
pub fn explain(spans: &[Span], latency_us: u64) -> Option<Breakdown> {
    let accepted = spans.iter().filter(|span| span.kind == SpanKind::Submission { accepted: true });
    let root = accepted.filter(|it| it.duration_us() <= latency_us).max_by_key(|it| it.duration_us())?;
    let mut breakdown = Breakdown::from([(Stage::Client, latency_us - root.duration_us())]);
    let mut add = |stage, us| *breakdown.entry(stage).or_default() += us;

    // Walking back from the answer, the step that ended last is the one that the next step waited for.
    let mut steps = Vec::from_iter(children(spans, root));
    steps.sort_by_key(|step| (step.end_us, step.start_us));
    let mut reached_us = root.end_us;
    for step in steps.into_iter().rev() {
        if step.end_us > reached_us {
            continue;
        }
        add(Stage::Validator, reached_us - step.end_us);
        reached_us = step.start_us;
        let stages = match step.kind {
            SpanKind::Claim => CLAIM_STAGES,
            SpanKind::Commit => COMMIT_STAGES,
            SpanKind::Admission | SpanKind::Signatures | SpanKind::OtherCall => {
                add(whole_stage(step.kind), step.duration_us());
                continue;
            }
            _ => continue,
        };
        let Some((parts, for_grants_us)) = divide_call(spans, step) else {
            add(Stage::Unexplained, step.duration_us());
            continue;
        };
        stages.into_iter().zip(parts).for_each(|(stage, us)| add(stage, us));
        if for_grants_us > 0 {
            let parts = divide_wait_for_grants(spans, root, step, for_grants_us);
            CLAIM_STAGES.into_iter().zip(parts).for_each(|(stage, us)| add(stage, us));
        }
    }
    add(Stage::Validator, reached_us.saturating_sub(root.start_us));
    Some(breakdown)
}

fn whole_stage(kind: SpanKind) -> Stage {
    match kind {
        SpanKind::Admission => Stage::Admission,
        SpanKind::Signatures => Stage::Signatures,
        _ => Stage::Contention,
    }
}

fn children<'a>(spans: &'a [Span], parent: &'a Span) -> impl Iterator<Item = &'a Span> {
    spans.iter().filter(|span| span.parent == Some(parent.id))
}

/// Divides the time for which an Offer waited at its home as the slowest of the Claims that went out with it spent it.
fn divide_wait_for_grants(spans: &[Span], root: &Span, offer: &Span, mut left_us: u64) -> [u64; 4] {
    let claims =
        children(spans, root).filter(|it| it.kind == SpanKind::Claim && it.start_us == offer.start_us);
    let slowest = claims.max_by_key(|claim| claim.end_us).and_then(|claim| divide_call(spans, claim));
    let ([_, queue, sync, replication], _) = slowest.unwrap_or_default();
    let [queue, sync, replication] = [queue, sync, replication].map(|us| {
        let part_us = us.min(left_us);
        left_us -= part_us;
        part_us
    });
    [left_us, queue, sync, replication]
}

/// A call's time in the hop, the leader's queue, the sync and replication. If it is an Offer, the rest of its time
/// was the wait for its grants, which is returned too.
fn divide_call(spans: &[Span], call: &Span) -> Option<([u64; 4], u64)> {
    let of_kind = |kind| children(spans, call).filter(move |span| span.kind == kind);
    let entry_of = |serve: &Span| {
        let during = serve.start_us..=serve.end_us;
        of_kind(SpanKind::LeaderSync).find(|sync| sync.node == serve.node && during.contains(&sync.start_us))
    };
    // A call that was sent again may have been served several times. The copy that was logged matters.
    let serve = of_kind(SpanKind::Serve).max_by_key(|it| (entry_of(it).is_some(), it.duration_us()))?;
    let served_us = serve.duration_us().min(call.duration_us());
    let (logged_us, sync_us) = entry_of(serve).map_or((0, 0), |own| {
        let logged_us = served_us.min(serve.end_us - own.start_us);
        let quickest = of_kind(SpanKind::FollowerSync).map(Span::duration_us).min().unwrap_or(0);
        (logged_us, own.duration_us().max(quickest).min(logged_us))
    });
    let unlogged_us = served_us - logged_us;
    let grants = of_kind(SpanKind::Grant).filter(|grant| grant.node == serve.node);
    let last_grant_us = grants.map(|grant| grant.start_us.saturating_sub(serve.start_us)).max();
    let for_grants_us = last_grant_us.unwrap_or(0).min(unlogged_us);
    Some((
        [call.duration_us() - served_us, unlogged_us - for_grants_us, sync_us, logged_us - sync_us],
        for_grants_us,
    ))
}

#[cfg(test)]
mod tests {
    use tollgate_payment::PaymentId;
    use tollgate_topology::NodeId;

    use super::*;
    use crate::SpanId;

    /// Node `n`'s clock is ahead by `n` times `skew_us`.
    fn skewed(spans: &[(u64, u64, SpanKind, u32, u64, u64)], skew_us: u64) -> Vec<Span> {
        let span = |&(id, parent, kind, node, start_us, end_us): &(u64, u64, SpanKind, u32, u64, u64)| Span {
            payment: PaymentId([0; 32]),
            id: SpanId(id),
            parent: (parent > 0).then_some(SpanId(parent)),
            kind,
            node: NodeId(node),
            shard: None,
            start_us: start_us + u64::from(node) * skew_us,
            end_us: end_us + u64::from(node) * skew_us,
        };
        spans.iter().map(span).collect()
    }

    /// A payment with two claims.
    fn spans(skew_us: u64) -> Vec<Span> {
        let spans = [
            (1, 0, SpanKind::Submission { accepted: true }, 1, 0, 100),
            (2, 1, SpanKind::Admission, 1, 0, 4),
            (3, 1, SpanKind::Signatures, 1, 4, 10),
            (4, 1, SpanKind::Claim, 1, 11, 20),
            (5, 1, SpanKind::Claim, 1, 11, 60),
            (6, 5, SpanKind::Serve, 2, 15, 55),
            (7, 5, SpanKind::LeaderSync, 2, 25, 30),
            (8, 5, SpanKind::FollowerSync, 3, 27, 47),
            (9, 5, SpanKind::FollowerSync, 4, 27, 900),
            (10, 1, SpanKind::Commit, 1, 62, 100),
            // A resubmission, which was answered at once.
            (11, 0, SpanKind::Submission { accepted: true }, 2, 500, 505),
        ];
        skewed(&spans, skew_us)
    }

    #[test]
    fn an_offer_that_waits_for_its_grant_is_explained_by_the_claim() {
        let spans = [
            (1, 0, SpanKind::Submission { accepted: true }, 1, 0, 100),
            (2, 1, SpanKind::Commit, 1, 0, 100),
            (3, 2, SpanKind::Serve, 3, 10, 90),
            (4, 2, SpanKind::Grant, 3, 50, 50),
            (5, 2, SpanKind::LeaderSync, 3, 52, 72),
            (6, 1, SpanKind::Claim, 1, 0, 51),
            (7, 6, SpanKind::Serve, 2, 10, 40),
            (8, 6, SpanKind::LeaderSync, 2, 13, 33),
        ];
        let expected = Breakdown::from([
            (Stage::Client, 0),
            (Stage::Validator, 0),
            (Stage::ClaimHop, 10),
            (Stage::ClaimQueue, 3),
            (Stage::ClaimSync, 20),
            (Stage::ClaimReplication, 7),
            (Stage::CommitHop, 20),
            (Stage::CommitQueue, 2),
            (Stage::CommitSync, 20),
            (Stage::CommitReplication, 18),
        ]);
        assert_eq!(explain(&skewed(&spans, 1_000_000), 100), Some(expected));
    }

    #[test]
    fn the_slowest_claim_and_the_quickest_follower_explain_a_payment_whatever_the_clocks_say() {
        let expected = Breakdown::from([
            (Stage::Client, 7),
            (Stage::Admission, 4),
            (Stage::Signatures, 6),
            (Stage::Validator, 3),
            (Stage::ClaimHop, 9),
            (Stage::ClaimQueue, 10),
            (Stage::ClaimSync, 20),
            (Stage::ClaimReplication, 10),
            (Stage::Unexplained, 38),
        ]);
        assert_eq!(expected.values().sum::<u64>(), 107);
        for skew_us in [0, 3_600_000_000] {
            assert_eq!(explain(&spans(skew_us), 107).as_ref(), Some(&expected));
        }
    }
}
