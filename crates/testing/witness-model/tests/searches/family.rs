use tollgate_witness_model::family::{Case, Entry, Entry::*, Fault::*, Rule::*};
use tollgate_witness_model::{Harm::*, assert_holds, assert_needed};

const fn logs(source: &'static [Entry], new: &'static [Entry]) -> Case {
    Case { logs: [source, new], fault: None, without: None }
}

const SOURCE_LEAVES: Case = logs(&[Split, Witnesses(1), Payment], &[Payment]);
const SOURCE_LEAVES_FIRST: Case = logs(&[Witnesses(1), Split], &[Payment]);
const NEW_SHARD_LEAVES: Case = logs(&[Split], &[Witnesses(1), Payment]);
const SOURCE_RENAMES: Case = logs(&[Split, Witnesses(0), Payment], &[Payment]);
const NOBODY_LEAVES: Case = logs(&[Split], &[Payment]);

#[test]
fn every_ack_is_found_after_a_split_and_a_change_of_trio() {
    for case in [SOURCE_LEAVES, SOURCE_LEAVES_FIRST, NEW_SHARD_LEAVES, SOURCE_RENAMES] {
        assert_holds(Case { fault: Some(LosingMark), ..case }, &[]);
    }
    assert_holds(Case { fault: Some(Twin), ..NEW_SHARD_LEAVES }, &[]);
}

#[test]
#[ignore = "takes minutes"]
fn every_ack_is_found_when_both_shards_change_and_a_witness_has_a_twin() {
    let both_leave = logs(&[Split, Witnesses(1), Payment], &[Witnesses(1), Payment]);
    let one_returns = logs(&[Witnesses(1), Split, Payment], &[Witnesses(0), Payment]);
    let both_rename = logs(&[Split, Witnesses(0), Payment], &[Witnesses(0), Payment]);
    for case in [SOURCE_LEAVES, SOURCE_RENAMES, both_leave, one_returns, both_rename] {
        assert_holds(Case { fault: Some(Twin), ..case }, &[]);
    }
}

#[test]
fn each_rule_is_needed() {
    for (rule, case, harm) in [
        (InheritsAtSplitIndex, SOURCE_LEAVES, TwoHistories),
        (DepartedMarksStay, NEW_SHARD_LEAVES, TwoHistories),
        (RetiresByOwnQuorum, Case { fault: Some(Twin), ..NOBODY_LEAVES }, UnnoticedAck),
        (FollowsSuccessors, SOURCE_LEAVES, UnnoticedAck),
        (HeedsEveryMark, Case { fault: Some(LosingMark), ..NOBODY_LEAVES }, UnnoticedAck),
        (RangesCoverAll, SOURCE_LEAVES, UnnoticedAck),
        (UnmarkedRangeIsEmpty, SOURCE_LEAVES, Waits),
    ] {
        assert_needed(case, Case { without: Some(rule), ..case }, &[], harm);
    }
}
