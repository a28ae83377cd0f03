//! Making the databases ready at a start, perhaps from an export.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use tollgate_archive::EpochCut;
use tollgate_export::{Limits, Source, Unspent, show_time};
use tollgate_index_store::{Creation, Layout, Misfit, Rewind, State};
use tollgate_topology::FineRange;

use crate::{Index, name};

const COINS_AT_ONCE: usize = 200_000;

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
    for (number, found) in join_all(index.databases.iter().map(|it| it.state())).await.into_iter().enumerate()
    {
        match found.with_context(|| format!("cannot use {}", name(number))) {
            Ok(None) => empty.push(number),
            Ok(Some(state)) => {
                check_ledger(index, &state).with_context(|| format!("cannot use {}", name(number)))?;
                index.databases[number].upgrade().await?;
                index.databases[number].rewind(Rewind::Readers(index.readers)).await?;
            }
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
        _ => try_join_all(empty.iter().map(|it| open(index, *it))).await.map(drop),
    }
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
    database.upgrade().await.map(|()| state)
}

pub(crate) fn check_ledger(index: &Index, state: &State) -> Result<()> {
    let (own, theirs) = (state.ledger, index.ledger);
    ensure!(own == theirs, Misfit(format!("it is the index of ledger {own}, and the cluster has {theirs}")));
    Ok(())
}

async fn load(index: &Index, empty: &[usize], Export { source, scratch }: Export) -> Result<()> {
    ensure!(source.ledger() == index.ledger, "the archive is another ledger's");
    let mut creations = Vec::from_iter(index.databases.iter().map(|_| None::<Creation>));
    let mut time_us = source.lowest_watermark().await?;
    if let Some(EpochCut::Time(cut_us)) = source.epoch().predecessor.as_ref().map(|it| &it.cut) {
        time_us = time_us.max(*cut_us);
    }
    let mut coins = Unspent::at(&source, time_us, &scratch, Limits::default()).await?.range(FineRange::ALL);
    for &number in empty {
        creations[number] = index.databases[number].create().await?;
    }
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
