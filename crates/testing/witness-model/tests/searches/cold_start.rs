use tollgate_witness_model::cold_start::{ColdStart, Rule::*};
use tollgate_witness_model::{Harm, assert_holds, assert_needed};

const WHOLE: ColdStart = ColdStart { without: None };

#[test]
fn a_shard_in_doubt_refuses_if_and_only_if_it_has_forgotten_an_archived_spend() {
    assert_holds(WHOLE, &[]);
}

#[test]
fn a_cold_start_needs_each_rule() {
    for rule in [ReadsEveryStore, ReadsOtherStreams, GrantCarriesWatermark, WatermarkWaits, AbortWaits] {
        assert_needed(WHOLE, ColdStart { without: Some(rule) }, &[], Harm::TwoHistories);
    }
    for rule in [ReadingFollowsProbe, ReaderSeesProbe, AnswerNamesProbe] {
        assert_needed(WHOLE, ColdStart { without: Some(rule) }, &[], Harm::TwoHistories);
    }
    assert_needed(WHOLE, ColdStart { without: Some(ClaimExplains) }, &[], Harm::Waits);
}
