//! An entry as it lies in a file of the log.
//!
//! A record begins with its [run's](super::index) ID and its index, and is sealed with AES-GCM under those. So it can be
//! found and trusted without the bytes around it. Clients do not know the ID, so no payment can pass for a record.

use std::ops::Range;

use borsh::BorshDeserialize;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tollgate_multiraft::disk::{Entry, EntryType};

/// Records begin at multiples of this.
pub const ALIGNMENT: usize = 8;
const TAG_BYTES: usize = 16;
const HEAD_BYTES: usize = 25;

/// The run's ID, the index, the type, and the lengths of the context and the data.
type Head = (u64, u64, u8, u32, u32);

/// No run has two entries with one index, so no nonce is used twice.
fn cipher(run: u64, index: u64) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_128_GCM, &u128::from(run).to_le_bytes()).expect("it has 16 bytes");
    let nonce = *u128::from(index).to_le_bytes().first_chunk().expect("a nonce has 12 bytes");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key(nonce))
}

/// Appends the entry's record, and returns where it lies.
pub fn seal(run: u64, entry: &Entry, to: &mut Vec<u8>) -> Range<usize> {
    let (start, Entry { index, entry_type, context, data, .. }) = (to.len(), entry);
    let head: Head = (run, *index, *entry_type as u8, context.len() as u32, data.len() as u32);
    borsh::to_writer(&mut *to, &head).expect("encoding into memory cannot fail");
    to.extend_from_slice(context);
    to.extend_from_slice(data);
    let (clear, sealed) = to[start..].split_at_mut(HEAD_BYTES + context.len());
    let (key, nonce) = cipher(run, *index);
    let tag = key.seal_in_place_separate_tag(nonce, Aad::from(clear), sealed).expect("an entry is small");
    tollgate_multiraft::verify_entry(entry);
    to.extend_from_slice(tag.as_ref());
    let end = to.len();
    to.resize(end.next_multiple_of(ALIGNMENT), 0);
    start..end
}

/// A record that has passed its check.
pub struct Record {
    pub run: u64,
    /// Without its term, which the run has.
    pub entry: Entry,
    pub bytes: usize,
}

/// The run and the index that a record at the start of `bytes` would have.
pub fn name(bytes: &[u8]) -> Option<(u64, u64)> {
    let (run, rest) = bytes.split_first_chunk()?;
    Some((u64::from_le_bytes(*run), u64::from_le_bytes(*rest.first_chunk()?)))
}

/// The size that a record at the start of `bytes` would have.
pub fn length(mut bytes: &[u8]) -> Option<usize> {
    let (.., context_bytes, data_bytes) = Head::deserialize(&mut bytes).ok()?;
    Some(HEAD_BYTES + context_bytes as usize + data_bytes as usize + TAG_BYTES)
}

/// The record at the start of `bytes`, if a sound one is there.
pub fn open(bytes: &[u8]) -> Option<Record> {
    let (run, index, entry_type, context_bytes, data_bytes) = Head::deserialize(&mut &*bytes).ok()?;
    let (clear, rest) = bytes.split_at_checked(HEAD_BYTES + context_bytes as usize)?;
    let mut data = rest.get(..data_bytes as usize + TAG_BYTES)?.to_vec();
    let (key, nonce) = cipher(run, index);
    key.open_in_place(nonce, Aad::from(clear), &mut data).ok()?;
    let bytes = clear.len() + data.len();
    data.truncate(data_bytes as usize);
    let types = [EntryType::EntryNormal, EntryType::EntryConfChange, EntryType::EntryConfChangeV2];
    let entry_type = types.into_iter().find(|&it| it as u8 == entry_type)?;
    let context = clear[HEAD_BYTES..].to_vec().into();
    Some(Record {
        run,
        entry: Entry { index, entry_type, context, data: data.into(), ..Entry::default() },
        bytes,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_that_has_changed_in_memory_is_not_stored() {
        for flip in [0, 1] {
            let mut proposal = tollgate_multiraft::Proposal::new(vec![7; 300]);
            proposal.data[200] ^= flip;
            let entry =
                Entry { context: proposal.context().into(), data: proposal.data.into(), ..Entry::default() };
            let store = std::panic::AssertUnwindSafe(|| seal(7, &entry, &mut Vec::new()));
            assert_eq!(std::panic::catch_unwind(store).is_err(), flip == 1);
        }
    }

    #[test]
    fn a_record_that_has_changed_in_any_way_is_refused() {
        let entry =
            Entry { index: 5, context: vec![3; 9].into(), data: vec![9; 70].into(), ..Entry::default() };
        let mut stored = Vec::new();
        let Range { end, .. } = seal(7, &entry, &mut stored);
        let record = open(&stored).unwrap();
        assert_eq!((record.run, record.entry, record.bytes), (7, entry, end));
        assert_eq!(name(&stored), Some((7, 5)));

        for bit in 0..8 * end {
            let mut flipped = stored.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(open(&flipped).is_none() && open(&stored[..bit / 8]).is_none(), "bit {bit}");
        }
    }
}
