use tollgate_witness_model::copies::{Copies, Rule::*};
use tollgate_witness_model::{Harm, assert_holds, assert_needed};

const WHOLE: Copies = Copies { without: None };

#[test]
fn a_start_always_finds_a_sound_file_with_every_mark_that_was_copied() {
    assert_holds(WHOLE, &[]);
}

#[test]
fn the_copies_need_each_rule() {
    for rule in [TwoNames, UnsoundNameFirst, FailureEndsRound] {
        assert_needed(WHOLE, Copies { without: Some(rule) }, &[], Harm::Waits);
    }
    for rule in [RoundWritesBoth, StartNeedsSoundFile] {
        assert_needed(WHOLE, Copies { without: Some(rule) }, &[], Harm::TwoHistories);
    }
}
