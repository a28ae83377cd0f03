//! Converts what was stored before there were witnesses into today's encoding. Each type has only gained fields at its
//! end, which are empty for such a cluster.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use tollgate_topology::{RangeMap, Route};
use tollgate_witness_rules::{DiskId, FoundingRosters};

use crate::{
    Credential, NodeRecord, Restored, Settings, Witnesses, directory::encode, provenance::Provenance,
};

type ViewFields =
    (u64, Provenance, Vec<NodeRecord>, RangeMap, Route, Vec<Credential>, BTreeSet<[u8; 32]>, Settings);

/// For bytes that end with a [`Genesis`](crate::Genesis).
pub fn genesis(stored: &[u8]) -> Vec<u8> {
    [stored, &encode(&(Witnesses::default(), Vec::<DiskId>::new(), FoundingRosters::new(), None::<Restored>))]
        .concat()
}

/// For bytes that end with a [`View`](crate::View).
pub fn view(stored: &[u8]) -> Vec<u8> {
    [stored, &encode(&Witnesses::default())].concat()
}

/// For the directory's state, which begins with its view.
pub(crate) fn state(stored: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut rest = stored;
    ViewFields::deserialize(&mut rest)?;
    Ok([&view(&stored[..stored.len() - rest.len()]), rest].concat())
}
