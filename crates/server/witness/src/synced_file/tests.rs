use std::fs;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::*;

/// The state of these tests is a string of bytes, and a change adds to its end.
fn reopen(path: &Path) -> Result<(SyncedFile, Vec<u8>), OpenError> {
    SyncedFile::open(path).map(|(file, writes)| (file, writes.concat()))
}

fn with_changes(count: u8) -> (tempfile::TempDir, PathBuf, Vec<Vec<u8>>) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("marks");
    let mut file = SyncedFile::create(&path, 25, b"label".into(), b"whole").unwrap();
    let mut images = vec![fs::read(&path).unwrap()];
    for change in 0..count {
        file.save(&[change; 700], || unreachable!()).unwrap();
        images.push(fs::read(&path).unwrap());
    }
    (folder, path, images)
}

#[test]
fn a_power_cut_keeps_every_synced_write_and_all_or_none_of_the_last() {
    let (_folder, path, _) = with_changes(0);
    let (mut random, (mut file, mut state)) = (Xoshiro256PlusPlus::seed_from_u64(1), reopen(&path).unwrap());
    let (mut kept, mut dropped) = (0, 0);
    for _ in 0..60 {
        // Some cuts follow each other directly, and some come after the halves have changed places.
        for _ in 0..[0, 0, 2, 70][random.random_range(0..4)] {
            let change = [random.random()];
            state.extend(change);
            file.save(&change, || state.clone()).unwrap();
        }
        let (old, change) = (fs::read(&path).unwrap(), vec![random.random(); random.random_range(1..2000)]);
        let next_state = [&state[..], &change].concat();
        file.save(&change, || next_state.clone()).unwrap();
        let (new, lost_share) = (fs::read(&path).unwrap(), [0.0, 0.1, 0.9][random.random_range(0..3)]);
        let sectors = old.chunks(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES));
        let torn =
            Vec::from_iter(sectors.map(|(old, new)| if random.random_bool(lost_share) { old } else { new }));
        fs::write(&path, torn.concat()).unwrap();
        if torn.concat() == new {
            (state, kept) = (next_state, kept + 1);
        } else {
            dropped += 1;
        }
        let found;
        (file, found) = reopen(&path).unwrap();
        assert!(found == state);
    }
    assert!(kept > 10 && dropped > 10, "{kept} and {dropped}");
    assert_eq!(fs::read(&path).unwrap().len(), PAGE_BYTES + 2 * MIN_HALF_BYTES);
}

#[test]
fn a_flipped_bit_a_blank_sector_and_a_short_file_are_damage_even_in_the_last_write() {
    let (_folder, path, images) = with_changes(2);
    let spoilers: [fn(&mut Vec<u8>, usize); 3] =
        [|bytes, at| bytes[at + 17] ^= 4, |bytes, at| bytes[at..at + SECTOR_BYTES].fill(0), Vec::truncate];
    for at in [0].into_iter().chain((PAGE_BYTES..5 * PAGE_BYTES).step_by(SECTOR_BYTES)) {
        for spoil in spoilers {
            let mut bytes = images[2].clone();
            spoil(&mut bytes, at);
            fs::write(&path, bytes).unwrap();
            assert!(matches!(reopen(&path), Err(OpenError::Damaged(_))), "at {at}");
        }
    }
}

#[test]
fn a_lost_write_before_the_last_is_damage() {
    let (_folder, path, images) = with_changes(2);
    for lost in [SECTOR_BYTES, PAGE_BYTES].map(|length| 2 * PAGE_BYTES..2 * PAGE_BYTES + length) {
        let mut bytes = images[2].clone();
        bytes[lost.clone()].copy_from_slice(&images[0][lost]);
        fs::write(&path, bytes).unwrap();
        assert!(matches!(reopen(&path), Err(OpenError::Damaged(_))));
    }
}

#[test]
fn it_grows_with_the_state() {
    let (_folder, path, _) = with_changes(0);
    let (mut file, mut state) = reopen(&path).unwrap();
    for change in [vec![1; 3 * MIN_HALF_BYTES], vec![2]] {
        state.extend(&change);
        file.save(&change, || state.clone()).unwrap();
    }
    let (file, found) = reopen(&path).unwrap();
    assert!(found == state && file.label() == b"label");
}

#[test]
fn the_format_is_fixed_and_a_later_one_is_not_taken_for_damage() {
    let (_folder, path, mut images) = with_changes(1);
    let bytes = &mut images[1];
    assert!(bytes.starts_with(b"tollgate witness\x19\0\0\0\x04\0\0\0\0\0\x05\0\0\0label\0"));
    assert!(bytes[PAGE_BYTES..].starts_with(b"\x01\0\0\0\0\0\0\0\x01\x05\0\0\0whole\0"));
    assert!(bytes[2 * PAGE_BYTES..].starts_with(b"\x02\0\0\0\0\0\0\0\0\xbc\x02\0\0"));
    bytes[MAGIC.len()] = 99;
    put_checksum(&mut bytes[..PAGE_BYTES], 0);
    fs::write(&path, bytes).unwrap();
    assert!(matches!(reopen(&path), Err(OpenError::OtherFormat(why)) if why.contains("format 99")));
}
