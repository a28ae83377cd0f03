//! The encoding of what replicas put in entries, snapshots and the log.

/// The borsh form of a value.
pub(crate) fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// Decodes bytes that a replica wrote, and that a checksum or TLS has protected since.
pub(crate) fn decode<T: borsh::BorshDeserialize>(bytes: &[u8]) -> T {
    borsh::from_slice(bytes).expect("replicas read only what replicas wrote")
}
