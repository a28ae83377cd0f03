//! Asking the witnesses whether this node's stores are theirs, since the whole [panel](crate::sharing) may have mounted clones.
//!
//! Every write goes to every store, so a node stops writing only if the witnesses miss its probes in all of its stores.
//! That denial outlasts restarts, and ends only when enough of them see a probe. A node also waits for some witness's first answer.
//! That costs nothing, since no shard uploads or trims without witnesses.
//!
//! Stores can also be swapped between two checks. So the witnesses [read back](read_back) each file before its shard drops it.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_archive::{Error, Probe, Written};
use tollgate_directory::Genesis;
use tollgate_durable::Readers;
use tollgate_witness::{ClusterId, Look, Sought};

use crate::archiver::Archiver;
use crate::zones::take_zones_in_turn;

/// A witness has longer for a store that is slow at this node.
const LOOK_WITHIN: Duration = Duration::from_secs(2);
/// So many votes settle it, if no witness dissents.
const ENOUGH: usize = 2;
const FIRST_ASKED: usize = 3;
/// A node keeps its order of witnesses for this long, so that it can keep its connections.
const SAME_WITNESSES_FOR: Duration = Duration::from_secs(60);
const LEAST_TO_DISSENT: Duration = Duration::from_millis(100);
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

/// The votes on one question. With three zones or more, each has one, since its machines are often set up alike. Otherwise
/// each witness has one.
#[derive(Clone, Copy, Default)]
struct Tally {
    asked: usize,
    heard: usize,
    seeing: usize,
    blind: usize,
}

impl Tally {
    /// Each voter has a lead, by which more of its witnesses see than are blind, if any has answered.
    fn of<V>(leads: &BTreeMap<V, Option<i32>>) -> Self {
        let count = |is: fn(i32) -> bool| leads.values().flatten().filter(|lead| is(**lead)).count();
        Self {
            asked: leads.len(),
            heard: count(|_| true),
            seeing: count(|it| it > 0),
            blind: count(|it| it < 0),
        }
    }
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
    let archive = &archiver.archive;
    let cluster = ClusterId { ledger: genesis.ledger.id, epoch: genesis.epoch };
    let tally = match archive.discards() {
        true => Tally { asked: 1, heard: 1, seeing: 1, blind: 0 },
        false => ask(archiver, cluster, store, Sought::Probe(probe)).await,
    };
    archive.denial.note(store, tally)
}

/// It fails if as many votes miss these files as find them, since either side of a tie may have the clones. If no witness can tell,
/// the last check stands.
pub(crate) async fn read_back(archiver: &Archiver, written: Written) -> Result<(), Error> {
    if archiver.archive.discards() {
        return Ok(());
    }
    let any = archiver.archive.stores.any().ok_or(Error::Untrusted)?;
    let cluster = ClusterId { ledger: any.ledger(), epoch: any.epoch().number };
    let store = rand::random_range(0..archiver.archive.locations.len());
    let Tally { seeing, blind, .. } = ask(archiver, cluster, store, Sought::Written(written)).await;
    if blind >= seeing.max(1) { Err(Error::UnseenByWitnesses) } else { Ok(()) }
}

async fn ask(archiver: &Archiver, cluster: ClusterId, store: usize, sought: Sought) -> Tally {
    let view = archiver.view.borrow().clone();
    let patience = LOOK_WITHIN + 4 * archiver.archive.lease.slowness(store);
    let look = Look { store: store as u32, patience_ms: patience.as_millis() as u32 };
    let mut witnesses = Vec::from_iter(view.witnesses.present().map(|it| &it.profile));
    // Otherwise the first three would answer for the whole cluster.
    let turn = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / SAME_WITNESSES_FOR.as_secs();
    witnesses.shuffle(&mut StdRng::seed_from_u64(turn << 32 | u64::from(archiver.settings.node.0)));
    let has_zones = take_zones_in_turn(&mut witnesses, |it| &it.zone).len() >= 3;
    let asks = witnesses.iter().map(|it| {
        let voter = if has_zones { it.zone.as_str() } else { it.name.as_str() };
        (voter, look.at(sought.clone(), &archiver.peers.caller, cluster, &it.peer_address))
    });
    tally(asks.collect(), patience / 4).await
}

/// After each `pause` it asks twice as many more, so that silent witnesses cost little of the lease, however many they are.
/// When two agree, the third has as long again to dissent. Once two witnesses differ, all are heard.
async fn tally<V: Ord + Copy>(
    asks: Vec<(V, impl Future<Output = io::Result<Option<bool>>>)>,
    pause: Duration,
) -> Tally {
    let (mut leads, mut answers) = (BTreeMap::new(), FuturesUnordered::new());
    for (place, (voter, ask)) in asks.into_iter().enumerate() {
        leads.insert(voter, None);
        answers.push(async move {
            sleep(pause * (1 + place / FIRST_ASKED).ilog2()).await;
            (voter, ask.await)
        });
    }
    let (began, mut ended, mut said) = (Instant::now(), 0, [false; 2]);
    loop {
        let tally = Tally::of(&leads);
        let next = match tally.seeing.max(tally.blind) >= ENOUGH && said != [true; 2] {
            true if ended >= FIRST_ASKED => None,
            true => {
                let whole = (2 * began.elapsed()).max(LEAST_TO_DISSENT).min(pause);
                timeout_at(began + whole, answers.next()).await.ok().flatten()
            }
            false => answers.next().await,
        };
        let Some((voter, answer)) = next else { return tally };
        ended += 1;
        let Ok(sees) = answer else { continue };
        let lead = leads.entry(voter).or_default().get_or_insert(0);
        if let Some(sees) = sees {
            *lead += if sees { 1 } else { -1 };
            said[usize::from(sees)] = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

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
            let asks = (0..9).map(|place| (place % 3, async move { Ok(Some(place < on_clones)) }));
            denial.note(0, tally(asks.collect(), LOOK_WITHIN / 4).await).is_err()
        };
        assert!(is_denied(1).await);
        assert!(is_denied(2).await, "the node may write");
    }

    #[tokio::test(start_paused = true)]
    async fn a_zone_has_one_vote_however_many_witnesses_it_has_and_however_quick() {
        for wrong_sees in [true, false] {
            let ask = |zone: usize| async move {
                sleep(Duration::from_millis([1, 1_500, 1_800][zone])).await;
                Ok(Some((zone == 0) == wrong_sees))
            };
            let asks = [0, 1, 2, 0, 0, 0, 0].map(|zone| (zone, ask(zone)));
            let Tally { seeing, blind, .. } = tally(asks.into(), LOOK_WITHIN / 4).await;
            assert_eq!((seeing, blind), if wrong_sees { (1, 2) } else { (2, 1) });
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_silent_witnesses_delay_the_others_little_and_none_is_asked_needlessly() {
        for (silent, votes, most_asked, longest) in [(0, 3, 3, 100), (1, 2, 3, 100), (48, 3, 93, 2_100)] {
            let (asked, began) = (&Cell::new(0), tokio::time::Instant::now());
            let ask = |place| async move {
                asked.set(asked.get() + 1);
                sleep(Duration::from_millis(if place < silent { 4_000 } else { 50 })).await;
                if place < silent { Err(io::ErrorKind::TimedOut.into()) } else { Ok(Some(true)) }
            };
            assert_eq!(
                tally(Vec::from_iter((0..144).map(|it| (it % 3, ask(it)))), LOOK_WITHIN / 4).await.seeing,
                votes
            );
            assert!(asked.get() <= most_asked && began.elapsed().as_millis() <= longest, "{silent}");
        }
    }
}
