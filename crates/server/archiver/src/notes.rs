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
/// An abandonment makes two visits within one admin's request.
const VISIT_WITHIN: Duration = Duration::from_secs(8);

/// What a visit to all of this node's stores has found.
#[derive(Default)]
pub struct Visit {
    pub notes: Notes,
    /// Each store that did not answer, with the reason.
    pub silent: Vec<String>,
}

impl Visit {
    /// Every store has every abandonment, so one is enough to learn of them. A cluster that discards its payments has neither.
    pub fn has_reached_a_store(&self) -> bool {
        self.silent.is_empty() || !self.notes.visited.is_empty()
    }
}

impl Archiver {
    /// Writes the note, if any, and then reads. The stores need not be confirmed, since most nodes may be lost.
    pub fn visit_notes(&self, note: Option<Note>) -> impl Future<Output = Visit> + use<> {
        let archive = self.archive.clone();
        let task = self.spawn(async move {
            let visits = (0..archive.locations.len())
                .map(|it| timeout(VISIT_WITHIN, visit(&archive, it, note.as_ref())));
            let (mut read, mut silent) = (Vec::new(), Vec::new());
            for (location, outcome) in archive.locations.iter().zip(join_all(visits).await) {
                match outcome {
                    Ok(Ok(notes)) => read.push(notes),
                    Ok(Err(error)) => silent.push(format!("{location} ({error})")),
                    Err(_) => silent.push(format!("{location} (it does not answer)")),
                }
            }
            Visit { notes: Notes::from_iter(read), silent }
        });
        async { task.await.expect("it does not panic") }
    }
}

async fn visit(archive: &NodeArchive, number: usize, note: Option<&Note>) -> Result<Notes, Error> {
    while archive.stores.stores()[number].opened().is_none() {
        sleep(LOOK_EVERY).await;
    }
    let book = open(archive, number).await?;
    if let Some(note) = note {
        book.write(note).await?;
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
