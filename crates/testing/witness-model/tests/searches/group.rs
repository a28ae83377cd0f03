use tollgate_witness_model::group::{Case, Down, Fault::*, Rule, Rule::*, Step, Step::*};
use tollgate_witness_model::{Harm, Harm::*, assert_finds, assert_holds, assert_needed};

const BASE: Case = Case {
    terms: 2,
    payments: 1,
    changes: 0,
    replaced_witnesses: 0,
    moved: None,
    followers_commit: false,
    faults: &[],
    partners_answer: false,
    fresh_fences: false,
    progress: Some(Down::Nobody),
    without: None,
};
const REPLICA_DOWN: Case = Case { progress: Some(Down::Replica), ..BASE };
const WITNESS_DOWN: Case = Case { progress: Some(Down::Witness), ..BASE };
const SAFETY: Case = Case { progress: None, ..BASE };
const NEW_TRIO: Case =
    Case { changes: 1, replaced_witnesses: 3, progress: Some(Down::ReplicaAndFormerTrio), ..BASE };
const MOVE: Case = Case { moved: Some(1), payments: 0, ..REPLICA_DOWN };
const PARTNERS: Case = Case { partners_answer: true, faults: &[OldestDisk, WitnessRevert], ..SAFETY };

const TWIN: usize = 4;

fn needs(rule: Rule, case: Case, opening: &[Step], harm: Harm) {
    let case = Case { fresh_fences: true, ..case };
    assert_needed(case, Case { without: Some(rule), ..case }, opening, harm);
}

fn reaches(from: usize, witnesses: &[usize]) -> Vec<Step> {
    witnesses.iter().map(|&witness| Reaches { from, witness, replied: true }).collect()
}

fn elected(replica: usize, by: usize, term: u8) -> Step {
    Elected { replica, by: [by; 2], term }
}

/// Replica 0 stores a payment on replica 1, and marks it at one witness.
fn left_on_one_witness() -> Vec<Step> {
    [vec![Pays(0), Appends { from: 0, to: 1 }, Marks(0)], reaches(0, &[0])].concat()
}

/// Then it wins term 3. Its voter forgets both, and wins term 2.
fn rival_terms() -> Vec<Step> {
    [left_on_one_witness(), vec![elected(0, 1, 3), Suffers(OldestDisk, 1), elected(1, 2, 2)]].concat()
}

#[test]
fn crashes_and_forgetful_witnesses_have_no_effect() {
    assert_holds(Case { progress: Some(Down::Zone), ..BASE }, &[]);
    assert_holds(Case { faults: &[PowerCut], changes: 1, ..REPLICA_DOWN }, &[]);
    assert_holds(Case { faults: &[WitnessOldDisk], ..REPLICA_DOWN }, &[]);
    assert_holds(Case { faults: &[WitnessRevert], ..REPLICA_DOWN }, &[]);
}

#[test]
fn a_forgetful_replica_has_no_effect() {
    assert_holds(Case { faults: &[OldestDisk], ..WITNESS_DOWN }, &[]);
    assert_holds(Case { faults: &[Revert], terms: 1, payments: 3, ..BASE }, &[]);
}

#[test]
fn seals_are_needed() {
    let old_disk = Case { faults: &[OldestDisk], ..BASE };
    needs(Seal, old_disk, &[], AckedEntryLost);
    needs(TermInMark, old_disk, &left_on_one_witness(), AckedEntryLost);
    needs(SecondSeal, Case { faults: &[OldestDisk, WitnessRestart], ..BASE }, &left_on_one_witness(), Waits);

    let twins_win = vec![Suffers(Twin, 1), elected(1, 0, 2), elected(TWIN, 2, 2)];
    let opening = [vec![ImageOf(1)], left_on_one_witness(), twins_win].concat();
    needs(LeaderHashInMark, Case { faults: &[Twin], ..BASE }, &opening, Waits);

    let append = Appends { from: 0, to: 1 };
    let opening =
        [Suffers(WitnessRestart, 2), ProposesRoster(0), append, ImageOf(1), Pays(0), append, Marks(0)];
    let case = Case { faults: &[OldDisk, WitnessRestart], changes: 1, ..BASE };
    needs(SealInNewestRoster, case, &[opening.to_vec(), reaches(0, &[0, 1])].concat(), AckedEntryLost);
}

#[test]
fn majorities_and_hashes_are_needed() {
    let reverted = Case { faults: &[Revert], payments: 2, terms: 1, ..BASE };
    needs(MajorityBeforeMark, REPLICA_DOWN, &[], Waits);
    needs(MajorityConfirmsReads, Case { faults: &[WitnessRevert], ..SAFETY }, &[], StaleRead);
    needs(HashInAppends, reverted, &[], AckedEntryLost);
    needs(NoOverwriteWithinTerm, reverted, &[], AckedEntryLost);
    needs(FenceReplacesOwnLog, Case { payments: 3, ..reverted }, &[], Waits);
}

