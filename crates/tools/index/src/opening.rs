//! Making the databases ready at a start, perhaps from an export.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;
use tollgate_archive::EpochCut;
use tollgate_client::Client;
use tollgate_export::{Limits, Source, Unspent, show_time};
use tollgate_index_store::{Creation, Layout, Misfit, Rewind, State};
use tollgate_topology::FineRange;

use crate::{ASK_WITHIN, Index, name};

const COINS_AT_ONCE: usize = 200_000;
/// A database that takes longer to open, or to take a reader's write, is set apart.
const DATABASE_WITHIN: Duration = Duration::from_secs(10);

/// The context of an error that concerns only the database with this number.
#[derive(Debug)]
pub(crate) struct Unusable(pub usize);

impl fmt::Display for Unusable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "cannot use {}", name(self.0))
    }
}

pub struct Export {
    pub source: Source,
    /// A folder in which to sort the payments since the last export.
    pub scratch: PathBuf,
}

/// It needs only one database to answer, since the others' owners are no reason to leave that one's unserved.
pub(crate) async fn prepare(
    index: &Index,
    export: Option<impl AsyncFnOnce() -> Result<Export>>,
) -> Result<()> {
    let (mut empty, mut faults) = (Vec::new(), Vec::new());
    let looks = join_all((0..index.databases.len()).map(|it| first_look(index, it))).await;
    for (number, found) in looks.into_iter().enumerate() {
        match found {
            Ok(false) => empty.push(number),
            Ok(true) => {}
            Err(error) if error.is::<Misfit>() || faults.len() + 1 == index.databases.len() => {
                return Err(error);
            }
            Err(error) => faults.push(error),
        }
    }
    faults.iter().for_each(|error| tracing::warn!("{error:#}"));
    match export {
        Some(export) if !empty.is_empty() => {
            load(index, &empty, export().await?).await.context("cannot start from the export")
        }
        _ => {
            // The readers try again, and say what is wrong.
            let mut errors = Vec::from_iter(
                join_all(empty.iter().map(|it| open(index, *it))).await.into_iter().filter_map(Result::err),
            );
            let is_any_usable = faults.len() + errors.len() < index.databases.len();
            errors.pop().filter(|_| !is_any_usable).map_or(Ok(()), Err)
        }
    }
}

/// Whether it had its tables. A database that was down at the start gets this look when it returns.
pub(crate) async fn first_look(index: &Index, number: usize) -> Result<bool> {
    index.first_looks[number].get_or_try_init(|| has_tables(index, number)).await.copied()
}

/// If so, it is divided among this index's readers.
async fn has_tables(index: &Index, number: usize) -> Result<bool> {
    let database = &index.databases[number];
    let Some(state) = within_time(number, database.state()).await? else { return Ok(false) };
    check_ledger(index, &state).context(Unusable(number))?;
    // It takes as long as there are webhooks.
    database.upgrade().await.context(Unusable(number))?;
    if state.readers != index.readers {
        database.rewind(Rewind::Readers(index.readers)).await.context(Unusable(number))?;
    }
    Ok(true)
}

pub(crate) async fn within_time<T>(database: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(DATABASE_WITHIN, work)
        .await
        .ok()
        .context("it does not answer")
        .flatten()
        .context(Unusable(database))
}

/// Asks anew whether the endpoints are those of the index's ledger.
pub(crate) async fn check_cluster(index: &Index) -> Result<()> {
    let ledger = Client::new(index.endpoints.clone())?.with_deadline(ASK_WITHIN).ledger().await?.id;
    ensure!(ledger == index.ledger, Misfit(format!("the cluster now has another ledger, {ledger}")));
    Ok(())
}

/// Makes the tables of a database that has none, such as one that has come back with an empty disk.
pub(crate) async fn open(index: &Index, number: usize) -> Result<State> {
    let database = &index.databases[number];
    if database.state().await?.is_none()
        && let Some(creation) = database.create().await?
    {
        creation.finish(index.ledger, index.readers, 0, 0).await?;
    }
    let state = database.state().await?.context("its tables have gone")?;
    check_ledger(index, &state)?;
    ensure!(
        state.readers == index.readers,
        Misfit(format!(
            "it is divided among {} readers; start every process with the same --readers",
            state.readers
        ))
    );
    Ok(state)
}

pub(crate) fn check_ledger(index: &Index, state: &State) -> Result<()> {
    let (own, theirs) = (state.ledger, index.ledger);
    ensure!(own == theirs, Misfit(format!("it is the index of ledger {own}, and the cluster has {theirs}")));
    Ok(())
}

async fn load(index: &Index, empty: &[usize], Export { source, scratch }: Export) -> Result<()> {
    ensure!(source.signing_ledger(u64::MAX) == index.ledger, "the archive is another ledger's");
    let mut creations = Vec::from_iter(index.databases.iter().map(|_| None::<Creation>));
    let cut_us = match source.epoch().predecessor.as_ref().map(|it| &it.cut) {
        Some(EpochCut::Time(cut_us)) => Some(*cut_us),
        _ => None,
    };
    let time_us = source.lowest_watermark().await?.max(cut_us.unwrap_or(0));
    let mut coins = Unspent::at(&source, time_us, &scratch, Limits::default()).await?.range(FineRange::ALL);
    for &number in empty {
        creations[number] = index.databases[number].create().await?;
    }
    creations.iter_mut().flatten().for_each(|it| it.cut_us = cut_us);
    loop {
        let (mut shares, mut count) = (vec![Vec::new(); creations.len()], 0);
        while count < COINS_AT_ONCE
            && let Some(more) = coins.next().await?
        {
            count += more.len();
            more.into_iter().for_each(|it| shares[Layout::database_of(&it.owner, creations.len())].push(it));
        }
        if count == 0 {
            break;
        }
        try_join_all(
            creations.iter_mut().zip(&shares).filter_map(|(it, share)| Some(it.as_mut()?.add(share))),
        )
        .await?;
    }
    let epoch = source.epoch().number;
    try_join_all(
        creations.into_iter().flatten().map(|it| it.finish(index.ledger, index.readers, epoch, time_us)),
    )
    .await?;
    tracing::info!("started from {}, as of {}", coins.tally(), show_time(time_us));
    Ok(())
}
