//! The checksummed frame that wraps all of the archive's binary metadata.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_payment::LedgerId;

use crate::{Error, Result};

pub(crate) const FORMAT_VERSION: u32 = 4;
/// The version of a segment with compressed payments. Other files have not changed, and keep [`FORMAT_VERSION`].
pub(crate) const COMPRESSED_VERSION: u32 = 5;
/// Versions 3 and 4 differ from it only in the marks, which no build reads across an upgrade.
const OLDEST_VERSION: u32 = 2;
/// The length and the checksum of the rest.
const PREFIX_BYTES: usize = 8;

pub(crate) fn encode(ledger: LedgerId, value: &impl BorshSerialize) -> Vec<u8> {
    encode_as(FORMAT_VERSION, ledger, value)
}

pub(crate) fn encode_as(version: u32, ledger: LedgerId, value: &impl BorshSerialize) -> Vec<u8> {
    let body = borsh::to_vec(&(version, ledger, value)).expect("writing to memory");
    let length = u32::try_from(body.len()).expect("an index is far below 4 GiB");
    [&length.to_le_bytes()[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat()
}

/// The whole length of the frame that `bytes` begins with, which is not yet checked.
pub(crate) fn length(bytes: &[u8]) -> Option<usize> {
    Some(PREFIX_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

pub(crate) fn decode<T: BorshDeserialize>(name: &str, ledger: LedgerId, bytes: &[u8]) -> Result<T> {
    decode_with_version(name, ledger, bytes).map(|(_, value)| value)
}

pub(crate) fn decode_with_version<T: BorshDeserialize>(
    name: &str,
    ledger: LedgerId,
    bytes: &[u8],
) -> Result<(u32, T)> {
    let body = length(bytes).and_then(|end| bytes.get(PREFIX_BYTES..end));
    let mut body = body.ok_or_else(|| Error::damaged(name, "it is cut short"))?;
    if crc32fast::hash(body).to_le_bytes() != bytes[4..PREFIX_BYTES] {
        return Err(Error::damaged(name, "its header fails its checksum"));
    }
    let (version, found) = BorshDeserialize::deserialize(&mut body).map_err(|e| Error::damaged(name, e))?;
    check_identity(name, version, found, ledger)?;
    Ok((version, borsh::from_slice(body).map_err(|error| Error::damaged(name, error))?))
}

pub(crate) fn check_identity(name: &str, version: u32, found: LedgerId, expected: LedgerId) -> Result<()> {
    if !(OLDEST_VERSION..=COMPRESSED_VERSION).contains(&version) {
        Err(Error::OtherVersion { name: name.into(), version })
    } else if found != expected {
        Err(Error::OtherLedger { name: name.into(), found, expected })
    } else {
        Ok(())
    }
}
