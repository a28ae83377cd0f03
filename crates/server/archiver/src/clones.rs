//! Asking the witnesses whether this node's stores are theirs, since the whole [panel](crate::sharing) may have mounted clones.
//!
//! Every write goes to every store, so a node stops writing only if the witnesses deny all of its stores. It also waits for some
//! witness's first answer. That costs nothing, since no shard uploads or trims without witnesses.

use std::time::Duration;

use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tollgate_archive::{Error, Probe};
use tollgate_directory::Genesis;
use tollgate_witness::{ClusterId, ProbeSearch};

use crate::archiver::Archiver;

const FIRST_FORMAT: u16 = 26;
/// A witness has longer for a store that is slow at this node.
const LOOK_WITHIN: Duration = Duration::from_secs(2);
/// So many witnesses that agree settle it, and so one that has the wrong stores stops nothing while the others answer.
const ENOUGH: usize = 2;
const WITNESSES_AT_ONCE: usize = 3;

/// For each store, whether the witnesses that last answered have denied it.
pub(crate) struct Denials(Mutex<Vec<Option<bool>>>);

impl Denials {
    pub fn new(stores: usize) -> Self {
        Self(Mutex::new(vec![None; stores]))
    }

    pub fn is_awaited(&self, store: usize) -> bool {
        self.0.lock()[store].is_none()
    }

    fn note(&self, store: usize, is_denied: Option<bool>) -> Result<(), Error> {
        let mut denials = self.0.lock();
        denials[store] = is_denied.or(denials[store]);
        if denials.iter().all(|it| *it == Some(true)) { Err(Error::UnseenByWitnesses) } else { Ok(()) }
    }
}

/// It fails if every store is now denied.
pub(crate) async fn ask_witnesses(
    archiver: &Archiver,
    genesis: &Genesis,
    store: usize,
    probe: Probe,
) -> Result<(), Error> {
    let (view, archive) = (archiver.view.borrow().clone(), &archiver.archive);
    if archive.discards() || !view.format.uses(FIRST_FORMAT) {
        return archive.denials.note(store, Some(false));
    }
    let patience_ms = (LOOK_WITHIN + 4 * archive.lease.slowness(store)).as_millis() as u32;
    let search = ProbeSearch { probe, store: store as u32, patience_ms };
    let cluster = ClusterId { ledger: genesis.ledger.id, epoch: genesis.epoch };
    let caller = (&archiver.peers.identity, archiver.peers.from);
    let addresses = view.witnesses.present().map(|it| &it.profile.peer_address);
    let asked = Vec::from_iter(addresses.map(|address| search.at(caller, cluster, address)));
    let mut answers = stream::iter(asked).buffer_unordered(WITNESSES_AT_ONCE);
    let (mut has_heard, mut seeing, mut blind) = (false, 0, 0);
    while seeing.max(blind) < ENOUGH
        && let Some(answer) = answers.next().await
    {
        has_heard |= answer.is_ok();
        seeing += usize::from(matches!(answer, Ok(Some(true))));
        blind += usize::from(matches!(answer, Ok(Some(false))));
    }
    archive.denials.note(store, has_heard.then_some(blind > seeing))
}
