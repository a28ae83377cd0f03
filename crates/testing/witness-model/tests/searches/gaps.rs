use tollgate_witness_model::gaps::{Case, Forgetful::*, Rule::*};
use tollgate_witness_model::{Harm::*, assert_finds, assert_holds};

const WHOLE: Case = Case { entries: 4, terms: 3, forgetful: OneDisk, without: None };

#[test]
fn annexes_withstand_one_disk_that_forgets() {
    assert_holds(WHOLE, &[]);
}

#[test]
fn annexes_withstand_witnesses_that_forget() {
    assert_holds(Case { forgetful: Witnesses, ..WHOLE }, &[]);
}

#[test]
fn each_rule_is_needed() {
    for (rule, forgetful, harm) in [
        (GapIsCommitted, OneDisk, AckedEntryLost),
        (AnnexStays, OneDisk, AckedEntryLost),
        (AnnexVotes, Witnesses, TwoHistories),
        (AnnexIsLent, OneDisk, Waits),
        (LaterTermReplaces, OneDisk, AckedEntryLost),
    ] {
        assert_finds(Case { without: Some(rule), forgetful, ..WHOLE }, &[], harm);
    }
}
