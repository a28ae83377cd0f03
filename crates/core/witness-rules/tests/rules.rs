use std::collections::BTreeSet;

use tollgate_topology::{GroupId, IdRange, Incarnation, LogHash, NodeId, Position};
use tollgate_witness_rules::*;

const GROUP: GroupId = GroupId::DIRECTORY;

fn start(id: u32, disk: u64, incarnation: u64) -> WitnessStart {
    WitnessStart { id: WitnessId(id), disk: DiskId(disk), incarnation: Incarnation(incarnation) }
}

fn roster(number: u64, size: u32) -> Roster {
    Roster { number, seats: (1..=size).map(|id| start(id, 0, 0).into()).collect() }
}

fn mark(number: u64, count: u64, hash: u64) -> Mark {
    Mark {
        roster: roster(number, 3),
        count,
        rank: 0,
        leader: Leader::default(),
        position: Position::default(),
        hash: LogHash(hash),
        successor: None,
        range: IdRange::ALL,
        bounds: Bounds::default(),
    }
}

fn ask(witness: &mut Witness, mark: Option<Mark>) -> Option<Mark> {
    offer(witness, mark, Overlap::default())
}

fn offer(witness: &mut Witness, mark: Option<Mark>, overlap: Overlap) -> Option<Mark> {
    let asker = Asker { node: NodeId(1), lane: 0, incarnation: Incarnation(0) };
    let request =
        MarkRequest { asker, number: 1, slots: vec![Slot { group: GROUP, token: 0, mark, overlap }] };
    witness.answer(request).slots.remove(0).mark
}

#[test]
fn a_witness_takes_only_higher_numbers() {
    let mut witness = Witness::start(start(1, 0, 0), []);
    assert_eq!(ask(&mut witness, None), None);
    for offered in [mark(0, 5, 1), mark(0, 5, 2), mark(0, 4, 3)] {
        assert_eq!(ask(&mut witness, Some(offered)), Some(mark(0, 5, 1)));
    }
    assert_eq!(ask(&mut witness, Some(mark(9, 1, 4))), Some(mark(9, 1, 4)));
    let stored = witness.take_unsynced();
    assert_eq!(stored, [mark(0, 5, 1), mark(9, 1, 4)].map(|it| Record::Mark(GROUP, it)));
    let mut restarted = Witness::start(start(1, 0, 1), stored.into_iter().rev());
    assert_eq!(ask(&mut restarted, None), Some(mark(9, 1, 4)));
}

#[test]
fn only_an_open_mark_is_extended_and_the_longest_outlasts_a_restart() {
    let up_to = |index| Mark { position: Position { term: 0, index }, ..mark(0, 5, index) };
    let extend = |witness: &mut Witness, from, to| {
        let overlap = Overlap { extends: Some(LogHash(from)), is_open: true };
        offer(witness, Some(up_to(to)), overlap).unwrap().position.index
    };
    let mut witness = Witness::start(start(1, 0, 0), []);
    let held = [(0, 1), (1, 2), (1, 3), (1, 2), (2, 4)].map(|(from, to)| extend(&mut witness, from, to));
    assert_eq!(held, [1, 2, 2, 2, 4]);
    let mut restarted = Witness::start(start(1, 0, 1), witness.take_unsynced().into_iter().rev());
    assert_eq!(extend(&mut restarted, 4, 5), 4);
    assert_eq!(ask(&mut witness, None), Some(up_to(4)));
    assert_eq!([(2, 4), (4, 5)].map(|(from, to)| extend(&mut witness, from, to)), [4, 4]);
}

#[test]
fn retirement_outlasts_a_restart_and_an_empty_disk() {
    let mut witness = Witness::start(start(1, 0, 0), [Record::Mark(GROUP, mark(0, 1, 1))]);
    witness.retire();
    assert_eq!(witness.take_unsynced(), [Record::Retired]);
    let mut restarted = Witness::start(start(1, 0, 1), witness.records());
    restarted.take_archived([]);
    let mut emptied = Witness::start(start(1, 1, 2), []);
    emptied.take_archived(witness.records());
    for mut witness in [witness, restarted, emptied] {
        assert_eq!(ask(&mut witness, Some(mark(0, 2, 2))), Some(mark(0, 1, 1)));
        assert_eq!(witness.standing(), Standing::Retired);
    }
}

