//! A node's part in the stores' [notes](Notes): it lists its stores there, and reads and writes them for an operator's last resorts.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};
use tollgate_archive::{Error, Notebook};
use tollgate_witness_rules::{Note, Notes};

use crate::archiver::Archiver;
use crate::node_archive::NodeArchive;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// One admin's request must have time for this, and for silent witnesses and nodes.
const VISIT_WITHIN: Duration = Duration::from_secs(8);
/// A store that is known to be slow gets up to this.
const LONGEST_VISIT: Duration = Duration::from_secs(20);

/// What a visit to all of this node's stores has found.
#[derive(Default)]
pub struct Visit {
    pub notes: Notes,
    /// Each store that did not answer, with the reason.
    pub silent: Vec<String>,
    /// The numbers of the others.
    answered: Vec<usize>,
}

impl Visit {
    /// A store that lists itself has every abandonment, but one that has just replaced another may have none.
    pub fn shows_every_abandonment(&self) -> bool {
        self.silent.is_empty()
            || self.notes.listed_stores().keys().any(|id| self.notes.visited.contains_key(id))
    }
}

/// What is done in each store before it is read.
enum Errand {
    None,
    TryWriting,
    Write(Note),
}

impl Archiver {
    /// The stores need not be confirmed, since most nodes may be lost.
    pub fn read_notes(&self) -> impl Future<Output = Visit> + use<> {
        self.visit((0..self.archive.locations.len()).collect(), Errand::None)
    }

    /// Writes to the stores that have answered `earlier`, and then reads them. A note stays for good, so none is written unless
    /// all of them first take a probe.
    pub async fn write_note(&self, earlier: &Visit, note: Note) -> Visit {
        let trial = self.visit(earlier.answered.clone(), Errand::TryWriting).await;
        if trial.silent.is_empty() { self.visit(trial.answered, Errand::Write(note)).await } else { trial }
    }

    fn visit(&self, stores: Vec<usize>, errand: Errand) -> impl Future<Output = Visit> + use<> {
        let archive = self.archive.clone();
        let task = self.spawn(async move {
            let patience = |store| (VISIT_WITHIN + 2 * archive.lease.slowness(store)).min(LONGEST_VISIT);
            let visits = stores.iter().map(|&it| timeout(patience(it), visit(&archive, it, &errand)));
            let (mut read, mut silent, mut answered) = (Vec::new(), Vec::new(), Vec::new());
            for (&number, outcome) in stores.iter().zip(join_all(visits).await) {
                let location = &archive.locations[number];
                match outcome {
                    Ok(Ok(notes)) => {
                        read.push(notes);
                        answered.push(number);
                    }
                    Ok(Err(error)) => silent.push(format!("{location} ({error})")),
                    Err(_) => silent.push(format!("{location} (it does not answer)")),
                }
            }
            Visit { notes: Notes::from_iter(read), silent, answered }
        });
        async { task.await.expect("it does not panic") }
    }
}

async fn visit(archive: &NodeArchive, number: usize, errand: &Errand) -> Result<Notes, Error> {
    let store = loop {
        match archive.stores.stores()[number].opened() {
            Some(store) => break store,
            None => sleep(LOOK_EVERY).await,
        }
    };
    let book = open(archive, number).await?;
    match errand {
        Errand::None => {}
        Errand::TryWriting => store.check_writable().await?,
        Errand::Write(note) => book.write(note).await?,
    }
    book.read().await
}

async fn open(archive: &NodeArchive, number: usize) -> Result<Notebook<'_>, Error> {
    let store = archive.stores.stores()[number].opened().ok_or(Error::Untrusted)?;
    Notebook::open(store, archive.locations[number].to_string(), number as u64).await
}

/// Lists the stores once this start believes them all, and again whenever it has come to believe another.
pub(super) async fn keep_enrolling(archive: Arc<NodeArchive>) {
    let mut enrolled = Vec::new();
    loop {
        sleep(LOOK_EVERY).await;
        let known = Vec::from_iter((0..archive.locations.len()).map(|it| archive.known.identity(it)));
        if known == enrolled
            || archive.stores.stores().iter().any(|it| !it.is_confirmed() || it.is_write_only())
        {
            continue;
        }
        match enrol(&archive).await {
            Ok(()) => enrolled = known,
            Err(error) => {
                tracing::warn!(%error, "cannot list the archive's stores in their notes");
                sleep(RETRY_AFTER).await;
            }
        }
    }
}

async fn enrol(archive: &NodeArchive) -> Result<(), Error> {
    let books = try_join_all((0..archive.locations.len()).map(|it| open(archive, it))).await?;
    archive.stores.check_all().await?;
    Notebook::enrol(&books).await
}
