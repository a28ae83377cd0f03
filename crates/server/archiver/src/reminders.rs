//! Leaving [`Reminder`]s in the stores, for a restore to find.
//!
//! The directory's leader leaves what the view shows, and gives each store what only others have. Each node leaves the lags of the
//! shards that it has led. Each store is written by itself, since one is enough, and nothing waits for any of this.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tollgate_archive::{Mirror, Reminder, Result};
use tollgate_directory::{Genesis, View};

use crate::archiver::Archiver;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A store may have lost some, or have been replaced.
const COMPARE_EVERY: Duration = Duration::from_secs(600);

type Reminders = BTreeSet<Reminder>;

pub(super) async fn run(archiver: Arc<Archiver>, genesis: Arc<Genesis>) {
    let (wanted, stores) = (watch::Sender::default(), archiver.archive.stores.stores());
    let keepers = stores.iter().map(|store| keep(&archiver, store, &wanted));
    tokio::join!(gather(&archiver, &genesis, &wanted), join_all(keepers));
}

fn leads(archiver: &Archiver, view: &View) -> bool {
    view.directory.leader == Some(archiver.settings.node)
}

/// The set only grows, by one for each revocation and a few for each outage.
async fn gather(archiver: &Archiver, genesis: &Genesis, wanted: &watch::Sender<Reminders>) {
    let (epoch, doubted) = (genesis.epoch, genesis.view().doubts.assets());
    let (mut lag, mut seen) = (Lag::default(), None);
    loop {
        sleep(LOOK_EVERY).await;
        let (view, mut new) = (archiver.view.borrow().clone(), Vec::new());
        let counts = Some((view.revoked.len(), view.doubts.clone()));
        if leads(archiver, &view) && seen != counts {
            seen = counts;
            new.extend(view.revoked.iter().copied().map(Reminder::Revoked));
            new.extend(
                (&doubted - &view.doubts.assets())
                    .into_iter()
                    .map(|asset| Reminder::Confirmed { epoch, asset }),
            );
        }
        let lags = archiver.lanes.replicas().await.into_iter().filter_map(|it| it.shard.lag);
        let noted = lag.cover(lags.map(|(from, until)| (from.0, until.0)).collect());
        new.extend(noted.map(|(from_us, until_us)| Reminder::Lag { epoch, from_us, until_us }));
        add(wanted, new);
    }
}

fn add(wanted: &watch::Sender<Reminders>, new: impl IntoIterator<Item = Reminder>) {
    wanted.send_if_modified(|all| new.into_iter().filter(|it| all.insert(*it)).count() > 0);
}

async fn keep(archiver: &Archiver, store: &Mirror, wanted: &watch::Sender<Reminders>) {
    let (mut changes, mut held) = (wanted.subscribe(), Reminders::new());
    loop {
        let is_due = timeout(COMPARE_EVERY, changes.changed()).await.is_err();
        let compares = is_due && leads(archiver, &archiver.view.borrow());
        while let Err(error) = fill(store, wanted, &mut held, compares).await {
            tracing::debug!(%error, "a store has yet to get the reminders for a restore");
            sleep(RETRY_AFTER).await;
        }
    }
}

/// `held` is what the store is known to have.
async fn fill(
    store: &Mirror,
    wanted: &watch::Sender<Reminders>,
    held: &mut Reminders,
    compares: bool,
) -> Result<()> {
    // A listing is cheaper than trying to write many again, as a new leader would.
    if compares || wanted.borrow().difference(held).nth(1).is_some() {
        *held = store.call(|it| it.reminders()).await?;
    }
    if compares && !store.is_write_only() {
        add(wanted, held.iter().copied());
    }
    let lacking = Vec::from_iter(&*wanted.borrow() - held);
    if !lacking.is_empty() {
        store.call(|it| it.leave_reminders(lacking.clone())).await?;
        held.extend(lacking);
    }
    Ok(())
}

/// The lags that this node has noted, each from one time until another.
#[derive(Default)]
struct Lag {
    noted: Vec<(u64, u64)>,
}

impl Lag {
    /// One note for all the lags that none covers yet. It reaches an eighth further, by when ledger time has caught up. So an
    /// outage takes one note, and a lag that goes on takes ever fewer.
    fn cover(&mut self, mut lags: Vec<(u64, u64)>) -> Option<(u64, u64)> {
        lags.retain(|lag| !self.noted.iter().any(|it| it.0 <= lag.0 && lag.1 <= it.1));
        let (from, until) = lags.into_iter().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
        let note = (from, until + (until - from) / 8);
        self.noted.retain(|it| it.0 < note.0 || it.1 > note.1);
        self.noted.push(note);
        Some(note)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lag_that_goes_on_for_an_hour_takes_few_notes() {
        let mut lag = Lag::default();
        let notes = Vec::from_iter((6..7200).filter_map(|halves| lag.cover(vec![(0, halves * 500_000); 9])));
        assert!(notes.len() < 60 && notes.last().unwrap().1 >= 3_599_500_000, "{notes:?}");
    }
}
