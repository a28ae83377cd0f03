//! Making sure that each of this node's stores is the one that the others use.
//!
//! A directory that is not shared looks healthy if it began as a copy of the right one, and yet each node would keep
//! its own part of the payments. It may even be the archive of a cluster that was started from a backup, and deny
//! payments that this one has accepted. So a node leaves a random number in each store, which a majority of a panel
//! must see. Every node asks the same panel, so two nodes that pass have a witness in common.
//!
//! A majority is not enough for a node all of whose stores have been replaced by copies. Most nodes may have mounted
//! those by mistake, and nothing that they wrote would reach the archive. Such a node waits for the whole panel, as is
//! right if the archive is being moved. A store that has been replaced beside a known one is written to at once, but is
//! believed only when the whole panel uses it and it [has no file of its own](crate::compare). A node that has used no store
//! learns of such a replacement from the panel's answers.
//!
//! The whole panel may have mounted copies too. So a store is replaced only while some store is an
//! [original](tollgate_archive::Archive::declare_original).
//!
//! Dead nodes stay on the panel, since one of them may be alone in having the true stores. But they do not take a store from
//! a node that has passed, and nor from one that restarts: if they are silent, it [asks the other nodes](ask_everybody).
//! That is enough to read. The [leave to write](crate::write_lease) takes most of the panel, or else one of it and most of the
//! directory's voters. [The witnesses can deny it](crate::clones).
//!
//! A node whose record of its stores is damaged believes a store only once another node does. A store that takes no probe can
//! still be [confirmed for reading](confirm_for_reading).
//!
//! Until a store has passed, and whenever it fails, the node neither writes to it, witnesses from it nor answers from
//! it. The check is made at every start, every few seconds, and whenever something casts doubt on the store. In a large
//! cluster, [neighbours](crate::neighbours) stand in for the panel at most of those checks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::FutureExt;
use futures::stream::{self, FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use tollgate_archive::{Error, LeftProbe, Mirror, Probe};
use tollgate_directory::{Genesis, NodeLifecycle, NodeRecord, View};

use crate::archiver::Archiver;
use crate::clones::ask_witnesses;
use crate::health::Work;
use crate::neighbours::{checks_per_turn, is_vouched_for, neighbours};
use crate::node_archive::NodeArchive;
use crate::peers::{ArchiveCall, Peers};
use crate::zones::take_zones_in_turn;

/// The panel is this many of the oldest nodes, taken from each zone in turn.
const PANEL: usize = 5;
/// How many other nodes are asked at a time, if the panel is silent.
const OTHERS_AT_ONCE: usize = 8;
/// A peer has as much longer as this node took to leave the probe, since it reads the same store.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// Without a limit, a mount that hangs would never count as lost.
const PROBE_WITHIN: Duration = Duration::from_secs(30);
/// The pause after a check that passed. Doubt shortens it, but not below the least, which is longer in a large cluster.
const USUAL_PAUSE: Duration = Duration::from_secs(10);
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// The pause after a check that failed grows from this to the least.
const FIRST_RETRY: Duration = Duration::from_millis(100);
/// How long a check of one store waits to learn whether another is still the one that this node knew.
const OTHER_STORE_WITHIN: Duration = Duration::from_secs(2);

/// Opens one store, and then checks it for ever.
pub(super) async fn keep_confirming(archiver: Arc<Archiver>, number: usize, genesis: Arc<Genesis>) {
    let NodeArchive { stores, locations, known, health, denial, .. } = &*archiver.archive;
    let (mut pause, mut pause_while_new, mut was_alone) = (FIRST_RETRY, Duration::ZERO, false);
    let (mut addressed, mut checks, mut has_passed) = (None, archiver.settings.node.0, false);
    loop {
        let per_turn = checks_per_turn(members(&archiver.view.borrow()).len());
        let least_pause = USUAL_PAUSE.min(per_turn * LEAST_PAUSE);
        checks = checks.wrapping_add(1);
        let whom = match has_passed && !checks.is_multiple_of(per_turn) {
            true => Whom::Neighbour,
            false if pause >= LEAST_PAUSE => Whom::PanelOrOthers,
            false => Whom::Panel,
        };
        let (result, is_alone) = check(&archiver, number, &genesis, whom).await;
        has_passed = result.is_ok() && !denial.is_awaited(number);
        // A node that cannot archive must not lead while others can. One such answer may only mean that an outage
        // ended during the check, and a panel that then falls silent changes nothing.
        if result.is_ok() || (is_alone && was_alone) {
            archiver.lanes.set_unfit_to_lead(health.note_alone(number, result.is_err()));
        }
        was_alone = is_alone;
        if let Err(error) = result {
            health.note_store_failure(number, locations.get(number), &error);
            if matches!(
                &error,
                Error::Missing { .. }
                    | Error::Damaged { .. }
                    | Error::OtherLedger { .. }
                    | Error::OtherVersion { .. }
            ) {
                // If this fails, the alarm stands.
                _ = timeout(PROBE_WITHIN, archiver.archive.mend_for_opening(number)).await;
            }
            sleep(pause).await;
            pause = (pause * 3 / 2).min(least_pause);
            continue;
        }
        health.note_over(Work::Connect(number));
        let identity = known.identity(number);
        if identity != addressed && archiver.archive.note_addresses(number).await.is_ok() {
            addressed = identity;
        }
        if stores.are_all_confirmed() {
            known.save(locations);
        }
        sleep(LEAST_PAUSE).await;
        pause = FIRST_RETRY;
        if denial.is_awaited(number) {
            continue;
        }
        // A new store is compared only once the whole panel uses it, and until then the loss of the other is an outage.
        let is_new = stores.stores()[number].is_write_only();
        pause_while_new =
            if is_new { (2 * pause_while_new).clamp(LEAST_PAUSE, USUAL_PAUSE) } else { Duration::ZERO };
        let whole = if is_new { pause_while_new } else { USUAL_PAUSE };
        sleep(least_pause - LEAST_PAUSE).await;
        _ = timeout(whole.saturating_sub(least_pause), stores.stores()[number].doubted()).await;
    }
}

/// Who may confirm a store.
#[derive(Clone, Copy, PartialEq)]
enum Whom {
    /// Or else the panel.
    Neighbour,
    Panel,
    /// Only for a node that has waited for the panel, or each start of a large cluster would have every node ask every other.
    PanelOrOthers,
}

/// Also returns whether the other nodes have a store that this one does not reach.
async fn check(
    archiver: &Archiver,
    number: usize,
    genesis: &Genesis,
    whom: Whom,
) -> (Result<(), Error>, bool) {
    let (stores, store) = (&archiver.archive.stores, &archiver.archive.stores.stores()[number]);
    let probing = async {
        archiver.archive.open(number, genesis).await?;
        stores.leave_probe(store, archiver.settings.node).await
    };
    let slow = |_| Err(Error::Slow { name: "a probe".into(), limit: PROBE_WITHIN });
    let began = Instant::now();
    let probed = timeout(PROBE_WITHIN, probing).await.unwrap_or_else(slow);
    if probed.is_ok() {
        archiver.archive.lease.set_slowness(number, began.elapsed().min(PROBE_WITHIN));
    }
    let asked = Instant::now();
    let probed = match probed {
        Ok(left) if whom == Whom::Neighbour && ask_a_neighbour(archiver, number, &left).await => {
            store.confirm(left).await;
            archiver.archive.lease.renew(number, asked);
            return (Ok(()), false);
        }
        probed => probed,
    };
    let is_new = || probed.as_ref().is_ok_and(|left| archiver.archive.known.is_new(number, &left.identity));
    let probe = probed.as_ref().ok().map(|left| left.probe);
    let forgotten = archiver.archive.known.why_forgotten(number);
    let asked = Instant::now();
    let answers = match archiver.archive.discards() {
        true => Answers { size: 1, seeing: 1, ..Answers::default() },
        false => ask_panel(archiver, number, probe, is_new() || forgotten.is_some()).await,
    };
    if answers.is_new_to_some {
        archiver.archive.known.note_reported_new(number);
    }
    let is_replaced = is_new();
    let result = match probed {
        Ok(left) if let Some(why) = forgotten => match answers.is_believed_by_some {
            true => adopt(&archiver.archive, number, left, false, &answers).await,
            false => Err(Error::StoresForgotten { why }),
        },
        Ok(left) if answers.is_confirmed() => {
            let needs_original = is_replaced || may_be_left_behind(&archiver.archive, number).await;
            if needs_original && let Err(error) = find_an_original(&archiver.archive).await {
                store.distrust();
                return (Err(error), false);
            }
            adopt(&archiver.archive, number, left, is_replaced, &answers).await
        }
        // Nodes that are down are no reason to distrust a store that has passed before, but one that differs is.
        Ok(_)
            if answers.blind.is_empty() && store.is_confirmed() && store.check_unchanged().await.is_ok() =>
        {
            Ok(())
        }
        Ok(left)
            if answers.blind.is_empty()
                && whom == Whom::PanelOrOthers
                && !is_replaced
                && ask_everybody(archiver, number, left.probe).await =>
        {
            tracing::warn!(
                "other nodes have confirmed store {number} of the archive, since the panel is silent"
            );
            adopt(&archiver.archive, number, left, false, &answers).await
        }
        Ok(_) => {
            store.distrust();
            Err(answers.complaint())
        }
        Err(error @ (Error::Unsuitable(_) | Error::MovedAway { .. })) => {
            store.distrust();
            Err(error)
        }
        // A store that cannot be written may still be read.
        Err(error) => {
            if !store.is_confirmed() && forgotten.is_none() && matches!(error, Error::Unwritable { .. }) {
                _ = timeout(PROBE_WITHIN, confirm_for_reading(archiver, number)).await;
            }
            Err(error)
        }
    };
    let result = match (result, probe) {
        (Ok(()), Some(probe)) => renew_lease(archiver, genesis, number, probe, &answers, asked).await,
        (result, _) => result,
    };
    (result, answers.has_other_archive())
}

/// A neighbour can only keep a store as it is: known, confirmed and believed.
async fn ask_a_neighbour(archiver: &Archiver, number: usize, left: &LeftProbe) -> bool {
    let (archive, view) = (&archiver.archive, archiver.view.borrow().clone());
    if archive.known.identity(number).as_ref() != Some(&left.identity)
        || !archive.stores.stores()[number].is_believed().await
    {
        return false;
    }
    let mut asks = Vec::new();
    for peer in neighbours(archiver.settings.node, members(&view)) {
        asks.push(ask(archiver, peer, number, Some(left.probe)).map(Option::flatten));
    }
    is_vouched_for(asks).await
}

/// The directory stands in for a silent panel, since it moves off dead nodes, and no cluster works without it. One node of
/// the panel must still see the probe, which shows that the archive has not moved: that takes them all.
async fn renew_lease(
    archiver: &Archiver,
    genesis: &Genesis,
    number: usize,
    probe: Probe,
    panel: &Answers,
    mut asked: Instant,
) -> Result<(), Error> {
    if !panel.is_confirmed() {
        asked = Instant::now();
        if panel.seeing == 0 || !ask_directory(archiver, number, probe).await {
            archiver.archive.lease.end(number);
            return Err(panel.complaint());
        }
    }
    let NodeArchive { lease, denial, .. } = &*archiver.archive;
    ask_witnesses(archiver, genesis, number, probe).await.inspect_err(|_| lease.end(number))?;
    if !denial.is_awaited(number) {
        lease.renew(number, asked);
    }
    Ok(())
}

/// Whether most of the directory's voters see the probe.
async fn ask_directory(archiver: &Archiver, number: usize, probe: Probe) -> bool {
    let view = archiver.view.borrow().clone();
    let (directory, mut asked, mut seeing) =
        (&view.directory.membership, FuturesUnordered::new(), BTreeSet::new());
    for peer in view.nodes.iter().filter(|it| directory.on(it.id).is_some()) {
        asked.push(async move { (peer.id, ask(archiver, peer, number, Some(probe)).await.flatten()) });
    }
    while let Some((node, sight)) = asked.next().await {
        seeing.extend(sight.filter(|it| *it != Sight::Blind).map(|_| node));
        if directory.has_quorum(|node| seeing.contains(&node)) {
            return true;
        }
    }
    false
}

/// Shows the panel the store's newest probe, for want of an own one. Whoever writes to a store leaves probes there, so the
/// newest probe of a fork is in no other store. A copy that nobody has written to only lacks files, and says nothing false.
async fn confirm_for_reading(archiver: &Archiver, number: usize) -> Result<(), Error> {
    let (known, store) = (&archiver.archive.known, &archiver.archive.stores.stores()[number]);
    let found = store.borrow_probe().await?;
    let answers = ask_panel(archiver, number, Some(found.probe), false).await;
    if answers.is_new_to_some {
        known.note_reported_new(number);
    }
    if answers.is_confirmed() && !known.is_new(number, &found.identity) {
        store.confirm(found).await;
    } else if !answers.blind.is_empty() {
        store.distrust();
    }
    Ok(())
}

/// Confirms a store in which a majority has seen the probe, unless every store is a copy that some node does not use.
async fn adopt(
    archive: &NodeArchive,
    number: usize,
    mut left: LeftProbe,
    is_replaced: bool,
    answers: &Answers,
) -> Result<(), Error> {
    let store = &archive.stores.stores()[number];
    let (known, identity, is_unanimous) =
        (&archive.known, left.identity.clone(), answers.seeing == answers.size);
    if is_replaced {
        let found = identities(archive).await;
        // Every write goes to that one too.
        let has_known =
            found.iter().enumerate().any(|(store, it)| it.is_some() && *it == known.identity(store));
        match Option::<Vec<String>>::from_iter(found) {
            _ if has_known => left.is_write_only = true,
            // The archive has been moved, and none of its new stores is more to be believed than another.
            Some(all) if is_unanimous => {
                all.into_iter().enumerate().for_each(|(store, it)| known.set_identity(store, it))
            }
            all => {
                store.distrust();
                let nodes = [&answers.blind[..], &answers.silent].concat().join(", ");
                return Err(all.map_or(Error::Untrusted, |_| Error::NotAllMoved { nodes }));
            }
        }
    } else {
        known.set_identity(number, identity.clone());
    }
    let candidate = (left.is_write_only && is_unanimous).then_some(identity);
    store.confirm(left).await;
    known.set_candidate(number, candidate);
    Ok(())
}

/// A restored cluster's nodes know no store yet, and so would take one of the old cluster's for their own.
async fn may_be_left_behind(archive: &NodeArchive, number: usize) -> bool {
    let Some(store) = archive.stores.stores()[number].opened() else { return true };
    archive.known.identity(number).is_none()
        && !matches!(timeout(PROBE_WITHIN, store.is_left_behind()).await, Ok(Ok(false)))
}

/// Every write goes to every store, so nothing is lost with the copies while one store is an original.
async fn find_an_original(archive: &NodeArchive) -> Result<(), Error> {
    let mut error = Error::OnlyCopies;
    for store in archive.stores.stores() {
        match async { timeout(OTHER_STORE_WITHIN, store.opened()?.is_original()).await.ok()?.ok() }.await {
            Some(true) => return Ok(()),
            Some(false) => {}
            None => error = Error::Untrusted,
        }
    }
    Err(error)
}

/// Where each path leads now, or `None` for a store that does not answer.
async fn identities(archive: &NodeArchive) -> Vec<Option<String>> {
    let identity =
        async |store: &Mirror| timeout(OTHER_STORE_WITHIN, store.opened()?.identity()).await.ok()?.ok();
    let mut found = Vec::new();
    for store in archive.stores.stores() {
        found.push(identity(store).await);
    }
    found
}

/// What the panel's nodes have said.
#[derive(Default)]
struct Answers {
    size: usize,
    seeing: usize,
    /// One of those has yet to compare the store with one that it knew.
    is_new_to_some: bool,
    /// One of those has confirmed the store, and believes it.
    is_believed_by_some: bool,
    /// The names of those that have a store that works, and no such probe in it.
    blind: Vec<String>,
    silent: Vec<String>,
}

impl Answers {
    fn is_confirmed(&self) -> bool {
        2 * self.seeing > self.size
    }

    /// Whether most of the panel uses a store that this node does not reach.
    fn has_other_archive(&self) -> bool {
        2 * self.blind.len() >= self.size
    }

    fn complaint(&self) -> Error {
        match self.has_other_archive() {
            true => Error::NotShared { node: self.blind.join(", ") },
            false => Error::Unconfirmed { nodes: self.silent.join(", ") },
        }
    }
}

/// The nodes that have a say. One that has been drained holds nothing, and may be switched off.
fn members(view: &View) -> Vec<&NodeRecord> {
    let holds_any = |node| {
        view.shards.routes().iter().chain([&view.directory]).any(|it| it.membership.on(node).is_some())
    };
    let is_drained = |it: &NodeRecord| it.lifecycle == NodeLifecycle::Draining && !holds_any(it.id);
    view.nodes.iter().filter(|it| !it.lifecycle.is_retired() && !is_drained(it)).collect()
}

/// With three zones or more, the loss of one must leave a majority of it.
fn panel(members: Vec<&NodeRecord>) -> Vec<&NodeRecord> {
    let mut panel = members;
    let zones = take_zones_in_turn(&mut panel, |it| &it.profile.zone);
    panel.truncate(PANEL);
    let has_half = |panel: &[&NodeRecord], zone| {
        2 * panel.iter().filter(|it| it.profile.zone == zone).count() >= panel.len()
    };
    while zones.len() >= 3 && zones.iter().any(|zone| has_half(&panel, *zone)) {
        panel.pop();
    }
    panel
}

/// `probe` is `None` if this node could not leave one. Unless it `needs_all`, a majority that has seen it is enough.
async fn ask_panel(archiver: &Archiver, number: usize, probe: Option<Probe>, needs_all: bool) -> Answers {
    let view = archiver.view.borrow().clone();
    let mut asked = FuturesUnordered::new();

    for peer in panel(members(&view)) {
        let answer = ask(archiver, peer, number, probe);
        asked.push(async move { (peer.profile.name.clone(), answer.await) });
    }
    let mut answers = Answers { size: asked.len(), ..Answers::default() };
    while (needs_all || !answers.is_confirmed())
        && let Some((name, answer)) = asked.next().await
    {
        let answer = answer.flatten();
        answers.is_new_to_some |= answer == Some(Sight::SeesInNewStore);
        answers.is_believed_by_some |= answer == Some(Sight::SeesInConfirmedStore);
        match answer {
            Some(Sight::Sees | Sight::SeesInConfirmedStore | Sight::SeesInNewStore) => answers.seeing += 1,
            Some(Sight::Blind) => answers.blind.push(name),
            None => answers.silent.push(name),
        }
    }
    answers.blind.sort();
    answers.silent.sort();
    answers
}

/// Whether a node that has passed sees the probe, so that this is the very store that the panel confirmed. After a power
/// cut none has. It is then enough that most of all nodes see it, in the store that this node has used before.
async fn ask_everybody(archiver: &Archiver, number: usize, probe: Probe) -> bool {
    let view = archiver.view.borrow().clone();
    let mut peers = members(&view);
    // Each node begins at its own place, so that the first few are not asked by all.
    peers.sort_by_key(|it| it.id < archiver.settings.node);
    let (is_known, size, mut seeing) = (archiver.archive.known.identity(number).is_some(), peers.len(), 0);
    let asked = Vec::from_iter(peers.into_iter().map(|peer| ask(archiver, peer, number, Some(probe))));
    let mut answers = stream::iter(asked).buffer_unordered(OTHERS_AT_ONCE);
    while let Some(answer) = answers.next().await.map(Option::flatten) {
        seeing += usize::from(matches!(answer, Some(Sight::Sees | Sight::SeesInNewStore)));
        if answer == Some(Sight::SeesInConfirmedStore) || (is_known && 2 * seeing > size) {
            return true;
        }
    }
    false
}

/// `None` if the peer does not answer, and `Some(None)` if its store does not work.
async fn ask(
    archiver: &Archiver,
    peer: &NodeRecord,
    number: usize,
    probe: Option<Probe>,
) -> Option<Option<Sight>> {
    if peer.id == archiver.settings.node {
        return Some(probe.map(|_| Sight::Sees));
    }
    let Peers { caller, encode } = &archiver.peers;
    let request = encode(ArchiveCall::CheckProbe(number as u32, probe));
    let call = caller.call(&peer.profile.peer_address, &request);
    borsh::from_slice(
        &timeout(ANSWER_WITHIN + archiver.archive.lease.slowness(number), call).await.ok()?.ok()?,
    )
    .ok()
}

/// What a node whose store works makes of another's probe.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sight {
    Blind,
    Sees,
    SeesInConfirmedStore,
    /// The store has replaced one that this node knew, and may be a fork.
    SeesInNewStore,
}

