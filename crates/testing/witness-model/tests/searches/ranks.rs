use tollgate_witness_model::ranks::{Case, Rule::*};
use tollgate_witness_model::{Harm::*, assert_holds, assert_needed};

const BASE: Case = Case { terms: 3, leaders_per_term: 1, entries: 2, rosters: 2, without: None };
const TWINS: Case = Case { leaders_per_term: 2, entries: 1, rosters: 1, ..BASE };

#[test]
fn three_terms_have_one_history() {
    assert_holds(BASE, &[]);
    assert_holds(TWINS, &[]);
}

#[test]
#[ignore = "takes minutes"]
fn four_terms_have_one_history() {
    assert_holds(Case { terms: 4, ..TWINS }, &[]);
    assert_holds(Case { terms: 4, ..BASE }, &[]);
}

#[test]
fn each_rule_is_needed() {
    for (rule, case, harm) in [
        (TermInMark, Case { entries: 1, ..BASE }, TwoHistories),
        (LeaderHashInMark, TWINS, AckedEntryLost),
        (RankIsEarned, Case { entries: 1, ..BASE }, TwoHistories),
        (RankIsPassedOn, Case { entries: 1, ..BASE }, TwoHistories),
        (RankEndsWithRoster, Case { terms: 2, ..BASE }, TwoHistories),
        (LeaveAfterBothSeals, Case { entries: 1, ..BASE }, TwoHistories),
    ] {
        assert_needed(case, Case { without: Some(rule), ..case }, &[], harm);
    }
}
