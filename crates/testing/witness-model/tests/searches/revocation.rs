use tollgate_witness_model::revocation::{AtWitnesses, InLogs, Rule::*};
use tollgate_witness_model::{Harm::*, assert_finds, assert_holds, assert_needed};

#[test]
fn a_revocation_in_the_logs_holds_and_needs_each_rule() {
    let whole = InLogs { without: None };
    assert_holds(whole, &[]);
    for rule in [NewShardInherits, ReplyNamesRange, LeaderAppliesFirst] {
        assert_needed(whole, InLogs { without: Some(rule) }, &[], RevokedTokenPays);
    }
}

#[test]
fn a_revocation_at_two_witnesses_does_not_outlast_one_that_forgets_or_is_replaced() {
    assert_holds(AtWitnesses { losses: 0 }, &[]);
    assert_finds(AtWitnesses { losses: 1 }, &[], RevokedTokenPays);
}
