//! The tag: the key under which a shard stores a coin.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip128::SipHasher24;
use tollgate_payment::{Asset, CoinId, PublicKey};
use tollgate_probe::{Bug, planted};

const MAC_BITS: u32 = 96;
const MAC_BYTES: usize = MAC_BITS as usize / 8;
pub(crate) const MESSAGE_BYTES: usize = 62;

/// The 32-bit prefix of a coin's ID, and then 96 bits of a MAC of the rest of the ID, the owner and the asset.
///
/// Tags sort by prefix, as shards divide IDs, so a table can be split anywhere. A made-up input matches a given coin
/// with a chance of 2⁻⁹⁵, and without the key each guess takes a request to the cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct CoinTag(pub(crate) u128);

impl CoinTag {
    #[inline]
    pub(crate) fn new(prefix: u32, hash: u128) -> Self {
        let mac = hash >> (u128::BITS - MAC_BITS);
        Self(Self::floor(prefix).0 | mac | u128::from(mac as u16 == 0))
    }

    /// A lower bound on the tags of all coins with this prefix.
    pub(crate) fn floor(prefix: u32) -> Self {
        Self(u128::from(prefix) << MAC_BITS)
    }

    /// The inverse of [`Self::prefix`] and [`Self::mac`].
    #[inline]
    pub fn of_mac(prefix: u32, mac: [u8; MAC_BYTES]) -> Self {
        let [low @ .., a, b, c, d] = mac;
        let high = u64::from(prefix) << 32 | u64::from(u32::from_le_bytes([a, b, c, d]));
        Self(u128::from(high) << 64 | u128::from(u64::from_le_bytes(low)))
    }

    #[inline]
    pub fn mac(self) -> [u8; MAC_BYTES] {
        *self.0.to_le_bytes().first_chunk().expect("a tag is longer")
    }

    #[inline]
    pub fn prefix(self) -> u32 {
        (self.0 >> MAC_BITS) as u32
    }

    /// Keyed bits by which a search skips most cells of a bucket. Never zero, which marks an empty cell.
    pub(crate) fn fingerprint(self) -> u16 {
        self.0 as u16
    }

    /// Other keyed bits, which choose the bucket. Clients cannot foresee them, so they cannot crowd one.
    pub(crate) fn position(self) -> u32 {
        (self.0 >> u16::BITS) as u32
    }
}

/// The secret under which tags are made. Whoever has it can search for matching tags without asking the cluster.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct TagKey(pub [u8; 16]);

impl TagKey {
    /// SipHash-2-4 with its 128-bit output, which needs no special instructions.
    #[inline]
    pub fn tag(&self, coin: &CoinId, owner: &PublicKey, asset: Asset) -> CoinTag {
        let length = if asset.is_founding() || planted(Bug::TagWithoutAsset) {
            MESSAGE_BYTES
        } else {
            MESSAGE_BYTES + size_of::<Asset>()
        };
        let mac = SipHasher24::new_with_key(&self.0).hash(&message(coin, owner, asset)[..length]);
        CoinTag::new(coin.payment.prefix(), mac.as_u128())
    }
}

/// What the MAC covers. The tag holds the prefix in the clear, and leaving it out saves two rounds of SipHash.
///
/// The founding asset is left off. Any other lengthens the message: if it were mixed into the owner instead, a payer could create a
/// founding coin for the mixed owner, and spend that as the other asset.
#[inline]
fn message(coin: &CoinId, owner: &PublicKey, asset: Asset) -> [u8; MESSAGE_BYTES + size_of::<Asset>()] {
    let mut message = [0; _];
    message[..32].copy_from_slice(&owner.0);
    message[32..60].copy_from_slice(&coin.payment.0[4..]);
    message[60..62].copy_from_slice(&coin.index.to_le_bytes());
    message[62..].copy_from_slice(&asset.to_bytes());
    message
}

impl fmt::Debug for TagKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TagKey(secret)")
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::PaymentId;

    use super::*;

    fn tag_of(bytes: [u8; 82]) -> CoinTag {
        tag_in(bytes, "")
    }

    fn tag_in(bytes: [u8; 82], asset: &str) -> CoinTag {
        let (key, rest) = bytes.split_first_chunk().unwrap();
        let (id, rest) = rest.split_first_chunk().unwrap();
        let (owner, index) = rest.split_first_chunk().unwrap();
        TagKey(*key).tag(
            &PaymentId(*id).coin(u16::from_le_bytes([index[0], index[1]])),
            &PublicKey(*owner),
            asset.parse().unwrap(),
        )
    }

    /// Tags are in checkpoints, so they must be the same on every machine and in every release.
    #[test]
    fn a_tag_never_changes() {
        assert_eq!(
            format!("{:032x}", tag_of(std::array::from_fn(|at| at as u8)).0),
            "10111213defd1855a05663c8cc2e85b7"
        );
    }

    #[test]
    fn the_tag_of_another_asset_never_changes() {
        assert_eq!(
            format!("{:032x}", tag_in(std::array::from_fn(|at| at as u8), "EUR").0),
            "10111213440afd8db833403b2358d6d8"
        );
    }

    #[test]
    fn every_character_of_the_asset_counts() {
        let tags =
            ["", "A", "B", "AB", "ABCDEFG", "ABCDEFGH", "ABCDEFGI"].map(|asset| tag_in([0; 82], asset));
        assert_eq!(std::collections::BTreeSet::from(tags).len(), tags.len());
    }

    #[test]
    fn every_bit_of_the_key_the_id_and_the_owner_counts() {
        for bit in 0..82 * 8 {
            let mut bytes = [0; 82];
            bytes[bit / 8] = 1 << (bit % 8);
            assert_ne!(tag_of(bytes), tag_of([0; 82]), "bit {bit}");
        }
    }
}