#[test]
fn ranks_break_the_tie_between_a_seal_and_a_lower_term() {
    let case =
        Case { faults: &[OldestDisk], terms: 3, progress: Some(Down::NobodyAfterWitnessRestart), ..BASE };
    let opening = [rival_terms(), reaches(1, &[1, 2, 1, 2])].concat();
    needs(Ranks, case, &opening, Waits);
    assert_holds(case, &opening);
}

#[test]
fn no_lower_term_reaches_the_next_roster() {
    let case = Case {
        faults: &[OldestDisk],
        terms: 3,
        payments: 0,
        followers_commit: true,
        progress: None,
        ..NEW_TRIO
    };
    let opening = [
        vec![ProposesRoster(0), Appends { from: 0, to: 2 }, elected(0, 1, 3)],
        reaches(0, &[0, 1, 0, 1, 0, 1]),
        vec![Appends { from: 0, to: 1 }, Marks(0)],
        reaches(0, &[0, 1]),
        vec![TellsCommit { from: 0, to: 2 }, Suffers(OldestDisk, 1)],
    ];
    needs(CommitComesWithTerm, case, &[opening.concat(), vec![elected(2, 1, 2)]].concat(), TwoHistories);
    assert_holds(case, &opening.concat());
}

#[test]
fn a_lacked_mark_of_a_high_rank_does_not_hide_the_others() {
    let (to_2, to_3) = (Appends { from: 0, to: 2 }, Appends { from: 0, to: 3 });
    let opening = [
        vec![ProposesMembers(0), to_2, Marks(0)],
        reaches(0, &[0, 1]),
        vec![to_3, ProposesMembers(0), to_2, Marks(0)],
    ];
    let case = Case { faults: &[OldestDisk], progress: Some(Down::Nobody), ..MOVE };
    needs(OnlyHeededMarksOutrank, case, &opening.concat(), Waits);
}

#[test]
fn rivals_in_three_terms_survive_a_witness_on_an_old_disk() {
    let opening = [rival_terms(), reaches(1, &[1, 2, 1, 2])].concat();
    assert_holds(Case { faults: &[OldestDisk, WitnessOldDisk], terms: 3, ..BASE }, &opening);
}

#[test]
fn a_group_changes_its_trio() {
    assert_holds(Case { faults: &[PowerCut], payments: 0, ..NEW_TRIO }, &[]);
    assert_holds(Case { replaced_witnesses: 1, payments: 0, ..NEW_TRIO }, &[]);
    needs(ReadsNextTrio, NEW_TRIO, &[], Waits);
    needs(VotesWithoutReading, NEW_TRIO, &[], Waits);
}

/// A leader may seat a spare at any time, since it cannot tell a dead witness from a slow one.
#[test]
#[ignore = "takes minutes"]
fn a_spare_stands_in_while_a_replica_forgets() {
    assert_holds(Case { changes: 1, replaced_witnesses: 1, faults: &[OldestDisk], ..SAFETY }, &[]);
}

#[test]
fn a_replica_moves() {
    needs(CommitsBeforeOwnEntry, MOVE, &[], Waits);
    needs(VotersTellCommit, MOVE, &[], Waits);
    needs(RemovedReplicaTells, MOVE, &[], Waits);
    assert_holds(MOVE, &[]);
    assert_holds(Case { moved: Some(0), ..MOVE }, &[]);
}

/// Joint majorities already put each entry on enough of the new members.
#[test]
fn a_mark_need_not_stop_at_a_change_of_members() {
    assert_holds(Case { without: Some(MarkStopsAtMembers), ..MOVE }, &[]);
}

#[test]
fn snapshots_and_commit_indexes_need_hashes() {
    let case = Case { followers_commit: true, faults: &[OldestDisk], payments: 0, ..BASE };
    assert_holds(case, &[]);
    assert_holds(Case { faults: &[Revert], terms: 1, payments: 2, ..case }, &[]);
    needs(HashWithCommitIndex, case, &[], TwoHistories);
    needs(HashInSnapshots, Case { faults: &[Revert], terms: 1, payments: 2, ..case }, &[], TwoHistories);
}

#[test]
fn partners_that_answer_make_up_for_a_reverted_witness() {
    needs(PartnersAreAsked, PARTNERS, &[], AckedEntryLost);
    needs(PartnersTellLastEntry, PARTNERS, &[], AckedEntryLost);
    assert_holds(PARTNERS, &[]);
}

