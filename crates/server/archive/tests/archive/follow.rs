//! Reading a stream from any record, as the feed does.

use tollgate_archive::*;
use tollgate_topology::IdRange;

use crate::support::*;

on_both_stores!(
    the_cursor_at_any_position_is_found,
    a_stream_is_read_from_any_position_in_pieces,
    a_search_by_time_skips_nothing_that_is_wanted
);

/// Long segments, a short one, and one that is only a split. Returns the records and the new shard's origin.
async fn fill(archive: &Archive) -> (Vec<Record>, StreamCursor) {
    let split = Record::Split(Split { at: HALF, watermark: 70_010 });
    let parts =
        [payments(1, 1..=70_000), payments(1, 70_001..=70_010), vec![split], payments(1, 70_011..=150_000)];
    let mut cursor = origin();
    for part in &parts {
        cursor = upload(archive, cursor, part, cursor.serial).await;
    }
    (parts.concat(), StreamCursor::origin(LEDGER, 0, IdRange { first: HALF, last: u32::MAX }, 70_010))
}

async fn a_stream_is_read_from_any_position_in_pieces(site: &TestArchive) {
    let archive = site.open().await;
    let (records, _) = fill(&archive).await;
    for start in [0, 1, 65_535, 65_536, 70_009, 70_010, 70_011, 150_000] {
        let (mut position, mut read) = (start, Vec::new());
        let serial_at = |position| position - u64::from(position > 70_010);
        while let Some(segment) = archive.segment_holding(0, 0, position, serial_at(position)).await.unwrap()
        {
            let (piece, _) = archive.read_records(&segment, position, 600 << 10).await.unwrap();
            assert!((1..25_000).contains(&piece.len()));
            position += piece.len() as u64;
            read.extend(piece);
        }
        assert!(read == records[start as usize..], "from {start}");
    }
}

async fn the_cursor_at_any_position_is_found(site: &TestArchive) {
    let archive = site.open().await;
    let (records, _) = fill(&archive).await;
    for position in [0, 1, 65_536, 70_009, 70_010, 70_011, 150_000, 150_001] {
        let mut cursor = origin();
        records[..position].iter().for_each(|record| cursor.advance(record).unwrap());
        let found = archive.cursor_like(&StreamCursor { hash: [0; 32], ..cursor }).await.unwrap();
        assert_eq!(found, (position < records.len()).then_some(cursor), "at {position}");
    }
}

async fn a_search_by_time_skips_nothing_that_is_wanted(site: &TestArchive) {
    let archive = site.open().await;
    let (_, new_shard) = fill(&archive).await;
    let skip = async |time| archive.skip_until(&origin(), time).await.unwrap();
    assert_eq!(skip(65_536).await, None);
    assert_eq!(skip(65_537).await.unwrap()[0].serial, 65_536);
    // The writer of the split may die before it has stored the new origin.
    std::fs::remove_file(site.root.join(names::origin(0, HALF))).unwrap();
    assert_eq!(skip(u64::MAX - 1).await, None, "the new shard would be lost");

    assert_eq!(archive.append(new_shard, Vec::new(), 0).await.unwrap(), Appended::Idle);
    for (time, serial) in [(100_000, 70_010), (u64::MAX - 1, 70_010 + 65_536)] {
        let cursors = skip(time).await.unwrap();
        assert_eq!((cursors[0].serial, &cursors[1..]), (serial, &[new_shard][..]));
    }
}
