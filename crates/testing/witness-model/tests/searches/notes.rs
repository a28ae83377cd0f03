use tollgate_witness_model::notes::{Commands, Rule::*};
use tollgate_witness_model::{Harm::*, assert_holds, assert_needed};

const WHOLE: Commands = Commands { without: None };

#[test]
fn notes_keep_one_history() {
    assert_holds(WHOLE, &[]);
}

#[test]
fn each_rule_for_notes_is_needed() {
    for (rule, harm) in [
        (PlanBarsAbandonment, UnnoticedAck),
        (AbandonmentVisitsEveryStore, UnnoticedAck),
        (StoreNeverLeaves, UnnoticedAck),
        (NewStoreInherits, UnnoticedAck),
        (JoinerWritesFirst, UnnoticedAck),
        (RetirementIncludesSurvivor, UnnoticedAck),
        (RetirementNeedsKnownStore, UnnoticedAck),
        (WordNeedsEveryStore, TwoHistories),
        (StoresShowRivalPlan, TwoHistories),
        (WitnessesCompareIds, TwoHistories),
        (RebuildIncludesSurvivor, AckedEntryLost),
    ] {
        assert_needed(WHOLE, Commands { without: Some(rule) }, &[], harm);
    }
}