#[test]
fn partners_that_answer_stall_nobody() {
    let restart = Case { partners_answer: true, faults: &[Restart], ..REPLICA_DOWN };
    let fork = Case { partners_answer: true, faults: &[Revert, Restart], terms: 1, payments: 3, ..BASE };
    needs(AnswersLapse, restart, &[], Waits);
    assert_holds(restart, &[]);
    assert_holds(fork, &[]);
    let fork = Case { faults: &[Revert, Restart, Restart], ..fork };
    needs(FencedPartnersTellFence, fork, &[], Waits);
}

#[test]
fn the_admitted_limits_are_real() {
    let fresh = Case { fresh_fences: true, ..BASE };
    assert_finds(Case { faults: &[WitnessRestart], progress: Some(Down::Witness), ..fresh }, &[], Waits);
    assert_finds(Case { faults: &[OldDisk], progress: Some(Down::Replica), ..fresh }, &[], Waits);
    assert_finds(Case { faults: &[OldestDisk, OldestDisk], ..fresh }, &[], Waits);
    assert_finds(
        Case { faults: &[Revert], terms: 1, payments: 2, progress: Some(Down::Witness), ..fresh },
        &[],
        Waits,
    );
}

#[test]
#[ignore = "takes minutes"]
fn a_replica_forgets_in_any_way_beside_a_forgetful_witness() {
    for faults in [&[OldDisk, WitnessOldDisk], &[Twin, WitnessOldDisk], &[Revert, WitnessOldDisk]] {
        assert_holds(Case { faults, ..BASE }, &[]);
    }
    assert_holds(Case { faults: &[Clone], ..BASE }, &[]);
    assert_holds(Case { faults: &[OldDisk, WitnessRevert], ..PARTNERS }, &[]);
}

#[test]
#[ignore = "takes minutes"]
fn three_terms_survive_old_disks_on_both_sides() {
    let opening = [left_on_one_witness(), vec![elected(0, 1, 3)]].concat();
    assert_holds(Case { faults: &[OldestDisk, WitnessOldDisk], terms: 3, ..BASE }, &opening);
    assert_holds(Case { faults: &[OldestDisk, WitnessOldDisk], terms: 3, payments: 0, ..BASE }, &[]);
}

#[test]
#[ignore = "takes minutes"]
fn trios_moves_and_snapshots_survive_an_old_disk() {
    assert_holds(NEW_TRIO, &[]);
    let snapshots = Case { followers_commit: true, ..BASE };
    let unstopped = Case { without: Some(MarkStopsAtMembers), ..MOVE };
    for case in [Case { payments: 0, followers_commit: true, ..NEW_TRIO }, snapshots, MOVE, unstopped] {
        assert_holds(Case { faults: &[OldestDisk], progress: Some(Down::Nobody), ..case }, &[]);
    }
}

#[test]
fn two_sound_witnesses_make_up_for_an_abandoned_one() {
    assert_holds(Case { faults: &[WitnessRestart, AbandonOne], ..REPLICA_DOWN }, &[Suffers(AbandonOne, 0)]);
}

#[test]
fn a_sole_witness_needs_every_voter() {
    let case = Case { faults: &[OldestDisk, AbandonTwo], ..SAFETY };
    let acked = [left_on_one_witness(), reaches(0, &[1])].concat();
    needs(MusterAfterAbandon, case, &acked, AckedEntryLost);
    needs(AbandonDeposes, case, &[elected(1, 2, 2)], AckedEntryLost);
    assert_holds(case, &[]);
}

#[test]
#[ignore = "takes minutes"]
fn abandoning_survives_a_replica_that_forgets_in_any_way() {
    assert_holds(Case { faults: &[OldestDisk, WitnessRestart, AbandonOne], ..SAFETY }, &[]);
    assert_holds(Case { faults: &[Revert, AbandonTwo], ..SAFETY }, &[]);
    assert_holds(Case { faults: &[Twin, AbandonTwo], ..SAFETY }, &[]);
}

#[test]
fn a_survivor_that_goes_on_alone_loses_nothing_even_if_its_partners_live() {
    assert_holds(Case { faults: &[Rebuild], ..BASE }, &[]);
    let joint = vec![ProposesMembers(0), Appends { from: 0, to: 1 }, elected(1, 0, 2)];
    let seals = reaches(1, &[0, 1, 0, 1, 0, 1]);
    let opening = [joint, seals, vec![Suffers(Rebuild, 1)]].concat();
    let moving = Case { faults: &[Rebuild], progress: None, fresh_fences: true, ..MOVE };
    assert_finds(Case { without: Some(SurvivorStays), ..moving }, &opening, AckedEntryLost);
}

#[test]
#[ignore = "takes minutes"]
fn a_survivor_may_go_on_alone_during_a_move_or_beside_an_old_witness() {
    assert_holds(Case { faults: &[Rebuild, WitnessOldDisk], ..SAFETY }, &[]);
    assert_holds(Case { faults: &[Rebuild], progress: None, ..MOVE }, &[]);
}
