//! Sealing IDs, and the three answers about one.

use tollgate_archive::*;
use tollgate_topology::IdRange;

use crate::support::*;

on_both_stores!(
    absence_counts_only_where_a_file_covers_it,
    a_source_shard_and_its_halves_may_all_seal,
    a_part_answers_rightly_for_its_own_ids_and_for_no_others
);

fn rows(prefix: u32, count: u64) -> Vec<AcceptedId> {
    let row = |n| AcceptedId { id: id(prefix, 2 * n, EXPIRY), serial: n, outputs: n as u16 % 2049 };
    (1..=count).rev().map(row).collect()
}

async fn absence_counts_only_where_a_file_covers_it(site: &TestArchive) {
    let (archive, (low, high)) = (site.open().await, IdRange::ALL.split(HALF).unwrap());
    let answer = async |id| archive.lookup(&id).await.unwrap();
    assert_eq!(answer(id(1, 2, EXPIRY)).await, Lookup::Unknown);

    // Enough for an index that takes a second read.
    let accepted = rows(1, 600_000);
    archive.seal(low, 0..EXPIRY + PERIOD, accepted.clone()).await.unwrap();
    for number in [1, 2047, 2048, 2049, 300_000, 600_000] {
        let row = accepted[600_000 - number as usize];
        assert_eq!(answer(row.id).await, Lookup::Accepted(row));
        for absent in [2 * number - 1, 2 * number + 1] {
            assert_eq!(answer(id(1, absent, EXPIRY)).await, Lookup::NeverAccepted);
        }
    }
    for expiry in [0, 1_000_000_000, EXPIRY - 1, EXPIRY + PERIOD - 1] {
        assert_eq!(answer(id(1, 2, expiry)).await, Lookup::NeverAccepted);
    }
    for uncovered in [id(1, 2, EXPIRY + PERIOD), id(1, 2, u32::MAX), id(HALF, 2, EXPIRY)] {
        assert_eq!(answer(uncovered).await, Lookup::Unknown);
    }

    site.open().await.seal(high, EXPIRY..EXPIRY + PERIOD, Vec::new()).await.unwrap();
    assert_eq!(answer(id(HALF, 2, EXPIRY)).await, Lookup::NeverAccepted, "an old listing hides nothing");
}

async fn a_source_shard_and_its_halves_may_all_seal(site: &TestArchive) {
    let (archive, (low, high)) = (site.open().await, IdRange::ALL.split(HALF).unwrap());
    let seal = |range, ids| archive.seal(range, EXPIRY..EXPIRY + PERIOD, ids);
    seal(IdRange::ALL, [rows(1, 5), rows(HALF, 5)].concat()).await.unwrap();
    assert!(matches!(seal(high, rows(HALF, 4)).await, Err(Error::Mismatch { .. })));
    assert!(matches!(seal(IdRange::ALL, rows(1, 5)).await, Err(Error::Mismatch { .. })));
    assert!(matches!(seal(high, rows(1, 5)).await, Err(Error::Refused(_))));
    for _ in 0..2 {
        seal(low, rows(1, 5)).await.unwrap();
        seal(high, rows(HALF, 5)).await.unwrap();
    }
    for row in [rows(1, 5), rows(HALF, 5)].concat() {
        assert_eq!(archive.lookup(&row.id).await.unwrap(), Lookup::Accepted(row));
    }
}

async fn a_part_answers_rightly_for_its_own_ids_and_for_no_others(site: &TestArchive) {
    let (archive, accepted) = (site.open().await, rows(2, 5000));
    archive.seal(IdRange { first: 1, last: 3 }, EXPIRY..EXPIRY + PERIOD, accepted.clone()).await.unwrap();
    let mut parts = Vec::new();
    // One ID before the first row group, and one in each of the three.
    for number in [0, 100, 5000, 9999] {
        parts.push(archive.sealed_part(&id(2, number, EXPIRY)).await.unwrap().unwrap());
    }
    let answers =
        |id| Vec::from_iter(parts.iter().map(|it| it.lookup(&id)).filter(|it| *it != Lookup::Unknown));
    for row in accepted {
        assert_eq!(answers(row.id), [Lookup::Accepted(row)]);
        assert_eq!(answers(id(2, 2 * row.serial - 1, EXPIRY)), [Lookup::NeverAccepted]);
        assert_eq!(answers(id(2, 2 * row.serial, EXPIRY + PERIOD - 1)), [Lookup::NeverAccepted]);
    }
    for at_an_end in [id(1, 0, EXPIRY), id(3, u64::MAX, EXPIRY)] {
        assert_eq!(answers(at_an_end), [Lookup::NeverAccepted]);
    }
    for uncovered in [id(0, 2, EXPIRY), id(4, 2, EXPIRY), id(2, 2, EXPIRY - 1), id(2, 2, EXPIRY + PERIOD)] {
        assert_eq!(answers(uncovered), []);
    }
}
