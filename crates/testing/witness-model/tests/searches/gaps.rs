use tollgate_witness_model::gaps::{Case, Rule::*};
use tollgate_witness_model::{Harm::*, assert_finds, assert_holds};

const WHOLE: Case = Case { entries: 4, without: None };

#[test]
fn acknowledging_across_a_gap_withstands_one_disk_that_forgets() {
    assert_holds(WHOLE, &[]);
}

#[test]
fn each_rule_is_needed() {
    for (rule, harm) in
        [(GapIsCommitted, AckedEntryLost), (OldEntriesStay, AckedEntryLost), (AnyReplicaFills, Waits)]
    {
        assert_finds(Case { without: Some(rule), ..WHOLE }, &[], harm);
    }
}
