//! Asking the witnesses whether this node's stores are theirs, since the whole [panel](crate::sharing) may have mounted clones.
//!
//! Every write goes to every store, so a node stops writing only if the witnesses miss its probes in all of its stores.
//! That denial outlasts restarts, and ends only when enough of them see a probe. A node also waits for some witness's first answer.
//! That costs nothing, since no shard uploads or trims without witnesses.

use std::cmp::Ordering;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::sleep;
use tollgate_archive::{Error, Probe};
use tollgate_directory::Genesis;
use tollgate_durable::Readers;
use tollgate_witness::{ClusterId, ProbeSearch};

use crate::archiver::Archiver;
use crate::zones::take_zones_in_turn;

/// A witness has longer for a store that is slow at this node.
const LOOK_WITHIN: Duration = Duration::from_secs(2);
/// So many witnesses that agree settle it, and so one that has the wrong stores stops nothing while the others answer.
const ENOUGH: usize = 2;
const FIRST_ASKED: usize = 3;
/// An empty file in the data directory, while the witnesses' denial stands.
const FILE: &str = "archive-denied";

/// What the witnesses that could tell have last said of a store.
#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Awaited,
    /// Some have answered, but could not tell.
    Untold,
    Seen,
    Unseen,
}

/// The answers about one probe.
#[derive(Clone, Copy, Default)]
struct Tally {
    asked: usize,
    heard: usize,
    seeing: usize,
    blind: usize,
}

pub(crate) struct Denial {
    path: PathBuf,
    state: Mutex<DenialState>,
}

struct DenialState {
    verdicts: Vec<Verdict>,
    stands: bool,
    has_file: bool,
}

impl Denial {
    pub fn load(data_dir: &Path, stores: usize) -> Self {
        let path = data_dir.join(FILE);
        let has_file = path.try_exists().unwrap_or(true);
        let verdicts = vec![Verdict::Awaited; stores];
        Self { path, state: Mutex::new(DenialState { verdicts, stands: has_file, has_file }) }
    }

    pub fn is_awaited(&self, store: usize) -> bool {
        self.state.lock().verdicts[store] == Verdict::Awaited
    }

    fn note(&self, store: usize, Tally { asked, heard, seeing, blind }: Tally) -> Result<(), Error> {
        let DenialState { verdicts, stands, has_file } = &mut *self.state.lock();
        verdicts[store] = match (seeing.cmp(&blind), verdicts[store]) {
            (Ordering::Greater, _) => Verdict::Seen,
            (Ordering::Less, _) => Verdict::Unseen,
            (Ordering::Equal, Verdict::Awaited) if heard > 0 => Verdict::Untold,
            (Ordering::Equal, earlier) => earlier,
        };
        if seeing >= asked.clamp(1, ENOUGH) {
            *stands = false;
        } else if verdicts.iter().all(|it| *it == Verdict::Unseen) {
            *stands = true;
        }
        if has_file != stands {
            let saved = match stands {
                true => tollgate_durable::write(&self.path, Readers::Anyone, ""),
                false => tollgate_durable::remove(&self.path),
            };
            match saved {
                Ok(()) => *has_file = *stands,
                Err(error) => tracing::warn!(%error, "cannot update {}", self.path.display()),
            }
        }
        if *stands { Err(Error::UnseenByWitnesses) } else { Ok(()) }
    }
}

/// It fails while a denial stands.
pub(crate) async fn ask_witnesses(
    archiver: &Archiver,
    genesis: &Genesis,
    store: usize,
    probe: Probe,
) -> Result<(), Error> {
    let (view, archive) = (archiver.view.borrow().clone(), &archiver.archive);
    if archive.discards() {
        return archive.denial.note(store, Tally { asked: 1, heard: 1, seeing: 1, blind: 0 });
    }
    let patience = LOOK_WITHIN + 4 * archive.lease.slowness(store);
    let search = ProbeSearch { probe, store: store as u32, patience_ms: patience.as_millis() as u32 };
    let cluster = ClusterId { ledger: genesis.ledger.id, epoch: genesis.epoch };
    let caller = (&archiver.peers.identity, archiver.peers.from);
    let mut witnesses = Vec::from_iter(view.witnesses.present().map(|it| &it.profile));
    take_zones_in_turn(&mut witnesses, |it| &it.zone);
    let asks = Vec::from_iter(witnesses.iter().map(|it| search.at(caller, cluster, &it.peer_address)));
    archive.denial.note(store, tally(asks, patience / 4).await)
}