impl NodeArchive {
    /// Whether another node's probe can be seen from here, or `None` if this node's store does not work either.
    pub async fn sees(self: &Arc<Self>, number: u32, probe: Option<Probe>) -> Option<Sight> {
        let this = self.clone();
        let look = async move {
            let store = this.stores.stores().get(number as usize)?;
            let archive = store.opened()?;
            // Each store has its own, so that one which hangs leaves the others to be confirmed.
            let _permit = this.looks[number as usize].try_acquire().ok()?;
            let Some(probe) = probe else {
                return archive.check_writable().await.ok().map(|()| Sight::Blind);
            };
            let was_believed = store.is_believed().await;
            match archive.check_probe(probe).await {
                Err(Error::NotShared { .. }) => archive.check_present().await.ok().map(|()| Sight::Blind),
                Err(_) => None,
                // A store has an identity only while the archive is present.
                Ok(()) if this.known.is_new(number as usize, &archive.identity().await.ok()?) => {
                    Some(Sight::SeesInNewStore)
                }
                Ok(()) if was_believed && store.is_believed().await => Some(Sight::SeesInConfirmedStore),
                Ok(()) => Some(Sight::Sees),
            }
        };
        self.spawn(look).await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use tollgate_directory::NodeProfile;
    use tollgate_topology::NodeId;

    use super::*;

    #[test]
    fn most_of_the_panel_outlives_any_zone_however_uneven_the_zones_are() {
        let node = |(number, zone): (u32, char)| {
            let (name, peer_address, api_address, role) = Default::default();
            let profile = NodeProfile { name, zone: zone.into(), peer_address, api_address, role };
            NodeRecord { id: NodeId(number), profile, lifecycle: NodeLifecycle::Active }
        };
        let zones_of_panel = |zones: &str| {
            let nodes = Vec::from_iter((1..).zip(zones.chars()).map(node));
            String::from_iter(panel(nodes.iter().collect()).iter().map(|it| it.profile.zone.as_str()))
        };
        assert_eq!(
            ["abca", "aaabc", "abcabc", "abcd", "abab", "aaa"].map(zones_of_panel),
            ["abc", "abc", "abcab", "abcd", "abab", "aaa"]
        );
    }
}
