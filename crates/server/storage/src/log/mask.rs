//! Keeps clients from choosing the bytes that the log's checksums cover.
//!
//! The engine checks each write with a CRC, which is linear. A client who chose the bytes on the disk could choose a
//! block that has the same CRC as zeros, and a write that lost that block in a power cut would then pass for whole.
//!
//! So the data of each entry is stored XORed with a stream that only this log knows, and followed by its region and a
//! keyed hash of the entry. The hash selects the stream, so no two entries share one. It is checked at every read, which stops an
//! entry that has changed on the disk before it is applied or sent to another replica. It also lets a
//! [rebuild](super::rebuild) recognize an entry among damaged bytes.

use std::hash::Hasher;

use chacha20::ChaCha8Rng;
use rand::{Rng, SeedableRng};
use siphasher::sip::SipHasher13;
use tollgate_multiraft::disk::Entry;

/// The region and the hash.
const TRAILER_BYTES: usize = 16;

/// Masks the entries of one region.
pub struct Mask {
    pub secret: u64,
    pub region: u64,
}

impl Mask {
    pub fn apply(&self, entry: &Entry) -> Entry {
        let (tag, mut data) = (self.tag(entry), vec![0; entry.data.len() + TRAILER_BYTES]);
        let (masked, end) = data.split_at_mut(entry.data.len());
        self.xor(tag, &entry.data, masked);
        end.copy_from_slice([self.region, tag].map(u64::to_le_bytes).as_flattened());
        Entry { data: data.into(), ..entry.clone() }
    }

    /// `None` if the entry is not what [`Self::apply`] made.
    pub fn remove(&self, stored: Entry) -> Option<Entry> {
        let (_, tag) = Self::trailer_of(&stored.data).filter(|&(region, _)| region == self.region)?;
        let masked = &stored.data[..stored.data.len() - TRAILER_BYTES];
        let mut data = vec![0; masked.len()];
        self.xor(tag, masked, &mut data);
        Some(Entry { data: data.into(), ..stored }).filter(|entry| self.tag(entry) == tag)
    }

    /// The region and the hash that an entry's masked data claims.
    pub fn trailer_of(data: &[u8]) -> Option<(u64, u64)> {
        let (rest, tag) = data.split_last_chunk()?;
        Some((u64::from_le_bytes(*rest.last_chunk()?), u64::from_le_bytes(*tag)))
    }

    fn tag(&self, entry: &Entry) -> u64 {
        let mut hasher = SipHasher13::new_with_keys(self.secret, self.region);
        for number in [entry.index, entry.term, entry.entry_type as u64, entry.context.len() as u64] {
            hasher.write(&number.to_le_bytes());
        }
        hasher.write(&entry.context);
        hasher.write(&entry.data);
        hasher.finish()
    }

    fn xor(&self, tag: u64, from: &[u8], to: &mut [u8]) {
        let key = [self.secret, self.region, tag, 0].map(u64::to_le_bytes);
        ChaCha8Rng::from_seed(key.as_flattened().try_into().expect("a key has 32 bytes")).fill_bytes(to);
        to.iter_mut().zip(from).for_each(|(stream, byte)| *stream ^= byte);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_that_has_changed_in_any_way_is_refused() {
        let mask = Mask { secret: 7, region: 1 };
        let entry = Entry { index: 5, term: 2, data: vec![9; 70].into(), ..Entry::default() };
        let stored = mask.apply(&entry);
        assert_eq!(mask.remove(stored.clone()), Some(entry));

        for at in 0..stored.data.len() {
            let mut flipped = stored.data.to_vec();
            flipped[at] ^= 1;
            for data in [flipped.into(), stored.data.slice(..at)] {
                assert_eq!(mask.remove(Entry { data, ..stored.clone() }), None);
            }
        }
        assert_eq!(mask.remove(Entry { term: 3, ..stored.clone() }), None);
        assert_eq!(mask.remove(Entry { context: vec![0].into(), ..stored.clone() }), None);
        assert_eq!(Mask { region: 2, ..mask }.remove(stored), None);
    }
}
