//! Candidates whose logs are not yet synced. `raft` panics if one of them wins.

use crate::cluster::Cluster;
use crate::process::{Input, SHARD};

#[test]
fn a_sole_voter_that_is_refused_stands_again_only_once_its_log_is_synced() {
    let mut cluster = Cluster::form_with(1, Default::default());
    // The first start seals a term that its disk never learns of, so the second is refused in that term.
    for _ in 0..2 {
        cluster.restart('a');
        cluster.at('a').take(Input::Hang([true; 2]));
        cluster.run(3.0);
    }
    cluster.at('a').take(Input::Hang([false; 2]));
    cluster.commit("x");
}

#[test]
fn a_candidate_that_is_reverted_to_before_its_sync_counts_no_vote() {
    let mut cluster = Cluster::form();
    cluster.only("ab123", "123");
    cluster.at('b').take(Input::Hang([true; 2]));
    cluster.write('a', SHARD, "x");
    cluster.run(0.05);
    cluster.only("bc123", "123");
    cluster.run(1.0);
    let candidate = cluster.memory('b');
    cluster.at('b').take(Input::Hang([false; 2]));
    cluster.until(|cluster| cluster.carries("MsgRequestPreVote "));
    cluster.until(|cluster| cluster.carries("MsgRequestPreVoteResponse"));
    let grants = cluster.in_flight.clone();
    cluster.until(|cluster| cluster.carries("MsgRequestVoteResponse"));
    cluster.revert('b', candidate);
    cluster.in_flight.splice(..0, grants);
    cluster.step();
    cluster.at('b').take(Input::Hang([false; 2]));
    cluster.commit("y");
}

/// Returns once `c` has voted for `b`, whose own vote has yet to reach its disk.
fn vote_for_a_slow_candidate() -> Cluster {
    let mut cluster = Cluster::form();
    cluster.link("ab123");
    cluster.commit("x");
    cluster.only("bc123", "123");
    cluster.at('b').take(Input::Hang([true; 2]));
    cluster.until(|cluster| cluster.carries("MsgRequestVoteResponse"));
    cluster
}

#[test]
fn a_candidate_is_voted_for_during_its_sync_and_wins_only_after_it() {
    for sync_s in [0.2, 3.0] {
        let mut cluster = vote_for_a_slow_candidate();
        let term = cluster.term('c');
        assert!(!cluster.reaches(sync_s, |cluster| cluster.has_won('b')), "an unsynced vote has counted");
        cluster.at('b').take(Input::Hang([false; 2]));
        cluster.step();
        assert!(cluster.has_won('b'), "the early vote was lost");
        cluster.commit("y");
        assert_eq!(cluster.term('b'), term, "the winner was deposed");
    }
}

#[test]
fn a_candidate_that_crashes_during_its_sync_never_leads_that_term() {
    let mut cluster = vote_for_a_slow_candidate();
    let term = cluster.term('c');
    cluster.restart('b');
    cluster.commit("y");
    assert!(cluster.term('b') > term && cluster.is_committed("x"));
}