/// After each `pause` it asks twice as many more, so that silent witnesses cost little of the lease, however many they are.
async fn tally(asks: Vec<impl Future<Output = io::Result<Option<bool>>>>, pause: Duration) -> Tally {
    let mut tally = Tally { asked: asks.len(), ..Tally::default() };
    let mut answers = FuturesUnordered::new();
    for (place, ask) in asks.into_iter().enumerate() {
        answers.push(async move {
            sleep(pause * (1 + place / FIRST_ASKED).ilog2()).await;
            ask.await
        });
    }
    while tally.seeing.max(tally.blind) < ENOUGH
        && let Some(answer) = answers.next().await
    {
        tally.heard += usize::from(answer.is_ok());
        tally.seeing += usize::from(matches!(answer, Ok(Some(true))));
        tally.blind += usize::from(matches!(answer, Ok(Some(false))));
    }
    tally
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tollgate_known_bug::known_bug;

    use super::*;

    #[test]
    fn only_two_witnesses_that_see_a_probe_lift_a_denial() {
        let folder = tempfile::tempdir().unwrap();
        let tally = |heard, seeing, blind| Tally { asked: 3, heard, seeing, blind };
        let denial = Denial::load(folder.path(), 2);
        assert!(denial.note(0, tally(2, 0, 2)).is_ok(), "the other store may be a true one");
        assert!(denial.note(1, tally(3, 0, 0)).is_ok(), "the archive may have moved since");
        assert!(denial.note(1, tally(2, 0, 2)).is_err());
        for denial in [denial, Denial::load(folder.path(), 2)] {
            for doubt in [tally(0, 0, 0), tally(3, 0, 0), tally(3, 1, 1), tally(3, 1, 0)] {
                assert!((0..2).all(|store| denial.note(store, doubt).is_err()));
            }
        }
        assert!(Denial::load(folder.path(), 2).note(1, tally(2, 2, 0)).is_ok());
        assert!(Denial::load(folder.path(), 2).note(1, tally(3, 0, 0)).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn two_witnesses_on_the_same_clones_do_not_outvote_seven() {
        let folder = tempfile::tempdir().unwrap();
        let denial = Denial::load(folder.path(), 1);
        let is_denied = async |on_clones: usize| {
            let asks = (0..9).map(|place| async move { Ok(Some(place < on_clones)) });
            denial.note(0, tally(asks.collect(), LOOK_WITHIN / 4).await).is_err()
        };
        assert!(is_denied(1).await);
        let is_denied = is_denied(2).await;
        known_bug("clones-of-every-store", "may write", || assert!(is_denied, "the node may write"));
    }

    #[tokio::test(start_paused = true)]
    async fn many_silent_witnesses_delay_the_others_little_and_none_is_asked_needlessly() {
        for (silent, most_asked, longest) in [(0, 3, 100), (1, 3, 100), (48, 93, 2_100)] {
            let (asked, began) = (&Cell::new(0), tokio::time::Instant::now());
            let ask = |place| async move {
                asked.set(asked.get() + 1);
                sleep(Duration::from_millis(if place < silent { 4_000 } else { 50 })).await;
                if place < silent { Err(io::ErrorKind::TimedOut.into()) } else { Ok(Some(true)) }
            };
            assert_eq!(tally(Vec::from_iter((0..144).map(ask)), LOOK_WITHIN / 4).await.seeing, 2);
            assert!(asked.get() <= most_asked && began.elapsed().as_millis() <= longest, "{silent}");
        }
    }
}