#[test]
fn a_quorum_is_a_majority_of_named_starts_or_everybody() {
    let is_quorum = |size, starts: &[(u32, u64, u64)], standing| {
        roster(1, size).is_quorum(starts.iter().map(|&(id, disk, run)| (start(id, disk, run), standing)))
    };
    assert!(is_quorum(3, &[(1, 0, 0), (3, 0, 0)], Standing::Unchecked));
    assert!(!is_quorum(3, &[(1, 0, 0), (3, 0, 0)], Standing::Retired));
    assert!(!is_quorum(3, &[(1, 0, 0), (1, 0, 0), (4, 0, 0)], Standing::Checked));
    assert!(!is_quorum(3, &[(1, 0, 0), (3, 0, 1), (3, 0, 2)], Standing::Checked));
    assert!(is_quorum(3, &[(1, 0, 1), (2, 0, 1), (3, 0, 1)], Standing::Checked));
    assert!(!is_quorum(3, &[(1, 0, 1), (2, 0, 1), (3, 0, 1)], Standing::Unchecked));
    assert!(!is_quorum(3, &[(1, 0, 0), (2, 0, 1), (3, 1, 1)], Standing::Checked));
    assert!(is_quorum(5, &[(1, 0, 1), (2, 0, 1), (3, 0, 1), (4, 0, 1), (5, 1, 1)], Standing::Checked));
    assert!(!is_quorum(5, &[(1, 0, 1), (2, 0, 1), (3, 0, 1), (4, 1, 1), (5, 1, 1)], Standing::Checked));
    assert!(!is_quorum(3, &[(1, 0, 0), (2, 1, 1), (3, 1, 1)], Standing::Checked));
    assert!(!is_quorum(5, &[(1, 0, 0), (2, 0, 0), (3, 0, 1), (4, 0, 1)], Standing::Checked));
    assert!(is_quorum(5, &[(1, 0, 0), (2, 0, 0), (5, 0, 0)], Standing::Checked));
}

#[test]
fn the_stored_form_of_a_record_stays_the_same() {
    let mark = Mark { roster: roster(1, 1), rank: 3, ..mark(1, 2, 4) };
    let stored = hex_literal::hex!(
        "00 0000000000000100"
        "0100000000000000 01000000 01000000 0000000000000000 01 0000000000000000"
        "0200000000000000 0300000000000000 0000000000000000 0000000000000000"
        "0000000000000000 0000000000000000 0400000000000000 00 00000000 ffffffff"
        "0000000000000000 0000000000000000 00000000"
        "01"
    );
    assert_eq!(borsh::to_vec(&[Record::Mark(GROUP, mark), Record::Retired]).unwrap(), stored);
}

/// Three restores each use some of three stores, and ask two of three witnesses, which restart in between.
#[test]
fn any_two_restores_that_majorities_admit_share_a_store() {
    let start = WitnessStart { id: WitnessId(0), disk: DiskId(0), incarnation: Incarnation(0) };
    let mut most_admitted = 0;
    for choice in 0..21usize.pow(3) {
        let mut witnesses = [(); 3].map(|()| Witness::start(start, []));
        let mut admitted: Vec<BTreeSet<String>> = Vec::new();
        for pick in [choice % 21, choice / 21 % 21, choice / 441] {
            let (bits, silent) = (pick / 3 + 1, pick % 3);
            let stores =
                BTreeSet::from_iter((0..3).filter(|n| bits >> n & 1 == 1).map(|n: u32| n.to_string()));
            if (0..3).filter(|n| *n != silent).all(|n| witnesses[n].admit_restore(stores.clone()).is_none()) {
                assert!(admitted.iter().all(|earlier| !earlier.is_disjoint(&stores)));
                admitted.push(stores);
            }
            witnesses = witnesses.map(|it| Witness::start(start, it.records()));
        }
        most_admitted = admitted.len().max(most_admitted);
    }
    assert_eq!(most_admitted, 3);
}
